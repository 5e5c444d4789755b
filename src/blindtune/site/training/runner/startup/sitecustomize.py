"""Logs each Python file that a process of a training executes, with a digest of its content.

Every interpreter that the training starts imports this module from `PYTHONPATH`. The agent compares
the log with the trainer's version. See journal/decisions/trainer-versions.md.
"""

# ruff: noqa: PTH100, PTH111, PTH113, PTH119, PTH120, PTH123  `pathlib` would slow down every start.

import contextlib
import hashlib
import importlib
import os
import sys
from collections.abc import Callable

LOG_VARIABLE = "BLINDTUNE_CODE_LOG_FILE"
# The names of a previous version's other files, such as its configuration, joined by "/".
WATCHED_NAMES_VARIABLE = "BLINDTUNE_WATCHED_NAMES"
# It stands for the digest of a file that was opened, and not executed.
NO_DIGEST = "-" * 64
# It stands for the digest of a directory in which libraries generate or download code.
CACHE_DIGEST = "+" * 64
# It stands for the digest of a Python file that was truncated or replaced.
WRITTEN_DIGEST = "=" * 64
# It is set if the trainer has a default for `PYTHONPATH`, which applies only while that is empty.
DEFAULT_PATH_VARIABLE = "BLINDTUNE_HAS_DEFAULT_PYTHONPATH"
# It is set if the trainer extends an unset `PYTHONPATH`. An empty entry is the working directory.
EMPTY_ENTRY_VARIABLE = "BLINDTUNE_HAS_EMPTY_PYTHONPATH_ENTRY"
# Others that end in `_HOME` can name the trainer's own code.
_LIBRARY_VARIABLES = {
    *("TEMP", "TMP", "TORCH_EXTENSIONS_DIR"),
    *(f"{name}_HOME" for name in ("CUDA", "FREESURFER", "HF", "KERAS", "SPARK", "TORCH", "TRITON")),
}
_WATCHED_NAMES = set(filter(None, os.getenv(WATCHED_NAMES_VARIABLE, "").split("/")))
_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
_IGNORED_PREFIXES = tuple(os.path.dirname(path) + "/" for path in (os.__file__, _DIRECTORY))

# A forked training inherits those of the modules that its runner has preloaded.
_records: "set[bytes]" = set()
_log_paths: "list[str]" = []
_archive_paths: "set[str]" = set()


def compute_code_digest(content: bytes) -> str:
    """A text's byte order mark, line endings and interpreter path do not count."""
    if b"\0" not in content:
        lines = content[3 * content.startswith(b"\xef\xbb\xbf") :].splitlines()
        content = b"\n".join(lines[content.startswith(b"#!") :]).rstrip(b"\n")
    return hashlib.sha256(content).hexdigest()


def record_execution(
    event: str,
    arguments: "tuple[object, ...]",
    is_finalizing: "Callable[[], bool]" = sys.is_finalizing,
) -> None:
    """The audit hook. A module of an archive is recorded as that archive."""
    if is_finalizing():  # The exit clears modules and builtins before it runs the last finalizers.
        return
    if event == "open" and _WATCHED_NAMES and isinstance(arguments[0], (str, bytes, os.PathLike)):
        with contextlib.suppress(OSError, ValueError):
            if os.path.basename(os.fsdecode(arguments[0])) in _WATCHED_NAMES:
                _add_record(NO_DIGEST, os.path.abspath(os.fsdecode(arguments[0])))
    if event == "os.rename" or (event == "open" and _is_truncating(arguments[2])):
        with contextlib.suppress(OSError, TypeError, ValueError):
            path = os.fsdecode(arguments[event == "os.rename"])  # type: ignore[arg-type]
            if path.endswith(".py") and not _is_installed(path):
                _add_record(WRITTEN_DIGEST, os.path.abspath(path))
    if event != "exec":
        return
    name = getattr(arguments[0], "co_filename", "")
    if not _is_source_file(name) or name.startswith(_IGNORED_PREFIXES) or _is_installed(name):
        return
    with contextlib.suppress(OSError, ValueError):
        path = os.path.abspath(name)
        is_archived = not os.path.exists(path)  # noqa: PTH110
        while not os.path.exists(path):  # noqa: PTH110
            path = os.path.dirname(path)
        if os.path.isfile(path) and path not in _archive_paths:
            with open(path, "rb") as file:
                _add_record(compute_code_digest(file.read()), path)
            _archive_paths.update([path] * is_archived)  # Its other modules need no new digest.
            for directory in _list_cache_directories(path):
                _add_record(CACHE_DIGEST, os.path.abspath(os.path.expanduser(directory)))


def _is_truncating(flags: object) -> bool:
    return isinstance(flags, int) and bool(flags & os.O_TRUNC)


def _list_cache_directories(executed_path: str) -> "list[str]":
    """A launcher or the trainer can have chosen them, and `~/.cache` can contain links."""
    directories = [
        os.getenv(name, "")
        for name in os.environ
        if "CACHE" in name or name.endswith("TMPDIR") or name in _LIBRARY_VARIABLES
    ]
    directories.append(getattr(sys.modules.get("torch.hub"), "_hub_dir", ""))
    if ".cache" in os.path.relpath(executed_path).split("/"):
        directories.append(os.path.dirname(executed_path))
    return list(filter(None, directories))


def _add_record(digest: str, path: str) -> None:
    record = os.fsencode(f"{digest}{path}\0")
    if record not in _records:
        _records.add(record)
        _append_to_log(record)


def _is_source_file(name: str) -> bool:
    """Templates are executed too, so only the main script may lack the suffix."""
    is_main = name == getattr(sys.modules.get("__main__"), "__file__", None)
    return name.endswith(".py") or (is_main and not name.startswith(("<", f"{sys.prefix}/bin/")))


def _is_installed(path: str) -> bool:
    return "/site-packages/" in path or "/dist-packages/" in path


def _append_to_log(content: bytes) -> None:
    for path in _log_paths:
        with open(path, "ab") as file:
            file.write(content)


def start_log(path: str) -> None:
    """Log this process, whose audit hook is installed, and the interpreters that it starts."""
    _log_paths[:] = [path]
    _append_to_log(b"".join(_records))
    os.environ[LOG_VARIABLE] = path
    later_paths = os.getenv("PYTHONPATH")
    if later_paths or not os.getenv(DEFAULT_PATH_VARIABLE):
        os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [_DIRECTORY, later_paths]))
        os.environ["PYTHONPATH"] += os.pathsep * bool(os.getenv(EMPTY_ENTRY_VARIABLE))


def _import_shadowed_module() -> None:
    """Run the `sitecustomize` of the interpreter or of the site, if there is one."""
    sys.path[:] = [path for path in sys.path if path != _DIRECTORY]
    module = sys.modules.pop(__name__)
    try:
        importlib.import_module(__name__)
    except ModuleNotFoundError as error:
        if error.name != __name__:
            raise
    finally:
        sys.modules.setdefault(__name__, module)


if __name__ == "sitecustomize":
    _log_paths.extend(filter(None, [os.getenv(LOG_VARIABLE)]))
    try:
        _import_shadowed_module()  # It is a part of the interpreter, and so is not logged.
    finally:
        if hasattr(sys, "addaudithook"):  # A command's interpreter can be older than 3.8.
            sys.addaudithook(record_execution)
