"""Checks the promises of a modelled campaign, from its results and what its sites did.

The modelled sites keep no ledgers, so the rho budgets of P2, which only sites enforce, are left to
`blindtune.simulation.checker`. So is P0, because the rounds have no cryptography.
"""

import math

import numpy as np

from blindtune.protocol.deadlines import compute_closing_seconds
from blindtune.schema.arrays import BoolArray, IntArray
from blindtune.schema.evaluations import EvaluationColumns
from blindtune.schema.study import Outcome
from blindtune.simulation.checker.availability import IntervalSet
from blindtune.simulation.checker.evidence import concatenate_arrays, describe_evaluations
from blindtune.simulation.checker.liveness import UNEXCUSED
from blindtune.simulation.checker.promises import CheckResult
from blindtune.simulation.model.result import ModelResult
from blindtune.simulation.report.outages import compute_round_trip


def check_model(result: ModelResult) -> CheckResult:
    """Return the violations of P1, P3, P4 and of the exposure budgets, and the stalls."""
    tables, size = list(result.evaluations.values()), result.scenario.minimum_cohort_size
    history = result.state.history
    ids, is_released = history.evaluation_id, history.cohort.any(axis=1)
    released_ids, counts = np.unique(ids[is_released], return_counts=True)
    is_small = is_released & (np.bitwise_count(history.cohort).sum(axis=1) < size)
    is_late = is_released & (history.closed_time > history.deadline_time)
    unpromoted_ids = concatenate_arrays(map(_find_unpromoted_ids, tables))
    unexcused_ids, excused_counts = _judge_abandonments(result)
    violations = [
        *describe_evaluations("P1", "a total was released twice", released_ids[counts > 1]),
        *describe_evaluations("P1", f"a cohort has fewer than K = {size} sites", ids[is_small]),
        *(
            f"P2: site {index} overspent its exposure budget"
            for index in np.flatnonzero(result.exposure_fractions > 1)
        ),
        *describe_evaluations("P3", "a rung opened without a promotion", unpromoted_ids),
        *describe_evaluations("P4", "a total was released after its deadline", ids[is_late]),
        *describe_evaluations("P4", UNEXCUSED, unexcused_ids),
    ]
    return CheckResult(violations, excused_counts, unexcused_ids, result.stalls)


def _find_unpromoted_ids(columns: EvaluationColumns) -> IntArray:
    """The rows are in the order of trials and rungs."""
    follows_promotion = np.zeros(len(columns.trials), np.bool_)
    follows_promotion[1:] = (
        (np.diff(columns.evaluation_ids) == 1)
        & (columns.outcomes[:-1] == Outcome.PROMOTED.value)
        & (columns.closed_times[:-1] <= columns.opened_times[1:])
    )
    is_first = (columns.rungs == 0) | columns.is_confirmation
    return np.asarray(columns.evaluation_ids[~is_first & ~follows_promotion])


def _judge_abandonments(result: ModelResult) -> tuple[IntArray, dict[str, int]]:
    """P4 covers an evaluation if K sites were ready at its closing window, and kept responding."""
    scenario, counts, unexcused_ids = result.scenario, {"no_majority": 0, "too_few_sites": 0}, []
    seconds = compute_closing_seconds(
        scenario.sites.count,
        compute_round_trip(scenario),
        scenario.aggregation.deadline_base_seconds,
    )
    site_outages = list(map(IntervalSet, result.site_outages.values()))
    majority_outages = IntervalSet(result.majority_outages)
    for columns in result.evaluations.values():
        for row in np.flatnonzero(columns.outcomes == Outcome.ABANDONED.value):
            key, deadline_time = int(columns.evaluation_ids[row]), columns.deadline_times[row]
            end_time = deadline_time if math.isfinite(deadline_time) else columns.closed_times[row]
            is_counted: BoolArray = result.ready_times[key] <= end_time - seconds
            is_counted &= [not _overlaps(outages, end_time, seconds) for outages in site_outages]
            if _overlaps(majority_outages, end_time, seconds):
                counts["no_majority"] += 1
            elif is_counted.sum() < scenario.minimum_cohort_size:
                counts["too_few_sites"] += 1
            else:
                unexcused_ids.append(key)
    return np.array(unexcused_ids, np.int64), counts


def _overlaps(intervals: IntervalSet, end_time: float, seconds: float) -> bool:
    return bool(intervals.find_last_ends(np.array([end_time]))[0] >= end_time - seconds)
