"""CPU time and memory of the simulation's processes, by role."""

import contextlib
import threading
from collections import defaultdict
from dataclasses import dataclass

import msgspec
import psutil


class RoleUsage(msgspec.Struct, frozen=True):
    """The usage of all processes of one role, from periodic samples.

    Attributes:
        process_count: The number of those processes.
        cpu_seconds: Their total CPU time.
        max_process_cpu_seconds: That of the busiest one.
        peak_memory_bytes: The sum of proportional set sizes, which counts a shared page once.
        max_process_memory_bytes: The largest resident set size, which includes shared pages.
    """

    process_count: int
    cpu_seconds: float
    max_process_cpu_seconds: float
    peak_memory_bytes: int
    max_process_memory_bytes: int


@dataclass
class _ProcessUsage:
    role: str
    cpu_seconds: float = 0.0
    peak_memory_bytes: int = 0
    is_running: bool = True


class ResourceMonitor:
    """Samples registered processes. The children of a replica are its etcd member and workers."""

    def __init__(self) -> None:
        self._usages: dict[psutil.Process, _ProcessUsage] = {}
        self._peak_bytes_by_role: dict[str, int] = defaultdict(int)
        self._sample_lock = threading.Lock()

    def register_process(self, role: str, process_id: int | None) -> None:
        with contextlib.suppress(psutil.NoSuchProcess):
            self._usages.setdefault(psutil.Process(process_id), _ProcessUsage(role))

    def sample_processes(self, includes_totals: bool) -> None:
        """Read every process's counters, from any thread. Totals cost milliseconds a process."""
        with self._sample_lock:
            bytes_by_role: dict[str, int] = defaultdict(int)
            for process, usage in list(self._usages.items()):
                if not usage.is_running:
                    continue
                try:
                    cpu_times, memory_bytes = process.cpu_times(), process.memory_info().rss
                    if includes_totals:
                        full_info = process.memory_full_info()
                        bytes_by_role[usage.role] += getattr(full_info, "pss", memory_bytes)
                    if usage.role == "replica":
                        for child in process.children(recursive=True):
                            role = "etcd" if child.name() == "etcd" else "replica_worker"
                            self._usages.setdefault(child, _ProcessUsage(role))
                except (psutil.NoSuchProcess, psutil.AccessDenied):
                    usage.is_running = process.is_running()
                    continue
                usage.cpu_seconds = cpu_times.user + cpu_times.system
                usage.peak_memory_bytes = max(usage.peak_memory_bytes, memory_bytes)
            for role, memory_bytes in bytes_by_role.items():
                self._peak_bytes_by_role[role] = max(self._peak_bytes_by_role[role], memory_bytes)

    def summarize_usage(self) -> dict[str, RoleUsage]:
        usages_by_role = defaultdict(list)
        for usage in list(self._usages.values()):
            usages_by_role[usage.role].append(usage)
        return {
            role: RoleUsage(
                process_count=len(usages),
                cpu_seconds=round(sum(usage.cpu_seconds for usage in usages), 2),
                max_process_cpu_seconds=round(max(usage.cpu_seconds for usage in usages), 2),
                peak_memory_bytes=self._peak_bytes_by_role[role],
                max_process_memory_bytes=max(usage.peak_memory_bytes for usage in usages),
            )
            for role, usages in usages_by_role.items()
        }
