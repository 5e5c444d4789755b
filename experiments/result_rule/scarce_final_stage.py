"""Replays only the final stage of small studies at 240 hospitals whose slots are scarce.

    python -m experiments.result_rule.scarce_final_stage CACHE FIRST_SEED COUNT

The searches are kept in CACHE, so that variants of the rule are paired. A confirmation at every
site takes 12 h, and 2.6 h of the bottleneck. One at K sites takes 8 h and 0.9 h.
"""

import dataclasses
import pickle
import sys
from pathlib import Path

import numpy as np

from blindtune.schema.study import Outcome
from blindtune.search.results import Population
from blindtune.simulation import objectives
from tests.search.driver import DrivenStudy, build_spec

PROBLEMS = [
    (objectives.RidgeAndCliff, 40),
    (objectives.FourBasins, 20),
    (objectives.RidgeAndCliff, 20),
    (objectives.SmoothBowl, 40),
    (objectives.RidgeAndCliff, 40),
    (objectives.SlowCliffBowl, 30),
]
HOURS, LOADS = (8, 12), (0.9, 2.6)


def run_search(seed):
    objective_type, trial_count = PROBLEMS[seed % len(PROBLEMS)]
    objective = objective_type(240, seed)
    spec = build_spec(objective, trial_count=trial_count, concurrent_trials=6, seed=seed)
    study, ranks = DrivenStudy(objective, spec), objective.site_costs.argsort().argsort()
    study._members[0], study._population = ranks < 160, Population(np.ones(240), ranks // 4)
    open_evaluation = study._open_evaluation
    study._open_evaluation = lambda steps, i: steps.is_confirmation[i] or open_evaluation(steps, i)
    study.run_study()
    del study._open_evaluation, study._find_failures
    return study


def run_final_stage(study):
    """Return the hours, the load, the regret among the trials, and three facts about the result."""
    study._find_failures = lambda _, rungs: rungs < 0
    study.search._final_stage.__init__(study.spec, study.search._model)
    columns, now, load, due_times, unfinished, log = study._columns, 0, 0.0, {}, {}, []
    while True:
        results = dataclasses.replace(study.get_results(), unfinished_sites=unfinished)
        limits = dataclasses.replace(study.build_limits(), spare_count=-1, step_count=1)
        advice = study.search.compute_advice(results, limits)
        if len(steps := advice.steps):
            trial, is_complete = study._count, int(steps.is_complete[0])
            study._count += 1
            columns["codes"][trial], columns["is_confirmation"][trial] = steps.codes[0], True
            columns["outcomes"][trial, -1] = Outcome.OPEN
            columns["is_complete"][trial, -1] = is_complete
            due_times[trial], load = now + HOURS[is_complete], load + LOADS[is_complete]
            log.append((now, is_complete, study.compute_true_scores([trial])[0]))
        elif due_times:
            now = due_times.pop(trial := min(due_times, key=due_times.get))
            study._release_evaluations(np.array([trial]), np.array([3]))
            members = study._members[int(columns["is_complete"][trial, -1])]
            unfinished[trial] = np.flatnonzero(~members).tolist()
        else:
            break
    result, scores = advice.recommendation, study.compute_true_scores(range(study._count))
    if result is None:
        return (now, load, np.ptp(scores), False, False, 1), log
    score = scores[result.trial]
    is_covered = result.lower_bound <= abs(score) <= result.upper_bound
    width = result.upper_bound - result.lower_bound
    return (now, load, scores.max() - score, not result.reasons, is_covered, width), log


def load_search(directory, seed):
    if not (path := directory / f"{seed}.pickle").exists():
        path.write_bytes(pickle.dumps(run_search(seed)))
    return pickle.loads(path.read_bytes())


def print_summary(rows, name=""):
    hours, loads, regrets, is_confirmed, is_covered, widths = np.array(rows, float).T
    print(
        f"{name:20} hours {hours.mean():.1f}, over 24: {(hours > 24).mean():.1%}, load "
        f"{loads.mean():.2f}, regret {regrets.mean():.4f}, confirmed {is_confirmed.mean():.1%}, "
        f"covered {is_covered.mean():.1%}, median width {np.median(widths):.4f}",
        flush=True,
    )


if __name__ == "__main__":
    directory, first_seed, count = Path(sys.argv[1]), *map(int, sys.argv[2:4])
    directory.mkdir(exist_ok=True)
    seeds = range(first_seed, first_seed + count)
    print_summary([run_final_stage(load_search(directory, seed))[0] for seed in seeds])
