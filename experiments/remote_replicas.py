"""Like `benchmarks.remote_sites`, with one machine for each replica.

    export REPLICA_HOSTS=HOST0,HOST1,HOST2
    python -m experiments.remote_replicas replicas SCENARIO.toml DIRECTORY --host HOST0
    python -m experiments.remote_replicas replica SCENARIO.toml OTHER_DIRECTORY INDEX --host HOST0
    python -m experiments.remote_replicas sites SCENARIO.toml DIRECTORY --host HOST0

Run the first on HOST0, the second on each of the hosts, and the third on four other machines.
A replica's machine gets the kits and the campaign's start time. It injects the scenario's
`kill_leader` and `pause_leader` itself, and supports no other fault of a replica. It prints its
disk and network counters every 2 s. Nothing is authenticated, so use a private network.
"""

import asyncio
import contextlib
import json
import os
import re
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

import msgspec
import psutil

from benchmarks import remote_sites
from blindtune.client import AsyncClient
from blindtune.deployment.addresses import parse_replica_address
from blindtune.simulation import runner
from blindtune.simulation.campaign_record import CampaignRecord
from blindtune.simulation.clock import CampaignClock
from blindtune.simulation.cluster.faults import ProcessFaultInjector
from blindtune.simulation.cluster.network import SimulatedNetwork
from blindtune.simulation.cluster.replicas import ReplicaProcesses
from blindtune.simulation.cluster.resources import ResourceMonitor
from blindtune.simulation.cluster.workers import prepare_workers
from blindtune.simulation.driver import CampaignDriver, create_polling_client
from blindtune.simulation.layout import USER_NAME, RunLayout, get_replica_name
from blindtune.simulation.scenario import load_scenario
from blindtune.simulation.scenario_faults import KillLeader, PauseLeader

HOSTS = [socket.gethostbyname(host) for host in os.environ["REPLICA_HOSTS"].split(",")]
KIT_PORT_OFFSET = 30
start_local_links = SimulatedNetwork.start_links
networks = []


def reserve_addresses(links):
    networks.append(links)
    return contextlib.nullcontext(
        [
            parse_replica_address(get_replica_name(index), f"{host}:{links._first_port}")
            for index, host in enumerate(HOSTS)
        ]
    )


def start_links(network, targets, site_indices):
    targets = [(host, port) for host, (_, port) in zip(HOSTS, targets, strict=True)]
    start_local_links(network, targets, site_indices)


class RemoteReplicas(ReplicaProcesses):
    """Starts no process. Sends the kits, and then the start time until the campaign ends."""

    def __init__(self, scenario, layout, *arguments):
        super().__init__(scenario, layout, *arguments)
        self._is_finished = False
        name = layout.consortium_directory.name
        kits = remote_sites.run_tar(layout, "--create", name, capture_output=True)
        listener = socket.create_server(("", networks[0]._first_port - 1 + KIT_PORT_OFFSET))
        for _ in HOSTS:
            threading.Thread(target=self._serve_machine, args=(listener, kits), daemon=True).start()

    def _serve_machine(self, listener, kits):
        with listener.accept()[0] as connection, remote_sites.open_stream(connection) as stream:
            remote_sites.send_frame(stream, remote_sites.Start((0, 0), 0, kits))
            while not self._is_finished:
                remote_sites.send_frame(stream, networks[0]._clock.start_time)
                time.sleep(0.5)

    def _start_replica(self, index):
        pass

    def close(self):
        self._is_finished = True
        super().close()


class RecordingInjector(ProcessFaultInjector):
    async def list_leaders(self):
        return [0]


async def collect_results(driver):
    """Download 20 studies at once. In sequence, 200 take minutes under load."""
    kit_directory, semaphore = (
        driver._layout.get_kit_directory("users", USER_NAME),
        asyncio.Semaphore(20),
    )

    async def download_study(name):
        async with semaphore:
            return await client.list_recommendations(name), await client.download_evaluations(name)

    async with AsyncClient(kit_directory, timeout_seconds=300) as client:
        studies = {study.name: study for study in await client.list_studies()}
        names = [study.spec.name for study in driver._studies if study.spec.name in studies]
        histories, evaluations = zip(
            *await asyncio.gather(*map(download_study, names)), strict=True
        )
    record = CampaignRecord(
        start_time=driver._clock.start_time,
        end_time=driver._end_time,
        studies=[studies[name] for name in names],
        recommendations=list(histories),
    )
    return record, list(evaluations)


def print_counters(clock):
    """Per kind of peer, sum the bytes of all connections that any sample has shown."""
    byte_counts = {}
    pattern = (
        r"(\S+) +(?:\[::ffff:)?([\d.]+)\]?:(\d+)\s+[^\n]*?bytes_acked:(\d+) bytes_received:(\d+)"
    )
    while True:
        text = subprocess.run(["ss", "-tinH"], capture_output=True, text=True, check=True).stdout
        for local, host, port, sent, received in re.findall(pattern, text):
            if host not in local and host.split(".")[0] == HOSTS[0].split(".")[0]:
                byte_counts[local, host, port] = int(sent), int(received)
        row = {
            "time": round(time.time()),
            "seconds": round(max(clock.get_elapsed_seconds(), -1), 1),
        }
        for (_, host, _), counts in byte_counts.items():
            peer = get_replica_name(HOSTS.index(host)) if host in HOSTS else "sites"
            row[peer] = [sum(pair) for pair in zip(row.get(peer, (0, 0)), counts, strict=True)]
        disk = psutil.disk_io_counters()
        row |= {"writes": disk.write_count, "write_bytes": disk.write_bytes}
        print(json.dumps(row | {"cpu": psutil.cpu_percent()}), flush=True)
        time.sleep(2)


async def supervise_replica(scenario, layout, index, stream):
    clock = CampaignClock()
    threading.Thread(target=print_counters, args=(clock,), daemon=True).start()
    replicas = ReplicaProcesses(scenario, layout, "0.0.0.0", ResourceMonitor())

    async def inject_fault(fault):
        await clock.sleep_until(fault.at_seconds - 3)
        status = (await client.check_replicas())[index].status
        await clock.sleep_until(fault.at_seconds)
        if status and status.is_leader and isinstance(fault, PauseLeader):
            replicas.send_signal(index, signal.SIGSTOP)
            await asyncio.sleep(fault.duration_seconds)
            replicas.send_signal(index, signal.SIGCONT)
        elif status and status.is_leader:
            replicas.begin_outage([index])
            await asyncio.sleep(fault.duration_seconds)
            replicas.end_outage([index])

    with contextlib.closing(replicas):
        replicas.end_outage([index])
        async with create_polling_client(layout) as client:
            faults = [
                item for item in scenario.faults if isinstance(item, KillLeader | PauseLeader)
            ]
            tasks = []
            while frame := await asyncio.to_thread(remote_sites.receive_frame, stream):
                clock.merge_clock(msgspec.msgpack.decode(frame), clock.get_step_seconds())
                if not tasks and clock.get_elapsed_seconds() > 0:
                    tasks = [asyncio.create_task(inject_fault(fault)) for fault in faults]
            for task in tasks:
                task.cancel()


@remote_sites.app.command("replica")
def run_replica(
    scenario_path: Path,
    output_directory: Path,
    index: int,
    host: remote_sites.Host,
    port: remote_sites.Port = 7399,
) -> None:
    layout = RunLayout(output_directory.absolute())
    with (
        layout.claim_directory(),
        remote_sites.connect_socket(host, port + KIT_PORT_OFFSET) as connection,
        remote_sites.open_stream(connection) as stream,
    ):
        frame = remote_sites.receive_frame(stream)
        start = msgspec.msgpack.decode(frame, type=remote_sites.Start)
        remote_sites.run_tar(layout, "--extract", input=start.kits_archive)
        prepare_workers([])
        asyncio.run(supervise_replica(load_scenario(scenario_path, None), layout, index, stream))


if __name__ == "__main__":
    remote_sites.STARTUP_TIMEOUT_SECONDS = 900
    remote_sites.RemoteLinks.reserve_addresses = reserve_addresses
    SimulatedNetwork.start_links = start_links
    runner.ReplicaProcesses, runner.ProcessFaultInjector = RemoteReplicas, RecordingInjector
    CampaignDriver.collect_results = collect_results
    remote_sites.app()
