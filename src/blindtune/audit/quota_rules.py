"""Checks each new or extended study against the quota that the log gives its owner."""

from dataclasses import dataclass

from blindtune.audit.report import AuditReport, Finding
from blindtune.protocol import records
from blindtune.protocol.quotas import QuotaTable

_TOLERANCE = 1e-6


@dataclass
class _Reservation:
    """`fraction` is 0 for a study without any budget, or whose reservation is not logged."""

    definition: records.StudyCreated
    fraction: float = 0.0
    is_unfinished: bool = True


class QuotaRules:
    """Sums only the shares of unfinished studies. The coordinator also counts spent budget.

    A violation is a finding, but the audit continues, because no later record builds on it.
    """

    def __init__(self, report: AuditReport) -> None:
        self._report = report
        self._quotas = QuotaTable()
        self._reservations: list[_Reservation] = []

    def apply_event(self, log_index: int, event: records.LogEvent) -> None:
        match event:
            case records.EqualQuotaSet():
                self._quotas.apply_event(event)
            case records.QuotaSet():
                self._quotas.apply_event(event)
                self._note_change(log_index, event)
            case records.StudyCreated():
                self._reservations.append(reservation := _Reservation(event))
                self._check_priority(log_index, event)
                self._reserve_share(log_index, reservation, event, event.spec.budget_fraction)
            case records.StudyExtended():
                reservation = self._reservations[event.study_index]
                self._reserve_share(log_index, reservation, event, event.budget_fraction)
            case records.ShareRaised():
                self._reservations[event.study_index].fraction = event.budget_fraction
            case records.StudyStateChanged() if event.state.is_terminal:
                self._reservations[event.study_index].is_unfinished = False

    def _note_change(self, log_index: int, event: records.QuotaSet) -> None:
        quotas = self._quotas
        quota = quotas.get_default() if event.user is None else quotas.get_quota(event.user)
        subject = "the default quota" if event.user is None else f"the quota of {event.user!r}"
        self._report.notes.append(
            f"record {log_index}: user {event.operator!r} set {subject} to budget_fraction = "
            f"{quota.budget_fraction:.4g} and max_priority = {quota.max_priority:g}"
        )

    def _check_priority(self, log_index: int, event: records.StudyCreated) -> None:
        if event.spec.priority > (limit := self._quotas.get_quota(event.owner).max_priority):
            self._add_finding(
                log_index,
                f"study {event.spec.name!r} has priority = {event.spec.priority:g}, above "
                f"max_priority = {limit:g} of user {event.owner!r}",
            )

    def _reserve_share(
        self,
        log_index: int,
        reservation: _Reservation,
        event: records.StudyCreated | records.StudyExtended,
        fraction: float,
    ) -> None:
        study = reservation.definition
        if study.spec.total_noise is not None or not study.precision_budget:
            fraction = event.reserved_fraction or 0.0
        # An ended study that runs again can have spent all of its former share.
        is_raised = fraction > reservation.fraction + _TOLERANCE
        reservation.fraction, reservation.is_unfinished = fraction, True
        if not is_raised or (limit := self._quotas.get_quota(study.owner).budget_fraction) >= 1:
            return
        total = sum(
            other.fraction
            for other in self._reservations
            if other.is_unfinished
            and (other.definition.owner, other.definition.dataset) == (study.owner, study.dataset)
        )
        if total > limit + _TOLERANCE:
            self._add_finding(
                log_index,
                f"with study {study.spec.name!r}, user {study.owner!r} reserves {total:.4g} of "
                f"the budgets, above the quota budget_fraction = {limit:.4g}",
            )

    def _add_finding(self, log_index: int, message: str) -> None:
        self._report.findings.append(Finding("quota", log_index, log_index, message))
