"""Real replica and site processes on loopback, set up with the documented commands."""

import json
import shutil
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

from blindtune.client import Client
from blindtune.crypto.keys import compute_mac
from blindtune.deployment.addresses import PORT_COUNT
from blindtune.deployment.kits import load_site_kit
from blindtune.protocol.trial_table import get_stable_trial_ids
from blindtune.schema.study import StudySpec
from blindtune.simulation.cluster.ports import reserve_port
from blindtune.site.runtime.status import read_status
from blindtune.site.training.training import TrainerId, Training

TIMEOUT_SECONDS = 120

POLICY = """
epsilon = 8.0
validation_records = 100000
consented_group_size = 1

[trainers.linear]
function = "trainer:train"
settings = { x = { type = "float", low = 0.0, high = 1.0 } }
"""
TRAINER = """
import time

def train(params, epochs, completed_epochs, checkpoint_directory):
    time.sleep(0.05)
    return params["x"]
"""
# The study outlasts every test, so that each procedure happens in mid-study.
STUDY = StudySpec(
    name="study",
    trainer="linear",
    search_space={"x": {"type": "float", "low": 0.0, "high": 1.0}},
    trial_count=10_000,
    concurrent_trials=4,
    rung_epochs=(1, 3),
    total_noise=0.2,
    sampler="random",
)


class LiveConsortium:
    """Member `name` has its kit in `name/kit` and its data in `name/data`."""

    def __init__(self, run_cli):
        self.run_cli = run_cli
        self.processes = {}
        self.client = None
        self._reservations = ExitStack()

    def reserve_address(self):
        ports = [str(reserve_port("127.0.0.1", self._reservations)) for _ in range(PORT_COUNT)]
        return f"127.0.0.1:{','.join(ports)}"

    def start_consortium(self, site_names, replica_count, group_size=1):
        Path("policy.toml").write_text(POLICY)
        Path("trainer.py").write_text(TRAINER)
        Path("sites.csv").write_text("\n".join(["name", *site_names]))
        for name in site_names:
            self.create_request(name)
        options = [f"--replica={self.reserve_address()}" for _ in range(replica_count)]
        options.append(f"--group-size={group_size}")
        self.run_cli("consortium", "init", "sites.csv", "out", "--requests=requests", *options)
        self.restart_members(*[f"replica-{n + 1}" for n in range(replica_count)], *site_names)
        self.connect_client()
        self.client.create_study(STUDY)
        self.wait_for_releases()

    def connect_client(self):
        if self.client is not None:
            self.client.close()
        self.client = Client("out/kits/users/researcher", timeout_seconds=TIMEOUT_SECONDS)

    def create_request(self, name):
        self.run_cli("kit", "request", name, f"{name}/kit")
        Path("requests").mkdir(exist_ok=True)
        return shutil.copy(f"{name}/kit/{name}.request.json", "requests")

    def install_kit(self, name, directory_name=None):
        kind = "replicas" if name.startswith("replica") else "sites"
        source = f"out/kits/{kind}/{directory_name or name}"
        fingerprint = self.run_cli("kit", "fingerprint", source).strip()
        self.run_cli("kit", "install", source, f"{name}/kit", "--fingerprint", fingerprint)

    def start_member(self, name, policy_path="policy.toml"):
        if name.startswith("replica"):
            arguments = ["coordinator", f"{name}/kit", "--proposal-workers=1"]
        else:
            arguments = ["site", "run", f"{name}/kit", f"--policy={policy_path}"]
        with Path(f"{name}.log").open("ab") as log_file:
            self.processes[name] = subprocess.Popen(
                [sys.executable, "-m", "blindtune", *arguments, f"--data-directory={name}/data"],
                stdout=log_file,
                stderr=subprocess.STDOUT,
            )

    def stop_members(self, *names):
        processes = [self.processes.pop(name) for name in names if name in self.processes]
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait(TIMEOUT_SECONDS)

    def restart_members(self, *names):
        """Install each member's current kit, and restart them together."""
        for name in names:
            self.install_kit(name)
        self.stop_members(*names)
        for name in names:
            self.start_member(name)

    def close(self):
        if self.client is not None:
            self.client.close()
        self.stop_members(*self.processes)
        self._reservations.close()

    def wait_until(self, condition):
        deadline_time = time.monotonic() + TIMEOUT_SECONDS
        while not condition():
            has_exited = any(process.poll() is not None for process in self.processes.values())
            if has_exited or time.monotonic() > deadline_time:
                logs = (f"{path}:\n{path.read_text()[-3000:]}" for path in Path().glob("*.log"))
                raise AssertionError("\n".join(["a process exited or timed out", *logs]))
            time.sleep(0.25)

    def wait_for_releases(self, site_index=None, release_count=4):
        """Wait for further releases, with the site in their cohorts if one is given."""

        def count_releases():
            if site_index is None:
                return self.client.get_status().release_count
            return self.client.list_sites()[site_index].release_count

        expected_count = count_releases() + release_count
        self.wait_until(lambda: count_releases() >= expected_count)

    def list_releases(self):
        """Return each release, and again with its decision once it has one. Neither may change."""
        evaluations = self.client.export_study(STUDY.name).evaluations
        return {
            (item.trial, item.epochs, outcome, item.mean, int(item.cohort, 16))
            for item in evaluations
            if item.cohort is not None
            for outcome in ("waiting", item.outcome)
        }

    def derive_seed(self, name, trial_number):
        """Return the seed that site `name` must give the trial, from its key and the log's id."""
        columns = self.client.download_evaluations(STUDY.name)
        ids = columns.evaluation_ids[columns.trial_numbers[columns.trials] == trial_number]
        training = Training(
            trainer_id=TrainerId("default", STUDY.trainer),
            params={},
            epochs=0,
            study_name=STUDY.name,
            trial_number=trial_number,
            trial_id=int(get_stable_trial_ids(ids)[0]),
        )
        private_bytes = load_site_kit(Path(f"{name}/kit")).identity_key.private_bytes_raw()
        return training.derive_seed(compute_mac(private_bytes, b"blindtune training seeds"))

    def read_site_status(self, name):
        return read_status(Path(f"{name}/data"))

    def audit_sites(self, *names):
        """Stop the sites, and return their audits of the log. Any finding fails the test."""
        self.stop_members(*names)
        self.client.download_log("exported-log")
        arguments = ("audit", "exported-log", "--json")
        return [
            json.loads(self.run_cli(*arguments, f"--data-directory={name}/data")) for name in names
        ]
