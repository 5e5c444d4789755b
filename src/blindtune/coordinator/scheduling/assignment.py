"""Chooses the groups that train an offer, and replaces those that drop out (rule 7)."""

import numpy as np

from blindtune.coordinator.scheduling.context import SchedulerContext
from blindtune.coordinator.scheduling.groups import Groups
from blindtune.coordinator.scheduling.progress import ENDED, READY, STARTED, Progress
from blindtune.coordinator.scheduling.slots import SiteSlots
from blindtune.coordinator.state.study import Study
from blindtune.protocol import records
from blindtune.protocol.bitmaps import encode_bitmap, pack_rows
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.search.advice import Steps

# A site holds a running and a queued offer per slot.
_OFFERS_PER_SLOT = 2


class Assigner:
    """Makes the assignments of one step, each on the queues that the earlier ones leave.

    Attributes:
        needs_absent_sites: Some steps lacked K sites with room, and absent sites would give them K.
    """

    def __init__(self, context: SchedulerContext, progress: Progress, slots: SiteSlots) -> None:
        self._context, self._progress, self._slots = context, progress, slots
        self._has_limit = slots.has_limit
        self._is_reserved = np.zeros_like(self._has_limit)
        self._slowness = slots.compute_slowness()
        self._loads, self._seconds = np.zeros((2, len(slots.counts)))
        self._assignments: dict[bytes, list[IntArray]] = {}
        self.needs_absent_sites = False
        self.has_queues = bool(self._has_limit.any())
        if self.has_queues:
            rows = np.flatnonzero(
                (context.state.evaluations.assigned & pack_rows(self._has_limit)).any(1)
            )
            statuses = progress.get_statuses(rows)
            is_pending = progress.select_pending(rows, statuses)
            # Sites neither start a committed evaluation, nor report it to a new leader.
            is_pending &= (statuses & STARTED > 0) | ~context.state.select_committed()[rows, None]
            # On average, half of a running training is done.
            work = slots.compute_row_work(rows) * np.where(statuses & STARTED, 0.5, 1)
            self._loads += is_pending.sum(axis=0)
            self._seconds += (work * is_pending).sum(axis=0) * self._slowness

    def select_eligible(self, study: Study) -> BoolArray:
        """Return the responding sites that have not declined `study`."""
        is_serving = self._progress.get_study_declines(study.index) == 0
        return np.asarray(
            study.dataset.active_mask & is_serving & self._context.sites.is_responding
        )

    def _select_idle(self, offer_count: int) -> BoolArray:
        """Return the sites with free slots for `offer_count` more trainings."""
        return np.asarray(self._loads + offer_count <= self._slots.counts)

    def _predict_finish_times(self, work: FloatArray, candidates: BoolArray) -> FloatArray:
        waits = np.where(self._select_idle(1), 0, self._seconds / self._slots.counts)
        return np.where(candidates, waits + work * self._slowness, np.inf)

    def choose_sites(
        self, study: Study, steps: Steps, work: FloatArray, demand: int
    ) -> BoolArray | None:
        """Return the sites for `steps` of one kind, or None if too few queues have room.

        A group with free slots for the whole `demand` of evaluations trains even if not needed.
        """
        groups = self._context.serving.groups[study.terms.dataset]
        eligible = self.select_eligible(study)
        # An offer costs nothing at a site without a queue. One that declined may accept it later.
        is_free = ~self._has_limit | (self._progress.get_study_declines(study.index) > 0)
        sites: BoolArray = is_free & study.dataset.active_mask
        if not self.has_queues:
            return sites
        epochs = study.count_epochs(steps.rungs, steps.is_confirmation)
        deadline_seconds = study.compute_deadline_seconds(epochs)[0]
        whole_size = min(groups.minimum_size, int(groups.count_whole(eligible)))
        capable = eligible & (work * self._slowness < deadline_seconds / 2) & ~self._is_reserved
        if groups.count_whole(capable) < groups.minimum_size:
            capable = eligible
        spare_counts = _OFFERS_PER_SLOT * self._slots.counts - self._loads
        has_room = capable & (spare_counts > 0)
        if groups.count_whole(has_room) < whole_size or has_room.sum() < groups.minimum_size:
            is_absent = ~self._context.sites.is_responding & (spare_counts > 0)
            whole_count = groups.count_whole(has_room | (is_absent & study.dataset.active_mask))
            self.needs_absent_sites |= bool(whole_count >= groups.minimum_size)
            return None
        if steps.is_confirmation[0]:
            # Its deadline starts with K results, so it must not be far back in a slow site's queue.
            is_slow = eligible & (work * self._slowness < deadline_seconds)
            is_slow &= self._predict_finish_times(work, eligible) > deadline_seconds / 2
            if not (is_slow & (spare_counts <= 0)).any():
                return study.dataset.active_mask
            self._is_reserved |= is_slow
            return None
        # The margin may queue one more offer.
        has_room = capable & (spare_counts >= 0)
        sites |= groups.select_earliest(self._predict_finish_times(work, has_room))
        has_short_queue = self._loads <= self._slots.counts + 1
        is_optional = has_short_queue if steps.is_complete[0] else self._select_idle(demand)
        return sites | groups.select_whole(eligible & is_optional & ~self._is_reserved)

    def add_load(self, sites: BoolArray, work: FloatArray) -> None:
        """Count trainings with `work`, of shape (evaluations, sites), in the queues of `sites`."""
        self._loads += sites * len(work)
        self._seconds += sites * work.sum(axis=0) * self._slowness

    def replace_lost_sites(self, now: float) -> None:
        """Restore the margin of the evaluations that have lost sites."""
        context, progress, evaluations = (
            self._context,
            self._progress,
            self._context.state.evaluations,
        )
        is_partial = (evaluations.assigned != pack_rows(context.state.roster.active_mask)).any(
            axis=1
        )
        all_rows = np.flatnonzero((evaluations.round_id == 0) & is_partial)
        for groups, rows in context.split_by_dataset(all_rows):
            rows = rows[
                (evaluations.assigned[rows] != pack_rows(groups.dataset.active_mask)).any(1)
            ]
            if not self.has_queues:  # The previous leader logged an offer without its assignment.
                sites = groups.dataset.active_mask
                self.assign_sites(evaluations.evaluation_ids[rows], sites)
                continue
            statuses = progress.get_statuses(rows)
            ready = (statuses & READY > 0) & context.sites.is_expected
            # Near the deadline, a replacement cannot wait for a silent site's reconnection.
            has_time = now + context.closing_seconds < evaluations.deadline_time[rows]
            ready &= context.sites.is_responding | has_time[:, None]
            pending = progress.select_pending(rows, statuses) & context.sites.is_responding
            # A training that has taken half of the deadline may not finish within it.
            is_late = now > evaluations.deadline_time[rows] - progress.deadline_seconds[rows] / 2
            viable = ready | (pending & ~is_late[:, None])
            is_short = groups.count_whole(viable) < groups.minimum_size
            is_short |= viable.sum(axis=1) < groups.assignment_size
            is_short &= groups.count_whole(ready) < groups.minimum_size
            for index in np.flatnonzero(is_short).tolist():
                self._replace_sites(groups, rows[index : index + 1], viable[index])

    def _replace_sites(self, groups: Groups, row: IntArray, viable: BoolArray) -> None:
        context, evaluations = self._context, self._context.state.evaluations
        assigned = context.unpack_sites(evaluations.assigned[row])[0]
        status = self._progress.get_statuses(row)[0]
        eligible = self.select_eligible(context.state.studies[evaluations.study_indices[row[0]]])
        work = self._slots.compute_row_work(row)
        times = np.where(viable, 0, self._predict_finish_times(work[0], eligible & ~assigned))
        added = groups.select_earliest(times) & ~assigned
        # The other members of a group with a dropout start nothing that will close without them.
        is_intact = groups.select_whole(status & (ENDED & ~READY) == 0)
        kept = added | (assigned & (is_intact | (status > 0) | ~self._has_limit))
        remaining = kept & (viable | added)
        has_cohort = groups.count_whole(remaining) >= groups.minimum_size
        if not has_cohort or remaining.sum() < groups.assignment_size:
            kept = added | assigned
        if (kept != assigned).any():
            self.assign_sites(evaluations.evaluation_ids[row], kept)
            self.add_load(added, work)

    def assign_sites(self, evaluation_ids: IntArray, sites: BoolArray) -> None:
        """Note an assignment for `log_assignments`."""
        if len(evaluation_ids):
            self._assignments.setdefault(encode_bitmap(sites), []).append(evaluation_ids)

    def log_assignments(self, now: float) -> None:
        """Log one record for each distinct set of sites."""
        for sites, parts in self._assignments.items():
            event = records.EvaluationsAssigned(np.sort(np.concatenate(parts)), sites)
            self._context.outbox.log_event(event, now)
