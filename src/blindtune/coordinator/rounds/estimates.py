"""Moving averages of the phases' durations and of the dropout rate. Times are in seconds."""

from collections import deque
from collections.abc import Mapping

from blindtune.coordinator.rounds.interface import RoundDurations
from blindtune.coordinator.rounds.link_timing import LinkTiming, StepTimer
from blindtune.coordinator.rounds.phases import Phase
from blindtune.schema.arrays import BoolArray

_DURATION_SMOOTHING = 0.2
# The fields of `RoundDurations`: the phases at which each starts and ends, and its round trips.
_INTERVALS = (
    (Phase.ESCROW, Phase.PREPARED, 2),
    (Phase.SUBMISSION, Phase.SEALED_SHARES, 1),
    (Phase.SEALED_SHARES, Phase.RELEASED, 1),
)
_LATE_SUBMISSION_SECONDS = 0.5
_INITIAL_DROPOUT_PROBABILITY = 0.01
_DROPOUT_PROBABILITY_RANGE = (0.003, 0.2)
_OUTLIER_MARGIN = 0.02
# The dropout rate is an average over this many requests, and over at least this many rounds.
_DROPOUT_WINDOW_REQUESTS = 5000
_DROPOUT_WINDOW_ROUNDS = 10


class RoundEstimates:
    """A duration is the current round trips plus the average time that rounds took beyond them.

    Attributes:
        is_stalled: A preparation timed out without K sites, and none has succeeded since.
        has_overdue_plans: Plans have waited too long, so no preparation waits for slow sites.
    """

    def __init__(self, timing: LinkTiming) -> None:
        self._timing = timing
        self.is_stalled = self.has_overdue_plans = False
        self._excess_seconds = dict.fromkeys(_INTERVALS, 0.0)
        self._dropout_rate = _INITIAL_DROPOUT_PROBABILITY
        self._ended_submissions: deque[tuple[float, StepTimer, BoolArray]] = deque()

    @property
    def dropout_probability(self) -> float:
        return max(self._dropout_rate, _DROPOUT_PROBABILITY_RANGE[0])

    def get_durations(self) -> RoundDurations:
        """Return the expected durations at the current round trip."""
        preparation, submission, unmasking = (
            round_trip_count * self._timing.round_trip + excess
            for (_, _, round_trip_count), excess in self._excess_seconds.items()
        )
        return RoundDurations(preparation, submission, unmasking, self._timing.queueing_delay)

    def record_transition(self, phase: Phase, start_times: Mapping[Phase, float]) -> None:
        """Learn from a round that enters `phase`. An outage counts as one hard timeout."""
        for interval in _INTERVALS:
            first_phase, last_phase, round_trip_count = interval
            if last_phase is phase and first_phase in start_times:
                excess = start_times[phase] - start_times[first_phase]
                excess -= round_trip_count * self._timing.round_trip
                excess = min(max(excess, 0.0), self._timing.hard_timeout)
                error = excess - self._excess_seconds[interval]
                self._excess_seconds[interval] += _DURATION_SMOOTHING * error

    def record_submissions(self, timer: StepTimer, awaited: BoolArray, now: float) -> None:
        """Schedule the count of the sites of `awaited` that did not submit.

        A late submitter is no dropout, because a round that needs it for its floors waits for it.
        """
        count_time = now + _LATE_SUBMISSION_SECONDS + self._timing.queueing_delay
        self._ended_submissions.append((count_time, timer, awaited))

    def count_dropouts(self, now: float) -> None:
        """Update the dropout rate with the counts that are due."""
        while self._ended_submissions and self._ended_submissions[0][0] <= now:
            _, timer, awaited = self._ended_submissions.popleft()
            if awaited_count := int(awaited.sum()):
                missing_count = int((awaited & ~timer.has_responded).sum())
                # Links that fail together say little about independent dropouts.
                limit = _OUTLIER_MARGIN + 2 * self._dropout_rate + 1 / awaited_count
                sample = min(missing_count / awaited_count, limit, _DROPOUT_PROBABILITY_RANGE[1])
                weight = min(awaited_count / _DROPOUT_WINDOW_REQUESTS, 1 / _DROPOUT_WINDOW_ROUNDS)
                self._dropout_rate += weight * (sample - self._dropout_rate)
