"""The commands with which a site's administrator reads and shares failed trainings' tracebacks."""

from typing import TYPE_CHECKING, Annotated

import typer

from blindtune.cli.connection import JsonOption, print_json
from blindtune.cli.site import DataOption

if TYPE_CHECKING:
    from blindtune.site.traceback_sharing import LocalTraceback

IdArgument = Annotated[str, typer.Argument(metavar="ID", help="From `site tracebacks`.")]


def list_tracebacks(
    data_directory: DataOption,
    includes_messages: Annotated[
        bool,
        typer.Option("--with-messages", help="Add exceptions' messages, which can quote records."),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """List the tracebacks of the last failed trainings. None leaves the site unless shared."""
    from blindtune.site import traceback_sharing
    from blindtune.site.ledger.file import LedgerFile
    from blindtune.site.runtime.status import get_ledger_path

    with LedgerFile(get_ledger_path(data_directory)):  # It refuses any other directory.
        items = traceback_sharing.list_tracebacks(data_directory, includes_messages)
    if as_json:
        print_json(items)
    else:
        typer.echo("\n\n".join(map(_format_traceback, items)) or "No failed training is kept.")


def share_traceback(
    traceback_id: IdArgument,
    data_directory: DataOption,
    is_approved: Annotated[bool, typer.Option("--yes", help="Do not ask again.")] = False,
) -> None:
    """Show one traceback, and after your approval send it to the coordinator."""
    from blindtune.site import traceback_sharing

    item = traceback_sharing.find_traceback(data_directory, traceback_id)
    typer.echo(_format_traceback(item))
    if not is_approved:
        typer.confirm(
            "The coordinator and the study's owner will see the indented text. Share it?",
            abort=True,
        )
    traceback_sharing.share_traceback(data_directory, item)
    typer.echo(f"The agent shares {item.id} until `blindtune site withdraw-traceback {item.id}`.")


def withdraw_traceback(traceback_id: IdArgument, data_directory: DataOption) -> None:
    """Stop sharing a traceback. Those who have read it can have kept a copy."""
    from blindtune.site import traceback_sharing

    item = traceback_sharing.find_traceback(data_directory, traceback_id)
    traceback_sharing.withdraw_traceback(data_directory, item)


def _format_traceback(item: "LocalTraceback") -> str:
    traceback = item.traceback
    heading = (
        f"{item.id}: study {traceback.study_name!r}, trial {traceback.trial_number}, "
        f"epochs = {traceback.epochs}, {'shared' if item.is_shared else 'not shared'}"
    )
    if item.output_path:
        heading += f" (whole output, never shared: {item.output_path})"
    return "\n".join([heading, *(f"    {line}" for line in traceback.text.split("\n"))])
