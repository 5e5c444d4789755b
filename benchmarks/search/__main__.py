"""Run tuning methods in virtual time. `benchmarks.search.report` prints tables of the results.

    uv run python -m benchmarks.search small --families network --output-path output/search.jsonl

LCBench and the packaged peers need `uv run --group peers`.
"""

import argparse
import os
import sys
from pathlib import Path

import msgspec

from benchmarks.search.problems import FAMILIES, FIRST_HELD_OUT_SEED, select_problems
from benchmarks.search.runner import METHODS, run_studies
from benchmarks.search.settings import RunSettings
from benchmarks.search.suites import SUITES


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("suites", nargs="+", choices=SUITES)
    parser.add_argument("--output-path", type=Path, required=True, help="its runs are not repeated")
    parser.add_argument("--methods", nargs="+", default=["blindtune"], help=", ".join(METHODS))
    parser.add_argument("--split", choices=["tuning", "held-out"], default="tuning")
    parser.add_argument("--families", nargs="+", choices=FAMILIES, help="replace the suite's")
    parser.add_argument("--seed-count", type=int, default=10)
    parser.add_argument("--seed-offset", type=int, default=0, help="skips the split's first seeds")
    parser.add_argument("--lcbench-directory", type=Path, help="holds model.onnx and encoding.json")
    parser.add_argument("--process-count", type=int, default=os.cpu_count())
    parser.add_argument("--shard", nargs=2, type=int, default=[0, 1], metavar=("INDEX", "COUNT"))
    parser.add_argument(
        "--set", nargs="+", default=[], metavar="KEY=VALUE", help="fields of RunSettings"
    )
    return parser.parse_args()


def list_runs(arguments: argparse.Namespace) -> list[RunSettings]:
    """Return the distinct runs, the largest studies first."""
    first_seed = FIRST_HELD_OUT_SEED if arguments.split == "held-out" else 0
    first_seed += arguments.seed_offset
    overrides = dict(assignment.split("=", 1) for assignment in arguments.set)
    runs = (
        condition | {"problem": problem, "method": method, "seed": seed} | overrides
        for method in arguments.methods
        for suite in map(SUITES.__getitem__, arguments.suites)
        for condition in suite.conditions
        for family in arguments.families or suite.families
        for problem in select_problems([f"{arguments.split}:{family}"])
        for seed in range(first_seed, first_seed + arguments.seed_count)
    )
    distinct = dict.fromkeys(msgspec.convert(run, RunSettings, strict=False) for run in runs)
    return sorted(distinct, key=lambda settings: -settings.trial_count)


def main() -> None:
    arguments = parse_arguments()
    shard_index, shard_count = arguments.shard
    runs = list_runs(arguments)[shard_index::shard_count]
    arguments.output_path.parent.mkdir(parents=True, exist_ok=True)
    if failure_count := run_studies(
        runs, arguments.lcbench_directory, arguments.output_path, arguments.process_count
    ):
        sys.exit(f"{failure_count} of {len(runs)} runs failed")


if __name__ == "__main__":
    main()
