"""The keys that hold the log's tail in etcd, and the transactions on them.

    leader                        LeaderRecord; each heartbeat rewrites it with the same value
    head                          Head: the index and hash of the last entry
    entry/<index>                 _EntryRecord: an entry's hash and its last chunk
    chunk/<index>/<term>/<n>      The earlier chunks of a large entry, written before its record

A heartbeat or an append compares `leader` with the writer's record. An append also compares `head`.
Each method makes one attempt, may raise EtcdRequestError, and is safe to repeat.
"""

import asyncio
from collections.abc import Iterator, Sequence
from typing import NamedTuple, TypeVar

import msgspec

from blindtune.store.etcd.client import EtcdClient, EtcdRequestError
from blindtune.store.etcd.messages import (
    DELETE_RANGE,
    RANGE,
    TXN,
    Message,
    build_delete,
    build_put,
    build_range,
    compare_revision,
    compare_value,
)
from blindtune.store.interface import LogEntry, StorageError

FORMAT_VERSION = 1
# etcd's defaults allow 1.5 MiB a request and 128 operations a transaction.
CHUNK_SIZE = 512 * 2**10
_BATCH_BYTE_LIMIT = 2**20
_BATCH_ENTRY_LIMIT = 100
_CONCURRENT_CHUNK_LIMIT = 8
_READ_ENTRY_LIMIT = 32

T = TypeVar("T")
_encode = msgspec.msgpack.encode


class LeaderRecord(msgspec.Struct, frozen=True):
    """The holder of a term. `name` is None after a resignation. `session` names one process."""

    term: int
    name: str | None = None
    session: bytes = b""


class Head(msgspec.Struct, frozen=True):
    index: int
    entry_hash: bytes
    format_version: int = FORMAT_VERSION


class _EntryRecord(msgspec.Struct, array_like=True):
    index: int
    entry_hash: bytes
    term: int
    earlier_chunk_count: int
    last_chunk: bytes


class TailState(NamedTuple):
    """The `leader` and `head` keys at one revision."""

    leader: LeaderRecord
    heartbeat_revision: int
    head: Head

    @property
    def version(self) -> tuple[int, int]:
        """Increases with each heartbeat and election, also if etcd was initialized again."""
        return self.leader.term, self.heartbeat_revision


def split_into_batches(entries: Sequence[LogEntry]) -> Iterator[list[LogEntry]]:
    """Split `entries` into runs that each fit into one transaction."""
    batch: list[LogEntry] = []
    byte_count = 0
    for entry in entries:
        size = min(len(entry.payload), CHUNK_SIZE)
        if len(batch) == _BATCH_ENTRY_LIMIT or byte_count + size > _BATCH_BYTE_LIMIT:
            yield batch
            batch, byte_count = [], 0
        batch.append(entry)
        byte_count += size
    if batch:
        yield batch


def _decode_value(pair: Message, value_type: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(pair.value, type=value_type)
    except msgspec.DecodeError as error:
        raise StorageError(
            f"etcd key {pair.key!r} is not in blindtune's format: {error}"
        ) from error


def _get_ranges(response: Message) -> list[Sequence[Message]]:
    return [operation.response_range.kvs for operation in response.responses]


class EtcdTail:
    """The tail of one log, under `key_prefix`."""

    def __init__(self, client: EtcdClient, key_prefix: str) -> None:
        self._client = client
        self._prefix = key_prefix.encode()
        self._leader_key = self._prefix + b"leader"
        self._head_key = self._prefix + b"head"

    @property
    def extra_seconds(self) -> float:
        """The time by which slow disks can delay a request."""
        return self._client.extra_seconds

    async def initialize_keys(self, term: int, head: Head, state: TailState | None) -> bool:
        """Make the tail end at `head`, if it is unchanged since `state` or, for None, absent."""
        conditions = self._compare_state(state) if state else [compare_revision(self._head_key, 0)]
        operations = [
            build_put(self._leader_key, _encode(LeaderRecord(term))),
            build_put(self._head_key, _encode(head)),
        ]
        if state and state.head != head:
            for key in (self._prefix + b"entry", self._prefix + b"chunk"):
                operations.append(build_delete(key + b"/", key + b"0"))
        response = await self._client.send_request(TXN, compare=conditions, success=operations)
        return bool(response.succeeded)

    def _compare_state(self, state: TailState) -> list[Message]:
        return [
            compare_revision(self._leader_key, state.heartbeat_revision),
            compare_value(self._head_key, _encode(state.head)),
        ]

    async def read_tail(
        self, after_index: int, *, serializable: bool = True
    ) -> tuple[TailState | None, list[LogEntry]]:
        """Return the state (None before initialization) and a page of entries.

        The page is empty if the entry that follows `after_index` is absent or trimmed.
        """
        first_key = self._format_key(b"entry", after_index + 1)
        response = await self._client.send_request(
            TXN,
            success=[
                build_range(self._leader_key, serializable=serializable),
                build_range(self._head_key),
                build_range(first_key, self._prefix + b"entry0", limit=_READ_ENTRY_LIMIT),
            ],
        )
        leaders, heads, pairs = _get_ranges(response)
        if not leaders or not heads:
            return None, []
        head = _decode_value(heads[0], Head)
        if head.format_version != FORMAT_VERSION:
            raise StorageError(
                f"The log in etcd has format version {head.format_version}, "
                f"but this release supports only version {FORMAT_VERSION}"
            )
        state = TailState(_decode_value(leaders[0], LeaderRecord), leaders[0].mod_revision, head)
        if not pairs or pairs[0].key != first_key:
            return state, []
        return state, [
            await self._assemble_entry(_decode_value(pair, _EntryRecord)) for pair in pairs
        ]

    async def claim_term(self, state: TailState, leader: LeaderRecord) -> bool:
        """Install `leader` if there was no heartbeat, append or election since `state`."""
        response = await self._client.send_request(
            TXN,
            compare=self._compare_state(state),
            success=[build_put(self._leader_key, _encode(leader))],
        )
        return bool(response.succeeded)

    async def replace_leader(
        self, leader: LeaderRecord, replacement: LeaderRecord, timeout: float
    ) -> bool:
        """Write a heartbeat or a resignation. Return False if `leader` is fenced."""
        response = await self._client.send_request(
            TXN,
            timeout,
            compare=[compare_value(self._leader_key, _encode(leader))],
            success=[build_put(self._leader_key, _encode(replacement))],
        )
        return bool(response.succeeded)

    async def append_batch(
        self, leader: LeaderRecord, head: Head, entries: Sequence[LogEntry]
    ) -> bool:
        """Atomically append `entries` after `head`. Return False if `leader` is fenced."""
        conditions = [
            compare_value(self._leader_key, _encode(leader)),
            compare_value(self._head_key, _encode(head)),
        ]
        chunk_puts, puts = [], []
        for index, payload, entry_hash in entries:
            *chunks, last_chunk = (
                payload[offset : offset + CHUNK_SIZE]
                for offset in range(0, len(payload) or 1, CHUNK_SIZE)
            )
            for number, chunk in enumerate(chunks):
                key = self._format_key(b"chunk", index, leader.term, number)
                chunk_puts.append(build_put(key, chunk))
            record = _EntryRecord(index, entry_hash, leader.term, len(chunks), last_chunk)
            puts.append(build_put(self._format_key(b"entry", index), _encode(record)))
        # The conditions never become true again, so a rejected chunk implies a rejected record.
        for start in range(0, len(chunk_puts), _CONCURRENT_CHUNK_LIMIT):
            await asyncio.gather(
                *(
                    self._client.send_request(TXN, compare=conditions, success=[put])
                    for put in chunk_puts[start : start + _CONCURRENT_CHUNK_LIMIT]
                )
            )
        new_head = _encode(Head(entries[-1].index, entries[-1].entry_hash))
        response = await self._client.send_request(
            TXN,
            compare=conditions,
            success=[*puts, build_put(self._head_key, new_head)],
            failure=[build_range(self._leader_key), build_range(self._head_key)],
        )
        if response.succeeded:
            return True
        # An earlier attempt that timed out may have committed.
        values = [pair.value for pairs in _get_ranges(response) for pair in pairs]
        return values == [_encode(leader), new_head]

    async def confirm_leader(self, leader: LeaderRecord) -> bool:
        """Return whether `leader` holds the term, by a linearizable read."""
        response = await self._client.send_request(RANGE, key=self._leader_key)
        return [pair.value for pair in response.kvs] == [_encode(leader)]

    async def commit_barrier(self) -> None:
        """Commit a write without an effect. Its majority then has every earlier committed one.

        It is a deletion, which etcd also accepts while it is over its quota.
        """
        await self._client.send_request(DELETE_RANGE, key=self._prefix + b"barrier")

    async def trim_entries(self, last_index: int) -> int:
        """Delete the entries up to `last_index`, and return etcd's revision.

        This is no transaction, because etcd 3.4 refuses those while it is over its quota.
        """
        for kind in (b"entry", b"chunk"):
            response = await self._client.send_request(
                DELETE_RANGE,
                key=self._format_key(kind, 0),
                range_end=self._format_key(kind, last_index + 1),
            )
        return int(response.header.revision)

    async def _assemble_entry(self, record: _EntryRecord) -> LogEntry:
        chunks = []
        for number in range(record.earlier_chunk_count):
            key = self._format_key(b"chunk", record.index, record.term, number)
            (pairs,) = _get_ranges(await self._client.send_request(TXN, success=[build_range(key)]))
            if not pairs:
                raise EtcdRequestError(f"Entry {record.index} was trimmed during the read")
            chunks.append(pairs[0].value)
        return LogEntry(record.index, b"".join([*chunks, record.last_chunk]), record.entry_hash)

    def _format_key(self, kind: bytes, *numbers: int) -> bytes:
        return self._prefix + kind + b"".join(b"/%016x" % number for number in numbers)
