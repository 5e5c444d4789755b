"""Times the modelled sites' reports to arrive just before each plan.

    python -m experiments.aligned_reports SCENARIO.toml --report-count 2 --seconds 34

The sites know the plan's time without a message, so this bounds what a protocol could gain.
See journal/decisions/campaign-coordination.md.
"""

import math
from pathlib import Path

import numpy as np
import typer
from msgspec.structs import replace

from blindtune.coordinator.scheduling.planner import RoundPlanner
from blindtune.simulation.model import ModelCampaign
from blindtune.simulation.model.report import build_model_report, measure_studies
from blindtune.simulation.model.sites import ModelSites
from blindtune.simulation.scenario import load_scenario

# A plan's step starts this much later than its timer, on average.
STEP_DELAY_SECONDS = 0.02


def align_reports(report_count, lead_seconds):
    """Send `report_count` reports per plan interval, the last `lead_seconds` before the plan."""
    schedule_next_plan, schedule_reports = (
        RoundPlanner._schedule_next_plan,
        ModelSites._schedule_reports,
    )
    grid = []

    def record_plan_time(planner, *arguments):
        schedule_next_plan(planner, *arguments)
        interval = (planner._context.round_interval + STEP_DELAY_SECONDS) / report_count
        grid[:] = planner.next_plan_time - lead_seconds, interval

    def schedule_aligned_reports(sites):
        time = sites._loop.now if sites._finished else sites.queues.get_next_finish_time()
        if not grid or math.isinf(time):
            schedule_reports(sites)
            return
        origin, interval = grid
        time = max(time, sites._loop.now, sites._last_report_time + interval / 2)
        time = float(origin + math.ceil((time - origin) / interval) * interval)
        if time < sites._next_report_time:
            sites._next_report_time = time
            sites._loop.call_at(time, sites._send_reports, time)

    RoundPlanner._schedule_next_plan = record_plan_time
    ModelSites._schedule_reports = schedule_aligned_reports


def main(
    path: Path,
    report_count: int = 0,
    lead_seconds: float = 0.46,
    seconds: float = 34,
    seed: int = 1,
):
    """With a `report_count` of 0, the sites keep their own timer."""
    if report_count:
        align_reports(report_count, lead_seconds)
    scenario = load_scenario(path, seed)
    studies = tuple(replace(study, sampler="random") for study in scenario.studies)
    scenario = replace(scenario, studies=studies, time_limit_seconds=seconds)
    result = ModelCampaign(scenario, ticks_per_epoch=4).run_campaign()
    report = build_model_report(result, measured := measure_studies(result))
    release_count = sum(np.isfinite(study.cohort_trained_seconds).sum() for study in measured)
    print(f"{release_count} releases, {report.release_latency_seconds}")


if __name__ == "__main__":
    typer.run(main)
