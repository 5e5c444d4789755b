"""Real API servers and campaign states over TLS, on a shared in-memory log without elections."""

import asyncio
import contextlib
import socket
import threading
import time

import numpy as np
from aiohttp import web

from blindtune.coordinator.api.app import create_api_application
from blindtune.coordinator.leader.command_order import convert_to_events, list_refusal_events
from blindtune.coordinator.leader.commands import NotLeaderError
from blindtune.coordinator.leader.site_timing import SiteTiming
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.crypto.hash_chain import GENESIS_HASH
from blindtune.deployment.addresses import ReplicaAddress
from blindtune.deployment.kits import load_replica_kit, load_user_kit
from blindtune.deployment.provisioning import provision_consortium
from blindtune.deployment.users import User
from blindtune.protocol.records import RosterAdopted, encode_record
from blindtune.schema.errors import BlindtuneError
from blindtune.store.log_file import chain_payloads

USERS = [User("researcher", "researcher"), User("viewer", "viewer"), User("operator", "operator")]


class MockReplica:
    """Implements `ReplicaInterface`, and is its own `store`."""

    def __init__(self, cluster, kit):
        self.cluster, self.kit, self.name, self.store = cluster, kit, kit.name, self
        self.state = CampaignState()
        self.is_replicating = True
        self.fails_after_commit = False
        self.is_deposed = False
        self.problem = None
        self.shared_tracebacks = {}
        self.is_disk_verified = True

    @property
    def is_leader(self):
        return self.cluster.leader_name == self.name

    def get_leader_name(self):
        return self.cluster.leader_name

    def describe_problem(self):
        return self.problem

    def has_caught_up(self):
        return self.is_disk_verified

    async def confirm_leadership(self):
        if self.is_deposed:
            raise NotLeaderError("another replica leads")

    def get_connected_mask(self):
        return self.cluster.connected_mask

    def get_slot_utilization(self):
        return np.where(self.cluster.connected_mask, 0.75, np.nan)

    def get_site_timing(self):
        return self.cluster.site_timing

    def get_time(self):
        return time.time()

    def get_awaited_sites(self, study):
        return self.cluster.awaited_sites

    def apply_entries(self):
        for entry in self.cluster.entries[self.state.log_index :]:
            self.state.apply_payload(entry.payload)

    @contextlib.asynccontextmanager
    async def read_state(self):
        if self.is_replicating:
            self.apply_entries()
        yield self.state

    async def execute_command(self, command):
        if not self.is_leader:
            raise NotLeaderError("not the leader")
        self.apply_entries()
        try:
            events = convert_to_events(self.state, command, time.time())
        except BlindtuneError as error:
            for event in list_refusal_events(self.state, command, error):
                self.cluster.append_event(event)
            raise
        for event in events:
            self.cluster.append_event(event)
            if self.fails_after_commit:
                raise NotLeaderError("leadership was lost during the append")

    async def read_entries(self, after_index):
        return self.cluster.entries[after_index : after_index + self.cluster.page_size]


class MockCluster:
    """Serves from a background thread. Tests append events, and the replicas apply them."""

    def __init__(self, directory, site_names, replica_count=3, page_size=4, **roster_options):
        self._sockets = {
            f"replica-{index}": socket.create_server(("127.0.0.1", 0))
            for index in range(replica_count)
        }
        addresses = [
            # Only the API port is ever opened or contacted.
            ReplicaAddress(
                name, "127.0.0.1", 4 * index + 1, listener.getsockname()[1],
                *range(4 * index + 2, 4 * index + 5),
            )
            for index, (name, listener) in enumerate(self._sockets.items())
        ]  # fmt: skip
        consortium = provision_consortium(
            directory, site_names, addresses, users=USERS, **roster_options
        )
        self.roster = consortium.roster
        self.kits = {
            name: load_user_kit(path) for name, path in consortium.user_kit_directories.items()
        }
        self.replicas = [
            MockReplica(self, load_replica_kit(path))
            for path in consortium.replica_kit_directories.values()
        ]
        self.urls = [address.api_url for address in addresses]
        self.leader_name = addresses[-1].name
        self.connected_mask = self.roster.active_mask.copy()
        self.awaited_sites = []
        self.site_timing = SiteTiming([None] * len(site_names), {}, 0.0, 0.0)
        self.page_size = page_size
        self.entries = []
        self.append_event(RosterAdopted(self.roster))
        self.loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self.loop.run_forever)
        self._runners = {}

    def __enter__(self):
        self._thread.start()
        for replica in self.replicas:
            self.run_coroutine(self._start_server(replica))
        return self

    def __exit__(self, *exception_info):
        for name in list(self._runners):
            self.stop_replica(name)
        self.loop.call_soon_threadsafe(self.loop.stop)
        self._thread.join()
        self.loop.close()

    def append_event(self, event, unix_time=None):
        previous_hash = self.entries[-1].entry_hash if self.entries else GENESIS_HASH
        payload = encode_record(time.time() if unix_time is None else unix_time, event)
        self.entries += chain_payloads(previous_hash, len(self.entries) + 1, [payload])

    def stop_replica(self, name):
        self.run_coroutine(self._runners.pop(name).cleanup())

    def run_coroutine(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self.loop).result()

    async def _start_server(self, replica):
        runner = web.AppRunner(create_api_application(replica), access_log=None, shutdown_timeout=1)
        self._runners[replica.name] = runner
        await runner.setup()
        context = replica.kit.create_api_ssl_context()
        await web.SockSite(runner, self._sockets[replica.name], ssl_context=context).start()
