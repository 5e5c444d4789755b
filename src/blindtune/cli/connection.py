"""Options and output helpers of the commands that call the HTTP API."""

import re
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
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
_CONTROL_CHARACTER = re.compile(r"[\x7f-\x9f\u2028-\u202e\u2066-\u2069]")
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]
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


def print_json(value: object, *, is_indented: bool = True) -> None:
    """Print UTF-8. JSON itself escapes only some of the characters that control a terminal."""
    content = format_json(value) if is_indented else msgspec.json.encode(value) + b"\n"
    text = _CONTROL_CHARACTER.sub(lambda match: f"\\u{ord(match[0]):04x}", content.decode())
    sys.stdout.buffer.write(text.encode())
