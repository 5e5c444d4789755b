"""CPU time of the leader's process and its gateway workers for the bulk messages of a round.

    uv run python -m benchmarks.gateway --site-count 1000

Each site answers a `Shares` message with an `Escrow` of the real size, over TLS on loopback.
"""

import argparse
import asyncio
import logging
import multiprocessing
import resource
import tempfile
import time
from pathlib import Path

import aiohttp
import psutil
import uvloop

from blindtune.concurrency import run_until_first_exit
from blindtune.coordinator.runtime.gateway.hub import SiteGateway, count_gateway_processes
from blindtune.coordinator.runtime.process import create_listener
from blindtune.crypto.keys import KEY_SIZE
from blindtune.deployment.addresses import ReplicaAddress
from blindtune.deployment.kits import load_replica_kit, load_site_kit
from blindtune.deployment.provisioning import provision_consortium
from blindtune.protocol import messages
from blindtune.protocol.version import SUBPROTOCOL

SITE_PROCESS_COUNT = 4
EXCHANGE_COUNT = 20
SHARE_CIPHERTEXT_SIZE = 10  # Five packed shares.


async def answer_requests(kit_directory: Path, session: aiohttp.ClientSession) -> None:
    kit = load_site_kit(kit_directory)
    count = kit.roster.site_count
    ciphertexts = bytes(2 * count // 3 * SHARE_CIPHERTEXT_SIZE)  # n - t at the default K.
    escrow = messages.Escrow(1, ciphertexts, bytes(count * KEY_SIZE), b"")
    frame, url = messages.encode_message(escrow), kit.replicas[0].site_url
    context = kit.create_ssl_context()
    async with session.ws_connect(url, ssl=context, protocols=[SUBPROTOCOL]) as websocket:
        async for _ in websocket:
            await websocket.send_bytes(frame)


def run_sites(kit_directories: list[Path]) -> None:
    async def answer_all() -> None:
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
            await asyncio.gather(*(answer_requests(path, session) for path in kit_directories))

    uvloop.run(answer_all())


class EventCounter:
    """A `SiteListener` that counts connections and messages."""

    def __init__(self) -> None:
        self.event_count = 0

    def handle_connect(self, site_index: int) -> None:
        self.event_count += 1

    def handle_disconnect(self, site_index: int) -> None:
        pass

    def handle_message(
        self, site_index: int, message: messages.SiteMessage, arrival_time: float
    ) -> None:
        self.event_count += 1

    async def wait_for_events(self, event_count: int) -> None:
        while self.event_count < event_count:
            await asyncio.sleep(0.005)
        self.event_count = 0


async def measure_exchanges(
    gateway: SiteGateway, counter: EventCounter, site_count: int, site_process_ids: set[int | None]
) -> None:
    await counter.wait_for_events(site_count)
    workers = [child for child in psutil.Process().children() if child.pid not in site_process_ids]

    def read_clocks() -> list[float]:
        worker_seconds = sum(sum(worker.cpu_times()[:2]) for worker in workers)
        return [time.monotonic(), time.process_time(), worker_seconds]

    shares = messages.Shares(1, b"", memoryview(bytes(2 * site_count // 3 * SHARE_CIPHERTEXT_SIZE)))
    start_times = read_clocks()
    for _ in range(EXCHANGE_COUNT):
        gateway.send_frames(gateway.encode_messages([([i], shares) for i in range(site_count)]))
        await counter.wait_for_events(site_count)
    for name, start, end in zip(
        ("elapsed", "leader CPU", "worker CPU"), start_times, read_clocks(), strict=True
    ):
        print(f"{name}: {1000 * (end - start) / EXCHANGE_COUNT:.0f} ms per exchange")


async def run_benchmark(directory: Path, site_count: int) -> None:
    listener = create_listener("127.0.0.1", 0)
    address = ReplicaAddress("replica", "127.0.0.1", listener.getsockname()[1], 1, 2, 3, 4)
    consortium = provision_consortium(directory, [f"s{i}" for i in range(site_count)], [address])
    counter = EventCounter()
    kit = load_replica_kit(consortium.replica_kit_directories["replica"])
    gateway = SiteGateway(kit, counter, directory / "models")
    serving = gateway.serve_sites(
        listener, count_gateway_processes(site_count), logging.basicConfig
    )
    site_process_ids = set()
    for index in range(SITE_PROCESS_COUNT):
        kit_directories = consortium.site_kit_directories[index::SITE_PROCESS_COUNT]
        process = multiprocessing.get_context("spawn").Process(
            target=run_sites, args=(kit_directories,), daemon=True
        )
        process.start()
        site_process_ids.add(process.pid)
    await run_until_first_exit(
        serving, measure_exchanges(gateway, counter, site_count, site_process_ids)
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--site-count", type=int, default=1000)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as temporary_directory:
        uvloop.run(run_benchmark(Path(temporary_directory, "kits"), parser.parse_args().site_count))
