"""How a site downloads a shared model: over a WebSocket of its own, from any replica.

The site sends `RangeRequest` frames, and the replica answers them in order, each with one frame of
the file's bytes. An empty frame means that the replica lacks the file. Unlike HTTP's ranges, these
can be pipelined, so the site controls the bytes in flight.
"""

from typing import Annotated

import msgspec
from msgspec import Meta

from blindtune.protocol.codec import RemoteProtocolError, StructDecoder
from blindtune.schema.shared_models import MAX_MODEL_BYTES, ModelDigest

MODELS_PATH = "/models"
MAX_RANGE_BYTES = 256 * 2**10


class RangeRequest(msgspec.Struct, frozen=True, array_like=True):
    digest: ModelDigest
    offset: Annotated[int, Meta(ge=0, le=MAX_MODEL_BYTES)]
    length: Annotated[int, Meta(ge=1, le=MAX_RANGE_BYTES)]


decode_range_request = StructDecoder[RangeRequest](
    RangeRequest, RemoteProtocolError, "range request"
).decode
