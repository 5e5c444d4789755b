"""The operator's and the sites' commands, on files only."""

import json
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from blindtune.deployment import changes
from blindtune.deployment.addresses import parse_replica_address
from blindtune.deployment.kits import load_replica_kit, load_site_kit, load_user_kit
from blindtune.deployment.provisioning import provision_consortium
from blindtune.deployment.users import User
from blindtune.schema.errors import InputError

NAMES = ["Hôpital Nord/Sud", "Hopital Nord Sud", "../../etc", "東京病院", "大阪病院", "=1+1 $(id)"]
INIT = ("consortium", "init", "sites.csv", "out", "--replica", "localhost")


def read_files(directory):
    return {path: path.read_bytes() for path in Path(directory).rglob("*") if path.is_file()}


@pytest.fixture
def key_fingerprints(run_cli):
    """Write the site list, and each site's request. Site i keeps its key in `site-i`."""
    Path("sites.csv").write_text("\n".join(["name", *NAMES]))
    Path("requests").mkdir()
    fingerprints = []
    for index, name in enumerate(NAMES):
        fingerprints.append(run_cli("kit", "request", name, f"site-{index}").split()[-1])
        (request_path,) = Path(f"site-{index}").glob("*.request.json")
        shutil.copy(request_path, "requests")
    return fingerprints


@pytest.fixture
def install_site(run_cli):
    def install_kit(source, destination, expected_exit_code=0):
        fingerprint = run_cli("kit", "fingerprint", source).strip().upper().replace("-", " ")
        arguments = ("kit", "install", source, destination, "--fingerprint", fingerprint)
        return run_cli(*arguments, expected_exit_code=expected_exit_code)

    return install_kit


def find_site_kit(name):
    (path,) = [
        path
        for path in Path("out/kits/sites").iterdir()
        if json.loads((path / "kit.json").read_bytes())["name"] == name
    ]
    return path


def test_sites_join_without_disclosing_their_keys(run_cli, key_fingerprints, install_site):
    run_cli(*INIT, "--requests", "requests")
    assert len(list(Path("out/kits/sites").iterdir())) == len(NAMES)
    assert not list(Path("out/kits/sites").rglob("*.key"))
    with pytest.raises(InputError, match="blindtune kit install"):
        load_site_kit(find_site_kit(NAMES[0]))
    for index, name in enumerate(NAMES):
        report = run_cli("kit", "show", find_site_kit(name))
        for fingerprint, listed_name in zip(key_fingerprints, NAMES, strict=True):
            assert f"{fingerprint}  {listed_name}\n" in report
        install_site(find_site_kit(name), f"site-{index}")
        kit = load_site_kit(Path(f"site-{index}"))
        assert (kit.name, kit.site_index) == (name, index)
        kit.create_ssl_context()


def test_substituted_key_is_noticed_by_its_site_and_by_the_others(
    run_cli, key_fingerprints, install_site
):
    run_cli(*INIT, "--generate-keys")
    assert "is not in version 1" in install_site(find_site_kit(NAMES[0]), "site-0", 2)
    assert key_fingerprints[0] not in run_cli("kit", "show", find_site_kit(NAMES[1]))


def test_kit_of_another_site_is_refused(run_cli, key_fingerprints, install_site):
    run_cli(*INIT, "--requests", "requests")
    assert "this key belongs to" in install_site(find_site_kit(NAMES[1]), "site-0", 2)


def test_listed_fingerprints_must_match_the_requests(run_cli, key_fingerprints):
    def write_list(fingerprints):
        rows = map(",".join, zip(NAMES, fingerprints, strict=True))
        Path("sites.csv").write_text("\n".join(["name,fingerprint", *rows]))

    write_list(key_fingerprints[::-1])
    assert "the list gives" in run_cli(*INIT, "--requests", "requests", expected_exit_code=2)
    assert not Path("out").exists()
    write_list(key_fingerprints)
    run_cli(*INIT, "--requests", "requests")


def test_requests_must_match_the_list(run_cli, key_fingerprints):
    Path("sites.csv").write_text("\n".join(["name", *NAMES[1:], "Absent"]))
    error = run_cli(*INIT, "--requests", "requests", expected_exit_code=2)
    assert "no request from 'Absent'" in error
    assert "which is not listed" in error


def test_edited_request_is_refused(run_cli, key_fingerprints):
    path = next(Path("requests").iterdir())
    path.write_text(json.dumps(json.loads(path.read_bytes()) | {"name": "Other"}))
    assert "signature is invalid" in run_cli(*INIT, "--requests", "requests", expected_exit_code=2)


def test_keys_are_never_overwritten(run_cli, key_fingerprints):
    assert run_cli("kit", "request", NAMES[0], "site-0").split()[-1] == key_fingerprints[0]
    run_cli(*INIT, "--generate-keys")
    files = read_files("out")
    assert "already exists" in run_cli(*INIT, "--generate-keys", expected_exit_code=2)
    assert read_files("out") == files
    run_cli("consortium", "renew", "out")
    site_keys = list(Path("out/kits/sites").rglob("*.key"))
    assert len(site_keys) == len(NAMES)
    assert all(path.read_bytes() == files[path] for path in site_keys)
    replica_kit = "out/kits/replicas/replica-1"
    error = run_cli("kit", "install", replica_kit, "site-0", expected_exit_code=2)
    assert "holds a private key" in error


def test_files_are_private_and_replicas_hold_no_token(consortium):
    files = read_files(consortium.directory)
    assert {path.stat().st_mode & 0o777 for path in files} == {0o600}
    token = load_user_kit(consortium.user_kit_directories["researcher"]).token.encode()
    replica_files = read_files(consortium.directory / "kits/replicas")
    assert not any(token in content for content in replica_files.values())


def test_site_accepts_only_newer_and_reviewed_rosters(run_cli, consortium, install_site):
    source = consortium.site_kit_directories[0]
    install_site(source, "installed")
    shutil.copytree(source, "version-1")
    run_cli("consortium", "renew", consortium.directory)
    run_cli("kit", "install", source, "installed")
    assert "older than revision 2" in install_site("version-1", "installed", 2)

    run_cli("kit", "request", "g", "site-g")
    run_cli("consortium", "add-site", consortium.directory, "site-g/g.request.json")
    assert "g (new)" in run_cli("kit", "show", source, "--since", "installed")
    assert "--fingerprint" in run_cli("kit", "install", source, "installed", expected_exit_code=2)
    previous_fingerprint = run_cli("kit", "fingerprint", "installed").strip()
    arguments = ("kit", "install", source, "installed", "--fingerprint", previous_fingerprint)
    assert "expected" in run_cli(*arguments, expected_exit_code=2)
    assert load_site_kit(Path("installed")).roster.version == 1

    install_site(source, "installed")
    assert "version 1 is older" in install_site("version-1", "installed", 2)
    assert load_site_kit(Path("installed")).roster.version == 2


def test_interrupted_installation_can_be_repeated(run_cli, consortium):
    source = consortium.replica_kit_directories["replica-1"]
    Path("replica").mkdir()
    shutil.copy(source / "identity.key", "replica")
    run_cli("kit", "install", source, "replica")
    assert load_replica_kit(Path("replica")).create_site_ssl_context()


def test_kit_from_another_authority_is_refused(consortium, replicas, install_site):
    install_site(consortium.site_kit_directories[0], "installed")
    other = provision_consortium(Path("other"), ["a", "b"], replicas)
    assert "pinned" in install_site(other.site_kit_directories[0], "installed", 2)


def test_site_rejoins_with_a_new_key_at_a_new_index(run_cli, consortium, install_site):
    run_cli("kit", "request", "B", "new-key")
    (request_path,) = Path("new-key").glob("*.request.json")
    error = run_cli(
        "consortium", "add-site", consortium.directory, request_path, expected_exit_code=2
    )
    assert "already a member" in error
    run_cli("consortium", "revoke-site", consortium.directory, "b", "--add", request_path)
    with pytest.raises(InputError, match="'b' is revoked"):
        load_site_kit(consortium.site_kit_directories[1])
    install_site(consortium.directory / "kits/sites/b.6", "new-key")
    assert load_site_kit(Path("new-key")).site_index == 6


def test_user_changes_apply_to_a_loaded_replica_kit(run_cli, consortium):
    source = consortium.replica_kit_directories["replica-1"]
    run_cli("kit", "install", source, "replica")
    replica = load_replica_kit(Path("replica"))
    run_cli("consortium", "add-user", consortium.directory, "zoe", "--role", "viewer")
    token = load_user_kit(consortium.directory / "kits/users/zoe").token
    assert replica.authenticate_token(token) is None
    run_cli("kit", "install", source, "replica")
    assert replica.authenticate_token(token) == User("zoe", "viewer")
    assert "User: zoe (viewer)" in run_cli("consortium", "show", consortium.directory)
    run_cli("consortium", "revoke-user", consortium.directory, "zoe")
    run_cli("kit", "install", source, "replica")
    assert replica.authenticate_token(token) is None
    assert replica.authenticate_token("\udcff") is None


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (("revoke-site", "z"), "'z' is not a member"),
        (("revoke-site", *"abcde"), "1 active sites"),
        (("reissue-roster", "--minimum-cohort-size", "7"), "between 2"),
        (("add-user", "researcher"), "already exists"),
        (("add-user", "x\x1b[2J"), "U+001B"),
        (("revoke-user", "nobody"), "does not exist"),
        (("replace-replica", "replica-9"), "expected one of"),
        (("replace-replica", "replica-1", "--address", "localhost:7420"), "used 2 times"),
    ],
)
def test_refused_change_writes_nothing(run_cli, consortium, arguments, expected_message):
    files = read_files(consortium.directory)
    command = ("consortium", arguments[0], consortium.directory, *arguments[1:])
    assert expected_message in run_cli(*command, expected_exit_code=2)
    assert read_files(consortium.directory) == files


def test_concurrent_changes_get_distinct_versions(consortium):
    def revoke_site(name):
        return changes.change_membership(consortium.directory, revoked_names=[name])[1].roster

    with ThreadPoolExecutor(3) as executor:
        rosters = sorted(executor.map(revoke_site, "abc"), key=lambda roster: roster.version)
    assert [(roster.version, roster.active_count) for roster in rosters] == [(2, 5), (3, 4), (4, 3)]


def test_kits_are_derived_again_from_the_authority_file(run_cli, consortium):
    token = load_user_kit(consortium.user_kit_directories["operator"]).token
    shutil.rmtree(consortium.directory / "kits")
    run_cli("consortium", "rewrite-kits", consortium.directory)
    replica = load_replica_kit(consortium.replica_kit_directories["replica-3"])
    assert replica.authenticate_token(token) == User("operator", "operator")
    assert replica.roster == consortium.roster


def test_damaged_site_kits_are_repaired_and_linked_copies_are_unchanged(consortium, tmp_path):
    linked, extended, exposed = consortium.site_kit_directories[:3]
    shutil.copytree(linked, tmp_path / "backup", copy_function=os.link)
    backup = read_files(tmp_path / "backup")
    (extended / "kit.json").write_bytes(bytes(10_000))
    (exposed / "kit.json").chmod(0o666)
    changes.renew_certificates(consortium.directory)
    assert read_files(tmp_path / "backup") == backup
    for kit in (linked, extended, exposed):
        assert json.loads((kit / "kit.json").read_bytes())["revision"] == 2
        assert (kit / "kit.json").stat().st_mode & 0o777 == 0o600
        assert (kit / "roster.json").samefile(linked / "roster.json")


def test_unknown_kit_format_is_refused(consortium):
    directory = consortium.user_kit_directories["operator"]
    manifest = json.loads((directory / "kit.json").read_bytes())
    (directory / "kit.json").write_text(json.dumps(manifest | {"format_version": 3}))
    with pytest.raises(InputError, match="format_version"):
        load_user_kit(directory)


@pytest.mark.parametrize(
    "text",
    ["", "a b", "https://a", "a:", "a:1,2", "a:65533", "a:1,,3,4,5", "300.1.1.1", "::1", "-a"],
)
def test_invalid_replica_address_is_refused(text):
    with pytest.raises(InputError):
        parse_replica_address("replica-1", text)


def test_replica_address_forms():
    assert parse_replica_address("r", "Tune.Example").site_url == "wss://tune.example:7400/site"
    assert parse_replica_address("r", "[::1]:9000").api_url == "https://[::1]:9001"
    assert parse_replica_address("r", "a:443,8443,3,4,5").ports == (443, 8443, 3, 4, 5)


def test_site_list_gives_regions_and_datasets(run_cli):
    rows = [f"s{i},{['North', 'south'][i % 2]},{'ct; MRI' if i < 9 else 'CT'}" for i in range(12)]
    Path("sites.csv").write_text("\n".join(["Name,Region,Datasets", *rows]))
    assert "Dataset mri: 9 active sites" in run_cli(*INIT, "--generate-keys")
    ct, mri = load_site_kit(find_site_kit("s0")).roster.datasets
    assert sorted(ct.list_groups()) == [(0, 2, 4, 6, 8), (1, 3, 5, 7), (9, 10, 11)]
    assert sorted(mri.list_groups()) == [(0, 2, 4, 6, 8), (1, 3, 5, 7)]

    rows = [row if index in (1, 3) else f"{row};xray" for index, row in enumerate(rows)]
    Path("sites.csv").write_text("\n".join(["Name,Region,Datasets", *rows]))
    report = run_cli("consortium", "reissue-roster", "out", "--site-list", "sites.csv")
    assert "s11 [region south] [datasets ct,xray] (was active)" in report
    roster = load_site_kit(find_site_kit("s0")).roster
    assert roster.datasets[:2] == (ct, mri)
    assert roster.get_dataset("xray").list_groups() == [(0, 2, 4, 6, 8), (9, 10, 11)]
    assert roster.get_dataset("xray").standby_sites == (5, 7)
    rows = run_cli("consortium", "show", "out").splitlines()[-12:]
    assert [rows[index].split()[2] for index in (2, 3, 5, 11)] == ["0", "1", "1,1,-", "9"]


def test_default_groups_hold_sites_of_similar_size(run_cli):
    rows = [f"s{index},{[100, 3000][index % 2]}" for index in range(8)]
    Path("sites.csv").write_text("\n".join(["name,validation_records", *rows]))
    run_cli(*INIT, "--generate-keys")
    groups = load_site_kit(find_site_kit("s0")).roster.list_all_groups()
    assert groups == [(0, 2, 4, 6), (1, 3, 5, 7)]


def test_a_single_replica_is_told_to_keep_its_log(run_cli, consortium):
    Path("sites.csv").write_text("\n".join(["name", *"abcdef"]))
    run_cli(*INIT, "--generate-keys")
    assert "only copy of the log" in run_cli("consortium", "replace-replica", "out", "replica-1")
    output = run_cli("consortium", "replace-replica", consortium.directory, "replica-1")
    assert "only copy of the log" not in output


def test_a_revocation_that_leaves_no_group_names_the_effect_and_the_remedy(run_cli):
    Path("sites.csv").write_text("\n".join(["name", *"abcdef"]))
    run_cli(*INIT, "--generate-keys")
    output = run_cli("consortium", "revoke-site", "out", "f")
    assert "studies wait" in output and "3 new sites" in output
