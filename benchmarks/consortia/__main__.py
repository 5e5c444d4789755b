"""Writes the scenarios of seeded consortia into the subdirectories `tuning` and `held_out`.

    python -m benchmarks.consortia DIRECTORY
    python experiments/hospital_results.py run DIRECTORY/held_out/*.toml > RESULTS.jsonl

Even numbers are for tuning. Run the odd ones only for a report.
See journal/decisions/mid-sized-consortia.md.
"""

import json
import re
from pathlib import Path
from typing import Any

import numpy as np
import typer

from benchmarks.consortia.mixed_sites import STUDY_SEED_COUNT

HOUR_SECONDS, DAY_COUNT = 3600, 30
MIN_SITE_COUNT, MAX_SITE_COUNT = 12, 71
SLOT_COUNTS = (1, 2, 4, 8)
OBJECTIVE_NAMES = ("Bowl", "Ridge", "Basins", "Funnel", "Optimizers")
# From this number on, K needs one site more than the fast groups have, or the slowest site is slow
# beside five short studies. Fast sites often prefer other settings, and some have few records.
FIRST_HARD_NUMBER, HARD_SITE_COUNTS = 48, (13, 25, 25, 69)
# From this number on, the slow sites' preferences are so strong that they move the optimum.
FIRST_OPPOSED_NUMBER = 80


def _sample_log_uniform(rng: np.random.Generator, low: float, high: float) -> float:
    return float(np.exp(rng.uniform(np.log(low), np.log(high))))


def _sample_sites(rng: np.random.Generator, site_count: int) -> dict[str, Any]:
    slot_counts = rng.choice(SLOT_COUNTS, site_count, p=rng.dirichlet([7, 6, 4, 2])).tolist()
    return {
        "count": site_count,
        "dropout_probability": float(rng.choice([0.02, 0.05, 0.05])),
        "overrides": [
            {"sites": [index, index + 1], "training_slots": count}
            for index, count in enumerate(slot_counts)
        ],
    }


def _sample_outages(rng: np.random.Generator, site_count: int) -> list[dict[str, Any]]:
    """The same 4 to 12% of the sites are offline for 6 to 9 h of every night."""
    count = max(round(rng.uniform(0.04, 0.12) * site_count), 1)
    first_index, start_hour = int(rng.integers(site_count - count + 1)), rng.uniform(8, 18)
    fault = {
        "kind": "disconnect_sites",
        "duration_seconds": round(rng.uniform(6, 9) * HOUR_SECONDS),
        "sites": [first_index, first_index + count],
    }
    return [
        fault | {"at_seconds": round((start_hour + 24 * day) * HOUR_SECONDS)}
        for day in range(DAY_COUNT)
    ]


def _sample_study(rng: np.random.Generator, number: int, index: int) -> dict[str, Any]:
    """The first two studies arrive at the start, and each other one with a probability of 0.5."""
    arrival_hours = rng.uniform(1, 20) * (index > 1 and rng.random() < 0.5)
    study = {
        "name": f"study-{index}",
        "objective": f"mixed_sites:{rng.choice(OBJECTIVE_NAMES)}",
        "objective_seed": number * STUDY_SEED_COUNT + index,
        "trial_count": round(_sample_log_uniform(rng, *((15, 80) if index else (80, 160)))),
        "seconds_per_epoch": round(_sample_log_uniform(rng, 150, 450)),
        "arrival_seconds": round(arrival_hours * HOUR_SECONDS),
        "priority": int(rng.choice([1, 1, 1, 2, 3])),
    }
    return study | ({"concurrent_trials": int(rng.choice([8, 32]))} if rng.random() < 0.2 else {})


def _sample_hard_fields(rng: np.random.Generator, number: int) -> dict[str, Any]:
    studies = [_sample_study(rng, number, index) for index in range(5)]
    for study in studies:
        study["trial_count"] = max(round(0.6 * study["trial_count"]), 15)
        if rng.random() < 0.4:
            study["objective"] = "mixed_sites:Biased"
        if number >= FIRST_OPPOSED_NUMBER:
            study["objective"] = "mixed_sites:Opposed"
    return {"studies": studies, "privacy": {"validation_records": int(rng.choice([600, 2000]))}}


def sample_scenario(number: int) -> dict[str, Any]:
    """Return the scenario with this number, as the content of its file."""
    rng = np.random.default_rng([56, number])
    site_count = round(_sample_log_uniform(rng, MIN_SITE_COUNT, MAX_SITE_COUNT))
    if is_hard := number >= FIRST_HARD_NUMBER:
        site_count = HARD_SITE_COUNTS[number // 2 % len(HARD_SITE_COUNTS)]
    return {
        "name": f"consortium_{number:02}_{site_count}",
        "time_limit_seconds": 24 * DAY_COUNT * HOUR_SECONDS,
        "target_regret": 0.12,
        "objective_directory": str(Path(__file__).parent),
        "sites": _sample_sites(rng, site_count),
        "links": {"megabits_per_second": 2, "round_trip_ms": 600},
        "faults": _sample_outages(rng, site_count),
        "studies": [_sample_study(rng, number, index) for index in range(rng.integers(4, 7))],
    } | (_sample_hard_fields(rng, number) if is_hard else {})


def scale_times(value: Any, factor: float) -> Any:
    """Return a scenario's content with all its times multiplied by `factor`."""
    if isinstance(value, list):
        return [scale_times(item, factor) for item in value]
    if not isinstance(value, dict):
        return value
    return {
        key: item * factor if re.search("seconds|_ms", key) else scale_times(item, factor)
        for key, item in value.items()
    } | {key: value[key] / factor for key in value.keys() & {"megabits_per_second"}}


def format_toml(scenario: dict[str, Any]) -> str:
    """Apart from their keys, these JSON values are inline values of TOML."""
    lines = (f"{key} = {json.dumps(value)}\n" for key, value in scenario.items())
    return re.sub(r'"(\w+)": ', r"\1 = ", "".join(lines))


def main(output_directory: Path, count: int = 96, time_factor: float = 1.0) -> None:
    """A `time_factor` of 0.001 suits `blindtune simulate`, with its real processes."""
    for number in range(count):
        scenario = scale_times(sample_scenario(number), time_factor)
        directory = output_directory / ("held_out" if number % 2 else "tuning")
        directory.mkdir(parents=True, exist_ok=True)
        (directory / f"{scenario['name']}.toml").write_text(format_toml(scenario))


if __name__ == "__main__":
    typer.run(main)
