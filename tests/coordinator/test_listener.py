import socket

import pytest

from blindtune.coordinator.runtime.process import create_listener


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="the kernel has no IPv6")
def test_ipv6_wildcard_also_accepts_ipv4():
    """etcd and gRPC treat `::` in this way, so all five ports of a replica must."""
    with (
        create_listener("::", 0) as listener,
        socket.create_connection(("127.0.0.1", listener.getsockname()[1])),
        listener.accept()[0] as connection,
    ):
        assert connection.getpeername()[0] == "::ffff:127.0.0.1"
