"""Runs only the mixtures of benchmarks.result_rule that have a given fault, or none.

    python -m experiments.result_rule.run_segments FAULT FIRST_SEED COUNT [--common-seed]

`FAULT` can be `no_fault`. See journal/decisions/undetectable-faults.md.
"""

import itertools
import sys
from concurrent.futures import ProcessPoolExecutor

from benchmarks.result_rule.__main__ import run_mixture
from benchmarks.result_rule.mixture import Mixture
from benchmarks.result_rule.report import format_table

WORKER_COUNT = 6

if __name__ == "__main__":
    fault, first_seed, count = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
    seeds = (
        seed
        for seed in itertools.count(first_seed)
        if fault in (Mixture(seed).faults or {"no_fault"})
    )
    with ProcessPoolExecutor(WORKER_COUNT) as pool:
        flags = ["--common-seed" in sys.argv] * count
        print(format_table(list(pool.map(run_mixture, itertools.islice(seeds, count), flags))))
