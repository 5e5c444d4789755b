"""P1: finds every total for which sites revealed shares, and checks its cohort."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from blindtune.protocol.messages import NO_IDS, Commit, Plan
from blindtune.protocol.roster import Roster
from blindtune.protocol.roster_datasets import Dataset
from blindtune.protocol.trial_table import IDS_PER_ROSTER_VERSION
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray, UInt8Array
from blindtune.simulation.checker.decisions import RELEASED_OUTCOMES, DecisionTable
from blindtune.simulation.checker.evidence import Evidence, describe_evaluations, unpack_bitmaps
from blindtune.simulation.checker.site_history import RoundKey, SiteHistory


@dataclass(frozen=True)
class ObservedPlan:
    """A plan that some site received.

    Attributes:
        rows: Its evaluations' rows in the `DecisionTable`.
        cohorts: One bitmap over sites per evaluation, as is `split_members`, a subset of it.
        opened_time: When a site first heard of the round.
        first_time: When a site first received the plan.
    """

    round_id: int
    dataset: Dataset
    slack: int
    share_threshold: int
    rows: IntArray
    cohorts: UInt8Array
    split_members: UInt8Array
    split_weights: FloatArray
    noise_factors: FloatArray
    deadline_ranks: IntArray
    cohort_classes: IntArray
    site_weights: dict[int, tuple[float, ...]]
    opened_time: float
    first_time: float

    def apply_scope(self, commit: Commit) -> "ObservedPlan":
        """Return the plan with only the evaluations that `commit` can unmask.

        No layer of the masks hides the highest rank, or a plan's only class.
        """
        ranks, classes = self.deadline_ranks, self.cohort_classes
        is_kept = (ranks >= commit.scope.first_rank) | (ranks == ranks.max(initial=0))
        is_kept &= (commit.scope.withheld_classes >> classes & 1 == 0) | (not classes.any())
        columns = {
            name: value for name, value in vars(self).items() if isinstance(value, np.ndarray)
        }
        restricted: dict[str, Any] = {name: column[is_kept] for name, column in columns.items()}
        return replace(self, **restricted)


def select_site(bitmaps: UInt8Array, site_index: int) -> BoolArray:
    """Return whether each bitmap has the site."""
    return (bitmaps[:, site_index >> 3] >> (site_index & 7) & 1).astype(np.bool_)


def _pack_sites(sites: BoolArray) -> UInt8Array:
    return np.packbits(sites, axis=-1, bitorder="little")


def count_sites(bitmaps: UInt8Array) -> IntArray:
    """Return the number of sites in each bitmap."""
    counts: IntArray = np.bitwise_count(bitmaps).sum(axis=-1, dtype=np.int64)
    return counts


def _compute_threshold(roster: Roster, plan: Plan) -> int:
    """Return t, the documented number of shares that reconstruct a secret."""
    threshold = 2 * roster.minimum_cohort_size - roster.active_count
    if threshold <= max(roster.colluder_count, 1):
        return roster.minimum_cohort_size
    return min(max(threshold, plan.share_threshold), roster.minimum_cohort_size)


def _decode_plan(
    evidence: Evidence, plan: Plan, rows: IntArray, opened_time: float, first_time: float
) -> ObservedPlan:
    roster = evidence.rosters[plan.round_id // IDS_PER_ROSTER_VERSION]
    dataset, is_known = roster.get_dataset(plan.dataset), rows >= 0
    groups = unpack_bitmaps(plan.cohorts, len(rows), roster.site_count)
    members, split_members = np.zeros((2, len(rows), evidence.site_count), np.bool_)
    members[:, : roster.site_count] = groups.take(dataset.group_indices, 1) & dataset.active_mask
    split_weights = noise_factors = np.ones_like(rows, np.float64)
    if plan.split_members:
        split_members = unpack_bitmaps(plan.split_members, len(rows), evidence.site_count)
        split_weights, noise_factors = plan.split_weights, plan.noise_factors
    return ObservedPlan(
        round_id=plan.round_id,
        dataset=dataset,
        slack=plan.slack,
        share_threshold=_compute_threshold(roster, plan),
        rows=rows[is_known],
        cohorts=_pack_sites(members | split_members)[is_known],
        split_members=_pack_sites(split_members)[is_known],
        split_weights=split_weights[is_known],
        noise_factors=noise_factors[is_known],
        deadline_ranks=plan.get_evaluation_ranks()[is_known].astype(np.int64),
        cohort_classes=plan.get_evaluation_classes()[is_known].astype(np.int64),
        site_weights=plan.site_weights,
        opened_time=opened_time,
        first_time=first_time,
    )


class ReleaseTable:
    """Per row of the `DecisionTable`, the round in which any site revealed shares.

    Attributes:
        round_ids: 0 without such a round.
        cohorts: The bitmap of the sites in the total.
        honest_counts: The number of sites whose noise must add up to the study's `total_noise`.
        planned_times: When a site first received a plan of any round with it, or infinity.
        unmasked_times: When K sites had confirmed and t had revealed their shares, or infinity.
    """

    def __init__(
        self, evidence: Evidence, histories: Sequence[SiteHistory], decisions: DecisionTable
    ) -> None:
        self.violations: list[str] = []
        row_count = len(decisions.ids)
        self.round_ids: IntArray = np.zeros(row_count, np.int64)
        self.cohorts: UInt8Array = np.zeros((row_count, (evidence.site_count + 7) // 8), np.uint8)
        self.honest_counts: IntArray = np.ones(row_count, np.int64)
        self.split_members = np.zeros_like(self.cohorts)
        self.split_weights: FloatArray = np.ones(row_count)
        self.noise_factors: FloatArray = np.ones(row_count)
        self.unmasked_times: FloatArray = np.full(row_count, np.inf)
        self.planned_times = self.unmasked_times.copy()
        self._untraced_intervals = list(map(decisions.list_untraced_intervals, histories))
        self._opened_times = decisions.opened_times - evidence.round_trip
        self._closed_times = decisions.closed_times + evidence.round_trip
        self._round_trip, self._round_end_times = evidence.round_trip, decisions.round_end_times
        self.plans: dict[bytes, ObservedPlan] = {}
        self._load_plans(evidence, histories, decisions)
        self._committed_rows: dict[bytes, IntArray] = {}
        for plan_digest, commit_digest in set[RoundKey]().union(
            *(item.commits for item in histories)
        ):
            if isinstance(commit := evidence.traces.load_message(commit_digest), Commit):
                self._committed_rows[plan_digest] = self.plans[plan_digest].apply_scope(commit).rows
        for key, times in self._collect_reveal_times(evidence, histories).items():
            self._add_round(evidence, histories, decisions, key, times)
        stable_ids, counts = np.unique(decisions.stable_ids[self.round_ids > 0], return_counts=True)
        self.violations += describe_evaluations(
            "P1", "two rosters unmask a total of one trial and rung", stable_ids[counts > 1]
        )
        is_decided = np.isin(decisions.outcomes, RELEASED_OUTCOMES)
        self.violations += describe_evaluations(
            "P1",
            "a decision has no total with K confirmations and t reveals",
            decisions.ids[is_decided & np.isinf(self.unmasked_times)],
        )

    def get_committed_rows(self, plan_digest: bytes) -> IntArray:
        """Return the plan's rows in the scope of a commit that a site received."""
        return self._committed_rows.get(plan_digest, NO_IDS)

    def select_untraced(self, site_index: int) -> BoolArray:
        """Return whether the site's trace has a gap while each evaluation was open."""
        is_untraced = np.zeros(len(self.round_ids), np.bool_)
        for start_time, end_time in self._untraced_intervals[site_index]:
            is_untraced |= (start_time <= self._closed_times) & (end_time >= self._opened_times)
        return is_untraced

    def _find_untraced_times(self, key: RoundKey) -> FloatArray:
        """Return per site the start of its trace's first gap in the round, or infinity."""
        plan = self.plans[key[0]]
        first_time = plan.first_time - self._round_trip
        last_time = self._round_end_times.get(plan.round_id, np.inf) + self._round_trip
        return np.array(
            [
                min(
                    (start for start, end in gaps if start <= last_time and end >= first_time),
                    default=np.inf,
                )
                for gaps in self._untraced_intervals
            ]
        )

    def _collect_reveal_times(
        self, evidence: Evidence, histories: Sequence[SiteHistory]
    ) -> dict[RoundKey, FloatArray]:
        """Return per round when each site's shares became readable, or infinity.

        Sealed shares are readable once K sites have sent them for the same commit. A leader
        requests a `Reveal` only when it has discarded them, so that time replaces theirs.
        """
        reveal_times = {}
        keys = {key: None for site in histories for key in site.sealed_times | site.reveal_times}
        for key in keys:
            roster = evidence.rosters[self.plans[key[0]].round_id // IDS_PER_ROSTER_VERSION]
            sealed_times = np.array([site.sealed_times.get(key, np.inf) for site in histories])
            sealed_times = sealed_times.clip(
                self._find_quorum_time(key, sealed_times, roster.minimum_cohort_size)
            )
            times = np.array([site.reveal_times.get(key, np.inf) for site in histories])
            times = np.where(np.isfinite(times), times, sealed_times)
            if np.isfinite(times).any():
                reveal_times[key] = times
        return reveal_times

    def _find_quorum_time(self, key: RoundKey, site_times: FloatArray, site_count: int) -> float:
        """Return the `site_count`-th of `site_times`. A gap in a trace counts from its start."""
        times = np.minimum(site_times, self._find_untraced_times(key))
        return float(np.sort(times)[site_count - 1])

    def _load_plans(
        self, evidence: Evidence, histories: Sequence[SiteHistory], decisions: DecisionTable
    ) -> None:
        first_times: dict[bytes, float] = {}
        for history in histories:
            for digest, time in history.plan_times.items():
                if time < first_times.get(digest, np.inf):
                    first_times[digest] = time
        for digest, time in first_times.items():
            plan = evidence.traces.load_message(digest)
            if not isinstance(plan, Plan):
                continue
            rows = decisions.find_rows(plan.evaluation_ids)
            if (rows < 0).any():
                self.violations.append(f"P3: round {plan.round_id} has an unassigned evaluation")
            opened_time = min(site.opened_times.get(plan.round_id, time) for site in histories)
            self.plans[digest] = _decode_plan(evidence, plan, rows, opened_time, time)
            np.minimum.at(self.planned_times, rows[rows >= 0], time)
            study_indices = set(decisions.study_indices[rows[rows >= 0]].tolist())
            if any(decisions.studies[index].dataset != plan.dataset for index in study_indices):
                self.violations.append(f"P0: round {plan.round_id} has another dataset's groups")

    def _add_round(
        self,
        evidence: Evidence,
        histories: Sequence[SiteHistory],
        decisions: DecisionTable,
        key: RoundKey,
        reveal_times: FloatArray,
    ) -> None:
        plan = self.plans[key[0]]
        commit = evidence.traces.load_message(key[1]) if key[1] else None
        if not isinstance(commit, Commit):
            self.violations.append(f"P1: shares of round {plan.round_id} precede its commit")
            return
        roster = evidence.rosters[plan.round_id // IDS_PER_ROSTER_VERSION]
        plan = plan.apply_scope(commit)
        minimum_size, rows = roster.minimum_cohort_size, plan.rows
        survivors = unpack_bitmaps(commit.survivors, 1, evidence.site_count)[0]
        self._check_survivors(histories, roster, key, survivors)
        cohorts = plan.cohorts & _pack_sites(survivors)
        floors = np.maximum(minimum_size, count_sites(plan.cohorts) - plan.slack)
        sizes = count_sites(cohorts)
        for promise, description, is_violated in (
            ("P1", "unmasks a total a second time", self.round_ids[rows] != 0),
            ("P1", f"unmasks a total of fewer than K = {minimum_size} sites", sizes < minimum_size),
            ("P2", "unmasks a total with too few sites for its noise", sizes < floors),
        ):
            self.violations += describe_evaluations(
                promise, f"round {plan.round_id} {description}", decisions.ids[rows[is_violated]]
            )
        self.round_ids[rows] = plan.round_id
        self.cohorts[rows] = cohorts
        # Any member can subtract its own noise.
        self.honest_counts[rows] = floors - max(roster.colluder_count, 1)
        self.split_members[rows] = plan.split_members & cohorts
        self.split_weights[rows], self.noise_factors[rows] = plan.split_weights, plan.noise_factors
        if self._check_confirmations(evidence, histories, roster, key, reveal_times):
            threshold_time = self._find_quorum_time(key, reveal_times, plan.share_threshold)
            self.unmasked_times[rows] = max(threshold_time, reveal_times.min())

    def _check_confirmations(
        self,
        evidence: Evidence,
        histories: Sequence[SiteHistory],
        roster: Roster,
        key: RoundKey,
        reveal_times: FloatArray,
    ) -> bool:
        """Return whether K active sites had confirmed when the first shares became readable.

        The site that revealed them counts itself, even if a dropout suppressed its `Confirm`.
        """
        times = np.array([site.confirmation_times.get(key, np.inf) for site in histories])
        times = np.minimum(times, self._find_untraced_times(key))
        has_confirmed = times <= reveal_times.min() + evidence.clock_tolerance
        has_confirmed[reveal_times.argmin()] = True
        count = int((has_confirmed[: roster.site_count] & roster.active_mask).sum())
        if count < roster.minimum_cohort_size:
            self.violations.append(
                f"P1: shares of round {self.plans[key[0]].round_id} were revealed after only "
                f"{count} confirmations, with K = {roster.minimum_cohort_size}"
            )
        return count >= roster.minimum_cohort_size

    def _check_survivors(
        self, histories: Sequence[SiteHistory], roster: Roster, key: RoundKey, survivors: BoolArray
    ) -> None:
        plan = self.plans[key[0]]
        has_submitted = np.isfinite(self._find_untraced_times(key))
        has_submitted |= [key[0] in site.submissions for site in histories]
        prefix = f"P1: shares of round {plan.round_id} were revealed"
        if (survivors & ~has_submitted).any():
            self.violations.append(f"{prefix} with a survivor that did not submit")
        dataset, survivors = plan.dataset, survivors[: roster.site_count]
        whole_bitmap = np.bitwise_or.reduce(plan.cohorts & ~plan.split_members).tobytes()
        uncharged = unpack_bitmaps(whole_bitmap, 1, roster.site_count)[0] & survivors
        missing_groups = dataset.group_indices[dataset.active_mask & ~survivors]
        is_split = np.isin(dataset.group_indices, missing_groups) | (not dataset.has_groups)
        if (uncharged & is_split).any():
            self.violations.append(f"{prefix} for a part of a group that was planned whole")
