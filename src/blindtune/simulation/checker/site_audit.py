"""P2, and each site's part of the other promises: its trainings, scores and readiness."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from blindtune.crypto.fixed_point import SCALE
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.simulation.checker.availability import list_site_absences
from blindtune.simulation.checker.deadlines import UnreleasedEvaluations
from blindtune.simulation.checker.decisions import DecisionTable
from blindtune.simulation.checker.evidence import (
    Evidence,
    concatenate_arrays,
    describe_evaluations,
)
from blindtune.simulation.checker.releases import ReleaseTable, select_site
from blindtune.simulation.checker.site_history import SiteHistory
from blindtune.simulation.trace import events
from blindtune.simulation.trace.packing import unpack_batches
from blindtune.site.ledger import entries as ledger_entries

_SUMMATION_TOLERANCE = 1e-12


@dataclass
class CohortSums:
    """Per evaluation, sums over the sites in its total. Scores are normalized to [0, 1].

    Attributes:
        unknown_weights: Of the sites whose ledger has lost the score.
    """

    weighted_scores: FloatArray
    weights: FloatArray
    squared_weights: FloatArray
    unknown_weights: FloatArray


@dataclass
class AuditResult:
    """What some sites add up to. `sums` has one row per field of `CohortSums`."""

    violations: list[str]
    sums: FloatArray
    responding_counts: IntArray


class SiteAuditor:
    """Reads each site's trace and ledger against the merged tables."""

    def __init__(
        self,
        evidence: Evidence,
        decisions: DecisionTable,
        releases: ReleaseTable,
        unreleased: UnreleasedEvaluations,
    ) -> None:
        self._evidence = evidence
        self._decisions = decisions
        self._releases = releases
        self._unreleased = unreleased
        self._total_noise = decisions.get_rung_values(lambda terms: terms.total_noise)
        self._record_caps = decisions.get_study_constants(lambda terms: terms.record_cap or 1)
        self._lows = decisions.get_study_constants(lambda terms: terms.score_range[0])
        self._highs = decisions.get_study_constants(lambda terms: terms.score_range[1])
        self._worst_scores = decisions.get_study_constants(lambda terms: not terms.maximize)

    def audit_sites(self, site_indices: range, histories: Sequence[SiteHistory]) -> AuditResult:
        """Audit `site_indices`, whose histories are `histories`."""
        result = AuditResult(
            [],
            np.zeros((4, len(self._decisions.ids))),
            np.zeros((2, len(self._unreleased.rows)), np.int64),
        )
        for site_index, history in zip(site_indices, histories, strict=True):
            trace_events = self._evidence.traces.read_events(site_index)
            ledger = _LedgerSummary(self._evidence, self._decisions, site_index)
            record_count = self._evidence.budgets[site_index].validation_records
            weights = np.minimum(record_count / self._record_caps, 1.0)
            submitted_indices = self._find_submissions(site_index, history)
            result.violations += self._check_budget(site_index, submitted_indices, weights, ledger)
            result.violations += self._check_trainings(
                site_index, history, trace_events, submitted_indices > 0
            )
            self._add_scores(result.sums, site_index, weights, ledger)
            if len(self._unreleased.rows):
                result.responding_counts += self._unreleased.select_responding(
                    history,
                    list_site_absences(self._evidence, site_index, trace_events),
                    self._find_ready_times(trace_events),
                )
        return result

    def _find_submissions(self, site_index: int, history: SiteHistory) -> IntArray:
        """Return the site's log index when it first contributed to each evaluation, or 0."""
        log_indices = np.zeros(len(self._decisions.ids), np.int64)
        for digest, update_count in reversed(history.submissions.items()):
            plan = self._releases.plans[digest]
            log_indices[plan.rows[select_site(plan.cohorts, site_index)]] = (
                self._decisions.log_indices[history.updates[update_count - 1][0]]
                if update_count
                else 1
            )
        return log_indices

    def _check_budget(
        self,
        site_index: int,
        submitted_indices: IntArray,
        weights: FloatArray,
        ledger: "_LedgerSummary",
    ) -> list[str]:
        """A release costs rho = sensitivity**2 / (2 variance) (Bun and Steinke, 2016)."""
        budget, ids = self._evidence.budgets[site_index], self._decisions.ids
        has_submitted = submitted_indices > 0
        sensitivities = np.floor(weights * SCALE / budget.validation_records) + 1
        costs = (sensitivities / (self._total_noise * SCALE)) ** 2 / 2
        spent = float(costs[has_submitted].sum())
        violations = []
        if spent > budget.rho_budget * (1 + _SUMMATION_TOLERANCE):
            violations.append(
                f"P2: site {site_index} contributed to evaluations that cost rho = {spent:.6g}, "
                f"above its budget of {budget.rho_budget:.6g}"
            )
        # A ledger that has not caught up with a submission may be an old copy that awaits a Sync.
        is_due = has_submitted & (submitted_indices < ledger.log_index)
        for description, is_violated in (
            ("with less than its minimum noise", self._total_noise < budget.minimum_total_noise),
            ("without a sufficient charge", is_due & (ledger.costs < costs * (1 - 1e-9))),
        ):
            violations += describe_evaluations(
                "P2",
                f"site {site_index} contributed {description}",
                ids[has_submitted & is_violated],
            )
        return violations

    def _check_trainings(
        self,
        site_index: int,
        history: SiteHistory,
        trace_events: list[events.TraceEvent],
        has_submitted: BoolArray,
    ) -> list[str]:
        """Stopping a training takes time, so only a repeated or a long closed one is a fault."""
        decisions = self._decisions
        batches: list[list[bytes]] = []
        for event in trace_events:
            if isinstance(event, events.Started):
                batches.append([])
            elif isinstance(event, events.Trained):
                batches[-1].append(event.evaluation_ids)
        first_indices = {
            process: decisions.log_indices[digest] for digest, _, process in history.updates[::-1]
        }
        violations: list[str] = []
        is_trained = np.full(len(decisions.ids), self._releases.is_truncated[site_index])
        for process, process_batches in enumerate(batches):
            ids = unpack_batches(process_batches)[0]
            rows = decisions.find_rows(ids)
            counts = np.bincount(rows[rows >= 0], minlength=len(decisions.ids))
            is_trained |= counts > 0
            was_closed = decisions.closed_indices <= first_indices.get(process, 0)
            for description, violated_ids in (
                ("an evaluation that was never assigned", ids[rows < 0]),
                ("an evaluation twice", decisions.ids[counts > 1]),
                ("an evaluation that had closed", decisions.ids[(counts > 0) & was_closed]),
            ):
                violations += describe_evaluations(
                    "P3", f"site {site_index} trained {description}", violated_ids
                )
        return violations + describe_evaluations(
            "P1",
            f"site {site_index} contributed without training",
            decisions.ids[has_submitted & ~is_trained],
        )

    def _add_scores(
        self, sums: FloatArray, site_index: int, weights: FloatArray, ledger: "_LedgerSummary"
    ) -> None:
        weights = weights * select_site(self._releases.cohorts, site_index)
        scores = ((ledger.scores - self._lows) / (self._highs - self._lows)).clip(0, 1)
        scores = np.where(np.isfinite(ledger.scores), scores, self._worst_scores)
        is_known = ledger.submitted_round_ids == self._releases.round_ids
        sums[0] += weights * scores * is_known
        sums[1] += weights
        sums[2] += weights**2
        sums[3] += weights * ~is_known

    def _find_ready_times(self, trace_events: list[events.TraceEvent]) -> FloatArray:
        """Return when the site last reported each evaluation ready; infinity if it declined."""
        sent = [
            event
            for event in trace_events
            if isinstance(event, events.Sent) and event.evaluation_ids and not event.is_dropped
        ]
        ids, batch_indices = unpack_batches([event.evaluation_ids for event in sent])
        times = np.array([event.time if event.kind == "Ready" else np.inf for event in sent])
        # The extra element absorbs unknown ids, whose row is -1.
        ready_times = np.full(len(self._decisions.ids) + 1, -np.inf)
        np.maximum.at(ready_times, self._decisions.find_rows(ids), times[batch_indices])
        return np.where(ready_times == -np.inf, np.inf, ready_times)[:-1]


class _LedgerSummary:
    """Per evaluation, what one ledger holds. It does not use `LedgerState`."""

    def __init__(self, evidence: Evidence, decisions: DecisionTable, site_index: int) -> None:
        self.log_index = 0
        charges: list[tuple[IntArray, FloatArray]] = []
        scores: list[tuple[IntArray, FloatArray]] = []
        rounds: list[tuple[IntArray, FloatArray]] = []
        for entry in evidence.read_ledger(site_index):
            if isinstance(entry, ledger_entries.ScoresStored):
                scores.append((entry.evaluation_ids, entry.scores))
            elif isinstance(entry, ledger_entries.UpdateReceived):
                self.log_index = entry.update.position.index
            elif isinstance(
                entry, ledger_entries.EvaluationsCharged | ledger_entries.ChargesRestored
            ):
                charges.append((entry.evaluation_ids, entry.costs))
            elif isinstance(entry, ledger_entries.PlanAccepted) and entry.has_submitted:
                ids = entry.cohort_evaluation_ids
                rounds.append((ids, np.full(len(ids), float(entry.round_id))))
        self.costs, self.scores, self.submitted_round_ids = (
            self._scatter_values(decisions, pairs) for pairs in (charges, scores, rounds)
        )

    @staticmethod
    def _scatter_values(
        decisions: DecisionTable, pairs: list[tuple[IntArray, FloatArray]]
    ) -> FloatArray:
        """Return each evaluation's last value, or 0."""
        values = np.zeros(len(decisions.ids) + 1)
        rows = decisions.find_rows(concatenate_arrays(pair[0] for pair in pairs))
        values[rows] = concatenate_arrays(pair[1] for pair in pairs)
        return values[:-1]
