"""Finds the studies of a modelled campaign that open nothing while K sites have a free slot."""

from collections.abc import Mapping

import numpy as np

from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.protocol.plan import select_whole_groups
from blindtune.schema.arrays import BoolArray
from blindtune.simulation.campaign import SimulatedStudy


class StallMonitor:
    """Samples the campaign once per tick. A stall lasts more than `min_seconds`."""

    def __init__(self, studies_by_name: Mapping[str, SimulatedStudy], min_seconds: float) -> None:
        self._studies_by_name, self._min_seconds = studies_by_name, min_seconds
        # By study name, the epochs that it had opened when its present wait began, and that time.
        self._waits: dict[str, tuple[int, float]] = {}
        self._stall_times: dict[str, float] = {}

    def observe_campaign(self, state: CampaignState, has_free_slot: BoolArray, now: float) -> None:
        waits, self._waits = self._waits, {}
        if has_free_slot.sum() < state.roster.minimum_cohort_size:
            return
        for study in state.running_studies.values():
            name, epochs = study.spec.name, study.progress.assigned_epochs
            if _has_work(study) and self._has_cohort(state, study, has_free_slot):
                waited_epochs, start_time = waits.get(name, (epochs, now))
                self._waits[name] = epochs, start_time if waited_epochs == epochs else now
                if now > self._waits[name][1] + self._min_seconds:
                    self._stall_times.setdefault(name, start_time)

    def _has_cohort(self, state: CampaignState, study: Study, sites: BoolArray) -> bool:
        enrolled_sites = self._studies_by_name[study.spec.name].enrolled_sites
        sites = sites & np.isin(np.arange(len(sites)), enrolled_sites)
        whole_count = select_whole_groups(study.dataset, sites).sum()
        return bool(whole_count >= state.roster.minimum_cohort_size)

    def list_stalls(self, start_time: float) -> list[str]:
        return [
            f"stall: study {name!r} opened nothing while K sites had a free slot, first at "
            f"{time - start_time:.1f} s"
            for name, time in self._stall_times.items()
        ]


def _has_work(study: Study) -> bool:
    progress, spec = study.progress, study.spec
    open_limit = spec.concurrent_trials if progress.started_count < spec.trial_count else 1
    return progress.open_count < open_limit and not progress.is_queued
