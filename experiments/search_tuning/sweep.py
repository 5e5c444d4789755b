"""A factorial sweep of the search's constants on the tuning problems.

Every run draws each constant from its listed values. A gamma regression gives each value's own
effect on the logarithm of the mean regret, which is the benchmark's measure. The problems
`warped-TASK` and `plateau-TASK` are those of `lcbench_variants`.
From the repository's root, with OMP_NUM_THREADS=1:

    python -m experiments.search_tuning.sweep --lcbench-directory DIR \
        --problems tuning:network --values 'model.warp.MARGIN_FRACTION=0.1,0.3'
"""

import argparse
import ast
import importlib
import itertools
import multiprocessing
import os
import time
from functools import cache
from pathlib import Path

import numpy as np

from benchmarks.search.problems import get_best_score, get_family, load_problem, select_problems
from experiments.search_tuning.lcbench_variants import VARIANTS
from tests.search import driver
from tests.search.driver import DrivenStudy, build_spec

SITE_COUNT = 40
LANDSCAPE_COUNT = 6
REGRET_FLOOR = 0.004
TARGET_REGRET = 0.02
MAX_EPOCHS = {30: 110, 100: 312, 300: 920, 1000: 3024, 5000: 15018}

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--problems", nargs="+", required=True)
parser.add_argument("--lcbench-directory", type=Path)
parser.add_argument("--values", nargs="*", default=[])
parser.add_argument("--trial-count", type=int, default=100)
parser.add_argument("--concurrent-trials", type=int, default=4)
parser.add_argument("--noise-sd", type=float, default=0.0015)
parser.add_argument("--process-count", type=int, default=os.cpu_count())
parser.add_argument("--seconds", type=float, default=60)
parser.add_argument("--round-seconds", type=float, default=driver.ROUND_SECONDS)
parser.add_argument("--cut-seconds", type=float, help="report the mean regret over its second half")
options = parser.parse_args()
driver.ROUND_SECONDS = options.round_seconds
FACTORS = {
    name: ast.literal_eval(f"[{values}]")
    for name, values in (item.split("=") for item in options.values)
}


def load_objective(problem, landscape):
    family, _, task = problem.partition("-")
    if family in VARIANTS:
        return VARIANTS[family](options.lcbench_directory, task, SITE_COUNT, landscape)
    return load_problem(problem, SITE_COUNT, landscape, options.lcbench_directory)


@cache
def find_best_score(problem, landscape):
    objective = load_objective(problem, landscape)
    return get_best_score(objective, SITE_COUNT) * (1 if objective.direction == "maximize" else -1)


def run_study(job):
    index, problem, seed = job
    rng = np.random.default_rng([index, seed])
    levels = [int(rng.integers(len(values))) for values in FACTORS.values()]
    for (name, values), level in zip(FACTORS.items(), levels, strict=True):
        module_name, _, constant = name.rpartition(".")
        module = importlib.import_module(f"blindtune.search.{module_name}")
        getattr(module, constant)
        setattr(module, constant, values[level])
    landscape = seed % LANDSCAPE_COUNT if get_family(problem) != "lcbench" else 0
    objective = load_objective(problem, landscape)
    spec = build_spec(
        objective,
        trial_count=options.trial_count,
        concurrent_trials=options.concurrent_trials,
        max_epochs=MAX_EPOCHS.get(options.trial_count),
        seed=seed,
    )
    study = DrivenStudy(objective, spec, options.noise_sd)
    while study.run_step() and study.now < (options.cut_seconds or np.inf):
        pass
    best_score = find_best_score(problem, landscape)
    times, trials = np.array(study.recommended_trials).T
    if get_family(problem) == "network":
        times, trials = times[-1:], trials[-1:]
    regrets = np.maximum(best_score - study.compute_true_scores(trials.astype(int)), 0.0)
    target_time = times[regrets > TARGET_REGRET].max(initial=times[0])
    regret = regrets[times >= times[-1] / 2].mean() if options.cut_seconds else regrets[-1]
    figures = regret + REGRET_FLOOR, target_time, study.now, study.search_seconds
    return problem, levels, np.log(figures)


def print_effects(runs):
    families = sorted({get_family(problem) for problem, _, _ in runs})
    terms = [(i, j) for i, values in enumerate(FACTORS.values()) for j in range(1, len(values))]
    columns = []
    for family in [*families, "all"]:
        rows = [run for run in runs if family in ("all", get_family(run[0]))]
        problems = sorted({run[0] for run in rows})
        design = np.array(
            [[name == p for p in problems] + [v[i] == j for i, j in terms] for name, v, _ in rows],
            dtype=float,
        )
        design[:, len(problems) :] -= design[:, len(problems) :].mean(axis=0)
        figures = np.array([run[2] for run in rows])
        effects = np.linalg.lstsq(design, figures)[0]
        for _ in range(30):
            ratios = np.exp(figures[:, 0] - design @ effects[:, 0])
            effects[:, 0] += 0.7 * np.linalg.lstsq(design, ratios - 1)[0]
        errors = ratios.std() * np.sqrt(np.linalg.pinv(design.T @ design).diagonal())
        regret, target, duration, cpu = np.exp(effects[: len(problems)].mean(axis=0))
        regrets = np.round(1000 * np.exp(effects[: len(problems), 0]), 1) if family != "all" else ""
        print(
            f"{family:9} n={len(rows)} regret {1000 * regret:.1f} target {target:.0f} s "
            f"duration {duration:.0f} s cpu {cpu:.2f} s {regrets}"
        )
        columns.append(100 * effects[len(problems) :, 0])
    columns += [100 * errors[len(problems) :], *(100 * effects[len(problems) :, 1:].T)]
    print(
        " " * 44,
        *(f"{name[:6]:>6}" for name in [*families, "all", "error", "target", "time", "cpu"]),
    )
    for row, (i, j) in enumerate(terms):
        name, values = list(FACTORS.items())[i]
        label = f"{name[-24:]} {values[0]}>{values[j]}"
        print(f"{label:44}", *(f"{column[row]:+6.0f}" for column in columns))


if __name__ == "__main__":
    # Proposal seeds are far above the benchmark's, and differ between sweeps.
    seeds = range(time.time_ns() // 10**6, time.time_ns() // 10**6 + 500)
    variants = [name for name in options.problems if get_family(name) in VARIANTS]
    selectors = [name for name in options.problems if name not in variants]
    pairs = itertools.product(seeds, select_problems(selectors) + variants)
    jobs = [(index, problem, seed) for index, (seed, problem) in enumerate(pairs)]
    deadline_time, runs = time.monotonic() + options.seconds, []
    with multiprocessing.Pool(options.process_count) as pool:
        for run in pool.imap_unordered(run_study, jobs):
            runs.append(run)
            if time.monotonic() > deadline_time:
                break
    print_effects(runs)
