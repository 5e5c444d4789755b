"""Excludes the time in which the consortium cannot run a study from its `max_seconds`."""

import numpy as np

from blindtune.coordinator.scheduling.scheduler import Scheduler
from blindtune.coordinator.scheduling.serving import Serving
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.coordinator.studies.failures import StudyFailures
from blindtune.protocol.records import OutageChanged
from blindtune.schema.arrays import BoolArray


def list_outage_events(
    state: CampaignState,
    serving: Serving,
    scheduler: Scheduler,
    failures: StudyFailures,
    is_available: BoolArray,
    now: float,
) -> list[OutageChanged]:
    """Return an event if the studies that cannot run have changed. `extend` can add `max_seconds`.

    A search adapts its trials to the slots that it gets, and requested repeats cannot. So those
    also await a site while other studies' trainings have all of its slots.
    """

    def can_run(study: Study) -> bool:
        sites = is_available & (scheduler.progress.get_study_declines(study.index) == 0)
        if study.repeat_request:
            rows = np.flatnonzero(state.evaluations.study_indices != study.index)
            is_running = scheduler.slots.measure_running_seconds(rows, now) > 0
            sites &= is_running.sum(axis=0) < scheduler.slots.counts
        return not len(serving.find_awaited_sites(study, sites)) and not _awaits_steps(study)

    indices, logged_indices = [], []
    for study in state.running_studies.values():
        if not study.progress.is_queued:
            logged_indices += [study.index] * (study.progress.outage_time is not None)
            with failures.confine_errors(study):
                indices += [study.index] * (state.awaits_new_roster or not can_run(study))
    return [OutageChanged(indices)] if indices != logged_indices else []


def _awaits_steps(study: Study) -> bool:
    """Return whether a failing search, a lease or a lost file leaves the study idle.

    A wait for workers is no outage: they are the owner's, who relies on `max_seconds` to end it.
    """
    return not study.progress.open_count and bool(
        study.search_error or study.awaits_leases or study.jobs.map_lost_keys(study.lost_digests)
    )
