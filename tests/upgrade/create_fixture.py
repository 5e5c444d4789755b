"""Writes the kits and data directories of a consortium that was stopped in mid-study.

Run it with the Python of the release to upgrade from, and never rewrite a shipped fixture:

    OLD_VENV/bin/python -m tests.upgrade.create_fixture tests/upgrade/d339344.tar.xz

`cf0e848.tar.xz` comes from this script as it was at d339344.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import msgspec

from blindtune.client import Client
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.schema.study import StudySpec
from blindtune.store.archive import iterate_log_entries
from tests.upgrade.processes import REPLICA_NAMES, RESEARCHER_KIT, SITE_NAMES, Processes

# The certificates last 100 years, and the replicas write a snapshot of this short log. While the
# file `drop-shares` exists, the leader releases no committed round.
LAUNCHER = (
    sys.executable,
    "-c",
    "import datetime, blindtune.deployment.certificates as c;"
    "import blindtune.coordinator.runtime.state_loader as s;"
    "import os; from blindtune.coordinator.leader.core import LeaderCore as L;"
    "handle = L.handle_message; L.handle_message = lambda self, index, message, now: ("
    "type(message).__name__ in ('SealedShares', 'Reveal') and os.path.exists('drop-shares')"
    ") or handle(self, index, message, now);"
    "c.AUTHORITY_VALIDITY = c.CERTIFICATE_VALIDITY = datetime.timedelta(days=36500);"
    "s._MIN_LOG_BYTES = 20000; from blindtune.cli.main import main; main()",
)
POLICY = """
epsilon = 8.0
validation_records = 2000
training_slots = 2

[trainers.linear]
function = "trainer:train"
settings = { x = { type = "float", low = 0.0, high = 1.0 } }
"""
TRAINER = """
import time
from pathlib import Path

def train(params, epochs, completed_epochs, checkpoint_directory):
    checkpoint = Path(checkpoint_directory, "state.txt")
    if completed_epochs and checkpoint.read_text() != f"{params['x']} {completed_epochs}":
        Path(__file__).with_name("wrong-checkpoint").touch()
    time.sleep(0.1)
    checkpoint.write_text(f"{params['x']} {epochs}")
    return params["x"]
"""


def create_study(client, name, trial_count):
    spec = StudySpec(
        name=name,
        trainer="linear",
        search_space={"x": {"type": "float", "low": 0.0, "high": 1.0}},
        trial_count=trial_count,
        rung_epochs=(1, 3, 9),
        deadline_base_seconds=1e9,  # The open evaluations are still open after the upgrade.
    )
    client.create_study(spec)


def list_committed_rounds():
    """Return the ids of the rounds that the log has committed and not ended."""
    state = CampaignState()
    for entry in iterate_log_entries(Path("data", REPLICA_NAMES[0])):
        state.apply_payload(entry.payload)
    return [round_id for round_id, logged in state.rounds.items() if logged.commit]


def run_campaign(processes, client):
    def has_open_promotion():
        study = client.get_study("running")
        return study.finished_trial_count >= 12 and study.rungs[1].open_count > 0

    processes.wait_until(lambda: client.get_status().connected_site_count == len(SITE_NAMES))
    create_study(client, "finished", 12)
    processes.wait_until(lambda: client.get_study("finished").state == "completed")
    create_study(client, "running", 40)
    processes.wait_until(has_open_promotion)
    Path("drop-shares").touch()
    processes.wait_until(list_committed_rounds)
    processes.stop_members(*SITE_NAMES)
    return {name: client.export_study(name) for name in ("finished", "running")}


def read_rho_spent(name):
    command = [*LAUNCHER, "site", "status", "--json", f"--data-directory=data/{name}"]
    return json.loads(subprocess.run(command, capture_output=True).stdout)["rho_spent"]


def create_fixture(archive_path):
    Path("policy.toml").write_text(POLICY)
    Path("trainer.py").write_text(TRAINER)
    Path("sites.csv").write_text("\n".join(["name", *SITE_NAMES]))
    # etcd's data holds these ports. They are below the ranges that the OS and other tests use.
    replicas = [f"--replica=127.0.0.1:{port}" for port in (14900, 14910, 14920)]
    command = [*LAUNCHER, "consortium", "init", "sites.csv", "consortium", "--generate-keys"]
    subprocess.run([*command, *replicas], check=True)
    with Processes(LAUNCHER) as processes, Client(RESEARCHER_KIT, timeout_seconds=60) as client:
        processes.start_members(*REPLICA_NAMES, *SITE_NAMES)
        exports = run_campaign(processes, client)
    rho_spent = {name: read_rho_spent(name) for name in SITE_NAMES}
    expected = msgspec.json.encode(
        {"exports": exports, "rho_spent": rho_spent, "committed_round_ids": list_committed_rounds()}
    )
    Path("expected.json").write_bytes(expected)
    paths = ["consortium", "data", "policy.toml", "trainer.py", "expected.json"]
    options = ["--sparse", "--hole-detection=raw", "--owner=0", "--group=0"]
    subprocess.run(["tar", "-cJf", archive_path, *options, *paths], check=True)


if __name__ == "__main__":
    output_path = Path(sys.argv[1]).resolve()
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        create_fixture(output_path)
