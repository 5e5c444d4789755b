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

from blindtune.protocol.bitmaps import count_bitmap_bytes, decode_bitmaps
from blindtune.protocol.messages import Plan
from blindtune.protocol.trial_table import find_sorted
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.simulation.campaign_record import load_campaign
from blindtune.simulation.layout import RunLayout
from blindtune.simulation.trace.events import Received, Sent
from blindtune.simulation.trace.files import TraceReader
from blindtune.simulation.trace.packing import unpack_batches

SLOWEST_ROUND_COUNT = 8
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


def read_report_times(
    layout: RunLayout, evaluation_ids: IntArray, cohorts: BoolArray
) -> FloatArray:
    """Return when each cohort's last member first reported. `evaluation_ids` are sorted."""
    reader, times = TraceReader(layout.trace_directory), np.zeros(len(evaluation_ids))
    for site_index, is_member in enumerate(cohorts.T):
        reports = [
            event
            for event in reader.read_events(site_index)
            if isinstance(event, Sent) and event.kind == "Ready" and not event.is_dropped
        ]
        ids, report_indices = unpack_batches([report.evaluation_ids for report in reports])
        rows, site_times = find_sorted(evaluation_ids, ids), np.full(len(times), np.inf)
        report_times = np.array([report.time for report in reports])[report_indices]
        np.minimum.at(site_times, rows[rows >= 0], report_times[rows >= 0])
        np.maximum(times, site_times, out=times, where=is_member)
    return times


def print_slowest_rounds(times: FloatArray, is_slow: BoolArray, start_time: float) -> None:
    """One slow round can hold the slowest percent of all releases."""
    print("Plan at  releases  slow  mean seconds of the slow ones' steps")
    plan_times, counts = np.unique(times[is_slow, 2], return_counts=True)
    for plan_time in np.sort(plan_times[np.argsort(-counts)[:SLOWEST_ROUND_COUNT]]):
        is_planned = times[:, 2] == plan_time
        seconds = np.diff(times[is_planned & is_slow]).mean(axis=0)
        counts_text = f"{is_planned.sum():9} {(is_planned & is_slow).sum():5}"
        print(f"{plan_time - start_time:7.1f} {counts_text} ", *(f"{item:.2f}" for item in seconds))


def main(directory: Path, start_seconds: float = 0.0, end_seconds: float = math.inf) -> None:
    layout = RunLayout(directory)
    start_time = load_campaign(layout.campaign_directory)[0].start_time
    site_count = len(list(layout.trace_directory.glob("site-*")))
    step_times = read_step_times(layout, site_count)
    with layout.evaluations_path.open(newline="") as file:
        releases = sorted(
            (
                int(row["evaluation_id"]),
                start_time + float(row["cohort_trained_seconds"]),
                start_time + seconds,
                int(row["cohort"], 16).to_bytes(count_bitmap_bytes(site_count), "little"),
            )
            for row in csv.DictReader(file)
            if row["mean"] and int(row["evaluation_id"]) in step_times
            if start_seconds <= (seconds := float(row["closed_seconds"])) < end_seconds
        )
    ids, trained_times, release_times, bitmaps = zip(*releases, strict=True)
    cohorts = decode_bitmaps(b"".join(bitmaps), len(ids), site_count)
    report_times = read_report_times(layout, np.array(ids), cohorts)
    round_times = [step_times[evaluation_id] for evaluation_id in ids]
    times = np.column_stack([trained_times, report_times, round_times, release_times])
    durations = np.column_stack([np.diff(times), times[:, -1] - times[:, 0]])
    is_slow = durations[:, -1] >= np.percentile(durations[:, -1], 98)
    print(
        f"{len(times)} releases in {len(np.unique(times[:, 2]))} rounds,"
        f" with cohorts of {cohorts.sum(axis=1).mean():.1f} sites"
    )
    print(f"{'Seconds from training to':<26}   p50    p99  mean of the slowest 2%")
    labels = [f"{kind}, {rank}% of sites" for kind, rank in STEPS]
    for label, column in zip(["Ready", *labels, "Release", "Total"], durations.T, strict=True):
        median, high = np.percentile(column, [50, 99])
        print(f"{label:<26} {median:5.2f}  {high:5.2f}  {column[is_slow].mean():5.2f}")
    print_slowest_rounds(times, is_slow, start_time)


if __name__ == "__main__":
    typer.run(main)
