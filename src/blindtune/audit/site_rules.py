"""The rules that tie the log to one site: its spending (P2), and what it saw and did (P1, P3)."""

import itertools
from collections.abc import Sequence

import numpy as np

from blindtune.audit.evidence import SiteEvidence
from blindtune.audit.log_rules import LogRules, describe_evaluation
from blindtune.audit.report import AuditReport, RecordError
from blindtune.crypto.fixed_point import SCALE
from blindtune.privacy.accounting import (
    compute_evaluation_rho,
    compute_site_weight,
    count_rho_units,
)
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import records
from blindtune.protocol.bitmaps import decode_bitmap
from blindtune.protocol.messages import Plan
from blindtune.protocol.plan import PlanCohorts
from blindtune.protocol.trial_table import get_rungs
from blindtune.schema.arrays import IntArray
from blindtune.site.ledger.file import LedgerOwner


class SiteLogRules:
    """Checks each event against the site's ledger, and passes it on to `LogRules`.

    Attributes:
        declared_budgets: Every budget that the site declared when it connected.
        charged_units: The cost of the evaluations whose committed rounds have this site's score.
    """

    def __init__(self, owner: LedgerOwner, evidence: SiteEvidence, report: AuditReport) -> None:
        self._owner = owner
        self._evidence = evidence
        self._report = report
        self._log = LogRules()
        self._site_index = -1
        self._planned_costs: dict[int, dict[int, float]] = {}
        self.declared_budgets: list[SiteBudget] = []
        self.charged_units = 0

    def apply_event(self, log_index: int, event: records.LogEvent) -> None:
        if isinstance(event, records.RoundReleased):
            self._compare_outcomes(event.evaluation_ids, event.outcomes.tolist())
            self._count_releases(event)
        self._log.apply_event(event)
        match event:
            case records.RosterAdopted():
                self._locate_site()
            case records.SitesJoined() if self._site_index in event.site_indices:
                profile = event.profiles[event.site_indices.index(self._site_index)]
                self.declared_budgets.append(profile.budget)
            case records.RoundPlanned():
                self._check_plan(event.plan)
            case records.RoundCommitted():
                self._check_commit(log_index, event)
            case records.RoundsAborted():
                for round_id in event.round_ids:
                    self._planned_costs.pop(round_id, None)
            case records.EvaluationsClosed():
                ids = event.evaluation_ids
                self._compare_outcomes(ids, [event.outcome] * len(ids))

    def _locate_site(self) -> None:
        """A site that joined later is not in the roster. One that replaced its key has moved."""
        roster, owner = self._log.roster, self._owner
        entries = roster.sites[owner.site_index :]
        if roster.consortium != owner.consortium or (
            entries and entries[0].identity_key != owner.identity_key
        ):
            raise RecordError("ledger", "the roster lacks this site: is the log another's?")
        for index, site in enumerate(entries, owner.site_index):
            if site.name == entries[0].name:
                self._site_index = index

    def _check_plan(self, plan: Plan) -> None:
        accepted = self._evidence.plans.get(plan.round_id)
        if accepted is not None and accepted.plan_digest != plan.digest:
            raise RecordError("P1", f"the site accepted another plan for round {plan.round_id}")
        costs = self._planned_costs[plan.round_id] = {}
        if not self.declared_budgets:
            return
        log, record_count = self._log, self.declared_budgets[-1].validation_records
        ids = plan.evaluation_ids[
            PlanCohorts(plan, log.roster).select_evaluations(self._site_index)
        ]
        keys = np.c_[log.trials.study_indices[log.trials.find_rows(ids)], get_rungs(ids)]
        distinct_keys, key_indices = np.unique(keys, axis=0, return_inverse=True)
        distinct_costs = [
            compute_evaluation_rho(
                log.catalog.terms[study].total_noise[rung],
                record_count,
                compute_site_weight(record_count, log.catalog.terms[study].record_cap),
                SCALE,
            )
            for study, rung in distinct_keys.tolist()
        ]
        costs.update(zip(ids.tolist(), np.array(distinct_costs)[key_indices].tolist(), strict=True))

    def _check_commit(self, log_index: int, event: records.RoundCommitted) -> None:
        evidence, round_id = self._evidence, event.round_id
        if evidence.survivors.get(round_id, event.survivors) != event.survivors:
            raise RecordError("P1", f"the site confirmed other survivors for round {round_id}")
        costs = self._planned_costs.pop(round_id)
        survivors = decode_bitmap(event.survivors, self._log.roster.site_count)
        if self._site_index < 0 or not survivors[self._site_index]:
            return
        self.charged_units += count_rho_units(np.fromiter(costs.values(), np.float64))
        # A copy of the ledger that is older than the log lacks the later charges.
        if log_index <= evidence.state.position.index:
            # A difference of key views would iterate over every charge of the ledger.
            for evaluation_id in itertools.filterfalse(evidence.costs.__contains__, costs):
                name = describe_evaluation(evaluation_id)
                raise RecordError("P2", f"the site contributed to {name} without a charge")

    def _compare_outcomes(self, evaluation_ids: IntArray, outcomes: Sequence[int]) -> None:
        for evaluation_id, outcome in zip(evaluation_ids.tolist(), outcomes, strict=True):
            if self._evidence.outcomes.get(evaluation_id, outcome) != outcome:
                name = describe_evaluation(evaluation_id)
                raise RecordError("P3", f"the site was sent another decision for {name}")

    def _count_releases(self, event: records.RoundReleased) -> None:
        report, cohorts = self._report, self._log.get_released_cohorts(event)
        if not len(cohorts):
            return
        size = int(cohorts.sum(axis=1).min())
        report.smallest_cohort_size = min(size, report.smallest_cohort_size or size)
        report.release_count += len(cohorts)
        if self._site_index >= 0:
            site_count = int(cohorts[:, self._site_index].sum())
            report.site_release_count += site_count
            if not self._log.get_plan(event.round_id).is_grouped:
                report.fallback_release_count += site_count
