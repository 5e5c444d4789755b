"""Crashes between the effects of a virtual process."""

from collections.abc import Callable


class CrashPoint:
    """Counts a process's effects, so that it can crash between any two of them."""

    def __init__(self) -> None:
        self._remaining_count = -1
        self._crash: Callable[[], None] = lambda: None

    def arm(self, effect_count: int, crash: Callable[[], None]) -> None:
        """Call `crash` after `effect_count` more effects."""
        self._remaining_count, self._crash = effect_count, crash

    def is_reached(self) -> bool:
        """Call this before each effect. If it returns True, the process has been stopped."""
        self._remaining_count -= 1
        if self._remaining_count != -1:
            return False
        self._crash()
        return True
