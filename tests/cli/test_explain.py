import pkgutil
from typing import Annotated, Literal

import msgspec
import pytest
import typer
from msgspec import Meta
from typer.testing import CliRunner

from blindtune.cli.explain import STRUCT_NAMES
from blindtune.cli.main import app
from blindtune.schema.key_reference import format_tables, list_tables


class Step(msgspec.Struct, tag_field="kind"):
    """Any step.

    Attributes:
        seconds: Its duration,
            on two lines.
    """

    seconds: Annotated[float, Meta(gt=0, le=1e9)]


class Wait(Step, tag="wait"):
    """Waits."""


class Stop(Step, tag="stop"):
    pass


class Program(msgspec.Struct):
    """A program.

    Attributes:
        mode: How it runs.
        steps: What it does.
    """

    mode: Literal["fast", "safe"] = "safe"
    retry_count: Annotated[int, Meta(ge=1, le=5000)] | None = None
    steps: tuple[Wait | Stop, ...] = ()


def test_reference_has_bounds_defaults_and_nested_tables():
    assert format_tables(list_tables(Program)).splitlines() == [
        "A program.",
        '  mode: "fast" or "safe"; default "safe"',
        "      How it runs.",
        "  retry_count: integer >= 1 and <= 5,000",
        "  steps: list (table)",
        "      What it does.",
        "",
        '[[steps]] with kind = "wait"',
        "Waits.",
        "  seconds: number > 0; required",
        "      Its duration, on two lines.",
        "",
        '[[steps]] with kind = "stop"',
        "  As above: seconds.",
    ]


@pytest.mark.parametrize("kind", STRUCT_NAMES)
def test_every_key_is_printed_with_a_description(kind):
    tables = list_tables(pkgutil.resolve_name(STRUCT_NAMES[kind]))
    keys = [key for table in tables for key in table.keys]

    output = CliRunner().invoke(app, ["explain", kind], catch_exceptions=False).stdout

    assert [key.name for key in keys if not key.description] == []
    assert [key.name for key in keys if f"\n  {key.name}: " not in output] == []


def list_parameters_without_help(command):
    names = [f"{command.name} {item.name}" for item in command.params if not item.help]
    for subcommand in getattr(command, "commands", {}).values():
        names += list_parameters_without_help(subcommand)
    return names


def test_every_command_parameter_has_help():
    assert list_parameters_without_help(typer.main.get_command(app)) == []
