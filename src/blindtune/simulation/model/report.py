"""Builds the report of `simulate` for a modelled campaign."""

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.api.results import capture_recommendations
from blindtune.coordinator.state.study import Study
from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.simulation.model.promise_check import check_model
from blindtune.simulation.model.result import ModelResult
from blindtune.simulation.model.slot_time import measure_slot_time
from blindtune.simulation.report.build import build_report
from blindtune.simulation.report.evaluations_csv import MeasuredStudy
from blindtune.simulation.report.metrics import compute_failover_seconds
from blindtune.simulation.report.schema import Report, SiteReport


def measure_studies(result: ModelResult) -> list[MeasuredStudy]:
    """Return the rows of `evaluations.csv`. The model does not measure `trained_seconds`."""
    return [_measure_study(result, study) for study in result.state.studies]


def _measure_study(result: ModelResult, study: Study) -> MeasuredStudy:
    columns, progress = result.evaluations[study.spec.name], study.progress
    ids, roster = columns.evaluation_ids, result.state.roster
    return MeasuredStudy(
        spec=study.spec,
        state=progress.state,
        created_time=progress.created_time,
        ended_time=progress.ended_time,
        finished_trial_count=progress.finished_count,
        recommendations=capture_recommendations(study, roster, progress.recommendations)(),
        columns=columns,
        trained_seconds=np.full(len(ids), np.nan),
        cohort_trained_seconds=_look_up_times(result.trained_times_by_id, ids) - result.start_time,
        decided_seconds=_look_up_times(result.decided_times_by_id, ids) - result.start_time,
    )


def _look_up_times(times_by_id: dict[int, float], evaluation_ids: IntArray) -> FloatArray:
    return np.array([times_by_id.get(key, np.nan) for key in evaluation_ids.tolist()])


def build_model_report(result: ModelResult, measured_studies: list[MeasuredStudy]) -> Report:
    """Return the report, whose sites' budgets are those of the log."""
    start_time = result.start_time
    sites = [
        SiteReport(
            budget_fraction_spent=float(budget_fraction),
            exposure_fraction_spent=float(exposure_fraction),
            bytes_sent=sent,
            bytes_received=received,
            alarms=[],
        )
        for budget_fraction, exposure_fraction, (received, sent) in zip(
            result.budget_fractions, result.exposure_fractions, result.byte_counts, strict=True
        )
    ]
    report = build_report(
        result.scenario,
        result.studies,
        measured_studies,
        (start_time, start_time + result.duration_seconds),
        result.leader_fault_times,
        check_model(result),
        sites,
    )
    decided_times = np.array(list(result.decided_times_by_id.values()))
    return replace(
        report,
        slot_time=measure_slot_time(result),
        failover_seconds=[
            compute_failover_seconds(
                time, decided_times[decided_times > result.find_term_time(time)]
            )
            for time in result.leader_fault_times
        ],
    )
