"""Append latency, failover time, memory and disk of the log store, on one machine.

    uv run python -m tests.store.soak load --seconds 600
    uv run python -m tests.store.soak failover --repeats 8
    uv run python -m tests.store.soak faults --repeats 30

The leader appends 20 to 150 KB ten times a second, and 1 to 3 MB at every 50th append. Each run
ends by checking every acknowledged append against every replica's archive.
"""

import argparse
import asyncio
import os
import random
import shutil
import signal
import tempfile
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path

import numpy as np

from blindtune.store.config import StoreConfig
from blindtune.store.etcd.channels import TlsIdentity
from blindtune.store.etcd.client import Endpoint, EtcdRequestError
from blindtune.store.etcd.messages import MEMBER_REMOVE, STATUS
from tests.store.cluster import TIMEOUT_SECONDS
from tests.store.process_cluster import ProcessCluster
from tests.store.replica_process import Workload


def get_directory_megabytes(directory: Path) -> float:
    byte_count = 0
    for path in directory.rglob("*"):
        with suppress(FileNotFoundError):
            byte_count += path.stat().st_blocks * 512
    return byte_count / 1e6


def get_process_usage(pid: int) -> tuple[float, float]:
    """Return the resident megabytes and the CPU seconds of a process."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    cpu_seconds = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return int(fields[21]) * os.sysconf("SC_PAGE_SIZE") / 1e6, cpu_seconds


async def measure_load(cluster: ProcessCluster, seconds: float) -> None:
    start_time = time.monotonic()
    for _ in range(10):
        await asyncio.sleep(seconds / 10)
        leader, _ = await cluster.wait_for_appends(1)
        replica, directory = cluster.stores[leader], cluster.configs[leader].data_directory
        usage = map(get_process_usage, [replica.process.pid, *replica.get_child_pids()])
        etcd_megabytes = get_directory_megabytes(directory / "etcd")
        total_megabytes = get_directory_megabytes(directory)
        print(
            f"{time.monotonic() - start_time:5.0f} s: replica, etcd:",
            ", ".join(f"{megabytes:.0f} MB {cpu:.0f} CPU s" for megabytes, cpu in usage),
            f"| disk: etcd {etcd_megabytes:.0f} MB, all {total_megabytes:.0f} MB",
            flush=True,
        )
    appends = cluster.get_events("appended")
    for label, is_burst in (("20-150 KB", False), ("1-3 MB", True)):
        times = [event["seconds"] for event in appends if (event["size"] >= 10**6) == is_burst]
        p50, p99, maximum = 1000 * np.percentile(times, [50, 99, 100])
        print(f"{label}: {len(times)} appends, p50 {p50:.1f} ms, p99 {p99:.0f}, max {maximum:.0f}")
    print("elections:", len(cluster.get_events("elected")))


@asynccontextmanager
async def open_endpoint(config: StoreConfig) -> AsyncIterator[Endpoint]:
    identity = TlsIdentity.load_files(config.ca_path, config.certificate_path, config.key_path)
    address = f"{config.local_replica.host}:{config.local_replica.etcd_client_port}"
    async with asyncio.timeout(TIMEOUT_SECONDS), identity.open_channel(address) as channel:
        yield Endpoint(address, channel)


async def move_raft_leader(cluster: ProcessCluster, index: int) -> None:
    """Prepare the slower case, in which a fault of that replica also causes an election in etcd."""
    method = MEMBER_REMOVE._replace(path="/etcdserverpb.Maintenance/MoveLeader")
    request = method.request_class(id=await wait_for_voter(cluster.configs[index]))
    for config in cluster.configs:
        async with open_endpoint(config) as endpoint:
            with suppress(EtcdRequestError):  # Only the Raft leader accepts it.
                await endpoint.send_request(method, request, 3)


async def measure_failover(cluster: ProcessCluster, repeats: int) -> None:
    times: dict[str, list[float]] = {"kill": [], "pause": [], "isolate": []}
    for fault in list(times) * repeats:
        leader, term = await cluster.wait_for_appends(random.randint(35, 45))
        await move_raft_leader(cluster, leader)
        await cluster.wait_for_appends(5)
        fault_time = time.monotonic()
        if fault == "isolate":
            cluster.network.isolated_index = leader
        else:
            cluster.stores[leader].signal_group(
                signal.SIGKILL if fault == "kill" else signal.SIGSTOP
            )
        await cluster.wait_for_appends(1, after_term=term)
        times[fault].append(cluster.get_events("appended", term)[0]["time"] - fault_time)
        cluster.network.isolated_index = None
        cluster.stores[leader].signal_group(signal.SIGCONT)
        if fault == "kill":
            await cluster.stop(leader)
            await cluster.start(leader)
    for fault, seconds in times.items():
        print(f"{fault}, seconds to the next append:", *np.sort(seconds).round(2))
    print("elections:", len(cluster.get_events("elected")), "expected:", 3 * repeats + 1)


async def wait_for_voter(config: StoreConfig) -> int:
    async with open_endpoint(config) as endpoint:
        while True:
            with suppress(EtcdRequestError):
                status = await endpoint.send_request(STATUS, STATUS.request_class(), 1)
                if status.leader and not status.is_learner:
                    return status.header.member_id
            await asyncio.sleep(0.1)


async def inject_random_faults(cluster: ProcessCluster, repeats: int) -> None:
    """Damage one disk, then kill any replicas at random times while it rejoins."""
    indices = list(cluster.stores)
    for _ in range(repeats):
        fault, index = random.choice(["wipe", "rollback", "restart"]), random.choice(indices)
        directory, copy = cluster.configs[index].data_directory, cluster.directory / "copy"
        cluster.stores[index].signal_group(signal.SIGSTOP)
        await asyncio.to_thread(shutil.copytree, directory, copy)
        cluster.stores[index].signal_group(signal.SIGCONT)
        await cluster.wait_for_appends(random.choice([1, 5, 30]))
        await cluster.stop(index)
        if fault != "restart":
            cluster.wipe_disk(index)
        if fault == "rollback":
            copy.rename(directory)
        shutil.rmtree(copy, ignore_errors=True)
        await cluster.start(index)
        for _ in range(random.randint(0, 2)):
            await asyncio.sleep(random.uniform(0, 1.5))
            killed_indices = random.sample(indices, random.randint(1, len(indices)))
            await cluster.stop(*killed_indices)
            await cluster.start(*killed_indices)
        start_time = time.monotonic()
        for config in cluster.configs:
            await wait_for_voter(config)
        print(
            f"{fault} of r{index}: all vote after {time.monotonic() - start_time:.1f} s", flush=True
        )
        await cluster.wait_for_appends(5)
        await cluster.verify_archives()


async def run_benchmark(arguments: argparse.Namespace) -> None:
    workload = Workload(interval_seconds=0.1, stall_seconds=arguments.stall_seconds)
    with tempfile.TemporaryDirectory() as directory:
        async with ProcessCluster(Path(directory), arguments.replica_count, workload) as cluster:
            if arguments.benchmark == "failover":
                cluster.insert_proxies()
            await cluster.start()
            await cluster.wait_for_appends(1)
            if arguments.benchmark == "load":
                await measure_load(cluster, arguments.seconds)
            elif arguments.benchmark == "failover":
                await measure_failover(cluster, arguments.repeats)
            else:
                await inject_random_faults(cluster, arguments.repeats)
            await cluster.verify_archives()
            print("appends verified:", len(cluster.get_events("appended")))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("benchmark", choices=["load", "failover", "faults"])
    parser.add_argument("--replica-count", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=600)
    parser.add_argument("--repeats", type=int, default=8)
    parser.add_argument("--stall-seconds", type=float, default=0, help="per second and event loop")
    asyncio.run(run_benchmark(parser.parse_args()))
