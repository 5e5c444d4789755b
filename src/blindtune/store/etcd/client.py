"""An etcd client that sends each request to a member that has a Raft leader."""

import asyncio
import math
import time
from collections.abc import Sequence
from typing import Any, NamedTuple

import grpc

from blindtune.store.change_signal import ChangeSignal
from blindtune.store.config import StoreConfig, format_address
from blindtune.store.etcd.channels import TlsIdentity
from blindtune.store.etcd.messages import RANGE, STATUS, Message, Method
from blindtune.store.interface import StorageError

REQUEST_TIMEOUT_SECONDS = 3.0
RETRY_INTERVAL_SECONDS = 0.05
_PROBE_TIMEOUT_SECONDS = 1.0
_MIN_PROBE_INTERVAL_SECONDS, _MAX_PROBE_INTERVAL_SECONDS = 0.04, 0.5
_SLOW_REQUEST_SECONDS = 0.05
# A member with a slow disk still answers probes. After such a request, others are preferred.
_PENALIZED_REQUEST_SECONDS, _PENALTY_SECONDS = 0.5, 30.0
# Both wildcards accept IPv4, and a container often lacks the address ::1.
_LOOPBACK_HOSTS = {"0.0.0.0": "127.0.0.1", "::": "127.0.0.1"}
_ACCESS_ERRORS = (grpc.StatusCode.PERMISSION_DENIED, grpc.StatusCode.UNAUTHENTICATED)


class EtcdRequestError(Exception):
    """A request failed or timed out. A write may still commit."""


class EtcdPermissionError(StorageError):
    """etcd does not allow this user the request."""


class Endpoint:
    """One supervised member's client port.

    Attributes:
        status: The response to the last probe, or None if that failed.
        raft_term: None unless the last probe found a voter that has a Raft leader.
        no_space_time: The `time.monotonic()` of the last request that exceeded etcd's quota.
        penalty_end_time: Until this `time.monotonic()`, other members are preferred.
        cluster_id: From the last response.
        extra_seconds: Is added to the timeout of each request.
    """

    def __init__(self, address: str, channel: grpc.aio.Channel) -> None:
        self.address = address
        self.channel = channel
        self.status: Message | None = None
        self.raft_term: int | None = None
        self.no_space_time = self.penalty_end_time = -math.inf
        self.cluster_id: int | None = None
        self.last_error = "not probed yet"
        self.extra_seconds = 0.0

    async def probe_member(self) -> None:
        """Update `status` and `raft_term`."""
        try:
            self.raft_term = await self._fetch_raft_term()
        except EtcdRequestError as error:
            self.status, self.raft_term, self.last_error = None, None, str(error)

    async def _fetch_raft_term(self) -> int | None:
        status = await self.send_request(STATUS, STATUS.request_class(), _PROBE_TIMEOUT_SECONDS)
        self.status, self.cluster_id = status, status.header.cluster_id
        return status.raft_term if status.leader and not status.is_learner else None

    async def send_request(self, method: Method, request: Message, timeout: float) -> Message:
        call = self.channel.unary_unary(
            method.path, method.request_class.SerializeToString, method.response_class.FromString
        )
        # With `hasleader`, a member without a Raft leader fails at once instead of blocking.
        metadata = () if method is STATUS else (("hasleader", "true"),)
        try:
            return await call(request, timeout=timeout + self.extra_seconds, metadata=metadata)
        except grpc.aio.AioRpcError as error:
            message = f"etcd at {self.address}: {error.details()}"
            if error.code() in _ACCESS_ERRORS or "auth: permission denied" in message:
                raise EtcdPermissionError(message) from error
            if "database space exceeded" in message:
                self.no_space_time = time.monotonic()
            raise EtcdRequestError(message) from error


class ExternalEndpoint(Endpoint):
    """Probes with a read of `key`, because `Status` needs the root role in some etcd releases."""

    def __init__(self, address: str, channel: grpc.aio.Channel, key: bytes) -> None:
        super().__init__(address, channel)
        self._probe = RANGE.request_class(key=key, serializable=True)

    async def _fetch_raft_term(self) -> int | None:
        response = await self.send_request(RANGE, self._probe, _PROBE_TIMEOUT_SECONDS)
        self.cluster_id = response.header.cluster_id
        return int(response.header.raft_term)


class _Route(NamedTuple):
    endpoint: Endpoint
    raft_term: int


def create_endpoints(config: StoreConfig) -> list[Endpoint]:
    """Return the external endpoints, or else the local member followed by the other members."""
    identity = TlsIdentity.load_files(
        config.etcd_ca_path or config.ca_path,
        config.etcd_certificate_path or config.certificate_path,
        config.etcd_key_path or config.key_path,
    )
    if config.etcd_endpoints:
        return [
            ExternalEndpoint(
                address, identity.open_channel(address), config.etcd_key_prefix.encode() + b"head"
            )
            for address in config.etcd_endpoints
        ]
    local_address = format_address(
        _LOOPBACK_HOSTS.get(config.bind_host, config.bind_host),
        config.etcd_client_listen_port or config.local_replica.etcd_client_port,
    )
    addresses = [format_address(peer.host, peer.etcd_client_port) for peer in config.peer_replicas]
    return [
        Endpoint(local_address, identity.open_channel(local_address, config.local_replica.host)),
        *(Endpoint(address, identity.open_channel(address)) for address in addresses),
    ]


class EtcdClient:
    """Probes all endpoints, and uses the first one that is a voter in the newest Raft term.

    Raft silently drops a proposal that was forwarded to a failed leader. Requests in flight
    therefore fail as soon as the Raft term changes or their endpoint fails, so that callers
    retry without waiting for a timeout.
    """

    def __init__(self, endpoints: Sequence[Endpoint]) -> None:
        self.endpoints = endpoints
        self._route: _Route | None = None
        self._signal = ChangeSignal()
        self._requests: dict[asyncio.Task[Message], _Route] = {}
        self._problem_time = -math.inf

    @property
    def is_available(self) -> bool:
        return self._route is not None

    @property
    def cluster_id(self) -> int | None:
        route = self._route
        return route.endpoint.cluster_id if route else None

    @property
    def no_space_time(self) -> float:
        return max(endpoint.no_space_time for endpoint in self.endpoints)

    @property
    def extra_seconds(self) -> float:
        """See `RaftTiming.extra_seconds`."""
        return self.endpoints[0].extra_seconds

    def extend_timeouts(self, extra_seconds: float) -> None:
        for endpoint in self.endpoints:
            endpoint.extra_seconds = extra_seconds

    def describe_endpoints(self) -> str:
        return "; ".join(
            endpoint.last_error
            if endpoint.status is None
            else f"etcd at {endpoint.address}: Raft leader {endpoint.status.leader:x}"
            for endpoint in self.endpoints
        )

    async def close(self) -> None:
        for endpoint in self.endpoints:
            await endpoint.channel.close(None)

    async def send_request(
        self, method: Method, timeout: float = REQUEST_TIMEOUT_SECONDS, **fields: Any
    ) -> Message:
        """Make one attempt. Raises EtcdRequestError if it fails or its outcome is unknown."""
        await self._signal.wait_until(lambda: self._route, timeout)
        route = self._route
        if route is None:
            raise EtcdRequestError(f"No etcd member has a leader ({self.describe_endpoints()})")
        request = method.request_class(**fields)
        task = asyncio.create_task(route.endpoint.send_request(method, request, timeout))
        self._requests[task], start_time = route, time.monotonic()
        try:
            while (await asyncio.wait([task], timeout=_SLOW_REQUEST_SECONDS))[1]:
                self._request_probes()
                if (now := time.monotonic()) > start_time + _PENALIZED_REQUEST_SECONDS:
                    route.endpoint.penalty_end_time = now + _PENALTY_SECONDS
        finally:
            del self._requests[task]
            task.cancel()
        if task.cancelled():
            raise EtcdRequestError("The etcd leader or endpoint changed during the request")
        if task.exception():
            self._request_probes()
        return task.result()

    def _request_probes(self) -> None:
        self._problem_time = time.monotonic()
        self._signal.notify_waiters()

    async def probe_endpoint(self, endpoint: Endpoint) -> None:
        """Probe `endpoint` until cancelled, and more often while requests are slow or fail."""

        def is_urgent() -> bool:
            is_starting = endpoint is self.endpoints[0] and endpoint.raft_term is None
            return self._route is None or is_starting or self._problem_time > probe_time

        while True:
            probe_time = time.monotonic()
            await endpoint.probe_member()
            self._select_route()
            await asyncio.sleep(_MIN_PROBE_INTERVAL_SECONDS)
            await self._signal.wait_until(is_urgent, _MAX_PROBE_INTERVAL_SECONDS)

    def _select_route(self) -> None:
        routes = [
            _Route(endpoint, endpoint.raft_term)
            for endpoint in self.endpoints
            if endpoint.raft_term is not None
        ]
        now = time.monotonic()
        route = max(
            routes,
            key=lambda route: (route.raft_term, -max(route.endpoint.penalty_end_time, now)),
            default=None,
        )
        if route != self._route:
            self._route = route
            self._signal.notify_waiters()
        # A penalty cancels nothing: if all members are slow, no request would ever finish.
        for task, request_route in self._requests.items():
            if route and (request_route not in routes or request_route.raft_term < route.raft_term):
                task.cancel()
