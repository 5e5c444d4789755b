"""Runs a scenario in virtual time, and prints the quality of each result as a JSON line.

    python experiments/hospital_results.py SCENARIO.toml SEED

It also runs with the Python of a checkout of 0.4.0, whose model writes no report.
See journal/decisions/hospital-limits.md.
"""

import json
import sys
from pathlib import Path

import numpy as np

from blindtune.protocol.bitmaps import unpack_rows
from blindtune.simulation.campaign import build_studies, measure_site_speeds
from blindtune.simulation.model import ModelCampaign
from blindtune.simulation.objectives import compute_true_scores, estimate_best_score
from blindtune.simulation.report.metrics import find_time_to_target
from blindtune.simulation.scenario import load_scenario

TICKS_PER_EPOCH = 2


def measure_study(scenario, simulated, study, columns):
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
    return {
        "study": study.spec.name,
        "seconds": study.progress.ended_time - study.progress.created_time,
        "seconds_to_target": find_time_to_target(seconds, regrets, scenario.target_regret),
        "regret": regrets[-1],
        "interval_width": result.upper_bound - result.lower_bound,
        "is_covered": bool(result.lower_bound <= scores[-1] <= result.upper_bound),
        "slow_share_of_releases": members[is_released].mean(),
        "slow_share_of_result": members[is_winner & columns.is_confirmation].any(axis=0).mean(),
    }


def print_results(scenario_path, seed):
    scenario = load_scenario(scenario_path, seed)
    studies = {study.spec.name: study for study in build_studies(scenario)}
    epoch_seconds = min(study.spec.seconds_per_epoch for study in studies.values())
    campaign = ModelCampaign(
        scenario, list(studies.values()), tick_seconds=epoch_seconds / TICKS_PER_EPOCH
    )
    result = campaign.run_campaign()
    for study in result.state.studies:
        name = study.spec.name
        print(json.dumps(measure_study(scenario, studies[name], study, result.evaluations[name])))


if __name__ == "__main__":
    print_results(Path(sys.argv[1]), int(sys.argv[2]))
