"""The modelled sites' traces, as far as the promise checker needs them for P4."""

import functools
from collections.abc import Collection, Iterator
from typing import NamedTuple

import numpy as np

from blindtune.protocol import messages
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.simulation.checker.intervals import IntervalSet
from blindtune.simulation.model.training_log import TrainingLog
from blindtune.simulation.trace import events
from blindtune.simulation.trace.packing import pack_integers

# Real sites batch their reports too.
_REPORT_SECONDS = 0.1
_TRACED_TYPES = (
    messages.Lead
    | messages.Sync
    | messages.Update
    | messages.Open
    | messages.Plan
    | messages.LatePlan
    | messages.Commit
)


class UnreleasedEvaluation(NamedTuple):
    """Each site's training of an evaluation that closed without a release.

    Attributes:
        start_times: Infinity for a site that has neither finished it nor runs it. So for
            `finish_times`.
        is_silent: A dropout withholds the site's report.
    """

    start_times: FloatArray
    finish_times: FloatArray
    is_silent: BoolArray


class ModelTraces:
    """A `TraceSource`. Sites share their events, and only unreleased evaluations have reports.

    Attributes:
        checked_intervals: When those were open. Other trainings are traced only within them.
    """

    def __init__(self, site_count: int, replica_count: int, trainings: TrainingLog) -> None:
        self.unreleased: dict[int, UnreleasedEvaluation] = {}
        self.checked_intervals = IntervalSet([])
        self._site_count, self._replica_count = site_count, replica_count
        self._trainings = trainings
        self._events: list[tuple[bytes, events.TraceEvent]] = []
        self._messages: list[messages.CoordinatorMessage] = []
        self._digests: dict[int, bytes] = {}

    def _record_event(self, site_indices: Collection[int], event: events.TraceEvent) -> None:
        sites = np.zeros(self._site_count, np.bool_)
        sites[list(site_indices)] = True
        self._events.append((np.packbits(sites, bitorder="little").tobytes(), event))

    def record_start(self, time: float, site_indices: Collection[int]) -> None:
        """`Evidence.site_outages` has the times without a connection."""
        self._record_event(site_indices, events.Started(time, 1, 0))
        for replica in range(self._replica_count):
            self._record_event(site_indices, events.Connected(time, replica))

    def record_received(
        self, time: float, site_indices: Collection[int], message: messages.CoordinatorMessage
    ) -> None:
        if isinstance(message, _TRACED_TYPES):
            stored = message.plan if isinstance(message, messages.LatePlan) else message
            if id(stored) not in self._digests:
                self._digests[id(stored)] = len(self._messages).to_bytes(8)
                self._messages.append(stored)
            kind, round_id = type(message).__name__, getattr(message, "round_id", None)
            event = events.Received(time, 0, kind, round_id, self._digests[id(stored)], True)
            self._record_event(site_indices, event)

    def record_submissions(
        self, time: float, site_indices: Collection[int], round_id: int, *, is_dropped: bool
    ) -> None:
        if site_indices:
            event = events.Sent(time, 0, "Submit", round_id, b"", is_dropped)
            self._record_event(site_indices, event)

    def record_decline(self, time: float, site_index: int, decline: messages.Decline) -> None:
        ids = pack_integers(decline.evaluation_ids)
        event = events.Sent(time, 0, "Decline", None, ids, False, decline.reason)
        self._record_event([site_index], event)

    def load_message(self, digest: bytes) -> messages.CoordinatorMessage:
        return self._messages[int.from_bytes(digest)]

    def read_events(self, site_index: int) -> list[events.TraceEvent]:
        index, mask = site_index >> 3, 1 << (site_index & 7)
        site_events = [event for sites, event in self._events if sites[index] & mask]
        ids = np.array(list(self.unreleased), np.int64)
        starts, finishes, is_silent = self._unreleased_table[:, :, site_index]
        has_started = np.isfinite(starts)
        trainings = ids[has_started], starts[has_started], finishes[has_started]
        is_silent = is_silent[has_started] > 0
        site_events += _create_trainings(*trainings, is_silent)
        report_times = np.ceil(trainings[2] / _REPORT_SECONDS) * _REPORT_SECONDS
        for is_dropped in False, True:
            own_ids, times = (
                trainings[0][is_silent == is_dropped],
                report_times[is_silent == is_dropped],
            )
            site_events += [
                events.Sent(time, 0, "Ready", None, pack_integers(own_ids[rows]), is_dropped)
                for time, rows in _group_by_time(times)
            ]
        log = self._trainings
        rows = np.flatnonzero(log.site_index == site_index)
        end_times = self.checked_intervals.find_last_ends(log.end_time[rows])
        rows = rows[end_times >= log.start_time[rows]]
        rows = rows[log.is_stopped[rows] | ~np.isin(log.evaluation_id[rows], ids)]
        trainings = log.evaluation_id[rows], log.start_time[rows], log.end_time[rows]
        site_events += _create_trainings(*trainings, np.zeros(len(rows), np.bool_))
        return sorted(site_events, key=lambda event: event.time)

    @functools.cached_property
    def _unreleased_table(self) -> FloatArray:
        """Has the shape (fields, evaluations, sites). The campaign has ended when it is read."""
        table = np.reshape(list(self.unreleased.values()), (-1, 3, self._site_count))
        return table.transpose(1, 0, 2)


def _group_by_time(times: FloatArray) -> Iterator[tuple[float, IntArray]]:
    order = np.argsort(times, kind="stable")
    distinct_times, starts = np.unique(times[order], return_index=True)
    return zip(distinct_times.tolist(), np.split(order, starts)[1:], strict=True)


def _create_trainings(
    ids: IntArray, start_times: FloatArray, finish_times: FloatArray, is_silent: BoolArray
) -> list[events.Trained]:
    units = np.rint((finish_times - start_times) / events.TRAINING_TIME_UNIT_SECONDS)
    units = units.clip(max=2**52).astype(np.int64)
    return [
        events.Trained(
            time, *map(pack_integers, (ids[rows], units[rows], ids[rows[is_silent[rows]]]))
        )
        for time, rows in _group_by_time(start_times)
    ]
