"""Options and output helpers of the commands that call the HTTP API."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from blindtune.schema.files import format_json

if TYPE_CHECKING:
    from blindtune.client import Client

TIMEOUT_SECONDS = 15.0
ATTEMPT_TIMEOUT_SECONDS = 3.0

KitOption = Annotated[
    Path,
    typer.Option("--kit", envvar="BLINDTUNE_KIT", help="Your user kit's directory."),
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print the API's JSON.")]
StaleOption = Annotated[
    bool,
    typer.Option("--allow-stale", help="Read from any replica, also while there is no leader."),
]


def open_client(kit_directory: Path, allow_stale: bool = False) -> "Client":
    from blindtune.client import Client

    return Client(
        kit_directory,
        timeout_seconds=TIMEOUT_SECONDS,
        attempt_timeout_seconds=ATTEMPT_TIMEOUT_SECONDS,
        allow_stale=allow_stale,
    )


def print_json(value: object) -> None:
    sys.stdout.buffer.write(format_json(value))
