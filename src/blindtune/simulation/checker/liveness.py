"""P4: no release after a deadline, and no abandonment while the promise's conditions hold.

An abandonment is excused only if fewer than K assigned sites could have served the evaluation,
given the times at which they and a majority of the replicas responded. It is judged at the
deadline, however early the leader gave up, and a site's queue does not count against the site.
"""

from collections.abc import Callable, Iterable, Sequence

import numpy as np

from blindtune.protocol.messages import Lead
from blindtune.protocol.trial_table import IDS_PER_ROSTER_VERSION, find_sorted
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.study import MAX_RUNG_COUNT, Outcome
from blindtune.simulation.checker.availability import SiteActivity
from blindtune.simulation.checker.decisions import UNKNOWN_OUTCOME, DecisionTable
from blindtune.simulation.checker.evidence import (
    Evidence,
    Interval,
    PublishedResults,
    describe_evaluations,
    unpack_bitmaps,
)
from blindtune.simulation.checker.releases import ObservedPlan, ReleaseTable
from blindtune.simulation.checker.site_history import SiteHistory

OVERDUE_SECONDS = 10.0


def compute_release_seconds(round_trip: float) -> float:
    """Return the time that a leader gets for a site's report, a new escrow and one round."""
    return 2.0 + 6 * round_trip


def compute_failover_seconds(round_trip: float) -> float:
    """Return the time that an election and the handshakes add to `compute_release_seconds`."""
    return 2.0 + 3 * round_trip


def _find_last_ends(intervals: Iterable[Interval], times: FloatArray) -> FloatArray:
    """Return the latest end of the `intervals` that have started by each of `times`."""
    starts, ends = np.array([(-np.inf, -np.inf), *sorted(intervals)]).T
    last_ends: FloatArray = np.maximum.accumulate(ends)[starts.searchsorted(times, "right") - 1]
    return last_ends


def _sum_covered_seconds(
    intervals: Iterable[Interval], starts: FloatArray, ends: FloatArray
) -> FloatArray:
    """Return how much of each window from `starts` to `ends` lies in any of `intervals`."""
    seconds, covered_until = np.zeros(len(starts)), -np.inf
    for start, end in sorted(intervals):
        seconds += (np.minimum(end, ends) - np.maximum(max(start, covered_until), starts)).clip(0)
        covered_until = max(covered_until, end)
    return seconds


def _list_term_start_times(evidence: Evidence, histories: Sequence[SiteHistory]) -> FloatArray:
    leads = {digest for history in histories for digest in history.lead_times}
    start_times: dict[int, float] = {}
    for digest in leads:
        if isinstance(lead := evidence.traces.load_message(digest), Lead):
            time = min(history.lead_times.get(digest, np.inf) for history in histories)
            start_times[lead.term] = min(time, start_times.get(lead.term, np.inf))
    return np.sort(list(start_times.values()))


def _count_between(
    times: Iterable[float], starts: FloatArray | float, ends: FloatArray
) -> IntArray:
    sorted_times = np.array(sorted(times))
    return sorted_times.searchsorted(ends, "right") - sorted_times.searchsorted(starts)


class UnreleasedEvaluations:
    """The evaluations that were abandoned, or were still open long after their deadline.

    Attributes:
        rows: Their rows in the `DecisionTable`.
    """

    def __init__(
        self,
        evidence: Evidence,
        histories: Sequence[SiteHistory],
        decisions: DecisionTable,
        releases: ReleaseTable,
        load_results: Callable[[], PublishedResults],
    ) -> None:
        self._evidence = evidence
        self._decisions = decisions
        # The sites see an evaluation after it opened, so this is never too early.
        deadlines = decisions.opened_times + decisions.deadline_seconds + evidence.clock_tolerance
        is_late = np.isfinite(releases.unmasked_times) & (releases.unmasked_times > deadlines)
        self.violations = describe_evaluations(
            "P4",
            "a total was released after its deadline",
            decisions.ids[decisions.is_released & is_late],
        )
        closed_times = np.minimum(decisions.closed_times, evidence.end_time)
        is_overdue = closed_times > deadlines + OVERDUE_SECONDS
        abandoned_deadlines = self._find_abandoned_deadlines(load_results)
        self.rows: IntArray = np.flatnonzero(is_overdue | np.isfinite(abandoned_deadlines))
        self._is_overdue: BoolArray = is_overdue[self.rows]
        self._is_abandoned: BoolArray = np.isfinite(abandoned_deadlines[self.rows])
        self._latest_deadlines: FloatArray = deadlines[self.rows]
        self._deadlines = np.fmin(abandoned_deadlines, deadlines)[self.rows]
        self._opened_times = self._deadlines - decisions.deadline_seconds[self.rows]
        self._closed_times: FloatArray = closed_times[self.rows]
        self._due_times = self._compute_due_times()
        self._plans: list[tuple[bytes, ObservedPlan, IntArray]] = []
        self._final_round_ids: IntArray = np.zeros(len(self.rows), np.int64)
        if len(self.rows):
            self._term_start_times = _list_term_start_times(evidence, histories)
            self._assigned_times = self._find_assigned_times()
            self._find_final_rounds(releases)

    def _find_abandoned_deadlines(self, load_results: Callable[[], PublishedResults]) -> FloatArray:
        """Return NaN for other outcomes. A `Sync` shows that an evaluation closed, but not how."""
        decisions = self._decisions
        deadlines = np.full(len(decisions.ids) + 1, np.nan)
        may_be_abandoned = np.isin(decisions.outcomes, (Outcome.ABANDONED.value, UNKNOWN_OUTCOME))
        if (may_be_abandoned & ~decisions.is_released).any():
            results = load_results()
            is_abandoned = results.outcomes == Outcome.ABANDONED.value
            rows = decisions.find_rows(results.ids[is_abandoned])
            deadlines[rows] = results.deadline_times[is_abandoned]
        return np.where(np.isfinite(decisions.deadline_seconds), deadlines[:-1], np.nan)

    def _compute_due_times(self) -> FloatArray:
        """Return from when on K sites must have been ready and responding."""
        evidence, tolerance = self._evidence, self._evidence.clock_tolerance
        failover_seconds = compute_failover_seconds(evidence.round_trip)
        failover_counts = _count_between(
            evidence.leader_fault_times,
            self._opened_times - failover_seconds - tolerance,
            self._deadlines + tolerance,
        )
        seconds = compute_release_seconds(evidence.round_trip) + failover_counts * failover_seconds
        due_times: FloatArray = self._deadlines - tolerance - seconds
        return due_times

    def _get_minimum_sizes(self) -> IntArray:
        rosters, versions = self._evidence.rosters, self._get_roster_versions().tolist()
        return np.array([rosters[version].minimum_cohort_size for version in versions], np.int64)

    def _get_roster_versions(self) -> IntArray:
        return self._decisions.ids[self.rows] // MAX_RUNG_COUNT // IDS_PER_ROSTER_VERSION

    def _find_assigned_times(self) -> FloatArray:
        """Return when each site was first assigned. A leader cannot plead that it assigned few."""
        site_count = self._evidence.site_count
        times = np.full((len(self.rows) + 1, site_count), np.inf)
        for assignment, time in self._decisions.assignments:
            positions = find_sorted(self.rows, self._decisions.find_rows(assignment.evaluation_ids))
            positions, sites = (
                positions[positions >= 0],
                unpack_bitmaps(assignment.sites, 1, site_count),
            )
            times[positions] = np.minimum(times[positions], np.where(sites, time, np.inf))
        is_short = np.isfinite(times[:-1]).sum(axis=1) < self._get_minimum_sizes()
        decisions, versions = self._decisions, self._get_roster_versions()
        for position, row in zip(np.flatnonzero(is_short), self.rows[is_short], strict=True):
            terms = decisions.studies[decisions.study_indices[row]]
            dataset = self._evidence.rosters[versions[position]].get_dataset(terms.dataset)
            times[position, np.flatnonzero(dataset.active_mask)] = decisions.opened_times[row]
        return times[:-1]

    def _find_final_rounds(self, releases: ReleaseTable) -> None:
        """Find the round that each evaluation closed in. It may have been committed."""
        for digest, plan in sorted(releases.plans.items(), key=lambda pair: pair[1].round_id):
            positions = find_sorted(self.rows, plan.rows)
            if len(positions := positions[positions >= 0]):
                self._plans.append((digest, plan, positions))
                end_time = self._decisions.round_end_times.get(plan.round_id, np.inf)
                has_ended = end_time < self._closed_times[positions]
                self._final_round_ids[positions] = np.where(has_ended, 0, plan.round_id)

    def select_responding(
        self, site_index: int, history: SiteHistory, activity: SiteActivity
    ) -> BoolArray:
        """Return two rows: if the site could have served each evaluation, and seen it close."""
        absences = [*activity.absences, *self._evidence.majority_outages]
        return_times = _find_last_ends(absences, self._deadlines + self._evidence.clock_tolerance)
        assigned_times = self._assigned_times[:, site_index]
        start_times = np.maximum(return_times, assigned_times)
        if slot_count := self._evidence.profiles[site_index].training_slots:
            # What was queued before the site's return could not run while it was absent.
            start_times += np.minimum(
                _sum_covered_seconds(absences, assigned_times, self._deadlines),
                activity.sum_backlog(self.rows, return_times, self._deadlines) / slot_count,
            )
        possible_times = start_times + activity.estimate_training_seconds(
            self.rows, self._deadlines
        )
        ready_times = np.minimum(
            activity.find_ready_times(self.rows, self._deadlines), possible_times
        )
        can_serve = np.maximum(ready_times, return_times) <= self._due_times
        can_serve &= ~activity.has_refused[self.rows]
        can_serve &= ~self._select_missed_rounds(site_index, history, absences)
        can_serve &= self._find_upgrade_times(history) > self._deadlines
        end_times = self._latest_deadlines + OVERDUE_SECONDS
        return np.array([can_serve, _find_last_ends(absences, end_times) < self._latest_deadlines])

    def _find_upgrade_times(self, history: SiteHistory) -> FloatArray:
        """Return when the site followed a later roster. It then serves no round of the row's."""
        # A run can end before its sites see the last roster.
        has_successor = self._get_roster_versions() < max(self._evidence.rosters)
        times = np.where(has_successor, self._evidence.end_time, np.inf)
        for digest, time in history.lead_times.items():
            if isinstance(lead := self._evidence.traces.load_message(digest), Lead):
                is_later = lead.roster_version > self._get_roster_versions()
                times[is_later] = np.minimum(times[is_later], time)
        return times

    def _select_missed_rounds(
        self, site_index: int, history: SiteHistory, absences: Sequence[Interval]
    ) -> BoolArray:
        """Return the evaluations in whose last rounds the site did not respond."""
        has_missed = np.zeros(len(self.rows), np.bool_)
        for digest, plan, positions in self._plans:
            is_final = self._final_round_ids[positions] == plan.round_id
            if digest in history.dropped_plans:
                end_time = self._decisions.round_end_times.get(plan.round_id, np.inf)
                has_missed[positions] |= is_final | (end_time >= self._due_times[positions])
            if len(positions := positions[is_final]):
                has_missed[positions] |= self._select_lost_shares(
                    site_index, history, absences, plan, positions
                )
        return has_missed

    def _select_lost_shares(
        self,
        site_index: int,
        history: SiteHistory,
        absences: Sequence[Interval],
        plan: ObservedPlan,
        positions: IntArray,
    ) -> BoolArray:
        """A site loses a round's shares with its disk. See journal/p4-in-the-checker.md.

        One that was absent during the preparation depends on its session and on the leader, until
        it is back for the plan. A new session must be back before the evaluation opens.
        """
        evidence, end_times = self._evidence, self._deadlines[positions]
        loss_times = evidence.disk_loss_times.get(site_index, ())
        is_lost = _count_between(loss_times, plan.opened_time, end_times) > 0
        join_time = plan.opened_time - compute_release_seconds(evidence.round_trip)
        plan_time = plan.first_time + evidence.round_trip
        absence_end = _find_last_ends(absences, np.array([plan_time]))[0]
        if plan.participants[site_index] or absence_end < join_time:
            return is_lost
        return_time = min((t for t in history.sync_times if t >= absence_end), default=np.inf)
        table_time = history.opened_times.get(plan.round_id, join_time)
        session_times = {process: time for _, time, process in reversed(history.updates)}
        restart_times = [time for time in session_times.values() if time > table_time]
        has_restarted = _count_between(restart_times, -np.inf, end_times) > 0
        has_new_leader = _count_between(self._term_start_times, plan.opened_time, end_times) > 0
        is_lost |= has_restarted & (
            return_time >= self._opened_times[positions] - evidence.clock_tolerance
        )
        return is_lost | (has_new_leader & (return_time >= plan.first_time))

    def check_liveness(self, responding_counts: IntArray) -> tuple[list[str], dict[str, int]]:
        """Return the violations, and the number of abandonments that each reason excuses."""
        ids, evidence = self._decisions.ids[self.rows], self._evidence
        could_release, could_see_closing = responding_counts >= self._get_minimum_sizes()
        outage_ends = _find_last_ends(evidence.majority_outages, self._deadlines)
        has_new_roster = self._decisions.closed_versions[self.rows] > self._get_roster_versions()
        exemptions = {
            "roster_change": ~could_release & has_new_roster,
            "no_majority": ~could_release & (outage_ends >= self._opened_times),
            "too_few_sites": ~could_release,
        }
        is_violated, exempt_counts = self._is_abandoned.copy(), {}
        for reason, is_exempt in exemptions.items():
            exempt_counts[reason] = int((is_violated & is_exempt).sum())
            is_violated &= ~is_exempt
        violations = describe_evaluations(
            "P4", "abandoned although K sites responded and had time to train", ids[is_violated]
        ) + describe_evaluations(
            "P4",
            f"still open {OVERDUE_SECONDS:g} s after the deadline",
            ids[self._is_overdue & could_see_closing],
        )
        return violations, exempt_counts
