"""A `checksum` field that covers the bytes of a JSON or MessagePack file."""

import zlib
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import msgspec

from blindtune.schema.errors import InputError
from blindtune.schema.files import write_file_atomically

T = TypeVar("T")

# Of the study table and the models.
FORMAT_VERSION = 5
_PLACEHOLDER = "00000000"


class DamagedFileError(InputError):
    """A file does not decode, or does not match its checksum."""


class VersionHeader(msgspec.Struct):
    format_version: int = 3


class ChecksumHeader(msgspec.Struct):
    """`checksum` is the CRC-32 of the file with `_PLACEHOLDER` as that value. Format 3 has none."""

    checksum: str | None = None

    def matches_content(self, encoded: bytes) -> bool:
        if self.checksum is None:
            return True
        original = _replace_last(encoded, self.checksum or _PLACEHOLDER, _PLACEHOLDER)
        return _compute_checksum(original) == self.checksum


def encode_with_checksum(
    value: msgspec.Struct, encode: Callable[[object], bytes], **header_fields: object
) -> bytes:
    encoded = encode(header_fields | msgspec.structs.asdict(value) | {"checksum": _PLACEHOLDER})
    return _replace_last(encoded, _PLACEHOLDER, _compute_checksum(encoded))


def decode_intact_json(encoded: bytes, struct_type: type[T]) -> T | None:
    """Return None if `encoded` does not decode, or has a wrong `checksum`."""
    try:
        is_intact = msgspec.json.decode(encoded, type=ChecksumHeader).matches_content(encoded)
        return msgspec.json.decode(encoded, type=struct_type) if is_intact else None
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None


def write_json_file(path: Path, value: msgspec.Struct) -> None:
    encoded = encode_with_checksum(value, msgspec.json.encode, format_version=FORMAT_VERSION)
    write_file_atomically(path, encoded)


def read_json_file(path: Path, struct_type: type[T]) -> T:
    """Raises OSError, DamagedFileError, or InputError for the file of a later release."""
    header = decode_intact_json(encoded := path.read_bytes(), VersionHeader)
    if header and (version := header.format_version) > FORMAT_VERSION:
        raise InputError(f"{path} has format_version = {version}, above {FORMAT_VERSION}; upgrade")
    if (value := decode_intact_json(encoded, struct_type)) is None:
        raise DamagedFileError(f"{path} is damaged")
    return value


def _compute_checksum(encoded: bytes) -> str:
    return f"{zlib.crc32(encoded):08x}"


def _replace_last(encoded: bytes, old: str, new: str) -> bytes:
    return new.encode().join(encoded.rsplit(old.encode(), 1))
