"""A real site's agent flips bits in every round, and the studies finish without it."""

import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from blindtune.protocol.site_faults import SiteFault
from tests.deployment import live_consortium
from tests.support import bit_flips

SITE_NAMES, FAULTY_NAME = "abcde", "a"
POLICY = "exposure_budget = 1e12\nminimum_total_noise = 1e-6\n" + live_consortium.POLICY.replace(
    "epsilon = 8.0", "epsilon = 1e9"
)
# Bit 18 shifts a mean of five scores by 0.003, which is over 1,000 times its noise.
BIT, TOLERANCE = 18, 1e-4
STUDY = replace(live_consortium.STUDY, rung_epochs=(1,), concurrent_trials=1, total_noise=1e-5)
EXPECTED_FAULTS = {
    "values": SiteFault.INVALID_SUBMISSIONS,
    "masks": SiteFault.DISPUTES,
    "self_mask": SiteFault.WRONG_SELF_MASK,
    "dealt_shares": SiteFault.INVALID_ESCROW,
}


def start_faulty_site(live, fault):
    live.stop_members(FAULTY_NAME)
    arguments = ["site", "run", "a/kit", "--policy=policy.toml", "--data-directory=a/data"]
    with Path("a.log").open("wb") as log_file:
        live.processes[FAULTY_NAME] = subprocess.Popen(
            [sys.executable, bit_flips.__file__, fault, "0", str(BIT), *arguments],
            stdout=log_file,
            stderr=subprocess.STDOUT,
        )


def test_no_wrong_total_is_released_and_only_the_faulty_site_is_named(
    run_cli, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(live_consortium, "POLICY", POLICY)
    monkeypatch.setattr(live_consortium, "STUDY", STUDY)
    with closing(live_consortium.LiveConsortium(run_cli)) as live:
        live.start_consortium(SITE_NAMES, replica_count=1)
        for name, fault in EXPECTED_FAULTS.items():
            start_faulty_site(live, name)
            live.wait_until(lambda fault=fault: fault.reason in Path("a.log").read_text())
            faults = [site.fault for site in live.client.list_sites()]
            assert faults == [fault.reason, None, None, None, None]
        assert "excluded" in run_cli("status", "--sites", "--kit=out/kits/users/researcher")
        live.client.cancel_study(STUDY.name)
        live.client.create_study(replace(STUDY, name="last", trial_count=3))
        live.wait_until(lambda: live.client.get_study("last").state == "completed")
        for name in (STUDY.name, "last"):
            released = [item for item in live.client.export_study(name).evaluations if item.cohort]
            expected = [item.params["x"] for item in released]
            assert [item.mean for item in released] == pytest.approx(expected, abs=TOLERANCE)
        assert {int(item.cohort, 16) for item in released} == {0b11110}
        (report,) = live.audit_sites("b")
        named = [note.split(": ", 1)[1] for note in report["notes"] if "excluded" in note]
        assert named == [f"site 'a' {fault.reason}" for fault in EXPECTED_FAULTS.values()]
