"""When a site could have answered the coordinator, and how soon it could have had a score."""

import math
from collections.abc import Iterable, Iterator, Sequence

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.simulation.checker.decisions import DecisionTable
from blindtune.simulation.checker.evidence import Evidence, Interval
from blindtune.simulation.trace import events
from blindtune.simulation.trace.packing import unpack_batches


class SiteActivity:
    """One site's reports and trainings. Rows are those of the `DecisionTable`.

    Attributes:
        absences: The intervals in which the site does not count as responding.
        has_refused: The site declined the evaluation, or a dropout withholds its report.
    """

    def __init__(
        self,
        evidence: Evidence,
        decisions: DecisionTable,
        site_index: int,
        trace_events: Sequence[events.TraceEvent],
    ) -> None:
        self._decisions = decisions
        self.absences = [
            *evidence.site_outages.get(site_index, ()),
            *_iterate_absences(evidence, trace_events),
        ]
        self._disk_loss_times = np.sort([-np.inf, *evidence.disk_loss_times.get(site_index, ())])
        # The extra element absorbs unknown ids, whose row is -1.
        self.has_refused: BoolArray = np.zeros(len(decisions.ids) + 1, np.bool_)
        self._read_reports([event for event in trace_events if isinstance(event, events.Sent)])
        self._read_trainings([event for event in trace_events if isinstance(event, events.Trained)])

    def _read_reports(self, sent: list[events.Sent]) -> None:
        sent = [event for event in sent if event.kind in ("Ready", "Decline")]
        ids, indices = unpack_batches([event.evaluation_ids for event in sent])
        is_refusal = np.array([event.is_dropped or event.kind == "Decline" for event in sent], bool)
        self._report_rows = self._decisions.find_rows(ids)
        self._report_times = np.array([event.time for event in sent])[indices]
        self.has_refused[self._report_rows[is_refusal[indices]]] = True

    def _read_trainings(self, trained: list[events.Trained]) -> None:
        ids, indices = unpack_batches([event.evaluation_ids for event in trained])
        self._training_rows = self._decisions.find_rows(ids)
        self._start_times = np.array([event.time for event in trained])[indices]
        time_units = unpack_batches([event.remaining_times for event in trained])[0]
        self._durations = time_units * events.TRAINING_TIME_UNIT_SECONDS
        silent_ids = unpack_batches([event.silent_ids for event in trained])[0]
        self.has_refused[self._decisions.find_rows(silent_ids)] = True

    def find_ready_times(self, rows: IntArray, deadlines: FloatArray) -> FloatArray:
        """Return each first report since the site last lost its disk, or infinity."""
        loss_times, ready_times = np.full((2, len(self.has_refused)), np.inf)
        loss_times[rows] = self._disk_loss_times[self._disk_loss_times.searchsorted(deadlines) - 1]
        is_kept = self._report_times > loss_times[self._report_rows]
        np.minimum.at(ready_times, self._report_rows[is_kept], self._report_times[is_kept])
        return np.asarray(ready_times[rows])

    def sum_backlog(self, rows: IntArray, return_times: FloatArray, ends: FloatArray) -> FloatArray:
        """Return the seconds of the trainings that opened before a return, and started after it.

        Only those count that started by `ends`, and ahead of the row's own training.
        """
        own_indices = np.full(len(self.has_refused), len(self._durations))
        own_indices[self._training_rows] = np.arange(len(self._durations))
        first, last = self._start_times.searchsorted([return_times, np.maximum(return_times, ends)])
        last = np.where(own_indices[rows] >= first, np.minimum(own_indices[rows], last), last)
        opened_times = np.append(self._decisions.opened_times, np.inf)[self._training_rows]
        seconds = np.zeros(len(rows))
        for return_time in np.unique(return_times):
            sums = np.append(0.0, (self._durations * (opened_times <= return_time)).cumsum())
            seconds = np.where(return_times == return_time, sums[last] - sums[first], seconds)
        return seconds

    def estimate_training_seconds(self, rows: IntArray, deadlines: FloatArray) -> FloatArray:
        """Return each training's duration, without the time that it waited for a slot.

        One that never started is as slow, relative to its study's definition, as the training that
        occupied a slot longest past the deadline.
        """
        expected_seconds = np.append(self._decisions.training_seconds, np.nan)
        ratios = np.append(1.0, self._durations / expected_seconds[self._training_rows])
        latest_times = np.maximum.accumulate(
            np.append(-np.inf, self._start_times + self._durations)
        )
        indices = latest_times.searchsorted(latest_times[self._start_times.searchsorted(deadlines)])
        durations = np.full(len(expected_seconds), -1.0)
        np.maximum.at(durations, self._training_rows, self._durations)
        estimates = np.fmax(ratios[indices], 1) * expected_seconds[rows]
        return np.where(durations[rows] < 0, estimates, durations[rows])


def _iterate_absences(
    evidence: Evidence, trace_events: Iterable[events.TraceEvent]
) -> Iterator[Interval]:
    """A site responds while it runs, and is connected to its leader or to a majority."""
    replicas: set[int] = set()
    leader: int | None = None
    was_connected, previous_time, received_time = False, -math.inf, -math.inf
    for event in trace_events:
        if isinstance(event, events.Started):
            # The previous process died at some time after its last event.
            replicas, leader, was_connected = set(), None, False
        elif isinstance(event, events.Connected):
            replicas.add(event.replica)
        elif isinstance(event, events.Disconnected):
            replicas.discard(event.replica)
        elif isinstance(event, events.Stalled):
            yield event.start_time, event.time
        elif isinstance(event, events.Received) and event.is_accepted:
            if event.time - received_time > evidence.max_silence:
                yield received_time, event.time
            leader, received_time = event.replica, event.time
        is_connected = leader in replicas or 2 * len(replicas) > evidence.replica_count
        if is_connected and not was_connected:
            yield previous_time, event.time
        if is_connected or was_connected:
            previous_time = event.time
        was_connected = is_connected
    if not was_connected:
        yield previous_time, math.inf
    if math.isfinite(evidence.max_silence):
        yield received_time, math.inf
