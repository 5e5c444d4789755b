"""Checks the promises of a modelled campaign, from its results and what its sites did.

The modelled sites keep no ledgers, so the rho budgets of P2, which only sites enforce, are left to
real runs. So is P0, because the rounds have no cryptography. `blindtune.simulation.checker` judges
the abandonments, as in a real run.
"""

import math

import numpy as np

from blindtune.schema.arrays import AnyArray, IntArray
from blindtune.schema.evaluations import EvaluationColumns
from blindtune.schema.study import Outcome
from blindtune.simulation.campaign import build_site_rules
from blindtune.simulation.checker.evidence import (
    Evidence,
    PublishedResults,
    concatenate_arrays,
    describe_evaluations,
)
from blindtune.simulation.checker.intervals import IntervalSet
from blindtune.simulation.checker.liveness import LivenessResult
from blindtune.simulation.checker.promises import CheckResult, check_deadlines
from blindtune.simulation.model.result import ModelResult
from blindtune.simulation.report.outages import compute_round_trip
from blindtune.simulation.report.promise_check import list_refusing_sites


def check_model(result: ModelResult) -> CheckResult:
    """Return the violations of P1, P3, P4 and of the exposure budgets, and the stalls."""
    tables, size = list(result.evaluations.values()), result.scenario.minimum_cohort_size
    history = result.state.history
    ids, is_released = history.evaluation_id, history.cohort.any(axis=1)
    released_ids, counts = np.unique(ids[is_released], return_counts=True)
    is_small = is_released & (np.bitwise_count(history.cohort).sum(axis=1) < size)
    is_late = is_released & (history.closed_time > history.deadline_time)
    unpromoted_ids = concatenate_arrays(map(_find_unpromoted_ids, tables))
    late_violations, excused_counts, unexcused_ids = _judge_abandonments(result)
    violations = [
        *describe_evaluations("P1", "a total was released twice", released_ids[counts > 1]),
        *describe_evaluations("P1", f"a cohort has fewer than K = {size} sites", ids[is_small]),
        *(
            f"P2: site {index} overspent its exposure budget"
            for index in np.flatnonzero(result.exposure_fractions > 1)
        ),
        *describe_evaluations("P3", "a rung opened without a promotion", unpromoted_ids),
        *describe_evaluations("P4", "a total was released after its deadline", ids[is_late]),
        *late_violations,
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


def _judge_abandonments(result: ModelResult) -> LivenessResult:
    """Most campaigns release every evaluation in time, and then need no trace."""
    scenario, state, tables = result.scenario, result.state, result.evaluations.values()
    end_time = result.start_time + result.duration_seconds
    open_times = state.evaluations.opened_time
    if not (result.traces.unreleased or len(open_times)):
        return LivenessResult([], {"no_majority": 0, "too_few_sites": 0}, np.zeros(0, np.int64))
    is_closed = np.isfinite(concatenate_arrays(table.closed_times for table in tables))

    def join_column(name: str) -> AnyArray:
        return concatenate_arrays(getattr(table, name) for table in tables)[is_closed]

    no_values = np.zeros((0, 0))
    results = PublishedResults(
        ids=join_column("evaluation_ids"),
        study_names=[],
        trials=join_column("trials"),
        epochs=np.zeros(0, np.int64),
        params=[],
        outcomes=join_column("outcomes"),
        cohorts=no_values.astype(np.uint8),
        is_fallback=join_column("is_fallback") > 0,
        means=join_column("means"),
        noise_sds=join_column("noise_sds"),
        opened_times=join_column("opened_times"),
        deadline_times=join_column("deadline_times"),
        closed_times=join_column("closed_times"),
        tracked_means=no_values,
    )
    times = np.c_[results.opened_times, results.closed_times]
    result.traces.checked_intervals = IntervalSet(times[np.isnan(results.means)])
    studies = {study.spec.name: study for study in result.studies}
    evidence = Evidence(
        rosters={state.roster.version: state.roster},
        profiles=[
            build_site_rules(scenario, studies, index).profile
            for index in range(scenario.sites.count)
        ],
        specs={name: study.spec for name, study in studies.items()},
        running_intervals={
            study.spec.name: [(study.progress.created_time, study.progress.ended_time or math.inf)]
            for study in state.studies
        },
        refusing_sites=list_refusing_sites(scenario, result.studies),
        traces=result.traces,
        read_ledger=lambda site_index: (),
        start_time=result.start_time,
        end_time=end_time,
        replica_count=scenario.replica_count,
        round_trip=compute_round_trip(scenario),
        majority_outages=result.majority_outages,
        leader_fault_times=result.leader_fault_times,
        site_outages=result.site_outages,
        step_seconds=1.0 + result.tick_seconds,
    )
    return check_deadlines(evidence, results)
