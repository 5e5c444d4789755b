import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

UNSHARE_COMMAND = ["unshare", "--map-root-user", "--net"]
SCENARIO = """
name = "real_tcp"
seed = 1
time_limit_seconds = 200
replica_count = 1
sites = {count = 4, dropout_probability = 0}
links = {megabits_per_second = 2.0, round_trip_ms = 100}
privacy = {epsilon = 8.0, validation_records = 2000}

[[studies]]
name = "study"
objective = "blindtune.simulation.objectives:SmoothBowl"
trial_count = 8
concurrent_trials = 8
seconds_per_epoch = 0.005
sampler = "random"
"""
# Runs its arguments, and lists the namespace's connections meanwhile.
SCRIPT = """
(while sleep 0.5; do ss --tcp --info --oneline state established; done > "$0") &
"$@"; status=$?; kill $!; exit $status
"""


def test_a_study_completes_over_real_tcp_and_both_ends_request_bbr(tmp_path, pytestconfig):
    probe = [*UNSHARE_COMMAND, "ip", "tuntap", "add", "mode", "tun"]
    if not shutil.which("unshare") or subprocess.run(probe, capture_output=True).returncode:
        pytest.skip("The benchmark needs iproute2, a network namespace and /dev/net/tun")
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    command = [*UNSHARE_COMMAND, "sh", "-c", SCRIPT, tmp_path / "sockets.txt", sys.executable]
    command += ["-m", "benchmarks.real_tcp", tmp_path / "scenario.toml", tmp_path / "output"]

    subprocess.run(command, cwd=pytestconfig.rootpath, check=True)

    report = json.loads((tmp_path / "output/report.json").read_text())
    assert report["is_finished"] and report["decision_count"] >= 8
    if "bbr" in Path("/proc/sys/net/ipv4/tcp_allowed_congestion_control").read_text():
        rows = map(str.split, (tmp_path / "sockets.txt").read_text().splitlines())
        assert len({tuple(row[2:4]) for row in rows if "bbr" in row}) >= 2 * 4
