"""Three replica processes with etcd, and four agent processes."""

import contextlib
import os
import signal
import subprocess
import sys
import time

from blindtune.client import Client
from blindtune.deployment.provisioning import provision_consortium
from blindtune.simulation.cluster.replicas import reserve_addresses

SITE_NAMES = list("abcd")
BLINDTUNE = [sys.executable, "-m", "blindtune"]
TIMEOUT_SECONDS = 180


def poll_until(is_reached):
    deadline_time = time.monotonic() + TIMEOUT_SECONDS
    while not is_reached():
        assert time.monotonic() < deadline_time
        time.sleep(0.1)


class ReplicatedDeployment(contextlib.ExitStack):
    """Each site has the `policy`, and the code `trainer` in trainer.py.

    Every replica and site also gets the command line `options`.
    """

    def __init__(self, directory, policy, trainer, options=()):
        super().__init__()
        self.directory, self._policy, self._trainer = directory, policy, trainer
        self._processes, self._options = {}, options

    def start_processes(self):
        addresses = self.enter_context(reserve_addresses(3))
        kits = provision_consortium(self.directory / "consortium", SITE_NAMES, addresses)
        self.user_kit = kits.user_kit_directories["researcher"]
        self.operator_kit = kits.user_kit_directories["operator"]
        for name, kit in kits.replica_kit_directories.items():
            self._start_process(name, "coordinator", kit, "--proposal-workers=1")
        for name, kit in zip(SITE_NAMES, kits.site_kit_directories, strict=True):
            (directory := self.directory / name).mkdir()
            (directory / "trainer.py").write_text(self._trainer)
            (directory / "policy.toml").write_text(self._policy)
            self._start_process(name, "site", "run", kit, "--policy", directory / "policy.toml")
        self.client = self.enter_context(Client(self.user_kit, timeout_seconds=TIMEOUT_SECONDS))
        poll_until(lambda: [offer.sites for offer in self.client.list_offers()] == [SITE_NAMES])

    def _start_process(self, name, *arguments):
        command = [
            *BLINDTUNE,
            *arguments,
            *self._options,
            "--data-directory",
            self.directory / name / "data",
        ]
        with (self.directory / f"{name}.log").open("ab") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
        self._processes[name] = self.enter_context(process)
        self.callback(self._kill_process, name)

    def _kill_process(self, name):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self._processes[name].pid, signal.SIGKILL)

    def signal_process(self, name, signal_number):
        self._processes[name].send_signal(signal_number)

    def count_releases(self):
        return self.client.get_status().release_count

    def kill_leader(self):
        name = self.client.get_status().replica_name
        self._kill_process(name)
        assert self.client.get_status().replica_name != name

    def run_command(self, *arguments):
        """Return the output of a successful `blindtune` command with the researcher's kit."""
        environment = os.environ | {"BLINDTUNE_KIT": str(self.user_kit), "COLUMNS": "200"}
        result = subprocess.run(
            [*BLINDTUNE, *arguments], env=environment, capture_output=True, text=True
        )
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    def check_audit_and_logs(self):
        log_path, data_directory = self.directory / "log.sqlite", self.directory / "a/data"
        self.client.download_log(log_path)
        options = ["--data-directory", data_directory, "--allow-older-log"]
        assert "P0, P1, P2 and P3" in self.run_command("audit", log_path, *options)
        logs = self.directory.glob("*.log")
        assert [path for path in logs if "Traceback" in path.read_text()] == []
