"""The header and close code of a site's WebSocket that concern no protocol version."""

from collections.abc import Mapping

DISPLACED_CLOSE_CODE = 4009
DISPLACED_CLOSE_REASON = "another connection uses this site's kit"
ROSTER_HEADER = "Blindtune-Roster"


def create_roster_header(roster_digest: bytes) -> dict[str, str]:
    """Return the header from which a follower learns whether the site would accept its `Lead`."""
    return {ROSTER_HEADER: roster_digest.hex()}


def declares_other_roster(request_headers: Mapping[str, str], roster_digest: bytes) -> bool:
    """Return whether the site has named a roster, and not that of `roster_digest`."""
    return request_headers.get(ROSTER_HEADER, "") not in ("", roster_digest.hex())
