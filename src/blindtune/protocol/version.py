"""The version of the protocol between sites and replicas. Peers of different versions never talk.

A site offers its version as the WebSocket subprotocol. Version 1 had none.
"""

import re
from collections.abc import Mapping

PROTOCOL_VERSION = 6
SUBPROTOCOL = f"blindtune.{PROTOCOL_VERSION}"
# A replica's version, in its HTTP 426 response to a site of another version.
VERSION_HEADER = "Blindtune-Protocol-Version"


def find_site_version_problem(request_headers: Mapping[str, str]) -> str | None:
    """Return why a replica refuses a site's handshake, or None."""
    offered = request_headers.get("Sec-WebSocket-Protocol", "")
    if offered == SUBPROTOCOL:
        return None
    return _describe_mismatch(_parse_version(offered, r"blindtune\."), PROTOCOL_VERSION)


def describe_replica_version(version_header: str | None) -> str:
    """Return a site's error for a replica that did not accept `SUBPROTOCOL`."""
    return _describe_mismatch(PROTOCOL_VERSION, _parse_version(version_header or "", ""))


def _parse_version(text: str, prefix_pattern: str) -> int:
    match = re.fullmatch(prefix_pattern + "([1-9][0-9]{0,5})", text)
    return int(match[1]) if match else 1


def _describe_mismatch(site_version: int, replica_version: int) -> str:
    outdated_peer = "site" if site_version < replica_version else "coordinator"
    return (
        f"the site has protocol version {site_version} and the coordinator has version "
        f"{replica_version}: the {outdated_peer} must upgrade blindtune"
    )
