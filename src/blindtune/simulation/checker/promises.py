"""Runs every check."""

import functools
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any

import numpy as np

from blindtune.simulation.checker.decisions import DecisionTable
from blindtune.simulation.checker.evidence import Evidence, PublishedResults
from blindtune.simulation.checker.liveness import UnreleasedEvaluations
from blindtune.simulation.checker.releases import ReleaseTable
from blindtune.simulation.checker.results import ResultCheck
from blindtune.simulation.checker.site_audit import CohortSums, SiteAuditor
from blindtune.simulation.checker.site_history import read_site_histories


@dataclass(frozen=True)
class CheckResult:
    """What the checker found.

    Attributes:
        violations: Each starts with the name of its promise, such as `P1:`.
        excused_abandonments: By reason, the abandoned evaluations that P4 does not cover.
    """

    violations: list[str]
    excused_abandonments: dict[str, int]


def check_promises(
    evidence: Evidence,
    load_results: Callable[[], PublishedResults],
    map_function: Callable[..., Iterable[Any]] = map,
    batch_count: int = 1,
) -> CheckResult:
    """Judge a run from `evidence`.

    Args:
        load_results: Called while `map_function` reads the ledgers.
        map_function: Runs the work on each of `batch_count` batches of sites, such as an
            executor's `map`.
    """
    site_count = evidence.site_count
    batches = [
        range(site_count * index // batch_count, site_count * (index + 1) // batch_count)
        for index in range(batch_count)
    ]
    batch_histories = list(map_function(functools.partial(read_site_histories, evidence), batches))
    histories = [history for batch in batch_histories for history in batch]
    decisions = DecisionTable(evidence, histories)
    releases = ReleaseTable(evidence, histories, decisions)
    load_results = functools.cache(load_results)
    unreleased = UnreleasedEvaluations(evidence, histories, decisions, releases, load_results)
    auditor = SiteAuditor(evidence, decisions, releases, unreleased)
    pending_audits = map_function(auditor.audit_sites, batches, batch_histories)
    results = load_results()
    audits = list(pending_audits)
    sums = CohortSums(*np.sum([audit.sums for audit in audits], axis=0))
    responding_counts = np.sum([audit.responding_counts for audit in audits], axis=0)
    liveness_violations, excused_counts = unreleased.check_liveness(responding_counts)
    violations = sorted(
        [
            *decisions.violations,
            *releases.violations,
            *unreleased.violations,
            *liveness_violations,
            *(violation for audit in audits for violation in audit.violations),
            *ResultCheck(results, evidence, decisions, releases, sums).violations,
        ]
    )
    return CheckResult(violations, excused_counts)
