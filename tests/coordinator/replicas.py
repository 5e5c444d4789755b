"""Real replicas in this process, and the few site messages that tests need."""

import asyncio
import contextlib
import logging
import os

import aiohttp

from blindtune.cli.coordinator import create_store_config
from blindtune.concurrency import run_until_first_exit
from blindtune.coordinator.runtime.process import create_listener
from blindtune.coordinator.runtime.proposal_pool import ProposalPool
from blindtune.coordinator.runtime.replica import Replica
from blindtune.deployment.kits import load_replica_kit, load_site_kit
from blindtune.deployment.provisioning import provision_consortium
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import messages
from blindtune.protocol.sessions import SiteSession
from blindtune.protocol.version import SUBPROTOCOL
from blindtune.simulation.cluster.replicas import reserve_addresses
from blindtune.store.factory import create_log_store
from tests.support.waiting import wait_until

SITE_NAMES = [f"site-{index}" for index in range(4)]


class RunningReplicas(contextlib.AsyncExitStack):
    """A consortium of four sites with K = 3. `replicas` and `tasks` have the running ones."""

    def __init__(self, directory, replica_count=1):
        super().__init__()
        self._directory = directory
        self.addresses = self.enter_context(reserve_addresses(replica_count))
        self.consortium = provision_consortium(directory / "consortium", SITE_NAMES, self.addresses)
        self.site_kits = [load_site_kit(path) for path in self.consortium.site_kit_directories]
        self.replicas, self.tasks, self._stacks = {}, {}, {}
        self._client = aiohttp.ClientSession()
        self.push_async_callback(self._client.close)

    async def start_replica(
        self, index=0, gateway_process_count=0, configure_worker=logging.basicConfig
    ):
        stack = self._stacks[index] = await self.enter_async_context(contextlib.AsyncExitStack())
        address = self.addresses[index]
        kit = load_replica_kit(self.consortium.replica_kit_directories[address.name])
        config = create_store_config(kit, self._directory / address.name)
        store = create_log_store(config)
        await store.open()
        stack.push_async_callback(store.close)
        proposals = stack.enter_context(contextlib.closing(ProposalPool(1)))
        replica = self.replicas[index] = Replica(kit, config, store, proposals)
        listener = stack.enter_context(create_listener(address.host, address.site_port))
        serving = replica.gateway.serve_sites(listener, gateway_process_count, configure_worker)
        task = self.tasks[index] = asyncio.create_task(run_until_first_exit(replica.run(), serving))
        stack.push_async_callback(asyncio.wait, [task])
        stack.callback(task.cancel)
        return replica

    async def stop_replica(self, index=0):
        await self._stacks.pop(index).aclose()
        del self.replicas[index]

    def list_leaders(self):
        return [index for index, replica in self.replicas.items() if replica.is_leader]

    async def wait_for_leader(self):
        await wait_until(self.list_leaders)
        return self.list_leaders()[0]

    async def connect(self, ssl_context, replica_index=0, protocols=(SUBPROTOCOL,), **options):
        url = self.addresses[replica_index].site_url
        return await self._client.ws_connect(url, ssl=ssl_context, protocols=protocols, **options)

    async def connect_site(self, site_index, replica_index=0, **options):
        ssl_context = self.site_kits[site_index].create_ssl_context()
        return await self.connect(ssl_context, replica_index, **options)

    async def receive_message(self, connection):
        return messages.decode_coordinator_message(await connection.receive_bytes())

    def create_hello(self, site_index, term, validation_records=100):
        kit = self.site_kits[site_index]
        session = SiteSession(kit.roster, site_index, kit.identity_key, os.urandom).session
        profile = messages.SiteProfile(SiteBudget(1.0, validation_records, 0.2), 0)
        return messages.Hello(term, session, profile, 0, 0, 0, 0)

    async def await_lead(self, site_index):
        connection = await self.connect_site(site_index)
        return connection, (await self.receive_message(connection)).term

    async def join(self, site_index):
        connection, term = await self.await_lead(site_index)
        await connection.send_bytes(messages.encode_message(self.create_hello(site_index, term)))
        assert isinstance(await self.receive_message(connection), messages.Sync)
        return connection


async def wait_until_closed(connection):
    """Read the connection, which also answers its pings."""
    async with asyncio.timeout(60):
        async for _ in connection:
            pass
