"""Terminal tables in which users' text stays literal."""

from collections.abc import Iterable, Sequence

from rich.console import Console
from rich.table import Column, Table
from rich.text import Text

_UNWRAPPED_WIDTH = 1000


def create_console() -> Console:
    """Return a console that wraps lines only on a terminal."""
    console = Console()
    return console if console.is_terminal else Console(width=_UNWRAPPED_WIDTH)


def format_text(value: object, style: str = "") -> Text:
    """Return `value` as literal text: neither markup nor control characters take effect."""
    characters = (c if c.isprintable() else ascii(c)[1:-1] for c in str(value))
    return Text("".join(characters), style)


def build_table(
    text_headers: Sequence[str], number_headers: Sequence[str], rows: Iterable[Sequence[object]]
) -> Table:
    columns = [Column(header, overflow="fold") for header in text_headers]
    columns += [Column(header, justify="right", no_wrap=True) for header in number_headers]
    table = Table(*columns, box=None, pad_edge=False)
    for row in rows:
        table.add_row(*(cell if isinstance(cell, Text) else format_text(cell) for cell in row))
    return table
