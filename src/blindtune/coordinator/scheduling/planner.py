"""Decides when to plan rounds, and turns the evaluations that close into plans."""

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.rounds.engine import PreparedRound
from blindtune.coordinator.scheduling.closing import ClosingRule
from blindtune.coordinator.scheduling.cohorts import DueCohorts, choose_cohorts
from blindtune.coordinator.scheduling.comparisons import select_paired
from blindtune.coordinator.scheduling.context import SCAN_SECONDS, SchedulerContext
from blindtune.coordinator.scheduling.groups import Groups
from blindtune.coordinator.scheduling.packing import classify_cohorts, pack_rounds
from blindtune.coordinator.scheduling.progress import READY, Progress
from blindtune.coordinator.scheduling.window import Capacity
from blindtune.protocol import plan_builder
from blindtune.protocol.bitmaps import pack_rows
from blindtune.schema.arrays import BoolArray, IntArray

# With this many expected dropouts per round, a first attempt or some free retry often has none.
_MAX_REPEATED_LOSS_COUNT, _MAX_FREE_LOSS_COUNT = 0.3, 3.0
# Beyond a burst of this many intervals, rounds take at most half of a link's time. Retries could
# otherwise use each round as soon as it is prepared, and leave none for the other evaluations.
_RATE_BURST_INTERVAL_COUNT = 2


class RoundPlanner:
    """Plans each dataset's rounds once per interval, while the sites keep up with the last ones."""

    def __init__(self, context: SchedulerContext, progress: Progress, capacity: Capacity) -> None:
        self._context, self._progress, self._capacity = context, progress, capacity
        self.closing = ClosingRule(context, progress)
        self.attempt_time = self.next_plan_time = self._retry_time = -np.inf
        # When the links have sent the last plans, and when they would have at half of their rate.
        self._sent_time = self._paced_time = -np.inf
        self._needed_sites = context.sites.is_needed
        self.lacks_round = len(context.state.evaluations) > 0

    def plan_rounds(self, now: float) -> bool:
        """Start the rounds that are due. Return whether there were any."""
        context, evaluations = self._context, self._context.state.evaluations
        barriers = context.sites.barriers
        # A plan would only wait behind the unanswered requests, while its cohorts go stale.
        if now < self._compute_plan_time() or barriers.is_congested(now):
            return False
        if context.sites.is_joining(now):
            return False
        self.attempt_time, self.next_plan_time = now, now + SCAN_SECONDS
        # Congestion can pass at any time, so only the shortest round trip rules an attempt out.
        # The bytes of a large roster take time too, and a hopeless attempt delays the others.
        margin = min(context.min_round_interval - SCAN_SECONDS, 3 * SCAN_SECONDS)
        has_time = evaluations.deadline_time > now + 2 * barriers.base_round_trip + margin
        has_sites = self._progress.ready_count >= context.state.roster.minimum_cohort_size
        is_open = (evaluations.round_id == 0) & np.isfinite(evaluations.deadline_time)
        datasets = context.split_by_dataset(np.flatnonzero(has_sites & has_time & is_open))
        datasets.sort(key=lambda pair: evaluations.deadline_time[pair[1]].min())
        self._needed_sites = np.zeros_like(self._needed_sites)
        round_count = sum(self._plan_dataset(groups, rows, now) for groups, rows in datasets)
        context.sites.is_needed = self._needed_sites
        if round_count:
            self._schedule_next_plan(round_count, now)
        return round_count > 0

    def _schedule_next_plan(self, round_count: int, now: float) -> None:
        round_interval = self._context.round_interval
        link_seconds = round_count * round_interval / 4
        self._paced_time = max(self._paced_time, now) + 2 * link_seconds
        burst_seconds = _RATE_BURST_INTERVAL_COUNT * round_interval
        self._sent_time = now + link_seconds
        self._retry_time = max(self._sent_time, self._paced_time - burst_seconds)
        seconds = max(round_interval, 2 * link_seconds, self._context.sites.barriers.round_trip / 2)
        self.next_plan_time = max(self._retry_time, now if self.lacks_round else now + seconds)

    def _compute_plan_time(self) -> float:
        """The interval yields to a deadline that it would leave no time for a retry (P4)."""
        state, seconds = self._context.state, self._context.sites.barriers.retry_seconds
        if self.next_plan_time - self._sent_time < seconds / 2:
            return self.next_plan_time
        is_ready = self._progress.ready_count >= state.roster.minimum_cohort_size
        is_ready &= state.evaluations.round_id == 0
        deadline_time = float(state.evaluations.deadline_time[is_ready].min(initial=np.inf))
        return min(self.next_plan_time, max(deadline_time - 2 * seconds, self._sent_time))

    def expedite_retry(self) -> None:
        """Plan the evaluations of an aborted round once the links have sent the last plans."""
        self.next_plan_time = self._retry_time

    def _plan_dataset(self, groups: Groups, rows: IntArray, now: float) -> int:
        context, engine, sites = self._context, self._context.engine, self._context.sites
        prepared, opened_times = (
            engine.get_next_round(),
            context.state.evaluations.opened_time[rows],
        )
        self.lacks_round = prepared is None
        if not prepared or opened_times.max() >= prepared.opened_before:
            engine.request_rounds(1, now)
        prompt = sites.is_prompt & (prepared.participants if prepared else True)
        self._record_needed_sites(groups, rows[self.closing.select_closing(rows, now)], prompt)
        if not prepared or not len(rows := rows[opened_times < prepared.opened_before]):
            return 0
        usable = prepared.participants & sites.is_responding & groups.dataset.active_mask
        if (sites.is_responding > prepared.participants).any():
            engine.request_rounds(1, now)
        # A restarted or cut site never gets this round's shares, so it cannot replace a dropout.
        restarted_indices = list(context.state.rounds[prepared.round_id].restarted_indices)
        lacks_site = (sites.is_synchronized & ~sites.is_flapping)[restarted_indices].any()
        lacks_site |= (sites.may_be_cut > prepared.participants).any()
        if lacks_site and usable.sum() <= groups.assignment_size:
            rows = rows[self.closing.select_closing(rows, now)]
        if not len(rows := rows[self.closing.select_due(groups, rows, usable, now)]):
            return 0
        is_closing = self.closing.select_closing(rows, now)
        due = choose_cohorts(context, self._progress, groups, rows, usable, is_closing, now)
        positions = np.flatnonzero(self._select_planned(groups, due, now))
        positions = positions[select_paired(context.state, rows[positions]) | is_closing[positions]]
        rounds = pack_rounds(due, positions)
        for count, positions in enumerate(rounds):
            prepared = engine.get_next_round()
            if not prepared or not self._start_round(groups, prepared, due, positions, now):
                engine.request_rounds(len(rounds) - count, now)
                self.lacks_round = prepared is None
                return count
        return len(rounds)

    def _record_needed_sites(self, groups: Groups, rows: IntArray, prompt: BoolArray) -> None:
        """Note the ready sites of the closing `rows` that have K of them, but too few `prompt`.

        A slow site stays needed while some round has it, or the next preparations would omit it.
        """
        ready = (self._progress.get_statuses(rows) & READY > 0) & self._context.sites.is_responding
        is_short = (ready & prompt).sum(axis=1) < groups.minimum_size
        is_short &= ready.sum(axis=1) >= groups.minimum_size
        self._needed_sites |= ready[is_short].any(axis=0)

    def _select_planned(self, groups: Groups, due: DueCohorts, now: float) -> BoolArray:
        """Extra rounds are costly, so a first attempt that needs one is batched for a fixed time.

        Meanwhile its cohort usually becomes safe: above all after a failover or an outage, when
        the first K sites have reported again and the others are about to.
        """
        context, progress, rows = self._context, self._progress, due.rows
        evaluations, has_cohort = context.state.evaluations, due.sizes >= groups.minimum_size
        due_times = np.where(has_cohort, np.minimum(progress.due_time[rows], now), np.inf)
        progress.due_time[rows] = due_times
        expected = evaluations.assigned[rows] & pack_rows(context.sites.is_expected)
        possible_counts = np.bitwise_count(expected).sum(axis=1) - progress.lost_count[rows]
        is_batched = ~due.is_safe & ((possible_counts > due.sites.sum(axis=1)) | due.is_safe.any())
        round_trip = context.sites.barriers.base_round_trip
        seconds = np.where(due.is_urgent, 1, 2) * round_trip + context.min_round_interval
        remaining = due.remaining_seconds - context.round_interval  # At the next plan.
        has_waited = (now >= due_times + seconds) | (remaining < 3 * seconds)
        return np.asarray(has_cohort & (~is_batched | (has_waited & is_batched & has_cohort).any()))

    def _start_round(
        self,
        groups: Groups,
        prepared: PreparedRound,
        due: DueCohorts,
        positions: IntArray,
        now: float,
    ) -> bool:
        """Return False if the round's participants give no evaluation its cohort."""
        context, dataset, size = self._context, groups.dataset, groups.minimum_size
        evaluations, balances = (
            context.state.evaluations,
            context.serving.get_balances(dataset.name),
        )
        sites = due.sites[positions] & prepared.participants
        splits_groups, sizes = due.splits_groups[positions[0]], due.sizes[positions]
        # A cohort of whole groups gets no split members for a site that this round lacks.
        sizes *= sizes > groups.count_whole(due.sites[positions])
        members = sites & balances.can_split
        if not splits_groups:
            members = groups.select_whole(sites) | (members & (sizes > 0)[:, None])
        is_planned = members.sum(axis=1) >= size
        if not is_planned.any():
            return False
        sites, positions = sites[is_planned], positions[is_planned]
        rows = due.rows[positions]
        if splits_groups:
            cohorts = plan_builder.split_all_groups(dataset, sites, balances)
        else:
            cohorts = plan_builder.add_split_members(dataset, sites, sizes[is_planned], balances)
        if (is_confirmation := evaluations.is_confirmation[rows]).any():
            optional = sites & is_confirmation[:, None]
            cohorts = plan_builder.add_optional_members(dataset, cohorts, optional, balances)
        # A confirmation is repeated rather than released without a late site, if that can succeed.
        loss_count = context.engine.dropout_probability * dataset.active_count
        is_repeated = (
            due.is_first_attempt & ~due.is_urgent & (loss_count < _MAX_REPEATED_LOSS_COUNT)
        )
        is_repeated |= due.is_retry_free & (loss_count < _MAX_FREE_LOSS_COUNT)
        slack = 0 if (is_confirmation & is_repeated[positions]).any() else due.slack
        plan = plan_builder.create_plan(
            prepared.round_id,
            prepared.participants,
            dataset,
            evaluations.evaluation_ids[rows],
            evaluations.study_indices[rows],
            cohorts,
            len(prepared.participants) if due.is_last_attempt[positions].any() else slack,
            context.state.catalog,
            balances,
            size,
            is_confirmation,
        )
        classes = classify_cohorts(cohorts, due.margins[positions], due.is_safe[positions])
        plan = replace(plan, cohort_classes=classes)
        lag = float(context.sites.barriers.lags[sites.any(axis=0)].max())
        lag *= 2 * bool(due.has_slow_links[positions[0]])
        context.engine.start_round(plan, context.sites.max_lag + lag, now)
        self._capacity.add_batch(plan.round_id, len(rows), now)
        if plan.split_members:
            context.serving.clear_balances()
        return True
