"""Traces on disk.

`site-<index>/<number>.trace` holds one process's frames: a 4-byte little-endian length and a
MessagePack list of events. Only a file's last frame can be incomplete. `messages/<digest>` holds
each distinct broadcast once. Directories from several machines merge by copying.
"""

import os
import tempfile
from collections.abc import Sequence
from pathlib import Path

import msgspec

from blindtune.protocol.messages import CoordinatorMessage, decode_coordinator_message
from blindtune.schema.errors import InputError
from blindtune.simulation.trace.events import TraceEvent

_LENGTH_SIZE = 4
_encode_events = msgspec.msgpack.Encoder().encode
_decode_events = msgspec.msgpack.Decoder(list[TraceEvent]).decode


class TraceWriter:
    """A `TraceSink` that starts a new file for one site."""

    def __init__(self, directory: Path, site_index: int) -> None:
        self._message_directory = directory / "messages"
        site_directory = directory / f"site-{site_index}"
        for path in (self._message_directory, site_directory):
            path.mkdir(parents=True, exist_ok=True)
        file_count = len(list(site_directory.iterdir()))
        self._file = (site_directory / f"{file_count:06d}.trace").open("xb")

    def close(self) -> None:
        self._file.close()

    def append_events(self, trace_events: Sequence[TraceEvent]) -> None:
        frame = _encode_events(trace_events)
        self._file.write(len(frame).to_bytes(_LENGTH_SIZE, "little") + frame)
        self._file.flush()

    def store_message(self, digest: bytes, payload: bytes) -> None:
        path = f"{self._message_directory}/{digest.hex()}"
        if not os.access(path, os.F_OK):
            descriptor, temporary_name = tempfile.mkstemp(dir=self._message_directory, prefix=".")
            with os.fdopen(descriptor, "wb") as file:
                file.write(payload)
            Path(temporary_name).replace(path)


class TraceReader:
    """A `TraceSource` over a directory that `TraceWriter`s wrote."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._messages: dict[bytes, CoordinatorMessage] = {}

    def __reduce__(self) -> tuple[type["TraceReader"], tuple[Path]]:
        """Pickle without the cached messages."""
        return TraceReader, (self._directory,)

    def read_events(self, site_index: int) -> list[TraceEvent]:
        trace_events: list[TraceEvent] = []
        for path in sorted((self._directory / f"site-{site_index}").glob("*.trace")):
            content, offset = memoryview(path.read_bytes()), 0
            while (start := offset + _LENGTH_SIZE) <= len(content):
                offset = start + int.from_bytes(content[offset:start], "little")
                # A power loss can leave zeros in place of the last frames.
                if offset > len(content) or offset == start:
                    break
                try:
                    trace_events += _decode_events(content[start:offset])
                except msgspec.DecodeError as error:
                    raise InputError(f"{path}: unsupported frame at {start}: {error}") from error
        return trace_events

    def load_message(self, digest: bytes) -> CoordinatorMessage:
        if digest not in self._messages:
            payload = (self._directory / "messages" / digest.hex()).read_bytes()
            self._messages[digest] = decode_coordinator_message(payload)
        return self._messages[digest]
