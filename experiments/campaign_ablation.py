"""Runs a scenario in virtual time without one of 0.6.0's changes, and compares the variants.

    python experiments/campaign_ablation.py run SCENARIO.toml VARIANT... --seeds 1 2 >> RESULTS
    python experiments/campaign_ablation.py table RESULTS...

A variant joins keys of `PATCHES` and `groups_N` with `+`. Any other word is only a label, such as
`v050` for a run with the Python of that release. See journal/decisions/campaign-regression.md.
"""

import argparse
import itertools
import json
import re
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path
from unittest import mock

import numpy as np
from hospital_results import measure_study
from msgspec.structs import replace

from blindtune.simulation.campaign import build_studies
from blindtune.simulation.model import ModelCampaign
from blindtune.simulation.objectives import compute_true_scores
from blindtune.simulation.scenario import load_scenario

# Longer epochs run at two ticks each, as in hospital_results.py.
MAX_EXACT_EPOCH_SECONDS = 10
PATCHES = {
    "no_fit": {"model.preferences._fit_first_rungs": lambda *_: None},
    "no_late": {"final_stage.preferences.LATE_ODDS": (0, 0)},
    "no_allowance": {"final_stage.candidates.tabulate_preferences": lambda *_: None},
    "no_drops": {"final_stage.candidates._measure_rare_drops": lambda _, trials, __: 0.0 * trials},
}
COLUMN_NAMES = (
    "regret",
    "search_regret",
    "seconds",
    "search_seconds",
    "seconds_to_target",
    "confirmation_count",
    "noise_sd",
    "interval_width",
    "is_covered",
    "is_confirmed",
    "slow_share_of_releases",
)


def measure_stages(scenario, simulated, study, result):
    """`search_regret` is that of the best trial with a last rung, which no rule could improve."""
    row, columns = measure_study(scenario, simulated, study, result), result.evaluations
    columns, epochs = columns[study.spec.name], study.spec.rung_epochs
    is_last = np.isfinite(columns.means) & (columns.rungs == len(epochs) - 1)
    codes = columns.codes[np.r_[study.recommendation.trial, columns.trials[is_last]]]
    params = simulated.space.decode_columns(codes)
    scores = compute_true_scores(simulated.objective, scenario.sites.count, params, epochs[-1])
    scores = scores if simulated.objective.direction == "maximize" else -scores
    is_search, start_time = ~columns.is_confirmation, study.progress.created_time
    return row | {
        "search_regret": row["regret"] - (scores.max() - scores[0]),
        "search_seconds": np.nanmax(columns.closed_times[is_search]) - start_time,
        "confirmation_count": int(columns.is_confirmation.sum()),
        "noise_sd": np.nanmean(columns.noise_sds[is_last]),
        "confirmations": [
            [opened_time - start_time, closed_time - start_time, int(size)]
            for opened_time, closed_time, size in zip(
                columns.opened_times[~is_search],
                columns.closed_times[~is_search],
                np.unpackbits(columns.cohorts[~is_search], axis=1).sum(axis=1),
                strict=True,
            )
        ],
    }


def run_variant(scenario_path, variant, seed):
    scenario = load_scenario(scenario_path, seed)
    if match := re.search(r"groups_(\d+)", variant):
        scenario = replace(scenario, sites=replace(scenario.sites, group_size=int(match[1])))
    for name in variant.split("+"):
        for target, value in PATCHES.get(name, {}).items():
            mock.patch(f"blindtune.search.{target}", value).start()
    studies = {study.spec.name: study for study in build_studies(scenario)}
    seconds = min(study.spec.seconds_per_epoch for study in studies.values())
    tick_seconds = seconds / 2 if seconds > MAX_EXACT_EPOCH_SECONDS else None
    result = ModelCampaign(scenario, [*studies.values()], tick_seconds=tick_seconds).run_campaign()
    rows = [
        measure_stages(scenario, studies[study.spec.name], study, result)
        for study in result.state.studies
        if study.progress.ended_time is not None and study.recommendation
    ]
    labels = {"scenario": scenario.name, "variant": variant, "seed": seed}
    labels["unfinished_count"] = len(studies) - len(rows)
    return labels | {"seconds": result.duration_seconds, "studies": rows}


def format_mean(values):
    return f"{np.mean(values):.4g} +- {np.std(values, ddof=1) / len(values) ** 0.5:.2g}"


def print_table(paths):
    """Each cell has the mean of the runs' figures, and its standard error."""
    runs = [json.loads(line) for path in paths for line in Path(path).read_text().splitlines()]
    runs.sort(key=lambda run: (run["scenario"], run["variant"]))
    for key, group in itertools.groupby(runs, lambda run: (run["scenario"], run["variant"])):
        group = list(group)
        print(*key, f"{len(group)} runs:", format_mean([run["seconds"] for run in group]), "s")
        print("    unfinished studies:", sum(run.get("unfinished_count", 0) for run in group))
        for name in COLUMN_NAMES:
            values = [np.array([row[name] for row in run["studies"]], float) for run in group]
            means, medians = [*map(np.nanmean, values)], [*map(np.nanmedian, values)]
            print(f"    {name:24} mean {format_mean(means):24} median {format_mean(medians)}")


def run_command():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["run", "table"])
    parser.add_argument("arguments", nargs="+")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--workers", type=int, default=1)
    options = parser.parse_args()
    if options.command == "table":
        print_table(options.arguments)
        return
    path, *variants = options.arguments
    with ProcessPoolExecutor(options.workers, max_tasks_per_child=1) as pool:
        jobs = itertools.product(options.seeds, variants)
        futures = [pool.submit(run_variant, Path(path), variant, seed) for seed, variant in jobs]
        for future in as_completed(futures):
            print(json.dumps(future.result()), flush=True)


if __name__ == "__main__":
    run_command()
