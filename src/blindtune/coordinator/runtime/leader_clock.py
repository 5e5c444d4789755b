"""Connects a term's `TermClock` to this machine's clocks and those of its peers and sites."""

import logging
import time
from collections.abc import Callable

from blindtune.coordinator.leader.clock import TermClock, find_agreed_time

logger = logging.getLogger(__name__)


class LeaderClock:
    """The source of `now` for the leader core. `start_term` precedes all other calls."""

    def __init__(
        self, list_remote_times: Callable[[], list[float]], minimum_cohort_size: int
    ) -> None:
        self._list_remote_times = list_remote_times
        self._minimum_cohort_size = minimum_cohort_size

    @property
    def is_ahead(self) -> bool:
        """Whether the term must end, so that the next one can start at an earlier time."""
        return self._clock.is_ahead

    def start_term(self, log_time: float) -> None:
        """Start at `log_time` or later, unless most clocks show that time to be in the future."""
        self._clock = TermClock(log_time, time.time(), self._find_agreed_time(), time.monotonic())

    def get_time(self) -> float:
        """Return a Unix time that never decreases within a term."""
        return self._clock.get_time(time.monotonic())

    def convert_time(self, monotonic_time: float) -> float:
        """Return the term's time at an earlier `time.monotonic()` of any local process."""
        return self._clock.get_time(monotonic_time)

    def adjust_time(self, has_commands: bool) -> None:
        """Step an unconfirmed clock to the agreed time, or for a command to the local time."""
        if self._clock.is_confirmed:
            return
        if (agreed_time := self._find_agreed_time()) is not None:
            self._clock.confirm_time(agreed_time, time.monotonic())
        elif has_commands:
            # A new study's time limit must not count from a time in the past.
            self._clock.advance_to(time.time(), time.monotonic())

    def _find_agreed_time(self) -> float | None:
        local_time, remote_times = time.time(), self._list_remote_times()
        agreed_time = find_agreed_time(local_time, remote_times, self._minimum_cohort_size)
        if agreed_time is not None and agreed_time != local_time:
            logger.warning(
                "ignoring this machine's clock: it is %+.0f s from most replicas and sites",
                local_time - agreed_time,
            )
        return agreed_time
