"""`blindtune study`: the researcher's commands."""

import enum
import sys
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import msgspec
import typer

from blindtune.cli.connection import JsonOption, KitOption, StaleOption, open_client, print_json
from blindtune.cli.deadline_warnings import warn_of_short_deadlines
from blindtune.schema.errors import InputError
from blindtune.schema.files import load_toml_file, write_file_atomically

if TYPE_CHECKING:
    from blindtune.client import Client
    from blindtune.schema.api import Study

WATCH_INTERVAL_SECONDS = 1.0
MAX_UNREPORTED_FRACTION = 0.5

app = typer.Typer(no_args_is_help=True, help="Create, follow, control and export studies.")

WatchOption = Annotated[bool, typer.Option("--watch", help="Follow the study until it ends.")]
TrialCountOption = Annotated[int | None, typer.Option(help="The new total of trials.")]
MaxSecondsOption = Annotated[
    float | None, typer.Option(help="The new limit of the study's running time.")
]
MaxEpochsOption = Annotated[int | None, typer.Option(help="The new total of epochs.")]
NameArgument = Annotated[str, typer.Argument(help="The study's name.")]


class ExportFormat(enum.StrEnum):
    CSV = "csv"
    JSON = "json"
    OPTUNA = "optuna"


class EnqueueFile(msgspec.Struct, forbid_unknown_fields=True):
    enqueued: Annotated[list[dict[str, Any]], msgspec.Meta(min_length=1)]


@app.command("create")
def create_study(
    study_file: Annotated[Path, typer.Argument(help="The study's TOML file.")],
    kit: KitOption,
    watch: WatchOption = False,
    as_json: JsonOption = False,
) -> None:
    """Create a study. Repeating the command with the same file changes nothing."""
    from blindtune.schema.study import StudySpec

    spec = load_toml_file(study_file, StudySpec)
    warn_of_short_deadlines([spec.deadline_base_seconds])
    with open_client(kit) as client:
        study = client.create_study(spec)
        _warn_of_unlimited_holding(client, study)
        report_study(client, study, watch, as_json)


def _warn_of_unlimited_holding(client: "Client", study: "Study") -> None:
    """A user without a quota can spend what a later user would need."""
    for entry in client.list_quotas().users:
        fraction = entry.held_fractions.get(study.dataset or "", 0.0)
        is_unlimited = entry.is_default and entry.quota.budget_fraction >= 1
        if entry.user == study.owner and is_unlimited and fraction > MAX_UNREPORTED_FRACTION:
            print(
                f"warning: user {entry.user!r} has no quota, and now holds {fraction:.3g} of the "
                "sites' privacy budgets, which never renew; an operator can keep a part for later "
                "users with `blindtune quota set --default`",
                file=sys.stderr,
            )


@app.command("list")
def list_studies(
    kit: KitOption, as_json: JsonOption = False, allow_stale: StaleOption = False
) -> None:
    """List all studies with their progress and best scores."""
    from blindtune.cli.study_tables import build_study_list
    from blindtune.cli.tables import create_console

    with open_client(kit, allow_stale) as client:
        studies = client.list_studies()
    if as_json:
        print_json(studies)
    else:
        create_console().print(build_study_list(studies))


@app.command("show")
def show_study(
    name: NameArgument,
    kit: KitOption,
    as_json: JsonOption = False,
    allow_stale: StaleOption = False,
) -> None:
    """Show a study's progress, rungs and recommended settings."""
    with open_client(kit, allow_stale) as client:
        print_study(client.get_study(name), as_json)


@app.command("watch")
def watch_study(name: NameArgument, kit: KitOption, as_json: JsonOption = False) -> None:
    """Follow a study until it ends. Exits with 0 if it completed, and otherwise with 1."""
    with open_client(kit) as client:
        _watch_study(client, name, as_json)


@app.command("pause")
def pause_study(name: NameArgument, kit: KitOption, as_json: JsonOption = False) -> None:
    """Start no further trial until the study is resumed."""
    with open_client(kit) as client:
        print_study(client.pause_study(name), as_json)


@app.command("resume")
def resume_study(name: NameArgument, kit: KitOption, as_json: JsonOption = False) -> None:
    """Resume a paused study."""
    with open_client(kit) as client:
        print_study(client.resume_study(name), as_json)


@app.command("cancel")
def cancel_study(name: NameArgument, kit: KitOption, as_json: JsonOption = False) -> None:
    """End a study and its open trials permanently. Its results stay available."""
    with open_client(kit) as client:
        print_study(client.cancel_study(name), as_json)


@app.command("extend")
def extend_study(
    name: NameArgument,
    kit: KitOption,
    trial_count: TrialCountOption = None,
    max_seconds: MaxSecondsOption = None,
    max_epochs: MaxEpochsOption = None,
    watch: WatchOption = False,
    as_json: JsonOption = False,
) -> None:
    """Raise a study's limits, and run it again if it has ended. Its noise stays the same."""
    with open_client(kit) as client:
        study = client.extend_study(
            name, trial_count=trial_count, max_seconds=max_seconds, max_epochs=max_epochs
        )
        report_study(client, study, watch, as_json)


@app.command("confirm")
def confirm_study(
    name: NameArgument,
    kit: KitOption,
    repeats: Annotated[int, typer.Option(help="The total of further trainings, from 2 to 100.")],
    max_seconds: MaxSecondsOption = None,
    max_epochs: MaxEpochsOption = None,
    watch: WatchOption = False,
    as_json: JsonOption = False,
) -> None:
    """Train an ended study's result, baseline and rivals with new seeds, and pool the scores."""
    with open_client(kit) as client:
        study = client.confirm_study(
            name, repeats=repeats, max_seconds=max_seconds, max_epochs=max_epochs
        )
        report_study(client, study, watch, as_json)


@app.command("accept")
def accept_result(name: NameArgument, kit: KitOption, as_json: JsonOption = False) -> None:
    """Adopt an ended study's provisional result. The log and the sites record who did."""
    with open_client(kit) as client:
        print_study(client.accept_result(name), as_json)


@app.command("enqueue")
def enqueue_trials(
    name: NameArgument,
    trial_file: Annotated[
        Path, typer.Argument(help="A TOML file whose `enqueued` array has a table per trial.")
    ],
    kit: KitOption,
    trial_count: TrialCountOption = None,
    max_seconds: MaxSecondsOption = None,
    max_epochs: MaxEpochsOption = None,
    watch: WatchOption = False,
    as_json: JsonOption = False,
) -> None:
    """Run given configurations before further proposals. An ended study runs only these."""
    params = load_toml_file(trial_file, EnqueueFile).enqueued
    with open_client(kit) as client:
        study = client.enqueue_trials(
            name, params, trial_count=trial_count, max_seconds=max_seconds, max_epochs=max_epochs
        )
        report_study(client, study, watch, as_json)


@app.command("evaluate")
def evaluate_params(
    name: NameArgument,
    params: Annotated[str, typer.Argument(help="A JSON object with a value for each setting.")],
    kit: KitOption,
    epochs: Annotated[
        int | None, typer.Option(help="One of the study's rung_epochs. Default: the last.")
    ] = None,
    wait: Annotated[bool, typer.Option(help="Wait for the score.")] = True,
    as_json: JsonOption = False,
) -> None:
    """Train a configuration in a study with an external sampler. A repeat trains nothing."""
    from blindtune.cli.study_tables import build_request_view
    from blindtune.cli.tables import create_console

    try:
        values = msgspec.json.decode(params.encode(errors="replace"), type=dict[str, Any])
    except msgspec.DecodeError as error:
        raise InputError(
            f'params = {params!r} must be a JSON object such as {{"dropout": 0.1}}: {error}'
        ) from error
    with open_client(kit) as client:
        send_request = client.evaluate if wait else client.request_evaluation
        evaluation = send_request(name, values, epochs=epochs)
    if as_json:
        print_json(evaluation)
    else:
        create_console().print(build_request_view(evaluation))


@app.command("finish")
def finish_study(
    name: NameArgument, kit: KitOption, watch: WatchOption = False, as_json: JsonOption = False
) -> None:
    """End the requests of an external sampler. The study confirms its result, and then ends."""
    with open_client(kit) as client:
        report_study(client, client.finish_study(name), watch, as_json)


@app.command("export")
def export_study(
    name: NameArgument,
    kit: KitOption,
    output: Annotated[
        Path | None, typer.Option(help="The file to write. Default: standard output.")
    ] = None,
    export_format: Annotated[
        ExportFormat | None,
        typer.Option("--format", help="Default: by the suffix of --output, or csv."),
    ] = None,
    allow_stale: StaleOption = False,
) -> None:
    """Export a study's evaluations as CSV, JSON or an Optuna journal file."""
    export_format = export_format or _choose_export_format(output)
    with open_client(kit, allow_stale) as client:
        export = client.export_study(name)
    data = {
        ExportFormat.CSV: export.encode_csv,
        ExportFormat.JSON: export.encode_json,
        ExportFormat.OPTUNA: export.encode_optuna_journal,
    }[export_format]()
    if output is None:
        sys.stdout.buffer.write(data)
        return
    try:
        if output.is_symlink() or (output.exists() and not output.is_file()):
            output.write_bytes(data)  # A rename would replace the link, pipe or device itself.
        else:
            write_file_atomically(output, data)
    except OSError as error:
        raise InputError(f"cannot write {output}: {error.strerror}") from error


def _choose_export_format(output: Path | None) -> ExportFormat:
    suffix = output.suffix.lower() if output is not None else ""
    if suffix not in ("", ".csv", ".json"):
        raise InputError(f"--output {output} must end in .csv or .json, unless --format is given")
    return ExportFormat.JSON if suffix == ".json" else ExportFormat.CSV


def report_study(client: "Client", study: "Study", watch: bool, as_json: bool) -> None:
    if watch:
        _watch_study(client, study.name, as_json)
    else:
        print_study(study, as_json)


def print_study(study: "Study", as_json: bool) -> None:
    from blindtune.cli.study_tables import build_study_view
    from blindtune.cli.tables import create_console

    if as_json:
        print_json(study)
    else:
        create_console().print(build_study_view(study))


def _watch_study(client: "Client", name: str, as_json: bool) -> None:
    from rich.console import Console, Group
    from rich.live import Live

    from blindtune.cli.study_tables import build_study_view
    from blindtune.cli.tables import format_text
    from blindtune.schema.api import UnavailableError
    from blindtune.schema.study import StudyState

    study = client.get_study(name)
    with Live(console=Console(stderr=True), auto_refresh=False, transient=True) as display:
        warning = ""
        while not study.is_final:
            view = Group(build_study_view(study), format_text(warning, "yellow"))
            display.update(view, refresh=True)
            time.sleep(WATCH_INTERVAL_SECONDS)
            try:
                study, warning = client.get_study(name), ""
            except UnavailableError:
                warning = "The coordinator is unavailable. Retrying."
    print_study(study, as_json)
    if study.state != StudyState.COMPLETED:
        raise typer.Exit(1)
