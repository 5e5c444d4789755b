"""The stored form of one-dimensional NumPy arrays in messages, log records and ledger entries.

An array is a MessagePack extension value. Its code is the index of the stored element type in
`_STORED_TYPES`, plus `_COMPRESSED` if the elements are transposed into byte planes and deflated.
An int64 array starts with its first element (8 bytes), and stores the zigzag-coded differences of
all elements in the narrowest unsigned type. A float64 array is stored as float32 when that loses
nothing. All numbers are little-endian.
"""

import zlib
from collections import deque

import msgspec
import numpy as np

from blindtune.schema.arrays import AnyArray, IntArray, UInt64Array

_STORED_TYPES = [np.dtype(name) for name in ("u1", "<u2", "<u4", "<u8", "<f4", "<f8")]
_COMPRESSED = 64
_MIN_COMPRESSED_BYTES = 256
_FIRST_ELEMENT_SIZE = 8
# Run-length coding needs no window, and the default buffers take longer to clear than to fill.
_WINDOW_BITS, _MEMORY_LEVEL = 9, 6
_MAX_REMEMBERED_BYTES = 2**20
_EMPTY_VALUES = {
    np.uint8: msgspec.msgpack.Ext(0, b""),
    np.int64: msgspec.msgpack.Ext(0, bytes(_FIRST_ELEMENT_SIZE)),
    np.uint64: msgspec.msgpack.Ext(3, b""),
    np.float64: msgspec.msgpack.Ext(4, b""),
}

# A site stores the arrays that it has just received. This spares it encoding them again.
_recently_decoded: deque[tuple[AnyArray, msgspec.msgpack.Ext]] = deque(maxlen=16)


class EncodedBytes(bytes):
    """Bytes that are stored as the MessagePack value `encoded`, unless that is None.

    The decoder leaves such a value empty, for the struct that holds it to decompress.
    """

    encoded: object = None


def encode_zigzag(values: IntArray) -> UInt64Array:
    """Map 0, -1, 1, -2, ... to 0, 1, 2, 3, ..., so that small magnitudes have zero high bytes."""
    return ((values << 1) ^ (values >> 63)).view(np.uint64)


def decode_zigzag(zigzag: UInt64Array) -> IntArray:
    """Invert `encode_zigzag`."""
    return ((zigzag >> 1) ^ -(zigzag & 1)).view(np.int64)


def create_compressor() -> "zlib._Compress":
    """Return a deflate stream for byte planes."""
    return zlib.compressobj(wbits=_WINDOW_BITS, memLevel=_MEMORY_LEVEL, strategy=zlib.Z_RLE)


def encode_value(value: AnyArray | EncodedBytes) -> object:
    """Return the stored form of a value whose type MessagePack lacks."""
    if isinstance(value, EncodedBytes):
        return value.encoded or memoryview(value)
    return encode_array(value)


def decode_bytes(value: object) -> EncodedBytes:
    """Invert `encode_value`, except for the decompression."""
    if isinstance(value, bytes):
        return EncodedBytes(value)
    if not isinstance(value, list):
        raise ValueError("expected bytes, or an array with their compressed form")
    result = EncodedBytes()
    result.encoded = value
    return result


def encode_array(array: AnyArray, may_compress: bool = True) -> msgspec.msgpack.Ext:
    """Encode `array` without loss. Arrays of uint64 hold masked values, which do not compress."""
    if not len(array) and array.dtype.type in _EMPTY_VALUES:
        return _EMPTY_VALUES[array.dtype.type]
    for decoded, value in tuple(_recently_decoded):
        if decoded is array:
            return value
    prefix, is_compressible = b"", may_compress and array.dtype != np.uint64
    if array.dtype == np.int64:
        prefix = array[:1].tobytes()
        differences = np.zeros(len(array), np.int64)
        np.subtract(array[1:], array[:-1], out=differences[1:])
        zigzag = encode_zigzag(differences)
        array = zigzag.astype(np.min_scalar_type(zigzag.max()))
    elif array.dtype == np.float64:
        with np.errstate(over="ignore", invalid="ignore"):
            narrowed = array.astype(np.float32)
        if ((narrowed == array) | np.isnan(array)).all():
            array = narrowed
    code = _STORED_TYPES.index(array.dtype)
    if not is_compressible or array.nbytes < _MIN_COMPRESSED_BYTES:
        return msgspec.msgpack.Ext(code, prefix + array.tobytes())
    planes = np.ascontiguousarray(array).view(np.uint8).reshape(len(array), -1).T
    # Each plane has its own Huffman code. The search for longer matches would gain little.
    compressor = create_compressor()
    blocks = [
        compressor.compress(plane.tobytes()) + compressor.flush(zlib.Z_BLOCK) for plane in planes
    ]
    return msgspec.msgpack.Ext(code + _COMPRESSED, b"".join([prefix, *blocks, compressor.flush()]))


def decode_array(value: object, element_type: type[np.generic], max_length: int) -> AnyArray:
    """Invert `encode_array`. The result is read-only, whatever its size.

    Raises ValueError for another type, or for more than `max_length` elements.
    """
    if not isinstance(value, msgspec.msgpack.Ext) or value.code < 0:
        raise ValueError("expected an array extension value")
    is_compressed, type_index = divmod(value.code, _COMPRESSED)
    if type_index >= len(_STORED_TYPES):
        raise ValueError(f"unknown array type {type_index}")
    stored_type, encoded = _STORED_TYPES[type_index], bytes(value.data)
    is_integer = element_type is np.int64 and stored_type.kind == "u"
    is_float = element_type is np.float64 and stored_type.kind == "f"
    if not (is_integer or is_float or stored_type == element_type):
        raise ValueError(f"expected an array of {element_type.__name__}, got {stored_type}")
    prefix_size = _FIRST_ELEMENT_SIZE if is_integer else 0
    prefix, data = encoded[:prefix_size], encoded[prefix_size:]
    if is_compressed:
        stored = _decompress_planes(data, stored_type, max_length)
    else:
        stored = np.frombuffer(data, stored_type)
    if not len(stored):
        return np.frombuffer(b"", element_type)
    if len(stored) > max_length:
        raise ValueError(f"an array has more than {max_length} elements")
    array: AnyArray = stored
    if is_integer:
        array = decode_zigzag(stored.astype(np.uint64)).cumsum()
        array += int.from_bytes(prefix, "little", signed=True)
    elif is_float:
        with np.errstate(invalid="ignore"):
            array = stored.astype(np.float64)
    array.flags.writeable = False
    if array.nbytes <= _MAX_REMEMBERED_BYTES:
        _recently_decoded.appendleft((array, msgspec.msgpack.Ext(value.code, encoded)))
    return array


def _decompress_planes(data: bytes, stored_type: np.dtype, max_length: int) -> AnyArray:
    decompressor, element_size = zlib.decompressobj(), stored_type.itemsize
    try:
        planes = decompressor.decompress(data, max_length * element_size + 1)
    except zlib.error as error:
        raise ValueError(f"a compressed array is damaged: {error}") from error
    if not decompressor.eof:
        raise ValueError(f"a compressed array is truncated or has over {max_length} elements")
    if element_size == 1:
        return np.frombuffer(planes, stored_type)
    rows = np.frombuffer(planes, np.uint8).reshape(element_size, -1)
    elements = np.empty(rows.shape[::-1], np.uint8)
    for index, row in enumerate(rows):  # One transposition would copy a few bytes at a time.
        elements[:, index] = row
    return elements.view(stored_type).ravel()
