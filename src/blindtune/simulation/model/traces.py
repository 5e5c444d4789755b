"""The modelled sites' traces, as far as the promise checker needs them for P4."""

import math
from collections.abc import Collection
from typing import NamedTuple

import numpy as np

from blindtune.protocol import messages
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.simulation.checker.intervals import IntervalSet
from blindtune.simulation.model.training_log import TrainingLog
from blindtune.simulation.trace import events
from blindtune.simulation.trace.packing import pack_integers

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
        for key, (start_times, finish_times, is_silent) in self.unreleased.items():
            if math.isfinite(start_time := float(start_times[site_index])):
                ids, finish_time = np.array([key]), float(finish_times[site_index])
                is_dropped = bool(is_silent[site_index])
                site_events += [
                    _create_training(ids, start_time, finish_time, is_dropped),
                    events.Sent(finish_time, 0, "Ready", None, pack_integers(ids), is_dropped),
                ]
        log = self._trainings
        rows = np.flatnonzero(log.site_index == site_index)
        rows = rows[
            self.checked_intervals.find_last_ends(log.end_time[rows]) >= log.start_time[rows]
        ]
        is_traced = np.isin(log.evaluation_id[rows], list(self.unreleased)) & ~log.is_stopped[rows]
        site_events += [
            _create_training(
                log.evaluation_id[[row]], log.start_time[row], log.end_time[row], False
            )
            for row in rows[~is_traced].tolist()
        ]
        return sorted(site_events, key=lambda event: event.time)


def _create_training(ids: IntArray, start: float, finish: float, is_silent: bool) -> events.Trained:
    unit_count = round(min((finish - start) / events.TRAINING_TIME_UNIT_SECONDS, 2**52))
    arrays = ids, np.array([unit_count]), ids[: int(is_silent)]
    return events.Trained(float(start), *map(pack_integers, arrays))
