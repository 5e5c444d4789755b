import socket

import pytest

from blindtune.cli.coordinator import choose_listen_host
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


@pytest.mark.parametrize(
    ("kit_host", "has_ipv6", "expected"),
    [
        ("replica.example.org", True, "::"),
        ("replica.example.org", False, "0.0.0.0"),
        ("192.0.2.1", True, "0.0.0.0"),
        ("2001:db8::1", True, "::"),
        ("localhost", True, "127.0.0.1"),
    ],
)
def test_a_host_name_is_reachable_in_both_address_families(
    monkeypatch, kit_host, has_ipv6, expected
):
    monkeypatch.setattr(socket, "has_dualstack_ipv6", lambda: has_ipv6)
    assert choose_listen_host(kit_host) == expected
