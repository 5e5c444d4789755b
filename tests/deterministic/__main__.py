"""Runs a range of seeds: `python -m tests.deterministic --count 50000 --workers 6`."""

import multiprocessing
import time
from collections import Counter
from typing import Annotated

import typer

from tests.deterministic.generator import generate_scenario
from tests.deterministic.seeds import run_seed

_PROGRESS_INTERVAL_SEEDS = 1000


def run_seeds(
    first: Annotated[int, typer.Option(min=0, help="The first seed.")] = 0,
    count: Annotated[int, typer.Option(min=1, help="With 1, also print the scenario.")] = 1,
    workers: Annotated[int, typer.Option(min=1, help="The number of processes.")] = 1,
) -> None:
    """Print each failure and a summary. Exit with 1 if any seed failed."""
    start_time, failed_count, counts = time.monotonic(), 0, Counter[str]()
    with multiprocessing.Pool(workers) as pool:
        seeds = range(first, first + count)
        for number, result in enumerate(pool.imap(run_seed, seeds, chunksize=8), 1):
            counts += result.counts
            failed_count += bool(result.failures)
            for failure in result.failures:
                print(f"seed {result.seed}: {failure}", flush=True)
            if count == 1:
                print(generate_scenario(first), f"fingerprint {result.fingerprint}", sep="\n")
            if number % _PROGRESS_INTERVAL_SEEDS == 0 or number == count:
                seconds = time.monotonic() - start_time
                print(f"{number} seeds, {failed_count} failed, {seconds:.0f} s", flush=True)
    print(", ".join(f"{name} {total}" for name, total in sorted(counts.items())))
    raise typer.Exit(1 if failed_count else 0)


if __name__ == "__main__":
    typer.run(run_seeds)
