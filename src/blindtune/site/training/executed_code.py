"""Compares the Python files that a training has executed with those of its trainer's version."""

import os
import tempfile
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import NamedTuple

from blindtune.site.training.runner.code_locations import is_installed
from blindtune.site.training.runner.code_references import is_console_script
from blindtune.site.training.runner.startup.sitecustomize import (
    CACHE_DIGEST,
    NO_DIGEST,
    WRITTEN_DIGEST,
)


class CodeLog(NamedTuple):
    """What the processes of one training have logged.

    Attributes:
        executed_files: The path and the digest of each.
        opened_paths: The opened files with watched names.
        cache_directories: Those in which libraries generate or download code.
        written_paths: The Python files that they have overwritten.
    """

    executed_files: list[tuple[str, str]]
    opened_paths: set[Path]
    cache_directories: set[Path]
    written_paths: set[Path]


def read_code_log(path: Path) -> CodeLog:
    records, length = set(map(os.fsdecode, path.read_bytes().split(b"\0")[:-1])), len(NO_DIGEST)
    pairs = sorted((record[length:], record[:length]) for record in records)
    return CodeLog(
        [
            (name, digest)
            for name, digest in pairs
            if digest not in (NO_DIGEST, CACHE_DIGEST, WRITTEN_DIGEST)
        ],
        {Path(name).resolve() for name, digest in pairs if digest == NO_DIGEST},
        {Path(os.path.realpath(name)) for name, digest in pairs if digest == CACHE_DIGEST},
        {Path(os.path.realpath(name)) for name, digest in pairs if digest == WRITTEN_DIGEST},
    )


def find_changed_files(log: list[tuple[str, str]], digests: Mapping[str, str]) -> list[Path]:
    """Return the files of `digests` that ran with another content."""
    expected = {Path(path).resolve(): digest for path, digest in digests.items()}
    return [
        Path(path) for path, digest in log if expected.get(Path(path).resolve(), digest) != digest
    ]


def find_unlisted_files(
    log: CodeLog,
    listed_paths: Iterable[str],
    code_directories: list[Path],
    data_directory: Path,
) -> list[Path]:
    """Return the files that are neither in `listed_paths`, nor installed, nor generated.

    Libraries generate and download code, as `torch.compile` and `torch.hub` do.
    """
    listed = {Path(path).resolve() for path in listed_paths}
    if not (paths := {Path(path).resolve() for path, _ in log.executed_files} - listed):
        return []
    own_directories = [directory.resolve() for directory in code_directories]
    caches = [data_directory, Path(tempfile.gettempdir()), *log.cache_directories]
    is_cache = {directory.resolve(): True for directory in caches} | {Path("/"): False}
    is_cache |= dict.fromkeys([*own_directories, *(path.parent for path in listed)], False)

    def is_generated(path: Path) -> bool:
        root = next(filter(is_cache.__contains__, path.parents))
        names = path.parent.relative_to(root).parts
        return is_cache[root] or any(name.startswith(".") or name == "cache" for name in names)

    return sorted(
        path
        for path in paths
        if path.is_file()  # A container has its own files.
        and not is_generated(path)
        and not is_installed(path, own_directories, None)
        and (path.suffix == ".py" or not is_console_script(path.read_bytes()))
    )
