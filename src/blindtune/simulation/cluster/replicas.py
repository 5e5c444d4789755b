"""The replica processes. Each leads a process group that holds its etcd member and workers."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator

from blindtune.coordinator.runtime.proposal_pool import count_default_workers
from blindtune.deployment.addresses import PORT_COUNT, ReplicaAddress
from blindtune.simulation.cluster.ports import reserve_port
from blindtune.simulation.cluster.resources import ResourceMonitor
from blindtune.simulation.cluster.workers import CONTEXT, kill_workers, start_watchdog
from blindtune.simulation.layout import RunLayout, get_replica_name
from blindtune.simulation.scenario import Scenario

ADVERTISED_HOST = "127.0.0.1"
SHUTDOWN_TIMEOUT_SECONDS = 3.0


@contextlib.contextmanager
def reserve_addresses(replica_count: int) -> Iterator[list[ReplicaAddress]]:
    """Return loopback addresses whose ports stay reserved while a replica is down."""
    with contextlib.ExitStack() as reservations:
        yield [
            ReplicaAddress(
                get_replica_name(index),
                ADVERTISED_HOST,
                *(reserve_port(ADVERTISED_HOST, reservations) for _ in range(PORT_COUNT)),
            )
            for index in range(replica_count)
        ]


class ReplicaProcesses:
    """Starts, signals and kills replicas. Overlapping outages of one replica nest."""

    def __init__(
        self, scenario: Scenario, layout: RunLayout, bind_host: str, monitor: ResourceMonitor
    ) -> None:
        self.indices = range(replica_count := scenario.replica_count)
        study_count = sum(table.count for table in scenario.studies)
        self._worker_count = min(count_default_workers(), study_count)
        self._layout = layout
        self._bind_host = bind_host
        self._monitor = monitor
        self._processes: dict[int, subprocess.Popen[bytes]] = {}
        self._outage_counts = [1] * replica_count
        self._process_group_ids = CONTEXT.RawArray("q", replica_count)
        self._watchdog = start_watchdog(self._process_group_ids)

    def get_process_id(self, index: int) -> int:
        """Return the process id of a replica, or 0 if it is down."""
        return int(self._process_group_ids[index])

    def begin_outage(self, indices: Iterable[int]) -> None:
        """Send SIGKILL to the replicas and their children."""
        indices = list(indices)
        for index in indices:
            self._outage_counts[index] += 1
        self._kill_replicas(indices)

    def end_outage(self, indices: Iterable[int]) -> None:
        """Start each replica that is in no other outage. All replicas begin in one."""
        for index in indices:
            self._outage_counts[index] -= 1
            if not self._outage_counts[index]:
                self._start_replica(index)

    def restore_replicas(self) -> None:
        """Resume or start every replica, whatever the faults have left."""
        for index in self.indices:
            self.send_signal(index, signal.SIGCONT)
            if index not in self._processes:
                self._start_replica(index)

    def send_signal(self, index: int, signal_number: signal.Signals) -> None:
        if process_group_id := self.get_process_id(index):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process_group_id, signal_number)

    def collect_exits(self) -> dict[str, int]:
        """Return the exit code of each replica that has ended by itself since the last call."""
        exit_codes = {
            index: exit_code
            for index, process in self._processes.items()
            if (exit_code := process.poll()) is not None
        }
        self._kill_replicas(list(exit_codes))
        return {get_replica_name(index): exit_code for index, exit_code in exit_codes.items()}

    def close(self) -> None:
        """Let the replicas shut down cleanly for a moment, and kill what is left."""
        try:
            for index, process in self._processes.items():
                self.send_signal(index, signal.SIGCONT)
                process.terminate()
            deadline_time = time.monotonic() + SHUTDOWN_TIMEOUT_SECONDS
            for process in self._processes.values():
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(max(deadline_time - time.monotonic(), 0))
        finally:
            self._kill_replicas(list(self._processes))
            kill_workers([self._watchdog])

    def _start_replica(self, index: int) -> None:
        name = get_replica_name(index)
        command = [sys.executable, "-P", "-m", "blindtune", "coordinator"]
        command += [str(self._layout.get_kit_directory("replicas", name))]
        command += ["--data-directory", str(self._layout.get_data_directory(name))]
        command += ["--listen-host", self._bind_host, "--proposal-workers", str(self._worker_count)]
        with self._layout.get_log_path(name).open("ab") as log_file:
            process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )
        self._processes[index], self._process_group_ids[index] = process, process.pid
        self._monitor.register_process("replica", process.pid)

    def _kill_replicas(self, indices: list[int]) -> None:
        for index in indices:
            self.send_signal(index, signal.SIGKILL)
        for index in indices:
            self._process_group_ids[index] = 0
            if process := self._processes.pop(index, None):
                process.wait()
