"""Crashes between the effects of a virtual process."""

from collections.abc import Callable

from blindtune.simulation.virtual_loop import wait_for_callback


class CrashPoint:
    """Counts a process's effects, so that it can crash between any two of them."""

    def __init__(self) -> None:
        self._effect_count = 0
        self._callbacks: dict[int, list[Callable[[], None]]] = {}

    async def wait_for_effects(self, effect_count: int) -> None:
        """Return after `effect_count` more effects, just before the next one."""
        callbacks = self._callbacks.setdefault(self._effect_count + effect_count, [])
        await wait_for_callback(callbacks.append)

    def is_reached(self) -> bool:
        """Call this before each effect. If it returns True, the process has been stopped."""
        callbacks = self._callbacks.pop(self._effect_count, [])
        self._effect_count += 1
        for callback in callbacks:
            callback()
        return bool(callbacks)
