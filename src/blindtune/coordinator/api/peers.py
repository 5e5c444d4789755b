"""Requests from this replica to the others, made with the calling user's token."""

import asyncio
from collections.abc import AsyncIterator, Mapping
from typing import TypeVar

import aiohttp
import msgspec
from yarl import URL

from blindtune.deployment.addresses import ReplicaAddress
from blindtune.deployment.kits import ReplicaKit
from blindtune.schema.api import (
    ALLOW_STALE_HEADER,
    API_PREFIX,
    LogPosition,
    ReplicaHealth,
    ReplicaStatus,
    UnavailableError,
)

T = TypeVar("T")

FORWARDED_HEADER = "Blindtune-Forwarded"
LEADER_TIMEOUT_SECONDS = 2.5
HEALTH_TIMEOUT_SECONDS = 0.8


class PeerClient:
    """A pool of connections to the API ports of the replicas in `kit`."""

    def __init__(self, kit: ReplicaKit) -> None:
        self._addresses = {address.name: address for address in kit.replicas}
        self._ssl_context = kit.create_api_client_ssl_context()

    async def open_session(self, application: object) -> AsyncIterator[None]:
        """Hold the connections while `application` runs, as one of its `cleanup_ctx`."""
        connector = aiohttp.TCPConnector(ssl=self._ssl_context)
        async with aiohttp.ClientSession(connector=connector) as self._session:
            yield

    async def forward_request(
        self, leader_name: str, method: str, path: str, body: bytes | None, token: str
    ) -> tuple[int, bytes]:
        """Return the status and body of the leader's response. It is never forwarded again."""
        address, headers = self._addresses[leader_name], {FORWARDED_HEADER: "true"}
        return await self._send_request(
            address, method, path, body, token, headers, LEADER_TIMEOUT_SECONDS
        )

    async def fetch_log_index(self, leader_name: str, token: str) -> int:
        """Return the index of the leader's last committed entry."""
        path = f"{API_PREFIX}/log/position"
        response = await self.forward_request(leader_name, "GET", path, None, token)
        return _decode_response(leader_name, *response, LogPosition).log_index

    async def check_replicas(self, token: str) -> list[ReplicaHealth]:
        """Ask every replica for its own status."""
        checks = [self._check_replica(address, token) for address in self._addresses.values()]
        return await asyncio.gather(*checks)

    async def _check_replica(self, address: ReplicaAddress, token: str) -> ReplicaHealth:
        path, headers = f"{API_PREFIX}/status", {ALLOW_STALE_HEADER: "true"}
        replica_status, message = None, None
        try:
            response = await self._send_request(
                address, "GET", path, None, token, headers, HEALTH_TIMEOUT_SECONDS
            )
            replica_status = _decode_response(address.name, *response, ReplicaStatus)
        except UnavailableError as error:
            message = str(error)
        return ReplicaHealth(
            name=address.name, address=address.api_url, status=replica_status, error=message
        )

    async def _send_request(
        self,
        address: ReplicaAddress,
        method: str,
        path: str,
        body: bytes | None,
        token: str,
        headers: Mapping[str, str],
        timeout_seconds: float,
    ) -> tuple[int, bytes]:
        if self._session.closed:
            raise UnavailableError("this replica is shutting down")
        try:
            async with self._session.request(
                method,
                URL(address.api_url + path, encoded=True),
                data=body,
                headers={**headers, "Authorization": f"Bearer {token}"},
                allow_redirects=False,
                timeout=aiohttp.ClientTimeout(total=timeout_seconds),
            ) as response:
                return response.status, await response.read()
        except (aiohttp.ClientError, TimeoutError) as error:
            reason = str(error) or f"timeout after {timeout_seconds:g} s"
            raise UnavailableError(f"{address.name} does not answer: {reason}") from error


def _decode_response(replica_name: str, status: int, body: bytes, response_type: type[T]) -> T:
    if status != 200:
        text = body[:200].decode(errors="replace")
        raise UnavailableError(f"{replica_name} answered with status {status}: {text}")
    return msgspec.json.decode(body, type=response_type)
