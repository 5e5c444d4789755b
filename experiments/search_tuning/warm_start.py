"""Prints the regret of 60-trial studies on `SmoothBowl` with each kind of warm start.

From the repository's root: python -m experiments.search_tuning.warm_start
"""

import multiprocessing
from dataclasses import replace

import numpy as np

from blindtune.simulation.objectives import SmoothBowl
from tests.search.driver import DrivenStudy, build_spec

SITE_COUNT = 20
SEED_COUNT = 20


def run_study(landscape, trial_count, seed, sources=()):
    objective = SmoothBowl(SITE_COUNT, landscape)
    spec = build_spec(objective, trial_count=trial_count, concurrent_trials=8, seed=seed)
    return DrivenStudy(objective, spec, sources=sources).run_study()


def measure_regrets(seed):
    same, other = (run_study(landscape, 120, 99) for landscape in (seed, seed + 50))
    related, unrelated = (same.spec, same.get_results()), (other.spec, other.get_results())
    inverted = same.spec, replace(related[1], means=1 - related[1].means)
    cases = {
        "cold": [],
        "related": [related],
        "unrelated": [unrelated],
        "inverted": [inverted],
        "all three": [related, unrelated, inverted],
    }
    return {
        name: SmoothBowl.best_accuracy - run_study(seed, 60, seed, sources).compute_final_score()
        for name, sources in cases.items()
    }


if __name__ == "__main__":
    with multiprocessing.Pool(10) as pool:
        runs = pool.map(measure_regrets, range(SEED_COUNT))
    for name in runs[0]:
        regrets = 1000 * np.array([run[name] for run in runs])
        print(f"{name}: {regrets.mean():.1f} +- {regrets.std() / np.sqrt(SEED_COUNT):.1f}")
