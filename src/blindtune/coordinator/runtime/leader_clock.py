"""Connects a term's `TermClock` to this machine's clocks and those of its peers and sites."""

import logging
import statistics
import time
from collections.abc import Awaitable, Callable

from blindtune.clocks import read_boot_time
from blindtune.coordinator.leader.clock import (
    CLOCK_TOLERANCE_SECONDS,
    MIN_CLOCK_ERROR_SECONDS,
    TermClock,
    find_agreed_time,
    find_earlier_time,
    find_provisional_time,
    select_replica_time,
)
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol.records import ClockCorrected

logger = logging.getLogger(__name__)

_CHECK_INTERVAL_SECONDS = 1.0


def _find_supported_time(
    local_time: float, remote_times: list[float], site_times: list[float]
) -> float:
    """Return a provisional time that the sites also support: replicas can share a time source."""
    return min(find_provisional_time(local_time, times) for times in (remote_times, site_times))


class LeaderClock:
    """The source of `now` for the leader core. Only `estimate_time` needs no `start_term`."""

    def __init__(
        self,
        list_site_times: Callable[[], list[float]],
        machine_count: int,
        list_peer_times: Callable[[], list[float]] = list,
    ) -> None:
        self._list_peer_times = list_peer_times
        self._list_site_times = list_site_times
        self._machine_count = machine_count
        self._next_check_time = 0.0
        self._is_local_clock_ignored = False
        self._wall_offset = time.time() - read_boot_time()
        self._pause_seconds = 0.0

    @property
    def is_ahead(self) -> bool:
        """Whether the term must end, so that the next one can start at an earlier time."""
        return self._clock.is_ahead

    async def detect_pause(self, measure_steps: Callable[[], Awaitable[list[float]]]) -> None:
        """After a forward step of the wall clock, find out whether the term's clock lags.

        A hypervisor's pause can stop the boot clock. The other machines' clocks then step against
        it too, by the seconds that `measure_steps` returns. `adjust_time` applies the result.
        """
        offset = time.time() - read_boot_time()
        if abs(seconds := offset - self._wall_offset) < MIN_CLOCK_ERROR_SECONDS:
            return
        self._wall_offset = offset
        if seconds > 0 and statistics.median_high(await measure_steps() or [seconds]) > seconds / 2:
            logger.warning("this machine seems to have been paused for %.0f s", seconds)
            self._pause_seconds += seconds

    def start_term(self, state: CampaignState) -> tuple[float, ClockCorrected | None]:
        """Return the term's first time, and the event that must be logged at that time, if any."""
        local_time, remote_times = self._read_wall_clocks()
        monotonic_time, self._pause_seconds = read_boot_time(), 0.0
        agreed_time = self._find_agreed_time(local_time, remote_times)
        # Without a site nothing is released, so the time waits for one, or for a command.
        site_times = self._list_site_times() or [state.time or local_time]
        provisional_time = _find_supported_time(local_time, remote_times, site_times)
        log_time = state.time
        if agreed_time is None:
            log_time = self._find_earlier_time(log_time, local_time, remote_times) or log_time
        self._clock = clock = TermClock(log_time, provisional_time, agreed_time, monotonic_time)
        now = clock.get_time(monotonic_time)
        self._is_behind_local_time = now < local_time
        seconds = now - state.time
        has_elapsed = clock.is_confirmed and state.is_time_confirmed
        if seconds > 0 and (has_elapsed or seconds <= CLOCK_TOLERANCE_SECONDS):
            seconds = 0.0
        return now, self._create_event(state, seconds) if state.log_index else None

    def get_time(self) -> float:
        """Return a Unix time that never decreases within a term."""
        return self._clock.get_time(read_boot_time())

    def estimate_time(self) -> float:
        """Return a follower's estimate of the log's time: the agreed time, or else its own."""
        local_time, remote_times = self._read_wall_clocks()
        return find_agreed_time(local_time, remote_times, self._machine_count) or local_time

    def convert_time(self, monotonic_time: float) -> float:
        """Return the term's time at an earlier `time.monotonic()` of any local process."""
        return self.get_time() - (time.monotonic() - monotonic_time)

    def adjust_time(self, state: CampaignState, has_commands: bool) -> ClockCorrected | None:
        """Compare the clocks again. Return the event that must be logged first, if any."""
        clock, monotonic_time = self._clock, read_boot_time()
        pause_seconds, self._pause_seconds = self._pause_seconds, 0.0
        if clock.is_confirmed and not pause_seconds and monotonic_time < self._next_check_time:
            return self._create_event(state, 0.0)
        self._next_check_time = monotonic_time + _CHECK_INTERVAL_SECONDS
        previous_time = clock.get_time(monotonic_time)
        local_time, remote_times = self._read_wall_clocks()
        if pause_seconds > CLOCK_TOLERANCE_SECONDS:
            clock.is_confirmed = False
        elif pause_seconds:
            clock.advance_to(min(previous_time + pause_seconds, local_time), monotonic_time)
            seconds = clock.get_time(monotonic_time) - previous_time
            return ClockCorrected(seconds, state.is_time_confirmed, is_lag=True)
        if (agreed_time := self._find_agreed_time(local_time, remote_times)) is not None:
            clock.confirm_time(agreed_time, monotonic_time)
        elif not clock.is_confirmed and ((site_times := self._list_site_times()) or has_commands):
            clock.is_ahead = bool(self._find_earlier_time(previous_time, local_time, remote_times))
            provisional_time = _find_supported_time(local_time, remote_times, site_times)
            is_local_time = provisional_time == local_time
            ends_lag = self._is_behind_local_time and is_local_time
            if ends_lag or provisional_time > previous_time + CLOCK_TOLERANCE_SECONDS:
                clock.advance_to(provisional_time, monotonic_time)
                self._is_behind_local_time = not is_local_time
        return self._create_event(state, clock.get_time(monotonic_time) - previous_time)

    def _read_wall_clocks(self) -> tuple[float, list[float]]:
        """Return the best time among the replicas', and the times of all other machines."""
        local_time, remote_times = time.time(), self._list_peer_times() + self._list_site_times()
        return select_replica_time(local_time, self._list_peer_times(), remote_times), remote_times

    def _find_earlier_time(
        self, log_time: float, local_time: float, remote_times: list[float]
    ) -> float | None:
        """Return `find_earlier_time`, if the sites' clocks alone also give one."""
        if find_earlier_time(log_time, local_time, self._list_site_times()) is None:
            return None
        return find_earlier_time(log_time, local_time, remote_times)

    def _create_event(self, state: CampaignState, seconds: float) -> ClockCorrected | None:
        is_confirmed = self._clock.is_confirmed and not self._clock.is_ahead
        if not seconds and is_confirmed == state.is_time_confirmed:
            return None
        if seconds < 0:
            logger.warning("moving the log's time back by %.0f s", -seconds)
        return ClockCorrected(seconds, is_confirmed)

    def _find_agreed_time(self, local_time: float, remote_times: list[float]) -> float | None:
        agreed_time = find_agreed_time(local_time, remote_times, self._machine_count)
        error_seconds = 0.0 if agreed_time is None else local_time - agreed_time
        if error_seconds and not self._is_local_clock_ignored:
            logger.warning(
                "ignoring this machine's clock: it is %+.0f s from most replicas and sites",
                error_seconds,
            )
        self._is_local_clock_ignored = bool(error_seconds)
        return agreed_time
