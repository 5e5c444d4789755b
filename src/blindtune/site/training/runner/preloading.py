"""Lists a trainer's numeric libraries, which the runner imports so that trainings start quickly.

The trainer's own modules are imported after the fork, in every training. Their threads, open files,
random generators and CUDA state are therefore those of a new process. See
journal/decisions/trainer-processes.md and trainer-call-overhead.md.
"""

from __future__ import annotations

import contextlib
import functools
import importlib.machinery
import operator
import os
import sys
from collections.abc import Iterator
from pathlib import Path
from types import ModuleType
from typing import Any

from . import sharing

# Importing these leaves no state that a fork breaks, except what `reseed_libraries` resets.
FORK_SAFE_LIBRARIES = ("numpy", "scipy", "pandas", "sklearn", "torch", "torchvision")
# These import whichever of dozens of optional packages a site has installed, so each runner tests
# their import first. Each is listed with the variable that its import sets.
FRAMEWORKS = {
    "lightning": "PYTORCH_NVML_BASED_CUDA_CHECK",
    "lightning_fabric": "PYTORCH_NVML_BASED_CUDA_CHECK",
    "pytorch_lightning": "PYTORCH_NVML_BASED_CUDA_CHECK",
    "monai": "CUBLAS_WORKSPACE_CONFIG",
    "torchmetrics": "",
}
_LIBRARIES = (*FORK_SAFE_LIBRARIES, *FRAMEWORKS)
_VARIABLES_SET_BY_LIBRARIES = (
    "KMP_DUPLICATE_LIB_OK",
    "KMP_INIT_AT_FORK",
    "TORCHINDUCTOR_CACHE_DIR",
    # OpenCV, which MONAI imports if it is installed, sets these for child processes and for Qt.
    "LD_LIBRARY_PATH",
    "QT_QPA_FONTDIR",
    "QT_QPA_PLATFORM_PLUGIN_PATH",
    *FRAMEWORKS.values(),  # PyTorch reads them at the first use of CUDA, and not at its import.
)
# Module and attribute, for each generator that a library seeds from entropy at import.
_GENERATORS = (
    ("numpy.random", "mtrand._rand"),
    ("torch", "default_generator"),
    ("sympy.core.random", "rng"),  # PyTorch imports SymPy.
    ("sympy.core.random", "_assumptions_rng"),
    ("tempfile", "_name_sequence.rng"),
    ("monai.transforms.transform", "Randomizable.R"),
)


@contextlib.contextmanager
def import_trainer(module_name: str, request: dict[str, Any]) -> Iterator[ModuleType]:
    """Yield the trainer in the child, and list the modules that the runner may import for it."""
    if "module_list_file" not in request:
        yield importlib.import_module(module_name)
        return
    earlier_names, configuration = set(sys.modules), get_import_configuration()
    framework_inputs = {name: _get_framework_inputs(name) for name in FRAMEWORKS}
    configurations_by_library: dict[str, object] = {}
    configured_frameworks: list[str] = []

    def record_library_import(event: str, arguments: tuple[Any, ...]) -> None:
        library = arguments[0].partition(".")[0] if event == "import" else ""
        if library in _LIBRARIES and library not in configurations_by_library:
            configurations_by_library[library] = get_import_configuration()
            is_new = library in FRAMEWORKS and library not in earlier_names
            if is_new and _get_framework_inputs(library) != framework_inputs[library]:
                configured_frameworks.append(library)

    def list_new_modules() -> list[str]:
        # A trainer that sets OMP_NUM_THREADS, for example, must do so before a library's import.
        observed = (get_import_configuration(), *configurations_by_library.values())
        if any(item != configuration for item in observed):
            return []
        allowed = FORK_SAFE_LIBRARIES if configured_frameworks else _LIBRARIES
        new_names = sorted(set(sys.modules) - earlier_names)
        return [name for name in new_names if name.partition(".")[0] in allowed]

    sys.addaudithook(record_library_import)
    run_import = functools.partial(importlib.import_module, module_name)
    may_preload = request["preload"] and sharing.run_and_check_sharing(run_import)
    module = run_import()
    # A fork would wait forever for the threads of OpenMP, once the import has started them.
    may_preload = may_preload and not sharing.has_threads_that_fork_loses()
    names = [module_name] if may_preload else list_new_modules()
    # Before the function's own import of a library, other settings could change the environment.
    libraries = sys.modules.keys() & _LIBRARIES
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


def get_import_configuration() -> tuple[dict[str, str], list[str | None]]:
    """Return the environment, and the file from which each library would be imported."""
    names = os.environ.keys() - _VARIABLES_SET_BY_LIBRARIES
    specs = map(importlib.machinery.PathFinder.find_spec, _LIBRARIES)
    return {name: os.environ[name] for name in names}, [spec.origin for spec in specs if spec]


def _get_framework_inputs(framework: str) -> tuple[str | None, bool]:
    """Return what else its import reads. Lightning adds a log handler unless the root has one."""
    has_handler = "logging" in sys.modules and sys.modules["logging"].getLogger().hasHandlers()
    return os.environ.get(FRAMEWORKS[framework]), has_handler


def list_known_generators() -> list[Any]:
    generators = []
    for module_name, attribute in _GENERATORS:
        with contextlib.suppress(KeyError, AttributeError):  # Not imported, or another version.
            generators.append(operator.attrgetter(attribute)(sys.modules[module_name]))
    return generators


def reseed_libraries() -> None:
    """Give the child its own random streams. The `random` module does so by itself."""
    for generator in list_known_generators():
        generator.seed()
