"""Runs the replicas and sites of a consortium directory. It imports nothing from blindtune."""

import contextlib
import subprocess
import sys
import time
from pathlib import Path

REPLICA_NAMES = ("replica-1", "replica-2", "replica-3")
SITE_NAMES = ("a", "b", "c", "d")
RESEARCHER_KIT = "consortium/kits/users/researcher"
TIMEOUT_SECONDS = 120


class Processes(contextlib.AbstractContextManager):
    """The members in the working directory. Each has its data in `data/NAME`."""

    def __init__(self, launcher=(sys.executable, "-m", "blindtune")):
        self._launcher = launcher
        self._processes = {}

    def __exit__(self, *exception):
        self.stop_members(*self._processes)

    def start_members(self, *names):
        for name in names:
            arguments = ["site", "run", f"consortium/kits/sites/{name}", "--policy=policy.toml"]
            if name in REPLICA_NAMES:
                kit_directory = f"consortium/kits/replicas/{name}"
                arguments = ["coordinator", kit_directory, "--proposal-workers=1"]
            with Path(f"{name}.log").open("ab") as log_file:
                self._processes[name] = subprocess.Popen(
                    [*self._launcher, *arguments, f"--data-directory=data/{name}"],
                    stdout=log_file,
                    stderr=subprocess.STDOUT,
                )

    def stop_members(self, *names):
        for name in names:
            self._processes[name].terminate()
        for name in names:
            self._processes.pop(name).wait(TIMEOUT_SECONDS)

    def wait_until(self, condition):
        deadline_time = time.monotonic() + TIMEOUT_SECONDS
        while not condition():
            has_exited = any(process.poll() is not None for process in self._processes.values())
            if has_exited or time.monotonic() > deadline_time:
                logs = (f"{path}:\n{path.read_text()[-2000:]}" for path in Path().glob("*.log"))
                raise AssertionError("\n".join(["a process exited or timed out", *logs]))
            time.sleep(0.1)
