"""Changes to etcd's member list: remove, add as learner, promote."""

import asyncio
import ssl
import time
from contextlib import suppress
from itertools import compress

import aiohttp

from blindtune.store.config import StoreConfig, StoreReplica
from blindtune.store.etcd.client import REQUEST_TIMEOUT_SECONDS, EtcdClient, EtcdRequestError
from blindtune.store.etcd.messages import (
    MEMBER_ADD,
    MEMBER_LIST,
    MEMBER_PROMOTE,
    MEMBER_REMOVE,
    STATUS,
)
from blindtune.store.etcd.process import format_url

_STALLED_LEARNER_TIMEOUT_SECONDS = 30.0
_LIST_TIMEOUT_SECONDS = 2.0


async def count_voters(client: EtcdClient) -> int:
    members = (await client.send_request(MEMBER_LIST)).members
    return sum(not member.is_learner for member in members)


async def is_voter_everywhere(client: EtcdClient, member_id: int) -> bool:
    """Return whether each member that has a Raft leader has applied the promotion of `member_id`.

    One that has not would ask only the earlier voters for their votes.
    """
    for endpoint in client.endpoints:
        if endpoint.status is not None and endpoint.status.leader:
            request = MEMBER_LIST.request_class()
            response = await endpoint.send_request(MEMBER_LIST, request, REQUEST_TIMEOUT_SECONDS)
            if member_id not in [member.id for member in response.members if not member.is_learner]:
                return False
    return True


async def list_outdated_replicas(config: StoreConfig, member_id: int) -> list[str]:
    """Return the other replicas whose members answer, and do not know `member_id`.

    This asks the peer ports, as a joining etcd does. They answer even before the client ports do.
    """
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(config.ca_path)
    context.load_cert_chain(config.certificate_path, config.key_path)
    timeout = aiohttp.ClientTimeout(total=_LIST_TIMEOUT_SECONDS)

    async def is_outdated(session: aiohttp.ClientSession, replica: StoreReplica) -> bool:
        url = f"{format_url(replica.host, replica.etcd_peer_port)}/members"
        with suppress(aiohttp.ClientError, TimeoutError):
            async with session.get(url, ssl=context) as response:
                return all(member["id"] != member_id for member in await response.json())
        return False

    async with aiohttp.ClientSession(timeout=timeout, raise_for_status=True) as session:
        results = await asyncio.gather(*(is_outdated(session, r) for r in config.peer_replicas))
    return [replica.name for replica in compress(config.peer_replicas, results)]


class Membership:
    """This replica's entry in the member list. Methods may raise EtcdRequestError."""

    def __init__(self, client: EtcdClient, member_name: str, peer_url: str) -> None:
        self._client = client
        self._member_name = member_name
        self._peer_url = peer_url
        self._learner_first_seen_times: dict[tuple[str, ...], float] = {}
        self._learner_timeout_seconds = _STALLED_LEARNER_TIMEOUT_SECONDS
        self._catch_up_indices: dict[int, int] = {}

    async def add_learner(self) -> tuple[int, str]:
        """Replace this replica's member with a new learner. Return its ID and `--initial-cluster`.

        The new member has a new ID, so Raft expects no earlier vote or entry of it.
        """
        learners = []
        for member in (await self._client.send_request(MEMBER_LIST)).members:
            if member.name == self._member_name or self._peer_url in member.peer_urls:
                await self._client.send_request(MEMBER_REMOVE, id=member.id)
            elif member.is_learner:
                learners.append(member)
        for learner in learners:
            await self._remove_learner_if_stalled(learner.id, tuple(learner.peer_urls))
        response = await self._client.send_request(
            MEMBER_ADD, peer_urls=[self._peer_url], is_learner=True
        )
        self._learner_first_seen_times.clear()
        names = {member.id: member.name or f"{member.id:x}" for member in response.members}
        names[response.member.id] = self._member_name
        return response.member.id, ",".join(
            f"{names[member.id]}={url}" for member in response.members for url in member.peer_urls
        )

    async def has_caught_up(self, member_id: int, applied_index: int) -> bool:
        """Return whether the learner has applied all that was committed when it first ran.

        etcd's own check is weaker: it accepts a learner that has 90% of the leader's index.
        """
        if member_id not in self._catch_up_indices:
            status = await self._client.send_request(STATUS)
            self._catch_up_indices = {member_id: status.raft_index}
        return applied_index >= self._catch_up_indices[member_id]

    async def promote_learner(self, member_id: int) -> None:
        await self._client.send_request(MEMBER_PROMOTE, id=member_id)

    async def _remove_learner_if_stalled(self, member_id: int, peer_urls: tuple[str, ...]) -> None:
        """etcd allows one learner, so one whose replica died would block all others.

        A replica that keeps restarting has a new `member_id` each time, but the same `peer_urls`.
        """
        first_seen_time = self._learner_first_seen_times.setdefault(peer_urls, time.monotonic())
        if time.monotonic() - first_seen_time < self._learner_timeout_seconds:
            raise EtcdRequestError(f"etcd member {member_id:x} is still a learner")
        await self._client.send_request(MEMBER_REMOVE, id=member_id)
        # With a constant timeout, two slower learners would remove each other indefinitely.
        self._learner_timeout_seconds *= 2
