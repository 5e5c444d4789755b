"""Reading of user-written files, and atomic writes."""

import os
import re
import reprlib
import sys
import tempfile
import tomllib
from collections.abc import Mapping
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from blindtune.schema.errors import InputError
from blindtune.schema.spelling import normalize_spelling

MAX_FILE_BYTES = 4 * 2**20

T = TypeVar("T")

_ERROR_LOCATION = re.compile(r" - at `\$((?:\.\w+|\[\d+\]|\[\.\.\.\])*)`$")
_CREDENTIALS = re.compile(r"(?i)(\b|_)proxy\b|://.{0,500}@|^\W*(url|secret)|secret\w*\W*=|whsec_")
_TOML_POSITION = re.compile(r"\(at line (\d+), column (\d+)\)$")
_LOCATION_STEP = re.compile(r"\.(\w+)|\[(\d+)\]|\[\.\.\.\]")


def read_file_bytes(path: Path, max_bytes: int = MAX_FILE_BYTES) -> bytes:
    """Return the content of `path`. Raise InputError if it is unreadable or over `max_bytes`."""
    try:
        with path.open("rb") as file:
            content = file.read(max_bytes + 1)
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    if len(content) > max_bytes:
        raise InputError(f"{path}: the file exceeds the limit of {max_bytes} bytes")
    return content


def read_text_file(path: Path) -> str:
    """Return the text of a UTF-8 file, without its byte-order mark."""
    try:
        text = read_file_bytes(path).decode("utf-8-sig")
    except UnicodeDecodeError as error:
        raise InputError(
            f"{path}: byte {error.start} is not valid UTF-8; save the file as UTF-8"
        ) from error
    if "\0" in text:
        raise InputError(f"{path}: the file contains NUL bytes; save the file as UTF-8")
    return text


def read_toml_file(path: Path) -> dict[str, Any]:
    """Return the top-level table of a TOML file."""
    text = read_text_file(path)
    try:
        return tomllib.loads(text)
    except ValueError as error:
        raise InputError(f"{path}: invalid TOML: {error}{_quote_line(text, error)}") from error
    except RecursionError as error:
        raise InputError(f"{path}: invalid TOML: values are nested too deeply") from error


def _quote_line(text: str, error: ValueError) -> str:
    """Return the text around a TOML error, with invisible characters escaped."""
    if (position := _TOML_POSITION.search(str(error))) is None:
        return ""
    line, column = re.split(r"\r?\n", text)[int(position[1]) - 1], int(position[2])
    if _CREDENTIALS.search(line):
        return "; put a value with a backslash or a double quote in single quotes"
    return f": {line[max(column - 40, 0) : column + 40]!r}"


def load_toml_file(path: Path, struct_type: type[T]) -> T:
    """Parse a TOML file into `struct_type`. Errors name the file, the key and the value."""
    return convert_mapping(read_toml_file(path), struct_type, str(path))


def convert_mapping(mapping: Mapping[str, Any], struct_type: type[T], source: str) -> T:
    """Convert `mapping` to `struct_type`. Errors name `source`, the key and the value."""
    try:
        mapping = normalize_spelling(mapping, struct_type)
    except InputError as error:
        raise InputError(f"{source}: {error}") from error
    try:
        return msgspec.convert(mapping, struct_type)
    except msgspec.ValidationError as error:
        raise InputError(f"{source}: {_describe_validation_error(mapping, str(error))}") from error


def _describe_validation_error(mapping: Mapping[str, Any], message: str) -> str:
    """Rewrite a msgspec error, which gives a location but no value, as `key = value: reason`."""
    location = _ERROR_LOCATION.search(message)
    if location is None:
        return message
    reason, key = message[: location.start()], location[1].lstrip(".")
    value: Any = mapping
    for field_name, index in _LOCATION_STEP.findall(location[1]):
        if not field_name and not index:
            # msgspec prints a dictionary key as `[...]`, so report the whole dictionary.
            return f"{key} in {_format_value(key, value)}: {reason}"
        try:
            value = value[field_name or int(index)]
        except (LookupError, TypeError):  # The message ends with user text that looks like a path.
            return message
    if isinstance(value, Mapping):
        return f"{key}: {reason}"
    return f"{key} = {_format_value(key, value)}: {reason}"


def _format_value(key: str, value: object) -> str:
    return "(not shown)" if _CREDENTIALS.search(f"{key} {value!r}") else reprlib.repr(value)


def format_json(value: object) -> bytes:
    """Return indented JSON with a final newline."""
    return msgspec.json.format(msgspec.json.encode(value)) + b"\n"


def write_file_atomically(path: Path, data: bytes, mode: int = 0o600) -> None:
    """Replace `path` durably: after a crash it holds either its previous content or `data`."""
    descriptor, temporary_name = tempfile.mkstemp(dir=path.parent, prefix=".", suffix=".tmp")
    temporary_path = Path(temporary_name)
    try:
        with os.fdopen(descriptor, "wb") as file:
            temporary_path.chmod(mode)
            file.write(data)
            file.flush()
            os.fsync(descriptor)
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
    sync_path(path.parent)


def create_private_directory(path: Path) -> None:
    """Durably create `path` and its missing parents."""
    missing_paths = [item for item in (path, *path.parents) if not item.exists()]
    path.mkdir(mode=0o700, parents=True, exist_ok=True)
    for missing_path in missing_paths:
        sync_path(missing_path.parent)


def sync_path(path: Path | str) -> None:
    """Flush a file's content, or a directory's entries, to disk."""
    if sys.platform == "win32":  # It cannot open a directory, or flush a read-only descriptor.
        return
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
