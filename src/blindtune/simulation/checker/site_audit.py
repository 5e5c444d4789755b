"""Each site's part of the promises: its charges, trainings, scores and readiness."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray
from blindtune.schema.study import Outcome
from blindtune.simulation.checker.availability import SiteActivity
from blindtune.simulation.checker.bounds import LEASE_SECONDS
from blindtune.simulation.checker.budgets import BudgetCheck
from blindtune.simulation.checker.decisions import DecisionTable
from blindtune.simulation.checker.declines import check_declines
from blindtune.simulation.checker.evidence import (
    Evidence,
    describe_evaluations,
)
from blindtune.simulation.checker.intervals import Interval
from blindtune.simulation.checker.ledger_summary import LedgerSummary
from blindtune.simulation.checker.liveness import LivenessCheck, SiteLiveness
from blindtune.simulation.checker.releases import ReleaseTable, select_site
from blindtune.simulation.checker.site_history import SiteHistory
from blindtune.simulation.checker.spending import SiteSpending
from blindtune.simulation.checker.stalls import SiteStalls, StallCheck
from blindtune.simulation.checker.study_stops import StopCheck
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
        weighted_scores: Has one row for the score, and one per tracked metric.
    """

    weights: FloatArray
    squared_weights: FloatArray
    unknown_weights: FloatArray
    weighted_scores: FloatArray


@dataclass
class AuditResult:
    """Of some sites. `sums` has the rows of `CohortSums`' fields; the other lists are by site."""

    violations: list[str]
    sums: FloatArray
    liveness: list[SiteLiveness]
    outages: list[list[Interval]]
    stalls: list[SiteStalls]
    stops: list[BoolArray]


class SiteAuditor:
    """Reads each site's trace and ledger against the merged tables."""

    def __init__(
        self,
        evidence: Evidence,
        decisions: DecisionTable,
        releases: ReleaseTable,
        liveness: LivenessCheck,
        stalls: StallCheck,
        stops: StopCheck,
    ) -> None:
        self._evidence = evidence
        self._decisions = decisions
        self._releases = releases
        self._liveness = liveness
        self._stalls = stalls
        self._stops = stops
        self._ends_trial = np.isin(decisions.outcomes, _TRIAL_ENDS)
        self._values = decisions.tabulate_values(evidence)

    def audit_sites(self, site_indices: range, histories: Sequence[SiteHistory]) -> AuditResult:
        """Audit `site_indices`, whose histories are `histories`."""
        evidence, decisions = self._evidence, self._decisions
        result = AuditResult(
            [], np.zeros((3 + len(self._values.lows), len(decisions.ids))), [], [], [], []
        )
        for site_index, history in zip(site_indices, histories, strict=True):
            trace_events = self._evidence.traces.read_events(site_index)
            activity = SiteActivity(evidence, decisions, site_index, trace_events)
            ledger = LedgerSummary(evidence, decisions, site_index)
            tables = evidence, decisions, self._releases, site_index, history
            spending = SiteSpending(*tables, activity)
            result.violations += BudgetCheck(*tables, ledger, activity, spending).violations
            result.violations += check_declines(decisions, site_index, activity, spending)
            result.violations += self._check_trainings(
                site_index, trace_events, activity, spending.has_submitted
            )
            self._add_scores(result.sums, site_index, spending.released_weights, ledger)
            result.liveness.append(
                self._liveness.examine_site(site_index, history, activity, spending)
            )
            result.outages.append(activity.list_outages())
            result.stalls.append(self._stalls.examine_site(site_index, activity, spending))
            result.stops.append(self._stops.examine_site(activity, spending))
        return result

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
        is_trained = np.isfinite(activity.start_times[:-1])
        is_trained |= self._releases.select_untraced(site_index)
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
        scores = ((ledger.scores - self._values.lows) / self._values.spans).clip(0, 1)
        scores = np.where(np.isfinite(ledger.scores), scores, self._values.worst_scores)
        is_known = ledger.submitted_round_ids == releases.round_ids
        sums[:3] += weights, weights**2, weights * ~is_known
        sums[3:] += weights * scores * is_known
