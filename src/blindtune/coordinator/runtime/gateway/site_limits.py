"""What one site may send. Each limit applies before the work that it bounds."""

from typing import Annotated

import msgspec
import numpy as np

from blindtune.coordinator.runtime.gateway.rate_limit import SiteBucket
from blindtune.protocol import messages
from blindtune.protocol.codec import RemoteProtocolError, StructDecoder
from blindtune.protocol.profile_limits import MAX_PROFILE_BYTES, validate_profile
from blindtune.schema.errors import InputError

# Per site and worker, across its connections: (rate per second, burst).
CONNECTION_LIMIT = (1.0, 20.0)
MESSAGE_LIMIT = (1000.0, 4000.0)
BYTE_LIMIT = (4.0 * 2**20, 32.0 * 2**20)
# Compressed ids cost far more to process than to receive.
REPORTED_ID_LIMIT = (100_000.0, 8.0 * messages.MAX_OPEN_EVALUATIONS)
# The log keeps the profile of every session.
PROFILE_BYTE_LIMIT = (2.0 * 2**10, 16.0 * MAX_PROFILE_BYTES)
# It also keeps each reported account. A report has one per dataset, unless the log was restored.
ACCOUNT_LIMIT = (1000.0, 200_000.0)
RANGE_REQUEST_LIMIT = (2000.0, 4000.0)

_MAX_FIELD_COUNT = 64
_PROFILE_INDEX = 1 + messages.Hello.__struct_fields__.index("profile")  # The tag comes first.
_split_fields = StructDecoder[list[msgspec.Raw]](
    Annotated[list[msgspec.Raw], msgspec.Meta(max_length=_MAX_FIELD_COUNT)],
    RemoteProtocolError,
    "site message",
).decode
_decode_tag = StructDecoder[str](str, RemoteProtocolError, "site message").decode


class SiteLimits:
    """The token buckets of one site. Exceeding one raises `RemoteProtocolError`."""

    def __init__(self) -> None:
        self.connections = SiteBucket("connections", *CONNECTION_LIMIT)
        self.model_connections = SiteBucket("connections for models", *CONNECTION_LIMIT)
        self.range_requests = SiteBucket("range requests", *RANGE_REQUEST_LIMIT)
        self.frames = SiteBucket("messages", *MESSAGE_LIMIT)
        self.received_bytes = SiteBucket("bytes", *BYTE_LIMIT)
        self._array_bytes = SiteBucket("decompressed bytes", *BYTE_LIMIT)
        self._reported_ids = SiteBucket("reports", *REPORTED_ID_LIMIT)
        self._accounts = SiteBucket("accounts", *ACCOUNT_LIMIT)
        self._profile_bytes = SiteBucket("bytes of profiles", *PROFILE_BYTE_LIMIT)

    def decode_message(self, frame: bytes) -> tuple[messages.SiteMessage, int]:
        """Return a valid message, and an upper bound of its size with uncompressed arrays."""
        self._charge_profile(frame)
        message = messages.decode_site_message(frame)
        array_bytes = id_count = 0
        for name in message.__struct_fields__:
            value = getattr(message, name)
            if isinstance(value, list | dict):
                id_count += len(value)
            elif isinstance(value, np.ndarray):
                array_bytes += value.nbytes
                id_count += len(value) if value.dtype == np.int64 else 0
        self._reported_ids.take_tokens(id_count)
        self._array_bytes.take_tokens(array_bytes)
        if isinstance(message, messages.SpendingReport):
            self._accounts.take_tokens(sum(map(len, message.rho_accounts.values())))
        elif isinstance(message, messages.Hello):
            try:
                validate_profile(message.profile)
            except InputError as error:
                raise RemoteProtocolError(f"invalid profile: {error}") from error
        return message, len(frame) + array_bytes

    def _charge_profile(self, frame: bytes) -> None:
        """Decoding can turn each byte of a profile into an object. Skipping it allocates none."""
        fields = _split_fields(frame)
        if (
            len(fields) > _PROFILE_INDEX
            and _decode_tag(bytes(fields[0])) == messages.Hello.__name__
        ):
            if (size := len(fields[_PROFILE_INDEX])) > MAX_PROFILE_BYTES:
                raise RemoteProtocolError(
                    f"the profile has {size} bytes; the limit is {MAX_PROFILE_BYTES}"
                )
            self._profile_bytes.take_tokens(size)
