"""The procedures of docs/how-to-operate.md, against real processes in mid-study."""

import shutil
from contextlib import closing
from pathlib import Path

import pytest

from blindtune.client import Client
from blindtune.schema.api import AuthenticationError
from tests.deployment.live_consortium import (
    TIMEOUT_SECONDS,
    LiveConsortium,
)


@pytest.fixture
def live(run_cli):
    with closing(LiveConsortium(run_cli)) as consortium:
        yield consortium


def test_membership_changes_keep_the_study_and_the_budgets(live, run_cli):
    live.start_consortium("abcd", replica_count=1, group_size=2)
    first_releases = live.list_releases()

    # Site b keeps running with its previous roster and its valid certificate. Site a is on standby.
    run_cli("consortium", "revoke-site", "out", "b")
    live.stop_members("a")
    live.restart_members("replica-1", *"cd")
    release_counts = [site.release_count for site in live.client.list_sites()[:2]]
    live.wait_for_releases()
    live.wait_until(lambda: "403" in str(live.read_site_status("b").replicas))
    assert [
        (site.is_active, site.is_connected, site.release_count)
        for site in live.client.list_sites()[:2]
    ] == [(False, False, count) for count in release_counts]
    assert [site.group for site in live.client.list_sites()] == [None, None, 2, 2]
    live.stop_members("b")

    report = run_cli("consortium", "add-site", "out", live.create_request("e"))
    assert "On standby: 2" in report and "needs 3 new sites, and has 1" in report
    report = run_cli("consortium", "reissue-roster", "out", "--allow-isolation")
    assert "overlaps one of another version or dataset: a, e" in report
    live.restart_members("replica-1", *"acde")
    live.wait_for_releases(site_index=4)
    live.wait_until(lambda: 0b11101 in {cohort for *_, cohort in live.list_releases()})

    # Site c replaces its key, and keeps its data directory.
    live.stop_members("c")
    Path("c/kit").rename("c/previous-kit")
    run_cli(
        "consortium",
        "revoke-site",
        "out",
        "c",
        "--add",
        live.create_request("c"),
        "--allow-isolation",
    )
    live.install_kit("c", "c.5")
    live.restart_members("replica-1", *"ade")
    live.start_member("c")
    live.wait_for_releases(site_index=5)

    assert first_releases < live.list_releases()
    both_entries = [site for site in live.client.list_sites() if site.name == "c"]
    rekeyed, *_ = live.audit_sites(*"cdae")
    assert rekeyed["ledger_rho"] >= rekeyed["log_rho"] > 0
    assert rekeyed["site_release_count"] >= sum(site.release_count for site in both_entries)


def test_restore_needs_a_new_roster_version(live, run_cli):
    live.start_consortium("abc", replica_count=1)
    saved_releases = live.list_releases()
    run_cli("log", "backup", "replica-1/data", "backup.sqlite")
    live.wait_for_releases(site_index=0, release_count=16)
    live.stop_members("replica-1")
    shutil.rmtree("replica-1/data")
    for name in "abc":
        run_cli("site", "clear-alarms", f"--data-directory={name}/data")

    run_cli("log", "restore", "backup.sqlite", "replica-1/data")
    live.start_member("replica-1")
    live.wait_until(
        lambda: all("has seen" in str(live.read_site_status(name).alarms) for name in "abc")
    )
    assert live.client.get_status().connected_site_count == 0

    run_cli("consortium", "reissue-roster", "out")
    live.restart_members("replica-1", *"abc")
    live.wait_for_releases(site_index=0)
    assert saved_releases < live.list_releases()
    assert "accepted a restored log" in str(live.read_site_status("a").alarms)
    # The ledger keeps the charges of the lost releases, which outnumber the 4 open evaluations.
    (report,) = live.audit_sites("a")
    evaluation_rho = report["log_rho"] / report["site_release_count"]
    assert report["ledger_rho"] - report["log_rho"] > 6 * evaluation_rho


def test_three_replicas_through_renewal_replacement_and_restore(live, run_cli):
    replica_names = ("replica-1", "replica-2", "replica-3")

    def wait_for_replicas():
        log_index = live.client.get_status().log_index
        live.wait_until(
            lambda: all(
                health.status and health.status.leader_name and health.status.log_index > log_index
                for health in live.client.check_replicas()
            )
        )

    live.start_consortium("ab", replica_count=3)
    first_releases = live.list_releases()

    run_cli("consortium", "renew", "out")
    for name in (*replica_names, "a"):
        live.restart_members(name)
        wait_for_replicas()

    run_cli("consortium", "add-user", "out", "zoe")
    for name in replica_names:
        live.install_kit(name)
    with Client("out/kits/users/zoe", timeout_seconds=TIMEOUT_SECONDS) as client:
        assert len(client.list_studies()) == 1
        run_cli("consortium", "revoke-user", "out", "zoe")
        for name in replica_names:
            live.install_kit(name)
        with pytest.raises(AuthenticationError):
            client.list_studies()

    live.stop_members("replica-1")
    shutil.rmtree("replica-1")
    address = live.reserve_address()
    run_cli("consortium", "replace-replica", "out", "replica-1", "--address", address)
    live.restart_members(*replica_names, *"ab")
    live.connect_client()
    wait_for_replicas()
    live.wait_for_releases()
    assert first_releases < live.list_releases()

    saved_releases = live.list_releases()
    wait_for_replicas()
    run_cli("log", "backup", "replica-1/data", "backup.sqlite")
    live.wait_for_releases()
    live.stop_members(*replica_names)
    for name in replica_names:
        shutil.rmtree(f"{name}/data")
    run_cli("log", "restore", "backup.sqlite", "replica-2/data")
    run_cli("consortium", "reissue-roster", "out")
    live.restart_members(*replica_names, *"ab")
    live.wait_for_releases()
    wait_for_replicas()
    assert saved_releases < live.list_releases()
    live.audit_sites(*"ab")
