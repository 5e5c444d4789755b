"""Loopback links with delay and partitions. Usage: network_proxy.py CONFIG_JSON

Each site has a CONNECT proxy port. If `listen_host` is not 127.0.0.1, the replicas' other ports are
relayed too. Each JSON line on standard input updates `STATE`. `blocked` maps "NODE|NODE" to "drop"
(data is held until the link is restored) "drop_up" or "drop_down" (the same, to or from the replica
only), "delay" (1 s more in each direction), or "reset" (connections are closed and refused).
"""

import asyncio
import contextlib
import json
import random
import sys
import time
from functools import partial
from pathlib import Path

import uvloop

CONFIG = json.loads(sys.argv[1])
STATE = {"blocked": {}, "pids": {}, "round_trip": CONFIG["round_trip"]}
CONNECTIONS = {}
MAPPED_ADDRESS_PREFIX = "0000000000000000FFFF0000"


def has_replica_partition(state=STATE):
    return any(
        mode and link.count("replica") == 2 for link, mode in state.get("blocked", {}).items()
    )


def get_link_mode(source, target):
    """A peer connection's `source` is its address pair until `resolve_sources` has named its
    replica.
    """
    if source.startswith("0100007F"):
        return "drop" if has_replica_partition() else None
    return STATE["blocked"].get(f"{source}|{target}") or STATE["blocked"].get(f"{target}|{source}")


def find_socket_owners():
    """Return the replica whose process tree owns each connection, by its address pair in
    /proc/net/tcp. gRPC uses IPv6 sockets with mapped addresses, which are in /proc/net/tcp6.
    """
    owners = {}
    for name, pid in STATE["pids"].items():
        pids = [pid]
        for each in pids:
            with contextlib.suppress(OSError):
                pids += [
                    int(child)
                    for path in Path(f"/proc/{each}/task").glob("*/children")
                    for child in path.read_text().split()
                ]
                for path in Path(f"/proc/{each}/fd").iterdir():
                    with contextlib.suppress(OSError):
                        owners[str(path.readlink())] = name
    tables = (path.read_text() for path in Path("/proc/net").glob("tcp*"))
    rows = [line.split() for table in tables for line in table.splitlines()[1:]]
    return {
        f"{row[1]} {row[2]}".replace(MAPPED_ADDRESS_PREFIX, ""): owners[socket]
        for row in rows
        if (socket := f"socket:[{row[9]}]") in owners
    }


async def resolve_sources():
    """The lookup is slow, so it runs only during a partition of the replicas, for all connections
    at once.
    """
    while True:
        await asyncio.sleep(0.1)
        if has_replica_partition():
            await update_sources()


async def update_sources():
    if links := [link for link in CONNECTIONS.values() if link[0].startswith("0100007F")]:
        addresses, owners = [link[0] for link in links], await asyncio.to_thread(find_socket_owners)
        for link, address in zip(links, addresses, strict=False):
            link[0] = owners.get(address, "closed")


async def relay_stream(reader, writer, link, is_delayed, one_way_mode):
    queue = asyncio.Queue()

    async def read_chunks():
        chunk = True
        while chunk:
            try:
                chunk = await reader.read(65536)
            except OSError:
                chunk = b""
            # A retransmission delays its connection only, so that a redundant copy arrives first.
            loss_seconds = (random.random() < 0.03) * STATE["round_trip"]
            queue.put_nowait(
                (
                    time.monotonic()
                    + is_delayed
                    * (loss_seconds + STATE["round_trip"] / 2 + (get_link_mode(*link) == "delay")),
                    chunk,
                )
            )

    task = asyncio.create_task(read_chunks())
    while True:
        due_time, chunk = await queue.get()
        if due_time > time.monotonic():
            await asyncio.sleep(due_time - time.monotonic())
        while get_link_mode(*link) in ("drop", one_way_mode):
            await asyncio.sleep(0.05)
        if not chunk or writer.is_closing():
            break
        writer.write(chunk)
    task.cancel()
    writer.close()


async def relay_connection(reader, writer, link, port, is_site):
    try:
        if get_link_mode(*link) == "reset":
            raise OSError(f"link {link} is blocked")
        upstream_reader, upstream_writer = await asyncio.open_connection(
            CONFIG["listen_host"], port
        )
    except OSError:
        writer.close()
        return
    if is_site and not writer.is_closing():
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
    CONNECTIONS[writer, upstream_writer] = link
    await asyncio.gather(
        relay_stream(reader, upstream_writer, link, is_site, "drop_up"),
        relay_stream(upstream_reader, writer, link, is_site, "drop_down"),
    )
    del CONNECTIONS[writer, upstream_writer]


async def handle_site(site, reader, writer):
    try:
        port = int((await reader.readuntil(b"\r\n\r\n")).split()[1].rsplit(b":", 1)[1])
        replica = {value: name for name, value in CONFIG["replica_ports"].items()}[port]
    except (OSError, KeyError, asyncio.IncompleteReadError):
        writer.close()
        return
    await relay_connection(reader, writer, (site, replica), port, True)


async def handle_peer(replica, port, reader, writer):
    peer = writer.get_extra_info("peername")
    source = "closed" if not peer else f"0100007F:{peer[1]:04X} 0100007F:{port:04X}"
    await relay_connection(reader, writer, [source, replica], port, False)


async def serve_links():
    servers = [
        await asyncio.start_server(partial(handle_site, site), "127.0.0.1", port)
        for site, port in CONFIG["site_ports"].items()
    ]
    if CONFIG["listen_host"] != "127.0.0.1":
        for replica, port in CONFIG["replica_ports"].items():
            servers += [
                await asyncio.start_server(
                    partial(handle_peer, replica, port + offset), "127.0.0.1", port + offset
                )
                for offset in range(1, 5)
            ]
    resolver = asyncio.create_task(resolve_sources())
    while line := await asyncio.to_thread(sys.stdin.readline):
        update = json.loads(line)
        if has_replica_partition(update):
            await update_sources()
        STATE.update(update)
        for writers, link in list(CONNECTIONS.items()):
            for writer in writers if get_link_mode(*link) == "reset" else ():
                writer.close()
    resolver.cancel()


uvloop.run(serve_links())
