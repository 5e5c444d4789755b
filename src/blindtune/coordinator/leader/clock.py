"""The time of a term's log records, which one wrong wall clock must not move.

Deadlines and time limits expire for good, so a leader checks its wall clock against those of the
other replicas and of the sites. Only a majority of all these machines, connected or not, confirms a
time. All values are Unix times of one instant, or seconds.
"""

import statistics
from collections.abc import Sequence

# A site reads its clock before a handshake that may take 20 s.
CLOCK_TOLERANCE_SECONDS = 60.0
# Smaller steps of a wall clock, and differences between replicas, are ignored.
MIN_CLOCK_ERROR_SECONDS = 1.0


def find_agreed_time(
    local_time: float, remote_times: Sequence[float], machine_count: int
) -> float | None:
    """Return the time that over half of `machine_count` clocks agree with, if there is one."""
    times = [local_time, *remote_times]
    for candidate in (local_time, statistics.median_low(times)):
        agreeing_count = sum(abs(time - candidate) <= CLOCK_TOLERANCE_SECONDS for time in times)
        if 2 * agreeing_count > machine_count:
            return candidate
    return None


def select_replica_time(
    local_time: float, peer_times: Sequence[float], remote_times: Sequence[float]
) -> float:
    """Return `local_time`, or a peer's within the tolerance that is nearer to the median of all.

    A site's reading is too coarse to be taken itself. `remote_times` includes `peer_times`.
    """
    median = statistics.median_low([local_time, *remote_times])
    candidates = [
        time
        for time in peer_times
        if MIN_CLOCK_ERROR_SECONDS < abs(time - local_time) <= CLOCK_TOLERANCE_SECONDS
    ]
    return min([local_time, *candidates], key=lambda time: abs(time - median))


def find_provisional_time(local_time: float, remote_times: Sequence[float]) -> float:
    """Return `local_time`, unless most of `remote_times` are earlier by more than the tolerance."""
    median = statistics.median_high(remote_times or [local_time])
    return median if median < local_time - CLOCK_TOLERANCE_SECONDS else local_time


def find_earlier_time(
    log_time: float, local_time: float, remote_times: Sequence[float]
) -> float | None:
    """Return a provisional time if this clock and most others show `log_time` to be in the future.

    Going back ends no study, so it needs no majority of all machines.
    """
    latest_time = max(local_time, statistics.median_high(remote_times or [log_time]))
    return latest_time if latest_time < log_time - CLOCK_TOLERANCE_SECONDS else None


class TermClock:
    """A monotonic clock plus an offset. It never decreases.

    Attributes:
        is_confirmed: It has been set by an agreed time.
        is_ahead: The agreed or provisional time is earlier. Only a new term can go back to it.
    """

    def __init__(
        self,
        log_time: float,
        provisional_time: float,
        agreed_time: float | None,
        monotonic_time: float,
    ) -> None:
        """Start at `log_time` or later, unless `agreed_time` shows it to be in the future."""
        if agreed_time is None:
            start_time = max(provisional_time, log_time)
        elif agreed_time < log_time - CLOCK_TOLERANCE_SECONDS:
            start_time = agreed_time
        else:
            start_time = max(agreed_time, log_time)
        self._start_time, self._monotonic_start = start_time, monotonic_time
        self.is_confirmed = agreed_time is not None
        self.is_ahead = False

    def get_time(self, monotonic_time: float) -> float:
        """Return the Unix time for log records."""
        return self._start_time + (monotonic_time - self._monotonic_start)

    def advance_to(self, time: float, monotonic_time: float) -> None:
        """Step forward to `time`, if that is later."""
        if time > self.get_time(monotonic_time):
            self._start_time, self._monotonic_start = time, monotonic_time

    def confirm_time(self, agreed_time: float, monotonic_time: float) -> None:
        """Adopt the first agreed time, and any that is later by more than the tolerance."""
        is_behind = self.get_time(monotonic_time) < agreed_time - CLOCK_TOLERANCE_SECONDS
        if is_behind or not self.is_confirmed:
            self.advance_to(agreed_time, monotonic_time)
        self.is_confirmed = True
        self.is_ahead = self.get_time(monotonic_time) > agreed_time + CLOCK_TOLERANCE_SECONDS
