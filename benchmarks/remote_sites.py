"""Runs a scenario like `blindtune simulate`, faults included, with the sites on other machines.

    python -m benchmarks.remote_sites replicas SCENARIO.toml DIRECTORY --host HOST --machine-count 4
    python -m benchmarks.remote_sites sites SCENARIO.toml DIRECTORY --host HOST   # on four others

The first machine, at HOST, has all replicas and writes the report. Each other one gets the kits
and an equal range of the sites, shares the campaign's clock, and returns its traces and ledgers.
Nothing is authenticated, so use a private network. The machines' wall clocks must agree.
"""

import asyncio
import contextlib
import io
import socket
import subprocess
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer
from rich.console import Console

from blindtune.deployment.addresses import PORT_COUNT, ReplicaAddress, parse_replica_address
from blindtune.deployment.kits import load_site_kit
from blindtune.simulation.campaign import build_studies
from blindtune.simulation.clock import CampaignClock
from blindtune.simulation.cluster.faults import ProcessFaultInjector
from blindtune.simulation.cluster.network import SimulatedNetwork
from blindtune.simulation.cluster.replicas import ADVERTISED_HOST, ReplicaProcesses
from blindtune.simulation.cluster.resources import ResourceMonitor
from blindtune.simulation.cluster.site_fleet import SiteFleet
from blindtune.simulation.cluster.workers import prepare_workers
from blindtune.simulation.driver import STARTUP_TIMEOUT_SECONDS, create_polling_client
from blindtune.simulation.layout import RunLayout, get_replica_name, get_site_name
from blindtune.simulation.report.build import write_results
from blindtune.simulation.report.summary import print_summary
from blindtune.simulation.runner import check_prerequisites, run_campaign, run_interruptibly
from blindtune.simulation.scenario import Scenario, load_scenario
from blindtune.simulation.scenario_faults import RestartSites

POLL_SECONDS = 0.02
app = typer.Typer(pretty_exceptions_enable=False)
Host = Annotated[str, typer.Option(help="The replicas' machine, as the others reach it.")]
Port = Annotated[int, typer.Option(help="For the clock. The replicas use the following ports.")]


class Start(msgspec.Struct):
    sites: tuple[int, int]
    seed: int
    kits_archive: bytes


class Status(msgspec.Struct):
    """Each side sends the first two fields. A site machine sends the next three."""

    start_time: float
    step_seconds: dict[str, float]
    waiting_site_count: int = 0
    exit_codes: dict[str, int] = {}
    byte_counts: list[tuple[int, int]] = []
    is_cut_from_sites: list[int] = []
    is_finished: bool = False


def send_frame(stream: io.BufferedRWPair, message: Start | Status) -> None:
    payload = msgspec.msgpack.encode(message)
    stream.write(len(payload).to_bytes(4) + payload)
    stream.flush()


def receive_frame(stream: io.BufferedRWPair) -> bytes:
    return stream.read(int.from_bytes(stream.read(4)))


def open_stream(connection: socket.socket) -> io.BufferedRWPair:
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection.makefile("rwb")


def run_tar(layout: RunLayout, *arguments: str | Path, **options: Any) -> bytes:
    """`tarfile` would extract the gigabytes of all machines on one core."""
    command = ["tar", "--directory", layout.run_directory, "--file", "-", *arguments]
    return subprocess.run(command, check=True, **options).stdout


class RemoteLinks(SimulatedNetwork):
    """The replicas advertise loopback addresses to each other, and accept the sites at `host`."""

    def __init__(self, host: str, first_port: int, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.replica_bind_host = host if self._has_partitions else "0.0.0.0"
        self.statuses: dict[range, Status] = {}
        self._first_port = first_port

    def reserve_addresses(self) -> contextlib.nullcontext[list[ReplicaAddress]]:
        return contextlib.nullcontext(
            [
                parse_replica_address(
                    get_replica_name(index),
                    f"{ADVERTISED_HOST}:{self._first_port + PORT_COUNT * index}",
                )
                for index in range(self._scenario.replica_count)
            ]
        )

    def start_links(self, targets: Sequence[tuple[str, int]], site_indices: range) -> None:
        """The sites' machines shape the links."""

    def get_byte_counts(self) -> list[tuple[int, int]]:
        ranges = sorted(self.statuses, key=lambda sites: sites.start)
        return [counts for sites in ranges for counts in self.statuses[sites].byte_counts]


class RemoteFleet(SiteFleet):
    """Has no process of its own. One thread serves each machine."""

    def __init__(
        self, listener: socket.socket, machine_count: int, links: RemoteLinks, *arguments: Any
    ) -> None:
        scenario, layout, site_indices, *others = arguments
        super().__init__(scenario, layout, range(0), *others)
        self._links, self._is_finished = links, False
        self._exit_codes: dict[str, int] = {}
        bounds = [len(site_indices) * index // machine_count for index in range(machine_count + 1)]
        executor = ThreadPoolExecutor(machine_count)
        self._futures = [
            executor.submit(self._serve_machine, listener, sites)
            for sites in map(range, bounds, bounds[1:])
        ]

    def _serve_machine(self, listener: socket.socket, sites: range) -> None:
        clock, layout = self._clock, self._layout
        kits = run_tar(layout, "--create", layout.consortium_directory.name, capture_output=True)
        with listener.accept()[0] as connection, open_stream(connection) as stream:
            send_frame(stream, Start((sites.start, sites.stop), self._scenario.seed, kits))
            is_finished = False
            while not is_finished:
                status = msgspec.msgpack.decode(receive_frame(stream), type=Status)
                clock.merge_clock(status.start_time, status.step_seconds)
                self._links.statuses[sites], is_finished = status, self._is_finished
                self._exit_codes.update(status.exit_codes)
                reply = Status(clock.start_time, clock.get_step_seconds(), is_finished=is_finished)
                reply.is_cut_from_sites = list(self._links.is_cut_from_sites)
                send_frame(stream, reply)
            # Every machine has its own `stored-digests`, which only the writers need.
            run_tar(layout, "--extract", "--exclude", "stored-digests", stdin=connection)

    def count_waiting_sites(self) -> int:
        return sum(status.waiting_site_count for status in self._links.statuses.values())

    def collect_exits(self) -> dict[str, int]:
        for future in self._futures:
            if future.done():
                future.result()
        return {name: self._exit_codes.pop(name) for name in list(self._exit_codes)}

    def close(self) -> None:
        """Stop the sites, and wait for their files."""
        self._is_finished = True
        for future in self._futures:
            future.result()


@app.command("replicas")
def run_replicas(
    scenario_path: Path,
    output_directory: Path,
    host: Host,
    machine_count: int = 4,
    port: Port = 7399,
    seed: int | None = None,
) -> None:
    scenario, layout = load_scenario(scenario_path, seed), RunLayout(output_directory.absolute())
    studies, console = build_studies(scenario), Console(highlight=False)
    site_speeds = check_prerequisites(scenario, studies)
    networks: list[RemoteLinks] = []

    def create_network(*arguments: Any) -> RemoteLinks:
        networks.append(RemoteLinks(socket.gethostbyname(host), port + 1, *arguments))
        return networks[0]

    def create_fleet(*arguments: Any) -> RemoteFleet:
        return RemoteFleet(listener, machine_count, networks[0], *arguments)

    with layout.claim_directory(), socket.create_server((host, port)) as listener:
        listener.settimeout(STARTUP_TIMEOUT_SECONDS)
        run_interruptibly(
            run_campaign(
                scenario, studies, site_speeds, layout, console, False, create_network, create_fleet
            )
        )
        report = write_results(scenario, studies, layout, ())
    print_summary(report, layout, console)
    raise typer.Exit(not report.is_success)


async def supervise_sites(
    scenario: Scenario, layout: RunLayout, host: str, sites: range, stream: io.BufferedRWPair
) -> None:
    """Run `sites` and their faults until the replicas' machine has finished."""
    prepare_workers([table.objective.partition(":")[0] for table in scenario.studies])
    clock, monitor = CampaignClock(), ResourceMonitor()
    kit = load_site_kit(layout.get_kit_directory("sites", get_site_name(sites.start)))
    with contextlib.ExitStack() as stack:
        network = SimulatedNetwork(scenario, layout, clock, monitor)
        stack.callback(network.close)
        network.start_links([(host, replica.site_port) for replica in kit.replicas], sites)
        fleet = SiteFleet(scenario, layout, sites, network.link_addresses, clock, monitor)
        stack.callback(fleet.close)
        unstarted_replicas = ReplicaProcesses(scenario, layout, host, monitor)
        stack.callback(unstarted_replicas.close)
        for process_sites in fleet.site_ranges:
            fleet.end_outage(process_sites)

        async def exchange_status() -> bool:
            await asyncio.sleep(POLL_SECONDS)
            status = Status(clock.start_time, clock.get_step_seconds(), fleet.count_waiting_sites())
            status.exit_codes = fleet.collect_exits() | network.collect_exits()
            status.byte_counts = network.get_byte_counts()[sites.start : sites.stop]
            send_frame(stream, status)
            frame = await asyncio.to_thread(receive_frame, stream)
            reply = msgspec.msgpack.decode(frame, type=Status)
            clock.merge_clock(reply.start_time, reply.step_seconds)
            network.is_cut_from_sites[:] = reply.is_cut_from_sites
            return not reply.is_finished

        while clock.get_elapsed_seconds() < 0:
            if not await exchange_status():
                return
        async with create_polling_client(layout) as client, asyncio.TaskGroup() as group:
            injector = ProcessFaultInjector(
                scenario, layout, clock, client, unstarted_replicas, fleet, network
            )
            faults = [fault for fault in scenario.faults if isinstance(fault, RestartSites)]
            tasks = [group.create_task(injector.inject_fault(fault)) for fault in faults]
            while await exchange_status():
                pass
            for task in tasks:
                task.cancel()


def connect_socket(host: str, port: int) -> socket.socket:
    deadline_time = time.monotonic() + STARTUP_TIMEOUT_SECONDS
    while time.monotonic() < deadline_time:
        with contextlib.suppress(ConnectionRefusedError):
            return socket.create_connection((host, port))
        time.sleep(1)
    return socket.create_connection((host, port))


@app.command("sites")
def run_sites(scenario_path: Path, output_directory: Path, host: Host, port: Port = 7399) -> None:
    layout = RunLayout(output_directory.absolute())
    with (
        layout.claim_directory(),
        connect_socket(host, port) as connection,
        open_stream(connection) as stream,
    ):
        start = msgspec.msgpack.decode(receive_frame(stream), type=Start)
        run_tar(layout, "--extract", input=start.kits_archive)
        scenario, sites = load_scenario(scenario_path, start.seed), range(*start.sites)
        run_interruptibly(
            supervise_sites(scenario, layout, socket.gethostbyname(host), sites, stream)
        )
        run_tar(layout, "--create", "traces", "logs", "data", stdout=connection)


if __name__ == "__main__":
    app()
