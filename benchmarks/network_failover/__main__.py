"""Injects one fault into 12 sites and 3 replicas, and prints the longest time without a decision.

    uv run python -m benchmarks.network_failover power_loss DIRECTORY --duration-seconds 3

It needs root, `ip` from iproute2, and etcd.
"""

import asyncio
import contextlib
import enum
import json
import time
from pathlib import Path

import numpy as np
import typer
import uvloop

from benchmarks.network_failover.consortium import REPLICA_HOSTS, Consortium
from benchmarks.network_failover.network import Network
from blindtune.simulation.trace.events import Connected

STARTUP_TIMEOUT_SECONDS = 120
WARM_UP_SECONDS = 10


class Fault(enum.StrEnum):
    NONE = "none"
    # All replicas are off for the duration.
    POWER_LOSS = "power_loss"
    # The followers are cut from the sites for the duration. As that ends, the leader is.
    HEALED_FOLLOWERS = "healed_followers"
    # All replicas are cut from the sites for the duration.
    SITE_PARTITION = "site_partition"
    # The same, but the replica that leads at its end stays cut off.
    PARTIAL_RECOVERY = "partial_recovery"
    KILL_LEADER = "kill_leader"
    LEADER_POWER_LOSS = "leader_power_loss"


async def inject_fault(consortium: Consortium, fault: Fault, duration_seconds: float) -> None:
    network, leader = consortium.network, consortium.find_last_election()[1]
    match fault:
        case Fault.POWER_LOSS:
            for host in REPLICA_HOSTS:
                consortium.cut_power(host)
            await asyncio.sleep(duration_seconds)
            for host in REPLICA_HOSTS:
                consortium.start_replica(host)
        case Fault.HEALED_FOLLOWERS:
            network.partitioned_hosts = set(REPLICA_HOSTS) - {leader}
            await asyncio.sleep(duration_seconds)
            network.partitioned_hosts = {leader}
        case Fault.SITE_PARTITION:
            network.partitioned_hosts = set(REPLICA_HOSTS)
            await asyncio.sleep(duration_seconds)
            network.partitioned_hosts = set()
        case Fault.PARTIAL_RECOVERY:
            network.partitioned_hosts = set(REPLICA_HOSTS)
            await asyncio.sleep(duration_seconds)
            network.partitioned_hosts = {consortium.find_last_election()[1]}
        case Fault.KILL_LEADER:
            consortium.kill_processes(leader)
        case Fault.LEADER_POWER_LOSS:
            consortium.cut_power(leader)


async def measure_fault(
    consortium: Consortium, fault: Fault, duration_seconds: float, observed_seconds: float
) -> dict[str, float]:
    """The `after` times count from the fault's last action.

    They concern the last election, and the first decision that follows it.
    """
    consortium.start_campaign()
    async with asyncio.timeout(STARTUP_TIMEOUT_SECONDS):
        while not consortium.read_decision_times():
            await asyncio.sleep(1)
    await asyncio.sleep(WARM_UP_SECONDS)
    start_time = time.time()
    await inject_fault(consortium, fault, duration_seconds)
    last_action_time = time.time()
    await asyncio.sleep(observed_seconds)
    end_time = time.time()
    times = np.array([start_time, *consortium.read_decision_times(), end_time])
    times = times[(times >= start_time) & (times <= end_time)]
    election_time = consortium.find_last_election()[0]
    resumption_time = times[times > max(election_time, last_action_time)].min(initial=end_time)
    return {
        "longest_gap_seconds": round(np.diff(times).max(), 2),
        "elected_after_seconds": round(election_time - last_action_time, 2),
        "resumed_after_seconds": round(resumption_time - last_action_time, 2),
        "update_count": len(times) - 2,
        "reconnection_count": sum(
            isinstance(event, Connected) and start_time <= event.time <= end_time
            for event in consortium.read_site_events()
        ),
    }


def main(
    fault: Fault,
    output_directory: Path,
    duration_seconds: float = 3.0,
    observed_seconds: float = 30.0,
    round_trip_ms: float = 50.0,
    loss_percent: float = 0.0,
) -> None:
    async def run_benchmark() -> dict[str, float]:
        with (
            contextlib.closing(Network(round_trip_ms / 1000, loss_percent / 100)) as network,
            contextlib.closing(Consortium(network, output_directory)) as consortium,
        ):
            return await measure_fault(consortium, fault, duration_seconds, observed_seconds)

    print(json.dumps(uvloop.run(run_benchmark())))


if __name__ == "__main__":
    typer.run(main)
