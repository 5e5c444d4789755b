"""Compare variants of the search, paired by problem and seed. Run it with OMP_NUM_THREADS=1.

    python -m experiments.search_tuning.paced_sweep --problems tuning:synthetic --seeds 0 16 \
        --output-path runs.jsonl --variants current: evolution:refinement.STEP_COUNT=0

A variant sets constants of `blindtune.search`, or with the prefix `driver` of `paced_study`.
Runs that the output has under the same name are not repeated. The first variant is the reference.
"""

import argparse
import ast
import importlib
import json
import multiprocessing
from contextlib import ExitStack
from pathlib import Path
from unittest import mock

import numpy as np

from benchmarks.search.problems import get_best_score, get_family, load_problem, select_problems
from blindtune.simulation.report.metrics import find_time_to_target
from experiments.search_tuning import paced_study
from experiments.search_tuning.prefetching_study import PrefetchingStudy
from experiments.search_tuning.rate_limited_driver import SITE_COUNT

TARGET_REGRET, REGRET_OFFSET = 0.02, 0.002
# Fractions of a run's duration, over which its regret is averaged.
WINDOWS = ((0.25, 0.45), (0.45, 0.65), (0.65, 0.95), (1.0, 1.0))


def run_study(objective, seed, assignments):
    with ExitStack() as stack:
        for assignment in filter(None, assignments.split(";")):
            name, value = assignment.split("=")
            path, _, constant = name.rpartition(".")
            module = paced_study
            if path != "driver":
                module = importlib.import_module(f"blindtune.search.{path}")
            stack.enter_context(mock.patch.object(module, constant, ast.literal_eval(value)))
        trial_count, open_count = options.size
        is_paced = paced_study.PREFETCH_RULE is None
        return (paced_study.PacedStudy if is_paced else PrefetchingStudy)(
            objective,
            trial_count=trial_count,
            concurrent_trials=open_count,
            seconds_per_epoch=options.seconds_per_epoch,
            seed=seed,
        ).run_until(options.seconds)


def measure_study(job):
    """Return a row with the logarithms of the time to the target, regrets and CPU time."""
    variant, problem, seed, best_score = job
    label, _, assignments = variant.partition(":")
    objective = load_problem(problem, SITE_COUNT, seed, options.lcbench_directory)
    best_score = best_score or get_best_score(objective, SITE_COUNT)
    study = run_study(objective, seed, assignments)
    times, _, trials = np.array(study.recommendations).T
    trials, inverse = np.unique(trials.astype(int), return_inverse=True)
    regrets = abs(best_score - study.compute_site_scores(trials, 27).mean(axis=1))[inverse]
    seconds = find_time_to_target(times, regrets, TARGET_REGRET) or 1.2 * study.now
    grid = np.linspace(*np.transpose(WINDOWS), 50) * study.now
    logarithms = np.log(regrets + REGRET_OFFSET)[np.searchsorted(times, grid, "right") - 1]
    cpu_seconds = sum(study.advice_seconds + study.refit_seconds)
    figures = [np.log(seconds), *logarithms.mean(axis=0), np.log(cpu_seconds)]
    key = [label, problem, seed, *options.size]
    return {"key": key, "best_score": best_score, "figures": figures}


def print_effects(rows, cases):
    figures = {tuple(row["key"]): np.array(row["figures"]) for row in rows}
    labels = [variant.partition(":")[0] for variant in options.variants]
    print("100 times the change of the logarithm: time to target, regret by window, CPU time")
    families = dict.fromkeys(get_family(problem) for problem, _ in cases)
    for family in [*families, *["all"] * (len(families) > 1)]:
        kept = [(*case, *options.size) for case in cases if family in ("all", get_family(case[0]))]
        reference, *others = (np.array([figures[name, *case] for case in kept]) for name in labels)
        print(f"{family}, {len(kept)} runs:", np.exp(reference.mean(axis=0)).round(4))
        for label, other in zip(labels[1:], others, strict=True):
            changes = 100 * (other - reference)
            cells = zip(changes.mean(axis=0), changes.std(axis=0) / len(kept) ** 0.5, strict=True)
            print(f"  {label:24}", *(f"{mean:+5.0f} +- {error:<3.0f}" for mean, error in cells))


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--problems", nargs="+", required=True)
parser.add_argument("--seeds", nargs=2, type=int, required=True)
parser.add_argument("--variants", nargs="+", required=True, metavar="NAME:CONSTANT=VALUE;...")
parser.add_argument("--output-path", type=Path, required=True)
parser.add_argument("--size", nargs=2, type=int, default=[5000, 330], help="trials, and open ones")
parser.add_argument("--seconds", type=float, default=30)
parser.add_argument("--seconds-per-epoch", type=float, default=0.3)
parser.add_argument("--lcbench-directory", type=Path)
parser.add_argument("--process-count", type=int)
options = parser.parse_args()

if __name__ == "__main__":
    problems = select_problems(options.problems)
    cases = [(problem, seed) for seed in range(*options.seeds) for problem in problems]
    with options.output_path.open("a+", 1) as output:
        output.seek(0)
        rows = list(map(json.loads, output))
        finished = {tuple(row["key"]) for row in rows}
        best_scores = {tuple(row["key"][1:3]): row["best_score"] for row in rows}
        jobs = [
            (variant, *case, best_scores.get(case))
            for case in cases
            for variant in options.variants
            if (variant.partition(":")[0], *case, *options.size) not in finished
        ]
        with multiprocessing.Pool(options.process_count) as pool:
            for row in pool.imap_unordered(measure_study, jobs):
                rows.append(row)
                print(json.dumps(row), file=output)
    print_effects(rows, cases)
