"""Compresses a plan's bitmaps in messages and log records. Digests cover the uncompressed bytes.

The bits are deflated column by column, because a site or group is in most of a plan's cohorts or in
few. A site in a whole group is no split member, so that bit is omitted.
journal/decisions/plan-compression.md has the measurements.
"""

import zlib
from typing import Annotated

import msgspec
import numpy as np

from blindtune.crypto.fixed_point import MAX_SITE_COUNT
from blindtune.protocol.array_format import EncodedBytes
from blindtune.protocol.bitmaps import decode_bitmaps, encode_bitmap
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.schema.arrays import BoolArray, IntArray

_MAX_BIT_COUNT = 2**26


class _CompressedBitmaps(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    """`group_indices` has each column's group as uint16, or is empty if no bit is omitted."""

    row_count: Annotated[int, msgspec.Meta(ge=1)]
    column_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_SITE_COUNT)]
    group_indices: bytes
    deflated: bytes


def compress_cohorts(groups: BoolArray) -> EncodedBytes:
    """Return `Plan.cohorts` for masks of shape (evaluations, groups)."""
    return _compress_bits(groups, groups.T.ravel(), b"")


def compress_split_members(
    members: BoolArray, groups: BoolArray, group_indices: IntArray
) -> EncodedBytes:
    """Return `Plan.split_members`. It decodes only together with the cohorts of `groups`."""
    bits = members.T.ravel().take(_find_stored_bits(groups, group_indices))
    return _compress_bits(members, bits, group_indices.astype("<u2").tobytes())


def _find_stored_bits(groups: BoolArray, group_indices: IntArray) -> IntArray:
    return np.flatnonzero(np.ascontiguousarray(~groups.T)[group_indices])


def _compress_bits(masks: BoolArray, bits: BoolArray, group_indices: bytes) -> EncodedBytes:
    compressor = zlib.compressobj(strategy=zlib.Z_RLE)
    deflated = compressor.compress(encode_bitmap(bits)) + compressor.flush()
    result = EncodedBytes(encode_bitmap(masks))
    if len(deflated) + len(group_indices) < len(result):
        result.encoded = _CompressedBitmaps(len(masks), masks.shape[1], group_indices, deflated)
    return result


def decompress_bitmaps(encoded: object, cohorts: bytes) -> EncodedBytes:
    """Invert either function above, given the plan's `cohorts`. Raises ValueError."""
    stored = msgspec.convert(encoded, _CompressedBitmaps)
    if (bit_count := stored.column_count * stored.row_count) > _MAX_BIT_COUNT:
        raise ValueError(f"compressed bitmaps have {bit_count} bits, above {_MAX_BIT_COUNT}")
    try:
        data = zlib.decompressobj().decompress(stored.deflated, bit_count // 8 + 2)
        if stored.group_indices:
            indices = np.frombuffer(stored.group_indices, "<u2").reshape(stored.column_count)
            groups = decode_bitmaps(cohorts, stored.row_count, int(indices.max()) + 1)
            positions = _find_stored_bits(groups, indices.astype(np.int64))
            bits: BoolArray = np.zeros(bit_count, np.bool_)
            bits[positions] = decode_bitmaps(data, 1, len(positions))[0]
        else:
            bits = decode_bitmaps(data, 1, bit_count)
    except (zlib.error, RemoteProtocolError) as error:
        raise ValueError(f"compressed bitmaps are damaged: {error}") from error
    result = EncodedBytes(encode_bitmap(bits.reshape(stored.column_count, -1).T.copy()))
    result.encoded = encoded
    return result
