"""Delays, rate-limits and drops the IP packets of site links. It needs no `netem` in the kernel.

Each site dials an address of its own, which is routed to a TUN device. The router swaps a packet's
source and destination, which keeps its checksums, and so reflects it to `LOCAL_HOST`.
"""

import asyncio
import contextlib
import fcntl
import heapq
import itertools
import os
import random
import struct
import subprocess
import time
from collections.abc import MutableSequence, Sequence
from dataclasses import dataclass
from multiprocessing.connection import Connection

from blindtune.simulation.clock import CampaignClock
from blindtune.simulation.conditions import compute_link_conditions
from blindtune.simulation.scenario import Scenario

LOCAL_HOST = "198.18.255.1"  # RFC 2544 reserves this network for benchmarks.
UPSTREAM, DOWNSTREAM = 0, 1
_TUNSETIFF, _IFF_TUN, _IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
_MTU = 1500
_IPV4_WITHOUT_OPTIONS = 0x45
_TICK_SECONDS = 0.002
_UPDATE_INTERVAL_SECONDS = 0.05


@dataclass(frozen=True)
class RouterSettings:
    """What the scenario's links do not define.

    Attributes:
        burst_packet_count: Losses come in runs of this many packets of a link's direction.
        queue_seconds: A packet that would wait longer for its link is dropped.
        congestion_control: The algorithm of sockets that request none.
        cut_directions: The directions that a replica loses when it is cut from the sites.
    """

    loss_probability: float = 0.0
    burst_packet_count: int = 1
    queue_seconds: float = 0.3
    congestion_control: str = "cubic"
    cut_directions: tuple[int, ...] = (UPSTREAM, DOWNSTREAM)


def run_ip(arguments: str) -> None:
    subprocess.run(["ip", *arguments.split()], check=True)


def _open_device(subnet_index: int, congestion_control: str) -> int:
    name, descriptor = f"sites{subnet_index}", os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    request = struct.pack("16sH22x", name.encode(), _IFF_TUN | _IFF_NO_PI)
    fcntl.ioctl(descriptor, _TUNSETIFF, request)
    run_ip(f"address replace {LOCAL_HOST}/32 dev lo")
    run_ip(f"link set {name} up mtu {_MTU} txqueuelen 20000")
    run_ip(
        f"route add 198.18.{subnet_index}.0/24 dev {name} src {LOCAL_HOST} "
        f"congctl {congestion_control}"
    )
    return descriptor


async def route_packets(
    scenario: Scenario,
    settings: RouterSettings,
    subnet_index: int,
    site_indices: range,
    replica_ports: Sequence[int],
    clock: CampaignClock,
    byte_counts: MutableSequence[int],
    is_replica_cut: Sequence[int],
    host_pipe: Connection,
) -> None:
    """Send the address of each site through `host_pipe`, and serve their links."""
    descriptor = _open_device(subnet_index, settings.congestion_control)
    host_pipe.send([f"198.18.{subnet_index}.{offset + 1}" for offset in range(len(site_indices))])
    replica_indices = {port.to_bytes(2): index for index, port in enumerate(replica_ports)}
    idle_times, loss_counts = [0.0] * len(byte_counts), [0] * len(byte_counts)
    queue: list[tuple[float, int, int, int, bytes]] = []
    sequence_numbers, update_time = itertools.count(), 0.0

    def enqueue_packet(packet: bytes) -> None:
        offset = packet[19] - 1
        direction = UPSTREAM if packet[22:24] in replica_indices else DOWNSTREAM
        replica_index = replica_indices.get(packet[20:22] if direction else packet[22:24])
        if packet[0] != _IPV4_WITHOUT_OPTIONS or replica_index is None:
            return
        link, channel = links[offset], 2 * site_indices[offset] + direction
        if link.is_cut or idle_times[channel] > now + settings.queue_seconds:
            return
        idle_times[channel] = max(idle_times[channel], now) + len(packet) / link.bytes_per_second
        if random.random() < settings.loss_probability / settings.burst_packet_count:
            loss_counts[channel] += settings.burst_packet_count
        if loss_counts[channel]:
            loss_counts[channel] -= 1
        else:
            packet = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
            due_time = idle_times[channel] + link.delay_seconds - _TICK_SECONDS
            heapq.heappush(
                queue, (due_time, next(sequence_numbers), channel, replica_index, packet)
            )

    while True:
        await asyncio.sleep(_TICK_SECONDS)
        if (now := time.monotonic()) >= update_time:
            update_time = now + _UPDATE_INTERVAL_SECONDS
            times = clock.get_elapsed_seconds(), clock.get_step_seconds()
            links = [compute_link_conditions(scenario, index, *times) for index in site_indices]
        with contextlib.suppress(BlockingIOError):
            while True:
                enqueue_packet(os.read(descriptor, _MTU))
        while queue and queue[0][0] <= now:
            _, _, channel, replica_index, packet = heapq.heappop(queue)
            is_cut = is_replica_cut[replica_index] and channel % 2 in settings.cut_directions
            if not is_cut or links[channel // 2 - site_indices[0]].is_exempt:
                byte_counts[channel] += os.write(descriptor, packet)
