"""Runs further seeds: `python -m tests.commands --first 1000 --count 500 --workers 4`."""

import argparse
import collections
import sys
import tempfile
import traceback
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from tests.commands.random_run import run_seed


def try_seed(seed):
    with tempfile.TemporaryDirectory() as directory:
        try:
            return run_seed(seed, Path(directory)) + collections.Counter(passed=1)
        except Exception as error:
            frame = traceback.extract_tb(error.__traceback__)[-1]
            print(
                f"seed {seed}: {error!r} at {Path(frame.filename).name}:{frame.lineno}", flush=True
            )
            return collections.Counter(failed=1)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for option, default in (("--first", 0), ("--count", 1), ("--workers", 1)):
        parser.add_argument(option, type=int, default=default)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.workers) as pool:
        seeds = range(arguments.first, arguments.first + arguments.count)
        counts = sum(pool.map(try_seed, seeds), collections.Counter())
    print(dict(sorted(counts.items())))
    sys.exit(bool(counts["failed"]))
