"""Runs the etcd store on its own thread, so that a busy caller does not delay heartbeats."""

import asyncio
import functools
import threading
import time
from collections.abc import Coroutine, Sequence
from typing import Any, TypeVar

import uvloop

from blindtune.clock_reading import ClockReading
from blindtune.clocks import read_boot_time
from blindtune.store.config import StoreConfig
from blindtune.store.etcd.election import HEARTBEAT_INTERVAL_SECONDS
from blindtune.store.etcd.store import EtcdStore
from blindtune.store.interface import Leadership, LogEntry, RequestHandler

T = TypeVar("T")


@functools.cache
def get_store_loop() -> asyncio.AbstractEventLoop:
    """Return the event loop of all etcd stores in this process.

    There is one because grpc.aio has one poller per process. Its thread never ends, because
    that would kill the etcd processes that it started.
    """
    loop = uvloop.new_event_loop()
    threading.Thread(target=loop.run_forever, name="log-store", daemon=True).start()
    return loop


async def run_in_store_loop(coroutine: Coroutine[Any, Any, T]) -> T:
    return await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(coroutine, get_store_loop()))


_RESIGNATION_TIMEOUT_SECONDS = 1.0


class ThreadedEtcdStore:
    """A LogStore. A task on the caller's event loop shows the store that the loop still runs."""

    def __init__(self, config: StoreConfig) -> None:
        self.store = EtcdStore(config)
        self._liveness_task: asyncio.Task[None] | None = None

    async def open(self) -> None:
        await run_in_store_loop(self.store.open())
        self._liveness_task = asyncio.create_task(self._report_liveness())

    async def close(self) -> None:
        if self._liveness_task is not None:
            self._liveness_task.cancel()
        await asyncio.shield(run_in_store_loop(self.store.close()))

    async def read_entries(self, after_index: int) -> list[LogEntry]:
        return await run_in_store_loop(self.store.damage_handler.read_entries(after_index))

    async def acquire_leadership(self) -> Leadership:
        election = self.store.election
        try:
            return await run_in_store_loop(election.acquire_leadership())
        except asyncio.CancelledError:
            # The store may have won a term whose result nobody will receive.
            get_store_loop().call_soon_threadsafe(election.end_term, "the request was cancelled")
            raise

    async def may_be_rolled_back(self, term: int) -> bool:
        return await run_in_store_loop(self.store.verification.may_be_rolled_back(term))

    async def resign_leadership(self) -> None:
        await run_in_store_loop(self.store.election.resign_term(_RESIGNATION_TIMEOUT_SECONDS))

    async def wait_leadership_lost(self, term: int) -> None:
        election = self.store.election
        await run_in_store_loop(self.store.signal.wait_until(lambda: election.leading_term != term))

    async def confirm_leadership(self, term: int) -> None:
        await run_in_store_loop(self.store.confirm_leadership(term))

    async def append(self, term: int, first_index: int, payloads: Sequence[bytes]) -> None:
        # A cancelled append still finishes: otherwise the leader would not know the log's head.
        task = asyncio.create_task(
            run_in_store_loop(self.store.append(term, first_index, tuple(payloads)))
        )
        # Nobody awaits its error then, which asyncio would log at every loss of leadership.
        task.add_done_callback(lambda done: done.cancelled() or done.exception())
        await asyncio.shield(task)

    def get_head(self) -> tuple[int, bytes]:
        head = self.store.log.head
        return head.index, head.entry_hash

    def get_verified_index(self) -> int | None:
        return self.store.log.archive.marker.verified_index

    def get_leader_name(self) -> str | None:
        return None if self._liveness_task is None else self.store.election.get_leader_name()

    def set_applied_index(self, index: int) -> None:
        get_store_loop().call_soon_threadsafe(self.store.election.replay.set_applied_index, index)

    def set_priority(self, priority: int, is_stale: bool) -> None:
        self.store.election.priority = priority
        self.store.election.is_priority_stale = is_stale

    def is_outranked(self) -> bool:
        return self.store.election.is_outranked(includes_stale=self.store.election.priority > 0)

    def list_responsive_peers(self) -> list[str]:
        return [peer.name for peer in self.store.peers if peer.is_responsive]

    def get_peer_clocks(self) -> dict[str, ClockReading]:
        return {
            peer.name: offsets.add_seconds(read_boot_time())
            for peer in self.store.peers
            if peer.is_responsive and (offsets := peer.clock_offsets)
        }

    def set_request_handler(self, handler: RequestHandler) -> None:
        loop = asyncio.get_running_loop()
        self.store.request_handler = lambda request: asyncio.wrap_future(
            asyncio.run_coroutine_threadsafe(handler(request), loop)
        )

    async def call_peer(self, name: str, request: bytes) -> bytes:
        peer = next(peer for peer in self.store.peers if peer.name == name)
        return await run_in_store_loop(peer.call_handler(request))

    def describe_problem(self) -> str | None:
        return self.store.describe_problem()

    async def _report_liveness(self) -> None:
        while True:
            self.store.election.caller_time = time.monotonic()
            await asyncio.sleep(HEARTBEAT_INTERVAL_SECONDS)
