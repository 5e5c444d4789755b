"""Extracts the last Python traceback from a trainer's output, without any text of its data.

Records can appear anywhere in the output, also in the form of a frame: as the location of a
`SyntaxError`, in an exception's message, or printed by another thread. So a frame is kept only as
far as a Python source file on this machine has its text. A file that a trainer executes can itself
belong to a record, with its path and its content, so `code_paths` limits those files further.
"""

import builtins
import contextlib
import itertools
import os
import re
from collections.abc import Collection
from pathlib import Path

from blindtune.site.training.runner.code_references import has_python_interpreter

_MAX_SOURCE_BYTES = 2**22
_RUNNER_DIRECTORY = "/blindtune/site/training/runner/"
_HEADING = "Traceback (most recent call last):"
_FRAME = re.compile(r'  File "(.*)", line ([1-9]\d{0,8}), in (\S+)')
_ANONYMOUS_SCOPES = ("<module>", "<lambda>", "<listcomp>", "<dictcomp>", "<setcomp>", "<genexpr>")
_EXCEPTION = re.compile(r"((?:[^\W\d]\w*\.|<locals>\.)*[^\W\d]\w*)(: .*|)")
_LIBRARY_EXCEPTION = re.compile(r"[\w.]+\.(error|\w*Error|\w*Exception)")
_UNKNOWN_TYPE = "an exception of unconfirmed type"


def extract_traceback(
    output: str, code_paths: Collection[str] | None = None
) -> tuple[list[str], str]:
    """Return the frames followed by the exception's type, and the text that follows that type.

    With `code_paths`, it reads only those files and installed libraries.
    """
    allowed_paths = None if code_paths is None else set(map(os.path.realpath, code_paths))
    earlier_output, heading, traceback = output.rpartition(_HEADING)
    # A launcher can start each line alike, as torch.distributed does with the rank.
    traceback = traceback.replace("\n" + earlier_output.rpartition("\n")[2], "\n")
    lines, has_frame = [heading], False
    sources: dict[str, str] = {}
    for line, next_line in itertools.pairwise([*traceback.split("\n"), ""] if heading else ()):
        if frame := _FRAME.fullmatch(line):
            has_frame = True
            if (path := _resolve_path(frame[1], allowed_paths)) not in sources:
                sources[path] = _read_python_source(path)
            lines += _confirm_frame(frame, path, next_line, sources[path])
        elif has_frame and (exception := _EXCEPTION.fullmatch(line)):
            source = "\n".join(sources.values())
            if _is_exception_type(exception[1], source):
                paths = [path for path in sources if sources[path]]
                name = _drop_unconfirmed_module(exception[1], "\n".join([source, *paths]))
                return [*lines, name], exception[2]
            return [*lines, _UNKNOWN_TYPE], f": {line}"
    return lines if has_frame else [], ""


def _resolve_path(name: str, allowed_paths: set[str] | None) -> str:
    """Return "" for a file that is not allowed. A link's own path can name a record."""
    if allowed_paths is None:
        return name
    with contextlib.suppress(OSError, ValueError):
        path = os.path.realpath(name)
        if Path(name).is_absolute() and (path in allowed_paths or _is_library(Path(path))):
            return path
    return ""


def _is_library(path: Path) -> bool:
    return any(
        directory.name in ("site-packages", "dist-packages") or (directory / "os.py").is_file()
        for directory in path.parents
    )


def _read_python_source(name: str) -> str:
    """Return "" for any other file. Templates and data that is evaluated have frames too."""
    with contextlib.suppress(OSError, ValueError):
        if (path := Path(name)).is_absolute() and path.is_file() and _RUNNER_DIRECTORY not in name:
            with path.open("rb") as file:
                content = file.read(_MAX_SOURCE_BYTES)
            if path.suffix == ".py" or has_python_interpreter(content):
                return b"\n".join(content.splitlines()).decode("utf-8-sig", errors="replace")
    return ""


def _confirm_frame(frame: re.Match[str], path: str, next_line: str, source: str) -> list[str]:
    """Return the frame's location and source line, as far as `source` has them."""
    source_lines, index, scope = source.split("\n"), int(frame[2]) - 1, frame[3]
    is_defined = scope in _ANONYMOUS_SCOPES or re.search(
        rf"\b(def|class)\s+{re.escape(scope)}\b", source
    )
    if not source or index >= len(source_lines) or not is_defined:
        return []
    statement = source_lines[index].strip()
    location = f'  File "{path}", line {frame[2]}, in {scope}'
    return [location, *[f"    {statement}"] * (bool(statement) and statement == next_line.strip())]


def _drop_unconfirmed_module(name: str, text: str) -> str:
    """A printed file name, such as `ID.nii.error`, has the form of a qualified name too."""
    module_name, _, class_name = name.rpartition(".")
    words = re.findall(r"\w+", module_name.replace("<locals>", ""))
    return name if all(re.search(rf"\b{word}\b", text) for word in words) else class_name


def _is_exception_type(name: str, source: str) -> bool:
    if isinstance(value := getattr(builtins, name, None), type):
        return issubclass(value, BaseException)
    class_name = name.rpartition(".")[2]
    is_in_source = re.search(rf"(?m)^\s*(class\s+|raise\s+[\w.]*?\b){class_name}\b", source)
    return bool(is_in_source or _LIBRARY_EXCEPTION.fullmatch(name))
