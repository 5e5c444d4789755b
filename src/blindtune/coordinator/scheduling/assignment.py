"""Offers evaluations while the sites' queues are short, and revises the open assignments."""

from dataclasses import replace

import numpy as np

from blindtune.coordinator.scheduling.cohorts import MAX_FREE_RETRY_COUNT, count_free_retries
from blindtune.coordinator.scheduling.confirmations import (
    choose_confirming_sites,
    is_superseded,
    select_measured_sites,
)
from blindtune.coordinator.scheduling.context import SchedulerContext
from blindtune.coordinator.scheduling.forecast import Backlog, QueueForecast
from blindtune.coordinator.scheduling.groups import Groups
from blindtune.coordinator.scheduling.progress import ENDED, READY, Progress
from blindtune.coordinator.scheduling.site_choice import (
    Candidates,
    Choice,
    Kind,
    choose_needed_sites,
    choose_search_sites,
    compute_group_value,
)
from blindtune.coordinator.scheduling.slots import SiteSlots
from blindtune.coordinator.state.study import Study
from blindtune.protocol import records
from blindtune.protocol.bitmaps import encode_bitmap, pack_rows
from blindtune.protocol.plan_values import compute_usual_weights
from blindtune.protocol.trial_table import get_rungs, get_trial_ids
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.search.advice import Steps

# Queues may delay an offer by this many times the duration of the typical training in them.
_QUEUE_DEPTH = 1.0
# Queues of short trainings must last until a report has led to a step and to the next offer.
_MIN_QUEUE_ROUND_TRIPS = 4
# A busy group trains a complete first rung if it is worth the delay, up to this many trainings.
_MAX_COMPLETE_DELAY_COUNT = 2
# An assignment is revised when a site leaves or returns, and after this fraction of its training.
_REVISION_FRACTION = 0.1
# This bounds the time of a step.
_MAX_REVISION_COUNT = 128


def _choose_sites(groups: Groups, candidates: Candidates) -> Choice:
    choose = choose_confirming_sites if candidates.kind == Kind.ALL_SITES else choose_search_sites
    return choose(groups, candidates)


def _has_idle_cohort(groups: Groups, candidates: Candidates, waits: FloatArray) -> bool:
    is_idle = np.isfinite(candidates.times) & (waits == 0)
    return bool(groups.count_whole(is_idle) >= groups.minimum_size)


class Assigner:
    """Makes the assignments of one step, each on the queues that the earlier ones leave.

    Attributes:
        needs_absent_sites: The queues refused some steps, and would not with the absent sites.
    """

    def __init__(
        self, context: SchedulerContext, progress: Progress, slots: SiteSlots, now: float
    ) -> None:
        self._context, self._progress, self._slots, self._now = context, progress, slots, now
        self._assignments: dict[bytes, list[IntArray]] = {}
        self._unmeasured_sites: dict[int, BoolArray] = {}
        self._full_site_sets: set[bytes] = set()
        # Per site, the seconds until a study without room could start a training there.
        self._claim_seconds = np.full(len(slots.has_limit), np.inf)
        # Sites that get no optional work, because a confirmation waits for room there.
        self._is_reserved = np.zeros_like(slots.has_limit)
        self.needs_absent_sites = False
        self.has_queues = bool(slots.has_limit.any())
        if not self.has_queues:
            return
        evaluations, waiting = context.state.evaluations, context.state.waiting
        slots.times.retain_trials(
            get_trial_ids(np.append(evaluations.evaluation_ids, waiting.evaluation_ids))
        )
        self._absence_seconds = now - context.sites.last_message_times
        is_short, self._lacks_sites = self._select_short()
        has_queue = (evaluations.assigned & pack_rows(slots.has_limit)).any(axis=1)
        is_confirming = evaluations.is_confirmation & evaluations.is_complete
        rows = np.flatnonzero(has_queue | is_short | is_confirming)
        self._forecast = forecast = QueueForecast(context, progress, slots, rows, now)
        self._backlog = forecast.sum_backlog(slice(None))
        self._has_queued_confirmation = forecast.is_queued[is_confirming[forecast.rows]].any(axis=0)
        # The second moment over the first is the duration of the typical queued second's training.
        counts = (forecast.is_queued | forecast.is_running).sum(axis=1)
        seconds = forecast.durations.mean(axis=1)
        self._moments = np.array([counts @ seconds, counts @ seconds**2])

    def _select_short(self) -> tuple[BoolArray, BoolArray]:
        """Return which open evaluations cannot count on K sites in whole groups, and on any K."""
        context, progress = self._context, self._progress
        evaluations = context.state.evaluations
        is_short, lacks_sites = np.zeros((2, len(evaluations)), np.bool_)
        for groups, rows in context.split_by_dataset(np.flatnonzero(evaluations.round_id == 0)):
            sites = context.unpack_sites(evaluations.assigned[rows]) & context.sites.is_responding
            sites &= progress.get_statuses(rows) & (ENDED & ~READY) == 0
            is_short[rows] = groups.count_whole(sites) < groups.minimum_size
            lacks_sites[rows] = sites.sum(axis=1) < groups.minimum_size
        return is_short, lacks_sites

    def _select_serving(self, study: Study) -> BoolArray:
        is_serving = self._progress.get_study_declines(study.index) == 0
        return np.asarray(study.dataset.active_mask & is_serving)

    def select_eligible(self, study: Study) -> BoolArray:
        """Return the responding sites that have not declined `study`."""
        return np.asarray(self._select_serving(study) & self._context.sites.is_responding)

    def _select_absent(self, study: Study) -> BoolArray:
        sites = self._context.sites
        return np.asarray(self._select_serving(study) & ~(sites.is_responding | sites.is_excluded))

    def select_unqueued(self, study: Study) -> BoolArray:
        """An offer costs nothing at a site without a queue. One that declined may accept later."""
        has_declined = self._progress.get_study_declines(study.index) > 0
        return np.asarray((~self._slots.has_limit | has_declined) & study.dataset.active_mask)

    def _select_unmeasured(self, study: Study, candidates: Candidates, rung: int) -> BoolArray:
        """Return the groups that a complete first rung awaits, because no release has had them.

        A deadline without time for retries has none for their queues either (P4).
        """
        if candidates.kind != Kind.COMPLETE or rung or candidates.needs_margin:
            return np.zeros_like(self._is_reserved)
        if study.index not in self._unmeasured_sites:
            bitmap = np.bitwise_or.reduce(study.trials.cohorts[:, 0], axis=0)
            groups = self._context.serving.groups[study.terms.dataset]
            sites = groups.select_with_mates(~self._context.unpack_sites(bitmap))
            self._unmeasured_sites[study.index] = sites
        return self._unmeasured_sites[study.index]

    def _create_candidates(
        self,
        study: Study,
        kind: Kind,
        rung: int,
        codes: FloatArray,
        durations: FloatArray,
        waits: FloatArray,
        deadline: float,
    ) -> Candidates:
        """Return the candidates of a new offer, whose deadline lasts `deadline` seconds."""
        weights = np.ones(len(waits))
        if kind == Kind.COMPLETE and study.terms.site_weights:
            weights = compute_usual_weights(study.terms, study.dataset)
            weights = weights / weights.mean(where=study.dataset.active_mask)
        groups, is_spare = self._context.serving.groups[study.terms.dataset], waits == 0
        if kind == Kind.COMPLETE and not rung:
            count = min(compute_group_value(groups), _MAX_COMPLETE_DELAY_COUNT)
            is_spare |= waits + durations <= (1 + count) * durations.mean()
        return Candidates(
            kind=kind,
            times=np.where(self.select_eligible(study), waits + durations, np.inf),
            absent_times=np.where(
                self._select_absent(study), self._absence_seconds + durations, np.inf
            ),
            absence_seconds=self._absence_seconds,
            has_ended=np.zeros(len(waits), np.bool_),
            is_overdue=np.zeros(len(waits), np.bool_),
            durations=durations,
            probabilities=np.full(len(waits), 1 - self._slots.dropout_probability),
            weights=weights,
            is_assigned=np.zeros(len(waits), np.bool_),
            is_spare=is_spare,
            can_split=self._context.serving.select_splittable(study.terms.dataset),
            needs_margin=bool(count_free_retries(self._context, deadline) < MAX_FREE_RETRY_COUNT),
            deadline_seconds=deadline,
            search_seconds=study.progress.get_running_seconds(self._now),
            is_measured=kind == Kind.ALL_SITES and select_measured_sites(study, groups, codes),
        )

    def is_full(self, study: Study) -> bool:
        """A study must not overtake an earlier one that the same sites had no room for."""
        return self.select_eligible(study).tobytes() in self._full_site_sets

    def choose_sites(
        self, study: Study, steps: Steps, durations: FloatArray, demand: int, is_last: bool
    ) -> BoolArray | None:
        """Return the sites for `steps` of one kind, or None if their queues are too long.

        For a partial evaluation, only free slots for the whole `demand` of evaluations are spare.
        A confirmation waits for room at a slow site. Only if it `is_last`, K sites are idle and its
        study would stall, it opens, if necessary without that site.
        """
        groups, forecast = self._context.serving.groups[study.terms.dataset], self._forecast
        epochs = study.count_epochs(steps.rungs, steps.is_confirmation)
        deadline = float(study.compute_deadline_seconds(epochs)[0])
        kind = Kind.from_flags(steps.is_complete[0], steps.is_confirmation[0])
        waits = forecast.predict_waits(self._backlog)
        rung = steps.rungs[0]
        candidates = self._create_candidates(
            study, kind, rung, steps.codes, durations, waits, deadline
        )
        is_claimed = self._claim_seconds < np.where(waits == 0, durations, np.inf)
        if is_claimed.any():
            times = np.where(is_claimed, np.inf, candidates.times)
            if groups.count_whole(np.isfinite(times)) < groups.minimum_size:
                return None
            if kind == Kind.PARTIAL:
                candidates = replace(candidates, times=times)
        is_spare = candidates.is_spare | self._select_unmeasured(study, candidates, rung)
        if kind == Kind.PARTIAL:
            is_spare = forecast.count_free_slots(self._backlog) >= demand
        is_spare = is_spare & ~self._is_reserved & ~is_claimed
        choice = _choose_sites(groups, replace(candidates, is_spare=is_spare))
        if not self._has_room(groups, candidates, waits, choice):
            self._full_site_sets.add((sites := self.select_eligible(study)).tobytes())
            is_queue = sites & self._slots.has_limit
            seconds = choice.needed_seconds - durations[is_queue]
            self._claim_seconds[is_queue] = np.minimum(self._claim_seconds[is_queue], seconds)
            is_absent = study.dataset.active_mask & ~self._context.sites.is_responding
            if is_absent.any():
                times = np.where(is_absent, waits + durations, candidates.times)
                candidates = replace(candidates, times=times)
                choice = choose_needed_sites(groups, candidates)
                self.needs_absent_sites |= self._has_room(groups, candidates, waits, choice)
            return None
        if not choice.overbooked_sites.any():
            return choice.sites
        has_trials = study.progress.started_count < study.spec.trial_count
        would_stall = has_trials or not study.progress.open_count
        if not (is_last and would_stall and _has_idle_cohort(groups, candidates, waits)):
            self._is_reserved |= choice.overbooked_sites
            return None
        # With less slack than a new offer needs, a site may still meet the deadline.
        is_assigned = choice.sites | choice.overbooked_sites
        return _choose_sites(groups, replace(candidates, is_assigned=is_assigned)).sites

    def _has_room(
        self, groups: Groups, candidates: Candidates, waits: FloatArray, choice: Choice
    ) -> bool:
        """Return whether K sites are idle, or else the queues delay `choice` only a little."""
        if _has_idle_cohort(groups, candidates, waits):
            return True
        unqueued = choose_needed_sites(groups, replace(candidates, times=candidates.times - waits))
        max_delay = _QUEUE_DEPTH * self._moments[1] / (self._moments[0] or 1)
        max_delay = max(
            max_delay, _MIN_QUEUE_ROUND_TRIPS * self._context.sites.barriers.base_round_trip
        )
        return bool(choice.needed_seconds <= unqueued.needed_seconds + max_delay)

    def add_load(self, sites: BoolArray, durations: FloatArray) -> None:
        """Append trainings with `durations`, of shape (evaluations, sites), to `sites`' queues."""
        counts, seconds = sites * len(durations), durations.mean(axis=1)
        self._backlog = self._backlog.add_trainings(counts, durations.mean(axis=0))
        self._moments += sites.sum() * np.array([seconds.sum(), seconds @ seconds])

    def revise_assignments(self) -> None:
        """Choose again for the open evaluations, so that each site's queue follows its reports."""
        progress = self._progress
        has_loss = progress.lost_count > progress.revised_lost_count
        progress.revised_lost_count[:] = progress.lost_count
        if not self.has_queues:
            progress.awaits_absent_sites[:] = False
            self._assign_all_sites()
            return
        forecast, positions = self._forecast, self._find_revised_positions(has_loss)
        progress.revised_time[forecast.rows[positions]] = self._now
        backlog, start = forecast.sum_backlog(slice(0)), 0
        for position in positions.tolist():
            if start < position:
                backlog = Backlog(*np.add(backlog, forecast.sum_backlog(slice(start, position))))
            is_queued, start = self._revise_assignment(position, backlog), position + 1
            is_queued &= forecast.is_backlog[position]
            backlog = backlog.add_trainings(is_queued, forecast.durations[position])
        self._backlog = Backlog(*np.add(backlog, forecast.sum_backlog(slice(start, None))))

    def _find_revised_positions(self, has_loss: BoolArray) -> IntArray:
        """Return the positions in the forecast that are due, and note which need a margin."""
        context, progress, forecast = self._context, self._progress, self._forecast
        evaluations, rows = context.state.evaluations, forecast.rows
        # Some ready site may never submit.
        retry_seconds = MAX_FREE_RETRY_COUNT * context.sites.barriers.retry_seconds
        is_settled = ~(forecast.is_queued | forecast.is_running).any(axis=1)
        is_settled &= progress.ready_count[rows] > 0
        settled_times = np.where(
            is_settled, progress.settled_time[rows].clip(max=self._now), np.inf
        )
        progress.settled_time[rows] = settled_times
        is_stuck = self._now > settled_times + retry_seconds
        is_stuck |= evaluations.plan_count[rows] >= MAX_FREE_RETRY_COUNT
        is_stuck &= ~progress.needs_margin[rows]
        # One in a round is revised when that aborts, and the closing rule awaits the revision.
        is_planned = evaluations.round_id[rows] != 0
        progress.revised_lost_count[rows[is_stuck & is_planned]] = -1
        progress.needs_margin[rows] |= is_stuck & ~is_planned
        is_urgent = (self._lacks_sites | has_loss)[rows] | is_stuck
        is_urgent |= np.isfinite(evaluations.deadline_time[rows]) & ~progress.is_deadline_sent[rows]
        if (progress.revised_sites != context.sites.is_responding).any():
            progress.revised_sites[:], progress.revised_time[:] = (
                context.sites.is_responding,
                -np.inf,
            )
        intervals = _REVISION_FRACTION * forecast.durations.mean(axis=1)
        is_due = is_urgent | (self._now >= progress.revised_time[rows] + intervals)
        positions = np.flatnonzero(is_due & ~is_planned)
        order = np.argsort(~is_urgent[positions], kind="stable")
        return np.sort(positions[order[:_MAX_REVISION_COUNT]])

    def _assign_all_sites(self) -> None:
        """Complete the assignments of a leader that had queues, or logged only the offer."""
        context, evaluations = self._context, self._context.state.evaluations
        is_partial = (evaluations.assigned != pack_rows(context.state.roster.active_mask)).any(1)
        rows = np.flatnonzero((evaluations.round_id == 0) & is_partial)
        for groups, own_rows in context.split_by_dataset(rows):
            sites = groups.dataset.active_mask
            is_partial = (evaluations.assigned[own_rows] != pack_rows(sites)).any(axis=1)
            self.assign_sites(evaluations.evaluation_ids[own_rows[is_partial]], sites)

    def _revise_assignment(self, position: int, backlog: Backlog) -> BoolArray:
        """Return the sites whose queues hold the evaluation afterwards."""
        context, forecast, now = self._context, self._forecast, self._now
        evaluations, row, sites = context.state.evaluations, forecast.rows[position], context.sites
        study = context.state.studies[evaluations.study_indices[row]]
        groups, status = context.serving.groups[study.terms.dataset], forecast.statuses[position]
        assigned = context.unpack_sites(evaluations.assigned[row])
        is_ready, is_running = status & READY > 0, forecast.is_running[position]
        kind = Kind.from_flags(evaluations.is_complete[row], evaluations.is_confirmation[row])
        if kind == Kind.ALL_SITES and is_superseded(study, evaluations.trial_number[row]):
            kind = Kind.PARTIAL
        age, rung = now - evaluations.opened_time[row], get_rungs(evaluations.evaluation_ids)[row]
        candidates = self._create_candidates(
            study,
            kind,
            rung,
            study.trials.codes[[evaluations.trial_number[row]]],
            forecast.durations[position],
            forecast.predict_waits(backlog),
            self._progress.deadline_seconds[row],
        )
        remaining_seconds = evaluations.deadline_time[row] - now
        # Near the deadline, a replacement cannot wait for a silent site's reconnection. A
        # confirmation decides whether to await the site while the closing rule still expects it.
        may_wait = remaining_seconds > context.closing_seconds and kind != Kind.ALL_SITES
        is_awaited = sites.is_expected & may_wait
        has_begun = (is_ready | is_running) & (sites.is_responding | is_awaited)
        times = np.where(status & ENDED, np.inf, candidates.times)
        times[has_begun] = forecast.remaining_seconds[position, has_begun]
        trained_seconds = is_running * np.minimum(candidates.durations, self._absence_seconds)
        absent_times = candidates.absent_times - trained_seconds - is_ready * candidates.durations
        absent_times[status & (ENDED & ~READY) > 0] = np.inf
        is_spare = assigned & (candidates.is_spare | has_begun)
        if kind == Kind.ALL_SITES:
            is_spare &= ~(is_running & candidates.fits_deadline & self._has_queued_confirmation)
        candidates = replace(
            candidates,
            times=times,
            absent_times=absent_times,
            has_ended=status & ENDED > 0,
            is_overdue=forecast.is_overdue[position],
            probabilities=np.where(is_ready, 1, candidates.probabilities),
            is_assigned=assigned,
            is_spare=is_spare | self._select_unmeasured(study, candidates, rung),
            needs_margin=candidates.needs_margin or self._progress.needs_margin[row],
            search_seconds=candidates.search_seconds - age,
            age=age,
            remaining_seconds=remaining_seconds,
        )
        choice = _choose_sites(groups, candidates)
        self._progress.awaits_absent_sites[row] = choice.awaits_absent_sites
        chosen = choice.sites | self.select_unqueued(study)
        if kind == Kind.COMPLETE and not rung:
            chosen |= self._probe_sites(row, candidates, choice, backlog)
        # The leader cannot know what a site that has not reported is training.
        is_kept = (status & ENDED > 0) | ~(self._slots.has_reported & sites.is_responding)
        # A prediction adds sites. Only K results show that a running training is not needed (P4).
        if choice.needed_seconds or np.count_nonzero(choice.sites & is_ready) < groups.minimum_size:
            is_kept |= is_running
        chosen |= assigned & is_kept
        is_queued: BoolArray = chosen & ~is_running & (status & ENDED == 0)
        # Sites order their queues by the deadlines, which they learn only from an assignment.
        has_deadline, is_sent = remaining_seconds < np.inf, self._progress.is_deadline_sent
        if (chosen != assigned).any() or (has_deadline and is_queued.any() and not is_sent[row]):
            self.assign_sites(evaluations.evaluation_ids[row : row + 1], chosen)
        is_sent[row] = has_deadline
        return is_queued

    def _probe_sites(
        self, row: int, candidates: Candidates, choice: Choice, backlog: Backlog
    ) -> BoolArray:
        """Return the sites that train a first rung unawaited, although they seem too slow for it.

        Only a training can correct that prediction, which would otherwise exclude them for good.
        """
        progress, now = self._progress, self._now
        is_excluded = np.isfinite(candidates.times) & ~candidates.fits_deadline & ~choice.sites
        if not is_excluded.any():
            return is_excluded
        is_idle = (self._slots.count_running() + backlog.counts == 0) & (choice.needed_seconds > 0)
        is_added = is_excluded & is_idle & ~candidates.is_assigned
        progress.exempt_sites(is_added, np.array([row]), now)
        for site_index in np.flatnonzero(is_added).tolist():
            self._slots.times.expire_factor(site_index)
        is_probed = is_added | (candidates.is_assigned & (now < progress.exempt_times))
        return np.asarray(is_excluded & is_probed)

    def assign_sites(self, evaluation_ids: IntArray, sites: BoolArray) -> None:
        """Note an assignment for `log_assignments`."""
        if len(evaluation_ids):
            self._assignments.setdefault(encode_bitmap(sites), []).append(evaluation_ids)

    def log_assignments(self) -> None:
        """Log one record for each distinct set of sites."""
        for sites, parts in self._assignments.items():
            event = records.EvaluationsAssigned(np.sort(np.concatenate(parts)), sites)
            self._context.outbox.log_event(event, self._now)
