"""The log's time, in which deadlines, leases and `max_seconds` are measured. It does no I/O.

Within a term it advances with the leader's monotonic clock, and it never decreases. A term starts
at the latest time that its replica can prove. Once K sites have reported, `compute_log_time` adds
the rest of the time between the terms. It does the same after a step of the wall clock, which can
show or hide a pause of the monotonic clock. Releases and the starts of deadlines wait for that.
"""

import math
import statistics
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from blindtune.clock_reading import ClockReading
from blindtune.coordinator.leader.core import LeaderCore
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol import messages
from blindtune.protocol.deadlines import BOUND_RENEWAL_SECONDS, LEASE_SECONDS, MAX_SLEW_RATE
from blindtune.protocol.log_time import LogTimeBound
from blindtune.protocol.records import ClockRead
from blindtune.protocol.roster import Roster

# Smaller differences between two clocks are attributed to the latency of messages.
CLOCK_TOLERANCE_SECONDS = 1.0
# A smaller lead of the wall clock is attributed to the time between two readings.
_MIN_PAUSE_SECONDS = 0.01
# A replica's clocks are logged again once a logged offset is wrong by this much.
_MAX_OFFSET_ERROR_SECONDS = 0.25
# A follower's bound omits the time in which a record is replicated.
_REPLICATION_SECONDS = 0.05
# The next leader cannot tell how long after the last record the studies kept running. So records
# follow at this fraction of the least `max_seconds`, within these bounds.
_RECORD_INTERVAL_FRACTION, _MIN_RECORD_SECONDS, _MAX_RECORD_SECONDS = 0.01, 1.0, 30.0
# A leader ends its term after this long without a step, unless its process was paused.
STEP_TIMEOUT_SECONDS = 5.0
# Records of two terms never share a time, which keeps their wall times apart.
_MIN_TERM_GAP_SECONDS = 1e-5


def compute_log_time(
    local_time: float,
    wall_estimate: float,
    site_times: Sequence[float | None],
    roster: Roster,
    latency_seconds: float = CLOCK_TOLERANCE_SECONDS,
    replication_seconds: float = _REPLICATION_SECONDS,
    clock_count: int = 1,
    last_deadline_time: float = -math.inf,
    lag_seconds: float = 0.0,
) -> float | None:
    """Return the log's time, or None if fewer than K sites have reported.

    Args:
        local_time: The leader's lower bound.
        wall_estimate: The log's time according to the leader's wall clock. It is the result only
            within `latency_seconds` above some bound, or if too few clocks have measured the time.
        site_times: Each reporting site's lower bound, or None if it has restarted. A bound counts
            if most of them reach it, and more than the colluders or one faulty site.
        latency_seconds: By how much the messages' delay can have lowered the sites' bounds.
        replication_seconds: The same for `local_time`.
        clock_count: How many replicas' processes have run since a confirmed time. `local_time`
            follows their monotonic clocks, and lags only if all of them were paused.
        last_deadline_time: The latest open deadline. If too few clocks have measured the time, the
            median bound counts up to that value, so a faulty site can only expire those deadlines.
        lag_seconds: The part of `latency_seconds` that the sites have reported. They report at most
            `LEASE_SECONDS`, so at that value they refute no wall clock.
    """
    if len(site_times) < roster.minimum_cohort_size:
        return None
    bounds = sorted((time for time in site_times if time is not None), reverse=True)
    index = max(len(bounds) // 2, roster.colluder_count, 1)
    has_agreeing_site = any(0 <= local_time - time <= latency_seconds for time in bounds)
    is_measured = clock_count > 1 or (clock_count == 1 and has_agreeing_site)
    site_bound = max(bounds[index:], default=-math.inf)
    if not is_measured and 0 < len(bounds) <= index:
        site_bound = min(statistics.median_low(bounds), last_deadline_time)
    bound = max(local_time, site_bound)
    is_supported = any(0 <= wall_estimate - time <= latency_seconds for time in [bound, *bounds])
    is_supported |= lag_seconds >= LEASE_SECONDS
    is_supported |= index >= len(bounds) and not is_measured
    is_supported &= wall_estimate >= bound
    # An early deadline is safe, and a late one is not (P4).
    if not clock_count and site_bound > -math.inf:  # A restart hides how far `local_time` lags.
        max_time = max(local_time + replication_seconds, site_bound + latency_seconds)
        if is_supported:  # The sites cannot show a step back within their latency.
            return max(wall_estimate, min(max_time, wall_estimate + CLOCK_TOLERANCE_SECONDS))
        return max_time
    if is_supported:
        return wall_estimate
    return bound + (latency_seconds if bound > local_time else replication_seconds)


def select_wall_estimate(own_estimate: float, estimates: Collection[float]) -> float:
    """Return the leader's estimate, unless the median of three or more replicas refutes it."""
    median = statistics.median_high(estimates)
    is_refuted = len(estimates) >= 3 and abs(own_estimate - median) > CLOCK_TOLERANCE_SECONDS
    return median if is_refuted else own_estimate


class _Report(NamedTuple):
    """A site's bound minus the monotonic time, and the barrier that it answers or 0 for `Lead`."""

    offset: float | None
    barrier_index: float
    lag_seconds: float = 0.0


class LogClock:
    """The clock of one process of the replica `name`. Each `monotonic_time` is of the same clock.

    Each `peer_clocks` has the readings of the other replicas in reach, by name.

    Attributes:
        is_confirmed: `compute_log_time` has returned a time since the term began, and since the
            last step of the wall clock that could show or hide a pause.
    """

    def __init__(self, name: str) -> None:
        self._name, self._bound, self._renewal_time = name, LogTimeBound(), -math.inf
        self._start_time = self._monotonic_start = self._adjustment_time = 0.0
        self._replication_seconds = 0.0
        self._reports: dict[int, _Report] = {}
        # The log's time and the length of each small step that has counted as a pause.
        self._pauses: list[tuple[float, float]] = []
        # The answer to a request from before the last step can have waited during a pause.
        self._step_time, self._step_barrier_index = -math.inf, 0
        self._step_back_time = -math.inf
        # The term's start or the last step, and the largest pause that a follower has shown since.
        self._unconfirmed_time = self._lead_seconds = 0.0
        self.is_confirmed = self._has_site_ahead = False

    def record_state(self, state: CampaignState, monotonic_time: float) -> None:
        """Follow the log. Before its first `ClockRead`, its times could decrease."""
        if state.wall_clock.log_times:
            self._record_bound(state.time, monotonic_time, state.is_time_confirmed)

    def record_commit(self, log_time: float, monotonic_time: float) -> None:
        """Record the times of one of this leader's steps, once its records are committed."""
        self._record_bound(log_time, monotonic_time, self.is_confirmed)

    def _record_bound(self, log_time: float, monotonic_time: float, is_confirmed: bool) -> None:
        """A confirmed time replaces older evidence, which has every slew of this clock since."""
        if is_confirmed and log_time > self._renewal_time + BOUND_RENEWAL_SECONDS:
            self._bound, self._renewal_time = LogTimeBound(), log_time
        self._bound.record_time(log_time, monotonic_time)

    def estimate_time(self, state: CampaignState, monotonic_time: float) -> float:
        """Return the latest log time that this replica can prove without leading."""
        return max(self._bound.get_time(monotonic_time) or 0.0, state.time)

    def start_term(
        self, state: CampaignState, clocks: ClockReading, peer_clocks: Mapping[str, ClockReading]
    ) -> ClockRead:
        """Return the event that must be logged at `get_time(clocks.monotonic_time)`."""
        wall_time, monotonic_time, _ = clocks
        time = max(self.estimate_time(state, monotonic_time), 0.0 if state.log_index else wall_time)
        self._reports, self.is_confirmed = {}, not state.log_index
        self._step_time, self._step_barrier_index = -math.inf, 0
        self._replication_seconds = 0.0 if self.is_confirmed else _REPLICATION_SECONDS
        self._start_time = time + _MIN_TERM_GAP_SECONDS
        self._monotonic_start = self._adjustment_time = monotonic_time
        self._unconfirmed_time, self._lead_seconds = time, 0.0
        event = self._create_event({**peer_clocks, self._name: clocks}, self._start_time)
        return replace(event, leaderless_seconds=time - state.time if state.log_index else 0.0)

    def _create_event(
        self, readings: Mapping[str, ClockReading], time: float, skipped_seconds: float = 0.0
    ) -> ClockRead:
        logged = readings.items() if self.is_confirmed else ()
        return ClockRead(
            readings[self._name].wall_time - time,
            self.is_confirmed,
            skipped_seconds,
            {name: item.wall_time - time for name, item in logged},
            {name: (item.process_id, item.monotonic_time - time) for name, item in logged},
        )

    def get_time(self, monotonic_time: float) -> float:
        """Return the log's time in this replica's term."""
        return self._start_time + (monotonic_time - self._monotonic_start)

    def record_message(
        self, site_index: int, message: messages.SiteMessage, monotonic_time: float
    ) -> None:
        """Take the site's bound from a message that arrived at `monotonic_time`."""
        if isinstance(message, messages.HeldRounds):
            self._reports[site_index] = _Report(None, math.inf)  # It gets no further request.
        if not isinstance(message, messages.Hello | messages.BarrierAnswer):
            return
        index = message.barrier_index if isinstance(message, messages.BarrierAnswer) else 0
        offset = message.log_time - monotonic_time if message.log_time else None
        self._reports[site_index] = _Report(offset, index, message.lag_deciseconds / 10)
        lag_seconds = (message.log_time or 0.0) - self.get_time(monotonic_time)
        self._has_site_ahead |= lag_seconds > CLOCK_TOLERANCE_SECONDS

    def adjust_time(
        self, core: LeaderCore, clocks: ClockReading, peer_clocks: Mapping[str, ClockReading]
    ) -> ClockRead | None:
        """Return an event to log at `get_time(clocks.monotonic_time)`, before the next step."""
        (wall_time, monotonic_time, _), readings = clocks, {**peer_clocks, self._name: clocks}
        previous_time, was_confirmed = self.get_time(monotonic_time), self.is_confirmed
        gap_seconds, self._adjustment_time = monotonic_time - self._adjustment_time, monotonic_time
        leaderless_seconds = gap_seconds if gap_seconds > STEP_TIMEOUT_SECONDS else 0.0
        wall_clock, time = core.state.wall_clock, previous_time
        step_seconds = wall_time - wall_clock.convert_time(time)
        monotonic_times = wall_clock.list_monotonic_times(readings)
        is_measured = len(monotonic_times) > 1
        has_stepped = abs(step_seconds) > CLOCK_TOLERANCE_SECONDS
        if self.is_confirmed and step_seconds > _MIN_PAUSE_SECONDS:
            # The sites resolve any step that exceeds the round trips of a grant and of a barrier.
            has_stepped |= step_seconds > 2 * core.sites.barriers.round_trip + _REPLICATION_SECONDS
        if has_stepped and step_seconds < 0:
            self._step_back_time = time
        # A step back can hide a pause, which the followers' next statuses then show.
        shows_pause = self.is_confirmed and time < self._step_back_time + CLOCK_TOLERANCE_SECONDS
        shows_pause &= max(monotonic_times, default=time) > time + _REPLICATION_SECONDS
        if shows_pause or (has_stepped and (step_seconds > 0 or not is_measured)):
            # Only the sites can tell this step from a pause of all replicas.
            self._step_time, self._step_barrier_index = time, core.sites.barriers.sent_index
            self._unconfirmed_time, self.is_confirmed = time, False
        elif self.is_confirmed and step_seconds > _MIN_PAUSE_SECONDS:
            time += self._accept_pause(core.state, time, step_seconds)
        estimates = {
            name: wall_clock.estimate_log_time(name, item.wall_time)
            for name, item in readings.items()
        }
        if not self.is_confirmed:
            # A follower's clock shows a pause at once. A lead that grows slowly can be a slew.
            slewed_seconds = MAX_SLEW_RATE * (time - self._unconfirmed_time)
            lead_seconds = max(monotonic_times, default=time) - time - slewed_seconds
            self._lead_seconds = max(self._lead_seconds, lead_seconds)
            local_time = time + self._lead_seconds
            wall_estimate = select_wall_estimate(estimates[self._name], estimates.values())
            site_times, roster = self._list_site_times(core, monotonic_time), core.state.roster
            delays = self._estimate_latency(core, time), self._replication_seconds
            deadline_times = core.state.evaluations.deadline_time
            if result := compute_log_time(
                local_time,
                wall_estimate,
                site_times,
                roster,
                *delays,
                len(monotonic_times),
                float(deadline_times.max(initial=-math.inf, where=np.isfinite(deadline_times))),
                self._compute_median_lag(),
            ):
                time, self.is_confirmed = result, True
                self._replication_seconds = self._lead_seconds = 0.0
        elif self._has_site_ahead:
            time = self._follow_sites(core, time, monotonic_time)
        self._has_site_ahead = False
        if time > previous_time:
            self._start_time, self._monotonic_start = time, monotonic_time
        counts = {len(monotonic_times), len(readings), len(wall_clock.monotonic_offsets)}
        is_outdated = len(counts) > 1 or any(
            abs(estimate - time) > _MAX_OFFSET_ERROR_SECONDS
            for estimate in [*estimates.values(), *monotonic_times]
        )
        if (
            time > previous_time
            or has_stepped
            or leaderless_seconds
            or self.is_confirmed != was_confirmed
            or self._is_record_due(core.state, time)
            or (is_outdated and self.is_confirmed)
        ):
            event = self._create_event(readings, time, time - previous_time)
            return replace(event, leaderless_seconds=leaderless_seconds)
        return None

    def _accept_pause(self, state: CampaignState, time: float, seconds: float) -> float:
        """Return how much of a small step of the wall clock counts as a pause.

        No site's bound can rule out one within two round trips. But steps must not add up, so no
        open evaluation loses more than `CLOCK_TOLERANCE_SECONDS` to them.
        """
        opened_time = state.evaluations.opened_time.min(initial=time)
        self._pauses = [pause for pause in self._pauses if pause[0] >= opened_time]
        if seconds + sum(length for _, length in self._pauses) > CLOCK_TOLERANCE_SECONDS:
            return 0.0
        self._pauses.append((time, seconds))
        return seconds

    def _is_record_due(self, state: CampaignState, time: float) -> bool:
        limits = (study.spec.max_seconds or math.inf for study in state.running_studies.values())
        if time <= state.time + _MIN_RECORD_SECONDS or not state.running_studies:
            return False
        return time > state.time + min(_RECORD_INTERVAL_FRACTION * min(limits), _MAX_RECORD_SECONDS)

    def _estimate_latency(self, core: LeaderCore, time: float) -> float:
        """Return the delay of the sites' reports, plus the lag of the bounds in them."""
        barriers = core.sites.barriers
        seconds = max(barriers.last_round_trip, time - barriers.unanswered_time)
        # Only answers to requests after the step count, and an outage of the sites is no delay.
        max_seconds = max(barriers.round_trip, CLOCK_TOLERANCE_SECONDS)
        seconds = min(seconds, time - self._step_time, max_seconds)
        if math.isinf(self._step_time):
            completed = barriers.handshake_seconds[np.isfinite(barriers.handshake_seconds)]
            seconds = float(np.median(completed)) if len(completed) else 0.0
        return seconds + self._compute_median_lag() + _REPLICATION_SECONDS

    def _compute_median_lag(self) -> float:
        lags = [item.lag_seconds for item in self._reports.values() if item.offset is not None]
        return statistics.median_high(lags or [0.0])

    def _follow_sites(self, core: LeaderCore, time: float, monotonic_time: float) -> float:
        """Return the time after a pause that stopped the wall clock too, or else `time`."""
        connected = self._reports.keys() & np.flatnonzero(core.sites.is_connected).tolist()
        self._reports = {index: self._reports[index] for index in connected}
        site_times = self._list_site_times(core, monotonic_time)
        result = compute_log_time(time, time, site_times, core.state.roster)
        return result if result and result > time + 2 * CLOCK_TOLERANCE_SECONDS else time

    def _list_site_times(self, core: LeaderCore, monotonic_time: float) -> list[float | None]:
        is_new = core.sites.lead_times >= self._step_time
        return [
            None if offset is None else offset + monotonic_time
            for site_index, (offset, barrier_index, _) in self._reports.items()
            if barrier_index > self._step_barrier_index or is_new[site_index : site_index + 1].any()
        ]
