"""Runs a scenario like `blindtune simulate`, over real TCP with 1,500-byte packets.

    unshare --map-root-user --net --mount python -m benchmarks.real_tcp \\
        scenarios/consortium.toml DIRECTORY --time-limit-seconds 90 --fault power_off_leader

It needs `ip` from iproute2, and etcd. For `--fault slow_disk`, run it as root and without
`--map-root-user`.
"""

import asyncio
import enum
import socket
import subprocess
from pathlib import Path
from typing import Any

import typer
from msgspec.structs import replace
from rich.console import Console

from benchmarks.real_tcp.network import RoutedNetwork
from benchmarks.real_tcp.router import DOWNSTREAM, UPSTREAM, RouterSettings, run_ip
from blindtune.concurrency import run_until_first_exit
from blindtune.simulation import scenario_faults as faults
from blindtune.simulation.campaign import build_studies
from blindtune.simulation.layout import RunLayout, get_replica_name
from blindtune.simulation.report.build import write_results
from blindtune.simulation.report.summary import print_summary
from blindtune.simulation.runner import check_prerequisites, run_campaign, run_interruptibly
from blindtune.simulation.scenario import load_scenario

LEADER_FAULT_SECONDS = 15
SITE_OUTAGE_SECONDS = 4
DISK_STALL_SECONDS = 0.3
POLL_SECONDS = 0.1


class Fault(enum.StrEnum):
    NONE = "none"
    KILL_LEADER = "kill_leader"
    PAUSE_LEADER = "pause_leader"
    # A kill of which no FIN or RST tells the sites. Unsynced writes survive.
    POWER_OFF_LEADER = "power_off_leader"
    # The packets from the sites to the leader are lost, or those from the leader to the sites.
    CUT_TO_LEADER = "cut_to_leader"
    CUT_FROM_LEADER = "cut_from_leader"
    SITE_OUTAGE = "site_outage"
    # Until the end, the disks of all replicas accept writes only between stalls.
    SLOW_DISK = "slow_disk"


SCENARIO_FAULTS = {
    Fault.KILL_LEADER: (faults.KillLeader, LEADER_FAULT_SECONDS),
    Fault.PAUSE_LEADER: (faults.PauseLeader, LEADER_FAULT_SECONDS),
    Fault.POWER_OFF_LEADER: (faults.KillLeader, LEADER_FAULT_SECONDS),
    Fault.CUT_TO_LEADER: (faults.DisconnectLeader, LEADER_FAULT_SECONDS),
    Fault.CUT_FROM_LEADER: (faults.DisconnectLeader, LEADER_FAULT_SECONDS),
    Fault.SITE_OUTAGE: (faults.DisconnectSites, SITE_OUTAGE_SECONDS),
}
CUT_DIRECTIONS = {Fault.CUT_TO_LEADER: (UPSTREAM,), Fault.CUT_FROM_LEADER: (DOWNSTREAM,)}


async def cut_dead_replicas(network: RoutedNetwork) -> None:
    """The last packets of a killed replica are still in the routers' queues, and are lost too."""
    while True:
        await asyncio.sleep(POLL_SECONDS)
        for index, port in enumerate(network.replica_ports):
            with socket.socket() as probe:
                network.is_cut_from_sites[index] = probe.connect_ex(("127.0.0.1", port)) != 0


def mount_disk(directory: Path) -> None:
    """Give `directory` a file system of its own, until the mount namespace ends."""
    directory.mkdir(parents=True)
    image_path = directory.with_suffix(".ext4")
    subprocess.run(["mkfs.ext4", "-q", image_path, "4G"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", image_path, directory], check=True)


async def stall_disks(directories: list[Path]) -> None:
    def run_fsfreeze(option: str) -> None:
        commands = [["fsfreeze", option, directory] for directory in directories]
        for process in list(map(subprocess.Popen, commands)):
            process.wait()

    while True:
        try:
            run_fsfreeze("--freeze")
            await asyncio.sleep(DISK_STALL_SECONDS)
        finally:
            run_fsfreeze("--unfreeze")
        await asyncio.sleep(POLL_SECONDS)


def main(
    scenario_path: Path,
    output_directory: Path,
    fault: Fault = Fault.NONE,
    at_seconds: float = 45.0,
    loss_percent: float = 0.0,
    burst_packet_count: int = 1,
    congestion_control: str = RouterSettings.congestion_control,
    time_limit_seconds: float | None = None,
    seed: int | None = None,
) -> None:
    if any(link.split()[1] != "DOWN" for link in subprocess.getoutput("ip -br link").splitlines()):
        raise typer.BadParameter("run this in a new network namespace, with `unshare --net`")
    run_ip("link set lo up")
    scenario = load_scenario(scenario_path, seed)
    changes: dict[str, Any] = {
        "time_limit_seconds": time_limit_seconds or scenario.time_limit_seconds
    }
    if fault in SCENARIO_FAULTS:
        fault_type, seconds = SCENARIO_FAULTS[fault]
        changes["faults"] = [
            *scenario.faults,
            fault_type(at_seconds=at_seconds, duration_seconds=seconds),
        ]
    scenario = replace(scenario, **changes)
    if any(isinstance(item, faults.IsolateLeader) for item in scenario.faults):
        raise typer.BadParameter("the fault isolate_leader needs `blindtune simulate`")
    settings = RouterSettings(
        loss_percent / 100,
        burst_packet_count,
        congestion_control=congestion_control,
        cut_directions=CUT_DIRECTIONS.get(fault, RouterSettings.cut_directions),
    )
    studies, layout = build_studies(scenario), RunLayout(output_directory.absolute())
    site_speeds, console = check_prerequisites(scenario, studies), Console(highlight=False)
    names = map(get_replica_name, range(scenario.replica_count))
    disk_directories = list(map(layout.get_data_directory, names))

    async def run_benchmark() -> None:
        created_network: asyncio.Future[RoutedNetwork] = asyncio.Future()

        def create_network(*arguments: Any) -> RoutedNetwork:
            created_network.set_result(RoutedNetwork(settings, *arguments))
            return created_network.result()

        async def inject_fault() -> None:
            network = await created_network
            while network.get_elapsed_seconds() < at_seconds - POLL_SECONDS:
                await asyncio.sleep(POLL_SECONDS)
            if fault is Fault.POWER_OFF_LEADER:
                await cut_dead_replicas(network)
            elif fault is Fault.SLOW_DISK:
                await stall_disks(disk_directories)
            await asyncio.Future()

        campaign = run_campaign(
            scenario, studies, site_speeds, layout, console, False, create_network
        )
        await run_until_first_exit(campaign, inject_fault())

    with layout.claim_directory():
        if fault is Fault.SLOW_DISK:
            for directory in disk_directories:
                mount_disk(directory)
        run_interruptibly(run_benchmark())
        report = write_results(scenario, studies, layout, ())
    print_summary(report, layout, console)
    raise typer.Exit(bool(report.promise_violations))


if __name__ == "__main__":
    typer.run(main)
