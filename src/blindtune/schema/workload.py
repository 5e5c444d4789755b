"""The input of a prediction: sites, and the studies that share them. No score affects it."""

from typing import Annotated

import msgspec
from msgspec import Meta

from blindtune.schema.study import StudySpec

MAX_PLANNED_COUNT = 64
# For lack of a measurement: the reference consortium's dropouts, and the slots of a default policy.
DEFAULT_DROPOUT_PROBABILITY, DEFAULT_SLOT_COUNT = 0.05, 1


class WorkloadRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Studies that would be created now, on one dataset."""

    studies: Annotated[list[StudySpec], Meta(min_length=1, max_length=MAX_PLANNED_COUNT)]


class WorkloadSite(msgspec.Struct, frozen=True):
    """A site that would train the planned studies.

    `training_slots` is 0 for a site without a limit. `relative_epoch_time` multiplies a study's
    `seconds_per_epoch`, and is null if it is unknown.
    """

    name: str
    group: int
    training_slots: int
    relative_epoch_time: float | None

    @property
    def epoch_time_factor(self) -> float:
        return self.relative_epoch_time or 1.0


class WorkloadStudy(msgspec.Struct, frozen=True):
    """A planned study, or what is left of a running one. It starts after `arrival_seconds`."""

    spec: StudySpec
    is_planned: bool = True
    arrival_seconds: float = 0.0


class Workload(msgspec.Struct, frozen=True):
    """Sites and studies. `dropout_probability` is that of one site at one evaluation."""

    sites: list[WorkloadSite]
    minimum_cohort_size: int
    studies: list[WorkloadStudy]
    dropout_probability: float = DEFAULT_DROPOUT_PROBABILITY
    round_trip_seconds: float = 0.0
