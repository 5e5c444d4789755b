"""Detects that a worker is cut from all its sites, sooner than any one site's timeout can."""

import enum

# In ticks of `connection.TICK_SECONDS`.
_SUSPICION_TICKS = 3
_MIN_PONG_TIMEOUT_TICKS = 4
_MAX_ROUND_TRIP_TICKS = 10
_ACTIVE_TICKS = 12


class Silence(enum.IntEnum):
    NONE = 0
    # No site has sent anything for a moment, so all have been pinged.
    SUSPECTED = 1
    # None has answered in time.
    CONFIRMED = 2


class SilenceDetector:
    """Silence counts only after recent traffic other than pongs, which spares idle sites."""

    def __init__(self) -> None:
        self._silent_ticks = self._active_ticks = 0
        self._timeout_ticks = _MIN_PONG_TIMEOUT_TICKS

    def record_traffic(self, is_pong: bool = False) -> None:
        """The timeout follows the last round trip, but not the length of an outage."""
        if 0 <= (ticks := self._silent_ticks - _SUSPICION_TICKS) <= _MAX_ROUND_TRIP_TICKS:
            self._timeout_ticks = max(2 * ticks, _MIN_PONG_TIMEOUT_TICKS)
        self._silent_ticks = 0
        if not is_pong:
            self._active_ticks = _ACTIVE_TICKS

    def advance_tick(self) -> Silence:
        if self._active_ticks or self._silent_ticks >= _SUSPICION_TICKS:
            self._silent_ticks += 1
        self._active_ticks = max(self._active_ticks - 1, 0)
        if self._silent_ticks >= _SUSPICION_TICKS + self._timeout_ticks:
            return Silence.CONFIRMED
        return Silence.SUSPECTED if self._silent_ticks >= _SUSPICION_TICKS else Silence.NONE
