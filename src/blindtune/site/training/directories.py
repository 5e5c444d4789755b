"""Operations on the directory trees that trainers write. They block on the disk."""

import contextlib
import fcntl
import hashlib
import os
import shutil
import stat
import time
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec

from blindtune.schema.files import sync_path

DETACHED_PREFIX = "deleted-"
_FICLONE = 0x40049409
_ORDERED_ENTRY_COUNT = 64
# Linux advances file times at least every 10 ms.
_CLOCK_TICK_TIMEOUT_SECONDS = 0.02


def compute_path_key(*values: Any) -> str:
    """Return a file name for `values`, so that no path contains text from a study."""
    return hashlib.sha256(msgspec.json.encode(values)).hexdigest()[:16]


def iterate_tree(path: Path) -> Iterator[Path]:
    """Yield `path` and all entries below it. It reads a directory only after yielding it."""
    yield path
    if _is_directory(path):
        for child in sorted(path.iterdir()):
            yield from iterate_tree(child)


def _is_directory(path: Path) -> bool:
    return not path.is_symlink() and path.is_dir()


def compute_listing_digest(directory: Path) -> str:
    """Hash the relative path of each file and link, and each file's size. Raises OSError."""
    digest, directory = hashlib.sha256(), directory.resolve()
    for path in iterate_tree(directory):
        status, name = path.lstat(), os.fsencode(path.relative_to(directory))
        if stat.S_ISREG(status.st_mode):
            digest.update(b"%s\0%d\0" % (name, status.st_size))
        elif stat.S_ISLNK(status.st_mode):
            digest.update(b"%s\0link\0" % name)
    return digest.hexdigest()


def compute_content_digest(directory: Path) -> str:
    """Hash file contents and link targets, which `compute_listing_digest` omits. Raises OSError."""
    digest = hashlib.sha256()
    for path in iterate_tree(directory.resolve()):
        if stat.S_ISREG(path.lstat().st_mode):
            with path.open("rb") as file:
                digest.update(hashlib.file_digest(file, "sha256").digest())
        elif path.is_symlink():
            digest.update(os.fsencode(path.readlink()) + b"\0")
    return digest.hexdigest()


def compute_tree_size(directory: Path) -> int:
    """Return the bytes of all files and links below `directory`. Raises OSError."""
    statuses = map(Path.lstat, iterate_tree(directory.resolve()))
    return sum(status.st_size for status in statuses if not stat.S_ISDIR(status.st_mode))


def compute_change_key(directory: Path) -> str:
    """Hash the ctimes, which every write or restore changes. Raises OSError."""
    paths = iterate_tree(directory.resolve()) if directory.exists() else ()
    return compute_path_key([path.lstat().st_ctime_ns for path in paths])


def list_modification_times(directory: Path) -> dict[Path, int]:
    """Return the time of each entry below `directory`, in nanoseconds."""
    return {path: path.lstat().st_mtime_ns for path in iterate_tree(directory) if path != directory}


def copy_directory(source: Path, destination: Path) -> None:
    """Copy a tree. Where the file system has reflinks, as XFS and Btrfs do, no data is copied."""
    shutil.copytree(source, destination, symlinks=True, copy_function=_clone_file)
    _order_change_times(destination)


def _order_change_times(directory: Path) -> None:
    """Put the ctimes, which no copy can keep, in the order of the mtimes.

    Trainers resume from `max(paths, key=os.path.getctime)`. A distinct ctime can take a clock tick,
    so only the newest `_ORDERED_ENTRY_COUNT` entries wait for one.
    """
    times = list_modification_times(directory)
    paths = sorted((path for path in times if not path.is_symlink()), key=times.__getitem__)
    previous_ctime = 0
    for index, path in enumerate(paths):
        mode = stat.S_IMODE(path.stat().st_mode)
        path.chmod(mode)
        if index >= len(paths) - _ORDERED_ENTRY_COUNT:
            deadline = time.monotonic() + _CLOCK_TICK_TIMEOUT_SECONDS
            while path.stat().st_ctime_ns <= previous_ctime and time.monotonic() < deadline:
                time.sleep(0.001)
                path.chmod(mode)
        previous_ctime = path.stat().st_ctime_ns


def link_directory(source: Path, destination: Path) -> None:
    """Copy a tree whose files never change, with hard links where the file systems allow them."""
    shutil.copytree(source, destination, symlinks=True, copy_function=_link_file)


def _link_file(source: str, destination: str) -> None:
    try:
        os.link(source, destination)
    except OSError:
        _clone_file(source, destination)


def _clone_file(source: str, destination: str) -> None:
    if not Path(source).is_file():  # A socket or a named pipe.
        return
    try:
        with Path(source).open("rb") as reader, Path(destination).open("wb") as writer:
            fcntl.ioctl(writer, _FICLONE, reader.fileno())
    except OSError:
        shutil.copyfile(source, destination)
    shutil.copystat(source, destination)


def make_links_relative(directory: Path) -> None:
    """Rewrite absolute links into `directory`, so that they also resolve in a copy of it."""
    for path in filter(Path.is_symlink, iterate_tree(directory)):
        for prefix in (directory, directory.resolve()):
            if (target := path.readlink()).is_relative_to(prefix):
                target = directory / target.relative_to(prefix)
                _replace_link(path, os.path.relpath(target, path.parent))


def make_external_links_absolute(directory: Path, original_directory: Path) -> None:
    """Rewrite relative links out of `directory` that resolve from its `original_directory`."""
    for path in filter(Path.is_symlink, iterate_tree(directory)):
        name = Path(os.path.normpath(path.parent.relative_to(directory) / path.readlink()))
        target = os.path.normpath(original_directory.resolve() / name)
        if name.is_relative_to(os.pardir) and os.access(target, os.F_OK):
            _replace_link(path, target)


def _replace_link(path: Path, target: str) -> None:
    """Keep the times of the link and of its directory."""
    statuses = {entry: entry.lstat() for entry in (path, path.parent)}
    _grant_owner_access(path.parent)
    path.unlink()
    path.symlink_to(target)
    for entry, status in statuses.items():
        os.utime(entry, ns=(status.st_atime_ns, status.st_mtime_ns), follow_symlinks=False)


def sync_tree(directory: Path) -> None:
    for path in iterate_tree(directory):
        if not path.is_symlink() and (path.is_file() or path.is_dir()):
            sync_path(path)


def detach_tree(path: Path) -> Path:
    """Free the name `path` at once, and return the path that `delete_tree` has to delete."""
    with contextlib.suppress(OSError):  # If the disk has no space to rename, delete in place.
        return path.rename(path.with_name(DETACHED_PREFIX + uuid.uuid4().hex))
    return path


def delete_tree(path: Path) -> None:
    """Delete as much of a file, link or directory as possible, read-only directories included."""
    with contextlib.suppress(OSError):
        if not _is_directory(path):
            path.unlink()
            return
        _grant_owner_access(path)
        for child in list(path.iterdir()):
            delete_tree(child)
        path.rmdir()


def _grant_owner_access(directory: Path) -> None:
    if (mode := directory.stat().st_mode) & stat.S_IRWXU != stat.S_IRWXU:
        directory.chmod(mode | stat.S_IRWXU)
