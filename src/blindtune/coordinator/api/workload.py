"""Describes the sites' capacity and the running studies, from which a client predicts durations."""

import functools
import math
from collections import Counter
from collections.abc import Callable, Sequence

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.api.finish_time import estimate_progress
from blindtune.coordinator.leader.site_timing import SiteTiming
from blindtune.coordinator.leader.study_creation import DatasetChoice
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.protocol.roster_datasets import Dataset
from blindtune.schema.arrays import BoolArray
from blindtune.schema.errors import InputError
from blindtune.schema.study import StudySpec, StudyState
from blindtune.schema.workload import DEFAULT_SLOT_COUNT, Workload, WorkloadSite, WorkloadStudy
from blindtune.search.budget import compute_nominal_epochs

# A study of another dataset competes for slots if that has at least this fraction of the sites.
MIN_SHARED_FRACTION = 0.5


def capture_workload(
    state: CampaignState,
    timing: SiteTiming,
    specs: Sequence[StudySpec],
    choices: Sequence[DatasetChoice],
    now: float,
) -> Callable[[], Workload]:
    """Return the rest of the work, because a changed spec validates its search space again.

    A planned study replaces a running one of the same name. Each has one of `choices`.
    """
    name, count = Counter(spec.name for spec in specs).most_common(1)[0]
    if count > 1:
        raise InputError(f"{count} studies have name = {name!r}; names must be unique")
    dataset, is_serving = _select_sites(state, choices)
    sites = [
        WorkloadSite(
            state.roster.sites[index].name,
            int(dataset.group_indices[index]),
            profile.training_slots if (profile := state.profiles[index]) else DEFAULT_SLOT_COUNT,
            timing.relative_epoch_times[index],
        )
        for index in np.flatnonzero(is_serving).tolist()
    ]
    planned_names = {spec.name for spec in specs}
    running = [
        _capture_remainder(study, timing, now)
        for study in state.studies
        if study.progress.state == StudyState.RUNNING
        and study.spec.name not in planned_names
        and study.dataset.active_mask[is_serving].mean() >= MIN_SHARED_FRACTION
    ]
    planned = [(spec, _find_epoch_seconds(state, timing, dataset, spec)) for spec in specs]
    cohort_size = state.roster.minimum_cohort_size

    def build_workload() -> Workload:
        studies = [WorkloadStudy(build_spec(), is_planned=False) for build_spec in running]
        studies += [WorkloadStudy(replace(spec, seconds_per_epoch=time)) for spec, time in planned]
        return Workload(
            sites, cohort_size, studies, timing.dropout_probability, timing.round_trip_seconds
        )

    return build_workload


def _select_sites(
    state: CampaignState, choices: Sequence[DatasetChoice]
) -> tuple[Dataset, BoolArray]:
    """Return the studies' dataset, and its sites that would serve all of them."""
    dataset, size = state.roster.get_dataset(choices[0][0].name), state.roster.minimum_cohort_size
    if len(names := sorted({choice[0].name for choice in choices})) > 1:
        raise InputError(f"the studies use the datasets {names}; plan each dataset separately")
    is_serving = dataset.active_mask.copy()
    is_serving[[index for *_, refusals in choices for index in refusals]] = False
    if is_serving.sum() < size:
        raise InputError(
            f"{is_serving.sum()} sites serve all of the studies, fewer than K = {size}; "
            "plan each study separately"
        )
    return dataset, is_serving


def _capture_remainder(study: Study, timing: SiteTiming, now: float) -> Callable[[], StudySpec]:
    """Return the constructor of a new study with as much work as `study` has left."""
    spec, remaining_fraction = study.spec, 1 - estimate_progress(study, now)
    allowed_fraction = min((spec.max_epochs or math.inf) / compute_nominal_epochs(spec), 1)
    return functools.partial(
        replace,
        spec,
        trial_count=math.ceil(spec.trial_count * allowed_fraction * remaining_fraction),
        seconds_per_epoch=timing.epoch_seconds.get(study.index, spec.seconds_per_epoch),
        max_seconds=spec.max_seconds and spec.max_seconds * remaining_fraction,
        max_epochs=None,
        enqueued=(),
    )


def _find_epoch_seconds(
    state: CampaignState, timing: SiteTiming, dataset: Dataset, spec: StudySpec
) -> float:
    """Use the measured time of the latest study that trained the same space on the same data."""
    key = dataset.name, spec.trainer, spec.search_space
    for index in sorted(timing.epoch_seconds, reverse=True):
        study = state.studies[index]
        if (study.dataset.name, study.spec.trainer, study.spec.search_space) == key:
            return timing.epoch_seconds[index]
    return spec.seconds_per_epoch
