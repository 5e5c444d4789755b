"""Sets of sites or groups as bitmaps: bit i, in little-endian order, is member i."""

import numpy as np

from blindtune.protocol.codec import RemoteProtocolError
from blindtune.schema.arrays import BoolArray, IntArray, UInt8Array


def count_bitmap_bytes(member_count: int) -> int:
    """Return the size of one bitmap."""
    return (member_count + 7) // 8


def pack_rows(masks: BoolArray) -> UInt8Array:
    """Pack the last axis of `masks`."""
    return np.packbits(masks, axis=-1, bitorder="little")


def unpack_rows(bitmaps: UInt8Array, member_count: int) -> BoolArray:
    """Invert `pack_rows`."""
    return np.unpackbits(bitmaps, axis=-1, count=member_count, bitorder="little").view(np.bool_)


def count_members(bitmaps: UInt8Array) -> IntArray:
    """Return the number of members of each packed row. A sum of 16-bit integers is the fastest."""
    return np.asarray(np.bitwise_count(bitmaps).sum(axis=-1, dtype=np.uint16), np.int64)


def select_rows_with_member(bitmaps: UInt8Array, member_index: int) -> BoolArray:
    """Return, for each packed row, whether it contains `member_index`."""
    return (bitmaps[:, member_index // 8] & (1 << member_index % 8)).astype(np.bool_)


def encode_bitmap(masks: BoolArray) -> bytes:
    """Return one mask, or each row of a matrix of masks, as bytes."""
    return pack_rows(masks).tobytes()


def decode_bitmaps(data: bytes, row_count: int, member_count: int) -> BoolArray:
    """Decode received bitmaps into shape (row_count, member_count)."""
    return unpack_rows(split_rows(data, row_count, count_bitmap_bytes(member_count)), member_count)


def decode_bitmap(data: bytes, member_count: int) -> BoolArray:
    """Decode one received bitmap."""
    return decode_bitmaps(data, 1, member_count).reshape(member_count)


def split_rows(data: bytes | memoryview, row_count: int, row_size: int) -> UInt8Array:
    """View a received field as a matrix of bytes, after checking its size."""
    if len(data) != row_count * row_size:
        raise RemoteProtocolError(
            f"a field has {len(data)} bytes, expected {row_count} rows of {row_size} bytes"
        )
    return np.frombuffer(data, np.uint8).reshape(row_count, row_size)
