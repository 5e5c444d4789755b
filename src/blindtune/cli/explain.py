"""`blindtune explain`: the keys of each kind of file."""

import enum
import pkgutil
from typing import Annotated

import typer

STRUCT_NAMES = {
    "study": "blindtune.schema.study:StudySpec",
    "policy": "blindtune.site.policy:SitePolicy",
    "worker": "blindtune.worker:WorkerConfig",
    "webhook": "blindtune.deployment.webhook:WebhookFile",
    "scenario": "blindtune.simulation.scenario:Scenario",
    "report": "blindtune.simulation.report.schema:Report",
}
FileKind = enum.StrEnum("FileKind", list(STRUCT_NAMES))  # type: ignore[misc]


def explain_file(kind: Annotated[FileKind, typer.Argument(help="The kind of file.")]) -> None:
    """List every key of a study, policy or other file, with its range, default and meaning."""
    from blindtune.schema.key_reference import format_tables, list_tables

    tables = list_tables(pkgutil.resolve_name(STRUCT_NAMES[kind]))
    # A report is an output, and always has all its keys.
    print(format_tables(tables, shows_defaults=kind != "report"))
