"""P4: no release after a deadline, and no abandonment while the promise's conditions hold.

An abandonment is excused only if fewer than K assigned sites were ready when the closing window
began, kept responding, and could afford the release. Without a majority, no site responds. It is
judged at the deadline, however early the leader gave up. A site that only the leader kept from
being ready counts as ready, and so does an idle one that it could have assigned in place of a lost
one.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from blindtune.protocol.trial_table import find_sorted
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.study import Outcome
from blindtune.simulation.checker.availability import SiteActivity, count_cohort_sites
from blindtune.simulation.checker.bounds import (
    BASE_SPLIT_WEIGHT,
    MIN_EFFECTIVE_FRACTION,
    MIN_SPLIT_WEIGHT,
)
from blindtune.simulation.checker.decisions import DecisionTable
from blindtune.simulation.checker.evidence import (
    Evidence,
    PublishedResults,
    describe_evaluations,
)
from blindtune.simulation.checker.intervals import IntervalSet
from blindtune.simulation.checker.releases import ReleaseTable
from blindtune.simulation.checker.site_history import SiteHistory
from blindtune.simulation.checker.spending import SiteSpending

# By then the sites have seen an abandonment, even after a failover.
OVERDUE_SECONDS = 10.0
# Published times are rounded.
_CANCELLATION_TOLERANCE_SECONDS = 0.01
UNEXCUSED = "abandoned although K sites were ready and kept responding"
WITHDRAWN = "cancelled although K sites, some in split groups, could have released it"
LACKS_SHARES = "abandoned after a commit, because sites that had restarted lacked its shares"


class Deadlines:
    """Per row of the `DecisionTable`, on the leader's clock.

    Attributes:
        is_cancelled: Those of `is_abandoned` that the leader cancelled.
        times: Infinity for an offer. A deadline has started by the first plan, whatever the
            results say.
        closed_times: NaN for an evaluation that was open at the end.
        is_abandoned: The leader abandoned it, or cancelled it while its study ran. The trial of a
            failed job does not count, because no site can score its model.
    """

    def __init__(
        self,
        evidence: Evidence,
        decisions: DecisionTable,
        releases: ReleaseTable,
        results: PublishedResults,
    ) -> None:
        published = np.full((4, len(decisions.ids) + 1), np.nan)
        published[:, decisions.find_latest_rows(results.ids)] = (
            results.deadline_times,
            results.closed_times,
            results.outcomes,
            results.opened_times,
        )
        limits = releases.planned_times + decisions.deadline_seconds + evidence.clock_tolerance
        self.times: FloatArray = np.minimum(np.fmin(published[0, :-1], np.inf), limits)
        self.closed_times: FloatArray = published[1, :-1]
        # Sites first see an offer only after an outage that began while it was on its way.
        self.opened_times: FloatArray = np.fmin(published[3, :-1], decisions.opened_times)
        is_running = np.zeros(len(decisions.ids), np.bool_)
        for index, terms in decisions.studies.items():
            rows = decisions.study_indices == index
            intervals = IntervalSet(evidence.running_intervals.get(terms.name, ()))
            times = self.closed_times[rows] + _CANCELLATION_TOLERANCE_SECONDS
            is_running[rows] = intervals.find_last_ends(times) > times
        self.is_cancelled: BoolArray = is_running & (published[2, :-1] == Outcome.CANCELLED.value)
        self.is_abandoned = self.is_cancelled | (published[2, :-1] == Outcome.ABANDONED.value)
        if evidence.failed_jobs:
            jobs = zip(results.study_names, results.params, results.epochs.tolist(), strict=True)
            has_failed = np.array([job in evidence.failed_jobs for job in jobs], np.bool_)
            rows = decisions.find_latest_rows(results.ids[has_failed])
            self.is_abandoned[rows[rows >= 0]] = False


def select_with_cohort(
    evidence: Evidence,
    decisions: DecisionTable,
    roster_versions: IntArray,
    study_indices: IntArray,
    sites: BoolArray,
    can_split: BoolArray,
    fraction: float = 1.0,
) -> BoolArray:
    """Return whether each column has `fraction` * K `sites` in whole groups or `can_split`."""
    has_cohort = np.zeros(len(study_indices), np.bool_)
    for version, study_index in set(zip(roster_versions, study_indices, strict=True)):
        roster = evidence.rosters[version]
        dataset = roster.get_dataset(decisions.studies[study_index].dataset)
        is_selected = (roster_versions == version) & (study_indices == study_index)
        counts = count_cohort_sites(dataset, sites[:, is_selected], can_split[:, is_selected])
        has_cohort[is_selected] = counts >= fraction * roster.minimum_cohort_size
    return has_cohort


class SiteLiveness(NamedTuple):
    """One site's part in each judged evaluation.

    Attributes:
        can_split: It affords `BASE_SPLIT_WEIGHT`, as opposed to only `MIN_SPLIT_WEIGHT`.
        loss_times: Since when it has declined or been absent for good. Negative infinity if it was
            never assigned.
        replacement_times: If it was never assigned, the last time at which an assignment would have
            made it count. Otherwise negative infinity.
    """

    is_counted: BoolArray
    can_split: BoolArray
    affords_min_weight: BoolArray
    sees_closing: BoolArray
    lacks_shares: BoolArray
    loss_times: FloatArray
    replacement_times: FloatArray


class LivenessResult(NamedTuple):
    """`excused_counts` is by reason, and `unexcused_ids` has those of the violation `UNEXCUSED`."""

    violations: list[str]
    excused_counts: dict[str, int]
    unexcused_ids: IntArray


class LivenessCheck:
    """Judges the evaluations that were abandoned, or were still open long after their deadline."""

    def __init__(
        self,
        evidence: Evidence,
        decisions: DecisionTable,
        releases: ReleaseTable,
        deadlines: Deadlines,
    ) -> None:
        self._evidence = evidence
        self._decisions = decisions
        latest_times = deadlines.times + evidence.clock_tolerance
        is_late = np.isfinite(releases.unmasked_times) & (releases.unmasked_times > latest_times)
        self._late_ids = decisions.ids[decisions.is_released & is_late]
        closed_times = np.minimum(decisions.closed_times, evidence.end_time)
        is_overdue = closed_times > latest_times + OVERDUE_SECONDS
        is_abandoned = deadlines.is_abandoned & np.isfinite(decisions.deadline_seconds)
        self._rows = rows = np.flatnonzero(is_overdue | is_abandoned)
        self._is_overdue, self._is_abandoned = is_overdue[rows], is_abandoned[rows]
        due_times = evidence.find_step_times(np.minimum(latest_times[rows], evidence.end_time))
        self._is_closed_late = deadlines.closed_times[rows] > due_times
        self._is_cancelled = deadlines.is_cancelled[rows]
        self._is_offer = np.isinf(deadlines.times[rows])
        # An offer may be abandoned once it could not be served for the length of one deadline.
        offer_ends = np.fmax(
            deadlines.closed_times, deadlines.opened_times + decisions.deadline_seconds
        )
        times = np.where(self._is_offer, offer_ends[rows], deadlines.times[rows])
        self._start_times = times - decisions.deadline_seconds[rows] + evidence.clock_tolerance
        self._end_times = times + evidence.clock_tolerance
        self._closing_times = self._compute_closing_times(times - evidence.clock_tolerance)
        self._assigned_times = decisions.assignments.find_assigned_times(
            rows, self._start_times + evidence.round_trip
        )
        self._find_last_attempts(releases, closed_times[rows])

    def _compute_closing_times(self, times: FloatArray) -> FloatArray:
        """Return the start of each closing window, or of a later undisturbed time for a release."""
        evidence = self._evidence
        seconds = np.minimum(
            self._decisions.deadline_base_seconds[self._rows], evidence.closing_seconds
        )
        delays = [
            (start, end + evidence.closing_seconds) for start, end in evidence.link_degradations
        ]
        delays += evidence.list_failovers()
        gap_times = IntervalSet(delays).find_last_gaps(times, evidence.reaction_seconds)
        return np.asarray(np.maximum(times - seconds, gap_times))

    def _find_last_attempts(self, releases: ReleaseTable, closed_times: FloatArray) -> None:
        """Find the round that each evaluation closed in, or that left no time for another.

        A plan that has too little time for a round does not replace the attempt before it.
        """
        evidence, row_count = self._evidence, len(self._rows)
        retry_times = self._end_times - 2 * evidence.clock_tolerance - evidence.reaction_seconds
        self._attempts: list[tuple[bytes, int, IntArray]] = []
        self._last_round_ids = np.zeros(row_count, np.int64)
        self._final_opened_times, self._final_plan_times = np.full((2, row_count), np.inf)
        for digest, plan in sorted(releases.plans.items(), key=lambda pair: pair[1].round_id):
            positions = find_sorted(self._rows, plan.rows)
            positions = positions[positions >= 0]
            end_time = self._decisions.round_end_times.get(plan.round_id, np.inf)
            is_final = end_time >= closed_times[positions]
            committed = np.intersect1d(
                positions, find_sorted(self._rows, releases.get_committed_rows(digest))
            )
            self._final_opened_times[committed] = plan.opened_time
            self._final_plan_times[committed] = plan.first_time
            positions = positions[is_final | (end_time > retry_times[positions])]
            has_time = plan.first_time <= retry_times[positions] + evidence.reaction_seconds / 2
            self._last_round_ids[positions[has_time]] = plan.round_id
            self._attempts.append((digest, plan.round_id, positions))

    def _get_minimum_sizes(self) -> IntArray:
        rosters, versions = self._evidence.rosters, self._decisions.roster_versions[self._rows]
        return np.array([rosters[version].minimum_cohort_size for version in versions], np.int64)

    def examine_site(
        self, site_index: int, history: SiteHistory, activity: SiteActivity, spending: SiteSpending
    ) -> SiteLiveness:
        """Compare one site's trace with the evaluations."""
        rows, end_times = self._rows, self._end_times
        if not len(rows):
            return SiteLiveness._make([np.zeros(0, np.bool_)] * len(SiteLiveness._fields))
        absences = IntervalSet(activity.absences)
        return_times = absences.find_last_ends(end_times)
        possible_times = self._compute_possible_times(site_index, activity, spending, return_times)
        # A process that joins after the plan of a committed round cannot become ready for it.
        first_times = {process: (time, time) for _, time, process in reversed(history.updates)}
        join_times = IntervalSet(first_times.values()).find_last_ends(end_times)
        possible_times[join_times > self._final_plan_times] = np.inf
        ready_times = activity.find_ready_times(rows, end_times)
        # A new process repeats the uncommitted reports whose scores were synced.
        is_lost = activity.select_lost_scores(rows, end_times) & np.isinf(self._final_plan_times)
        ready_times = np.minimum(np.where(is_lost, np.inf, ready_times), possible_times)
        is_counted = np.maximum(ready_times, return_times) <= self._closing_times
        is_counted &= ~activity.select_refused(rows, end_times)
        # A committed round needs the shares that the site lost with its disk.
        is_counted &= activity.find_disk_loss_times(end_times) < self._final_opened_times
        for digest, round_id, positions in self._attempts:
            if digest in history.dropped_plans:
                is_counted[positions] &= round_id < self._last_round_ids[positions]
        sees_closing = absences.find_last_ends(end_times + OVERDUE_SECONDS) < end_times
        # A site that was a participant keeps its shares on disk.
        lacks_shares = join_times > np.maximum(
            self._final_opened_times, self._decisions.opened_times[rows]
        )
        for digest, _, positions in self._attempts:
            if digest in history.submissions:
                lacks_shares[positions] &= (
                    history.plan_times[digest] < self._final_plan_times[positions]
                )
        is_assigned = np.isfinite(self._assigned_times[:, site_index])
        loss_times = np.minimum(
            activity.find_refusal_times(rows), absences.find_last_starts(end_times)
        )
        return SiteLiveness(
            is_counted,
            spending.select_splittable(rows, end_times, BASE_SPLIT_WEIGHT),
            spending.select_splittable(rows, end_times, MIN_SPLIT_WEIGHT),
            sees_closing,
            lacks_shares,
            np.where(is_assigned, loss_times, -np.inf),
            np.where(is_assigned, -np.inf, self._find_replacement_times(activity, spending)),
        )

    def _find_replacement_times(self, activity: SiteActivity, spending: SiteSpending) -> FloatArray:
        """The site must be idle from then on, and no committed round may have the evaluation."""
        rows, end_times = self._rows, self._end_times
        times = self._closing_times - activity.estimate_replacement_seconds(rows)
        studies = self._decisions.study_indices[rows]
        unusable = IntervalSet([*activity.absences, *activity.busy_intervals])
        can_replace = unusable.find_last_ends(end_times) + self._evidence.closing_seconds <= times
        can_replace &= spending.select_affordable(studies) & np.isinf(self._final_plan_times)
        can_replace &= ~activity.select_declining(studies, end_times)
        return np.where(can_replace, times, -np.inf)

    def _compute_possible_times(
        self,
        site_index: int,
        activity: SiteActivity,
        spending: SiteSpending,
        return_times: FloatArray,
    ) -> FloatArray:
        """Return when the site would have been ready under a correct leader, or infinity."""
        rows, decisions = self._rows, self._decisions
        assigned_times, studies = self._assigned_times[:, site_index], decisions.study_indices[rows]
        # A leader cannot plead that it assigned too few, or did not move an offer to other sites.
        is_short = np.isfinite(self._assigned_times).sum(axis=1) < self._get_minimum_sizes()
        is_added = (is_short | self._is_offer) & spending.select_affordable(studies)
        is_added &= ~activity.select_declining(studies, self._end_times)
        assigned_times = np.where(is_added, decisions.opened_times[rows], assigned_times)
        join_times = np.maximum(assigned_times, return_times)
        # A deadline does not run in a queue. Only a site that joins later may wait for a slot.
        slot_times = IntervalSet(activity.busy_intervals).find_gaps(
            join_times, self._evidence.reaction_seconds
        )
        has_joined_later = join_times > self._start_times + self._evidence.round_trip
        start_times = np.maximum(
            np.where(has_joined_later, slot_times, join_times), self._start_times
        )
        start_times = np.maximum(start_times, activity.find_checkpoint_times(rows))
        times = start_times + activity.estimate_training_seconds(rows, self._end_times)
        return np.where(self._is_offer, join_times, times)

    def judge_evaluations(self, sites: Sequence[SiteLiveness]) -> LivenessResult:
        """Combine the results of `examine_site`, in the order of the sites."""
        evidence, decisions, rows = self._evidence, self._decisions, self._rows
        merged = SiteLiveness._make(map(np.array, zip(*sites, strict=True)))
        is_counted, can_split, affords_min_weight, sees_closing, lacks_shares = merged[:5]
        # A leader gets one closing window to notice that fewer than K assigned sites are left.
        shortage_times = np.sort(merged.loss_times, axis=0)[
            -self._get_minimum_sizes(), np.arange(len(rows))
        ].clip(self._start_times)
        is_counted |= merged.replacement_times >= shortage_times + evidence.closing_seconds
        versions, studies = decisions.roster_versions[rows], decisions.study_indices[rows]
        # Any split weight is safe beside whole groups that have the effective size alone.
        allows_min_weight = select_with_cohort(
            evidence, decisions, versions, studies, is_counted, ~is_counted, MIN_EFFECTIVE_FRACTION
        )
        can_split = can_split | (affords_min_weight & allows_min_weight)
        has_cohort, has_shares = (
            select_with_cohort(evidence, decisions, versions, studies, mask, can_split)
            for mask in (is_counted, is_counted & ~lacks_shares)
        )
        outage_ends = IntervalSet(evidence.majority_outages).find_last_ends(self._end_times)
        is_excused, has_outage = (
            self._is_abandoned & ~has_cohort,
            outage_ends >= self._closing_times,
        )
        is_unexcused = self._is_abandoned & has_shares
        is_withdrawn = is_unexcused & self._is_cancelled
        is_withdrawn &= ~select_with_cohort(
            evidence, decisions, versions, studies, is_counted, ~is_counted
        )
        unexcused_ids = decisions.ids[rows[is_unexcused & ~is_withdrawn]]
        committed_ids = decisions.ids[rows[self._is_abandoned & has_cohort & ~has_shares]]
        has_quorum = sees_closing.sum(axis=0) >= self._get_minimum_sizes()
        is_overdue = self._is_overdue & has_quorum
        late_ids = decisions.ids[rows[self._is_closed_late & has_quorum & ~is_overdue]]
        violations = [
            *describe_evaluations("P4", "a total was released after its deadline", self._late_ids),
            *describe_evaluations("P4", UNEXCUSED, unexcused_ids),
            *describe_evaluations("P4", WITHDRAWN, decisions.ids[rows[is_withdrawn]]),
            *describe_evaluations("P4", LACKS_SHARES, committed_ids),
            *describe_evaluations("P4", "abandoned late, beyond any failover", late_ids),
            *describe_evaluations(
                "P4",
                f"still open {OVERDUE_SECONDS:g} s after the deadline",
                decisions.ids[rows[is_overdue]],
            ),
        ]
        excused_counts = {
            "no_majority": int((is_excused & has_outage).sum()),
            "too_few_sites": int((is_excused & ~has_outage).sum()),
        }
        return LivenessResult(violations, excused_counts, unexcused_ids)
