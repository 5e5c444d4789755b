"""Today's replicas and sites continue the consortium that `create_fixture.py` stopped."""

import fcntl
import json
import shutil
import tarfile
import tempfile
from pathlib import Path

import msgspec
import pytest

from blindtune.client import Client
from blindtune.protocol.records import RoundReleased, decode_record
from blindtune.site.runtime.status import read_status
from blindtune.store.archive import iterate_log_entries
from blindtune.store.etcd.process import find_etcd_program
from tests.upgrade.processes import (
    REPLICA_NAMES,
    RESEARCHER_KIT,
    SITE_NAMES,
    TIMEOUT_SECONDS,
    Processes,
)

EXACT_FIELDS = ("cohort", "cohort_size", "opened_time", "closed_time", "params")


@pytest.fixture(params=["cf0e848", "d339344", "4f25493"])
def expected(request, tmp_path, monkeypatch):
    """Unpack the fixture into the working directory, and return what its release reported."""
    monkeypatch.chdir(tmp_path)
    with tarfile.open(Path(__file__).with_name(f"{request.param}.tar.xz")) as archive:
        archive.extraction_filter = lambda member, path: member
        archive.extractall()
    if find_etcd_program().version > (3, 5):  # It cannot open the data of etcd 3.4.
        for name in REPLICA_NAMES:
            shutil.rmtree(f"data/{name}/etcd")
    # The kits have fixed ports, so concurrent test sessions take turns.
    with Path(tempfile.gettempdir(), "blindtune-upgrade-test.lock").open("a") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield json.loads(Path("expected.json").read_text())


def assert_results_are_unchanged(client, name, expected_export):
    export = msgspec.json.decode(msgspec.json.encode(client.export_study(name)))
    evaluations = {(row["trial"], row["epochs"]): row for row in export["evaluations"]}
    for before in expected_export["evaluations"]:
        after = evaluations[before["trial"], before["epochs"]]
        if before["outcome"] in ("open", "waiting"):
            assert after["outcome"] in ("promoted", "pruned", "completed")
        else:
            assert after["outcome"] == before["outcome"]
        if before["outcome"] != "open":
            assert [after[key] for key in EXACT_FIELDS] == [before[key] for key in EXACT_FIELDS]
            for key in ("mean", "noise_sd"):
                assert after[key] == pytest.approx(before[key], rel=1e-12)
    return export


def test_a_consortium_of_a_release_keeps_its_results_and_finishes_its_study(expected, run_cli):
    exports = expected["exports"]
    for name in SITE_NAMES:
        assert read_status(Path("data", name)).rho_spent == expected["rho_spent"][name]
    with (
        Processes() as processes,
        Client(RESEARCHER_KIT, timeout_seconds=TIMEOUT_SECONDS) as client,
    ):
        processes.start_members(*REPLICA_NAMES, *SITE_NAMES)
        processes.wait_until(lambda: client.get_study("running").state != "running")

        study = client.get_study("running")
        assert study.state == "completed"
        assert study.finished_trial_count >= study.spec.trial_count
        assert study.recommendation is not None
        assert_results_are_unchanged(client, "running", exports["running"])
        finished = assert_results_are_unchanged(client, "finished", exports["finished"])
        assert len(finished["evaluations"]) == len(exports["finished"]["evaluations"])
        recommendation = exports["finished"]["study"]["recommendation"]
        assert recommendation.items() <= finished["study"]["recommendation"].items()
        processes.stop_members(*SITE_NAMES)
        client.download_log("exported-log")

    events = [
        decode_record(entry.payload).event for entry in iterate_log_entries(Path("exported-log"))
    ]
    released_ids = {event.round_id for event in events if isinstance(event, RoundReleased)}
    if "committed_round_ids" in expected:  # The fixture of cf0e848 does not list them.
        assert set() < set(expected["committed_round_ids"]) <= released_ids
    assert not Path("wrong-checkpoint").exists()
    open_count = sum(row["outcome"] == "open" for row in exports["running"]["evaluations"])
    for name in SITE_NAMES:
        status = read_status(Path("data", name))
        assert status.alarms == []
        output = run_cli("audit", "exported-log", f"--data-directory=data/{name}", "--json")
        report = json.loads(output)
        assert status.rho_spent >= report["log_rho"]
        # A site that returns late is refunded the open evaluations that it missed, at one price.
        missed_count = min(report["release_count"] - report["site_release_count"], open_count)
        missed_rho = missed_count * report["log_rho"] / report["site_release_count"]
        assert status.rho_spent + missed_rho > expected["rho_spent"][name]


def test_the_kits_of_a_release_are_updated_to_signed_ones(expected, run_cli):
    fingerprint = run_cli("kit", "fingerprint", "consortium/kits/sites/a").strip()
    shutil.copytree("consortium/kits", "installed")
    for command in (
        ("rewrite-kits",),
        ("add-user", "ada"),
        ("revoke-user", "operator"),
        ("renew",),
    ):
        run_cli("consortium", command[0], "consortium", *command[1:])
        for kit in ("sites/a", "replicas/replica-1", "users/researcher"):
            paths = f"consortium/kits/{kit}", f"installed/{kit}"
            run_cli("kit", "install", *paths, "--fingerprint", fingerprint)
            assert "no signature" not in run_cli("kit", "show", paths[1])
