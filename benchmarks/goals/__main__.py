"""Compares the product with Optuna's samplers on constrained and two-objective problems.

    python -m benchmarks.goals results.jsonl --methods blindtune tpe gp --first-seed 1000

It adds the missing runs to the file, and prints a table of all runs. `gp` and `gp-3` need torch.
"""

import argparse
import itertools
import json
import multiprocessing
from pathlib import Path
from typing import Any

import numpy as np
import pandas
from threadpoolctl import threadpool_limits

from benchmarks.goals import peers, product
from benchmarks.goals.problems import SCORE, SUITES, Problem

METHODS = product.METHODS | peers.METHODS
KINDS = ("constraints", "objectives")
_KEY_NAMES = ("kind", "suite", "run", "seed")


def run_method(key: tuple[str, str, str, int]) -> list[dict[str, Any]]:
    """An infeasible answer has the regret of the median feasible settings, or its own if higher."""
    kind, suite, method, seed = key
    with threadpool_limits(1):
        problem = Problem(seed, kind == "constraints")
        answers = METHODS[method](problem, SUITES[suite])
    rows = []
    for name, answer in answers.items():
        values = problem.compute_values(answer.points, 9)
        row = dict(zip(_KEY_NAMES, key, strict=True)) | {"method": name, "epochs": answer.epochs}
        if kind == "objectives":
            share = problem.compute_hypervolume(values) / problem.compute_hypervolume(
                problem.best_values
            )
            rows.append(row | {"hypervolume": share})
            continue
        best_score, score = problem.best_values[0, SCORE], values[0, SCORE]
        is_feasible = bool(problem.select_feasible(values)[0])
        rows.append(
            row
            | {
                "confirmed": float(answer.is_confirmed),
                "feasible_if_confirmed": float(is_feasible) if answer.is_confirmed else np.nan,
                "stated_if_confirmed": answer.probability if answer.is_confirmed else np.nan,
                "regret": best_score
                - (score if is_feasible else min(score, problem.typical_score)),
                "regret_ignoring_violations": max(best_score - score, 0),
            }
        )
    return rows


def print_tables(rows: list[dict[str, Any]]) -> None:
    for kind, frame in pandas.DataFrame(rows).groupby("kind"):
        groups = frame.drop(columns="seed").dropna(axis=1, how="all").groupby(["suite", "method"])
        table, measure = (
            groups.mean(numeric_only=True),
            "regret" if kind == KINDS[0] else "hypervolume",
        )
        table["standard_error"], table["runs"] = groups[measure].sem(), groups.size()
        print(table.round(4).to_string())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path)
    parser.add_argument("--methods", nargs="*", choices=METHODS, default=list(METHODS))
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    parser.add_argument("--suites", nargs="+", choices=SUITES, default=list(SUITES))
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=100)
    parser.add_argument("--processes", type=int, default=1)
    options = parser.parse_args()
    options.output.touch()
    rows = list(map(json.loads, options.output.read_text().splitlines()))
    finished = {tuple(row[name] for name in _KEY_NAMES) for row in rows}
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    keys = itertools.product(options.kinds, options.suites, options.methods, seeds)
    keys = sorted((key for key in keys if key not in finished), key=lambda key: key[-1])
    with multiprocessing.Pool(options.processes) as pool, options.output.open("a") as output:
        for row in itertools.chain.from_iterable(pool.imap_unordered(run_method, keys)):
            print(json.dumps(row), file=output, flush=True)
            rows.append(row)
    print_tables(rows)


if __name__ == "__main__":
    main()
