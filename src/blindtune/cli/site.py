"""`blindtune site`: the commands of a hospital's administrator."""

from datetime import datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from blindtune.cli.logs import configure_logging
from blindtune.cli.numpy_import import load_numpy_with_one_thread

if TYPE_CHECKING:
    from blindtune.site.runtime.status import SiteStatus

app = typer.Typer(no_args_is_help=True, help="Run and inspect a site's agent.")


KitArgument = Annotated[Path, typer.Argument(help="The site's start-up kit.")]
PolicyOption = Annotated[Path, typer.Option("--policy", help="The site's policy file (TOML).")]
DataOption = Annotated[Path, typer.Option(help="Holds the site's ledger and checkpoints.")]


@app.command("run")
def run_site(
    kit_directory: KitArgument, policy_path: PolicyOption, data_directory: DataOption
) -> None:
    """Take part in studies until SIGINT or SIGTERM."""
    load_numpy_with_one_thread()
    import uvloop

    from blindtune.deployment.kits import load_site_kit
    from blindtune.site.policy import load_policy
    from blindtune.site.runtime.service import create_agent, serve_until_signal

    configure_logging()
    kit, policy = load_site_kit(kit_directory), load_policy(policy_path)
    uvloop.run(serve_until_signal(create_agent(kit, policy, policy_path.parent, data_directory)))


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
def print_status(
    data_directory: DataOption,
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON.")] = False,
) -> None:
    """Show the budget, the queue and alarms. Exits 1 on an alarm or without a connection."""
    import msgspec

    from blindtune.site.runtime.status import read_status

    status = read_status(data_directory)
    typer.echo(msgspec.json.encode(status) if as_json else format_status(status))
    is_connected = any(replica.is_connected for replica in status.replicas)
    raise typer.Exit(0 if is_connected and not status.alarms else 1)


@app.command("clear-alarms")
def clear_alarms(data_directory: DataOption) -> None:
    """Remove the alarms from the status. The ledger's entries and the budget do not change."""
    from blindtune.site.ledger.file import LedgerFile
    from blindtune.site.runtime.status import get_ledger_path

    path = get_ledger_path(data_directory)
    with LedgerFile(path) as reader, LedgerFile(path, reader.owner) as writer:
        writer.clear_alarms()


def format_status(status: "SiteStatus") -> str:
    rows = [
        ("site", f"{status.site_name} ({status.consortium})"),
        ("agent", "running" if status.is_running else "not running"),
    ]
    spent = f"rho {status.rho_spent:.6g}"
    if status.budget_fraction_spent is not None:
        spent = f"{status.budget_fraction_spent:.1%} ({spent} of {status.rho_budget:.6g})"
    rows.append(("budget spent", spent))
    for replica in status.replicas:
        state = "connected" if replica.is_connected else replica.error or "connecting"
        rows.append(("replica", f"{replica.name}: {state}"))
    if status.trainings:
        rows.append(("trainings", ", ".join(f"{n} {name}" for name, n in status.trainings.items())))
    rows += [("notice", repr(notice)) for notice in status.notices]
    for alarm in status.alarms:
        last_time = datetime.fromtimestamp(alarm.last_time)
        rows.append(("ALARM", f"{last_time:%F %T} ({alarm.repeat_count}x) {alarm.message!r}"))
    if not status.alarms:
        rows.append(("alarms", "none"))
    return "\n".join(f"{label:14}{text}" for label, text in rows)
