"""`blindtune site`: the commands of a hospital's administrator."""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from blindtune.cli.connection import JsonOption, print_json
from blindtune.cli.logs import configure_logging
from blindtune.cli.site_tables import format_report, format_status, format_studies
from blindtune.cli.webhook import WebhookOption

if TYPE_CHECKING:
    from blindtune.site.training.model_export import SiteStudies

app = typer.Typer(no_args_is_help=True, help="Run and inspect a site's agent.")


KitArgument = Annotated[Path, typer.Argument(help="The site's start-up kit.")]
PolicyOption = Annotated[Path, typer.Option("--policy", help="The site's policy file (TOML).")]
DataOption = Annotated[Path, typer.Option(help="Holds the site's ledger and checkpoints.")]


@app.command("run")
def run_site(
    kit_directory: KitArgument,
    policy_path: PolicyOption,
    data_directory: DataOption,
    webhook_path: WebhookOption = None,
) -> None:
    """Take part in studies until SIGINT or SIGTERM."""
    import uvloop

    from blindtune.deployment.kits import load_site_kit
    from blindtune.deployment.webhook import load_webhook
    from blindtune.site.policy import load_policy
    from blindtune.site.process import run_agent
    from blindtune.site.runtime.service import create_agent_with_backend, run_until_signal

    configure_logging()
    kit, policy = load_site_kit(kit_directory), load_policy(policy_path)
    webhook = load_webhook(webhook_path) if webhook_path else None
    agent, backend = create_agent_with_backend(kit, policy, policy_path.parent, data_directory)
    uvloop.run(run_until_signal(run_agent(agent, backend, webhook)))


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
    with _open_studies(data_directory) as studies:
        summaries = studies.summarize_studies()
    if as_json:
        print_json(summaries)
    else:
        typer.echo(format_studies(summaries))


@app.command("report")
def print_report(
    study_name: Annotated[str, typer.Argument(help="A study that has ended.")],
    data_directory: DataOption,
    as_json: JsonOption = False,
) -> None:
    """Show this site's own scores of a study's winner and baseline. They are never sent."""
    with _open_studies(data_directory) as studies:
        report = studies.create_report(study_name)
    if as_json:
        print_json(report)
    else:
        typer.echo(format_report(report))


@app.command("export-model")
def export_model(
    study_name: Annotated[str, typer.Argument(help="A study that has ended.")],
    output_directory: Annotated[Path, typer.Argument(help="Gets checkpoint/ and model.json.")],
    data_directory: DataOption,
) -> None:
    """Copy this site's checkpoint of a study's winner, with its settings and status."""
    with _open_studies(data_directory) as studies:
        exported = studies.export_model(study_name, output_directory)
    for warning in exported.list_warnings():
        typer.echo(f"warning: {warning}", err=True)


@contextlib.contextmanager
def _open_studies(data_directory: Path) -> Iterator["SiteStudies"]:
    from blindtune.schema.errors import BlindtuneError, InputError
    from blindtune.site.ledger.file import LedgerFile
    from blindtune.site.ledger.store import restore_ledger_state
    from blindtune.site.runtime.status import get_ledger_path
    from blindtune.site.training.model_export import SiteStudies

    path, ledger = get_ledger_path(data_directory), None
    try:
        with LedgerFile(path) as file:
            ledger, _ = restore_ledger_state(file)
    except BlindtuneError as error:  # The study table has a copy of the ledger's results.
        typer.echo(f"warning: {error}; a name stands for its latest study at this site", err=True)
    try:
        yield SiteStudies(data_directory, ledger)
    except OSError as error:
        raise InputError(f"cannot read the studies in {data_directory}: {error}") from error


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
