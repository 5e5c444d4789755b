"""The headers and close code of a site's WebSocket that concern no protocol version."""

from collections.abc import Mapping

from blindtune.protocol import messages
from blindtune.protocol.codec import RemoteProtocolError

DISPLACED_CLOSE_CODE = 4009
DISPLACED_CLOSE_REASON = "another connection uses this site's kit"
ROSTER_HEADER = "Blindtune-Roster"
# It has the index of a redundant connection, which carries only copies.
REDUNDANT_HEADER = "Blindtune-Redundant"
REDUNDANT_CONNECTION_COUNT = 2


def create_roster_header(roster_digest: bytes) -> dict[str, str]:
    """Return the header from which a follower learns whether the site would accept its `Lead`."""
    return {ROSTER_HEADER: roster_digest.hex()}


def declares_other_roster(request_headers: Mapping[str, str], roster_digest: bytes) -> bool:
    """Return whether the site has named a roster, and not that of `roster_digest`."""
    return request_headers.get(ROSTER_HEADER, "") not in ("", roster_digest.hex())


def parse_redundant_index(request_headers: Mapping[str, str]) -> int | None:
    """Return None for a site's main connection."""
    if (value := request_headers.get(REDUNDANT_HEADER)) is None:
        return None
    if value not in map(str, range(REDUNDANT_CONNECTION_COUNT)):
        raise RemoteProtocolError(
            f"the header {REDUNDANT_HEADER} must be from 0 to {REDUNDANT_CONNECTION_COUNT - 1}"
        )
    return int(value)


def is_copied(message: messages.Message) -> bool:
    """Return whether redundant connections carry `message`: the four from a plan to its release."""
    if isinstance(message, messages.Commit):
        return message.is_sealed
    return isinstance(message, messages.Plan | messages.Submit | messages.SealedShares)
