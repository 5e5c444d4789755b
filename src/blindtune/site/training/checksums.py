"""A `checksum` field that covers the bytes of a JSON or MessagePack file."""

import zlib
from collections.abc import Callable

import msgspec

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


def _compute_checksum(encoded: bytes) -> str:
    return f"{zlib.crc32(encoded):08x}"


def _replace_last(encoded: bytes, old: str, new: str) -> bytes:
    return new.encode().join(encoded.rsplit(old.encode(), 1))
