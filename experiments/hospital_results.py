"""Runs scenarios in virtual time, and prints a table of their durations and results.

    python experiments/hospital_results.py run SCENARIO.toml... --seeds 1 2 3 >> RESULTS.jsonl
    python experiments/hospital_results.py table RESULTS.jsonl...

`run` also works with the Python of a checkout of 0.4.0, whose model writes no report.
See journal/decisions/hospital-limits.md.
"""

import argparse
import itertools
import json
import time
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

import msgspec
import numpy as np

from blindtune.protocol.bitmaps import unpack_rows
from blindtune.simulation.campaign import build_studies, measure_site_speeds
from blindtune.simulation.model import ModelCampaign
from blindtune.simulation.objectives import compute_true_scores, estimate_best_score
from blindtune.simulation.report.metrics import find_time_to_target
from blindtune.simulation.scenario import load_scenario

TICKS_PER_EPOCH = 2
HOUR_SECONDS = 3600
COLUMN_NAMES = (
    "Scenario | Source | Hours by seed | Limits: groups, slowest site | Median study | "
    "To target; studies | Regret | Covered | Interval: mean, median | Confirmed | "
    "Slowest tenth: releases, results | Exposure, % | Abandoned; violations; stalls"
)


def measure_study(scenario, simulated, study, model_result):
    columns = model_result.evaluations[study.spec.name]
    site_count, epochs = scenario.sites.count, study.spec.rung_epochs[-1]
    times, results = zip(*(pair for pair in study.progress.recommendations if pair[1]), strict=True)
    codes, result = study.trials.codes[[entry.trial for entry in results]], results[-1]
    objective, space = simulated.objective, simulated.space
    scores = compute_true_scores(objective, site_count, space.decode_columns(codes), epochs)
    best_score = estimate_best_score(objective, site_count, epochs, space.decode_params(codes))
    regrets = abs(best_score - scores)
    seconds = [time - study.progress.created_time for time in times]
    slow_sites = measure_site_speeds(scenario, [simulated]).argsort()[: -(-site_count // 10)]
    members = unpack_rows(columns.cohorts, site_count)[:, slow_sites]
    is_released = np.isfinite(columns.means)
    is_winner = np.isclose(columns.codes, codes[-1], equal_nan=True).all(axis=1)[columns.trials]
    reasons = getattr(result, "reasons", None)
    return {
        "study": study.spec.name,
        "seconds": study.progress.ended_time - study.progress.created_time,
        "seconds_to_target": find_time_to_target(seconds, regrets, scenario.target_regret),
        "regret": regrets[-1],
        "interval_width": result.upper_bound - result.lower_bound,
        "is_covered": bool(result.lower_bound <= scores[-1] <= result.upper_bound),
        "is_confirmed": bool(result.confirmation_count and not reasons),
        "reasons": list(map(str, reasons or ())),
        "slow_share_of_releases": members[is_released].mean(),
        "slow_share_of_result": members[is_winner & columns.is_confirmation].any(axis=0).mean(),
    }


def measure_report(result):
    """Return the figures that the model of 0.4.0 lacks."""
    from blindtune.simulation.model.report import build_model_report, measure_studies

    report = build_model_report(result, measure_studies(result))
    return {
        "slot_time": msgspec.to_builtins(report.slot_time),
        "violation_count": len(report.promise_violations),
        "stalls": result.stalls,
    }


def run_campaign(scenario_path, seed):
    scenario = load_scenario(scenario_path, seed)
    studies = build_studies(scenario)
    epoch_seconds = min(study.spec.seconds_per_epoch for study in studies)
    campaign = ModelCampaign(scenario, studies, tick_seconds=epoch_seconds / TICKS_PER_EPOCH)
    return campaign.run_campaign()


def measure_campaign(result):
    scenario, studies = result.scenario, {study.spec.name: study for study in result.studies}
    exposure = np.median(sum(result.state.exposure.spent.values()))
    return {
        "scenario": scenario.name,
        "seed": scenario.seed,
        "seconds": result.duration_seconds,
        "exposure_fraction": exposure / scenario.privacy.exposure_budget,
        "abandoned_count": result.abandoned_count,
        **(measure_report(result) if hasattr(result, "stalls") else {}),
        "studies": [
            measure_study(scenario, studies[study.spec.name], study, result)
            for study in result.state.studies
        ],
    }


def measure_run(scenario_path, seed):
    start_time = time.process_time()
    row = measure_campaign(run_campaign(scenario_path, seed))
    return {**row, "cpu_seconds": time.process_time() - start_time}


def print_runs(scenario_paths, seeds, worker_count):
    with ProcessPoolExecutor(worker_count) as pool:
        jobs = itertools.product(scenario_paths, seeds)
        for future in as_completed([pool.submit(measure_run, *job) for job in jobs]):
            print(json.dumps(future.result()), flush=True)


def format_row(source_name, runs):
    studies = [study for run in runs for study in run["studies"]]
    values = {key: [study[key] for study in studies] for key in studies[0]}
    hours = [run["seconds"] / HOUR_SECONDS for run in runs]
    target_seconds = [value for value in values["seconds_to_target"] if value is not None]
    rooflines = [run["slot_time"]["roofline_seconds"] for run in runs if run.get("slot_time")]
    limits = [
        np.mean([entry[key] for entry in rooflines]) / HOUR_SECONDS
        for key in ("whole_groups_with_dropouts", "slowest_site")
        if rooflines
    ]
    medians = [np.median([study["seconds"] for study in run["studies"]]) for run in runs]
    faults = [sum(run["abandoned_count"] for run in runs)]
    if "stalls" in runs[0]:
        faults += [sum(run["violation_count"] for run in runs)]
        faults += [sum(len(run["stalls"]) for run in runs)]
    cells = [
        runs[0]["scenario"],
        source_name,
        f"**{np.mean(hours):.1f}** ({', '.join(f'{value:.0f}' for value in hours)})",
        ", ".join(f"{value:.0f}" for value in limits),
        f"{np.mean(medians) / HOUR_SECONDS:.1f}",
        f"{np.median(target_seconds) / HOUR_SECONDS:.1f}; {len(target_seconds)} of {len(studies)}",
        f"{np.mean(values['regret']):.3f}",
        f"{np.mean(values['is_covered']):.2f}",
        f"{np.mean(values['interval_width']):.3f}, {np.median(values['interval_width']):.3f}",
        f"{np.mean(values['is_confirmed']):.2f}",
        ", ".join(
            f"{np.mean(values[key]):.2f}"
            for key in ("slow_share_of_releases", "slow_share_of_result")
        ),
        f"{100 * max(run['exposure_fraction'] for run in runs):.2f}",
        "; ".join(map(str, faults)),
    ]
    return f"| {' | '.join(cells)} |"


def print_table(result_paths):
    """Each file is one source. The median study is the mean of the runs' medians."""
    runs_by_key = {}
    for path in result_paths:
        for run in map(json.loads, path.read_text().splitlines()):
            runs_by_key.setdefault((run["scenario"], path.stem), []).append(run)
    print(f"| {COLUMN_NAMES} |\n{'|---' * (COLUMN_NAMES.count('|') + 1)}|")
    for (_, source_name), runs in sorted(runs_by_key.items(), key=lambda item: item[0][0]):
        print(format_row(source_name, sorted(runs, key=lambda run: run["seed"])))


def run_command():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["run", "table"])
    parser.add_argument("paths", type=Path, nargs="+")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--workers", type=int, default=1)
    arguments = parser.parse_args()
    if arguments.command == "run":
        print_runs(arguments.paths, arguments.seeds, arguments.workers)
    else:
        print_table(arguments.paths)


if __name__ == "__main__":
    run_command()
