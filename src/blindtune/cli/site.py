"""`blindtune site`: the commands of a hospital's administrator."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from blindtune.cli.connection import JsonOption, print_json
from blindtune.cli.logs import configure_logging
from blindtune.cli.site_tables import format_status, format_studies

if TYPE_CHECKING:
    from blindtune.site.training.study_record import StudyRecord
    from blindtune.site.training.study_store import StudyStore

app = typer.Typer(no_args_is_help=True, help="Run and inspect a site's agent.")


KitArgument = Annotated[Path, typer.Argument(help="The site's start-up kit.")]
PolicyOption = Annotated[Path, typer.Option("--policy", help="The site's policy file (TOML).")]
DataOption = Annotated[Path, typer.Option(help="Holds the site's ledger and checkpoints.")]


@app.command("run")
def run_site(
    kit_directory: KitArgument, policy_path: PolicyOption, data_directory: DataOption
) -> None:
    """Take part in studies until SIGINT or SIGTERM."""
    import uvloop

    from blindtune.deployment.kits import load_site_kit
    from blindtune.site.policy import load_policy
    from blindtune.site.runtime.service import create_agent_with_backend, run_until_signal
    from blindtune.site.runtime.status_publisher import publish_activity

    configure_logging()
    kit, policy = load_site_kit(kit_directory), load_policy(policy_path)
    agent, backend = create_agent_with_backend(kit, policy, policy_path.parent, data_directory)
    uvloop.run(run_until_signal(agent.run(), publish_activity(agent, backend)))


@app.command("preflight")
def run_preflight(
    kit_directory: KitArgument, policy_path: PolicyOption, data_directory: DataOption
) -> None:
    """Check the certificate, clock, network, disk and trainers. Exits 1 on a failure."""
    import uvloop

    from blindtune.deployment.kits import load_site_kit
    from blindtune.site.policy import load_policy
    from blindtune.site.runtime.preflight import run_checks

    kit, policy = load_site_kit(kit_directory), load_policy(policy_path)

    async def print_results() -> bool:
        has_failed = False
        async for result in run_checks(kit, policy, policy_path.parent, data_directory):
            typer.echo(f"{result.level:8}{result.subject}: {result.detail}")
            has_failed |= result.level == "failure"
        return has_failed

    raise typer.Exit(int(uvloop.run(print_results())))


@app.command("status")
def print_status(data_directory: DataOption, as_json: JsonOption = False) -> None:
    """Show budgets, trainers and alarms. Exits 1 if disconnected, on an alarm or a failed check."""

    from blindtune.site.runtime.status import read_status

    status = read_status(data_directory)
    if as_json:
        print_json(status, is_indented=False)
    else:
        typer.echo(format_status(status))
    is_connected = any(replica.is_connected for replica in status.replicas)
    is_healthy = all(trainer.is_healthy for trainer in status.trainers)
    raise typer.Exit(0 if is_connected and is_healthy and not status.alarms else 1)


@app.command("studies")
def list_studies(data_directory: DataOption, as_json: JsonOption = False) -> None:
    """List the training time that each study cost this site, and its winning model."""
    summaries = _open_study_store(data_directory).summarize_studies()
    if as_json:
        print_json(summaries)
    else:
        typer.echo(format_studies(summaries))


@app.command("export-model")
def export_model(
    study_name: Annotated[str, typer.Argument(help="A study that has ended.")],
    output_directory: Annotated[Path, typer.Argument(help="Gets checkpoint/ and model.json.")],
    data_directory: DataOption,
) -> None:
    """Copy this site's checkpoint of a study's winner, with its settings."""
    from blindtune.schema.errors import BlindtuneError
    from blindtune.site.runtime.status import get_ledger_path
    from blindtune.site.training.model_migration import complete_record_in_memory

    store = _open_study_store(data_directory)

    def complete_record(record: "StudyRecord") -> None:
        try:
            complete_record_in_memory(store, get_ledger_path(data_directory), record)
        except BlindtuneError as error:
            typer.echo(f"warning: {error}; the model's training may have diverged", err=True)

    model = store.export_model(study_name, output_directory, complete_record)
    if model.has_diverged:
        typer.echo(
            f"warning: the training of study {study_name!r} diverged at this site: most of the "
            "model's predictions were not finite",
            err=True,
        )
    if not model.content_digest:
        typer.echo(
            f"warning: the model of study {study_name!r} cannot be verified, because 0.3.0 or "
            "earlier stored no digest; if it was copied or restored, check that it is complete",
            err=True,
        )
    if model.has_worst_score or model.has_no_score:
        score_description = "has no score" if model.has_no_score else "had the worst possible score"
        typer.echo(
            f"warning: the model of study {study_name!r} {score_description} at this "
            "site, and 0.3.0 or earlier did not record whether its training diverged",
            err=True,
        )


def _open_study_store(data_directory: Path) -> "StudyStore":
    from blindtune.schema.errors import BlindtuneError
    from blindtune.site.ledger.file import LedgerFile
    from blindtune.site.ledger.store import restore_ledger_state
    from blindtune.site.runtime.status import get_ledger_path
    from blindtune.site.training.study_store import StudyStore

    path, studies = get_ledger_path(data_directory), []
    try:
        with LedgerFile(path) as file:
            studies = restore_ledger_state(file)[0].catalog.terms
    except BlindtuneError as error:  # The ledger only tells which of two studies has a name.
        typer.echo(f"warning: {error}; a name stands for its latest study in studies/", err=True)
    return StudyStore(data_directory, {terms.name: terms.creation_id for terms in studies})


@app.command("clear-alarms")
def clear_alarms(data_directory: DataOption) -> None:
    """Remove the alarms, and serve blocked settings again. The budgets do not change."""
    from blindtune.site.ledger.file import LedgerFile
    from blindtune.site.runtime.status import get_ledger_path
    from blindtune.site.training.trainer_health import clear_blocked_regions

    path = get_ledger_path(data_directory)
    with LedgerFile(path) as reader, LedgerFile(path, reader.owner) as writer:
        writer.clear_alarms()
    clear_blocked_regions(data_directory)
