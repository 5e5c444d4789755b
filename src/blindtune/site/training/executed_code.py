"""Compares the Python files that a training has executed with those of its trainer's version."""

import os
import tempfile
from collections.abc import Iterable, Mapping
from pathlib import Path

from blindtune.site.training.runner.code_locations import is_installed
from blindtune.site.training.runner.startup.sitecustomize import NO_DIGEST


def read_code_log(path: Path) -> tuple[list[tuple[str, str]], set[Path]]:
    """Return each executed file's path and digest, and the opened files with watched names."""
    records, length = set(map(os.fsdecode, path.read_bytes().split(b"\0")[:-1])), len(NO_DIGEST)
    pairs = sorted((record[length:], record[:length]) for record in records)
    opened_paths = {Path(name).resolve() for name, digest in pairs if digest == NO_DIGEST}
    return [(name, digest) for name, digest in pairs if digest != NO_DIGEST], opened_paths


def find_changed_files(log: list[tuple[str, str]], digests: Mapping[str, str]) -> list[Path]:
    """Return the files of `digests` that ran with another content."""
    expected = {Path(path).resolve(): digest for path, digest in digests.items()}
    return [
        Path(path) for path, digest in log if expected.get(Path(path).resolve(), digest) != digest
    ]


def find_unlisted_files(
    log: list[tuple[str, str]],
    listed_paths: Iterable[str],
    code_directories: list[Path],
    data_directory: Path,
    environment: Mapping[str, str],
) -> list[Path]:
    """Return the files that are neither in `listed_paths`, nor installed, nor generated.

    Libraries generate and download code, as `torch.compile` and `torch.hub` do.
    """
    listed = {Path(path).resolve() for path in listed_paths}
    if not (paths := {Path(path).resolve() for path, _ in log} - listed):
        return []
    own_directories = [directory.resolve() for directory in code_directories]
    names = [name for name in environment if "CACHE" in name or name.endswith(("_HOME", "TMPDIR"))]
    caches = [tempfile.gettempdir(), *filter(None, map(environment.get, names))]
    is_cache = {Path("/"): False, data_directory.resolve(): True}
    is_cache |= {(code_directories[0] / name).resolve(): True for name in caches}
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
    )
