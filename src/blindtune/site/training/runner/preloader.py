"""Imports in the runner the modules that a training has listed."""

from __future__ import annotations

import contextlib
import gc
import importlib
import os
import signal
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from . import descendants, sharing
from .preloading import FRAMEWORKS, get_import_configuration, list_known_generators


class Preloader:
    """Imports modules in the runner. After one failed test, it imports no further framework."""

    def __init__(self) -> None:
        self._may_import_frameworks = True

    def import_listed_modules(self, request: dict[str, Any]) -> None:
        names = Path(request["module_list_file"]).read_text().split()
        frameworks = [name for name in names if name.partition(".")[0] in FRAMEWORKS]
        _import_modules(name for name in names if name.partition(".")[0] not in FRAMEWORKS)
        if frameworks and self._may_import_frameworks:
            self._may_import_frameworks = _test_imports_in_fork(frameworks)
            _import_modules(frameworks * self._may_import_frameworks)


def _import_modules(names: Iterable[str]) -> None:
    for name in names:
        with contextlib.suppress(Exception):  # The next training imports it, and reports the error.
            importlib.import_module(name)
    gc.freeze()  # Collections in a child would otherwise copy every page of the libraries.


def _test_imports_in_fork(names: list[str]) -> bool:
    """Run `_import_and_check_state` in a child, so that a failure leaves the runner unchanged."""
    earlier_pids = descendants.list_descendants()
    if (pid := os.fork()) == 0:
        exit_code = 1
        try:
            descendants.request_parent_death_signal()
            import tempfile

            with tempfile.TemporaryDirectory() as tempfile.tempdir:
                exit_code = int(not _import_and_check_state(names))
        finally:
            os._exit(exit_code)
    status = os.waitpid(pid, 0)[1]
    started_pids = descendants.list_descendants() - earlier_pids
    descendants.signal_processes(started_pids, signal.SIGKILL)
    return status == 0 and not started_pids


def _import_and_check_state(names: list[str]) -> bool:
    """Return whether every fork after these imports is as good as a new interpreter.

    An initialized GPU driver shows as descriptors and threads.
    """
    configuration, descriptors = get_import_configuration(), sharing.list_descriptors()
    is_shareable = sharing.run_and_check_sharing(lambda: list(map(importlib.import_module, names)))
    reseeded_ids = set(map(id, list_known_generators()))
    return (
        is_shareable
        and sharing.list_descriptors() == descriptors
        and not sharing.has_threads_that_fork_loses()
        and get_import_configuration() == configuration
        and reseeded_ids.issuperset(map(id, sharing.list_random_generators()))
    )
