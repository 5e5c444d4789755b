"""Runs an audit: the hash chain, the site's witnessed hashes, P0 to P3, and the site's spending."""

import itertools
from pathlib import Path

from blindtune.audit.chain import is_in_log, locate_rewrite, verify_chain
from blindtune.audit.evidence import SiteEvidence, collect_evidence
from blindtune.audit.report import AuditReport, Finding, RecordError
from blindtune.audit.site_rules import SiteLogRules
from blindtune.protocol.messages import SiteProfile
from blindtune.protocol.records import decode_record
from blindtune.schema.errors import BlindtuneError
from blindtune.site.ledger.file import LedgerFile
from blindtune.site.ledger.store import restore_ledger_state
from blindtune.store.archive import iterate_log_entries


def audit_log(
    log_path: Path,
    ledger_path: Path,
    *,
    profile: SiteProfile | None = None,
    allow_older_log: bool = False,
) -> AuditReport:
    """Verify a log file against a site's ledger. Neither file is changed.

    Args:
        profile: The site's current budgets; by default the last that it declared in the log.
        allow_older_log: Accept a log that ends before the last record that the site has seen.
    """
    with LedgerFile(ledger_path) as file, file.open_snapshot():
        report = AuditReport(site_name=file.owner.site_name)
        hashes = verify_chain(log_path, report)
        evidence = collect_evidence(file, hashes)
        cached, state = restore_ledger_state(file)[0], evidence.state
        if (cached.rho_units, cached.exposure_units) != (state.rho_units, state.exposure_units):
            message = "the ledger's checkpoint and its entries give different sums of charges"
            report.findings.append(Finding("P2", None, None, message))
    _compare_hashes(evidence, hashes, report, allow_older_log)
    rules = SiteLogRules(file.owner, evidence, report)
    rules.spending.verify_budgets(_verify_records(log_path, rules, report))
    rules.spending.summarize_budgets(profile)
    return report


def _compare_hashes(
    evidence: SiteEvidence, hashes: list[bytes], report: AuditReport, allow_older_log: bool
) -> None:
    locate_rewrite(evidence.list_witnessed_prefixes(), hashes, report)
    matches = (position.index for position, _ in evidence.updates if is_in_log(position, hashes))
    report.witnessed_index = max(matches, default=0)
    if (seen_index := evidence.state.position.index) > report.record_count:
        message = "the site has seen these records, but the log is truncated or older"
        if allow_older_log:
            report.notes.append(f"records {len(hashes)} to {seen_index}: {message}")
        else:
            message += "; export it again, or pass --allow-older-log"
            report.findings.append(Finding("ledger", len(hashes), seen_index, message))
    if evidence.discarded_count:
        report.notes.append(
            f"a restore from a backup under a new roster discarded {evidence.discarded_count} "
            "updates that the site had seen; their charges stand"
        )
    if report.witnessed_index < report.record_count:
        report.notes.append(
            f"the ledger cannot vouch for the records after {report.witnessed_index}"
        )


def _verify_records(log_path: Path, rules: SiteLogRules, report: AuditReport) -> int:
    """Return the number of records before the first that breaks a rule. Later ones build on it."""
    for index, payload, _ in itertools.islice(iterate_log_entries(log_path), report.record_count):
        name = "record"
        try:
            event = decode_record(payload).event
            name = type(event).__name__
            rules.apply_event(index, event)
        except (RecordError, BlindtuneError, ValueError, LookupError, OverflowError) as error:
            # Array operations report inconsistent lengths and indices with the built-in types.
            check = error.check if isinstance(error, RecordError) else "format"
            report.findings.append(Finding(check, index, index, f"{name}: {error}"))
            return index - 1
    return report.record_count
