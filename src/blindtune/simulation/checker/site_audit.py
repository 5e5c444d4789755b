"""Each site's part of the promises: its charges, trainings, scores and readiness."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from blindtune.protocol.deadlines import LEASE_SECONDS
from blindtune.protocol.messages import StudyTerms
from blindtune.protocol.roster import Roster
from blindtune.protocol.trial_table import IDS_PER_ROSTER_VERSION
from blindtune.schema.arrays import BoolArray, FloatArray
from blindtune.schema.study import MAX_RUNG_COUNT, Outcome
from blindtune.simulation.checker.availability import SiteActivity
from blindtune.simulation.checker.budgets import BudgetCheck
from blindtune.simulation.checker.decisions import DecisionTable
from blindtune.simulation.checker.evidence import (
    Evidence,
    describe_evaluations,
)
from blindtune.simulation.checker.ledger_summary import LedgerSummary
from blindtune.simulation.checker.liveness import LivenessCheck
from blindtune.simulation.checker.releases import ReleaseTable, select_site
from blindtune.simulation.checker.site_history import SiteHistory
from blindtune.simulation.checker.stalls import SiteStalls, StallCheck
from blindtune.simulation.trace import events

_TRIAL_ENDS = [
    Outcome.PRUNED,
    Outcome.STOPPED,
    Outcome.COMPLETED,
    Outcome.ABANDONED,
    Outcome.CANCELLED,
]


@dataclass
class CohortSums:
    """Per evaluation, sums over the sites in its total. Scores are normalized to [0, 1].

    Attributes:
        unknown_weights: Of the sites whose ledger has lost the score.
    """

    weighted_scores: FloatArray
    weights: FloatArray
    unknown_weights: FloatArray


@dataclass
class AuditResult:
    """Of some sites. `sums` has a row per field of `CohortSums`; the other lists are by site."""

    violations: list[str]
    sums: FloatArray
    liveness: list[BoolArray]
    stalls: list[SiteStalls]


def compute_site_weight(
    roster: Roster, terms: StudyTerms, site_index: int, plan_weights: Mapping[int, Sequence[float]]
) -> float:
    """Return the lowest of the `site_weights` in the site's group, by its members' names.

    `plan_weights` is `Plan.site_weights`.
    """
    dataset, names = roster.get_dataset(terms.dataset), [site.name for site in roster.sites]
    weights_by_name = dict(
        zip(names, plan_weights.get(terms.index, terms.site_weights), strict=False)
    )
    is_group_peer = np.isin(
        dataset.group_indices, dataset.group_indices[site_index : site_index + 1]
    )
    group_peers = np.flatnonzero(is_group_peer & dataset.active_mask).tolist()
    return min((weights_by_name.get(names[index], 1.0) for index in group_peers), default=1.0)


class SiteAuditor:
    """Reads each site's trace and ledger against the merged tables."""

    def __init__(
        self,
        evidence: Evidence,
        decisions: DecisionTable,
        releases: ReleaseTable,
        liveness: LivenessCheck,
        stalls: StallCheck,
    ) -> None:
        self._evidence = evidence
        self._decisions = decisions
        self._releases = releases
        self._liveness = liveness
        self._stalls = stalls
        self._ends_trial = np.isin(decisions.outcomes, _TRIAL_ENDS)
        self._lows = decisions.get_study_constants(lambda terms: terms.score_range[0])
        self._highs = decisions.get_study_constants(lambda terms: terms.score_range[1])
        self._worst_scores = decisions.get_study_constants(lambda terms: not terms.maximize)

    def audit_sites(self, site_indices: range, histories: Sequence[SiteHistory]) -> AuditResult:
        """Audit `site_indices`, whose histories are `histories`."""
        evidence, decisions = self._evidence, self._decisions
        result = AuditResult([], np.zeros((3, len(decisions.ids))), [], [])
        for site_index, history in zip(site_indices, histories, strict=True):
            trace_events = self._evidence.traces.read_events(site_index)
            activity = SiteActivity(evidence, decisions, site_index, trace_events)
            ledger = LedgerSummary(evidence, decisions, site_index)
            weights = self._compute_weights(site_index, history)
            budgets = BudgetCheck(
                evidence,
                decisions,
                self._releases,
                site_index,
                history,
                ledger,
                weights,
                activity.select_retrained(),
            )
            result.violations += budgets.violations
            result.violations += self._check_trainings(
                site_index, trace_events, activity, budgets.has_submitted
            )
            self._add_scores(result.sums, site_index, weights, ledger)
            result.liveness.append(
                self._liveness.examine_site(site_index, history, activity, budgets)
            )
            result.stalls.append(self._stalls.examine_site(site_index, activity, budgets))
        return result

    def _compute_weights(self, site_index: int, history: SiteHistory) -> FloatArray:
        decisions = self._decisions
        weights = np.ones(len(decisions.ids))
        for terms in filter(lambda terms: terms.site_weights, decisions.studies.values()):
            for version, roster in self._evidence.rosters.items():
                is_selected = decisions.ids // MAX_RUNG_COUNT // IDS_PER_ROSTER_VERSION == version
                weight = compute_site_weight(roster, terms, site_index, {})
                weights[is_selected & (decisions.study_indices == terms.index)] = weight
        planned_weights = weights.copy()
        # Only the last plan to which the site submitted an evaluation can have released it.
        for plan in (self._releases.plans[digest] for digest in history.submissions):
            roster = self._evidence.rosters[plan.round_id // IDS_PER_ROSTER_VERSION]
            planned_weights[plan.rows] = weights[plan.rows]
            for index in plan.site_weights:
                terms, rows = decisions.studies[index], plan.rows
                weight = compute_site_weight(roster, terms, site_index, plan.site_weights)
                planned_weights[rows[decisions.study_indices[rows] == index]] = weight
        return planned_weights

    def _check_trainings(
        self,
        site_index: int,
        trace_events: list[events.TraceEvent],
        activity: SiteActivity,
        has_submitted: BoolArray,
    ) -> list[str]:
        decisions, log_index, process_count = self._decisions, 0, 0
        batches: list[tuple[int, int]] = []
        for event in trace_events:
            if isinstance(event, events.Received):
                if event.is_accepted and event.kind in ("Update", "Sync"):
                    log_index = decisions.log_indices[event.digest]
            elif isinstance(event, events.Trained):
                batches.append((process_count, log_index))
            elif isinstance(event, events.Started):
                process_count, log_index = process_count + 1, event.log_index
        is_known = activity.training_rows >= 0
        rows = activity.training_rows[is_known]
        processes, known_indices = (
            np.array(batches, np.int64)
            .reshape(-1, 2)
            .T.take(activity.batch_indices[is_known], axis=1)
        )
        is_repeated = np.zeros(len(decisions.ids), np.bool_)
        for process in range(1, process_count + 1):
            counts = np.bincount(rows[processes == process], minlength=len(decisions.ids))
            is_repeated |= counts > decisions.assignments.counts
        had_ended = self._ends_trial[rows] & (decisions.decided_indices[rows] <= known_indices)
        delays = activity.training_start_times[is_known] - decisions.trial_end_times[rows]
        is_pruned = np.isin(decisions.outcomes[rows], [Outcome.PRUNED, Outcome.STOPPED])
        is_after_lease = delays > LEASE_SECONDS + self._evidence.clock_tolerance
        is_after_prune = is_pruned & (delays > self._evidence.clock_tolerance) & ~is_after_lease
        violations: list[str] = []
        for description, violated_ids in (
            ("an evaluation that never opened", activity.training_ids[~is_known]),
            ("more often than it was assigned", decisions.ids[is_repeated]),
            ("a trial whose end it had seen", decisions.ids[rows[had_ended]]),
            ("a trial after its prune", decisions.ids[rows[is_after_prune]]),
            ("a trial more than one lease after its end", decisions.ids[rows[is_after_lease]]),
        ):
            violations += describe_evaluations(
                "P3", f"site {site_index} trained {description}", violated_ids
            )
        is_trained = (
            np.isfinite(activity.start_times[:-1]) | self._releases.is_truncated[site_index]
        )
        return violations + describe_evaluations(
            "P1",
            f"site {site_index} contributed without training",
            decisions.ids[has_submitted & ~is_trained],
        )

    def _add_scores(
        self, sums: FloatArray, site_index: int, weights: FloatArray, ledger: LedgerSummary
    ) -> None:
        releases = self._releases
        weights = weights * select_site(releases.cohorts, site_index)
        weights *= np.where(
            select_site(releases.split_members, site_index), releases.split_weights, 1
        )
        scores = ((ledger.scores - self._lows) / (self._highs - self._lows)).clip(0, 1)
        scores = np.where(np.isfinite(ledger.scores), scores, self._worst_scores)
        is_known = ledger.submitted_round_ids == releases.round_ids
        sums[0] += weights * scores * is_known
        sums[1] += weights
        sums[2] += weights * ~is_known
