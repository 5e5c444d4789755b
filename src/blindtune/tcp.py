"""TCP options of both ends of a site's connection. journal/real-tcp.md has the gain of each."""

import contextlib
import socket
import sys


def configure_connection(tcp_socket: socket.socket) -> None:
    """Set the options that the kernel has, and allows this process to use."""
    if sys.platform == "linux":
        # CUBIC restarts from ten packets after each pause between rounds, and slows at every loss.
        with contextlib.suppress(OSError):
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
