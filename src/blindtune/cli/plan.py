"""`blindtune plan`: a campaign's noise, spending and duration, before it starts."""

import math
import os
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from blindtune.cli.connection import open_client, print_json
from blindtune.cli.consortium import ColluderCount, GroupSize, MinimumCohortSize
from blindtune.cli.deadline_warnings import warn_of_short_deadlines
from blindtune.schema.errors import InputError, escape_control_characters

if TYPE_CHECKING:
    from blindtune.prediction import SchedulePrediction
    from blindtune.schema.comparisons import NoiseForecast
    from blindtune.schema.workload import Workload


def show_plan(
    campaign_file: Annotated[
        Path,
        typer.Argument(
            help="A scenario, a list of sites with budgets as CSV or TOML, or the first study file."
        ),
    ],
    study_files: Annotated[
        list[Path] | None, typer.Argument(help="The studies' TOML files, except with a scenario.")
    ] = None,
    kit: Annotated[
        Path | None,
        typer.Option(envvar="BLINDTUNE_KIT", help="With only study files: your user kit."),
    ] = None,
    minimum_cohort_size: MinimumCohortSize = None,
    colluder_count: ColluderCount = None,
    group_size: GroupSize = None,
    target_noise: Annotated[
        float, typer.Option(help="The acceptable noise of a mean, as a fraction of the range.")
    ] = 0.01,
    skips_duration: Annotated[
        bool, typer.Option("--no-duration", help="Show only noise and budgets, which is quicker.")
    ] = False,
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON, with every site.")] = False,
) -> None:
    """Show the noise per rung, who runs out of budget first, durations and slot hours.

    With only study files, forecast them in the running consortium, beside its other studies.
    Exits with 1 if the budgets cannot finish a study, or the consortium would refuse it.
    """
    from blindtune.cli.plan_inputs import is_study_file, load_plan_inputs
    from blindtune.cli.plan_tables import build_forecast_view
    from blindtune.cli.tables import create_console
    from blindtune.deployment.site_list import RosterOptions
    from blindtune.privacy.forecast import CampaignForecaster

    if not 0 < target_noise <= 1:
        raise InputError(f"--target-noise {target_noise} must be in (0, 1]")
    sizes = RosterOptions(
        minimum_cohort_size=minimum_cohort_size,
        colluder_count=colluder_count,
        group_size=group_size,
    )
    if is_study_file(campaign_file):
        if kit is None or any(size is not None for size in sizes.values()):
            raise InputError(
                f"{campaign_file} is a study file; give a list of sites first, or give --kit "
                "without the roster's options"
            )
        _show_live_plan(kit, [campaign_file, *(study_files or [])], skips_duration, as_json)
        return
    campaign, workload = load_plan_inputs(campaign_file, study_files or [], sizes)
    forecast = CampaignForecaster(campaign).forecast_campaign(target_noise)
    if not as_json:
        create_console().print(build_forecast_view(forecast), "", sep="\n")
    schedule = None
    if not skips_duration and not forecast.warnings:
        has_jobs = any(spec.shared_models for spec in campaign.specs)
        schedule = _try_predicting(workload, has_jobs, as_json)
    if as_json:
        print_json(msgspec.structs.asdict(forecast) | {"schedule": schedule})
    warn_of_short_deadlines(spec.deadline_base_seconds for spec in campaign.specs)
    if forecast.warnings:
        raise typer.Exit(1)


def _show_live_plan(
    kit: Path, study_paths: list[Path], skips_duration: bool, as_json: bool
) -> None:
    from blindtune.cli.study_tables import describe_noise_forecast
    from blindtune.schema.api import StudyConflictError
    from blindtune.schema.files import load_toml_file
    from blindtune.schema.study import StudySpec

    specs = [load_toml_file(path, StudySpec) for path in study_paths]
    has_jobs = any(spec.shared_models for spec in specs)
    with open_client(kit) as client:
        try:
            forecasts = [client.forecast_noise(spec) for spec in specs]
            _require_combined_budget(forecasts)
        except StudyConflictError as error:
            typer.echo(escape_control_characters(f"error: {error}"), err=True)
            raise typer.Exit(1) from error
        workload = None if skips_duration or has_jobs else client.get_workload(specs)
    if not as_json:
        for spec, forecast in zip(specs, forecasts, strict=True):
            typer.echo(describe_noise_forecast(forecast, bool(spec.shared_models)))
    schedule = None if skips_duration else _try_predicting(workload, has_jobs, as_json)
    if as_json:
        print_json({"schedule": schedule, "noise": forecasts})


def _require_combined_budget(forecasts: "list[NoiseForecast]") -> None:
    """Raise `StudyConflictError` if the studies fit separately, but not in sequence."""
    from blindtune.schema.api import StudyConflictError

    for index, forecast in enumerate(forecasts):
        created = [item for item in forecasts[: index + 1] if item.dataset == forecast.dataset]
        total = math.fsum(item.reserved_fraction for item in created)
        if forecast.free_fraction is not None and round(total - forecast.free_fraction, 9) > 0:
            raise StudyConflictError(
                f"the studies {[item.name for item in created]} need {total:.6g} of the sites' "
                f"budgets, but other studies and your quota leave {forecast.free_fraction:.6g}"
            )


def _try_predicting(
    workload: "Workload | None", has_jobs: bool, as_json: bool
) -> "SchedulePrediction | None":
    """The exit code of a plan depends only on the budgets."""
    from blindtune.cli.tables import create_console, format_text

    reason = "the list of sites has neither training_slots nor relative_speed"
    if has_jobs:
        reason = "it depends on the workers that train the shared models"
    elif workload:
        try:
            return _predict_and_print(workload, as_json)
        except InputError as error:
            reason = str(error)
        except ModuleNotFoundError as error:
            reason = f"{error}; it needs 'blindtune[coordinator]'"
    if not as_json:
        create_console().print(format_text(f"No duration is predicted: {reason}."))
    return None


def _predict_and_print(workload: "Workload", as_json: bool) -> "SchedulePrediction":
    from blindtune.cli.schedule_tables import build_schedule_view
    from blindtune.cli.tables import create_console
    from blindtune.prediction import predict_schedule

    schedule = predict_schedule(workload, os.cpu_count() or 1)
    if not as_json:
        create_console().print(build_schedule_view(schedule))
    return schedule
