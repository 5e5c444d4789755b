"""The shared models on a site's disk."""

import asyncio
import contextlib
import errno
import hashlib
import itertools
import logging
import os
import shutil
import tempfile
import time
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from pathlib import Path
from typing import NoReturn, TypeAlias

import aiohttp
import safetensors.numpy
from msgspec.structs import replace

from blindtune.concurrency import run_until_first_exit
from blindtune.schema.arrays import AnyArray
from blindtune.schema.errors import InputError
from blindtune.schema.files import create_private_directory
from blindtune.schema.model_files import TensorLayout, compute_file_digest, read_model_layout
from blindtune.schema.shared_models import ModelReference
from blindtune.site.runtime.network_errors import describe_network_error
from blindtune.site.shared_models.download import ModelMissingError

logger = logging.getLogger(__name__)

DIRECTORY_NAME = "shared-models"
# Beyond one for each slot. A confirmation names a file again, so the latest ones stay.
SPARE_FILE_COUNT = 16
UNUSED_FILE_SECONDS = 24 * 3600.0
_MIN_RETRY_SECONDS, _MAX_RETRY_SECONDS = 0.1, 5.0
_DISK_CHECK_SECONDS = 1.0
# Downloads that get no byte for this long, from any replica, suspend the scoring trainers.
NETWORK_OUTAGE_SECONDS = 10.0
_PROBE_BYTES = 2**16
_DOWNLOAD_ERRORS = (aiohttp.ClientError, aiohttp.WebSocketError, OSError)
# One for each replica of the largest coordinator.
_ATTEMPTS_PER_FILE = 5
# A write's error names no file.
_DISK_ERROR_NUMBERS = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EIO, errno.EROFS)

# Appends a model's missing bytes to a file. The last argument counts the failed attempts.
Download: TypeAlias = Callable[[ModelReference, Path, int], Awaitable[None]]


class ModelLostError(Exception):
    """A model's file has changed since its download. The cache downloads it again."""


class ModelCache:
    """Downloads the needed models one at a time. Only a file's digest shows that it is complete.

    Attributes:
        problem: Why the downloads keep failing, until one succeeds or none is needed. A disk's
            problem lasts until a file of that size can be stored, and a network's until a probe.
    """

    def __init__(self, data_directory: Path, slot_count: int) -> None:
        self._directory = data_directory / DIRECTORY_NAME
        self._capacity = slot_count + SPARE_FILE_COUNT
        self._needed: dict[Path, ModelReference] = {}
        # For each complete file, its tensors or why it is invalid.
        self._layouts: dict[Path, dict[str, TensorLayout] | str] = {}
        self._has_changed = asyncio.Event()
        self.problem: str | None = None
        # The size of the smallest model that the disk has refused.
        self._unstored_size: int | None = None
        # When the latest downloads have failed without a byte, although the site was connected.
        self._network_failure_times: list[float] = []
        self._unreachable_model: ModelReference | None = None

    @property
    def can_store_models(self) -> bool:
        return self._unstored_size is None and self._unreachable_model is None

    def can_store_size(self, size: int) -> bool:
        """Return False if no download works, or the disk has refused at most `size` bytes."""
        has_space = self._unstored_size is None or size < self._unstored_size
        return has_space and self._unreachable_model is None

    def _get_path(self, model: ModelReference) -> Path:
        return self._directory / f"{model.digest}-{model.size}"

    def set_needed_models(self, models: Iterable[ModelReference]) -> None:
        """`models` starts with those in use, and continues with the most urgent."""
        needed = {self._get_path(model): model for model in models}
        needed = dict(itertools.islice(needed.items(), self._capacity))
        if needed.keys() != self._needed.keys():
            self._has_changed.set()
        self._needed = needed

    def find_layout(self, model: ModelReference) -> dict[str, TensorLayout] | None:
        """Return None until the file is complete. Raises InputError if its format is invalid."""
        layout = self._layouts.get(self._get_path(model))
        if isinstance(layout, str):
            raise InputError(layout)
        return layout

    async def load_tensors(self, model: ModelReference) -> dict[str, AnyArray]:
        """Parse the very bytes that have the model's digest. Raises ModelLostError."""
        path = self._get_path(model)

        def read_tensors() -> dict[str, AnyArray]:
            if hashlib.sha256(content := path.read_bytes()).hexdigest() != model.digest:
                raise ModelLostError
            path.touch()
            return safetensors.numpy.load(content)

        try:
            return await asyncio.to_thread(read_tensors)
        except (OSError, ModelLostError) as error:
            self._layouts.pop(path, None)
            self._has_changed.set()
            raise ModelLostError from error

    async def maintain_files(
        self,
        download: Download,
        on_change: Callable[[], None],
        raise_alarm: Callable[[str], None],
        is_connected: Callable[[], bool] = lambda: True,
    ) -> NoReturn:
        """`on_change` follows each attempt, and each change of `problem`."""
        download = partial(self._observe_download, download, is_connected)
        failure_count, last_problem = 0, ""
        while True:
            self._has_changed.clear()
            with contextlib.suppress(OSError):  # The next download reports a broken disk.
                self._delete_unused_files()
            if not (paths := [path for path in self._needed if path not in self._layouts]):
                failure_count = 0
                if self._unreachable_model:
                    await asyncio.sleep(_MAX_RETRY_SECONDS)
                    await self._probe_network(download, self._unreachable_model)
                    on_change()
                    continue
                if self._unstored_size and not await asyncio.to_thread(
                    self._can_allocate_file, self._unstored_size
                ):
                    await asyncio.sleep(_DISK_CHECK_SECONDS)
                    continue
                if self.problem:
                    last_problem, self.problem, self._unstored_size = "", None, None
                    on_change()
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(UNUSED_FILE_SECONDS):
                        await self._has_changed.wait()
                continue
            # A file that no replica has must not delay the others.
            model = self._needed[path := paths[failure_count // _ATTEMPTS_PER_FILE % len(paths)]]
            try:
                await run_until_first_exit(
                    self._complete_file(model, download, failure_count),
                    self._wait_until_unneeded(path),
                )
            except _DOWNLOAD_ERRORS as error:
                disk_problem = self._describe_disk_error(error)
                problem = f"cannot download model {model.digest}: {describe_network_error(error)}"
                if (problem := disk_problem or problem) != last_problem:
                    logger.warning("%s; retrying", last_problem := problem)
                    if disk_problem:
                        raise_alarm(disk_problem)
                if disk_problem:
                    self._unstored_size = min(model.size, self._unstored_size or model.size)
                if disk_problem or self._unreachable_model or failure_count >= _ATTEMPTS_PER_FILE:
                    self.problem = problem
                on_change()
                await asyncio.sleep(min(_MIN_RETRY_SECONDS * failure_count, _MAX_RETRY_SECONDS))
                failure_count += 1
            else:
                if path in self._layouts and model.size >= (self._unstored_size or 0):
                    last_problem, self.problem, self._unstored_size = "", None, None
                failure_count = 0
                on_change()

    async def _observe_download(
        self,
        download: Download,
        is_connected: Callable[[], bool],
        model: ModelReference,
        path: Path,
        failure_count: int,
    ) -> None:
        """A replica that lacks the file shows that the network works, as does any byte."""
        initial_size, times = path.stat().st_size, self._network_failure_times
        try:
            await download(model, path, failure_count)
        except _DOWNLOAD_ERRORS as error:
            has_answer = isinstance(error, ModelMissingError) or path.stat().st_size > initial_size
            if has_answer or self._describe_disk_error(error) or not is_connected():
                self._network_failure_times, self._unreachable_model = [], None
            else:
                times.append(time.monotonic())
                is_lasting = times[-1] - times[0] >= NETWORK_OUTAGE_SECONDS
                if is_lasting and len(times) >= _ATTEMPTS_PER_FILE:
                    self._unreachable_model = model
            raise
        self._network_failure_times, self._unreachable_model = [], None

    async def _probe_network(self, download: Download, model: ModelReference) -> None:
        """A suspended trainer needs no model, so only this can end its suspension."""
        probe = replace(model, size=min(model.size, _PROBE_BYTES))
        with contextlib.suppress(*_DOWNLOAD_ERRORS):
            create_private_directory(self._directory)
            with tempfile.NamedTemporaryFile(dir=self._directory) as file:
                await download(probe, Path(file.name), len(self._network_failure_times))

    def _can_allocate_file(self, size: int) -> bool:
        """The free space is checked first, so that a failing attempt does not fill the disk."""
        with contextlib.suppress(OSError):
            create_private_directory(self._directory)
            if shutil.disk_usage(self._directory).free >= size:
                with tempfile.TemporaryFile(dir=self._directory) as file:
                    os.posix_fallocate(file.fileno(), 0, size)
                return True
        return False

    def _describe_disk_error(self, error: Exception) -> str | None:
        if isinstance(error, OSError) and (error.filename or error.errno in _DISK_ERROR_NUMBERS):
            return f"cannot store shared models in {self._directory}: {error.strerror}"
        return None

    async def _wait_until_unneeded(self, path: Path) -> None:
        while path in self._needed:
            await self._has_changed.wait()
            self._has_changed.clear()

    async def _complete_file(
        self, model: ModelReference, download: Download, failure_count: int
    ) -> None:
        create_private_directory(self._directory)
        (path := self._get_path(model)).touch()
        if path.stat().st_size < model.size:
            await download(model, path, failure_count)
        if await asyncio.to_thread(compute_file_digest, path) != model.digest:
            path.unlink()
            raise OSError("the file has another digest")
        try:
            self._layouts[path] = await asyncio.to_thread(read_model_layout, path)
        except InputError as error:
            self._layouts[path] = str(error)

    def _delete_unused_files(self) -> None:
        paths = set(self._directory.iterdir()) - self._needed.keys()
        ages = sorted((time.time() - path.stat().st_mtime, path) for path in paths)
        for index, (age_seconds, path) in enumerate(ages, len(self._needed)):
            is_spare = index < self._capacity and age_seconds < UNUSED_FILE_SECONDS
            if not (is_spare and self._unstored_size is None):
                self._layouts.pop(path, None)
                path.unlink()
