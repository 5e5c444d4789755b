"""Excludes the time in which too few sites respond from a study's `max_seconds`."""

from blindtune.coordinator.scheduling.serving import Serving
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol.records import OutageChanged
from blindtune.schema.arrays import BoolArray


def list_outage_events(
    state: CampaignState, serving: Serving, is_available: BoolArray
) -> list[OutageChanged]:
    """Return an event if the studies with `max_seconds` that await absent sites have changed."""
    studies = [
        study
        for study in state.running_studies.values()
        if study.spec.max_seconds and not study.progress.is_queued
    ]
    logged_indices = [study.index for study in studies if study.progress.outage_time is not None]
    indices = [
        study.index for study in studies if len(serving.find_awaited_sites(study, is_available))
    ]
    return [OutageChanged(indices)] if indices != logged_indices else []
