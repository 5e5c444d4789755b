"""Appends the records of one term outside its step loop, so that a slow disk stalls no step."""

import asyncio
from collections.abc import Callable

from blindtune.coordinator.runtime.state_loader import StateLoader
from blindtune.coordinator.state.archive import LocalStateError
from blindtune.store.interface import LeadershipLostError, LogStore


class _Batch:
    """The steps that share one append. `is_committed` is False if the term ends before it."""

    def __init__(self) -> None:
        self.payloads: list[bytes] = []
        self.callbacks: list[Callable[[], None]] = []
        self.is_committed: asyncio.Future[bool] = asyncio.get_running_loop().create_future()


class LogWriter:
    """One append is in flight at a time. The steps that run meanwhile share the next one.

    A batch counts as committed only if the log then has the index and the hash that the state had.
    """

    def __init__(self, store: LogStore, term: int, loader: StateLoader) -> None:
        self._store = store
        self._term = term
        self._loader = loader
        self._state = loader.state
        self._next_index = loader.state.log_index + 1
        self._queued_index = loader.state.log_index
        self._queued_batch: _Batch | None = None
        self._written_batch: _Batch | None = None
        self._has_batch = asyncio.Event()

    def add_payloads(self, payloads: list[bytes]) -> None:
        """Queue the records that the state has just applied. Without any, confirm the term."""
        self._queued_index += len(payloads)
        self._require_queued_state()
        self._queued_batch = self._queued_batch or _Batch()
        self._queued_batch.payloads += payloads
        self._has_batch.set()

    def call_after_commit(self, callback: Callable[[], None]) -> None:
        """Call `callback` once all records so far are durable, after all earlier callbacks."""
        self._require_queued_state()
        if batch := self._queued_batch or self._written_batch:
            batch.callbacks.append(callback)
        else:
            callback()

    async def wait_for_commit(self) -> bool:
        """Return True once all records so far are durable, or False if the term ends first."""
        if self._state.log_index != self._queued_index:
            return False
        batch = self._queued_batch or self._written_batch
        return batch is None or await asyncio.shield(batch.is_committed)

    def _require_queued_state(self) -> None:
        if self._state.log_index != self._queued_index:
            raise LocalStateError(
                f"the state has log index {self._state.log_index}, but the records of the term "
                f"end at index {self._queued_index}"
            )

    async def write_batches(self) -> None:
        """Run until cancelled, or until an append raises."""
        while await self._has_batch.wait():
            self._has_batch.clear()
            while batch := self._queued_batch:
                self._written_batch, self._queued_batch = batch, None
                await self._append_payloads(batch.payloads)
                self._written_batch = None
                batch.is_committed.set_result(True)
                for callback in batch.callbacks:
                    callback()

    async def _append_payloads(self, payloads: list[bytes]) -> None:
        if not payloads:
            return await self._store.confirm_leadership(self._term)
        self._require_queued_state()
        expected_head = self._queued_index, self._state.get_entry_hash(self._queued_index)
        snapshot = self._loader.capture_due_snapshot(payloads)
        await self._store.append(self._term, self._next_index, payloads)
        if (head := self._store.get_head())[0] > expected_head[0]:
            raise LeadershipLostError(f"a later term has appended log entry {head[0]}")
        if head != expected_head:
            raise LocalStateError(f"the log does not end with the state's entry {expected_head[0]}")
        self._next_index += len(payloads)
        self._loader.save_snapshot(snapshot)

    def close(self) -> None:
        """End all waits. `write_batches` must have ended."""
        for batch in filter(None, (self._written_batch, self._queued_batch)):
            batch.is_committed.set_result(False)
