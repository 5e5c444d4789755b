"""Runs the mixtures of a range of seeds in parallel, and prints their table."""

import argparse
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec
from threadpoolctl import threadpool_limits

from benchmarks.result_rule.report import Judgement, format_table


def run_benchmark(run_seed: Callable[[int, bool], Judgement]) -> None:
    parser = argparse.ArgumentParser(description="Judge the results of studies with random faults.")
    parser.add_argument("--first-seed", type=int, default=6_000_000)
    parser.add_argument("--count", type=int, default=2000)
    parser.add_argument("--common-seed", action="store_true", help="one training seed at all sites")
    parser.add_argument("--processes", type=int)
    parser.add_argument("--output", type=Path, help="a file for one JSON line per study")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    with ProcessPoolExecutor(arguments.processes, None, threadpool_limits, (1,)) as pool:
        judgements = list(pool.map(run_seed, seeds, [arguments.common_seed] * len(seeds)))
    if arguments.output:
        arguments.output.write_bytes(msgspec.json.Encoder().encode_lines(judgements))
    print(format_table(judgements))
