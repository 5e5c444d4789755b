"""Finds a release of a study, trial and rung that the site saw committed in a lost history."""

from blindtune.audit.evidence import SiteEvidence, list_evaluation_names
from blindtune.audit.log_rules import LogRules
from blindtune.audit.report import AuditReport, Finding
from blindtune.schema.arrays import IntArray


class RepeatCheck:
    """`LogRules` finds every repeat within the log. This covers those across a restore."""

    def __init__(self, evidence: SiteEvidence, report: AuditReport) -> None:
        self._locked_versions = evidence.locked_versions
        self._report = report
        self._has_reported = False

    def check_commit(self, log_index: int, log: LogRules, evaluation_ids: IntArray) -> None:
        version, rows = log.roster.version, log.trials.find_open_rows(evaluation_ids)
        for name in list_evaluation_names(log.trials, rows, log.catalog) if version > 1 else ():
            if self._locked_versions.get(name, version) < version and not self._has_reported:
                self._has_reported = True
                message = (
                    f"rung {name.rung} of trial {name.trial_number} of study {name.study!r} is "
                    f"committed again, after roster version {self._locked_versions[name]}"
                )
                self._report.findings.append(Finding("P1", log_index, log_index, message))
