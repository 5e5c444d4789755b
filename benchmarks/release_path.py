"""Splits the release latency of a finished simulation into its steps, from the sites' traces.

    python -m benchmarks.release_path DIRECTORY --start-seconds 10 --end-seconds 55

DIRECTORY is the output of `blindtune simulate` or of `benchmarks.real_tcp`.
"""

import csv
import math
from collections import defaultdict
from pathlib import Path

import numpy as np
import typer

from blindtune.protocol.messages import Plan
from blindtune.simulation.campaign_record import load_campaign
from blindtune.simulation.layout import RunLayout
from blindtune.simulation.trace.events import Received, Sent
from blindtune.simulation.trace.files import TraceReader

# Each step ends when this percentile of the sites has read or emitted a message.
STEPS = [
    ("Plan", 0),
    ("Plan", 50),
    ("Plan", 97),
    ("Submit", 97),
    ("Commit", 0),
    ("Commit", 70),
    ("SealedShares", 70),
]


def read_step_times(layout: RunLayout, site_count: int) -> dict[int, list[float]]:
    """Return, by evaluation id, when each step of its last sealed round ended."""
    reader, digests = TraceReader(layout.trace_directory), {}
    times: defaultdict[tuple[int, str], dict[int, float]] = defaultdict(dict)
    for site_index in range(site_count):
        for event in reader.read_events(site_index):
            if isinstance(event, Received | Sent) and event.round_id is not None:
                times[event.round_id, event.kind].setdefault(site_index, event.time)
                if isinstance(event, Received) and event.kind == "Plan":
                    digests[event.round_id] = event.digest
    step_times = {}
    for round_id, digest in sorted(digests.items()):
        plan = reader.load_message(digest)
        if isinstance(plan, Plan) and times[round_id, "SealedShares"]:
            row = [np.percentile([*times[round_id, kind].values()], rank) for kind, rank in STEPS]
            step_times |= dict.fromkeys(plan.evaluation_ids.tolist(), row)
    return step_times


def main(directory: Path, start_seconds: float = 0.0, end_seconds: float = math.inf) -> None:
    layout = RunLayout(directory)
    start_time = load_campaign(layout.campaign_directory)[0].start_time
    step_times = read_step_times(layout, len(list(layout.trace_directory.glob("site-*"))))
    with layout.evaluations_path.open(newline="") as file:
        times = np.array(
            [
                [start_time + float(row["cohort_trained_seconds"]), *steps, start_time + seconds]
                for row in csv.DictReader(file)
                if row["mean"] and (steps := step_times.get(int(row["evaluation_id"])))
                if start_seconds <= (seconds := float(row["closed_seconds"])) < end_seconds
            ]
        )
    durations = np.column_stack([np.diff(times), times[:, -1] - times[:, 0]])
    is_slow = durations[:, -1] >= np.percentile(durations[:, -1], 98)
    print(f"{len(times)} releases in {len(np.unique(times[:, 1]))} rounds")
    print(f"{'Seconds from training to':<26}   p50    p99  mean of the slowest 2%")
    labels = [f"{kind}, {rank}% of sites" for kind, rank in STEPS] + ["Release", "Total"]
    for label, column in zip(labels, durations.T, strict=True):
        median, high = np.percentile(column, [50, 99])
        print(f"{label:<26} {median:5.2f}  {high:5.2f}  {column[is_slow].mean():5.2f}")


if __name__ == "__main__":
    typer.run(main)
