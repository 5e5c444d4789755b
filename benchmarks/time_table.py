"""Prints where the time of a finished campaign went, as a Markdown table.

    python -m benchmarks.process_samples SAMPLES.csv -- blindtune simulate SCENARIO.toml \\
        --output-directory DIRECTORY
    python -m benchmarks.time_table SCENARIO.toml DIRECTORY --samples-path SAMPLES.csv

DIRECTORY can also be the output of `blindtune simulation model`, which has no samples. The model
then runs again, until 90% of the studies have ended.
"""

import csv
import json
import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import typer
from msgspec.structs import asdict, replace
from numpy.typing import ArrayLike

from blindtune.schema.arrays import FloatArray
from blindtune.simulation.campaign import build_studies
from blindtune.simulation.campaign_record import load_campaign
from blindtune.simulation.layout import RunLayout
from blindtune.simulation.model import ModelCampaign
from blindtune.simulation.model.slot_time import measure_slot_time
from blindtune.simulation.report.slot_time import compute_release_seconds
from blindtune.simulation.scenario import Scenario, load_scenario
from blindtune.simulation.trace.events import (
    TRAINING_TIME_UNIT_SECONDS,
    Received,
    Sent,
    Traffic,
    Trained,
)
from blindtune.simulation.trace.files import TraceReader
from blindtune.simulation.trace.packing import unpack_batches

# The offer and the report, the plan and the submission, the commit and the shares.
ROUND_TRIP_COUNT = 3
ROUND_STEPS = ("Plan", "Submit", "Commit", "SealedShares")
MODEL_TICKS = 4  # The default of `simulation model`.
Rows = Iterator[tuple[str, str]]


@dataclass(frozen=True)
class Run:
    """`columns` are the numeric columns of `evaluations.csv`, with each row's study index."""

    scenario: Scenario
    layout: RunLayout
    report: dict[str, Any]
    columns: dict[str, FloatArray]

    @property
    def end_seconds(self) -> FloatArray:
        studies = self.report["studies"]
        return np.array(
            [row["ended_seconds"] or self.report["duration_seconds"] for row in studies]
        )

    @property
    def tail_seconds(self) -> float:
        """When 90% of the studies had ended."""
        return float(np.percentile(self.end_seconds, 90, method="lower"))

    def find_last_seconds(self, name: str, is_selected: ArrayLike) -> FloatArray:
        """Return each study's largest value of the column `name` in the selected rows."""
        seconds = np.zeros(len(self.end_seconds))
        np.maximum.at(seconds, self.columns["study"].astype(int), self.columns[name] * is_selected)
        return seconds

    def format_time(self, *seconds: float) -> str:
        unit, scale = ("h", 3600) if self.report["duration_seconds"] > 7200 else ("s", 1)
        return ", ".join(f"{value / scale:.1f}" for value in seconds) + f" {unit}"

    def format_phase(self, seconds: ArrayLike) -> str:
        return self.format_time(*np.percentile(seconds, [50, 90, 100], method="lower"))


def load_run(scenario_path: Path, layout: RunLayout) -> Run:
    report = json.loads(layout.report_path.read_bytes())
    indices = {study["name"]: index for index, study in enumerate(report["studies"])}
    names = ["epochs", "mean", "is_confirmation", "opened_seconds", "closed_seconds"]
    names += ["trained_seconds", "cohort_trained_seconds"]
    with layout.evaluations_path.open(newline="") as file:
        rows = [
            [indices[row["study"]], *(float(row[name] or "nan") for name in names)]
            for row in csv.DictReader(file)
        ]
    columns = dict(zip(["study", *names], np.array(rows).T, strict=True))
    return Run(load_scenario(scenario_path, report["seed"]), layout, report, columns)


def format_shares(shares: dict[str, float]) -> str:
    return ", ".join(f"{name} {share:.1%}" for name, share in shares.items())


def list_limits(run: Run) -> Rows:
    """A study needs its evaluations' least lives over `concurrent_trials`, and a confirmation."""
    scenario, studies = run.scenario, build_studies(run.scenario)
    link_seconds = ROUND_TRIP_COUNT * scenario.links.round_trip_ms / 1000
    search_seconds, confirmation_seconds = [], []
    for study, table in zip(studies, load_campaign(run.layout.campaign_directory)[1], strict=True):
        seconds = np.sort(compute_release_seconds(study, table, scenario.sites.count))
        is_confirmation = table.is_confirmation[np.isfinite(table.means)]
        lives = seconds[~is_confirmation, scenario.minimum_cohort_size - 1] + link_seconds
        search_seconds.append(study.arrival_seconds + lives.sum() / study.spec.concurrent_trials)
        confirmation_seconds.append(np.median(seconds[is_confirmation, -1]) + link_seconds)
    yield "Limit of the search, by study", run.format_phase(search_seconds)
    yield "Limit of one confirmation at the slowest site", run.format_phase(confirmation_seconds)
    cpu_seconds = sum(usage["cpu_seconds"] for usage in run.report["resources"].values())
    byte_count = max(max(row["bytes_sent"], row["bytes_received"]) for row in run.report["sites"])
    yield "CPU time of all processes", run.format_time(cpu_seconds)
    yield "Limit of a link", run.format_time(8e-6 * byte_count / scenario.links.megabits_per_second)


def list_phases(run: Run) -> Rows:
    columns = run.columns
    is_search, is_first_rung = columns["is_confirmation"] == 0, columns["epochs"] == 1
    targets = [study["time_to_target_seconds"] or np.inf for study in run.report["studies"]]
    yield "Studies: time to the target", run.format_phase(targets)
    last_offers = run.find_last_seconds("opened_seconds", is_search & is_first_rung)
    yield "Studies: last trial started", run.format_phase(last_offers)
    last_releases = run.find_last_seconds("closed_seconds", is_search)
    yield "Studies: search ended", run.format_phase(last_releases)
    yield "Studies: ended", run.format_phase(run.end_seconds)
    is_released = np.isfinite(columns["mean"])
    for label, name, is_selected in [
        ("Last training to release", "cohort_trained_seconds", is_released),
        ("Offer to release, first rung", "opened_seconds", is_released & is_first_rung),
        ("Offer to release, confirmations", "opened_seconds", is_released & ~is_search),
    ]:
        low, high = np.percentile(
            (columns["closed_seconds"] - columns[name])[is_selected], [50, 99]
        )
        text = f"{low:.2f}, {high:.2f} s" if high < 3600 else run.format_time(low, high)
        yield f"{label}: p50, p99", text


def list_evaluation_time(run: Run) -> Rows:
    """Split the time of the studies' `concurrent_trials`, until each one's last trial starts."""
    columns, studies = run.columns, build_studies(run.scenario)
    is_search = columns["is_confirmation"] == 0
    ends = run.find_last_seconds("opened_seconds", is_search & (columns["epochs"] == 1))
    names = ["opened_seconds", "trained_seconds", "cohort_trained_seconds", "closed_seconds"]
    times = np.fmax.accumulate([columns[name] for name in names])
    seconds = np.diff(times.clip(max=ends[columns["study"].astype(int)]), axis=0)[:, is_search]
    total_seconds = sum(
        (end - study.arrival_seconds) * study.spec.concurrent_trials
        for study, end in zip(studies, ends, strict=True)
    )
    shares = seconds.sum(axis=1) / total_seconds
    labels = ["training, to 90% of the sites", "awaiting more sites", "release path", "unused"]
    yield (
        "Concurrent trials",
        format_shares(dict(zip(labels, [*shares, 1 - sum(shares)], strict=True))),
    )


def list_site_time(run: Run, start_time: float) -> Rows:
    reader, scenario = TraceReader(run.layout.trace_directory), run.scenario
    step_times: defaultdict[int, defaultdict[str, list[float]]] = defaultdict(
        lambda: defaultdict(list)
    )
    last_times, byte_counts = [], []
    for site_index in scenario.list_online_sites():
        events = reader.read_events(site_index)
        trainings = [event for event in events if isinstance(event, Trained)]
        units, indices = unpack_batches([event.remaining_times for event in trainings])
        start_times = np.array([event.time for event in trainings])[indices]
        last_times.append((start_times + units * TRAINING_TIME_UNIT_SECONDS).max() - start_time)
        counts = (0, 0)
        for event in events:
            if event.time > start_time + run.tail_seconds:
                break
            if isinstance(event, Traffic):
                counts = event.bytes_sent, event.bytes_received
            elif isinstance(event, Received | Sent) and event.kind in ROUND_STEPS:
                step_times[event.round_id or 0][event.kind].append(event.time)
        byte_counts.append(counts)
    yield "Sites: last training due", run.format_phase(last_times)
    rounds = [times for times in step_times.values() if len(times) == len(ROUND_STEPS)]
    for kind in ROUND_STEPS:
        offsets = [np.percentile(row[kind], [50, 90, 100]) - min(row["Plan"]) for row in rounds]
        text = ", ".join(f"{value:.2f}" for value in np.median(offsets, axis=0))
        yield f"Sites in the median round: `{kind}`", f"{text} s"
    capacity = scenario.links.megabits_per_second * 1e6 / 8 * run.tail_seconds
    sent, received = np.mean(byte_counts, axis=0) / capacity
    yield "A site's link", format_shares({"sending": sent, "receiving": received})


def list_process_time(samples_path: Path, start_time: float, end_time: float) -> Rows:
    """Shares of a process's main thread, and the cores that all threads of a role use."""
    samples = defaultdict(list)
    with samples_path.open(newline="") as file:
        for time, process_id, name, *values in list(csv.reader(file))[1:]:
            if start_time <= float(time) <= end_time:
                samples[name, process_id].append([float(time), *map(float, values)])
    rates_by_role, seconds = defaultdict(list), end_time - start_time
    for (name, _), rows in samples.items():
        table = np.array(rows)
        totals = [*(table[-1, 1:4] - table[0, 1:4]), np.diff(table[:, 0]) @ table[1:, 4]]
        rates_by_role[re.sub(r"-\d+", "", name)].append(np.array(totals) / seconds)
    busy_cores, _, stolen_cores, _ = rates_by_role.pop("machine")[0]
    cores = ", ".join(f"{role} {sum(rates)[0]:.1f}" for role, rates in rates_by_role.items())
    yield "Busy cores", f"{busy_cores:.1f}: {cores}. The host took {stolen_cores:.1f}"
    for label, (_, computing, queued, on_disk) in [
        ("A site's process", np.mean(rates_by_role["site"], axis=0)),
        ("All replicas' main threads together", sum(rates_by_role["replica"])),
    ]:
        shares = {"computing": computing, "awaiting a core": queued, "on disk": on_disk}
        yield label, format_shares(shares | {"awaiting messages": 1 - sum(shares.values())})
    if rates := rates_by_role["etcd"]:
        yield "All etcd members together", f"on disk {sum(rates)[3]:.1%}"


def list_slot_time(run: Run) -> Rows:
    rooflines = run.report["slot_time"]["roofline_seconds"].items()
    yield (
        "Limits",
        "; ".join(f"{key} {run.format_time(value)}" for key, value in rooflines if value),
    )
    scenario = replace(run.scenario, time_limit_seconds=run.tail_seconds)
    if slot_time := measure_slot_time(
        ModelCampaign(scenario, ticks_per_epoch=MODEL_TICKS).run_campaign()
    ):
        yield "Slots, up to the 90%", format_shares(asdict(slot_time.shares))
    yield "Slots, whole run", format_shares(run.report["slot_time"]["shares"])


def list_last_studies(run: Run) -> Rows:
    columns = run.columns
    search_ends = run.find_last_seconds("closed_seconds", columns["is_confirmation"] == 0)
    for index in np.flatnonzero(run.end_seconds >= run.tail_seconds):
        rows = np.flatnonzero((columns["study"] == index) & (columns["is_confirmation"] == 1))
        text = f"search ended {run.format_time(search_ends[index])}; {len(rows)} confirmations"
        if len(rows):
            last_row = rows[columns["closed_seconds"][rows].argmax()]
            names = ["opened_seconds", "cohort_trained_seconds", "closed_seconds"]
            times = [columns[name][last_row] for name in names]
            text += f"; the last one's offer, last training, release: {run.format_time(*times)}"
        name = run.report["studies"][index]["name"]
        yield f"Last: {name}", f"ended {run.format_time(run.end_seconds[index])}; {text}"


def main(scenario_path: Path, directory: Path, samples_path: Path | None = None) -> None:
    run = load_run(scenario_path, RunLayout(directory))
    rows = [("Duration", run.format_time(run.report["duration_seconds"]))]
    if run.layout.campaign_directory.exists():
        start_time = load_campaign(run.layout.campaign_directory)[0].start_time
        rows += [*list_limits(run), *list_phases(run), *list_evaluation_time(run)]
        rows += list_site_time(run, start_time)
        if samples_path:
            rows += list_process_time(samples_path, start_time, start_time + run.tail_seconds)
    else:
        rows += [*list_phases(run), *list_slot_time(run)]
    print("| Measure | Value; three are p50, p90 and the last |\n|---|---|")
    for label, text in [*rows, *list_last_studies(run)]:
        print(f"| {label} | {text} |")


if __name__ == "__main__":
    typer.run(main)
