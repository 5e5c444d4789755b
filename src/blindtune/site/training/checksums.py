"""A `checksum` field that covers the bytes of a JSON or MessagePack file."""

import zlib
from collections.abc import Callable
from typing import TypeVar

import msgspec

T = TypeVar("T")

_PLACEHOLDER = "00000000"


class ChecksumHeader(msgspec.Struct):
    """`checksum` is the CRC-32 of the file with `_PLACEHOLDER` as that value. Format 3 has none."""

    checksum: str | None = None

    def matches_content(self, encoded: bytes) -> bool:
        if self.checksum is None:
            return True
        original = _replace_last(encoded, self.checksum or _PLACEHOLDER, _PLACEHOLDER)
        return _compute_checksum(original) == self.checksum


def encode_with_checksum(value: msgspec.Struct, encode: Callable[[object], bytes]) -> bytes:
    encoded = encode(msgspec.structs.asdict(value) | {"checksum": _PLACEHOLDER})
    return _replace_last(encoded, _PLACEHOLDER, _compute_checksum(encoded))


def decode_intact_json(encoded: bytes, struct_type: type[T]) -> T | None:
    """Return None if `encoded` does not decode, or has a wrong `checksum`."""
    try:
        is_intact = msgspec.json.decode(encoded, type=ChecksumHeader).matches_content(encoded)
        return msgspec.json.decode(encoded, type=struct_type) if is_intact else None
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None


def _compute_checksum(encoded: bytes) -> str:
    return f"{zlib.crc32(encoded):08x}"


def _replace_last(encoded: bytes, old: str, new: str) -> bytes:
    return new.encode().join(encoded.rsplit(old.encode(), 1))
