"""The replicas' clocks, and how far the log's time is from the virtual time."""

import math
from collections.abc import Callable
from itertools import pairwise
from typing import NamedTuple

from msgspec.structs import replace

from blindtune.clock_reading import ClockReading
from blindtune.coordinator.leader.clock import LogClock
from blindtune.coordinator.leader.core import LeaderCore
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.wall_clock import WallClock
from blindtune.protocol import messages, records
from blindtune.simulation.virtual_loop import VirtualLoop

# The manual promises no accuracy below this, and a hypervisor's shorter pause "never shows".
CLOCK_TOLERANCE_SECONDS, _HIDDEN_PAUSE_SECONDS = 1.0, 2.0


class Reading(NamedTuple):
    """What the simulator knew at a `ClockRead`.

    Attributes:
        true_offset: The virtual time minus the log's time.
        wall_errors: Those of all replicas, by name. `name` is the leader's.
        is_measured: Every site had a bound on the log's time.
        frozen_seconds: What the monotonic clock of each replica had omitted.
    """

    true_offset: float
    name: str
    wall_errors: dict[str, float]
    is_measured: bool
    frozen_seconds: dict[str, float]


class VirtualClocks:
    """What the simulator knows about the times in the log.

    Attributes:
        readings: The `Reading` of each `ClockRead`, by its time and `wall_offset`.
        wall_times: By the log's time of a record, what its leader's wall clock showed.
    """

    def __init__(self, loop: VirtualLoop, can_sites_measure_time: Callable[[], bool]) -> None:
        self.loop, self.can_sites_measure_time = loop, can_sites_measure_time
        self.readings: dict[tuple[float, float], Reading] = {}
        self.wall_times: dict[float, float] = {}
        self.clocks: list[ReplicaClock] = []

    def add_clock(self, wall_error: float) -> "ReplicaClock":
        self.clocks.append(ReplicaClock(self, f"replica-{len(self.clocks)}", wall_error))
        return self.clocks[-1]

    def list_logged_readings(
        self, payloads: list[bytes]
    ) -> list[tuple[float, records.ClockRead, Reading]]:
        return [
            (record.time, event, self.readings[record.time, event.wall_offset])
            for record in map(records.decode_record, payloads)
            if isinstance(event := record.event, records.ClockRead)
        ]

    def list_wall_offsets(self, payloads: list[bytes]) -> list[tuple[float, float]]:
        """Return the time of each step in the log, and its leader's wall clock minus that time.

        A leader that crashed before its first `ClockRead` has left no clock to show.
        """
        unread_times = {time for time, _ in self.readings}
        unread_times -= {time for time, _, _ in self.list_logged_readings(payloads)}
        times = {records.decode_record(payload).time for payload in payloads} - unread_times
        return [(time, self.wall_times[time] - time) for time in sorted(times & {*self.wall_times})]

    def build_true_clock(self, payloads: list[bytes]) -> WallClock:
        """Return what the log would display if every wall clock were right."""
        clock = WallClock()
        for time, event, reading in self.list_logged_readings(payloads):
            clock.record_reading(replace(event, wall_offset=reading.true_offset), time)
        return clock

    def check_log_time(self, payloads: list[bytes], round_trip_seconds: float) -> list[str]:
        """Confirmed times must advance like the virtual time. Restarted sites excuse that.

        Only a frozen leader lags, until the sites report. The checker of P4 judges it then.
        """
        logged = self.list_logged_readings(payloads)
        confirmed = [item for item in logged if item[1].is_confirmed]
        failures, logged_errors = [], dict[str, float]()
        # Gains add up from the first reading, less those that a wall clock excuses.
        min_offset = confirmed[0][2].true_offset if confirmed else 0.0
        tolerance = CLOCK_TOLERANCE_SECONDS + round_trip_seconds
        for (_, event, previous), (time, _, reading) in pairwise(confirmed):
            lag_seconds = reading.true_offset - previous.true_offset
            # Only a step of the leader's own clock counts, unless the log lacks that clock.
            logged_errors |= {name: previous.wall_errors[name] for name in event.replica_offsets}
            error = logged_errors.get(reading.name, previous.wall_errors[previous.name])
            wall_seconds = 0.0 if reading.is_measured else reading.wall_errors[reading.name] - error
            frozen_seconds = reading.frozen_seconds[previous.name]
            frozen_seconds -= previous.frozen_seconds[previous.name]
            # The sites' bounds reveal a long pause to the same leader, and any to its successor.
            if reading.is_measured and reading.name != previous.name:
                frozen_seconds = min(frozen_seconds, _HIDDEN_PAUSE_SECONDS)
            is_behind = lag_seconds - frozen_seconds > max(
                round_trip_seconds, CLOCK_TOLERANCE_SECONDS, 1e-3 - wall_seconds
            )
            gain_seconds = min_offset - reading.true_offset
            is_ahead = gain_seconds > tolerance + max(wall_seconds, 0)
            min_offset -= (
                gain_seconds if is_ahead else min(max(wall_seconds, 0), max(gain_seconds, 0))
            )
            if is_behind or is_ahead:
                failures.append(f"clock: the log's time gains {-lag_seconds:+.2f} s at {time:.2f}")
        return failures


class ReplicaClock:
    """A machine's clocks around the production `LogClock`, in the order of `Replica`.

    Attributes:
        frozen_seconds: What its monotonic clock has omitted.
    """

    def __init__(self, clocks: VirtualClocks, name: str, wall_error: float) -> None:
        self.wall_error, self.frozen_seconds, self._freeze_time = wall_error, 0.0, math.inf
        self.is_following: Callable[[], bool] = bool
        self._clocks, self._loop, self._name = clocks, clocks.loop, name
        self._clock, self._step_times = LogClock(name), (0.0, 0.0)
        self._process_id = 0
        self._slew = 0.0, 0.0, 0.0

    def record_step(self) -> None:
        """Record what the wall clock shows at a step that logs records."""
        self._clocks.wall_times[self.get_time()], monotonic_time, _ = self._read_clocks()
        self._step_times = self.get_time(), monotonic_time

    def freeze_monotonic_time(self) -> None:
        """Pauses can overlap. The first to end, or a restart, resumes the clock."""
        self._freeze_time = min(self._freeze_time, self._loop.now)

    def resume_monotonic_time(self) -> None:
        # No real clock gives the steps before and after a pause the same time.
        self.frozen_seconds += max(self._loop.now - self._freeze_time - 1e-4, 0.0)
        self._freeze_time = math.inf

    def start_slew(self, rate: float, duration_seconds: float) -> None:
        self.wall_error -= rate * duration_seconds
        self._slew = rate, self._loop.now, self._loop.now + duration_seconds

    def _compute_slewed_seconds(self) -> float:
        rate, start_time, end_time = self._slew
        return rate * (min(self._loop.now, end_time) - start_time)

    def restart_process(self) -> None:
        self.resume_monotonic_time()
        self._clock, self._process_id = LogClock(self._name), self._process_id + 1

    def _read_clocks(self) -> ClockReading:
        now = self._loop.now + self._compute_slewed_seconds()
        return ClockReading(now + self.wall_error, now - self.frozen_seconds, self._process_id)

    def _read_peer_clocks(self) -> dict[str, ClockReading]:
        peers = (peer for peer in self._clocks.clocks if peer.is_following())
        return {peer._name: peer._read_clocks() for peer in peers}

    def get_time(self) -> float:
        return self._clock.get_time(self._read_clocks().monotonic_time)

    def start_term(self, state: CampaignState) -> list[records.LogEvent]:
        self._slew = *self._slew[:2], min(self._slew[2], self._loop.now)
        event = self._clock.start_term(state, self._read_clocks(), self._read_peer_clocks())
        return self._record_reading(event)

    def adjust_time(self, core: LeaderCore) -> list[records.LogEvent]:
        event = self._clock.adjust_time(core, self._read_clocks(), self._read_peer_clocks())
        return self._record_reading(event) if event else []

    def record_message(self, site_index: int, message: messages.SiteMessage) -> None:
        self._clock.record_message(site_index, message, self._read_clocks().monotonic_time)

    def replicate_state(self, state: CampaignState) -> None:
        """Let the leader and the followers see that `state` is committed."""
        self._clock.record_commit(*self._step_times)
        for follower in self._clocks.clocks:
            if follower.is_following():
                follower._clock.record_state(state, follower._read_clocks().monotonic_time)

    def _record_reading(self, event: records.ClockRead) -> list[records.LogEvent]:
        time, is_measured = self.get_time(), self._clocks.can_sites_measure_time()
        frozen_seconds = {clock._name: clock.frozen_seconds for clock in self._clocks.clocks}
        errors = {
            clock._name: clock.wall_error + clock._compute_slewed_seconds()
            for clock in self._clocks.clocks
        }
        reading = Reading(self._loop.now - time, self._name, errors, is_measured, frozen_seconds)
        self._clocks.readings[time, event.wall_offset] = reading
        self.record_step()
        return [event]
