"""The requests by which a leader uses the search workers of the other replicas."""

from typing import Any, TypeVar

import msgspec
import numpy as np

from blindtune.coordinator.effects import ProposalRequest, ProposalResult
from blindtune.coordinator.runtime.proposal_pool import ProposalPool
from blindtune.store.interface import LogStore

T = TypeVar("T")


def _encode_array(value: Any) -> object:
    if isinstance(value, np.generic):
        return value.item()
    return value.dtype.str, value.shape, value.tobytes()


def _decode_array(_: type, value: tuple[str, list[int], bytes]) -> object:
    dtype, shape, data = value
    return np.frombuffer(data, dtype).reshape(shape).copy()


encode_message = msgspec.msgpack.Encoder(enc_hook=_encode_array).encode


def decode_message(data: bytes, message_type: type[T]) -> T:
    """Invert `encode_message`. Unlike the sites' codec, it keeps the shapes of arrays."""
    return msgspec.msgpack.decode(data, type=message_type, dec_hook=_decode_array)


async def serve_request(pool: ProposalPool, data: bytes) -> bytes:
    """Answer `fetch_advice` and `fetch_log_indices`."""
    if not data:
        return encode_message(pool.log_indices)
    try:
        request = decode_message(data, ProposalRequest)
    except msgspec.DecodeError:  # gRPC ends the stream of a cancelled call like a complete one.
        return b""
    return encode_message(await pool.answer_request(request))


async def fetch_advice(store: LogStore, peer_name: str, request: ProposalRequest) -> ProposalResult:
    """Return the result of another replica's pool. A failure of the call becomes the `error`."""
    try:
        data = await store.call_peer(peer_name, encode_message(request))
        return decode_message(data, ProposalResult)
    except (ConnectionError, msgspec.DecodeError) as error:
        return ProposalResult(request.study_index, None, str(error))


async def fetch_log_indices(store: LogStore, peer_name: str) -> dict[int, int]:
    """Return `ProposalPool.log_indices` of another replica, or no index if the call fails."""
    try:
        return decode_message(await store.call_peer(peer_name, b""), dict[int, int])
    except (ConnectionError, msgspec.DecodeError):
        return {}
