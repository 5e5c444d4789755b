"""Opens the studies' next steps, and shares the slot time among studies by their priority."""

import math
from dataclasses import dataclass, field

import numpy as np

from blindtune.coordinator.leader.drivers import StudyDrivers
from blindtune.coordinator.leader.study_driver import StudyDriver
from blindtune.coordinator.scheduling.assignment import Assigner, Batch
from blindtune.coordinator.scheduling.context import SchedulerContext
from blindtune.coordinator.scheduling.progress import Progress
from blindtune.coordinator.scheduling.window import InFlightWindow
from blindtune.coordinator.state.study import Study
from blindtune.protocol.messages import MAX_OPEN_EVALUATIONS
from blindtune.protocol.plan_builder import estimate_noise_ratio
from blindtune.schema.arrays import BoolArray, IntArray
from blindtune.search.advice import Steps

# A batch takes at most this fraction of a typical site's slots.
_BATCH_SLOT_FRACTION = 0.25
_PREFETCH_SECONDS = 1.2
# Rounds have a backlog if this fraction of the open evaluations has missed two of them.
_BACKLOG_FRACTION = 0.05
# A new leader takes the release rate from this much of the log's end.
_INHERITED_SECONDS = 10.0


@dataclass
class _Offer:
    """A study's steps: the `indices` that are not admitted yet, and the batches of the others."""

    driver: StudyDriver
    study: Study
    steps: Steps
    deadline: float
    indices: IntArray
    admitted: list[tuple[Batch, BoolArray]] = field(default_factory=list)


class Admission:
    """Start-time fair queueing (Goyal et al., 1996) over the predicted slot time.

    Attributes:
        awaited_sites: By study, the sites without which its releases would be too noisy.
    """

    def __init__(self, context: SchedulerContext, progress: Progress, drivers: StudyDrivers):
        self._context = context
        self._progress = progress
        self._drivers = drivers
        state, history = context.state, context.state.history
        is_released = history.cohort[history.closed_time > state.time - _INHERITED_SECONDS].any(1)
        release_rate = float(is_released.sum()) / _INHERITED_SECONDS
        self.window = InFlightWindow(context.config, state.release_count, release_rate)
        self.awaited_sites: dict[int, IntArray] = {}
        self._virtual_times: dict[int, float] = {}
        self._virtual_time = 0.0
        self._has_started = not context.config.waits_for_first_round

    def open_evaluations(self, assigner: Assigner, seconds: float, now: float) -> None:
        """Open what the window admits in an interval of `seconds`, and the sites have time for."""
        context, state, trials = self._context, self._context.state, self._context.state.trials
        offers, interval = self._collect_offers(assigner, now), context.admission_interval
        burst_count = math.ceil(
            self.window.rate * min(seconds, 2 * interval) / max(context.congestion, 1)
        )
        deadline = min((each.deadline for each in offers), default=0)
        is_delayed = self._progress.due_time < now - 2 * context.round_interval
        delayed_count = int((is_delayed & (trials.round_id == 0)).sum())
        has_backlog = context.congestion > 1 or delayed_count > _BACKLOG_FRACTION * len(trials)
        # A deadline that is shorter than a full reserve survives a failover only at a low load.
        has_backlog |= bool(deadline < context.compute_reserve(np.inf))
        deadlines = trials.deadline - trials.opened_time
        free_count = self.window.count_free(deadlines, deadline, has_backlog)
        count = min(
            burst_count, free_count, MAX_OPEN_EVALUATIONS - len(trials) - len(state.waiting)
        )
        is_full = self._admit_offers(assigner, offers, count) >= burst_count
        self.window.record_interval(state.release_count, context.congestion, is_full, seconds)
        offers = [each for each in offers if each.admitted]
        selections = [
            (each.driver, np.concatenate([batch.indices for batch, _ in each.admitted]))
            for each in offers
        ]
        for offer, rest in zip(offers, self._drivers.open_steps(selections, now), strict=True):
            for batch, sites in offer.admitted:
                ids, rest = np.split(rest, [len(batch.indices)])
                self._progress.log_cost[trials.find_rows(ids)] = batch.log_costs
                assigner.assign_sites(ids, sites)

    def _collect_offers(self, assigner: Assigner, now: float) -> list[_Offer]:
        context, offers, self.awaited_sites = self._context, [], {}
        self._has_started |= context.engine.get_next_round() is not None
        if context.engine.is_stalled or not self._has_started:
            return []
        durations = context.engine.get_durations()
        retry_seconds = max(durations.retry, 4 * durations.queueing_delay)
        for driver in self._drivers.list_drivers(now):
            study, steps, times = driver.study, driver.get_steps(now), self._virtual_times
            # An idle study saves up no slot time.
            times[study.index] = max(times.get(study.index, 0), self._virtual_time)
            if not len(steps):
                continue
            deadline = float(study.compute_deadline_seconds(study.added_epochs)[0])
            if context.congestion > 1 and retry_seconds > deadline / 2:
                continue
            eligible = assigner.select_eligible(study) & context.sites.select_responding()
            has_quorum = eligible.sum() >= context.state.roster.minimum_cohort_size
            if has_quorum and self._has_acceptable_noise(study, eligible):
                offers.append(_Offer(driver, study, steps, deadline, np.arange(len(steps))))
        return offers

    def _has_acceptable_noise(self, study: Study, eligible: BoolArray) -> bool:
        groups, config = self._context.groups[study.terms.dataset], self._context.config
        dataset, size, noise = groups.dataset, groups.minimum_size, study.terms.total_noise[0]
        serving = dataset.active_mask & ~self._progress.select_decliners(study.index)
        if groups.count_whole(eligible) >= min(size, int(groups.count_whole(serving))):
            return True
        balances = self._context.get_balances(dataset.name)
        ratio = estimate_noise_ratio(dataset, eligible, size, noise, balances)
        if ratio > config.max_split_noise_ratio and ratio * noise / size > config.max_split_noise:
            self.awaited_sites[study.index] = np.flatnonzero(serving & ~eligible)
        return study.index not in self.awaited_sites

    def _admit_offers(self, assigner: Assigner, offers: list[_Offer], limit: int) -> int:
        """Return how many steps were admitted. A study that waits keeps others off its sites."""
        times, count = self._virtual_times, 0
        demand = sum(len(offer.indices) for offer in offers)
        size = _BATCH_SLOT_FRACTION * assigner.median_slot_count
        if offers:
            self._virtual_time = min(times[offer.study.index] for offer in offers)
        while (offers := [each for each in offers if len(each.indices)]) and count < limit:
            offer = min(offers, key=lambda each: times[each.study.index])
            if batch := self._admit_batch(assigner, offer, min(size, limit - count), demand):
                count += len(batch.indices)
            elif offer.steps.is_confirmation[offer.indices].all():
                # The assigner reserves just the slow groups that it waits for.
                offers = [each for each in offers if each is not offer]
            else:
                sites = offer.study.dataset.active_mask
                offers = [each for each in offers if not each.study.dataset.active_mask @ sites]
        return count

    def _admit_batch(
        self, assigner: Assigner, offer: _Offer, size: float, demand: int
    ) -> Batch | None:
        """Admit the best kind of steps that fits. A long deadline can fit where a short cannot."""
        kinds = 3 * offer.steps.rungs + offer.steps.is_complete + offer.steps.is_confirmation
        kinds = kinds[offer.indices] * assigner.has_queues
        for kind in dict.fromkeys(kinds.tolist()):
            positions = np.flatnonzero(kinds == kind)[: math.ceil(size)]
            batch = self._create_batch(offer, offer.indices[positions])
            if (sites := assigner.admit_batch(batch, demand)) is not None:
                slot_seconds = float(batch.seconds.sum(axis=0) @ sites)
                self._virtual_times[offer.study.index] += slot_seconds / offer.study.spec.priority
                offer.indices = np.delete(offer.indices, positions)
                offer.admitted.append((batch, sites))
                return batch
        return None

    def _create_batch(self, offer: _Offer, indices: IntArray) -> Batch:
        context, timing, steps = self._context, self._progress.timing, offer.steps[indices]
        rows, index = offer.driver.get_waiting_rows(steps), offer.study.index
        has_checkpoint = np.zeros((len(rows), context.state.roster.site_count), np.bool_)
        bitmaps = context.state.waiting.checkpoint_sites[rows[rows >= 0]]
        has_checkpoint[rows >= 0] = context.unpack_sites(bitmaps)
        log_costs = timing.costs[index].predict_costs(steps.trials, steps.codes)
        epochs = self._progress.count_epochs(index, steps.rungs, has_checkpoint)
        seconds = timing.predict_seconds(index, log_costs, epochs)
        return Batch(offer.study, indices, steps, log_costs, seconds)

    def drive_studies(self, slot_count: float, now: float) -> None:
        """Let each study prepare its share of the steps that can open soon. More would go stale."""
        roster, trials = self._context.state.roster, self._context.state.trials
        planned = np.unique(trials.study_indices[trials.round_id != 0], return_counts=True)
        planned_counts = dict(zip(planned[0].tolist(), planned[1].tolist(), strict=True))
        demands = {
            driver: driver.count_demand(now, planned_counts.get(driver.study.index, 0))
            for driver in self._drivers.list_drivers(now)
        }
        total_count = slot_count * roster.active_count / roster.minimum_cohort_size
        prefetch_seconds = max(_PREFETCH_SECONDS, 1.5 * self._context.admission_interval)
        total_count = min(total_count, prefetch_seconds * self.window.rate)
        priority_sum = sum(each.study.spec.priority for each, count in demands.items() if count)
        for driver, demand in demands.items():
            study = driver.study
            share = math.ceil(total_count * study.spec.priority / (priority_sum or 1))
            driver.drive(min(demand, share), self._progress.get_study_declines(study.index), now)
