"""`blindtune sandbox`: a whole consortium on one machine, with the user's trainer and data."""

import asyncio
import logging
import shlex
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from blindtune.cli.connection import JsonOption
from blindtune.cli.study import print_study
from blindtune.schema.errors import InputError

if TYPE_CHECKING:
    from blindtune.schema.api import Study
    from blindtune.schema.study import StudySpec
    from blindtune.simulation.sandbox import Sandbox


def start_sandbox(
    site_directories: Annotated[
        list[Path], typer.Argument(help="One per site, at least 4. Its trainers run in it.")
    ],
    policy_path: Annotated[
        Path | None,
        typer.Option("--policy", help="For the directories without a policy.toml of their own."),
    ] = None,
    study_file: Annotated[
        Path | None, typer.Option("--study", help="Run this study, and then exit.")
    ] = None,
    output_directory: Annotated[
        Path, typer.Option(help="Keeps the kits, studies and budgets for the next start.")
    ] = Path("sandbox"),
    replica_count: Annotated[
        int | None, typer.Option("--replicas", help="1 by default. 3 and 5 need etcd.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Run a consortium on this machine, until Ctrl-C or the end of --study.

    It has real noise and budgets, but no privacy: you hold every site's key and data.
    """
    import uvloop

    from blindtune.schema.files import create_private_directory, load_toml_file
    from blindtune.schema.study import StudySpec, StudyState
    from blindtune.simulation.sandbox import load_site_directories, run_sandbox
    from blindtune.site.runtime.service import run_until_signal

    if replica_count not in (None, 1, 3, 5):
        raise InputError(f"--replicas is {replica_count}; it must be 1, 3 or 5")
    spec = None if study_file is None else load_toml_file(study_file, StudySpec)
    sites = load_site_directories(site_directories, policy_path)
    create_private_directory(output_directory)
    logging.basicConfig(
        filename=output_directory / "sites.log",
        level=logging.INFO,
        format="%(asctime)s %(levelname)s %(message)s",
    )
    typer.echo(f"Starting {len(sites)} sites in {output_directory}, and their trainers.", err=True)
    studies: list[Study] = []

    async def use_sandbox(sandbox: "Sandbox") -> None:
        _print_instructions(sandbox, output_directory)
        await (asyncio.Event().wait() if spec is None else _follow_study(sandbox, spec, studies))

    was_interrupted = uvloop.run(
        run_until_signal(run_sandbox(sites, output_directory, replica_count, use_sandbox))
    )
    for study in studies:
        print_study(study, as_json)
    if spec is not None:
        raise typer.Exit(130 if was_interrupted else int(studies[0].state != StudyState.COMPLETED))


def _print_instructions(sandbox: "Sandbox", output_directory: Path) -> None:
    from blindtune.deployment.kits import load_user_kit
    from blindtune.simulation.local_consortium import USER_NAME

    kit = load_user_kit(sandbox.consortium.user_kit_directories[USER_NAME])
    lines = [
        "The consortium is ready. Ctrl-C stops it.",
        f"  Researcher: export BLINDTUNE_KIT={shlex.quote(str(kit.directory.absolute()))}",
        f"  Dashboard:  {kit.replicas[0].api_url}/#token={kit.token}",
        f"  Sites:      --data-directory {shlex.quote(str(output_directory / 'sites'))}/NAME",
    ]
    typer.echo("\n".join(lines), err=True)


async def _follow_study(sandbox: "Sandbox", spec: "StudySpec", latest: list["Study"]) -> None:
    """Keep the study's latest view in `latest`, which an interruption does not lose."""
    from rich.console import Console
    from rich.live import Live

    from blindtune.cli.study_tables import build_study_view

    def show_progress(study: "Study") -> None:
        latest[:] = [study]
        display.update(build_study_view(study), refresh=True)

    with Live(console=Console(stderr=True), auto_refresh=False, transient=True) as display:
        await sandbox.run_study(spec, show_progress)
