"""Network addresses of coordinator replicas."""

import ipaddress
import re
from collections import Counter
from collections.abc import Sequence

import msgspec

from blindtune.schema.errors import InputError

DEFAULT_BASE_PORT = 7400
PORT_COUNT = 5
REPLICA_COUNTS = (1, 3, 5)

_HOST_LABEL = r"[a-z0-9_]([a-z0-9_-]{0,61}[a-z0-9_])?"
_HOST_NAME = re.compile(rf"(?=.{{1,253}}$)(?![0-9.]+$){_HOST_LABEL}(\.{_HOST_LABEL})*")
# `ipaddress` accepts any text as the scope of an IPv6 address.
_IP_ADDRESS = re.compile(r"[^%]+(%[\w.-]{1,32})?", re.ASCII)
_ADDRESS = re.compile(r"(?:\[(?P<ipv6>[^]]+)\]|(?P<host>[^:]+))(?::(?P<ports>[0-9,]{1,40}))?")


class ReplicaAddress(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    host: str
    site_port: int
    api_port: int
    etcd_client_port: int
    etcd_peer_port: int
    archive_port: int

    def __post_init__(self) -> None:
        if not re.fullmatch(_HOST_LABEL, self.name):
            raise InputError(
                f"replica name is {self.name!r}; use lower-case letters, digits and hyphens"
            )
        if not (_HOST_NAME if self.ip_address is None else _IP_ADDRESS).fullmatch(self.host):
            raise InputError(
                f"replica host is {self.host!r}; expected a lower-case DNS name or an IP address"
            )
        for port in self.ports:
            if not 1 <= port <= 65535:
                raise InputError(f"port of {self.host} is {port}; it must be between 1 and 65535")

    @property
    def ip_address(self) -> ipaddress.IPv4Address | ipaddress.IPv6Address | None:
        """The host as an IP address, or None if it is a DNS name."""
        try:
            return ipaddress.ip_address(self.host)
        except ValueError:
            return None

    @property
    def ports(self) -> tuple[int, ...]:
        return (
            self.site_port,
            self.api_port,
            self.etcd_client_port,
            self.etcd_peer_port,
            self.archive_port,
        )

    @property
    def url_host(self) -> str:
        return f"[{self.host}]" if ":" in self.host else self.host

    @property
    def site_url(self) -> str:
        return f"wss://{self.url_host}:{self.site_port}/site"

    @property
    def api_url(self) -> str:
        return f"https://{self.url_host}:{self.api_port}"


def parse_replica_address(name: str, text: str) -> ReplicaAddress:
    """Parse `HOST`, `HOST:FIRST_PORT` (five consecutive ports) or `HOST:` and five ports."""
    match = _ADDRESS.fullmatch(text.strip().lower())
    ports = (match["ports"] or str(DEFAULT_BASE_PORT)).split(",") if match else []
    if match is None or len(ports) not in (1, PORT_COUNT) or not all(ports):
        raise InputError(
            f"replica address is {text!r}; expected HOST, HOST:FIRST_PORT or "
            "HOST:SITE,API,ETCD_CLIENT,ETCD_PEER,ARCHIVE (an IPv6 host in brackets)"
        )
    numbers = [int(port) for port in ports]
    if len(numbers) == 1:
        numbers = list(range(numbers[0], numbers[0] + PORT_COUNT))
    return ReplicaAddress(name, match["ipv6"] or match["host"], *numbers)


def validate_replicas(replicas: Sequence[ReplicaAddress]) -> None:
    """Require 1, 3 or 5 replicas with distinct names and endpoints."""
    if len(replicas) not in REPLICA_COUNTS:
        raise InputError(f"there are {len(replicas)} replicas; the count must be 1, 3 or 5")
    identifiers = [f"name {replica.name}" for replica in replicas] + [
        f"endpoint {replica.url_host}:{port}" for replica in replicas for port in replica.ports
    ]
    identifier, count = Counter(identifiers).most_common(1)[0]
    if count > 1:
        raise InputError(f"replica {identifier} is used {count} times; it must be unique")
