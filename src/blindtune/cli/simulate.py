"""`blindtune simulate`, and its steps for several machines under `blindtune simulation`."""

import contextlib
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from blindtune.schema.errors import InputError

if TYPE_CHECKING:
    from rich.console import Console

    from blindtune.simulation.campaign import SimulatedStudy
    from blindtune.simulation.layout import RunLayout
    from blindtune.simulation.scenario import Scenario

app = typer.Typer(
    no_args_is_help=True, help="Run a scenario in virtual time, or on several machines."
)

ScenarioPath = Annotated[Path, typer.Argument(metavar="SCENARIO.toml", help="The scenario file.")]
OutputDirectory = Annotated[Path, typer.Option(help="Gets the results, kits, disks and logs.")]
Seed = Annotated[int | None, typer.Option(help="Replaces the scenario's seed.")]


def _create_console() -> "Console":
    from rich.console import Console

    return Console(highlight=False)


def _load_simulation(
    scenario_path: Path, output_directory: Path, seed: int | None
) -> "tuple[Scenario, list[SimulatedStudy], RunLayout]":
    from blindtune.simulation.campaign import build_studies
    from blindtune.simulation.layout import RunLayout
    from blindtune.simulation.scenario import load_scenario

    scenario = load_scenario(scenario_path, seed)
    return scenario, build_studies(scenario), RunLayout(output_directory.absolute())


def _report_results(
    scenario: "Scenario",
    studies: "list[SimulatedStudy]",
    layout: "RunLayout",
    leader_fault_times: Sequence[float] = (),
) -> None:
    from blindtune.simulation.report.build import write_results
    from blindtune.simulation.report.summary import print_summary

    report = write_results(scenario, studies, layout, leader_fault_times)
    print_summary(report, layout, _create_console())
    if not report.is_success:
        raise typer.Exit(1)


def simulate_scenario(
    scenario_path: ScenarioPath,
    output_directory: OutputDirectory,
    seed: Seed = None,
    dashboard: Annotated[
        bool, typer.Option("--dashboard", help="Print the dashboard's URL, and keep serving it.")
    ] = False,
) -> None:
    """Run a scenario with real replicas, site agents, TLS and disks on this machine."""
    from blindtune.simulation.runner import check_prerequisites, run_campaign, run_interruptibly

    scenario, studies, layout = _load_simulation(scenario_path, output_directory, seed)
    site_speeds = check_prerequisites(scenario, studies)
    console = _create_console()
    with layout.claim_directory():
        run_interruptibly(run_campaign(scenario, studies, site_speeds, layout, console, dashboard))
        _report_results(scenario, studies, layout)


@app.command("model")
def model_scenario(
    scenario_path: ScenarioPath,
    output_directory: Annotated[
        Path | None, typer.Option(help="Gets report.json and evaluations.csv.")
    ] = None,
    seed: Seed = None,
    ticks_per_epoch: Annotated[
        int, typer.Option(min=1, help="How often sites report. More is slower and more exact.")
    ] = 4,
) -> None:
    """Estimate a campaign's duration and slot use: run its leader and search in virtual time."""
    from blindtune.schema.files import format_json
    from blindtune.simulation.layout import RunLayout
    from blindtune.simulation.model import ModelCampaign
    from blindtune.simulation.model.report import build_model_report, measure_studies
    from blindtune.simulation.report.evaluations_csv import write_evaluations
    from blindtune.simulation.report.summary import print_summary
    from blindtune.simulation.scenario import load_scenario

    campaign = ModelCampaign(load_scenario(scenario_path, seed), ticks_per_epoch=ticks_per_epoch)
    layout = RunLayout(output_directory.absolute()) if output_directory else None
    with layout.claim_directory() if layout else contextlib.nullcontext():
        result = campaign.run_campaign()
        report = build_model_report(result, measured_studies := measure_studies(result))
        if layout:
            write_evaluations(layout.evaluations_path, measured_studies, result.start_time)
            layout.report_path.write_bytes(format_json(report))
    print_summary(report, layout, _create_console())
    if not report.is_success:
        raise typer.Exit(1)


@app.command("provision")
def provision_kits(
    scenario_path: ScenarioPath,
    output_directory: OutputDirectory,
    replica: Annotated[list[str], typer.Option(help="HOST or HOST:FIRST_PORT, once per replica.")],
    seed: Seed = None,
) -> None:
    """Write the kits of the replicas, the sites and a researcher."""
    from blindtune.deployment.addresses import parse_replica_address
    from blindtune.simulation.campaign import measure_site_speeds
    from blindtune.simulation.layout import get_replica_name
    from blindtune.simulation.provisioning import provision_scenario

    scenario, studies, layout = _load_simulation(scenario_path, output_directory, seed)
    if len(replica) != scenario.replica_count:
        raise InputError(
            f"--replica is given {len(replica)} times, but replica_count = {scenario.replica_count}"
        )
    addresses = [
        parse_replica_address(get_replica_name(index), text) for index, text in enumerate(replica)
    ]
    with layout.claim_directory():
        provision_scenario(scenario, measure_site_speeds(scenario, studies), addresses, layout)
    for address in addresses:
        print(f"Kit of {address.host}: {layout.get_kit_directory('replicas', address.name)}")


@app.command("sites")
def run_sites(
    scenario_path: ScenarioPath,
    output_directory: OutputDirectory,
    sites: Annotated[tuple[int, int], typer.Option(help="A half-open range of site indices.")],
    seed: Seed = None,
    shape_links: Annotated[
        bool, typer.Option("--shape-links", help="Apply the scenario's links on this machine.")
    ] = False,
) -> None:
    """Run a range of simulated sites until SIGINT or SIGTERM."""
    from blindtune.simulation.distributed import run_site_range
    from blindtune.simulation.runner import run_interruptibly

    scenario, _, layout = _load_simulation(scenario_path, output_directory, seed)
    run_interruptibly(run_site_range(scenario, layout, range(*sites), shape_links))


@app.command("drive")
def submit_studies(
    scenario_path: ScenarioPath, output_directory: OutputDirectory, seed: Seed = None
) -> None:
    """Wait for all sites, submit the studies, and download their results."""
    from blindtune.simulation.distributed import run_remote_campaign
    from blindtune.simulation.runner import run_interruptibly

    scenario, studies, layout = _load_simulation(scenario_path, output_directory, seed)
    run_interruptibly(run_remote_campaign(scenario, studies, layout, _create_console()))


@app.command("report")
def write_report(
    scenario_path: ScenarioPath,
    output_directory: OutputDirectory,
    seed: Seed = None,
    leader_fault_time: Annotated[
        list[float] | None, typer.Option(help="The Unix time of a leader fault injected by hand.")
    ] = None,
) -> None:
    """Write the result files from the downloaded results and the collected traces."""
    _report_results(
        *_load_simulation(scenario_path, output_directory, seed), leader_fault_time or ()
    )
