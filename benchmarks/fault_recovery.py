"""Prints how a simulated campaign recovered from each fault of its scenario.

    uv run blindtune simulate scenarios/faults/leader_faults.toml --output-directory DIR
    uv run python -m benchmarks.fault_recovery scenarios/faults/leader_faults.toml DIR

The *backlog* is the number of evaluations that were trained more than `LATENCY_TARGET_SECONDS` ago
and whose decision has not reached the sites. It has cleared when it is back to its largest
value of the `INTERVAL_SECONDS` before the fault, or to `NEGLIGIBLE_BACKLOG`.
"""

import csv
import json
from collections import Counter
from pathlib import Path

import numpy as np
import typer

from blindtune.schema.arrays import FloatArray
from blindtune.simulation.scenario import load_scenario
from blindtune.simulation.scenario_faults import LeaderFault

LATENCY_TARGET_SECONDS = 4.0
NEGLIGIBLE_BACKLOG = 160  # 1% of the consortium's open evaluations
INTERVAL_SECONDS = 5
SAMPLE_SECONDS = 0.1


def count_overlapping(starts: FloatArray, ends: FloatArray, times: FloatArray) -> FloatArray:
    """Return how many of the intervals from `starts` to `ends` contain each of `times`."""
    is_valid = starts < ends
    started_counts = np.sort(starts[is_valid]).searchsorted(times, "right")
    return (started_counts - np.sort(ends[is_valid]).searchsorted(times, "right")).astype(float)


def main(scenario_path: Path, output_directory: Path) -> None:
    report = json.loads((output_directory / "report.json").read_text())
    with (output_directory / "evaluations.csv").open(newline="") as file:
        rows = list(csv.DictReader(file))
    opened, closed, trained, decided = (
        np.array([float(row[f"{name}_seconds"] or "nan") for row in rows])
        for name in ("opened", "closed", "trained", "decided")
    )
    cohort_sizes = np.array([int(row["cohort"] or "0", 16).bit_count() for row in rows])
    is_released = cohort_sizes > 0
    is_fallback = np.array([row["is_fallback"] == "1" for row in rows])
    times = np.arange(0, report["duration_seconds"] + INTERVAL_SECONDS, SAMPLE_SECONDS)
    open_counts = count_overlapping(opened, closed, times)
    backlogs = count_overlapping(
        trained[is_released] + LATENCY_TARGET_SECONDS, decided[is_released], times
    )

    print("seconds    open  released  fallback  abandoned  smallest cohort  largest backlog")
    for start in range(0, int(report["duration_seconds"]) + 1, INTERVAL_SECONDS):
        is_closed = (closed >= start) & (closed < start + INTERVAL_SECONDS)
        is_sampled = (times >= start) & (times < start + INTERVAL_SECONDS)
        sizes = cohort_sizes[is_closed & is_released]
        print(
            f"{start:7} {open_counts[is_sampled][0]:7.0f} {len(sizes):9} "
            f"{(is_closed & is_fallback).sum():9} {(is_closed & ~is_released).sum():10} "
            f"{sizes.min() if len(sizes) else '':16} {backlogs[is_sampled].max():16.0f}"
        )

    faults = [
        fault for fault in load_scenario(scenario_path).faults if isinstance(fault, LeaderFault)
    ]
    for fault, failover_seconds in zip(faults, report["failover_seconds"], strict=False):
        offsets = times - fault.at_seconds
        usual_backlog = backlogs[(offsets >= -INTERVAL_SECONDS) & (offsets <= 0)].max()
        resumed_offset = (failover_seconds or 0) + LATENCY_TARGET_SECONDS
        is_cleared = backlogs <= max(usual_backlog, NEGLIGIBLE_BACKLOG)
        cleared_seconds = offsets[is_cleared & (offsets >= resumed_offset)].min(initial=np.inf)
        print(
            f"{fault.kind} at {fault.at_seconds:g} s with "
            f"{np.interp(fault.at_seconds, times, open_counts):.0f} open: "
            f"decisions after {failover_seconds} s, "
            f"backlog back to {usual_backlog:.0f} after {cleared_seconds:.1f} s"
        )

    studies = report["studies"]
    spent_fractions = [site["budget_fraction_spent"] for site in report["sites"]]
    print("studies:", dict(Counter(study["state"] for study in studies)))
    print("with a best result:", sum(study["best_params"] is not None for study in studies))
    print("finished trials:", sum(study["finished_trial_count"] for study in studies))
    print("largest budget fraction spent:", max(spent_fractions))
    print("promise violations:", len(report["promise_violations"]))


if __name__ == "__main__":
    typer.run(main)
