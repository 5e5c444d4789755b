"""Records studies' states, and compares variants of the ranking on the same states.

    python -m experiments.search_tuning.replay record DIRECTORY SIZE PROBLEMS FIRST_SEED END_SEED
    python -m experiments.search_tuning.replay compare DIRECTORY 'model.warp.MARGIN_FACTOR=1' ...

The comparison is paired, so it resolves effects of 2%. It omits the effect on later proposals.
"""

import copy
import importlib
import os
import pickle
import sys
from collections import defaultdict
from pathlib import Path

import numpy as np

from benchmarks.search.problems import get_best_score, load_problem, select_problems
from blindtune.search.history import History
from blindtune.search.search import Search
from experiments.search_tuning.rate_limited_driver import SITE_COUNT, RateLimitedStudy

LCBENCH_DIRECTORY = Path(os.environ.get("LCBENCH_DIRECTORY", "."))
# Trials, open trials, seconds per epoch, and the release counts of the recorded states.
SIZES = {"small": (60, 4, 10, (15, 35, 60, 90)), "early": (5000, 330, 0.3, (650, 950))}
REGRET_FLOOR = 0.004


def record_study(size, problem, seed):
    objective = load_problem(problem, SITE_COUNT, seed, LCBENCH_DIRECTORY)
    trial_count, open_count, seconds, release_counts = SIZES[size]
    study = RateLimitedStudy(
        objective,
        trial_count=trial_count,
        concurrent_trials=open_count,
        seconds_per_epoch=seconds,
        seed=seed,
    )
    states = []
    for count in release_counts:
        while study.release_count < count:
            study.run_until(study.now + 1e-6)
        states.append((copy.deepcopy(study.get_results()), study.recommendations[-1][2]))
    scores = study.compute_site_scores(np.arange(study.trial_count), 27).mean(axis=1)
    sign = 1 if objective.direction == "maximize" else -1
    regrets = np.maximum(sign * (get_best_score(objective, SITE_COUNT) - scores), 0)
    return (
        f"{size} {problem.partition('-')[0].replace('slow', 'synthetic')}",
        study.spec,
        states,
        regrets,
    )


def rank_trials(spec, results, variant):
    """`variant` has assignments to the search's constants, separated by semicolons."""
    originals = []
    for assignment in filter(None, variant.split(";")):
        name, value = assignment.split("=")
        module = importlib.import_module(f"blindtune.search.{name.rpartition('.')[0]}")
        originals.append((module, name := name.rpartition(".")[2], getattr(module, name)))
        setattr(module, name, eval(value))
    search, history = Search(spec), History(spec, results)
    # The second fit has outliers and a converged kernel, as in a running study.
    search._ranker.rank_trials(history)
    trials = search._ranker.rank_trials(history).trials
    for original in originals:
        setattr(*original)
    return trials


def compare_variants(directory, variants):
    rows = defaultdict(lambda: defaultdict(list))
    for path in sorted(directory.iterdir()):
        group, spec, states, regrets = pickle.loads(path.read_bytes())
        figures, logs = defaultdict(list), 100 * np.log(regrets + REGRET_FLOOR)
        for results, recommended in states:
            history, base = History(spec, results), rank_trials(spec, results, "")
            latest = np.nanmax(np.nan_to_num(history.scores, nan=-1), axis=1)
            choices = {
                "oracle": np.argsort(np.where(history.release_counts, logs[: len(latest)], np.inf)),
                "recommendation": np.r_[recommended, base[:2]],
                "best score": np.argsort(-latest),
                "highest rung": np.argsort(-latest - history.release_counts),
            } | {variant: rank_trials(spec, results, variant) for variant in variants}
            for name, trials in choices.items():
                figures[name].append(
                    [
                        logs[trials[0]] - logs[base[0]],
                        logs[trials[:5]].mean() - logs[base[:5]].mean(),
                    ]
                )
        for name, values in figures.items():
            rows[name][group].append(np.mean(values, axis=0))
    print("100 x the change of log regret of the first trial +- error, and of the first five")
    print(" " * 52, *(f"{group[:16]:>16}" for group in sorted(rows["oracle"])))
    for name, groups in rows.items():
        cells = [
            (np.mean(v, axis=0), np.std(v, axis=0)[0] / np.sqrt(len(v)))
            for _, v in sorted(groups.items())
        ]
        print(f"{name[-52:]:52}", *(f"{m[0]:+6.1f}+-{e:3.1f}{m[1]:+5.1f}" for m, e in cells))


if __name__ == "__main__":
    command, directory, *arguments = sys.argv[1:]
    if command == "compare":
        compare_variants(Path(directory), arguments)
    else:
        size, selectors, first_seed, end_seed = arguments
        Path(directory).mkdir(exist_ok=True)
        for seed in range(int(first_seed), int(end_seed)):
            for problem in select_problems(selectors.split(",")):
                content = pickle.dumps(record_study(size, problem, seed))
                Path(directory, f"{size}-{problem}-{seed}").write_bytes(content)
