"""Chooses the groups that train an evaluation, and replaces those that drop out."""

import math
from dataclasses import dataclass

import numpy as np

from blindtune.coordinator.scheduling.forecast import Forecast
from blindtune.coordinator.scheduling.groups import Groups
from blindtune.coordinator.scheduling.progress import READY
from blindtune.coordinator.state.study import Study
from blindtune.protocol import records
from blindtune.protocol.bitmaps import encode_bitmap, pack_rows
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.search.advice import Steps


@dataclass(frozen=True)
class Batch:
    """Steps that open together, all of one kind if sites have queues. `seconds` is by site."""

    study: Study
    indices: IntArray
    steps: Steps
    log_costs: FloatArray
    seconds: FloatArray


class Assigner:
    """Makes the assignments of one step, each on the queues that the earlier ones leave."""

    def __init__(self, forecast: Forecast) -> None:
        self._forecast = forecast
        self._context, self._progress = forecast.context, forecast.progress
        self._queues = forecast.queues
        self._reserved = np.zeros_like(forecast.reachable)
        counts = np.sort(forecast.progress.slot_counts[forecast.context.sites.is_synchronized])
        self.has_queues = bool(np.isfinite(counts).any())
        self.median_slot_count = float(counts[len(counts) // 2]) if len(counts) else 0.0
        self._assigned_ids: dict[bytes, list[IntArray]] = {}

    def select_eligible(self, study: Study) -> BoolArray:
        """Return the sites that can train for `study`."""
        members = self._context.groups[study.terms.dataset].dataset.active_mask
        is_serving = ~self._progress.select_decliners(study.index)
        return members & is_serving & self._forecast.reachable & self._context.sites.is_synchronized

    def admit_batch(self, batch: Batch, demand: int) -> BoolArray | None:
        """The admission test. Return the batch's sites, or None if their queues are too long.

        A group with free slots for the whole `demand` of evaluations trains even if not needed.
        """
        context, config, timing = self._context, self._context.config, self._progress.timing
        study, steps, queues = batch.study, batch.steps, self._queues
        is_free = np.isinf(queues.slot_counts) | self._progress.select_decliners(study.index)
        if not self.has_queues:
            return is_free & study.dataset.active_mask
        epochs = study.count_epochs(steps.rungs, steps.is_confirmation)
        deadline = float(study.compute_deadline_seconds(epochs)[0])
        groups, seconds = context.groups[study.terms.dataset], batch.seconds.max(axis=0)
        allowed_seconds = deadline - float(context.compute_reserve(deadline))
        eligible = self.select_eligible(study)
        # Without a margin, the work of sites that have just left must be reassigned first.
        has_left = self._forecast.reachable & ~context.sites.is_synchronized
        if eligible.sum() < context.assignment_size and has_left @ study.dataset.active_mask:
            return None
        if (capable := eligible & (seconds <= allowed_seconds)).sum() < groups.minimum_size:
            capable = eligible
        idle_times = np.where(capable, seconds, np.inf)
        limit = float(idle_times[self._select_earliest(groups, idle_times)].max())
        safety = max(
            config.deadline_safety, math.exp(2 * timing.costs[study.index].variance ** 0.5)
        )
        waits = queues.predict_waits(deadline)
        ahead = (1 + config.lookahead) * limit + context.engine.get_durations().retry
        limit = max(limit, min(ahead, allowed_seconds / safety))
        waits[queues.select_at_deadline_risk(deadline, seconds, safety) | self._reserved] += (
            limit + deadline
        )
        sites = self._select_earliest(groups, idle_times + waits)
        if (idle_times + waits)[sites].max() > limit:
            return None
        if steps.is_complete[0]:
            is_timely = safety * waits + seconds <= np.maximum(allowed_seconds, seconds)
            if steps.is_confirmation[0]:
                factor = timing.get_error_factors(study.index, config.overdue_deviations)
                capable = eligible & (seconds <= factor * allowed_seconds)
                is_measured = timing.sample_counts[study.index] > 0
                is_timely &= (waits == 0) | is_measured
                if (capable & ~is_timely).any():
                    self._reserved |= capable & ~(is_timely & is_measured)
                    return None
                sites |= capable
            sites |= groups.select_whole(capable & is_timely)
        sites |= groups.select_whole(eligible & (queues.free_counts >= demand) & (waits == 0))
        least_seconds = self._forecast.assume_seconds(study.index, deadline)
        self._queues = queues.add_trainings(deadline, batch.seconds.clip(least_seconds) * sites)
        return sites | (is_free & groups.dataset.active_mask)

    def _select_earliest(self, groups: Groups, times: FloatArray) -> BoolArray:
        size, factor = self._context.assignment_size, self._context.config.straggler_factor
        return groups.select_earliest(times, size, factor)

    def widen_assignments(self) -> None:
        """Restore the margin of the evaluations that have lost sites."""
        context, trials = self._context, self._context.state.trials
        is_partly_assigned = trials.assigned != pack_rows(context.state.roster.active_mask)
        all_rows = np.flatnonzero((trials.round_id == 0) & is_partly_assigned.any(axis=1))
        for groups, rows in context.split_by_dataset(all_rows):
            rows = rows[
                (trials.assigned[rows] != pack_rows(groups.dataset.active_mask)).any(axis=1)
            ]
            if not len(rows):
                continue
            ready = (self._progress.site_status[rows] == READY) & self._forecast.reachable
            viable = ready | np.isfinite(self._forecast.predict_reports(rows))
            has_margin = groups.count_whole(viable) >= groups.minimum_size
            has_margin &= viable.sum(axis=1) >= context.assignment_size
            has_margin |= groups.count_whole(ready) >= groups.minimum_size
            for index in np.flatnonzero(~has_margin | trials.is_confirmation[rows]):
                self._widen_assignment(groups, rows[index : index + 1], viable[index])

    def _widen_assignment(self, groups: Groups, row: IntArray, viable: BoolArray) -> None:
        context, progress, now = self._context, self._progress, self._forecast.now
        trials = context.state.trials
        study = context.state.studies[trials.study_indices[row[0]]]
        assigned = context.unpack_sites(trials.assigned[row[0]])
        deadline, seconds = trials.deadline[row[0]] - now, progress.predict_seconds(row)[0]
        waits = self._queues.predict_waits(deadline)
        deviation_count = context.config.overdue_deviations
        safety = float(progress.timing.get_error_factors(study.index, deviation_count))
        # A queued training that may not finish would only make the ones behind it late.
        candidates = np.where(waits > 0, safety, 1) * (waits + seconds) <= deadline
        candidates &= self.select_eligible(study) & ~assigned
        candidates &= ~self._queues.select_at_deadline_risk(deadline, seconds, safety)
        times = np.where(viable, 0, np.where(candidates, waits + seconds, np.inf))
        selected = self._select_earliest(groups, times)
        if trials.is_confirmation[row[0]]:
            selected |= viable | candidates
        self._queues = self._queues.add_trainings(deadline, seconds[None] * (selected & ~assigned))
        sites = assigned | selected | (progress.select_decliners(study.index))
        # The other members of a group with a dropout start nothing that will close without them.
        is_intact = groups.select_whole(progress.site_status[row[0]] <= READY)
        is_queued = progress.select_pending(row)[0] & np.isnan(progress.start_age[row[0]])
        kept = sites & (is_intact | ~is_queued | np.isinf(progress.slot_counts))
        remaining = kept & (viable | selected)
        has_cohort = groups.count_whole(remaining) >= groups.minimum_size
        if has_cohort and remaining.sum() >= context.assignment_size:
            sites = sites if trials.is_confirmation[row[0]] else kept
        if (sites != assigned).any():
            self.assign_sites(trials.evaluation_ids[row], sites)

    def assign_sites(self, evaluation_ids: IntArray, sites: BoolArray) -> None:
        """Note an assignment for `log_assignments`."""
        self._assigned_ids.setdefault(encode_bitmap(sites), []).append(evaluation_ids)

    def log_assignments(self) -> None:
        """Log one record for each distinct set of sites."""
        context, now = self._context, self._forecast.now
        for sites, parts in self._assigned_ids.items():
            ids = np.sort(np.concatenate(parts))
            context.outbox.log_event(records.EvaluationsAssigned(ids, sites), now)
            self._progress.assigned_time[context.state.trials.find_rows(ids)] = now
