"""Each study's part of the report, with the true regret of its recommendations."""

import itertools
import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import Any

import msgspec

from blindtune.schema.api import RecommendedTrial
from blindtune.schema.study import Outcome
from blindtune.simulation.campaign import SimulatedStudy
from blindtune.simulation.objectives import compute_true_scores, estimate_best_score
from blindtune.simulation.report.evaluations_csv import MeasuredStudy
from blindtune.simulation.report.metrics import find_time_to_target, summarize_latency
from blindtune.simulation.report.schema import RecommendationChange, StudyReport
from blindtune.simulation.scenario import Scenario


def build_study_reports(
    scenario: Scenario,
    studies: Sequence[SimulatedStudy],
    measured_by_name: Mapping[str, MeasuredStudy],
    start_time: float,
) -> list[StudyReport]:
    """Return one report per study of the scenario, also for those that were never created."""
    known_params: dict[int, list[dict[str, Any]]] = defaultdict(list)
    for study in studies:
        if measured := measured_by_name.get(study.spec.name):
            known_params[id(study.objective)] += [
                change.params for change in _list_changes(measured.recommendations)
            ]
    objectives = {id(study.objective): study.objective for study in studies}
    best_scores = {
        key: estimate_best_score(
            objectives[key], scenario.sites.count, scenario.aggregation.rung_epochs[-1], params
        )
        for key, params in known_params.items()
        if params
    }
    return [
        _build_study_report(
            scenario, study, measured, best_scores.get(id(study.objective), math.nan), start_time
        )
        if (measured := measured_by_name.get(study.spec.name))
        else StudyReport(name=study.spec.name, state="not_created")
        for study in studies
    ]


def _list_changes(history: Sequence[RecommendedTrial]) -> list[RecommendedTrial]:
    """Drop the entries that only revise the estimate of the same trial."""
    return [next(entries) for _, entries in itertools.groupby(history, lambda entry: entry.trial)]


def _build_study_report(
    scenario: Scenario,
    simulated: SimulatedStudy,
    measured: MeasuredStudy,
    best_score: float,
    start_time: float,
) -> StudyReport:
    changes = _list_changes(measured.recommendations)
    latencies = (measured.decided_seconds - measured.trained_seconds)[measured.is_released]
    report = StudyReport(
        name=measured.spec.name,
        state=measured.state.value,
        created_seconds=round(measured.created_time - start_time, 3),
        ended_seconds=measured.ended_time and round(measured.ended_time - start_time, 3),
        finished_trial_count=measured.finished_trial_count,
        abandoned_count=int((measured.columns.outcomes == Outcome.ABANDONED.value).sum()),
        decision_latency_seconds=summarize_latency(latencies),
        release_latency_seconds=summarize_latency(measured.compute_release_latencies(start_time)),
    )
    if not changes:
        return report
    codes = simulated.space.encode_params([change.params for change in changes])
    true_scores = compute_true_scores(
        simulated.objective,
        scenario.sites.count,
        simulated.space.decode_columns(codes),
        measured.spec.rung_epochs[-1],
    )
    regrets = abs(best_score - true_scores).tolist()
    change_seconds = [round(change.time - measured.created_time, 3) for change in changes]
    best = measured.recommendations[-1]
    return msgspec.structs.replace(
        report,
        best_params=best.params,
        best_score_estimate=best.estimate,
        best_score_interval=(best.lower_bound, best.upper_bound),
        true_score=float(true_scores[-1]),
        true_regret=regrets[-1],
        time_to_target_seconds=find_time_to_target(change_seconds, regrets, scenario.target_regret),
        recommendations=[
            RecommendationChange(round(change.time - start_time, 3), change.params, regret)
            for change, regret in zip(changes, regrets, strict=True)
        ],
    )
