"""Base exception types."""


class BlindtuneError(Exception):
    """An expected failure. The CLI prints its message without a traceback."""


class InputError(BlindtuneError, ValueError):
    """Invalid user input. The message names the key, the value and the valid range."""


def escape_control_characters(text: str) -> str:
    """Return one line that a terminal prints as text, whoever wrote `text`."""
    return "".join(item if item.isprintable() else ascii(item)[1:-1] for item in text)
