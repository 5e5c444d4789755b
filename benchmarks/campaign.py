"""Throughput, latency, cost and search quality of whole campaigns, on one machine.

    uv run python -m benchmarks.campaign scenarios/benchmarks/latency.toml --seed 1 --hops

Runs `blindtune simulate` on each scenario, prints a summary and deletes the run's files. To
measure another commit with the same definitions, pass its interpreter as `--python`.
"""

import argparse
import csv
import itertools
import json
import os
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np
import psutil

from blindtune.schema.arrays import FloatArray
from blindtune.simulation.campaign import build_studies
from blindtune.simulation.layout import RunLayout
from blindtune.simulation.report.metrics import find_time_to_target, summarize_latency
from blindtune.simulation.report.slot_time import compute_useful_slot_share
from blindtune.simulation.scenario import Scenario, load_scenario
from blindtune.simulation.trace.events import Received, Sent
from blindtune.simulation.trace.files import TraceReader

WINDOW_SECONDS = 10
FULL_LOAD_FRACTION = 0.9
MIN_REGRET = 1e-4  # Keeps the geometric mean positive.
SAMPLED_SITE_COUNT = 30
WARMUP_ROUND_COUNT = 10
LOG_TAIL_LENGTH = 600
HOP_KINDS = ("Plan", "Submit", "Commit", "SealedShares", "End")

Report = dict[str, Any]


def confine_replicas(simulation: psutil.Process, cores: list[int]) -> None:
    """Restrict every thread of all replicas, their etcd members and their workers to `cores`."""
    for child in simulation.children():
        with suppress(psutil.NoSuchProcess, ProcessLookupError):
            if "coordinator" in child.cmdline():
                for process in (child, *child.children(recursive=True)):
                    for thread in process.threads():
                        os.sched_setaffinity(thread.id, cores)


def run_simulation(
    python_path: str,
    scenario_path: Path,
    layout: RunLayout,
    seed: int | None,
    replica_core_count: int | None,
) -> int:
    """Return the exit code of `blindtune simulate`. Print the end of its output if it failed."""
    command = [python_path, "-m", "blindtune", "simulate", str(scenario_path)]
    command += ["--output-directory", str(layout.output_directory)]
    command += [] if seed is None else ["--seed", str(seed)]
    with tempfile.TemporaryFile("w+") as log_file:
        with psutil.Popen(command, stdout=log_file, stderr=log_file) as simulation:
            while replica_core_count and simulation.poll() is None:
                confine_replicas(simulation, sorted(os.sched_getaffinity(0))[:replica_core_count])
                time.sleep(2)
            exit_code = simulation.wait()
        if exit_code:
            log_file.seek(0)
            print(log_file.read()[-LOG_TAIL_LENGTH:])
    return exit_code


def load_columns(path: Path) -> dict[str, FloatArray]:
    """Return the times and means of `evaluations.csv`, with NaN for missing values."""
    names = ("opened_seconds", "closed_seconds", "cohort_trained_seconds", "mean")
    with path.open(newline="") as file:
        rows = [[float(row.get(name) or "nan") for name in names] for row in csv.DictReader(file)]
    return dict(zip(names, np.array(rows).T, strict=True))


def format_throughput(report: Report, columns: dict[str, FloatArray]) -> str:
    """A window is at full load if its mean open count is 90% of the largest window's or more."""
    opened, closed = columns["opened_seconds"], columns["closed_seconds"]
    latencies = closed - columns["cohort_trained_seconds"]
    is_released = np.isfinite(columns["mean"])
    edges = np.arange(0, closed.max() + WINDOW_SECONDS, WINDOW_SECONDS)
    rates = np.histogram(closed[is_released], edges)[0] / WINDOW_SECONDS
    open_counts = np.array(
        [
            np.sum(closed.clip(start, end) - opened.clip(start, end)) / WINDOW_SECONDS
            for start, end in itertools.pairwise(edges)
        ]
    )
    is_full = open_counts >= FULL_LOAD_FRACTION * open_counts.max()
    full_latencies = latencies[is_released & is_full[(closed // WINDOW_SECONDS).astype(int)]]
    stride = len(rates) // 16 + 1
    return (
        f"decisions/s: sustained {np.median(rates[is_full]):.0f} ({is_full.sum()} windows,"
        f" {open_counts[is_full].mean():.0f} open, p99 {summarize_latency(full_latencies).p99}),"
        f" average {report['decisions_per_second']:.0f};"
        f" peak open {report['peak_open_aggregations']};"
        f" every {stride * WINDOW_SECONDS} s: {' '.join(f'{rate:.0f}' for rate in rates[::stride])}"
    )


def format_latency(report: Report) -> str:
    latency = report["release_latency_seconds"]
    worst_p99, worst_name = max(
        (study["release_latency_seconds"]["p99"] or 0, study["name"]) for study in report["studies"]
    )
    return (
        f"release latency p50 {latency['p50']} p99 {latency['p99']},"
        f" worst study {worst_p99} {worst_name};"
        f" failover until a new release is decided {report['failover_release_seconds']}"
    )


def format_slot_time(scenario: Scenario, layout: RunLayout, report: Report) -> str:
    names = [study["name"] for study in report["studies"] if study["state"] != "not_created"]
    columns: dict[str, Any] = {}
    for index, name in enumerate(names):
        # Earlier commits store fewer arrays than `EvaluationColumns` requires.
        with np.load(layout.campaign_directory / f"study-{index}.npz") as archive:
            columns[name] = SimpleNamespace(**archive)
    duration = report["duration_seconds"]
    share = compute_useful_slot_share(scenario, build_studies(scenario), columns, duration)
    return f"{3600 * report['decision_count'] / duration:.0f} evaluations/h, useful slots {share}"


def format_outcomes(report: Report) -> str:
    return (
        f"decisions {report['decision_count']}, abandoned {report['abandoned_count']},"
        f" fallback {report['fallback_release_count']},"
        f" violations {len(report['promise_violations'])}, failover {report['failover_seconds']}"
    )


def format_costs(report: Report) -> str:
    """CPU times include start-up. The leader is the replica process with the most CPU time."""
    resources = report["resources"]
    site, replica = resources["site"], resources["replica"]
    link_bytes = np.mean([row["bytes_sent"] + row["bytes_received"] for row in report["sites"]])
    cpu_seconds = {role: usage["cpu_seconds"] for role, usage in resources.items()}
    return (
        f"{link_bytes / report['decision_count']:.0f} B/decision;"
        f" site {site['max_process_cpu_seconds'] / report['duration_seconds']:.1%}"
        f" {site['max_process_memory_bytes'] >> 20} MiB;"
        f" CPU s: leader {replica['max_process_cpu_seconds']:.0f},"
        f" workers {cpu_seconds.get('replica_worker', 0):.0f},"
        f" etcd {cpu_seconds.get('etcd', 0):.0f}, all {sum(cpu_seconds.values()):.0f};"
        f" memory {sum(usage['peak_memory_bytes'] for usage in resources.values()) / 2**30:.1f} GiB"
    )


def compute_time_to_target(study: Report, target_regret: float) -> float | None:
    changes = study["recommendations"]
    times = [change["time_seconds"] - study["created_seconds"] for change in changes]
    return find_time_to_target(times, [change["true_regret"] for change in changes], target_regret)


def format_search(report: Report) -> str:
    """A missed target counts as an infinite time, and no recommendation as a regret of 1."""
    studies = report["studies"]
    target_times = np.array(
        [compute_time_to_target(study, report["target_regret"]) for study in studies], float
    )
    target_times[np.isnan(target_times)] = np.inf
    regrets = np.nan_to_num(np.array([study["true_regret"] for study in studies], float), nan=1)
    pilot_durations = [
        round(study["ended_seconds"] - study["created_seconds"], 1)
        for study in studies
        if study["name"].startswith("pilot") and study["ended_seconds"] is not None
    ]
    covered_count = sum(
        study["best_score_interval"][0] <= study["true_score"] <= study["best_score_interval"][1]
        for study in studies
        if study["best_params"] is not None
    )
    return (
        f"interval covers {covered_count}/{len(studies)}; "
        f"target {np.median(target_times):.1f} s, {np.isfinite(target_times).sum()}/{len(studies)};"
        f" regret median {np.median(regrets):.4f},"
        f" geometric {np.exp(np.log(regrets.clip(MIN_REGRET)).mean()):.4f}; pilot {pilot_durations}"
    )


def format_hops(layout: RunLayout, site_count: int) -> str:
    """Return the quantiles, over complete rounds, of the median site's time between messages."""
    reader = TraceReader(layout.trace_directory)
    times: dict[int, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for site_index in range(0, site_count, max(1, site_count // SAMPLED_SITE_COUNT)):
        for event in reader.read_events(site_index):
            if isinstance(event, Received | Sent) and event.round_id:
                times[event.round_id][event.kind].append(event.time)
            elif isinstance(event, Received) and event.kind == "Update":
                for round_id in reader.load_message(event.digest).ended_round_ids:
                    times[round_id]["End"].append(event.time)
    medians = np.array(
        sorted(
            [np.median(round_times[kind]) for kind in HOP_KINDS]
            for round_times in times.values()
            if all(round_times[kind] for kind in HOP_KINDS)
        )
    )
    intervals = dict(zip(HOP_KINDS[1:], np.diff(medians[WARMUP_ROUND_COUNT:]).T, strict=True))
    intervals["next Plan"] = np.diff(medians[WARMUP_ROUND_COUNT:, 0])
    return f"ms p50/p90/p99 in {len(medians)} of {len(times)} rounds, to: " + ", ".join(
        f"{kind} " + "/".join(f"{1000 * value:.0f}" for value in np.percentile(row, [50, 90, 99]))
        for kind, row in intervals.items()
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_paths", nargs="+", type=Path)
    parser.add_argument("--seed", type=int)
    parser.add_argument("--hops", action="store_true", help="print the time between messages")
    parser.add_argument("--replica-cores", type=int, help="cores that all replicas share")
    parser.add_argument("--python", default=sys.executable, help="runs the simulation")
    arguments = parser.parse_args()
    exit_codes = []
    for scenario_path in arguments.scenario_paths:
        with tempfile.TemporaryDirectory() as directory:
            layout = RunLayout(Path(directory))
            exit_codes.append(
                run_simulation(
                    arguments.python, scenario_path, layout, arguments.seed, arguments.replica_cores
                )
            )
            if not layout.report_path.exists():
                continue
            report = json.loads(layout.report_path.read_bytes())
            print(
                f"== {report['scenario']} seed {report['seed']}: "
                f"{report['duration_seconds']:.1f} s, exit {exit_codes[-1]}",
                format_throughput(report, load_columns(layout.evaluations_path)),
                format_outcomes(report),
                format_slot_time(load_scenario(scenario_path, arguments.seed), layout, report),
                format_costs(report),
                format_search(report),
                sep="\n",
                flush=True,
            )
            if "release_latency_seconds" in report:
                print(format_latency(report), flush=True)
            if arguments.hops:
                print(format_hops(layout, len(report["sites"])), flush=True)
    sys.exit(any(exit_codes))


if __name__ == "__main__":
    main()
