"""Opens the studies' next steps, and shares the slot time among studies by their priority."""

import math
from dataclasses import dataclass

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
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.search.advice import NEW_TRIAL, Steps

# A batch takes at most this fraction of a typical site's slots.
_BATCH_SLOT_FRACTION = 0.25
_PREFETCH_SECONDS = 2.0


@dataclass
class _Offer:
    """A study's steps. `indices` lists those that are not admitted yet."""

    driver: StudyDriver
    steps: Steps
    indices: IntArray


@dataclass(frozen=True)
class _Admitted:
    driver: StudyDriver
    indices: IntArray
    log_costs: FloatArray
    sites: BoolArray


class Admission:
    """Start-time fair queueing (Goyal et al., 1996) over the predicted slot time.

    Attributes:
        awaited_sites: By study, the sites without which its releases would be too noisy.
    """

    def __init__(self, context: SchedulerContext, progress: Progress, drivers: StudyDrivers):
        self._context = context
        self._progress = progress
        self._drivers = drivers
        self.window = InFlightWindow(context.config, context.state.release_count)
        self.awaited_sites: dict[int, IntArray] = {}
        self._virtual_times: dict[int, float] = {}
        self._virtual_time = 0.0
        # New settings on the links would delay the rounds that inherited evaluations need.
        self._has_had_round = not len(context.state.trials)

    def open_evaluations(self, assigner: Assigner, seconds: float, now: float) -> None:
        """Open what the window admits in an interval of `seconds`, and the sites have time for."""
        context, progress, trials = self._context, self._progress, self._context.state.trials
        offers = self._collect_offers(assigner, now)
        studies = [each.driver.study for each in offers]
        deadlines = [each.compute_deadline_seconds(each.added_epochs)[0] for each in studies]
        burst_seconds = min(seconds, 2 * context.admission_interval)
        free_count = min(
            self.window.count_free(
                trials.deadline - trials.opened_time, min(deadlines, default=0), burst_seconds
            ),
            MAX_OPEN_EVALUATIONS - len(trials) - len(context.state.waiting),
        )
        admitted = self._admit_offers(assigner, offers, free_count)
        is_full = sum(len(each.indices) for each in admitted) >= self.window.rate * burst_seconds
        self.window.record_interval(
            context.state.release_count, context.congestion, is_full, seconds
        )
        by_driver: dict[StudyDriver, list[_Admitted]] = {}
        for each in admitted:
            by_driver.setdefault(each.driver, []).append(each)
        selections = [
            (driver, np.concatenate([each.indices for each in batches]))
            for driver, batches in by_driver.items()
        ]
        opened_ids = self._drivers.open_steps(selections, now)
        for batches, all_ids in zip(by_driver.values(), opened_ids, strict=True):
            ends = np.cumsum([len(each.indices) for each in batches])
            for each, ids in zip(batches, np.split(all_ids, ends[:-1]), strict=True):
                progress.log_cost[trials.find_rows(ids)] = each.log_costs
                assigner.assign_sites(ids, each.sites)

    def _collect_offers(self, assigner: Assigner, now: float) -> list[_Offer]:
        context, drivers = self._context, self._drivers.list_drivers(now)
        # An idle study saves up no slot time.
        self._virtual_times = {
            each.study.index: max(self._virtual_times.get(each.study.index, 0), self._virtual_time)
            for each in drivers
        }
        responding, offers, self.awaited_sites = context.sites.select_responding(), [], {}
        self._has_had_round = self._has_had_round or context.engine.get_next_round() is not None
        for driver in drivers if self._has_had_round and not context.engine.is_stalled else []:
            if not len(steps := driver.get_steps(now)):
                continue
            eligible = assigner.select_eligible(driver.study)
            if (eligible & responding).sum() >= context.state.roster.minimum_cohort_size:
                may_open = (steps.trials != NEW_TRIAL) | self._has_useful_cohort(
                    driver.study, eligible
                )
                offers.append(_Offer(driver, steps, np.flatnonzero(may_open)))
        return offers

    def _has_useful_cohort(self, study: Study, eligible: BoolArray) -> bool:
        groups, config = self._context.groups[study.terms.dataset], self._context.config
        dataset, size, noise = groups.dataset, groups.minimum_size, study.terms.total_noise[0]
        is_serving = ~self._progress.select_decliners(study.index)
        missing = np.flatnonzero(dataset.active_mask & is_serving & ~eligible)
        if not len(missing) or groups.count_whole(eligible) >= np.minimum(
            size, groups.count_whole(is_serving)
        ):
            return True
        balances = self._context.get_balances(dataset.name)
        ratio = estimate_noise_ratio(dataset, eligible, size, noise, balances)
        if ratio > config.max_split_noise_ratio and ratio * noise / size > config.max_split_noise:
            self.awaited_sites[study.index] = missing
        return study.index not in self.awaited_sites

    def _admit_offers(
        self, assigner: Assigner, offers: list[_Offer], count: int
    ) -> list[_Admitted]:
        """A study that waits for slots keeps those with more slot time off its sites."""
        times, admitted = self._virtual_times, []
        demand = sum(len(offer.indices) for offer in offers)
        size = math.ceil(_BATCH_SLOT_FRACTION * self._count_slots())
        if offers:
            self._virtual_time = min(times[offer.driver.study.index] for offer in offers)
        while (offers := [each for each in offers if len(each.indices)]) and count > 0:
            offer = min(offers, key=lambda each: times[each.driver.study.index])
            if batch := self._admit_next_batch(assigner, offer, min(size, count), demand):
                admitted.append(batch)
                count -= len(batch.indices)
                offer.indices = np.setdiff1d(offer.indices, batch.indices, assume_unique=True)
            elif offer.steps.is_confirmation[offer.indices].all():
                # The assigner reserves just the slow groups that it waits for.
                offers = [each for each in offers if each is not offer]
            else:
                sites = offer.driver.study.dataset.active_mask
                offers = [
                    each for each in offers if not each.driver.study.dataset.active_mask @ sites
                ]
        return admitted

    def _admit_next_batch(
        self, assigner: Assigner, offer: _Offer, size: int, demand: int
    ) -> _Admitted | None:
        """Admit the best kind of steps that fits. A long deadline can fit where a short cannot."""
        context, progress, study = self._context, self._progress, offer.driver.study
        kinds = 3 * offer.steps.rungs + offer.steps.is_complete + offer.steps.is_confirmation
        for kind in dict.fromkeys(kinds[offer.indices].tolist()):
            indices = offer.indices[kinds[offer.indices] == kind][:size]
            steps = offer.steps[indices]
            rows = offer.driver.get_waiting_rows(steps)
            has_checkpoint = np.zeros((len(rows), context.state.roster.site_count), np.bool_)
            bitmaps = context.state.waiting.checkpoint_sites[rows[rows >= 0]]
            has_checkpoint[rows >= 0] = context.unpack_sites(bitmaps)
            log_costs = progress.timing.costs[study.index].predict_costs(steps.trials, steps.codes)
            epochs = progress.count_epochs(study.index, steps.rungs, has_checkpoint)
            added_epochs = study.count_epochs(steps.rungs, steps.is_confirmation)
            batch = Batch(
                study,
                progress.timing.predict_seconds(study.index, log_costs, epochs),
                float(study.compute_deadline_seconds(added_epochs)[0]),
                bool(steps.is_complete[0]),
                bool(steps.is_confirmation[0]),
            )
            if (sites := assigner.admit_batch(batch, demand)) is not None:
                slot_seconds = float(batch.seconds.sum(axis=0) @ sites) / len(sites)
                self._virtual_times[study.index] += slot_seconds / study.spec.priority
                return _Admitted(offer.driver, indices, log_costs, sites)
        return None

    def _count_slots(self) -> float:
        """Return the slots of the median connected site, up to the steps that can open soon."""
        counts = np.sort(self._progress.slot_counts[self._context.sites.is_synchronized])
        return min(
            float(counts[len(counts) // 2]) if len(counts) else 0,
            _PREFETCH_SECONDS * self.window.rate,
        )

    def drive_studies(self, now: float) -> None:
        """Let each study prepare its share of the steps that can open soon. More would go stale."""
        roster, trials = self._context.state.roster, self._context.state.trials
        planned = np.unique(trials.study_indices[trials.round_id != 0], return_counts=True)
        planned_counts = dict(zip(planned[0].tolist(), planned[1].tolist(), strict=True))
        demands = {
            driver: driver.count_demand(now, planned_counts.get(driver.study.index, 0))
            for driver in self._drivers.list_drivers(now)
        }
        total_count = self._count_slots() * roster.active_count / roster.minimum_cohort_size
        total_count = min(total_count, _PREFETCH_SECONDS * self.window.rate)
        priority_sum = sum(each.study.spec.priority for each, count in demands.items() if count)
        for driver, demand in demands.items():
            study = driver.study
            share = math.ceil(total_count * study.spec.priority / (priority_sum or 1))
            driver.drive(min(demand, share), self._progress.get_study_declines(study.index), now)
