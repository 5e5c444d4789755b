"""Finds the Python interpreter that a command runs, whose import path has the trainer's modules."""

from __future__ import annotations

import contextlib
import os
import re
import shutil
from collections.abc import Iterable
from pathlib import Path

from .code_references import remove_comments

_INTERPRETER_NAME = re.compile(r"python[\d.]*")
_CONDA_ENVIRONMENT = re.compile(
    r"(\S*(?:conda|mamba)) +(?:activate +|run\b.*? (?:-n|--name|-p|--prefix)[ =])[\"']?([^\s\"';]+)"
)
_PROJECT_ENVIRONMENT = re.compile(r"\b(?:uv|poetry|pdm|pipenv) +run\b")


def list_environment_interpreters(texts: Iterable[bytes]) -> list[Path]:
    """Return the possible interpreters of the environments that commands or scripts select."""
    prefixes = []
    for text in map(remove_comments, texts):
        for program, name in _CONDA_ENVIRONMENT.findall(text):
            prefixes += _list_conda_prefixes(program, os.path.expandvars(name))
        prefixes += [Path(".venv")] * bool(_PROJECT_ENVIRONMENT.search(text))
    return list(filter(os.path.isfile, (path.absolute() / "bin/python" for path in prefixes)))


def _list_conda_prefixes(program: str, name: str) -> list[Path]:
    if "/" in name:
        return [Path(os.path.expanduser(name))]  # noqa: PTH111
    user_directory = Path(os.path.expanduser("~/.conda"))  # noqa: PTH111
    programs = filter(None, [shutil.which(program), os.getenv("CONDA_EXE")])
    roots: list[str | Path] = [
        *filter(None, [os.getenv("MAMBA_ROOT_PREFIX")]),
        *(Path(path).resolve().parent.parent for path in programs),
    ]
    directories = [*filter(None, os.getenv("CONDA_ENVS_PATH", "").split(os.pathsep))]
    directories += [f"{root}/envs" for root in (*roots, user_directory)]
    prefixes = (
        list(map(Path, roots)) if name == "base" else [Path(path, name) for path in directories]
    )
    with contextlib.suppress(OSError, ValueError):
        lines = (user_directory / "environments.txt").read_text().splitlines()
        prefixes += [path for path in map(Path, lines) if path.name == name]
    return prefixes


def list_assigned_directories(command: Iterable[str]) -> list[Path]:
    """Return the directories of `env PATH=...`."""
    values = (word[len("PATH=") :] for word in command if word.startswith("PATH="))
    return [Path(name) for value in values for name in value.split(os.pathsep)]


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
