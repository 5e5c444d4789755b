"""Runs every check."""

import functools
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any

import numpy as np

from blindtune.schema.arrays import IntArray
from blindtune.simulation.checker.availability import SiteActivity
from blindtune.simulation.checker.decisions import DecisionTable
from blindtune.simulation.checker.evidence import Evidence, PublishedResults
from blindtune.simulation.checker.liveness import Deadlines, LivenessCheck, LivenessResult
from blindtune.simulation.checker.offers import check_offers
from blindtune.simulation.checker.releases import ReleaseTable
from blindtune.simulation.checker.results import ResultCheck
from blindtune.simulation.checker.site_audit import CohortSums, SiteAuditor
from blindtune.simulation.checker.site_history import read_site_histories
from blindtune.simulation.checker.spending import SiteSpending
from blindtune.simulation.checker.stalls import StallCheck
from blindtune.simulation.checker.study_stops import StopCheck
from blindtune.simulation.checker.terms import check_terms


@dataclass(frozen=True)
class CheckResult:
    """What the checker found.

    Attributes:
        violations: Each starts with the name of its promise, such as `P1:`.
        excused_abandonments: By reason, the abandoned evaluations that P4 does not cover.
        unexcused_ids: The evaluations of the violation `liveness.UNEXCUSED`.
        stalls: Work that waited without need.
    """

    violations: list[str]
    excused_abandonments: dict[str, int]
    unexcused_ids: IntArray
    stalls: list[str]


def check_promises(
    evidence: Evidence,
    load_results: Callable[[], PublishedResults],
    map_function: Callable[..., Iterable[Any]] = map,
    batch_count: int = 1,
) -> CheckResult:
    """Judge a run from `evidence`.

    Args:
        load_results: Called once the traces are merged, so it may wait for another thread.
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
    results = load_results()
    deadlines = Deadlines(evidence, decisions, releases, results)
    liveness = LivenessCheck(evidence, decisions, releases, deadlines)
    stalls = StallCheck(evidence, decisions, releases, deadlines)
    stops = StopCheck(evidence, decisions, results)
    auditor = SiteAuditor(evidence, decisions, releases, liveness, stalls, stops)
    audits = list(map_function(auditor.audit_sites, batches, batch_histories))
    totals = np.sum([audit.sums for audit in audits], axis=0)
    sums = CohortSums(totals[0], totals[1], totals[2], totals[3:])
    liveness_violations, excused_counts, unexcused_ids = liveness.judge_evaluations(
        [site for audit in audits for site in audit.liveness]
    )
    violations = sorted(
        [
            *decisions.violations,
            *releases.violations,
            *check_terms(evidence, decisions, releases),
            *liveness_violations,
            *check_offers(
                evidence, decisions, deadlines, [site for audit in audits for site in audit.outages]
            ),
            *stops.list_violations([site for audit in audits for site in audit.stops]),
            *(violation for audit in audits for violation in audit.violations),
            *ResultCheck(results, evidence, decisions, releases, sums).violations,
        ]
    )
    site_stalls = [site for audit in audits for site in audit.stalls]
    return CheckResult(violations, excused_counts, unexcused_ids, stalls.list_stalls(site_stalls))


def check_deadlines(evidence: Evidence, results: PublishedResults) -> LivenessResult:
    """Run only the checks of `check_promises` that judge abandonments. They read no ledger."""
    histories = read_site_histories(evidence, range(evidence.site_count))
    decisions = DecisionTable(evidence, histories)
    releases = ReleaseTable(evidence, histories, decisions)
    deadlines = Deadlines(evidence, decisions, releases, results)
    liveness, sites, outages = LivenessCheck(evidence, decisions, releases, deadlines), [], []
    for index, history in enumerate(histories):
        activity = SiteActivity(evidence, decisions, index, evidence.traces.read_events(index))
        spending = SiteSpending(evidence, decisions, releases, index, history, activity)
        sites.append(liveness.examine_site(index, history, activity, spending))
        outages.append(activity.list_outages())
    result = liveness.judge_evaluations(sites)
    result.violations.extend(check_offers(evidence, decisions, deadlines, outages))
    return result
