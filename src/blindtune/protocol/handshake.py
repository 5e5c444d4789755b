"""The headers, pings and close code of a site's WebSocket that concern no protocol version."""

import math
from collections.abc import Mapping

DISPLACED_CLOSE_CODE = 4009
DISPLACED_CLOSE_REASON = "another connection uses this site's kit"
CLOCK_HEADER = "Blindtune-Time"
ROSTER_HEADER = "Blindtune-Roster"
CLOCK_PING = b"time="


def create_clock_header(site_time: float) -> dict[str, str]:
    """Return the header with the site's Unix time, against which a replica checks its own."""
    return {CLOCK_HEADER: f"{site_time:.0f}"}


def parse_clock_header(request_headers: Mapping[str, str]) -> float | None:
    """Return the site's Unix time, or None if the header is absent or invalid."""
    return _parse_time(request_headers.get(CLOCK_HEADER, ""))


def create_pong_payload(ping_payload: bytes, site_time: float) -> bytes:
    """Echo `ping_payload`. A `CLOCK_PING` also gets the site's Unix time."""
    return b"%s%.3f" % (CLOCK_PING, site_time) if ping_payload == CLOCK_PING else ping_payload


def parse_pong_payload(payload: bytes) -> float | None:
    """Return the site's Unix time, or None unless `payload` validly answers a `CLOCK_PING`."""
    return _parse_time(payload[len(CLOCK_PING) :]) if payload.startswith(CLOCK_PING) else None


def _parse_time(text: str | bytes) -> float | None:
    try:
        site_time = float(text)
    except ValueError:
        return None
    return site_time if math.isfinite(site_time) else None


def create_roster_header(roster_digest: bytes) -> dict[str, str]:
    """Return the header from which a follower learns whether the site would accept its `Lead`."""
    return {ROSTER_HEADER: roster_digest.hex()}


def declares_other_roster(request_headers: Mapping[str, str], roster_digest: bytes) -> bool:
    """Return whether the site has named a roster, and not that of `roster_digest`."""
    return request_headers.get(ROSTER_HEADER, "") not in ("", roster_digest.hex())
