"""The partition process: it cuts a replica from the others, without privileges.

Replicas listen on `REPLICA_BIND_HOST`, and this process relays the addresses that they advertise.
etcd gives every member the same address for a peer, so the source of a connection is identified
by the process that owns its local port.
"""

import asyncio
import contextlib
import functools
import socket
from collections.abc import Sequence
from dataclasses import dataclass
from multiprocessing.connection import Connection

import psutil

from blindtune.simulation.cluster.relay import (
    Channel,
    RelayedConnection,
    accept_connections,
    create_listener,
)

REPLICA_BIND_HOST = "127.0.0.2"


class _PortLookup:
    """Lists the local TCP ports of a replica and its etcd member.

    A scan reads the machine's whole socket table, and an isolated replica reconnects many times a
    second. So one scan runs at a time, and answers every caller that was waiting at its start.
    """

    def __init__(self, process_id: int) -> None:
        self._process_id = process_id
        self._lock = asyncio.Lock()
        self._scan_count = 0
        self._ports: set[int] = set()

    async def list_ports(self) -> set[int]:
        # A scan that is already running can miss the caller's connection.
        required_scan_count = self._scan_count + 1 + self._lock.locked()
        async with self._lock:
            if self._scan_count < required_scan_count:
                self._ports = await asyncio.to_thread(self._scan_ports)
                self._scan_count += 1
        return self._ports

    def _scan_ports(self) -> set[int]:
        ports: set[int] = set()
        with contextlib.suppress(psutil.NoSuchProcess):
            replica = psutil.Process(self._process_id)
            for process in [replica, *replica.children()]:
                with contextlib.suppress(psutil.NoSuchProcess):
                    if process is replica or process.name() == "etcd":
                        ports.update(entry.laddr.port for entry in process.net_connections("tcp"))
        return ports


@dataclass(frozen=True)
class _Route:
    source_port: int
    destination_replica: int


class _PartitionRelay:
    def __init__(self, bind_host: str) -> None:
        self._bind_host = bind_host
        self._lookups_by_isolated_replica: dict[int, _PortLookup] = {}
        self._routes: dict[RelayedConnection, _Route] = {}

    async def relay_socket(self, replica: int, port: int, client_socket: socket.socket) -> None:
        connection = RelayedConnection(client_socket, Channel(), Channel())
        with client_socket, contextlib.suppress(OSError):
            self._routes[connection] = _Route(client_socket.getpeername()[1], replica)
            try:
                await self._cut_connections({connection: self._routes[connection]})
                await connection.relay_bytes(self._bind_host, port)
            finally:
                del self._routes[connection]

    async def set_isolation(self, isolated_process_ids: Sequence[int]) -> None:
        self._lookups_by_isolated_replica = {
            replica: _PortLookup(process_id)
            for replica, process_id in enumerate(isolated_process_ids)
            if process_id
        }
        for connection in self._routes:
            if connection.is_cut:
                connection.reset()
        await self._cut_connections(dict(self._routes))

    async def _cut_connections(self, routes: dict[RelayedConnection, _Route]) -> None:
        """Cut the connections to an isolated replica, and then those from one."""
        for connection, route in routes.items():
            connection.is_cut |= route.destination_replica in self._lookups_by_isolated_replica
        if all(connection.is_cut for connection in routes):
            return
        for replica, lookup in self._lookups_by_isolated_replica.items():
            isolated_ports = await lookup.list_ports()
            if replica in self._lookups_by_isolated_replica:
                for connection, route in routes.items():
                    connection.is_cut |= route.source_port in isolated_ports


async def run_partition_relay(
    host: str,
    ports_by_replica: Sequence[Sequence[int]],
    pipe: "Connection[None, list[int]]",
    bind_host: str = REPLICA_BIND_HOST,
) -> None:
    """Relay `host:port` to `bind_host:port` for every port.

    A request on `pipe` has one value per replica: its process id to isolate it, or else 0. The
    start and each request are acknowledged once they are in effect.
    """
    relay = _PartitionRelay(bind_host)
    async with asyncio.TaskGroup() as tasks:
        for replica, ports in enumerate(ports_by_replica):
            for port in ports:
                handle_socket = functools.partial(relay.relay_socket, replica, port)
                tasks.create_task(accept_connections(create_listener(host, port), handle_socket))
        while True:
            pipe.send(None)
            await relay.set_isolation(await asyncio.to_thread(pipe.recv))
