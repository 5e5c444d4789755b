"""A factorial sweep under `rate_limited_driver`. It prints one JSON line per study.

    python -m experiments.search_tuning.rate_limited_sweep --cases early:main small:tuning:network \
        --values 'tournaments.TOURNAMENT_SIZE=6,12' > runs.jsonl
    python -m experiments.search_tuning.rate_limited_report runs.jsonl
"""

import argparse
import ast
import importlib
import json
import multiprocessing
import sys
import tempfile
import traceback
import zlib
from pathlib import Path

import numpy as np

from benchmarks.search.problems import get_best_score, load_problem, select_problems
from experiments.search_tuning import stress_objectives
from experiments.search_tuning.rate_limited_driver import (
    SITE_COUNT,
    PreviousStudy,
    RateLimitedStudy,
)

# Trials, open trials, seconds per epoch, epochs, noise factor, and seconds until the run is cut.
SIZES = {
    "early": (5000, 330, 0.3, None, 1.0, 42),
    "hospital": (40, 3, 300, None, 0.7, np.inf),
    "large": (5000, 330, 0.3, 15018, 1.0, np.inf),
    "medium": (1000, 60, 0.3, 3024, 0.7, np.inf),
    "small": (300, 8, 10, 920, 0.7, np.inf),
    "tiny": (100, 4, 10, 312, 0.7, np.inf),
}
OPEN_FACTOR = 1
MAIN_PROBLEMS = [
    "tuning:synthetic",
    "slow-SlowStepBowl",
    "slow-SlowCliffBowl",
    "slow-SlowRegionBowl",
]

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--cases", nargs="+", required=True, metavar="SIZE:PROBLEMS[*SEED_COUNT]")
parser.add_argument("--values", nargs="*", default=[])
parser.add_argument("--label", default="current")
parser.add_argument("--first-seed", type=int, default=0)
parser.add_argument("--lcbench-directory", type=Path)
parser.add_argument("--process-count", type=int)
parser.add_argument("--shard", nargs=2, type=int, default=[0, 1])
options = parser.parse_args()
FACTORS = {
    name: ast.literal_eval(f"[{values}]")
    for name, values in (item.split("=") for item in options.values)
}


def find_best_score(objective, problem, landscape):
    path = Path(tempfile.gettempdir()) / "best_scores" / f"{problem}-{landscape}"
    if not path.exists() or not path.read_text():
        path.parent.mkdir(exist_ok=True)
        path.write_text(str(get_best_score(objective, SITE_COUNT)))
    return float(path.read_text())


def measure_study(size, problem, seed):
    rng = np.random.default_rng(zlib.crc32(f"{size} {problem} {seed} {options.label}".encode()))
    levels = {name: int(rng.integers(len(values))) for name, values in FACTORS.items()}
    for name, level in levels.items():
        module_name, _, constant = name.rpartition(".")
        module = sys.modules.get(module_name) or importlib.import_module(
            f"blindtune.search.{module_name}"
        )
        getattr(module, constant)
        setattr(module, constant, FACTORS[name][level])
    landscape = options.first_seed + seed % (
        8 if "lcbench" in problem or "interior" in problem else 48
    )
    if problem.startswith("stress"):
        objective = getattr(stress_objectives, problem[7:])(SITE_COUNT, landscape)
    else:
        objective = load_problem(problem, SITE_COUNT, landscape, options.lcbench_directory)
    trial_count, open_count, epoch_seconds, epochs, noise_factor, cut_seconds = SIZES[size]
    study = (PreviousStudy if options.label == "cf0e848" else RateLimitedStudy)(
        objective,
        noise_factor,
        trial_count=trial_count,
        concurrent_trials=round(open_count * OPEN_FACTOR),
        seconds_per_epoch=epoch_seconds,
        max_epochs=epochs,
        seed=int(rng.integers(2**31)),
    ).run_until(cut_seconds)
    changes = np.array(study.recommendations)
    changes = changes[np.diff(changes[:, 2], prepend=-1) != 0]
    scores = study.compute_site_scores(changes[:, 2].astype(int), 27).mean(axis=1)
    sign = 1 if objective.direction == "maximize" else -1
    regrets = np.maximum(sign * (find_best_score(objective, problem, landscape) - scores), 0)
    return {
        "label": options.label,
        "size": size,
        "problem": problem,
        "landscape": landscape,
        "levels": {name: [level, str(FACTORS[name][level])] for name, level in levels.items()},
        "seconds": changes[:, 0].round(1).tolist(),
        "releases": changes[:, 1].tolist(),
        "regrets": regrets.round(5).tolist(),
        "end": [study.now, study.release_count],
        "cpu_seconds": sum(study.advice_seconds) + sum(study.refit_seconds),
        "advice_seconds": np.quantile(study.advice_seconds, [0.5, 0.99]).tolist(),
    }


def run_job(job):
    try:
        return json.dumps(measure_study(*job)) + "\n"
    except Exception:
        print(job, traceback.format_exc(), file=sys.stderr)
        return ""


if __name__ == "__main__":
    jobs = []
    for case in options.cases:
        case, _, seed_count = case.partition("*")
        size, _, selector = case.partition(":")
        problems = ["stress-Crossing", "stress-Needles"]
        if selector != "stress":
            problems = select_problems(MAIN_PROBLEMS if selector == "main" else [selector])
        seeds = range(options.shard[0], int(seed_count or 48), options.shard[1])
        jobs += [(size, problem, seed) for seed in seeds for problem in problems]
    with multiprocessing.Pool(options.process_count) as pool:
        for line in pool.imap_unordered(run_job, jobs):
            print(line, end="", flush=True)
