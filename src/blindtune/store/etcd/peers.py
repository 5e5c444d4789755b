"""The service that replicas offer each other on `archive_port`: status, archive and requests."""

import asyncio
import math
import time
import zlib
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import suppress
from typing import Any, TypeVar

import grpc
import msgspec

from blindtune.clock_reading import ClockReading
from blindtune.clocks import read_boot_time
from blindtune.store.archive import read_intact_entries
from blindtune.store.config import StoreConfig, format_address
from blindtune.store.etcd.channels import MESSAGE_SIZE_OPTIONS, TlsIdentity
from blindtune.store.etcd.committed_log import CommittedLog
from blindtune.store.etcd.member_state import MemberState
from blindtune.store.etcd.send_window import SendWindow
from blindtune.store.etcd.tail import Head
from blindtune.store.interface import DamagedLogError, LogEntry, StorageError
from blindtune.store.log_file import PAGE_ENTRY_LIMIT, continues_chain

_SERVICE_NAME = "blindtune.store.v1.Replica"
_STATUS_INTERVAL_SECONDS, _RELAXED_INTERVAL_COUNT = 0.08, 3
_STATUS_TIMEOUT_SECONDS = 1.0
_ARCHIVE_TIMEOUT_SECONDS = 20.0
_MAX_STALL_SECONDS = 2.0
# The handler's own timeouts end a call earlier, unless that replica is defective.
_HANDLER_TIMEOUT_SECONDS = 900.0
# gRPC's own compression has a fixed level, which takes 2.4 times as long for 10% fewer bytes.
_COMPRESSION_LEVEL = 1

T = TypeVar("T")


class ReplicaStatus(msgspec.Struct, frozen=True):
    """What a replica tells the others.

    Attributes:
        archive_head: The last entry that is synced to its archive.
        term: The highest term that it has seen.
        leading_term: The term that it leads, if any.
        member: The state of its etcd member. None if it has no etcd data.
        known_generations: The highest `MemberState.generation` that it saw of each replica.
        priority: Its priority in elections, or 0 while it cannot lead.
        is_priority_stale: All its sites have been silent for a moment.
        stall_seconds: The time since the event loop of its store's caller last ran.
        has_archive_problem: Its archive is damaged, or its disk does not respond.
        tail_id: The etcd cluster and the key prefix that it uses, while that cluster is available.
        peer_priorities: The priorities, unless stale, of the replicas that it reaches.
        tail_digest: Its `TailAdoption.stored_digest`.
        is_disk_verified: See `RestartMarker.verified_index`.
        has_checked: It leads `DiskVerification.checked_term`.
        is_member_admitted: See `MemberSupervisor.is_admitted`.
        outdated_names: The replicas whose members must stop until its own has joined.
        clocks: What its clocks show.
        sync_seconds: See `MemberSupervisor.sync_seconds`.
        has_pending_restart: Its member restarts, or is about to, with another election timeout.
        synced_index: The most entries that its `log.head` showed at its start.
        external_term: A term that it has followed in an external etcd, or 0.
    """

    archive_head: Head
    term: int
    leading_term: int | None
    member: MemberState | None
    known_generations: dict[str, int]
    priority: int = 0
    is_priority_stale: bool = False
    stall_seconds: float = math.inf
    has_archive_problem: bool = False
    tail_id: str | None = None
    peer_priorities: dict[str, int] = {}
    tail_digest: int = 0
    is_disk_verified: bool = False
    has_checked: bool = False
    is_member_admitted: bool = False
    outdated_names: list[str] = []
    clocks: ClockReading | None = None
    sync_seconds: float = 0.0
    has_pending_restart: bool = False
    synced_index: int = 0
    external_term: int = 0


async def start_peer_server(
    config: StoreConfig,
    identity: TlsIdentity,
    log: CommittedLog,
    get_status: Callable[[], ReplicaStatus],
    answer_request: Callable[[bytes], Awaitable[bytes]],
) -> grpc.aio.Server:
    """Serve the holders of a certificate from the replica CA."""

    async def send_status(request: None, context: object) -> ReplicaStatus:
        return get_status()

    async def send_entries(request: tuple[int, int], context: object) -> list[LogEntry]:
        with suppress(DamagedLogError):  # `log.damage` has it.
            return await log.read_archived_page(*request)
        return await asyncio.to_thread(read_intact_entries, log.archive.path, *request)

    async def send_entry_hash(index: int, context: object) -> bytes:
        with suppress(DamagedLogError):
            return await log.find_entry_hash(index) or b""
        return b""

    async def wait_for_archive(index: int, context: object) -> bool:
        with suppress(StorageError):  # The store has stopped.
            return await log.wait_for_archive(index, _STATUS_TIMEOUT_SECONDS / 2)
        return False

    async def send_answer(chunks: AsyncIterator[bytes], context: object) -> bytes:
        return await answer_request(b"".join([zlib.decompress(chunk) async for chunk in chunks]))

    encode = msgspec.msgpack.encode
    handlers: dict[str, grpc.RpcMethodHandler[Any, Any]] = {
        "GetStatus": grpc.unary_unary_rpc_method_handler(
            send_status, msgspec.msgpack.Decoder(None).decode, encode
        ),
        "CallDeflated": grpc.stream_unary_rpc_method_handler(send_answer),
        "ReadHash": grpc.unary_unary_rpc_method_handler(
            send_entry_hash, msgspec.msgpack.Decoder(int).decode, encode
        ),
        "WaitForArchive": grpc.unary_unary_rpc_method_handler(
            wait_for_archive, msgspec.msgpack.Decoder(int).decode, encode
        ),
        "ReadArchive": grpc.unary_unary_rpc_method_handler(
            send_entries, msgspec.msgpack.Decoder(tuple[int, int]).decode, encode
        ),
    }
    return await _start_server(config, identity, handlers)


async def start_archive_server(
    config: StoreConfig,
    identity: TlsIdentity,
    read_page: Callable[[int, int], Awaitable[list[LogEntry]]],
) -> grpc.aio.Server:
    """Serve only `ReadArchive`. Without a status, the replica is down for every other purpose."""

    async def send_entries(request: tuple[int, int], context: object) -> list[LogEntry]:
        return await read_page(*request)

    handler: grpc.RpcMethodHandler[Any, Any] = grpc.unary_unary_rpc_method_handler(
        send_entries, msgspec.msgpack.Decoder(tuple[int, int]).decode, msgspec.msgpack.encode
    )
    return await _start_server(config, identity, {"ReadArchive": handler})


async def _start_server(
    config: StoreConfig,
    identity: TlsIdentity,
    handlers: "dict[str, grpc.RpcMethodHandler[Any, Any]]",
) -> grpc.aio.Server:
    server = grpc.aio.server(
        handlers=[grpc.method_handlers_generic_handler(_SERVICE_NAME, handlers)],
        options=[*MESSAGE_SIZE_OPTIONS, ("grpc.so_reuseport", 0)],
    )
    port = config.archive_listen_port or config.local_replica.archive_port
    address = format_address(config.bind_host, port)
    try:
        server.add_secure_port(address, identity.create_server_credentials())
    except RuntimeError as error:
        raise StorageError(
            f"Cannot listen on {address} (archive_port): the port is in use, the address is not "
            f"local, or {config.certificate_path} does not match {config.key_path}"
        ) from error
    await server.start()
    return server


class Peer:
    """Another replica.

    Attributes:
        status: Its last status, or None if the last request failed.
        status_time: The `time.monotonic()` of the last status.
        clock_offsets: Its clocks minus this replica's boot clock, according to that status.
    """

    def __init__(self, name: str, channel: grpc.aio.Channel) -> None:
        self.name = name
        self.channel = channel
        self.status: ReplicaStatus | None = None
        self.status_time = 0.0
        self.clock_offsets: ClockReading | None = None
        self.last_error = "not contacted yet"
        self._entry_limit = PAGE_ENTRY_LIMIT
        self._window = SendWindow(self.fetch_status)

    @property
    def is_responsive(self) -> bool:
        status, age = self.status, time.monotonic() - self.status_time
        is_running = status is not None and status.stall_seconds < _MAX_STALL_SECONDS
        return is_running and age < _STATUS_TIMEOUT_SECONDS

    async def call_handler(self, request: bytes) -> bytes:
        """See `LogStore.call_peer`."""
        method: grpc.aio.StreamUnaryMultiCallable[bytes, bytes]
        method = self.channel.stream_unary(f"/{_SERVICE_NAME}/CallDeflated")
        chunks = (
            zlib.compress(chunk, _COMPRESSION_LEVEL)
            async for chunk in self._window.iterate_chunks(request)
        )
        call = method(chunks, timeout=_HANDLER_TIMEOUT_SECONDS)
        response = asyncio.ensure_future(call)
        try:
            while self.is_responsive:
                if (await asyncio.wait([response], timeout=_STATUS_INTERVAL_SECONDS))[0]:
                    return response.result()
        except grpc.aio.AioRpcError as error:
            raise ConnectionError(f"replica {self.name}: {error.details()}") from error
        finally:
            call.cancel()
            response.cancel()
        raise ConnectionError(f"replica {self.name} does not respond")

    async def fetch_status(self) -> ReplicaStatus | None:
        status = await self._call_method("GetStatus", None, ReplicaStatus, _STATUS_TIMEOUT_SECONDS)
        if status is not None:
            self.status_time = time.monotonic()
            self.clock_offsets = status.clocks and status.clocks.add_seconds(-read_boot_time())
        self.status = status
        return status

    async def fetch_entries(self, after_index: int) -> list[LogEntry]:
        """Return a page of its archive, or an empty list on failure."""
        start_time, request = time.monotonic(), (after_index, self._entry_limit)
        page = await self._call_method(
            "ReadArchive", request, list[LogEntry], _ARCHIVE_TIMEOUT_SECONDS
        )
        # On a slow link, a full page would exceed the timeout at every attempt.
        if page is None:
            self._entry_limit = 1
        elif time.monotonic() - start_time < _ARCHIVE_TIMEOUT_SECONDS / 8:
            self._entry_limit = min(2 * self._entry_limit, PAGE_ENTRY_LIMIT)
        return page or []

    async def fetch_entry_hash(self, index: int) -> bytes | None:
        """Return the hash of an entry of its log, or None on failure."""
        return await self._call_method("ReadHash", index, bytes, _STATUS_TIMEOUT_SECONDS) or None

    async def wait_for_archive(self, index: int) -> bool:
        """Return whether its archive has the entry `index`, after a short wait for that."""
        return bool(await self._call_method("WaitForArchive", index, bool, _STATUS_TIMEOUT_SECONDS))

    async def poll_status(self, is_urgent: Callable[[], bool]) -> None:
        """Keep `status` current. Runs until it is cancelled."""
        while True:
            await self.fetch_status()
            for _ in range(_RELAXED_INTERVAL_COUNT):
                await asyncio.sleep(_STATUS_INTERVAL_SECONDS)
                if is_urgent():
                    break

    async def _call_method(
        self, method: str, request: object, response_type: type[T], timeout: float
    ) -> T | None:
        call: grpc.aio.UnaryUnaryMultiCallable[bytes, bytes]
        call = self.channel.unary_unary(f"/{_SERVICE_NAME}/{method}")
        try:
            response = await call(msgspec.msgpack.encode(request), timeout=timeout)
            return msgspec.msgpack.decode(response, type=response_type)
        except grpc.aio.AioRpcError as error:
            self.last_error = str(error.details())
        except msgspec.DecodeError as error:
            self.last_error = f"invalid response: {error}"
        return None


def create_peers(config: StoreConfig, identity: TlsIdentity) -> list[Peer]:
    return [
        Peer(
            replica.name, identity.open_channel(format_address(replica.host, replica.archive_port))
        )
        for replica in config.peer_replicas
    ]


def get_statuses(peers: list[Peer]) -> dict[str, ReplicaStatus]:
    """Return the last status of each peer that has responded, by name."""
    return {peer.name: peer.status for peer in peers if peer.status}


async def fetch_statuses(peers: list[Peer]) -> list[ReplicaStatus]:
    """Return a new status from each peer that responds."""
    statuses = await asyncio.gather(*(peer.fetch_status() for peer in peers))
    return [status for status in statuses if status is not None]


async def fetch_next_page(peers: list[Peer], head: Head) -> list[LogEntry]:
    """Return the first page that continues `head`. Archives with a problem are asked last."""
    for peer in sorted(peers, key=lambda peer: not peer.status or peer.status.has_archive_problem):
        if peer.status and peer.status.archive_head.index > head.index:
            page = await peer.fetch_entries(head.index)
            if page and continues_chain(head.index, head.entry_hash, page):
                return page
    return []
