"""Runs a command, and samples the state of each process of it that writes to a log file.

    python -m benchmarks.process_samples SAMPLES.csv -- blindtune simulate SCENARIO.toml ...

Linux only. `benchmarks.time_table` reads the samples.
"""

import contextlib
import csv
import random
import time
from pathlib import Path

import psutil
import typer

# The interval is random, so that no periodic activity is in phase with the samples.
MEAN_INTERVAL_SECONDS = 0.4
SAMPLES_PER_PROCESS_SCAN = 10
COLUMN_NAMES = ("time", "process_id", "name", "cpu", "main_cpu", "main_queue", "is_on_disk")


def find_process_name(process: psutil.Process) -> str | None:
    """Return the name of the process's log. A replica's workers get a suffix."""
    if process.name() == "etcd":
        return "etcd"
    log_path = Path(f"/proc/{process.pid}/fd/1").readlink()
    if log_path.parent.name != "logs":
        return None
    if not log_path.stem.startswith("replica") or "coordinator" in process.cmdline():
        return log_path.stem
    return f"{log_path.stem}-worker"


def sample_process(process: psutil.Process) -> tuple[float, float, float, int]:
    """Return the values of `COLUMN_NAMES[3:]`.

    They are the CPU seconds of the process and of its main thread, that thread's seconds in the
    queue for a core, and whether any thread is in an uninterruptible wait, as for `fsync`.
    """
    directory = Path(f"/proc/{process.pid}")
    run_nanoseconds, queue_nanoseconds, _ = map(int, (directory / "schedstat").read_bytes().split())
    threads = (directory / "task").iterdir()
    is_on_disk = any(b") D " in (thread / "stat").read_bytes() for thread in threads)
    cpu_seconds = round(sum(process.cpu_times()[:2]), 2)
    return cpu_seconds, run_nanoseconds / 1e9, queue_nanoseconds / 1e9, int(is_on_disk)


def main(samples_path: Path, command: list[str]) -> None:
    names: dict[psutil.Process, str] = {}
    with samples_path.open("w", newline="") as file, psutil.Popen(command) as parent:
        writer, sample_index = csv.writer(file), 0
        writer.writerow(COLUMN_NAMES)
        while parent.poll() is None:
            if sample_index % SAMPLES_PER_PROCESS_SCAN == 0:
                for process in parent.children(recursive=True):
                    with contextlib.suppress(OSError, psutil.Error):
                        if process not in names and (name := find_process_name(process)):
                            names[process] = name
            sample_time = round(time.time(), 3)
            # The machine's row has its busy seconds, and those that its host took, as a queue.
            machine = psutil.cpu_times()
            busy_seconds = round(sum(machine) - machine.idle - machine.iowait - machine.steal, 2)
            writer.writerow([sample_time, 0, "machine", busy_seconds, 0, machine.steal, 0])
            for process, name in names.items():
                with contextlib.suppress(OSError, psutil.Error):
                    writer.writerow([sample_time, process.pid, name, *sample_process(process)])
            sample_index += 1
            time.sleep(random.uniform(0, 2 * MEAN_INTERVAL_SECONDS))
    raise typer.Exit(parent.returncode)


if __name__ == "__main__":
    typer.run(main)
