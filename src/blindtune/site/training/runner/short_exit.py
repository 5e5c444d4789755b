"""Ends a successful training without unloading the libraries that the runner has preloaded.

The interpreter exits as usual: it joins threads, runs exit handlers, and clears the modules in
reverse order of their import. The process ends where only the runner's modules remain, unless the
rest of the exit could still write something. See journal/decisions/trainer-call-overhead.md.
"""

from __future__ import annotations

import fcntl
import gc
import inspect
import os
import sys
from collections.abc import Callable
from pathlib import Path
from types import GeneratorType, ModuleType

from .sharing import list_descriptors

_MODULE_NAME = "blindtune_exit_hook"
_TYPES_THAT_ONLY_FREE_MEMORY = {"StorageWeakRef"}  # PyTorch caches one per batch from a worker.


def install_hook() -> Callable[[], None]:
    """Call this before the trainer's import, and the returned function after its success."""
    success_flags: list[bool] = []
    module = sys.modules[_MODULE_NAME] = ModuleType(_MODULE_NAME)
    vars(module)["hook"] = _ExitHook(success_flags)
    # An unreferenced module would be collected before the trainer's modules are cleared.
    vars(sys)[f"_{_MODULE_NAME}"] = module
    # If a replaced stream cannot be flushed, only the full exit reports that in its exit code.
    streams = (sys.stdout, sys.stderr)
    return lambda: success_flags.append((sys.stdout, sys.stderr) == streams)


class _ExitHook:
    """Its finalizer runs after those of the training's modules, and before the runner's."""

    def __init__(self, success_flags: list[bool]) -> None:
        self._success_flags = success_flags
        self._preloaded_libraries = _list_native_libraries()
        self._output_statuses = (os.fstat(1), Path(os.devnull).stat())

    def __del__(self) -> None:
        if self._may_have_pending_finalizers():
            gc.unfreeze()  # A cycle of a preloaded library would keep the training's objects alive.
            gc.collect()
        elif (
            any(self._success_flags)
            # A library that the training has loaded can have C exit handlers.
            and _list_native_libraries() <= self._preloaded_libraries
            and not any(map(self._may_have_buffered_data, list_descriptors()))
        ):
            os._exit(0)

    def _may_have_buffered_data(self, descriptor: int) -> bool:
        status = os.fstat(descriptor)
        is_output = any(os.path.samestat(status, other) for other in self._output_statuses)
        access_mode = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE
        is_deleted = status.st_nlink == 0  # For example, the shared memory of `multiprocessing`.
        return access_mode != os.O_RDONLY and not is_output and not is_deleted

    def _may_have_pending_finalizers(self) -> bool:
        """Inspect the training's remaining objects. The runner's are frozen, and not listed."""
        objects = gc.get_objects()
        # The list is incomplete if the trainer has called `gc.freeze`.
        is_complete = any(item is self._success_flags for item in objects)
        types = set(map(type, objects)) - {_ExitHook}
        names = {item.__name__ for item in types if hasattr(item, "__del__")}
        generators = (item for item in objects if type(item) is GeneratorType)
        if inspect.GEN_SUSPENDED not in map(inspect.getgeneratorstate, generators):
            names.discard("generator")  # Closing one that has not started runs no code.
        return not is_complete or not names <= _TYPES_THAT_ONLY_FREE_MEMORY


def _list_native_libraries() -> set[bytes]:
    rows = (line.split(maxsplit=5) for line in Path("/proc/self/maps").read_bytes().splitlines())
    return {row[5] for row in rows if b"x" in row[1] and row[5:]}
