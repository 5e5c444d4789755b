"""Compare `blindtune plan`'s predictions with whole runs of `simulation model`.

    uv run python -m benchmarks.prediction --seeds 100 120

Each seed draws a consortium and its studies. The reference run has every site, its own objectives,
slow links and nightly outages, none of which the prediction knows.
"""

import argparse
import random
import sys
import time
from pathlib import Path

import msgspec
import numpy as np

from blindtune.prediction.schedule import predict_schedule
from blindtune.simulation.model import ModelCampaign
from blindtune.simulation.scenario import Scenario
from blindtune.simulation.workload import build_scenario_workload

OBJECTIVE_DIRECTORY = Path(__file__).parents[1] / "scenarios" / "benchmarks"
OBJECTIVES = [
    *(f"uneven_speeds:Uneven{name}" for name in ("Bowl", "Ridge", "Basins")),
    *(f"blindtune.simulation.objectives:{name}" for name in ("RuggedFunnel", "FastSiteBias")),
]
DAY_SECONDS = 86400
TOLERANCE = 0.25


class Measurement(msgspec.Struct):
    """`durations` are by study, and `slot_hours` by site."""

    durations: list[float]
    slot_hours: list[float]
    cpu_seconds: float


def draw_scenario(seed: int) -> Scenario:
    rng = random.Random(seed)
    site_count = rng.choice([12, 20, 32, 48, 71, 120])
    bounds = sorted(rng.sample(range(site_count), 3))
    epoch_seconds, objectives = (
        rng.choice([60, 300, 900]),
        rng.choice([OBJECTIVES[:3], OBJECTIVES[3:]]),
    )
    studies = [
        {
            "name": f"study-{index}",
            "objective": rng.choice(objectives),
            "objective_seed": rng.randrange(10**6),
            "trial_count": rng.choice([20, 30, 50, 80, 150]),
            "concurrent_trials": rng.choice([4, 16, 16]),
            "seconds_per_epoch": epoch_seconds * rng.choice([0.5, 1, 1, 2]),
            "priority": rng.choice([1, 1, 2]),
            "arrival_seconds": epoch_seconds * rng.choice([0, 0, 50, 200]) * (index > 0),
        }
        for index in range(rng.randint(1, 5))
    ]
    night = {"kind": "disconnect_sites", "duration_seconds": DAY_SECONDS / 3}
    night["sites"] = [0, round(site_count * rng.choice([0.05, 0.1]))]
    fields = {
        "seed": seed,
        "time_limit_seconds": 100 * DAY_SECONDS,
        "objective_directory": str(OBJECTIVE_DIRECTORY),
        "sites": {
            "count": site_count,
            "training_slots": rng.choice([1, 1, 2]),
            "dropout_probability": rng.choice([0.0, 0.02, 0.05]),
            "overrides": [
                {"sites": [start, site_count], "training_slots": slot_count}
                for start, slot_count in zip(bounds, (2, 4, 8), strict=True)
            ],
        },
        "links": {"megabits_per_second": 2, "round_trip_ms": 600},
        "studies": studies,
        "faults": [night | {"at_seconds": (day + 2 / 3) * DAY_SECONDS} for day in range(100)]
        * rng.randint(0, 1),
    }
    return msgspec.convert(fields, Scenario)


def measure_reference(scenario: Scenario) -> Measurement:
    start_time = time.process_time()
    result = ModelCampaign(scenario, ticks_per_epoch=2).run_campaign()
    progresses = {study.spec.name: study.progress for study in result.state.studies}
    durations = [
        (progress := progresses[study.spec.name]).ended_time - progress.created_time
        for study in result.studies
    ]
    slot_hours = (result.busy_seconds / 3600).tolist()
    return Measurement(durations, slot_hours, time.process_time() - start_time)


def measure_prediction(scenario: Scenario) -> Measurement:
    start_time = time.process_time()
    studies = predict_schedule(build_scenario_workload(scenario)).studies
    return Measurement(
        [study.duration_seconds for study in studies],
        np.sum([list(study.slot_hours.values()) for study in studies], axis=0).tolist(),
        time.process_time() - start_time,
    )


def describe_ratios(name: str, ratios: list[float]) -> str:
    count = np.count_nonzero(abs(np.subtract(ratios, 1)) <= TOLERANCE)
    deciles = np.quantile(ratios, [0.1, 0.5, 0.9]).round(2).tolist()
    logs = np.log(ratios)
    return (
        f"{name}: {count} of {len(ratios)} within {TOLERANCE:.0%}; p10, p50 and p90 {deciles}; "
        f"the logarithms have mean {logs.mean():.2f} and standard deviation {logs.std():.2f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seeds", nargs=2, type=int, required=True, metavar=("FIRST", "END"))
    duration_ratios, slot_ratios = [], []
    for seed in range(*parser.parse_args().seeds):
        scenario = draw_scenario(seed)
        reference, prediction = measure_reference(scenario), measure_prediction(scenario)
        ratios = np.divide(prediction.durations, reference.durations)
        duration_ratios += ratios.tolist()
        slot_ratios += np.divide(prediction.slot_hours, reference.slot_hours).tolist()
        print(
            f"seed {seed}, {scenario.sites.count} sites: predicted over actual duration "
            f"{ratios.round(2).tolist()}, in {prediction.cpu_seconds:.0f} CPU seconds",
            file=sys.stderr,
        )
    print(describe_ratios("Studies' durations", duration_ratios))
    print(describe_ratios("Sites' slot hours", slot_ratios))


if __name__ == "__main__":
    main()
