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

    # Each step asks for every running study, and usually these sites serve them all.
    has_whole_cohort = {
        name: groups.count_whole(is_available) >= groups.minimum_size
        for name, groups in serving.groups.items()
    }

    def has_sites(study: Study) -> bool:
        declines = scheduler.progress.get_study_declines(study.index)
        is_usual = not (np.count_nonzero(declines) or study.repeat_request)
        if is_usual and has_whole_cohort[study.terms.dataset]:
            return True
        sites = is_available & (declines == 0)
        if study.repeat_request:
            rows = np.flatnonzero(state.evaluations.study_indices != study.index)
            is_running = scheduler.slots.measure_running_seconds(rows, now) > 0
            sites &= is_running.sum(axis=0) < scheduler.slots.counts
        return not len(serving.find_awaited_sites(study, sites))

    indices, logged_indices = [], []
    for study in state.running_studies.values():
        if not study.progress.is_queued:
            logged_indices += [study.index] * (study.progress.outage_time is not None)
            with failures.confine_errors(study):
                is_blocked = state.awaits_new_roster or not has_sites(study)
                indices += [study.index] * (is_blocked or _awaits_steps(study))
    return [OutageChanged(indices)] if indices != logged_indices else []


def _awaits_steps(study: Study) -> bool:
    """Return whether a failing search, a lease, a lost file or a full store leaves the study idle.

    A wait for workers is no outage: they are the owner's, who relies on `max_seconds` to end it.
    """
    return not study.progress.open_count and bool(
        study.search_error
        or study.awaits_leases
        or study.awaits_model_store
        or study.jobs.map_lost_keys(study.lost_digests)
    )
