"""`blindtune rehearse`: a study and its trainer on one machine."""

import logging
import tempfile
from pathlib import Path
from typing import Annotated

import typer

from blindtune.cli.connection import JsonOption
from blindtune.cli.site import PolicyOption
from blindtune.cli.study import print_study


def rehearse_study(
    study_file: Annotated[Path, typer.Argument(help="The study's TOML file.")],
    policy_path: PolicyOption,
    output_directory: Annotated[
        Path, typer.Option(help="Gets one directory per run, with its model and failure output.")
    ] = Path("rehearsals"),
    as_json: JsonOption = False,
) -> None:
    """Run a study on local data, without a consortium or budget. Exits 0 if completed."""
    import uvloop
    from rich.console import Console
    from rich.live import Live

    from blindtune.cli.study_tables import build_study_view
    from blindtune.schema.api import Study
    from blindtune.schema.files import load_toml_file
    from blindtune.schema.study import StudySpec, StudyState
    from blindtune.simulation.rehearsal import run_rehearsal
    from blindtune.site.policy import load_policy
    from blindtune.site.runtime.service import run_until_signal

    spec, policy = load_toml_file(study_file, StudySpec), load_policy(policy_path)
    logging.basicConfig(level=logging.WARNING, format="%(message)s")
    output_directory.mkdir(parents=True, exist_ok=True)
    data_directory = Path(tempfile.mkdtemp(prefix="run-", dir=output_directory))
    typer.echo(f"data directory: {data_directory}", err=True)
    last_study: Study | None = None

    def show_progress(study: Study) -> None:
        nonlocal last_study
        last_study = study
        display.update(build_study_view(study), refresh=True)

    with Live(console=Console(stderr=True), auto_refresh=False, transient=True) as display:
        rehearsal = run_rehearsal(spec, policy, policy_path.parent, data_directory, show_progress)
        was_interrupted = uvloop.run(run_until_signal(rehearsal))
    if last_study is not None:
        print_study(last_study, as_json)
    if was_interrupted:
        raise typer.Exit(130)
    raise typer.Exit(int(last_study is None or last_study.state != StudyState.COMPLETED))
