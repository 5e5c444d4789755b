"""MessagePack encoding of structs that hold one-dimensional NumPy arrays."""

import math
import threading
from typing import Any, Generic, TypeVar

import msgspec
import numpy as np

from blindtune.protocol.array_format import EncodedBytes, decode_array, decode_bytes, encode_value
from blindtune.schema.errors import BlindtuneError

T = TypeVar("T")

MAX_ARRAY_LENGTH = 2**25


class RemoteProtocolError(BlindtuneError):
    """The peer sent something invalid. The receiver closes that connection."""


encode_struct = msgspec.msgpack.Encoder(enc_hook=encode_value).encode


def _get_element_type(annotation: Any) -> type[np.generic]:
    element_type: type[np.generic] = annotation.__args__[1].__args__[0]
    return element_type


class StructDecoder(Generic[T]):
    """Decodes one struct type or tagged union, and reports every failure as `error_type`.

    Arrays are compressed, so only `max_element_count` bounds the memory for all of a value's.
    """

    def __init__(
        self,
        struct_type: Any,
        error_type: type[Exception],
        description: str,
        max_array_length: int = MAX_ARRAY_LENGTH,
        max_element_count: float = math.inf,
    ) -> None:
        self._counts = counts = threading.local()

        def decode_value(annotation: Any, value: object) -> object:
            if annotation is EncodedBytes:
                return decode_bytes(value)
            array = decode_array(value, _get_element_type(annotation), max_array_length)
            counts.element_count += len(array)
            if counts.element_count > max_element_count:
                raise ValueError(f"its arrays have more than {max_element_count} elements in all")
            return array

        self._decoder = msgspec.msgpack.Decoder(struct_type, dec_hook=decode_value)
        self._error_type = error_type
        self._description = description

    def decode(self, data: bytes) -> T:
        self._counts.element_count = 0
        try:
            decoded: T = self._decoder.decode(data)
        except (ValueError, TypeError, RecursionError, msgspec.DecodeError) as error:
            raise self._error_type(f"invalid {self._description}: {error}") from error
        return decoded
