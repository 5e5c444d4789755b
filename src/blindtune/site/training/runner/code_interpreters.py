"""Finds the Python interpreter that a command runs, whose import path has the trainer's modules."""

from __future__ import annotations

import os
import re
import shutil
from collections.abc import Iterable
from pathlib import Path

_INTERPRETER_NAME = re.compile(r"python[\d.]*")


def find_interpreter(words: Iterable[str], program: str, directories: list[Path]) -> Path | None:
    """`words` are those of the command, of its shell scripts, and of its scripts' `#!` lines.

    A path precedes a bare name, whose meaning a script can change by activating an environment.
    """
    paths = [Path(os.path.expanduser(os.path.expandvars(word))) for word in words]  # noqa: PTH111
    candidates = [
        directory.joinpath(*path.parts[index:])
        for path in paths
        if path.parent.name == "bin"
        for index in range(max(len(path.parts) - 2, 1))  # The start can be a variable.
        for directory in directories
    ]
    names = [path.name for path in paths if _INTERPRETER_NAME.fullmatch(str(path))]
    candidates += map(Path, filter(None, map(shutil.which, [*names, program])))
    for path in filter(os.path.isfile, candidates):
        environment = path.parent.parent
        if not _INTERPRETER_NAME.fullmatch(path.name):  # Such as `activate` or `torchrun`.
            if not any((environment / name).exists() for name in ("pyvenv.cfg", "conda-meta")):
                continue
            path = path.with_name("python")
        if os.access(path, os.X_OK):
            return path.absolute()
    return None
