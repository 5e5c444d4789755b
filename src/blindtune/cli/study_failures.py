"""`blindtune study failures`: why sites gave a study no score."""

from collections.abc import Iterator
from typing import TYPE_CHECKING, Annotated

import typer

from blindtune.cli.connection import JsonOption, KitOption, StaleOption, open_client, print_json
from blindtune.cli.study import NameArgument

if TYPE_CHECKING:
    from rich.console import RenderableType

    from blindtune.schema.failures import StudyFailures

_SHARING_HINT = (
    "A site's administrator can show the study's owner how its trainer failed, with "
    "`blindtune site tracebacks` and `site share-traceback`."
)


def list_failures(
    name: NameArgument,
    kit: KitOption,
    evaluation_count: Annotated[
        int, typer.Option("--count", help="List this many evaluations, the latest first.")
    ] = 20,
    as_json: JsonOption = False,
    allow_stale: StaleOption = False,
) -> None:
    """List the sites that failed or declined a study, with the settings and the causes."""
    from blindtune.cli.tables import create_console

    with open_client(kit, allow_stale) as client:
        failures = client.list_failures(name, evaluation_count=evaluation_count)
    if as_json:
        print_json(failures)
        return
    console = create_console()
    for part in _iterate_parts(failures):
        console.print(part)


def _iterate_parts(failures: "StudyFailures") -> Iterator["RenderableType"]:
    import msgspec

    from blindtune.cli.tables import build_table, format_text
    from blindtune.deployment.names import join_names

    if not failures.causes:
        yield "No site has failed or declined a training of this study."
    for item in failures.causes:
        yield format_text(f"{item.cause}: {item.description}", "bold")
        counts = item.site_counts.items()
        names = [f"{name} ({n})" if item.cause.concerns_settings else name for name, n in counts]
        yield format_text(f"  {', '.join(names)}")
    if failures.evaluations:
        rows = (
            [
                *(item.trial, item.epochs, item.cause, join_names(item.sites)),
                msgspec.json.format(msgspec.json.encode(item.params), indent=0).decode(),
            ]
            for item in failures.evaluations
        )
        yield ""
        yield build_table(["Trial", "Epochs", "Cause", "Sites", "Settings"], [], rows)
        if (count := failures.evaluation_count - len(failures.evaluations)) > 0:
            yield f"and {count:,} earlier ones, which --count lists"
    for traceback in failures.tracebacks:
        yield ""
        heading = (
            f"Shared by {traceback.site}: trial {traceback.trial}, epochs = {traceback.epochs}"
        )
        yield format_text(heading, "bold")
        yield from (format_text(f"  {line}") for line in traceback.text.split("\n"))
    if failures.evaluations and not failures.tracebacks:
        yield format_text(_SHARING_HINT)
