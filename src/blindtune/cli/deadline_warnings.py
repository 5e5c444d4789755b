"""Says which leader faults a short `deadline_base_seconds` does not cover (P4)."""

import sys
from collections.abc import Iterable

# Each length in seconds, and the faults that a shorter one does not cover.
_UNCOVERED_FAULTS = (
    (10, "a leader that is killed, paused or silently cut off"),
    (15, "a leader that is silently cut off"),
)


def warn_of_short_deadlines(base_seconds: Iterable[float]) -> None:
    """Print one line to stderr for each distinct value below the default."""
    for seconds in sorted(set(base_seconds)):
        if faults := [text for limit, text in _UNCOVERED_FAULTS if seconds < limit]:
            print(
                f"warning: deadline_base_seconds = {seconds:g} does not cover {faults[0]}, so "
                "evaluations can be abandoned; 10 covers a killed or paused leader, and 15 any "
                "one leader fault",
                file=sys.stderr,
            )
