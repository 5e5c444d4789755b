"""`blindtune plan`: a campaign's noise and spending, before it starts."""

from pathlib import Path
from typing import Annotated

import typer

from blindtune.cli.connection import print_json
from blindtune.cli.consortium import ColluderCount, GroupSize, MinimumCohortSize
from blindtune.cli.deadline_warnings import warn_of_short_deadlines
from blindtune.schema.errors import InputError


def show_plan(
    campaign_file: Annotated[
        Path, typer.Argument(help="A scenario, or a list of sites with budgets as CSV or TOML.")
    ],
    study_files: Annotated[
        list[Path] | None, typer.Argument(help="With a list of sites: the studies' TOML files.")
    ] = None,
    minimum_cohort_size: MinimumCohortSize = None,
    colluder_count: ColluderCount = None,
    group_size: GroupSize = None,
    target_noise: Annotated[
        float, typer.Option(help="The acceptable noise of a mean, as a fraction of the range.")
    ] = 0.01,
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON, with every site.")] = False,
) -> None:
    """Show the noise per rung, the trials that the budgets allow, and who runs out first.

    Exits with 1 if the budgets cannot finish a study.
    """
    from blindtune.cli.plan_inputs import load_campaign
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
    campaign = load_campaign(campaign_file, study_files or [], sizes)
    forecast = CampaignForecaster(campaign).forecast_campaign(target_noise)
    if as_json:
        print_json(forecast)
    else:
        create_console().print(build_forecast_view(forecast))
    warn_of_short_deadlines(spec.deadline_base_seconds for spec in campaign.specs)
    if forecast.warnings:
        raise typer.Exit(1)
