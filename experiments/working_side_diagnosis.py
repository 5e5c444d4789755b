"""Counts the failing probes of two ways to locate a failure's region.

A failing probe can cost a device reset or a timeout. See journal/decisions/trainer-outages.md.
"""

import asyncio

import numpy as np

from blindtune.site.training.failure_regions import (
    Observation,
    Params,
    Region,
    _widen_region,
    locate_region,
)

GRID = np.linspace(0, 1, 17).clip(2**-10, 1 - 2**-10).tolist()
NAMES = [f"x{index}" for index in range(12)]
RULES = {
    "x > 0.73": lambda x, y, z: x > 0.73,
    "0.7 < x < 0.8": lambda x, y, z: 0.7 < x < 0.8,
    "x y > 0.4": lambda x, y, z: x * y > 0.4,
    "x y z > 0.2": lambda x, y, z: x * y * z > 0.2,
    "x > 0.8 or y < 0.2": lambda x, y, z: x > 0.8 or y < 0.2,
}


async def locate_from_working_side(failure, successes, probe_values, reproduces_failure) -> Region:
    """Move the nearest success towards the failure, one setting at a time."""
    params, causes, working_probes = failure.params, {}, []
    working = min(successes, key=lambda s: sum(abs(s.params[n] - params[n]) for n in NAMES)).params
    while not causes or not await reproduces_failure(working | causes):
        moved = working | causes
        for name in (name for name in NAMES if name not in causes):
            moved |= {name: params[name]}
            if moved == params or await reproduces_failure(moved):
                causes[name] = params[name]
                break
            working_probes.append(moved.copy())
    working_params = [item.params for item in successes] + working_probes
    region = _widen_region(Observation(working | causes, 0, 1), list(causes), working_params)
    intervals = {}
    for name, (low, high) in region.intervals.items():
        bounds = []
        for bound, values in (
            (low, [v for v in GRID if (low or 0) < v < causes[name]]),
            (high, [v for v in GRID[::-1] if causes[name] < v < (high or 1)]),
        ):
            for candidate in values:
                if await reproduces_failure(working | causes | {name: candidate}):
                    break
                bound = candidate
            bounds.append(bound)
        intervals[name] = tuple(bounds)
    return Region(intervals=intervals)


async def simulate_study(locate, rule, seed: int) -> list[float]:
    counts, regions = np.zeros(4), []
    successes = [Observation(dict.fromkeys(NAMES, 0.5), 0, 1)]

    def is_failing(params: Params) -> bool:
        return rule(*(params[name] for name in NAMES[3:10:3]))

    async def reproduces_failure(params: Params) -> bool:
        counts[:2] += is_failing(params), 1
        return is_failing(params)

    for row in np.random.default_rng(seed).random((300, len(NAMES))).tolist():
        trial = Observation(dict(zip(NAMES, row, strict=True)), 0, 1)
        if any(region.contains_training(trial.params, 1) for region in regions):
            counts[2] += not is_failing(trial.params)
        elif is_failing(trial.params):
            probe_values = dict.fromkeys(NAMES, GRID)
            regions.append(await locate(trial, successes, probe_values, reproduces_failure))
        else:
            successes.append(trial)
    return [len(regions), counts[0], counts[1], counts[2] / (counts[2] + len(successes))]


async def main() -> None:
    print("rule | side | regions | failing probes | probes | working settings lost")
    for description, rule in RULES.items():
        for side, locate in (("failing", locate_region), ("working", locate_from_working_side)):
            means = np.mean([await simulate_study(locate, rule, seed) for seed in range(30)], 0)
            print(description, side, *(f"{mean:.2f}" for mean in means), sep=" | ")


asyncio.run(main())
