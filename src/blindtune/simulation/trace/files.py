"""Traces on disk.

`site-<index>/<number>.trace` holds one process's frames: a 4-byte little-endian length and a
MessagePack list of events. Only a file's last frame can be incomplete. Each distinct broadcast is
in one of the files `messages/<index>-<number>.frames`, behind its length and its digest. Up to
0.3.0, it was in `messages/<digest>`. Directories from several machines merge by copying.
"""

import functools
import mmap
import struct
from collections.abc import Sequence
from pathlib import Path

import msgspec

from blindtune.protocol.messages import CoordinatorMessage, decode_coordinator_message
from blindtune.schema.errors import InputError
from blindtune.simulation.trace.events import TraceEvent

_LENGTH_SIZE = 4
_MESSAGE_HEADER = struct.Struct("<I16s")
_DIGEST_TABLE_BYTES = 2**16
_encode_events = msgspec.msgpack.Encoder().encode
_decode_events = msgspec.msgpack.Decoder(list[TraceEvent]).decode


class TraceWriter:
    """A `TraceSink` that starts a new file for one site."""

    def __init__(self, directory: Path, site_index: int) -> None:
        message_directory, site_directory = directory / "messages", directory / f"site-{site_index}"
        for path in (message_directory, site_directory):
            path.mkdir(parents=True, exist_ok=True)
        file_count = len(list(site_directory.iterdir()))
        self._file = (site_directory / f"{file_count:06d}.trace").open("xb")
        self._message_file = (message_directory / f"{site_index}-{file_count}.frames").open("ab")
        with (directory / "stored-digests").open("a+b") as file:
            file.truncate(_DIGEST_TABLE_BYTES)
            self._stored_digests = mmap.mmap(file.fileno(), 0)

    def close(self) -> None:
        self._file.close()
        self._message_file.close()

    def append_events(self, trace_events: Sequence[TraceEvent]) -> None:
        frame = _encode_events(trace_events)
        self._file.write(len(frame).to_bytes(_LENGTH_SIZE, "little") + frame)
        self._file.flush()

    def store_message(self, digest: bytes, payload: bytes) -> None:
        """Create no file: all sites of a machine would wait in turn for the directory's lock."""
        start = int.from_bytes(digest) * len(digest) % _DIGEST_TABLE_BYTES
        if self._stored_digests[start : start + len(digest)] != digest:
            self._message_file.write(_MESSAGE_HEADER.pack(len(payload), digest) + payload)
            self._message_file.flush()
            self._stored_digests[start : start + len(digest)] = digest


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
            default = self._directory / "messages" / digest.hex(), 0, -1
            path, offset, size = self._locations.get(digest, default)
            with path.open("rb") as file:
                file.seek(offset)
                self._messages[digest] = decode_coordinator_message(file.read(size))
        return self._messages[digest]

    @functools.cached_property
    def _locations(self) -> dict[bytes, tuple[Path, int, int]]:
        """The file, offset and size of each complete message, by digest."""
        locations = {}
        for path in self._directory.glob("messages/*.frames"):
            file_size = path.stat().st_size
            with path.open("rb", buffering=0) as file:
                while (offset := file.tell() + _MESSAGE_HEADER.size) <= file_size:
                    size, digest = _MESSAGE_HEADER.unpack(file.read(_MESSAGE_HEADER.size))
                    if file.seek(offset + size) <= file_size:
                        locations[digest] = path, offset, size
        return locations
