"""Offers the studies' next steps, and shares the slot time among studies by their priority."""

import heapq
import math
from dataclasses import dataclass, field

import numpy as np

from blindtune.coordinator.scheduling.assignment import Assigner
from blindtune.coordinator.scheduling.context import SchedulerContext
from blindtune.coordinator.scheduling.lending import TurnLending
from blindtune.coordinator.scheduling.owner_shares import OwnerTimes, compute_weights
from blindtune.coordinator.scheduling.progress import Progress
from blindtune.coordinator.scheduling.slots import SiteSlots
from blindtune.coordinator.scheduling.window import Window
from blindtune.coordinator.state.study import Study
from blindtune.coordinator.studies.drivers import StudyDrivers
from blindtune.coordinator.studies.study_driver import StudyDriver
from blindtune.protocol.messages import MAX_OPEN_EVALUATIONS
from blindtune.schema.arrays import BoolArray, FloatArray
from blindtune.search.advice import Steps

# Steps that fill up to this fraction of the median site's slots get the same sites.
_BATCH_SLOT_FRACTION = 0.25
# While plans wait for a prepared round, its messages go before new work.
_STARVED_RATE_FRACTION = 0.1
# A study without queued steps keeps a lead of this many batches of the others.
_MAX_LEAD_BATCH_COUNT = 2
# With a lead of under one batch, a study gets its first before another of its weight gets a second.
_MAX_CARRIED_BATCH_FRACTION = 0.99


@dataclass
class _StudySteps:
    """Of a study's `steps`, the first `admitted_count` have `batches`: a size and its sites.

    Attributes:
        is_deferred: Its confirmation found no room, and is tried again after all other studies.
    """

    driver: StudyDriver
    steps: Steps
    admitted_count: int = 0
    is_deferred: bool = False
    batches: list[tuple[int, BoolArray]] = field(default_factory=list)

    @property
    def is_confirming(self) -> bool:
        return bool(self.steps.is_confirmation[self.admitted_count]) and not self.is_deferred

    @property
    def is_out_of_turn(self) -> bool:
        """A final stage overlaps the other studies' searches. Requested repeats can be hundreds."""
        return self.is_confirming and not self.driver.study.repeat_count


def _compute_fair_share(counts: FloatArray, weights: FloatArray, total_count: float) -> float:
    """Return the max-min share of `total_count` per weight: what one study leaves, others get."""
    order = np.argsort(-counts / weights)
    smaller_counts = counts.sum() - counts[order].cumsum()
    return float(((total_count - smaller_counts) / weights[order].cumsum()).max(initial=0))


class Admission:
    """Start-time fair queueing (Goyal et al., 1996) over the work of the offers."""

    def __init__(
        self, context: SchedulerContext, progress: Progress, slots: SiteSlots, drivers: StudyDrivers
    ) -> None:
        self._context, self._progress = context, progress
        self._slots, self._drivers = slots, drivers
        self.window = Window(context, progress)
        self._virtual_times: dict[int, float] = {}
        self._virtual_time = 0.0
        self._step_costs: dict[int, float] = {}
        self._weights: dict[int, float] = {}
        self._lending, self._owner_times = TurnLending(context.state), OwnerTimes()
        self.needs_absent_sites = False

    def _get_median_slot_count(self) -> float:
        counts = np.sort(self._slots.counts[self._context.state.roster.active_mask])
        return float(counts[len(counts) // 2])

    def offer_steps(self, lacks_round: bool, now: float) -> int:
        """Offer what the window and the queues admit, and return the count."""
        context, state, evaluations = (
            self._context,
            self._context.state,
            self._context.state.evaluations,
        )
        assigner = Assigner(context, self._progress, self._slots, now)
        assigner.revise_assignments()
        limit = self.window.count_free_offers(now)
        seconds = context.round_interval * (_STARVED_RATE_FRACTION if lacks_round else 1)
        limit = min(limit, math.ceil(self.window.count_paced(seconds)))
        limit = min(limit, MAX_OPEN_EVALUATIONS - len(evaluations) - len(state.waiting))
        studies = self._collect_steps(assigner, now)
        offer_count = self._admit_steps(assigner, studies, limit)
        self.needs_absent_sites = assigner.needs_absent_sites
        self.window.record_offers(offer_count, now)
        idle_indices = [
            study.driver.study.index
            for study in sorted(studies, key=lambda study: -study.driver.study.spec.priority)
            if not study.admitted_count and not study.driver.study.progress.open_count
        ]
        studies = [study for study in studies if study.admitted_count]
        selections = [(study.driver, np.arange(study.admitted_count)) for study in studies]
        opened_ids = self._drivers.open_steps(selections, now)
        self._drivers.rotate_drivers(sorted(idle_indices, key=self._virtual_times.__getitem__))
        self._progress.add_offers()
        for study, rest in zip(studies, opened_ids, strict=True):
            for size, sites in study.batches:
                assigner.assign_sites(rest[:size], sites)
                rest = rest[size:]
        assigner.log_assignments()
        return offer_count

    def _collect_steps(self, assigner: Assigner, now: float) -> list[_StudySteps]:
        drivers, times = self._drivers.list_drivers(now), self._virtual_times
        # An idle study saves up no slot time.
        self._virtual_times = {
            driver.study.index: max(times.get(driver.study.index, 0), self._virtual_time)
            for driver in drivers
        }
        for index in self._drivers.skipped_indices.keys() & times.keys():
            self._virtual_times[index] = times[index]
        self._step_costs = {index: self._step_costs.get(index, 0) for index in self._virtual_times}
        capacities = self._slots.counts / self._slots.times.site_factors
        has_queue = self._slots.has_limit & self._context.sites.is_responding
        self._lending.start_step(self._virtual_times, capacities[has_queue])
        studies, can_serve = [], self._context.serving.can_serve
        for driver in drivers:
            with self._drivers.failures.confine_errors(study := driver.study):
                steps = driver.get_steps(now)
                if len(steps) and can_serve(study, assigner.select_eligible(study)):
                    studies.append(_StudySteps(driver, steps))
        waiting = {study.driver for study in studies}
        competing = [
            item.study for item in drivers if item in waiting or item.study.progress.open_count
        ]
        self._weights = compute_weights(self._context.state, competing)
        weights = {study: self._weights[study.index] for study in competing}
        self._owner_times.start_step(weights, self._virtual_time)
        return studies

    def _admit_steps(self, assigner: Assigner, studies: list[_StudySteps], limit: int) -> int:
        times, count = self._virtual_times, 0
        demand = sum(len(study.steps) for study in studies)
        size = min(
            _BATCH_SLOT_FRACTION * self._get_median_slot_count(), limit / max(len(studies), 1)
        )
        if limit and not assigner.has_queues:
            size = max(int(size), 1)
            self._limit_leads([study.driver.study.index for study in studies], size)
        # Of equal virtual times, such as that of a new study, the higher priority goes first.
        by_priority = sorted(studies, key=lambda study: -study.driver.study.spec.priority)
        waiting = {study.driver.study.index: study for study in by_priority}
        self._lending.rank_borrowers(study.driver.study for study in by_priority)
        positions = {index: position for position, index in enumerate(waiting)}

        def get_entry(index: int) -> tuple[int, float, int, int]:
            rank = waiting[index].is_deferred - waiting[index].is_out_of_turn
            return rank, times[index], positions[index], index

        def may_borrow(study: Study) -> bool:
            return study.index in waiting and not waiting[study.index].is_deferred

        heap = sorted(map(get_entry, waiting))
        while waiting and count < limit:
            entry = heapq.heappop(heap)
            if (index := entry[-1]) not in waiting or entry != get_entry(index):
                continue  # The study has borrowed a turn since, and has a later entry.
            payer, study = waiting[index].driver.study, waiting[index]
            if times[index] < (owner_time := self._owner_times.get_time(payer)):
                times[index] = owner_time
                heapq.heappush(heap, get_entry(index))
                continue
            if assigner.has_queues and not (study.is_confirming or study.is_deferred):
                study = waiting[self._lending.choose_borrower(payer, may_borrow).index]
            batch_size, admitted_count = math.ceil(min(size, limit - count)), 0
            with self._drivers.failures.confine_errors(study.driver.study):
                admitted_count = self._admit_batch(assigner, study, payer, batch_size, demand)
            count += admitted_count
            if not admitted_count and study.is_confirming:
                study.is_deferred = True
            elif not admitted_count or study.admitted_count == len(study.steps):
                del waiting[study.driver.study.index]
            for changed_index in waiting.keys() & {index, study.driver.study.index}:
                heapq.heappush(heap, get_entry(changed_index))
        # A study that needs less than its share must not put the others in debt for the rest.
        # It keeps a bounded lead, because one offer can empty a busy study's short queue of steps.
        finish_times = [times[study.driver.study.index] for study in studies]
        backlog_times = (
            time
            for study, time in zip(studies, finish_times, strict=True)
            if study.admitted_count < len(study.steps)
        )
        latest_time = max(finish_times, default=self._virtual_time)
        lead_step_count = _MAX_LEAD_BATCH_COUNT * (max(size, 1) if assigner.has_queues else 1)
        max_lead = lead_step_count * max(self._step_costs.values(), default=0)
        earliest_time = min(finish_times, default=self._virtual_time)
        self._virtual_time = max(earliest_time, min(backlog_times, default=latest_time) - max_lead)
        return count

    def _limit_leads(self, indices: list[int], size: int) -> None:
        """A lead from a larger batch would exclude its study from many steps with small batches."""
        times = self._virtual_times
        start_time = min((times[index] for index in indices), default=0)
        for index in indices:
            lead = _MAX_CARRIED_BATCH_FRACTION * size / self._weights[index]
            times[index] = min(times[index], start_time + lead)

    def _admit_batch(
        self, assigner: Assigner, pending: _StudySteps, payer: Study, size: int, demand: int
    ) -> int:
        if assigner.has_queues and assigner.is_full(pending.driver.study):
            return 0
        study, steps = pending.driver.study, pending.steps[pending.admitted_count :][:size]
        # Without queues, studies compete for the links, on which all offers cost the same.
        sites, cost = assigner.select_unqueued(study), float(len(steps))
        if assigner.has_queues:
            kinds = 4 * steps.rungs + 2 * steps.is_complete + steps.is_confirmation
            steps = steps[np.logical_and.accumulate(kinds == kinds[0])]
            durations = self._predict_durations(pending.driver, steps)
            chosen = assigner.choose_sites(
                study, steps, durations.max(0), demand, pending.is_deferred
            )
            if chosen is None:
                return 0
            sites |= chosen
            assigner.add_load(sites, durations)
            cost = float(durations.sum(axis=0) @ sites)
            self._owner_times.add_cost(payer, cost)
        pending.batches.append((len(steps), sites))
        pending.admitted_count += len(steps)
        cost /= self._weights[payer.index]
        self._virtual_times[payer.index] += cost
        epochs = int(study.count_epochs(steps.rungs, steps.is_confirmation).sum())
        self._lending.record_turn(payer, study, cost, epochs)
        self._step_costs[study.index] = cost / len(steps)
        return len(steps)

    def _predict_durations(self, driver: StudyDriver, steps: Steps) -> FloatArray:
        context, rows = self._context, driver.get_waiting_rows(steps)
        has_checkpoint = np.zeros((len(rows), context.state.roster.site_count), np.bool_)
        bitmaps = context.state.waiting.checkpoint_sites[rows[rows >= 0]]
        has_checkpoint[rows >= 0] = context.unpack_sites(bitmaps)
        study_indices = np.full(len(rows), driver.study.index)
        work = self._slots.compute_work(study_indices, steps.rungs, has_checkpoint)
        return self._slots.predict_durations(study_indices, driver.get_waiting_ids(steps), work)

    def update_spare_counts(self, demands: dict[StudyDriver, int]) -> None:
        """Count the idle slots once each study's next step opens, or -1 if others wait."""
        state = self._context.state
        counts = np.sort(self._slots.counts[state.roster.active_mask])
        slot_counts = counts[-state.roster.minimum_cohort_size :][0], counts[0]
        total = len(state.evaluations) + sum(demands.values())
        for driver, demand in demands.items():
            min_count = -1 if total - driver.study.progress.open_count - demand else 0
            driver.spare_count, driver.idle_count = (
                max(int(min(count - total + demand - 1, MAX_OPEN_EVALUATIONS)), min_count)
                for count in slot_counts
            )

    def count_demands(self, now: float) -> dict[StudyDriver, int]:
        """Return each study's share of the steps that can open soon. More would go stale."""
        roster, evaluations = self._context.state.roster, self._context.state.evaluations
        planned = np.unique(
            evaluations.study_indices[evaluations.round_id != 0], return_counts=True
        )
        planned_counts = dict(zip(planned[0].tolist(), planned[1].tolist(), strict=True))
        demands = {
            driver: driver.count_demand(planned_counts.get(driver.study.index, 0))
            for driver in self._drivers.list_drivers(now)
        }
        count = self._get_median_slot_count() * roster.active_count / roster.minimum_cohort_size
        paced_count = self.window.count_paced(max(2 * self._context.round_interval, 1.0))
        weights = compute_weights(
            self._context.state, (driver.study for driver in demands if demands[driver])
        )
        counts = np.array([demand for demand in demands.values() if demand], np.float64)
        values = np.array([weights[driver.study.index] for driver in demands if demands[driver]])
        share = min(count / (values.sum() or 1), _compute_fair_share(counts, values, paced_count))
        return {
            driver: demand and min(demand, math.ceil(share * weights[driver.study.index]))
            for driver, demand in demands.items()
        }
