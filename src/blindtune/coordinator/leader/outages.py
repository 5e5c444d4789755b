"""Excludes the time in which too few sites can train a study from its `max_seconds`."""

import numpy as np

from blindtune.coordinator.scheduling.serving import Serving
from blindtune.coordinator.scheduling.slots import SiteSlots
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.protocol.records import OutageChanged
from blindtune.schema.arrays import BoolArray


def list_outage_events(
    state: CampaignState, serving: Serving, slots: SiteSlots, is_available: BoolArray, now: float
) -> list[OutageChanged]:
    """Return an event if the studies with `max_seconds` that await sites have changed.

    A search adapts its trials to the slots that it gets, and requested repeats cannot. So those
    also await a site while other studies' trainings have all of its slots.
    """

    def awaits_sites(study: Study) -> bool:
        sites = is_available
        if study.repeat_request:
            rows = np.flatnonzero(state.evaluations.study_indices != study.index)
            is_running = slots.measure_running_seconds(rows, now) > 0
            sites = sites & (is_running.sum(axis=0) < slots.counts)
        return len(serving.find_awaited_sites(study, sites)) > 0

    studies = [
        study
        for study in state.running_studies.values()
        if study.spec.max_seconds and not study.progress.is_queued
    ]
    logged_indices = [study.index for study in studies if study.progress.outage_time is not None]
    indices = [study.index for study in studies if awaits_sites(study)]
    return [OutageChanged(indices)] if indices != logged_indices else []
