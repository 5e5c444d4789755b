"""Builds the result files from the campaign record and the sites' traces."""

import contextlib
import gc
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from msgspec.structs import replace

from blindtune.privacy.accounting import convert_budget_to_units
from blindtune.protocol.bitmaps import count_bitmap_bytes
from blindtune.protocol.trial_table import find_sorted
from blindtune.schema.evaluations import EvaluationColumns
from blindtune.schema.files import format_json
from blindtune.simulation.campaign import SimulatedStudy, build_site_budgets
from blindtune.simulation.campaign_record import CampaignRecord, load_campaign
from blindtune.simulation.checker.evidence import concatenate_arrays
from blindtune.simulation.checker.intervals import Interval
from blindtune.simulation.checker.promises import CheckResult
from blindtune.simulation.layout import RunLayout
from blindtune.simulation.report import metrics
from blindtune.simulation.report.evaluations_csv import MeasuredStudy, write_evaluations
from blindtune.simulation.report.promise_check import check_simulation
from blindtune.simulation.report.schema import Report, SiteReport
from blindtune.simulation.report.slot_time import compute_slow_site_share, compute_useful_slot_share
from blindtune.simulation.report.studies import build_study_reports
from blindtune.simulation.report.timings import SiteSummary, TraceMeasurements, measure_traces
from blindtune.simulation.scenario import Scenario
from blindtune.simulation.trace.files import TraceReader
from blindtune.simulation.trace.recorder import TraceSource


def write_results(
    scenario: Scenario,
    studies: Sequence[SimulatedStudy],
    layout: RunLayout,
    leader_fault_times: Sequence[float] = (),
) -> Report:
    """Write `evaluations.csv` and `report.json`. `leader_fault_times` add to the recorded ones."""
    record, evaluations = load_campaign(layout.campaign_directory)
    record.leader_fault_times += leader_fault_times
    traces = TraceReader(layout.trace_directory)

    def write_csv() -> tuple[list[MeasuredStudy], TraceMeasurements]:
        measured_studies, measurements = _measure_studies(scenario, record, evaluations, traces)
        write_evaluations(layout.evaluations_path, measured_studies, record.start_time)
        return measured_studies, measurements

    with ThreadPoolExecutor(1) as executor, contextlib.ExitStack() as stack:
        # The tables hold millions of objects, and no cycle.
        gc.disable()
        stack.callback(gc.enable)
        pending = executor.submit(write_csv)
        check = check_simulation(scenario, studies, layout, record, pending.result)
    measured_studies, measurements = pending.result()
    start_time, fault_times = record.start_time, record.leader_fault_times
    sites = _build_site_reports(scenario, record, measurements.sites)
    interval = start_time, record.end_time
    report = replace(
        build_report(scenario, studies, measured_studies, interval, fault_times, check, sites),
        process_failures=record.process_failures,
        resources=record.resources,
        failover_seconds=[
            metrics.compute_failover_seconds(
                time - start_time,
                measurements.decided_seconds[measurements.select_later_decisions(time)],
            )
            for time in fault_times
        ],
    )
    layout.report_path.write_bytes(format_json(report))
    return report


def _measure_studies(
    scenario: Scenario,
    record: CampaignRecord,
    evaluations: Sequence[EvaluationColumns],
    traces: TraceSource,
) -> tuple[list[MeasuredStudy], TraceMeasurements]:
    evaluation_ids = concatenate_arrays(columns.evaluation_ids for columns in evaluations)
    closed_times = concatenate_arrays(columns.closed_times for columns in evaluations)
    order = np.argsort(evaluation_ids)
    order = order[np.isfinite(closed_times[order])]
    closed_ids = evaluation_ids[order]
    no_cohorts = np.zeros((0, count_bitmap_bytes(scenario.sites.count)), np.uint8)
    cohorts = np.concatenate([no_cohorts, *(columns.cohorts for columns in evaluations)])[order]
    measurements = measure_traces(
        traces, scenario.sites.count, record.start_time, closed_ids, closed_times[order], cohorts
    )
    # An open evaluation has row -1, and so gets the appended NaN.
    seconds = [
        np.append(values, np.nan)
        for values in (
            measurements.trained_seconds,
            measurements.cohort_trained_seconds,
            measurements.decided_seconds,
        )
    ]
    measured_studies = []
    for study, history, columns in zip(
        record.studies, record.recommendations, evaluations, strict=True
    ):
        rows = find_sorted(closed_ids, columns.evaluation_ids)
        measured_studies.append(
            MeasuredStudy(
                study.spec,
                study.state,
                study.created_time,
                study.ended_time,
                study.finished_trial_count,
                history,
                columns,
                *(values[rows] for values in seconds),
            )
        )
    return measured_studies, measurements


def build_report(
    scenario: Scenario,
    studies: Sequence[SimulatedStudy],
    measured_studies: Sequence[MeasuredStudy],
    interval: Interval,
    leader_fault_times: Sequence[float],
    check: CheckResult,
    sites: list[SiteReport],
) -> Report:
    """Return the figures that real and modelled runs share. The run lasted for `interval`."""
    start_time, end_time = interval
    ended_times = [study.ended_time for study in measured_studies if study.ended_time is not None]
    is_finished = len(ended_times) == len(studies) and (
        max(ended_times) <= start_time + scenario.time_limit_seconds
    )
    duration_seconds = (max(ended_times) if is_finished else end_time) - start_time
    is_released = np.isfinite(concatenate_arrays(study.columns.means for study in measured_studies))
    opened_times = concatenate_arrays(study.columns.opened_times for study in measured_studies)
    closed_times = concatenate_arrays(study.columns.closed_times for study in measured_studies)
    trained_seconds = concatenate_arrays(study.trained_seconds for study in measured_studies)
    decided_seconds = concatenate_arrays(study.decided_seconds for study in measured_studies)
    trained_seconds, decided_seconds = trained_seconds[is_released], decided_seconds[is_released]
    released_seconds = closed_times[is_released] - start_time
    study_reports = build_study_reports(
        scenario, studies, {study.spec.name: study for study in measured_studies}, start_time
    )
    columns_by_name = {study.spec.name: study.columns for study in measured_studies}
    return Report(
        scenario=scenario.name,
        seed=scenario.seed,
        is_finished=is_finished,
        duration_seconds=round(duration_seconds, 3),
        promise_violations=check.violations,
        excused_abandonments=check.excused_abandonments,
        stalls=check.stalls,
        decision_count=len(released_seconds),
        abandoned_count=sum(study.abandoned_count for study in study_reports),
        fallback_release_count=sum(
            int(study.columns.is_fallback.sum()) for study in measured_studies
        ),
        decisions_per_second=round(len(released_seconds) / duration_seconds, 3),
        peak_decisions_per_second=metrics.compute_peak_rate(released_seconds),
        decision_latency_seconds=metrics.summarize_latency(decided_seconds - trained_seconds),
        release_latency_seconds=metrics.summarize_latency(
            concatenate_arrays(
                study.compute_release_latencies(start_time) for study in measured_studies
            )
        ),
        evaluations_per_hour=round(3600 * len(released_seconds) / duration_seconds, 1),
        offer_to_release_seconds=metrics.summarize_latency(
            (closed_times - opened_times)[is_released]
        ),
        slow_site_release_share=compute_slow_site_share(scenario, studies, columns_by_name),
        useful_slot_share=compute_useful_slot_share(
            scenario, studies, columns_by_name, duration_seconds
        ),
        peak_open_aggregations=metrics.count_peak_open(opened_times, closed_times),
        failover_release_seconds=[
            metrics.compute_failover_seconds(
                time - start_time, decided_seconds[released_seconds > time - start_time]
            )
            for time in leader_fault_times
        ],
        target_regret=scenario.target_regret,
        studies=study_reports,
        sites=sites,
    )


def _build_site_reports(
    scenario: Scenario, record: CampaignRecord, sites: Sequence[SiteSummary]
) -> list[SiteReport]:
    byte_counts = record.link_byte_counts or [
        (site.bytes_sent, site.bytes_received) for site in sites
    ]
    return [
        SiteReport(
            budget_fraction_spent=site.spent_units
            / (convert_budget_to_units(budget.rho_budget) or 1),
            exposure_fraction_spent=site.exposure_units
            / (convert_budget_to_units(scenario.privacy.exposure_budget) or 1),
            bytes_sent=bytes_sent,
            bytes_received=bytes_received,
            alarms=site.alarms,
        )
        for site, budget, (bytes_sent, bytes_received) in zip(
            sites, build_site_budgets(scenario), byte_counts, strict=True
        )
    ]
