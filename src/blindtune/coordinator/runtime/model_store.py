"""Keeps the files of shared models on a majority of the replicas, repairs and deletes them.

journal/decisions/shared-models.md has the rules.
"""

import asyncio
import contextlib
import functools
import logging
import time
from collections import defaultdict
from collections.abc import Callable, Coroutine, Iterable, Mapping, Sequence
from typing import Any

import msgspec

from blindtune.concurrency import run_thread_to_completion
from blindtune.schema.api import NotFoundError, StudyConflictError, UnavailableError
from blindtune.schema.chunk_sizes import ChunkSizer
from blindtune.schema.errors import BlindtuneError, InputError
from blindtune.schema.jobs import UploadProgress
from blindtune.store.config import StoreConfig
from blindtune.store.interface import LogStore
from blindtune.store.model_directory import ModelDirectory, PartialFile, read_model_range

logger = logging.getLogger(__name__)

# No MessagePack value starts with it, so it tells these requests from those of the search.
REQUEST_PREFIX = b"\xc1"
UNUSED_SECONDS = 3600.0
# Above this usage, a file that no study can recommend stays only until its record is committed.
HIGH_USAGE_FRACTION, RELEASED_SECONDS = 0.75, 30.0
SCRUB_INTERVAL_SECONDS = 60.0
# Below a follower's timeout for a forwarded request. The work goes on, and the caller asks again.
RESPONSE_SECONDS = 1.0
_RESULT_RETENTION_SECONDS = 30.0
# A worker repeats a failed upload well within this time.
UPLOAD_PROBLEM_SECONDS = 30.0
_PEER_CHUNK_BYTES = 2**20
# A chunk delays the status checks on its link, whose timeout is 1 s, by about this much.
_PEER_CHUNK_SECONDS = 0.2


class _ReadRequest(msgspec.Struct, tag=True):
    digest: str
    offset: int
    length: int = _PEER_CHUNK_BYTES


class _StoreRequest(msgspec.Struct, tag=True):
    digest: str
    size: int


_decode_request = msgspec.msgpack.Decoder(_ReadRequest | _StoreRequest).decode


class ModelStore:
    """Implements `ModelStoreInterface`.

    `list_evictable_files` returns the spare files that are not referenced now, the likeliest first.
    `disk_problem` lasts from a disk's error until `maintain_files` can write again.
    """

    def __init__(
        self,
        config: StoreConfig,
        log_store: LogStore,
        list_evictable_files: Callable[[], list[str]] = list,
    ) -> None:
        self._list_evictable_files = list_evictable_files
        self.directory = ModelDirectory(config.models_directory)
        self._config, self._log_store = config, log_store
        self._use_times: dict[str, float] = {}
        self._scrub_times: dict[str, float] = {}
        self._scrub_time = time.monotonic()
        self._tasks: set[asyncio.Task[Any]] = set()
        self._repairs: dict[str, asyncio.Task[bool]] = {}
        self._replications: dict[PartialFile, asyncio.Task[None]] = {}
        self._stored_digests: set[str] = set()
        self._referenced_digests: set[str] = set()  # Now or earlier, unless uploaded since.
        self._absent_digests: set[str] = set()  # Every replica has answered that it lacks them.
        self.lost_digests: set[str] = set()
        self.disk_problem: str | None = None
        self._upload_problem: tuple[str, float] | None = None
        self._read_lock = asyncio.Lock()
        self._chunk_sizers = defaultdict[str, ChunkSizer](
            lambda: ChunkSizer(_PEER_CHUNK_SECONDS, _PEER_CHUNK_BYTES)
        )

    def count_pending_files(self, digests: Iterable[str]) -> int:
        """Count those that this replica lacks, but may get. No restart would recover a lost one."""
        return len(set(digests) - self._stored_digests - self._absent_digests)

    def get_upload_problem(self) -> str | None:
        """Return why the replicas could not store a recent upload, unless a later one is stored."""
        cause, failure_time = self._upload_problem or (None, 0.0)
        return cause if time.monotonic() < failure_time + UPLOAD_PROBLEM_SECONDS else None

    def _record_upload_problem(self, cause: str) -> None:
        if cause != self.get_upload_problem():
            logger.warning("cannot store an uploaded model: %s", cause)
        self._upload_problem = cause, time.monotonic()

    def _record_disk_error(self, error: OSError) -> None:
        self.disk_problem = f"it cannot store shared models: {error.strerror}"

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _start_task(self, coroutine: Coroutine[None, None, Any]) -> asyncio.Task[Any]:
        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._tasks.discard)
        return task

    async def receive_chunk(self, partial: PartialFile, offset: int, data: bytes) -> UploadProgress:
        try:
            progress = await self._store_chunk(partial, offset, data)
        except OSError as error:
            self._record_disk_error(error)
            self._record_upload_problem(f"the leader's disk reports: {error.strerror}")
            raise
        except StudyConflictError:
            if await asyncio.to_thread(self.directory.count_missing_bytes, partial) > 0:
                self._record_upload_problem("the leader's models have reached their size limit")
            raise
        if progress.is_stored:
            self._upload_problem = None
        return progress

    async def _store_chunk(self, partial: PartialFile, offset: int, data: bytes) -> UploadProgress:
        self._use_times[partial.name] = time.monotonic()
        self._referenced_digests.discard(partial.digest)
        if partial not in self._replications and not await self._has_file(partial.digest):
            size = await self._write_chunk(partial, offset, data)
            if size < partial.size:
                return UploadProgress(size)
        try:
            return UploadProgress(partial.size, is_stored=await self.replicate_files([partial]))
        except NotFoundError:  # This replica's copy was the only one, and damaged.
            return UploadProgress(0)

    async def _write_chunk(self, partial: PartialFile, offset: int, data: bytes) -> int:
        try:
            return await asyncio.to_thread(self.directory.write_chunk, partial, offset, data)
        except StudyConflictError:
            missing_bytes = await asyncio.to_thread(self.directory.count_missing_bytes, partial)
            self._evict_spare_files(missing_bytes)
        return await asyncio.to_thread(self.directory.write_chunk, partial, offset, data)

    def _evict_spare_files(self, missing_bytes: int) -> None:
        """Delete the least likely ones, but none unless that frees `missing_bytes`."""
        now, digests = time.monotonic(), list[str]()
        for digest in reversed(dict.fromkeys(self._list_evictable_files())):
            if missing_bytes > 0 and now - self._use_times.get(digest, now) >= RELEASED_SECONDS:
                missing_bytes -= self.directory.get_size(digest) or 0
                digests.append(digest)
        if missing_bytes <= 0:
            for digest in digests:
                self.directory.delete_file(digest)

    async def replicate_files(self, files: Sequence[PartialFile]) -> bool:
        for partial in set(files) - self._replications.keys():
            task = self._replications[partial] = self._start_task(self._replicate_file(partial))
            task.add_done_callback(functools.partial(self._retain_result, partial))
        tasks = {partial: self._replications[partial] for partial in files}
        if tasks and (await asyncio.wait(tasks.values(), timeout=RESPONSE_SECONDS))[1]:
            return False
        for partial, task in tasks.items():
            self._forget_result(partial, task)
        await asyncio.gather(*tasks.values())
        return True

    def _retain_result(self, partial: PartialFile, task: asyncio.Task[None]) -> None:
        if not task.cancelled():
            task.exception()  # Otherwise asyncio logs one that no caller has fetched.
        task.get_loop().call_later(_RESULT_RETENTION_SECONDS, self._forget_result, partial, task)

    def _forget_result(self, partial: PartialFile, task: asyncio.Task[None]) -> None:
        if self._replications.get(partial) is task:
            del self._replications[partial]

    async def _replicate_file(self, partial: PartialFile) -> None:
        digest, size, config = partial.digest, partial.size, self._config
        self._use_times[digest] = time.monotonic()
        if await asyncio.to_thread(self.directory.get_size, partial.name) == size:
            await run_thread_to_completion(self.directory.commit_file, partial)
            self._record_copy(digest)
        elif not await self._repair_file(digest, size):
            if digest in self.lost_digests:
                raise NotFoundError(f"no reachable replica has model {digest}; upload it")
            raise UnavailableError(f"this replica cannot copy model {digest}; see its log")
        if (stored_size := await asyncio.to_thread(self.directory.get_size, digest)) != size:
            raise InputError(f"size = {size}, but model {digest} has {stored_size} bytes")
        request, count = _StoreRequest(digest, size), 1
        # The slowest replica goes on after the answer.
        calls = [
            self._start_task(self._store_at_peer(p.name, request)) for p in config.peer_replicas
        ]
        for call in asyncio.as_completed(calls):
            count += bool(await call)
            if count >= config.quorum_size:
                break
        if count < config.quorum_size:
            if any(call.result() is False for call in calls):
                self._record_upload_problem("too few followers can copy it, and their logs say why")
            raise UnavailableError(
                f"{count} replicas have stored model {digest}, and {config.quorum_size} must"
            )

    async def read_range(self, digest: str, size: int, offset: int, length: int) -> bytes:
        if not await self._has_file(digest):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(RESPONSE_SECONDS):
                    if not await self._repair_file(digest, size) and digest in self._absent_digests:
                        raise NotFoundError(f"no replica has model {digest}")
        return await asyncio.to_thread(
            read_model_range, self.directory.path, digest, offset, length
        )

    async def answer_peer(self, data: bytes) -> bytes:
        """Return the bytes of a range, or any bytes once the file is stored."""
        request = _decode_request(data.removeprefix(REQUEST_PREFIX))
        if isinstance(request, _StoreRequest):
            return b"stored" * await self._repair_file(request.digest, request.size)
        arguments = self.directory.path, request.digest, request.offset, request.length
        return await asyncio.to_thread(read_model_range, *arguments)

    async def _call_peer(self, name: str, request: _ReadRequest | _StoreRequest) -> bytes:
        data = REQUEST_PREFIX + msgspec.msgpack.encode(request)
        return await self._log_store.call_peer(name, data)

    async def _store_at_peer(self, name: str, request: _StoreRequest) -> bool | None:
        """Return None without an answer."""
        with contextlib.suppress(ConnectionError):
            return bool(await self._call_peer(name, request))
        return None

    async def _read_from_peer(self, name: str, digest: str, offset: int) -> bytes:
        """All files share one chunk in flight. Raises ConnectionError."""
        async with self._read_lock:
            sizer, start_time = self._chunk_sizers[name], time.monotonic()
            try:
                data = await self._call_peer(name, _ReadRequest(digest, offset, sizer.size_bytes))
            except ConnectionError:
                sizer.record_failure()
                raise
            sizer.record_chunk(len(data), time.monotonic() - start_time)
            return data

    async def _has_file(self, digest: str) -> bool:
        return await asyncio.to_thread(self.directory.get_size, digest) is not None

    async def _repair_file(self, digest: str, size: int) -> bool:
        """Return whether this replica has an intact copy, which it pulls if necessary."""
        self._use_times[digest] = time.monotonic()
        if (task := self._repairs.get(digest)) is None:
            task = self._repairs[digest] = self._start_task(self._verify_or_pull(digest, size))
            task.add_done_callback(lambda _: self._repairs.pop(digest))
        return await asyncio.shield(task)

    async def _verify_or_pull(self, digest: str, size: int) -> bool:
        """A failed transfer or a full disk does not show that a file is lost."""
        names, is_interrupted = self._log_store.list_responsive_peers(), False
        try:
            is_stored = await asyncio.to_thread(self.directory.verify_file, digest)
            for name in names:
                try:
                    is_stored = is_stored or await self._pull_file(
                        name, PartialFile(digest, size, "")
                    )
                except ConnectionError:
                    is_interrupted = True
        except (OSError, BlindtuneError) as error:
            logger.warning("cannot store model %s: %s", digest, error)
            if isinstance(error, OSError):
                self._record_disk_error(error)
            self._clear_loss(digest)
            return False
        if is_stored:
            self._record_copy(digest)
        elif not is_interrupted:
            self.lost_digests.add(digest)
            if len(names) == len(self._config.peer_replicas):
                self._absent_digests.add(digest)
        return is_stored

    def _record_copy(self, digest: str) -> None:
        self._stored_digests.add(digest)
        self._clear_loss(digest)

    def _clear_loss(self, digest: str) -> None:
        self.lost_digests.discard(digest)
        self._absent_digests.discard(digest)

    async def _pull_file(self, peer_name: str, partial: PartialFile) -> bool:
        offset = await asyncio.to_thread(self.directory.get_size, partial.name) or 0
        while offset < partial.size:
            if not (data := await self._read_from_peer(peer_name, partial.digest, offset)):
                return False
            self._use_times[partial.name] = time.monotonic()
            data = data[: partial.size - offset]
            offset = await self._write_chunk(partial, offset, data)
        try:
            await run_thread_to_completion(self.directory.commit_file, partial)
        except InputError as error:
            logger.warning("replica %r has sent a damaged model: %s", peer_name, error)
            return False
        return True

    def _delete_files(
        self, names: list[str], excess_bytes: float, list_spare_files: Callable[[], list[str]]
    ) -> None:
        """The checks and deletions are atomic on the event loop, so no command comes between."""
        now = time.monotonic()
        ages = {name: now - self._use_times[name] for name in names}
        expired = {name for name, age in ages.items() if age >= UNUSED_SECONDS}
        if not expired and excess_bytes <= 0:
            return
        spare = [digest for digest in dict.fromkeys(list_spare_files()) if digest in ages]
        for digest in spare:
            self._use_times[digest] = max(self._use_times[digest], now - RELEASED_SECONDS)
        expired -= set(spare)
        obsolete = self._referenced_digests.intersection(ages).difference(spare)
        for name in (*expired, *obsolete):
            if name in expired or (excess_bytes > 0 and ages[name] >= RELEASED_SECONDS):
                excess_bytes -= self.directory.get_size(name) or 0
                self.directory.delete_file(name)

    async def maintain_files(
        self,
        sizes: Mapping[str, int],
        may_delete: bool,
        list_spare_files: Callable[[], list[str]] = list,
    ) -> None:
        """Pull the referenced files, whose `sizes` are by digest, and delete the unused ones."""
        if self.disk_problem:
            with contextlib.suppress(OSError):
                await asyncio.to_thread(self.directory.probe_disk)
                self.disk_problem = None
        excess = await asyncio.to_thread(self.directory.measure_excess_bytes, HIGH_USAGE_FRACTION)
        names, now = await asyncio.to_thread(self.directory.list_names), time.monotonic()
        self._use_times = {name: self._use_times.get(name, now) for name in names}
        self._use_times |= dict.fromkeys(sizes, now)
        self._referenced_digests = self._referenced_digests.intersection(names) | sizes.keys()
        if may_delete:
            unreferenced = [name for name in names if name not in sizes]
            self._delete_files(unreferenced, excess, list_spare_files)
        self._stored_digests = set(names)
        digests = list(sizes.keys() - names)
        if sizes and now - self._scrub_time >= SCRUB_INTERVAL_SECONDS:
            self._scrub_times = {digest: self._scrub_times.get(digest, 0) for digest in sizes}
            digests.append(min(sizes, key=self._scrub_times.__getitem__))
            self._scrub_time = self._scrub_times[digests[-1]] = now
        self.lost_digests &= sizes.keys() - names
        self._absent_digests &= self.lost_digests
        for digest in digests:
            await self._repair_file(digest, sizes[digest])
