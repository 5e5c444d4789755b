"""Detects the state that an import leaves, and that forked trainings would share or lose."""

from __future__ import annotations

import contextlib
import fcntl
import gc
import os
import stat
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any


def run_and_check_sharing(run_imports: Callable[[], object]) -> bool:
    """Return whether forked trainings can share what `run_imports` leaves open.

    One training would consume a pipe or a socket, overwrite a writable file, leave a lock in shared
    memory held, and delete a temporary file or directory at its exit.
    """
    earlier_descriptors, temporary_paths = list_descriptors(), []
    earlier_mappings = _list_shared_mappings()

    def record_temporary_path(event: str, arguments: tuple[Any, ...]) -> None:
        if event in ("tempfile.mkdtemp", "tempfile.mkstemp"):
            temporary_paths.append(arguments[0])

    sys.addaudithook(record_temporary_path)
    run_imports()
    is_shareable = all(map(_is_shareable, list_descriptors() - earlier_descriptors))
    is_shareable &= _list_shared_mappings() <= earlier_mappings
    return is_shareable and not any(map(os.path.lexists, temporary_paths))


def _list_shared_mappings() -> set[bytes]:
    """Return the writable memory that a forked child would share."""
    lines = Path("/proc/self/maps").read_bytes().splitlines()
    return {line for line in lines if line.split()[1] in (b"rw-s", b"rwxs")}


def list_descriptors() -> set[int]:
    paths = list(Path("/proc/self/fd").iterdir())  # The listing's own descriptor is closed now.
    return {int(path.name) for path in paths if path.is_symlink()}


def _is_shareable(descriptor: int) -> bool:
    mode, flags = os.fstat(descriptor).st_mode, fcntl.fcntl(descriptor, fcntl.F_GETFL)
    is_file = stat.S_ISREG(mode) or stat.S_ISDIR(mode) or stat.S_ISCHR(mode)
    return is_file and (flags & os.O_ACCMODE == os.O_RDONLY or bool(flags & os.O_APPEND))


def has_threads_that_fork_loses() -> bool:
    """Native threads count too, unless their library stops them for a fork, as OpenBLAS does."""
    if (pid := os.fork()) == 0:
        os._exit(0)
    os.waitpid(pid, 0)
    return len(list(Path("/proc/self/task").iterdir())) > 1


def list_random_generators() -> list[object]:
    """Return those of `random` and NumPy that have a state, and that are not frozen by `gc`."""
    import random  # The runner itself does not need it.

    types: tuple[type, ...] = (random.Random,)
    if numpy_random := sys.modules.get("numpy.random"):
        types += (numpy_random.RandomState, numpy_random.Generator)
    # `isinstance` would evaluate the `__class__` of lazy proxies.
    generators = (item for item in gc.get_objects() if issubclass(type(item), types))
    return [item for item in generators if not isinstance(item, random.SystemRandom)]


def read_file_offsets() -> dict[int, int]:
    """Return the offset of each seekable descriptor, which a forked child would share."""
    offsets = {}
    for descriptor in list_descriptors():
        with contextlib.suppress(OSError):
            offsets[descriptor] = os.lseek(descriptor, 0, os.SEEK_CUR)
    return offsets


def restore_file_offsets(offsets: dict[int, int]) -> None:
    for descriptor, offset in offsets.items():
        with contextlib.suppress(OSError):  # A collection can have closed the file.
            os.lseek(descriptor, offset, os.SEEK_SET)
