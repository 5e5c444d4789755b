"""A received kit is installed only as the operator signed it, and undoes no revocation."""

import json
import shutil
import ssl
from pathlib import Path
from unittest import mock

import pytest

from blindtune.deployment import changes
from blindtune.deployment.authority import load_authority, save_authority
from blindtune.deployment.kit_install import compute_roster_fingerprint, install_kit
from blindtune.deployment.kits import load_replica_kit, load_site_kit, load_user_kit
from blindtune.deployment.provisioning import provision_consortium
from blindtune.deployment.users import User
from blindtune.schema.errors import InputError
from tests.deployment.test_tls import complete_handshake

KITS = ("sites/a", "replicas/replica-1", "users/researcher")
SIGNED_FIELDS = (
    "roster_digest",
    "file_digests",
    "token_revisions",
    "replica_revocation_ids",
    "user_revocation_ids",
    "replica_generations",
    "signature",
)


def read_kit(directory):
    return {path.name: path.read_bytes() for path in directory.glob("*")}


def write_kit(directory, contents):
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir()
    for name, content in contents.items():
        if content is not None:
            (directory / name).write_bytes(content)
    return directory


def convert_to_format_1(path):
    fields = json.loads(path.read_bytes())
    fields = {name: value for name, value in fields.items() if name not in SIGNED_FIELDS}
    fields.pop("checksum", None)
    path.write_text(json.dumps(fields | {"format_version": 1}))


def list_alterations(name, content, older, foreign):
    middle = len(content) // 2
    yield from (None, b"", content[:middle], older, foreign, content + foreign, foreign + content)
    yield b'{"a":' * 5000
    for index in range(0, len(content), len(content) // 12):
        yield content[:index] + bytes([content[index] ^ 1]) + content[index + 1 :]
    if name == "kit.json":
        fields = json.loads(content)
        moved = [address | {"host": "elsewhere.invalid"} for address in fields["replicas"]]
        changed = {"replicas": moved, "revision": 99, "format_version": 1, "roster_key": ""}
        for key, value in [*json.loads(foreign).items(), *changed.items()]:
            yield json.dumps(fields | {key: value}).encode()


@pytest.fixture
def foreign(tmp_path, replicas):
    return provision_consortium(tmp_path / "foreign", list("abcdef"), replicas)


@pytest.mark.parametrize("is_update", [False, True])
@pytest.mark.parametrize("kit", KITS)
def test_an_altered_file_is_refused_or_has_no_effect(consortium, foreign, tmp_path, kit, is_update):
    source, installed = consortium.directory / "kits" / kit, tmp_path / "installed"
    older, foreign_files = read_kit(source), read_kit(foreign.directory / "kits" / kit)
    changes.revoke_user(consortium.directory, "researcher")
    changes.add_user(consortium.directory, User("researcher"))
    changes.replace_replica(consortium.directory, "replica-2")
    changes.change_membership(consortium.directory)
    expected, fingerprint = read_kit(source), compute_roster_fingerprint(source)
    before, refusal_count = older if is_update else {}, 0

    for name, content in expected.items():
        for altered in list_alterations(name, content, older[name], foreign_files[name]):
            received = write_kit(tmp_path / "received", expected | {name: altered})
            try:
                install_kit(received, write_kit(installed, before), fingerprint)
            except InputError:
                refusal_count += 1
                assert read_kit(installed) == before, (name, altered)
            else:
                assert read_kit(installed) == expected, (name, altered)

    assert refusal_count >= 15 * (len(expected) - 1)


@pytest.mark.parametrize("kit", KITS)
def test_a_text_transfer_does_not_change_the_installed_kit(consortium, tmp_path, kit):
    source = consortium.directory / "kits" / kit
    contents = {
        name: b"\xef\xbb\xbf" + content.replace(b"\n", b"\r\n")
        for name, content in read_kit(source).items()
    }
    received = write_kit(tmp_path / "received", contents)
    install_kit(received, tmp_path / "installed", compute_roster_fingerprint(source))
    assert read_kit(tmp_path / "installed") == read_kit(source)


@pytest.mark.parametrize("kit", KITS)
def test_the_fingerprint_refuses_a_kit_of_another_consortium(consortium, foreign, tmp_path, kit):
    fingerprint = compute_roster_fingerprint(consortium.site_kit_directories[0])
    with pytest.raises(InputError, match="expected"):
        install_kit(foreign.directory / "kits" / kit, tmp_path / "installed", fingerprint)
    assert not (tmp_path / "installed").exists()


@pytest.mark.parametrize("file_name", ["ca.pem", "revoked-replicas.pem"])
def test_an_unsigned_kit_trusts_only_its_first_ca(consortium, foreign, tmp_path, file_name):
    source = consortium.site_kit_directories[0]
    contents, foreign_files = read_kit(source), read_kit(foreign.site_kit_directories[0])
    contents["revoked-replicas.pem"] += foreign_files["revoked-replicas.pem"]
    contents[file_name] += foreign_files["ca.pem"]
    installed = write_kit(tmp_path / "installed", contents)
    convert_to_format_1(installed / "kit.json")
    own_server, foreign_server = (
        load_replica_kit(item.replica_kit_directories["replica-1"]).create_api_ssl_context()
        for item in (consortium, foreign)
    )

    context = load_site_kit(installed).create_ssl_context()

    complete_handshake(context, own_server)
    with pytest.raises(ssl.SSLCertVerificationError):
        complete_handshake(context, foreign_server)
    with pytest.raises(InputError, match="rewrite-kits"):
        install_kit(installed, tmp_path / "copy", compute_roster_fingerprint(installed))
    install_kit(source, installed)
    assert read_kit(installed) == read_kit(source)


def test_a_replica_refuses_a_second_peer_ca(consortium, foreign):
    own, other = (item.replica_kit_directories["replica-1"] for item in (consortium, foreign))
    with (own / "peer-ca.pem").open("ab") as file:
        file.write((other / "peer-ca.pem").read_bytes())
    with pytest.raises(InputError, match="has 2 certificates"):
        load_replica_kit(own)


@pytest.mark.parametrize("is_format_1", [False, True])
@pytest.mark.parametrize("later_change_count", [1, 3])
def test_an_outdated_authority_reinstates_no_token(
    consortium, tmp_path, later_change_count, is_format_1
):
    directory, installed = consortium.directory, tmp_path / "installed"
    source = consortium.replica_kit_directories["replica-1"]
    token = load_user_kit(consortium.user_kit_directories["researcher"]).token
    backup = Path(shutil.copy(directory / "authority.json", tmp_path))
    changes.revoke_user(directory, "researcher")
    install_kit(source, installed)
    if is_format_1:
        convert_to_format_1(backup)
        convert_to_format_1(installed / "kit.json")
    shutil.copy(backup, directory)

    for run_command in (changes.renew_certificates, changes.rewrite_kits):
        with pytest.raises(InputError, match="is revision 1, older than revision 2"):
            run_command(directory)
    shutil.rmtree(source.parent)
    for _ in range(later_change_count):
        changes.renew_certificates(directory)
    with pytest.raises(InputError, match=r"reinstates the tokens of the users \['researcher'\]"):
        install_kit(source, installed)

    changes.revoke_user(directory, "researcher")
    new_token = load_user_kit(changes.add_user(directory, User("researcher"))).token
    install_kit(source, installed)
    replica = load_replica_kit(installed)
    assert replica.authenticate_token(token) is None
    assert replica.authenticate_token(new_token) == User("researcher")


@pytest.mark.parametrize("kit", KITS)
def test_an_outdated_authority_reinstates_no_replica(consortium, tmp_path, kit):
    outdated = shutil.copytree(consortium.directory, tmp_path / "outdated")
    changes.replace_replica(consortium.directory, "replica-2")
    source, installed = consortium.directory / "kits" / kit, tmp_path / "installed"
    install_kit(source, installed, compute_roster_fingerprint(consortium.site_kit_directories[0]))
    changes.renew_certificates(outdated)
    with pytest.raises(InputError, match="reinstates revoked replica certificates"):
        install_kit(outdated / "kits" / kit, installed)
    changes.replace_replica(outdated, "replica-2")
    install_kit(outdated / "kits" / kit, installed)


@pytest.mark.parametrize("file_name", ["users.json", "revoked-replicas.pem", "peer-ca.pem"])
def test_installing_repairs_a_damaged_file(consortium, tmp_path, file_name):
    source = consortium.replica_kit_directories["replica-1"]
    installed = write_kit(tmp_path / "installed", read_kit(source) | {file_name: b""})
    install_kit(source, installed)
    assert read_kit(installed) == read_kit(source)


def test_installing_repairs_a_user_table_with_one_wrong_digit(consortium, tmp_path):
    source = consortium.replica_kit_directories["replica-1"]
    content = read_kit(source)["users.json"].decode()
    token_hash = next(iter(json.loads(content)["users"]))
    damaged = content.replace(token_hash, "01"[token_hash[0] == "0"] + token_hash[1:])
    installed = write_kit(
        tmp_path / "installed", read_kit(source) | {"users.json": damaged.encode()}
    )
    install_kit(source, installed)
    assert read_kit(installed) == read_kit(source)


@pytest.mark.parametrize("kit", KITS)
def test_installing_repairs_a_damaged_trust_root(consortium, foreign, tmp_path, kit):
    source = consortium.directory / "kits" / kit
    older = shutil.copytree(source, tmp_path / "older")
    changes.renew_certificates(consortium.directory)
    expected, other_replica = read_kit(source), consortium.replica_kit_directories["replica-2"]
    refused_kits = [older, foreign.directory / "kits" / kit]
    refused_kits += [other_replica] if "identity.key" in expected else []
    for name in sorted({"ca.pem", "roster.json", "kit.json"} & set(expected)):
        installed = write_kit(tmp_path / "installed", expected | {name: expected[name][:50]})
        for refused in refused_kits:
            with pytest.raises(InputError):
                install_kit(refused, installed, compute_roster_fingerprint(refused))
        fingerprint = None
        if name == "kit.json":
            with pytest.raises(InputError, match="to repair it, pass --fingerprint"):
                install_kit(source, installed)
            fingerprint = compute_roster_fingerprint(source)
        install_kit(source, installed, fingerprint)
        assert read_kit(installed) == expected


def test_a_damaged_roster_is_not_replaced_by_another_version(consortium, tmp_path):
    source = consortium.site_kit_directories[0]
    installed = write_kit(tmp_path / "installed", read_kit(source) | {"roster.json": b""})
    changes.change_membership(consortium.directory)
    with pytest.raises(InputError, match="first install the previous kit again"):
        install_kit(source, installed, compute_roster_fingerprint(source))


@pytest.mark.parametrize("field_name", ["host", "name", "unknown"])
def test_kit_show_prints_no_control_code(run_cli, consortium, field_name):
    path, text = consortium.site_kit_directories[0] / "kit.json", "::1%1\nforged\x1b[8m\u202e"
    convert_to_format_1(path)
    manifest = json.loads(path.read_bytes())
    manifest["replicas"][0][text if field_name == "unknown" else field_name] = text
    path.write_text(json.dumps(manifest))
    assert run_cli("kit", "show", path.parent, expected_exit_code=2).strip().isprintable()


def restore_outdated_authority(consortium, backup):
    """No remaining kit has the lost revision, so the next changes reuse it."""
    shutil.rmtree(consortium.directory / "kits/replicas")
    (consortium.site_kit_directories[0] / "revoked-replicas.pem").unlink()
    shutil.copy(backup, consortium.directory)


def create_server_context(consortium, name="replica-1"):
    return load_replica_kit(consortium.replica_kit_directories[name]).create_api_ssl_context()


@pytest.mark.parametrize("repeated_count", [0, 1, 3])
def test_a_replacement_revokes_the_certificates_of_lost_renewals(
    consortium, tmp_path, repeated_count
):
    directory = consortium.directory
    backup = shutil.copy(directory / "authority.json", tmp_path)
    for _ in range(2):
        changes.renew_certificates(directory)
    replaced, other = (create_server_context(consortium, f"replica-{n}") for n in (1, 2))
    restore_outdated_authority(consortium, backup)
    for _ in range(repeated_count):
        changes.renew_certificates(directory)

    changes.replace_replica(directory, "replica-1")

    client = load_user_kit(consortium.user_kit_directories["operator"]).create_ssl_context()
    complete_handshake(client, create_server_context(consortium))
    complete_handshake(client, other)
    with pytest.raises(ssl.SSLCertVerificationError, match="revoked"):
        complete_handshake(client, replaced)


def test_a_replacement_revokes_a_lost_renewal_of_format_1(consortium, tmp_path):
    backup = shutil.copy(consortium.directory / "authority.json", tmp_path)
    with mock.patch("blindtune.deployment.authority.compute_next_serial_number", return_value=None):
        changes.renew_certificates(consortium.directory)
    replaced = create_server_context(consortium)
    restore_outdated_authority(consortium, backup)

    changes.replace_replica(consortium.directory, "replica-1")

    client = load_user_kit(consortium.user_kit_directories["operator"]).create_ssl_context()
    with pytest.raises(ssl.SSLCertVerificationError, match="revoked"):
        complete_handshake(client, replaced)


def test_a_repeated_replacement_revokes_the_lost_one(consortium, tmp_path):
    directory, kit = consortium.directory, consortium.user_kit_directories["operator"]
    backup, installed = shutil.copy(directory / "authority.json", tmp_path), tmp_path / "installed"
    changes.replace_replica(directory, "replica-1")
    replaced, lost_kit = create_server_context(consortium), shutil.copytree(kit, tmp_path / "lost")
    install_kit(kit, installed)
    restore_outdated_authority(consortium, backup)

    changes.replace_replica(directory, "replica-1")
    install_kit(kit, installed)

    peer = load_replica_kit(consortium.replica_kit_directories["replica-2"])
    for client in (
        load_user_kit(installed).create_ssl_context(),
        load_site_kit(consortium.site_kit_directories[0]).create_ssl_context(),
        peer.create_api_client_ssl_context(),
    ):
        complete_handshake(client, create_server_context(consortium))
        with pytest.raises(ssl.SSLCertVerificationError, match="revoked"):
            complete_handshake(client, replaced)
    with pytest.raises(InputError, match=r"predates the last replacement of \['replica-1'\]"):
        install_kit(lost_kit, installed)


def test_a_kit_accepts_later_certificates_whatever_the_operators_clock(consortium):
    changes.replace_replica(consortium.directory, "replica-1")
    client = load_user_kit(consortium.user_kit_directories["operator"]).create_ssl_context()
    changes.renew_certificates(consortium.directory)
    complete_handshake(client, create_server_context(consortium))
    with mock.patch("time.time_ns", return_value=0):
        changes.replace_replica(consortium.directory, "replica-1")
    complete_handshake(client, create_server_context(consortium))


def test_repeated_changes_give_kits_that_members_accept(consortium, tmp_path):
    directory, kit = consortium.directory, consortium.user_kit_directories["operator"]
    backup = shutil.copy(directory / "authority.json", tmp_path)
    changes.renew_certificates(directory)
    changes.replace_replica(directory, "replica-1")
    install_kit(kit, tmp_path / "installed")
    restore_outdated_authority(consortium, backup)
    changes.replace_replica(directory, "replica-1")
    changes.renew_certificates(directory)

    install_kit(kit, tmp_path / "installed")

    client = load_user_kit(tmp_path / "installed").create_ssl_context()
    complete_handshake(client, create_server_context(consortium))


def test_a_member_returns_the_random_serial_numbers_of_format_1(consortium, tmp_path):
    directory, kit = consortium.directory, consortium.user_kit_directories["operator"]
    backup, installed = shutil.copy(directory / "authority.json", tmp_path), tmp_path / "installed"
    authority = load_authority(directory)
    authority.revoked_serial_numbers = [hex(2**150 + 1)]
    save_authority(directory, authority)
    changes.replace_replica(directory, "replica-2")
    install_kit(kit, installed)
    restore_outdated_authority(consortium, backup)
    for _ in range(2):
        changes.replace_replica(directory, "replica-1")
    with pytest.raises(InputError, match=r"copy .*installed/revoked-replicas\.pem"):
        install_kit(kit, installed)

    shutil.copy(installed / "revoked-replicas.pem", directory)
    changes.replace_replica(directory, "replica-1")

    install_kit(kit, installed)
    client = load_user_kit(installed).create_ssl_context()
    for name in consortium.replica_kit_directories:
        complete_handshake(client, create_server_context(consortium, name))


@pytest.mark.parametrize(
    ("kit", "revoke", "name"),
    [
        *((kit, changes.replace_replica, "replica-2") for kit in KITS),
        ("replicas/replica-1", changes.revoke_user, "researcher"),
    ],
)
def test_the_fingerprint_refuses_a_kit_from_before_a_revocation(
    consortium, tmp_path, kit, revoke, name
):
    source = consortium.directory / "kits" / kit
    older = shutil.copytree(source, tmp_path / "older")
    revoke(consortium.directory, name)
    fingerprint = compute_roster_fingerprint(source)
    changes.renew_certificates(consortium.directory)

    with pytest.raises(InputError, match=r"\(revision 1\) lacks a revocation"):
        install_kit(older, tmp_path / "installed", fingerprint)
    install_kit(source, tmp_path / "installed", f" {fingerprint.upper()}\n")
    install_kit(source, tmp_path / "other", compute_roster_fingerprint(older))
    assert compute_roster_fingerprint(source) == fingerprint


@pytest.mark.parametrize(
    ("revoke", "name"),
    [(changes.replace_replica, "replica-2"), (changes.revoke_user, "researcher")],
)
def test_the_fingerprint_refuses_a_lost_kit_of_the_revocations_revision(
    consortium, tmp_path, revoke, name
):
    source = consortium.replica_kit_directories["replica-1"]
    backup = shutil.copy(consortium.directory / "authority.json", tmp_path)
    changes.renew_certificates(consortium.directory)
    lost_kit = shutil.copytree(source, tmp_path / "lost")
    restore_outdated_authority(consortium, backup)
    revoke(consortium.directory, name)

    with pytest.raises(InputError, match="lacks a revocation"):
        install_kit(lost_kit, tmp_path / "installed", compute_roster_fingerprint(source))
