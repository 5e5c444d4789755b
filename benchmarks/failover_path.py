"""Splits each failover of a finished simulation into its steps, in seconds after the fault.

    python -m benchmarks.failover_path DIRECTORY

DIRECTORY is the output of `blindtune simulate`.
"""

from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import typer

from blindtune.protocol import records
from blindtune.protocol.trial_table import IDS_PER_ROSTER_VERSION
from blindtune.simulation.campaign_record import load_campaign
from blindtune.simulation.layout import RunLayout
from blindtune.simulation.trace.events import Received, Sent
from blindtune.simulation.trace.files import TraceReader
from blindtune.store.archive import iterate_log_entries, read_last_index
from blindtune.store.config import LOG_FILE_NAME

KINDS = ["Lead", "Confirm", "RevealRequest", "Reveal", "Sync", "Update", "Plan", "SealedShares"]
PERCENTILES = [0, 50, 70, 90]
ROUND_EVENTS = records.RoundPlanned, records.RoundCommitted, records.RoundReleased
EARLIER_SECONDS, LATER_SECONDS = 1.5, 4.5


def read_step_times(layout: RunLayout, fault_times: list[float]) -> list[dict[str, list[float]]]:
    """Return, per fault and by kind, when each site first had that message after a `Lead`."""
    reader = TraceReader(layout.trace_directory)
    times: list[dict[str, list[float]]] = [defaultdict(list) for _ in fault_times]
    for site_index in range(len(list(layout.trace_directory.glob("site-*")))):
        events = [
            item for item in reader.read_events(site_index) if isinstance(item, Received | Sent)
        ]
        for fault_time, times_by_kind in zip(fault_times, times, strict=True):
            first_times: dict[str, float] = {}
            for event in events:
                if event.time > fault_time and (first_times or event.kind == "Lead"):
                    first_times.setdefault(event.kind, event.time - fault_time)
            for kind, seconds in first_times.items():
                times_by_kind[kind].append(seconds)
    return times


def iterate_log_steps(layout: RunLayout) -> Iterator[tuple[float, str]]:
    """Yield the Unix time and a label of each term's start, and of each step of a round."""
    paths = layout.run_directory.glob(f"data/replica-*/{LOG_FILE_NAME}")
    wall_offset = 0.0
    for entry in iterate_log_entries(max(paths, key=read_last_index)):
        record = records.decode_record(entry.payload)
        if isinstance(event := record.event, records.ClockRead):
            wall_offset = event.wall_offset
            if not event.is_confirmed:
                yield record.time + wall_offset, "TERM"
        elif isinstance(event, ROUND_EVENTS):
            round_id = getattr(event, "plan", event).round_id % IDS_PER_ROSTER_VERSION
            yield record.time + wall_offset, f"{type(event).__name__[5]}{round_id}"


def main(directory: Path) -> None:
    layout = RunLayout(directory)
    fault_times = load_campaign(layout.campaign_directory)[0].leader_fault_times
    log_steps = list(iterate_log_steps(layout))
    print(f"Sites' percentiles {PERCENTILES}. Log: Planned, Committed, Released")
    for fault_time, times in zip(fault_times, read_step_times(layout, fault_times), strict=True):
        for kind in filter(times.__contains__, KINDS):
            print(kind, *(f"{item:.2f}" for item in np.percentile(times[kind], PERCENTILES)))
        print(
            *(
                f"{label}@{time - fault_time:.2f}"
                for time, label in log_steps
                if -EARLIER_SECONDS < time - fault_time < LATER_SECONDS
            )
        )


if __name__ == "__main__":
    typer.run(main)
