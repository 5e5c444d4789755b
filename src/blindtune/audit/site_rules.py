"""The rules that tie the log to one site: its spending, and what it saw and did."""

from collections.abc import Sequence

from blindtune.audit.evidence import SiteEvidence
from blindtune.audit.log_rules import LogRules, describe_evaluation
from blindtune.audit.lost_releases import RepeatCheck
from blindtune.audit.quota_rules import QuotaRules
from blindtune.audit.report import AuditReport, RecordError
from blindtune.audit.spending import LogSpending, PlanCharges, compute_plan_charges
from blindtune.crypto.redaction import SALT_SIZE
from blindtune.protocol import records
from blindtune.protocol.bitmaps import decode_bitmap
from blindtune.protocol.messages import Plan
from blindtune.protocol.plan import PlanCohorts
from blindtune.schema.arrays import IntArray
from blindtune.schema.study import Outcome
from blindtune.site.ledger.file import LedgerOwner


class SiteLogRules:
    """Checks each event against the site's ledger, and passes it on to `LogRules`."""

    def __init__(self, owner: LedgerOwner, evidence: SiteEvidence, report: AuditReport) -> None:
        self._owner = owner
        self._evidence = evidence
        self._report = report
        self._log = LogRules()
        self._site_index = -1
        self._planned_charges: dict[int, PlanCharges | None] = {}
        self._repeats = RepeatCheck(evidence, report)
        self._quotas = QuotaRules(report)
        self.spending = LogSpending(evidence, report)

    def apply_event(self, log_index: int, event: records.LogEvent) -> None:
        if isinstance(event, records.RoundReleased):
            self._count_releases(event)
        if isinstance(event, records.RoundReleased | records.TrialsDecided):
            is_final = event.outcomes != Outcome.WAITING.value
            self._compare_outcomes(
                event.evaluation_ids[is_final], event.outcomes[is_final].tolist()
            )
        self._log.apply_event(event)
        self._quotas.apply_event(log_index, event)
        match event:
            case records.RosterAdopted():
                self._locate_site()
            case records.SitesJoined() if self._site_index in event.site_indices:
                position = event.site_indices.index(self._site_index)
                if event.salts and len(event.salts[position]) != SALT_SIZE:
                    option = f"--site {self._owner.site_name}"
                    raise RecordError(
                        "ledger", f"this site's profile is omitted; export with {option}"
                    )
                self.spending.declarations.append((log_index, event.profiles[position]))
            case records.RoundPlanned():
                self._check_plan(log_index, event.plan)
            case records.RoundCommitted():
                self._check_commit(log_index, event)
            case records.RoundsAborted():
                for round_id in event.round_ids:
                    self._planned_charges.pop(round_id, None)
            case records.SiteExcluded():
                name, reason = self._log.roster.sites[event.site_index].name, event.fault.reason
                self._report.notes.append(f"record {log_index}: site {name!r} {reason}")
            case records.TotalsRejected():
                message = f"the totals of round {event.round_id} failed their check"
                self._report.notes.append(f"record {log_index}: {message}")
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
        for index, site in enumerate(roster.sites):
            if site.name == (entries[0].name if entries else owner.site_name):
                self._site_index = index

    def _check_plan(self, log_index: int, plan: Plan) -> None:
        accepted = self._evidence.plans.get(plan.round_id)
        if accepted is not None and accepted.plan_digest != plan.digest:
            raise RecordError("P1", f"the site accepted another plan for round {plan.round_id}")
        if profile := self.spending.find_profile(log_index):
            self._planned_charges[plan.round_id] = compute_plan_charges(
                log_index, plan, self._log, self._site_index, profile
            )

    def _check_commit(self, log_index: int, event: records.RoundCommitted) -> None:
        round_id, plan = event.round_id, self._log.get_plan(event.round_id)
        if confirmed := self._evidence.confirmations.get(round_id):
            if confirmed.survivors != event.survivors:
                raise RecordError("P1", f"the site confirmed other survivors for round {round_id}")
            if confirmed.scope not in (None, event.scope):
                raise RecordError("P1", f"the site confirmed another scope for round {round_id}")
        scope_ids = plan.evaluation_ids[plan.select_scope(event.scope)]
        self._repeats.check_commit(log_index, self._log, scope_ids)
        charges = self._planned_charges.pop(round_id, None)
        survivors = decode_bitmap(event.survivors, self._log.roster.site_count)
        if charges and survivors[self._site_index]:
            self.spending.add_contribution(log_index, charges.select_evaluations(scope_ids))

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
            plan, is_member = self._log.get_plan(event.round_id), cohorts[:, self._site_index]
            is_split = PlanCohorts(plan, self._log.roster).split_members[:, self._site_index]
            positions = plan.evaluation_ids.searchsorted(event.evaluation_ids[is_member])
            report.site_release_count += len(positions)
            report.split_release_count += int(is_split[positions].sum())
