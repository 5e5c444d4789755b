"""TCP options of both ends of a site's connection.

journal/decisions/real-tcp.md has the gain of each.
"""

import asyncio
import contextlib
import socket
import struct
import sys
from typing import NamedTuple

# A replica echoes it. A connection that has never carried this much would be in slow start when its
# replica becomes the leader. BBR keeps its estimate of the bandwidth while a connection is idle.
WARM_UP_FRAME = b"warm-up".ljust(100_000)
# The payload of a site's ping that does not show that the replica's bytes reach the site.
UNSOLICITED_PING = b"unsolicited"
SOCKET_ERRORS = (OSError, ValueError)  # uvloop raises `ValueError` for a closed socket.
_WARM_UP_ROUND_TRIP_MS = 100
# Linux's `tcp_info`: unacked, last_data_recv, rtt, bytes_acked and, since 4.6, notsent_bytes.
_TCP_INFO = struct.Struct("=24xI24xI12xI48xQ16xI")
# Its rtt, total_retrans, min_rtt, data_segs_in, data_segs_out and, since 5.4, rcv_ooopack.
_LINK_INFO = struct.Struct("=68xI28xI44x3I64xI")
_TCP_CC_INFO = 26
_TCP_RTO_MAX_MS = 44  # Since Linux 6.15.
_MIN_RETRANSMISSION_LIMIT_MS = 2000
_RETRANSMISSION_LIMIT_ROUND_TRIPS = 3
# Linux's `tcp_bbr_info`: the pacing gain, times 256. It exceeds 2 only in the STARTUP state.
_BBR_INFO, _MIN_STARTUP_GAIN = struct.Struct("=12xI4x"), 2 * 256
_BBR_RESTART_SECONDS = 8.0


class LinkStatistics(NamedTuple):
    """One connection's round trips, and its counts of data packets since it opened."""

    local_port: int
    round_trip_seconds: float
    min_round_trip_seconds: float
    sent_count: int
    retransmitted_count: int
    received_count: int
    reordered_count: int


def _read_tcp_info(tcp_socket: socket.socket, layout: struct.Struct = _TCP_INFO) -> tuple[int, ...]:
    data = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, layout.size)
    return layout.unpack(data.ljust(layout.size, b"\0"))


def read_link_statistics(tcp_socket: socket.socket) -> LinkStatistics | None:
    """Return None on a system other than Linux."""
    if sys.platform != "linux":
        return None
    rtt, retransmitted, min_rtt, received, sent, reordered = _read_tcp_info(tcp_socket, _LINK_INFO)
    port = tcp_socket.getsockname()[1]
    return LinkStatistics(port, rtt / 1e6, min_rtt / 1e6, sent, retransmitted, received, reordered)


def _get_round_trip_ms(tcp_socket: socket.socket) -> float:
    return _read_tcp_info(tcp_socket)[2] / 1000


def get_silent_seconds(tcp_socket: socket.socket) -> float:
    """Return the time since the last byte arrived, which may belong to an incomplete frame."""
    return _read_tcp_info(tcp_socket)[1] / 1000


def get_unacknowledged_offset(tcp_socket: socket.socket) -> int | None:
    """Return the stream offset of the first written byte that awaits acknowledgement, if any."""
    if sys.platform != "linux":
        return None
    in_flight_count, _, _, acknowledged_bytes, unsent_bytes = _read_tcp_info(tcp_socket)
    return acknowledged_bytes if in_flight_count or unsent_bytes else None


def needs_warm_up(tcp_socket: socket.socket) -> bool:
    """Return whether the kernel has measured a round trip at which slow start matters."""
    return sys.platform == "linux" and _get_round_trip_ms(tcp_socket) >= _WARM_UP_ROUND_TRIP_MS


def _defer_round_trip_probe(tcp_socket: socket.socket) -> None:
    """Restart BBR periodically while it is in STARTUP, until the socket closes.

    Every 10 s, BBR's PROBE_RTT state limits a connection to 4 packets for over a round trip, to
    drain its queue. One in STARTUP has not filled its link, and so has no standing queue.
    """
    with contextlib.suppress(*SOCKET_ERRORS):
        data = tcp_socket.getsockopt(socket.IPPROTO_TCP, _TCP_CC_INFO, _BBR_INFO.size)
        if len(data) == _BBR_INFO.size and _BBR_INFO.unpack(data)[0] > _MIN_STARTUP_GAIN:
            for name in (b"reno", b"bbr"):
                tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, name)
        loop = asyncio.get_running_loop()
        loop.call_later(_BBR_RESTART_SECONDS, _defer_round_trip_probe, tcp_socket)


def configure_connection(tcp_socket: socket.socket) -> None:
    """Set the options that the kernel has, and allows this process to use."""
    if sys.platform != "linux":
        return
    # CUBIC restarts from ten packets after each pause between rounds, and slows at every loss.
    with contextlib.suppress(*SOCKET_ERRORS):
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
        _defer_round_trip_probe(tcp_socket)
    # TCP takes an outage for one long round trip, and would then wait as long to retransmit.
    with contextlib.suppress(*SOCKET_ERRORS):
        limit_ms = round(_RETRANSMISSION_LIMIT_ROUND_TRIPS * _get_round_trip_ms(tcp_socket))
        limit_ms = max(limit_ms, _MIN_RETRANSMISSION_LIMIT_MS)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MAX_MS, limit_ms)
