"""Builds trace events. It has no clock and no file, so it also runs in virtual time."""

import hashlib
from collections.abc import Sequence
from typing import Protocol

import msgspec
import numpy as np

from blindtune.protocol import messages
from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.simulation.trace import events
from blindtune.simulation.trace.packing import pack_integers

_STORED_TYPES = (messages.Lead, messages.Sync, messages.Update, messages.Plan, messages.Commit)


class TraceSink(Protocol):
    """Where one site's trace goes."""

    def append_events(self, trace_events: Sequence[events.TraceEvent]) -> None:
        """Append events so that they survive SIGKILL."""

    def store_message(self, digest: bytes, payload: bytes) -> None:
        """Store an encoded message once for all sites."""


class TraceSource(Protocol):
    """The traces of all sites."""

    def read_events(self, site_index: int) -> list[events.TraceEvent]:
        """Return a site's events in order, over all of its processes."""

    def load_message(self, digest: bytes) -> messages.CoordinatorMessage:
        """Return the message of a `Received` event."""


class TraceRecorder:
    """Buffers one site's events until `flush_events`."""

    def __init__(self, sink: TraceSink) -> None:
        self._sink = sink
        self._events: list[events.TraceEvent] = []

    def record_event(self, event: events.TraceEvent) -> None:
        self._events.append(event)

    def flush_events(self) -> None:
        if self._events:
            self._sink.append_events(self._events)
            self._events = []

    def record_received(
        self, time: float, replica: int, message: messages.CoordinatorMessage, is_accepted: bool
    ) -> None:
        digest = b""
        if isinstance(message, messages.Commit):  # All forms of one commit get one digest.
            message = msgspec.structs.replace(
                message,
                is_sealed=False,
                deadline_times=(),
                is_key_packed=False,
                sealed_rank_count=1,
            )
        stored = message.plan if isinstance(message, messages.LatePlan) else message
        if isinstance(stored, _STORED_TYPES):
            payload = messages.encode_message(stored)
            digest = hashlib.sha256(payload).digest()[:16]
            self._sink.store_message(digest, payload)
        kind, round_id = type(message).__name__, getattr(message, "round_id", None)
        self.record_event(events.Received(time, replica, kind, round_id, digest, is_accepted))

    def record_sent(
        self, time: float, replica: int, message: messages.SiteMessage, is_dropped: bool
    ) -> None:
        packed_ids = b""
        if isinstance(message, messages.Ready | messages.Decline | messages.Abstain):
            packed_ids = pack_integers(message.evaluation_ids)
        kind, round_id = type(message).__name__, getattr(message, "round_id", None)
        reason = int(message.reason) if isinstance(message, messages.Decline) else 0
        self.record_event(
            events.Sent(time, replica, kind, round_id, packed_ids, is_dropped, reason)
        )

    def record_charges(self, time: float, evaluation_ids: IntArray) -> None:
        self.record_event(events.Charged(time, pack_integers(np.sort(evaluation_ids))))

    def record_failures(self, time: float, evaluation_ids: IntArray) -> None:
        self.record_event(events.Failed(time, pack_integers(np.sort(evaluation_ids))))

    def record_trainings(
        self,
        time: float,
        evaluation_ids: IntArray,
        finish_times: FloatArray,
        silent_ids: IntArray,
    ) -> None:
        order = np.argsort(evaluation_ids)
        remaining_times = np.rint((finish_times[order] - time) / events.TRAINING_TIME_UNIT_SECONDS)
        self.record_event(
            events.Trained(
                time,
                pack_integers(evaluation_ids[order]),
                pack_integers(remaining_times.clip(max=2**52).astype(np.int64)),
                pack_integers(np.sort(silent_ids)),
            )
        )
