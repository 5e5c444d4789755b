"""Imports a trainer's numeric libraries in the runner, so that later trainings start quickly.

The trainer's own modules are imported after the fork, in every training. Their threads, open files,
random generators and CUDA state are therefore those of a new process. See
journal/decisions/trainer-processes.md.
"""

from __future__ import annotations

import contextlib
import fcntl
import gc
import importlib.machinery
import operator
import os
import stat
import sys
from collections.abc import Iterator
from pathlib import Path
from types import ModuleType
from typing import Any

# Importing these leaves no state that a fork breaks, except what `reseed_libraries` resets.
FORK_SAFE_LIBRARIES = ("numpy", "scipy", "pandas", "sklearn", "torch", "torchvision")
_VARIABLES_SET_BY_LIBRARIES = (
    "KMP_DUPLICATE_LIB_OK",
    "KMP_INIT_AT_FORK",
    "TORCHINDUCTOR_CACHE_DIR",
    # Lightning and MONAI set these in every training. PyTorch reads them at the first use of CUDA.
    "PYTORCH_NVML_BASED_CUDA_CHECK",
    "CUBLAS_WORKSPACE_CONFIG",
)
# Module and attribute, for each generator that a library seeds from entropy at import.
_SEED_FUNCTIONS = (
    ("numpy.random", "seed"),
    ("torch", "default_generator.seed"),
    ("sympy.core.random", "rng.seed"),  # PyTorch imports SymPy.
    ("sympy.core.random", "_assumptions_rng.seed"),
    ("monai.transforms.transform", "Randomizable.R.seed"),  # With `preload = true`.
)


@contextlib.contextmanager
def import_trainer(module_name: str, request: dict[str, Any]) -> Iterator[ModuleType]:
    """Yield the trainer in the child, and list the modules that the runner may import for it."""
    earlier_names, configuration = set(sys.modules), _get_import_configuration()

    configurations_by_library: dict[str, object] = {}

    def record_library_import(event: str, arguments: tuple[Any, ...]) -> None:
        library = arguments[0].partition(".")[0] if event == "import" else ""
        if library in FORK_SAFE_LIBRARIES and library not in configurations_by_library:
            configurations_by_library[library] = _get_import_configuration()

    def list_new_modules() -> list[str]:
        # A trainer that sets OMP_NUM_THREADS, for example, must do so before a library's import.
        observed = (_get_import_configuration(), *configurations_by_library.values())
        if any(item != configuration for item in observed):
            return []
        new_names = sorted(set(sys.modules) - earlier_names)
        return [name for name in new_names if name.partition(".")[0] in FORK_SAFE_LIBRARIES]

    sys.addaudithook(record_library_import)
    may_preload = request["preload"] and _import_and_check_sharing(module_name)
    module = importlib.import_module(module_name)
    names = [module_name] if may_preload else list_new_modules()
    # Before the function's own import of a library, other settings could change the environment.
    libraries = sys.modules.keys() & FORK_SAFE_LIBRARIES
    try:
        yield module
    finally:
        # An optimizer imports `torch._dynamo`. The modules of `torch.compile` can start processes.
        names += [
            name
            for name in list_new_modules()
            if name.partition(".")[0] in libraries
            and (name == "torch._dynamo" or not name.startswith("torch."))
        ]
        Path(request["module_list_file"]).write_text("\n".join(names))


def _import_and_check_sharing(module_name: str) -> bool:
    """Import a module, and return whether forked trainings can share what that leaves open.

    One training would consume a pipe or a socket, overwrite a writable file, leave a lock in shared
    memory held, and delete a temporary file or directory at its exit.
    """
    if module_name in sys.modules:
        return True
    earlier_descriptors, temporary_paths = list_descriptors(), []
    earlier_mappings = _list_shared_mappings()

    def record_temporary_path(event: str, arguments: tuple[Any, ...]) -> None:
        if event in ("tempfile.mkdtemp", "tempfile.mkstemp"):
            temporary_paths.append(arguments[0])

    sys.addaudithook(record_temporary_path)
    importlib.import_module(module_name)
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


def _get_import_configuration() -> tuple[dict[str, str], list[str | None]]:
    """Return the environment, and the file from which each library would be imported."""
    names = os.environ.keys() - _VARIABLES_SET_BY_LIBRARIES
    specs = map(importlib.machinery.PathFinder.find_spec, FORK_SAFE_LIBRARIES)
    return {name: os.environ[name] for name in names}, [spec.origin for spec in specs if spec]


def import_listed_modules(request: dict[str, Any]) -> None:
    for name in Path(request["module_list_file"]).read_text().split():
        with contextlib.suppress(Exception):  # The next training imports it, and reports the error.
            importlib.import_module(name)
    gc.freeze()  # Collections in a child would otherwise copy every page of the libraries.


def reseed_libraries() -> None:
    """Give the child its own random streams. The `random` module does so by itself."""
    for module_name, attribute in _SEED_FUNCTIONS:
        with contextlib.suppress(KeyError, AttributeError):  # Not imported, or another version.
            operator.attrgetter(attribute)(sys.modules[module_name])()
