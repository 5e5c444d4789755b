"""The time of a term's log records, which one wrong wall clock must not move.

Deadlines and time limits expire for good, so a leader checks its wall clock against those of the
other replicas and of the sites. All values are Unix times of one instant, or seconds.
"""

import statistics
from collections.abc import Sequence

# A site reads its clock before a handshake that may take 20 s.
CLOCK_TOLERANCE_SECONDS = 60.0
MAX_UNCONFIRMED_JUMP_SECONDS = 3600.0


def find_agreed_time(
    local_time: float, remote_times: Sequence[float], minimum_cohort_size: int
) -> float | None:
    """Return the median clock if most clocks agree with it or there are more than K, else None."""
    times = [local_time, *remote_times]
    median = statistics.median_low(times)
    agreeing_count = sum(abs(time - median) <= CLOCK_TOLERANCE_SECONDS for time in times)
    has_majority = agreeing_count >= 2 and 2 * agreeing_count > len(times)
    if not has_majority and len(times) <= minimum_cohort_size:
        return None
    return local_time if abs(local_time - median) <= CLOCK_TOLERANCE_SECONDS else median


class TermClock:
    """A monotonic clock plus an offset. It never decreases.

    Attributes:
        is_confirmed: It has been set by an agreed time, and no longer changes its offset.
        is_ahead: The agreed time is earlier. Only a new term can go back to it.
    """

    def __init__(
        self, log_time: float, local_time: float, agreed_time: float | None, monotonic_time: float
    ) -> None:
        """Start at `log_time` or later, unless `agreed_time` shows that time to be in the future.

        Without `agreed_time`, a `local_time` far ahead of the log is ignored.
        """
        if agreed_time is None:
            is_plausible = not log_time or local_time <= log_time + MAX_UNCONFIRMED_JUMP_SECONDS
            start_time = max(local_time, log_time) if is_plausible else log_time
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
        """Adopt the first agreed time, unless it is earlier."""
        self.advance_to(agreed_time, monotonic_time)
        self.is_confirmed = True
        self.is_ahead = self.get_time(monotonic_time) > agreed_time + CLOCK_TOLERANCE_SECONDS
