"""The product as a method: its leader, scheduler and search, in the virtual-time harness."""

import zlib
from collections.abc import Callable
from dataclasses import replace
from typing import Any

import msgspec
import numpy as np

from benchmarks.search.results import Incumbent, StudySummary, StudyTrace
from benchmarks.search.settings import RunSettings
from blindtune.coordinator.effects import ProposalRequest, ProposalResult
from blindtune.coordinator.runtime.proposal_worker import ProposalWorker
from blindtune.schema.errors import InputError
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import StudySpec
from blindtune.simulation.campaign import SimulatedStudy
from blindtune.simulation.model import ModelCampaign, ModelResult
from blindtune.simulation.objectives import Objective
from blindtune.simulation.scenario import LinksTable, Scenario, SitesTable, StudiesTable

ROUND_TRIP_MS = 600.0
TICKS_PER_EPOCH = 5
# A study fails if it takes this many times as long as its epochs, one at a time at the median site.
TIME_LIMIT_FACTOR = 30
# Every site meets deadlines of this many times the median site's training time.
WAITING_DEADLINE_COST_FACTOR = 60.0


def run_production(
    settings: RunSettings,
    objective: Objective,
    answer_request: Callable[[ProposalRequest], ProposalResult] | None = None,
    **spec_fields: Any,
) -> StudyTrace:
    spec = StudySpec(
        name=settings.problem,
        trainer="benchmark",
        search_space=objective.search_space,
        direction=objective.direction,
        trial_count=settings.trial_count,
        concurrent_trials=settings.concurrent_trials,
        rung_epochs=settings.rung_epochs,
        seconds_per_epoch=settings.seconds_per_epoch,
        budget_fraction=settings.budget_fraction,
        seed=settings.seed,
        max_epochs=settings.compute_epoch_budget(),
        allow_high_noise=True,
        **spec_fields,
    )
    space = SearchSpace(objective.search_space)
    study = SimulatedStudy(spec, objective, space, 0.0, range(settings.site_count))
    campaign = ModelCampaign(
        _build_scenario(settings),
        [study],
        tick_seconds=settings.seconds_per_epoch / TICKS_PER_EPOCH,
        answer_request=answer_request,
    )
    return _trace_study(campaign.run_campaign())


def run_waiting_for_all(settings: RunSettings, objective: Objective) -> StudyTrace:
    """Run the product with every site in every release.

    Every evaluation is complete, and no site has a queue.
    """
    if settings.dropout_probability:
        raise InputError(
            f"dropout_probability = {settings.dropout_probability} must be 0 for wait-for-all, "
            "which would wait for a silent site until the deadline"
        )
    worker = ProposalWorker()

    def answer_request(request: ProposalRequest) -> ProposalResult:
        result = worker.answer_request(request)
        worker.run_deferred_step()
        steps = replace(
            result.advice.steps, is_complete=np.ones(len(result.advice.steps), np.bool_)
        )
        return replace(result, advice=replace(result.advice, steps=steps))

    open_count = min(settings.concurrent_trials, settings.training_slots or settings.trial_count)
    return run_production(
        msgspec.structs.replace(settings, concurrent_trials=open_count, training_slots=0),
        objective,
        answer_request,
        deadline_cost_factor=WAITING_DEADLINE_COST_FACTOR,
    )


def _build_scenario(settings: RunSettings) -> Scenario:
    serial_seconds = settings.compute_epoch_budget() * settings.seconds_per_epoch
    table = StudiesTable(
        name=settings.problem, objective=settings.problem, trial_count=settings.trial_count
    )
    return Scenario(
        # Otherwise all problems would share their dropouts and their privacy noise.
        seed=zlib.crc32(f"{settings.problem} {settings.seed} {settings.trial_count}".encode()),
        time_limit_seconds=TIME_LIMIT_FACTOR * serial_seconds,
        sites=SitesTable(
            count=settings.site_count,
            training_slots=settings.training_slots,
            dropout_probability=settings.dropout_probability,
            offline_count=settings.offline_count,
        ),
        links=LinksTable(round_trip_ms=ROUND_TRIP_MS),
        studies=(table,),
    )


def _trace_study(result: ModelResult) -> StudyTrace:
    (study,) = result.state.studies
    final, progress = study.recommendation, study.progress
    if final is None:
        summary = StudySummary(
            result.duration_seconds, progress.assigned_epochs, 0.0, 0.0, state=progress.state.value
        )
        return StudyTrace({}, summary)
    columns, results = result.evaluations[study.spec.name], study.get_results()
    added_epochs = study.count_epochs(columns.rungs, results.is_confirmation[columns.trials])
    incumbents = [
        Incumbent(
            time - result.start_time,
            int(added_epochs[columns.closed_times <= time].sum()),
            results.codes[recommendation.trial],
        )
        for time, recommendation in progress.recommendations
    ]
    summary = StudySummary(
        seconds=result.duration_seconds,
        epochs=progress.assigned_epochs,
        budget_share=study.spent_precision / study.precision_budget,
        noise_sd=float(np.nanmedian(columns.noise_sds)),
        interval=(final.lower_bound, final.upper_bound),
        confirmation_count=final.confirmation_count,
        missing_site_count=len(final.missing_site_indices),
        state=progress.state.value,
    )
    return StudyTrace({"own": incumbents}, summary)
