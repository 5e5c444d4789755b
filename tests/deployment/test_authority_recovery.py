"""Members accept the kits of an outdated `authority.json`, in whatever order it is recovered."""

import itertools
import shutil
from datetime import timedelta

import pytest

from blindtune.deployment import certificates, changes
from blindtune.deployment.authority import load_authority
from blindtune.deployment.join_requests import create_join_request
from blindtune.deployment.kit_install import compute_roster_fingerprint, install_kit
from blindtune.deployment.kits import load_replica_kit, load_site_kit, load_user_kit
from blindtune.deployment.provisioning import provision_consortium
from blindtune.deployment.users import User
from blindtune.schema.errors import InputError
from tests.deployment.test_tls import complete_handshake

MEMBER_KITS = ("sites/a", "sites/w", "replicas/replica-1")


@pytest.fixture
def consortium(tmp_path, replicas):
    return provision_consortium(tmp_path / "consortium", list("abcdefghijklmnop"), replicas)


@pytest.fixture
def backup(consortium, tmp_path):
    return shutil.copy(consortium.directory / "authority.json", tmp_path)


@pytest.fixture
def lost_requests(consortium, backup, tmp_path):
    """Two additions that `backup` lacks, and that `MEMBER_KITS` have installed."""
    requests = [
        [create_join_request(name, tmp_path / "sites" / name)[1] for name in names]
        for names in ("stuv", "wxyz")
    ]
    for added in requests:
        changes.change_membership(consortium.directory, requests=added)
    install_member_kits(consortium, tmp_path)
    return requests


def install_member_kits(consortium, tmp_path):
    for kit in MEMBER_KITS:
        source = consortium.directory / "kits" / kit
        install_kit(source, tmp_path / kit, compute_roster_fingerprint(source))


def return_member_files(consortium, tmp_path):
    for name in ("roster.json", "revoked-replicas.pem"):
        shutil.copy(tmp_path / "replicas/replica-1" / name, consortium.directory)


def restore_without_kits(consortium, backup):
    shutil.rmtree(consortium.directory / "kits")
    shutil.copy(backup, consortium.directory)


def test_the_remaining_site_kits_prevent_a_fork(consortium, backup, lost_requests, tmp_path):
    shutil.rmtree(consortium.directory / "kits/replicas")
    shutil.copy(backup, consortium.directory)
    with pytest.raises(InputError, match="'w' is already a member"):
        changes.change_membership(consortium.directory, requests=lost_requests[1])

    changes.change_membership(consortium.directory)

    install_member_kits(consortium, tmp_path)
    assert load_site_kit(tmp_path / "sites/w").roster.version == 4


@pytest.mark.parametrize("repeated_count", [0, 1, 2])
@pytest.mark.parametrize("run_command", [changes.rewrite_kits, changes.change_membership])
def test_a_members_roster_replaces_a_fork(
    consortium, backup, lost_requests, tmp_path, repeated_count, run_command
):
    restore_without_kits(consortium, backup)
    for added in lost_requests[::-1][:repeated_count]:
        changes.change_membership(consortium.directory, requests=added)
    changes.rewrite_kits(consortium.directory)
    with pytest.raises(InputError, match=r"roster\.json and revoked-replicas\.pem"):
        install_member_kits(consortium, tmp_path)

    return_member_files(consortium, tmp_path)
    run_command(consortium.directory)

    install_member_kits(consortium, tmp_path)
    site, replica = load_site_kit(tmp_path / "sites/w"), load_replica_kit(tmp_path / MEMBER_KITS[2])
    complete_handshake(site.create_ssl_context(), replica.create_site_ssl_context())
    assert site.site_index == 20 and site.roster == load_authority(consortium.directory).roster
    for _ in range(2):  # The returned files are outdated from now on.
        changes.change_membership(consortium.directory)
    assert load_authority(consortium.directory).roster.version == site.roster.version + 2
    install_member_kits(consortium, tmp_path)


def test_a_members_roster_reinstates_no_site(consortium, backup, lost_requests, tmp_path):
    restore_without_kits(consortium, backup)
    changes.change_membership(consortium.directory, revoked_names=["p"])
    return_member_files(consortium, tmp_path)
    for run_command in (changes.rewrite_kits, changes.renew_certificates):
        with pytest.raises(InputError, match=r"reinstates the sites \['p'\]"):
            run_command(consortium.directory)

    changes.change_membership(consortium.directory, revoked_names=["p"])

    install_member_kits(consortium, tmp_path)
    assert load_site_kit(tmp_path / "sites/a").roster.sites[15].revoked


@pytest.mark.parametrize("kit", ["sites/a", "replicas/replica-1"])
def test_a_lost_renewal_is_not_undone(tmp_path, replicas, monkeypatch, kit):
    with monkeypatch.context() as patch:
        patch.setattr(certificates, "CERTIFICATE_VALIDITY", timedelta(days=5))
        consortium = provision_consortium(tmp_path / "consortium", list("abcd"), replicas)
    directory, source = consortium.directory, consortium.directory / "kits" / kit
    outdated = shutil.copytree(directory, tmp_path / "outdated")
    changes.renew_certificates(directory)
    install_kit(source, installed := tmp_path / "installed", compute_roster_fingerprint(source))
    expiry = certificates.load_certificate(installed / "certificate.pem").not_valid_after_utc

    unaware = shutil.copytree(outdated, tmp_path / "unaware")
    changes.change_membership(unaware)
    with pytest.raises(InputError, match="run `consortium renew`"):
        install_kit(
            unaware / "kits" / kit, installed, compute_roster_fingerprint(unaware / "kits" / kit)
        )

    shutil.copy(installed / "revoked-replicas.pem", outdated)
    changes.rewrite_kits(outdated)
    install_kit(outdated / "kits" / kit, installed)
    assert (
        certificates.load_certificate(installed / "certificate.pem").not_valid_after_utc >= expiry
    )


def test_a_roster_of_another_consortium_is_refused(consortium, tmp_path, replicas):
    foreign = provision_consortium(tmp_path / "foreign", list("abcdef"), replicas)
    shutil.copy(foreign.site_kit_directories[0] / "roster.json", consortium.directory)
    with pytest.raises(InputError, match="not signed by the consortium's pinned roster key"):
        changes.rewrite_kits(consortium.directory)


def test_a_lost_user_is_added_again(consortium, backup, tmp_path):
    directory, source = consortium.directory, consortium.replica_kit_directories["replica-1"]
    changes.add_user(directory, User("leaver"))
    lost_kit = shutil.copytree(source, tmp_path / "lost")
    changes.revoke_user(directory, "leaver")
    changes.add_user(directory, User("joiner"))
    install_kit(source, installed := tmp_path / "replicas/replica-1")
    restore_without_kits(consortium, backup)
    return_member_files(consortium, tmp_path)

    token = load_user_kit(changes.add_user(directory, User("joiner"))).token

    install_kit(source, installed)
    assert load_replica_kit(installed).authenticate_token(token) == User("joiner")
    with pytest.raises(InputError, match="lacks a revocation"):
        install_kit(lost_kit, tmp_path / "first", compute_roster_fingerprint(source))


@pytest.mark.parametrize(
    ("revoke", "names"),
    [
        (changes.replace_replica, ["replica-2", "replica-3"]),
        (changes.revoke_user, ["researcher", "operator"]),
    ],
)
def test_the_fingerprint_refuses_every_lost_kit_in_any_order(
    consortium, backup, tmp_path, revoke, names
):
    directory, source = consortium.directory, consortium.replica_kit_directories["replica-1"]
    changes.renew_certificates(directory)
    revoke(directory, names[0])
    lost_kit = shutil.copytree(source, tmp_path / "lost")
    revoke(directory, names[1])
    for order in itertools.permutations(names):
        restore_without_kits(consortium, backup)
        for name in order:
            revoke(directory, name)
        changes.renew_certificates(directory)
        with pytest.raises(InputError, match="lacks a revocation"):
            install_kit(lost_kit, tmp_path / "first", compute_roster_fingerprint(source))


def test_a_certificate_that_outlasts_any_renewal_is_replaced(consortium, tmp_path, monkeypatch):
    source, installed = consortium.replica_kit_directories["replica-1"], tmp_path / "installed"
    with monkeypatch.context() as patch:
        patch.setattr(certificates, "CERTIFICATE_VALIDITY", timedelta(days=3650))
        changes.renew_certificates(consortium.directory)
    install_kit(source, installed)
    changes.renew_certificates(consortium.directory)
    install_kit(source, installed)
    assert (installed / "certificate.pem").read_text() == (source / "certificate.pem").read_text()


def test_a_postdated_certificate_replaces_no_valid_one(consortium, tmp_path, monkeypatch):
    source, installed = consortium.replica_kit_directories["replica-1"], tmp_path / "installed"
    install_kit(source, installed)
    with monkeypatch.context() as patch:
        patch.setattr(certificates, "CLOCK_SKEW_ALLOWANCE", timedelta(days=-30))
        changes.renew_certificates(consortium.directory)
    with pytest.raises(InputError, match="not valid before"):
        install_kit(source, installed)
    changes.renew_certificates(consortium.directory)
    install_kit(source, installed)
