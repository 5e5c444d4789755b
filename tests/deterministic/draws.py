"""Repeats scenarios with other random draws: `python -m tests.deterministic.draws 7036577`.

A marginal seed passes or fails by chance after any change. These counts show a regression.
"""

import multiprocessing
from typing import Annotated

import typer
from msgspec.structs import replace

from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.generator import generate_scenario
from tests.deterministic.verdict import verify_campaign

_MAX_DRAW_COUNT = 100


def has_failures(seed: int, draw_index: int) -> bool:
    scenario = replace(generate_scenario(seed), seed=seed * _MAX_DRAW_COUNT + draw_index)
    return bool(verify_campaign(VirtualCluster(scenario)).failures)


def count_failures(
    seeds: list[int],
    count: Annotated[int, typer.Option(min=1, max=_MAX_DRAW_COUNT, help="Runs per seed.")] = 12,
    workers: Annotated[int, typer.Option(min=1, help="The number of processes.")] = 1,
) -> None:
    """Print how many runs of each seed's scenario fail."""
    with multiprocessing.Pool(workers) as pool:
        for seed in seeds:
            results = pool.starmap(has_failures, [(seed, index) for index in range(count)])
            print(f"seed {seed}: {sum(results)} of {count} failed", flush=True)


if __name__ == "__main__":
    typer.run(count_failures)
