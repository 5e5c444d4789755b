"""Combines several model runs into one prediction."""

import functools
import itertools
import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import msgspec
import numpy as np

from blindtune.prediction.model_run import run_model
from blindtune.schema.errors import InputError
from blindtune.schema.workload import Workload

RUN_COUNT = 4


class StudyPrediction(msgspec.Struct, frozen=True, kw_only=True):
    """A study's time from its creation to its end, without pauses or outages.

    Attributes:
        duration_seconds: The lower median of the model's runs. A few need many confirmations.
        shortest_seconds, longest_seconds: Their range.
        seconds_per_epoch: The value that the prediction assumes for the median site.
        slot_hours: By site name, the time for which the study occupies a training slot.
        is_extrapolated: The model ran only the study's beginning, so the error is larger.
    """

    name: str
    duration_seconds: float
    shortest_seconds: float
    longest_seconds: float
    seconds_per_epoch: float
    slot_hours: dict[str, float]
    is_extrapolated: bool


class SchedulePrediction(msgspec.Struct, frozen=True, kw_only=True):
    """The planned `studies`, if they share the sites with `competing_studies`.

    `untimed_sites` have no known speed, and count as typical sites.
    """

    studies: list[StudyPrediction]
    competing_studies: list[str]
    untimed_sites: list[str]


def predict_schedule(workload: Workload, process_count: int = 1) -> SchedulePrediction:
    """Run the model `RUN_COUNT` times. The same `workload` always gives the same prediction.

    With `process_count` above 1, the calling script needs `if __name__ == "__main__"`.
    """
    run_seed, seeds = functools.partial(run_model, workload), range(RUN_COUNT)
    if process_count == 1:
        runs = list(map(run_seed, seeds))
    else:
        context = multiprocessing.get_context("spawn")
        with ProcessPoolExecutor(min(process_count, RUN_COUNT), context) as pool:
            runs = list(pool.map(run_seed, seeds))
    durations, slot_seconds, is_extrapolated = map(np.array, zip(*runs, strict=True))
    site_names = [site.name for site in workload.sites]
    specs = [study.spec for study in workload.studies if study.is_planned]
    for spec in itertools.compress(specs, np.isinf(durations).any(axis=0)):
        raise InputError(
            f"study {spec.name!r} got no release in the model; compare its seconds_per_epoch = "
            f"{spec.seconds_per_epoch:g} and deadline_cost_factor = {spec.deadline_cost_factor:g} "
            "with the sites' speeds"
        )
    slot_hours = slot_seconds.mean(axis=0) / 3600
    studies = [
        StudyPrediction(
            name=spec.name,
            duration_seconds=float(np.quantile(durations[:, index], 0.5, method="lower")),
            shortest_seconds=float(durations[:, index].min()),
            longest_seconds=float(durations[:, index].max()),
            seconds_per_epoch=spec.seconds_per_epoch,
            slot_hours=dict(zip(site_names, slot_hours[index].tolist(), strict=True)),
            is_extrapolated=bool(is_extrapolated[:, index].any()),
        )
        for index, spec in enumerate(specs)
    ]
    return SchedulePrediction(
        studies=studies,
        competing_studies=[study.spec.name for study in workload.studies if not study.is_planned],
        untimed_sites=[site.name for site in workload.sites if site.relative_epoch_time is None],
    )
