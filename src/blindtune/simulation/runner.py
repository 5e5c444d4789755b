"""Runs a scenario on this machine, and stops every process that it started."""

import asyncio
import contextlib
import itertools
import logging
import signal
from collections.abc import Callable, Coroutine, Sequence
from typing import Any

from rich.console import Console

from blindtune.client import AsyncClient
from blindtune.deployment.kits import load_user_kit
from blindtune.schema.api import UnavailableError
from blindtune.schema.arrays import FloatArray
from blindtune.schema.errors import BlindtuneError
from blindtune.simulation.campaign import SimulatedStudy, measure_site_speeds
from blindtune.simulation.campaign_record import save_campaign
from blindtune.simulation.clock import CampaignClock
from blindtune.simulation.cluster.faults import ProcessFaultInjector
from blindtune.simulation.cluster.network import SimulatedNetwork
from blindtune.simulation.cluster.replicas import ReplicaProcesses
from blindtune.simulation.cluster.resources import ResourceMonitor
from blindtune.simulation.cluster.site_fleet import SiteFleet
from blindtune.simulation.cluster.workers import prepare_workers
from blindtune.simulation.driver import CampaignDriver, create_polling_client
from blindtune.simulation.layout import USER_NAME, RunLayout
from blindtune.simulation.progress import ProgressDisplay, open_progress_display
from blindtune.simulation.provisioning import provision_scenario
from blindtune.simulation.scenario import Scenario
from blindtune.simulation.scenario_faults import CancelStudy
from blindtune.simulation.sites.process import STATUS_INTERVAL_SECONDS
from blindtune.store.etcd.process import find_etcd_program

logger = logging.getLogger(__name__)

SAMPLE_INTERVAL_SECONDS = 1.0
SAMPLES_PER_MEMORY_TOTAL = 20
DRAIN_TIMEOUT_SECONDS = 5.0
LOG_TAIL_LINE_COUNT = 15


def check_prerequisites(scenario: Scenario, studies: list[SimulatedStudy]) -> FloatArray:
    """Raise if etcd is missing or an objective fails. Return the sites' speeds."""
    if scenario.replica_count > 1:
        find_etcd_program()
    return measure_site_speeds(scenario, studies)


def run_interruptibly(coroutine: Coroutine[Any, Any, None]) -> None:
    """Run `coroutine`. SIGINT and SIGTERM cancel it and raise KeyboardInterrupt."""

    async def await_coroutine() -> None:
        task = asyncio.create_task(coroutine)
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        await task

    try:
        asyncio.run(await_coroutine())
    except asyncio.CancelledError:
        raise KeyboardInterrupt from None
    except ExceptionGroup as group:
        error: Exception = group
        while isinstance(error, ExceptionGroup):
            error = error.exceptions[0]
        raise error from error.__cause__


async def run_campaign(
    scenario: Scenario,
    studies: Sequence[SimulatedStudy],
    site_speeds: FloatArray,
    layout: RunLayout,
    console: Console,
    serves_dashboard: bool,
    create_network: Callable[..., SimulatedNetwork] = SimulatedNetwork,
    create_fleet: Callable[..., SiteFleet] = SiteFleet,
) -> None:
    """Start all processes, run the campaign, and store what the report needs."""
    prepare_workers([table.objective.partition(":")[0] for table in scenario.studies])
    with contextlib.ExitStack() as stack:
        display = stack.enter_context(open_progress_display(console))
        cluster = _LocalCluster(scenario, site_speeds, layout, stack, create_network, create_fleet)
        kit = load_user_kit(layout.get_kit_directory("users", USER_NAME))

        def print_links() -> None:
            for replica in kit.replicas if serves_dashboard else ():
                console.print(f"Dashboard: {replica.api_url}/#token={kit.token}", soft_wrap=True)

        async with create_polling_client(layout) as client, asyncio.TaskGroup() as tasks:
            supervision = tasks.create_task(cluster.supervise_processes())
            await cluster.run_studies(studies, client, display, print_links)
            supervision.cancel()
        if serves_dashboard and console.is_terminal:
            cluster.sites.close()
            logger.info(
                "The campaign has ended. Ctrl-C closes the dashboard and writes the report."
            )
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.Event().wait()


class _LocalCluster:
    """All processes of a simulation. `stack` stops them."""

    def __init__(
        self,
        scenario: Scenario,
        site_speeds: FloatArray,
        layout: RunLayout,
        stack: contextlib.ExitStack,
        create_network: Callable[..., SimulatedNetwork],
        create_fleet: Callable[..., SiteFleet],
    ) -> None:
        self._scenario = scenario
        self._layout = layout
        self._clock = clock = CampaignClock()
        self._monitor = monitor = ResourceMonitor()
        self._failures: list[str] = []
        monitor.register_process("harness", None)
        self.network = create_network(scenario, layout, clock, monitor)
        stack.callback(self.network.close)
        addresses = stack.enter_context(self.network.reserve_addresses())
        provision_scenario(scenario, site_speeds, addresses, layout)
        self.network.start_partition_relay(addresses)
        self.replicas = ReplicaProcesses(scenario, layout, self.network.replica_bind_host, monitor)
        stack.callback(self.replicas.close)
        self.replicas.end_outage(self.replicas.indices)
        site_indices = range(scenario.sites.count)
        targets = [(self.network.replica_bind_host, address.site_port) for address in addresses]
        self.network.start_links(targets, site_indices)
        self.sites = create_fleet(
            scenario, layout, site_indices, self.network.link_addresses, clock, monitor
        )
        stack.callback(self.sites.close)

    async def supervise_processes(self) -> None:
        """Sample resources, and report each process that ends without a fault of the scenario.

        That is fatal at start-up, for a network process, and for the last replica or site process.
        """
        tolerated_exit_counts: dict[ReplicaProcesses | SiteFleet | SimulatedNetwork, int] = {
            self.replicas: self._scenario.replica_count - 1,
            self.sites: len(self.sites.site_ranges) - 1,
            self.network: 0,
        }
        for sample_index in itertools.count(1):
            await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)
            includes_totals = sample_index % SAMPLES_PER_MEMORY_TOTAL == 0
            await asyncio.to_thread(self._monitor.sample_processes, includes_totals)
            for processes in tolerated_exit_counts:
                for name, exit_code in processes.collect_exits().items():
                    log_path = self._layout.get_log_path(name)
                    failure = f"process {name} exited with code {exit_code}; see {log_path}"
                    tolerated_exit_counts[processes] -= 1
                    if (
                        tolerated_exit_counts[processes] < 0
                        or self._clock.get_elapsed_seconds() < 0
                    ):
                        lines = log_path.read_text(errors="replace").splitlines()
                        raise BlindtuneError("\n".join([failure, *lines[-LOG_TAIL_LINE_COUNT:]]))
                    logger.warning(failure)
                    self._failures.append(failure)

    async def run_studies(
        self,
        studies: Sequence[SimulatedStudy],
        client: AsyncClient,
        display: ProgressDisplay,
        on_leader: Callable[[], None],
    ) -> None:
        layout, clock = self._layout, self._clock
        driver = CampaignDriver(self._scenario, studies, layout, client, clock, display)
        injector = ProcessFaultInjector(
            self._scenario, layout, clock, client, self.replicas, self.sites, self.network
        )
        # Sites that found no replica would start with a backoff.
        await driver.wait_for_leader()
        on_leader()
        for sites in self.sites.site_ranges:
            self.sites.end_outage(sites)
            await asyncio.sleep(0)
        await driver.wait_for_sites()
        async with asyncio.TaskGroup() as group:
            fault_tasks = [
                group.create_task(injector.inject_fault(fault))
                for fault in self._scenario.faults
                if not isinstance(fault, CancelStudy)
            ]
            await driver.run_studies()
            for task in fault_tasks:
                task.cancel()
        await self._ensure_leader(client)
        record, evaluations = await driver.collect_results()
        await self._wait_for_last_decisions()
        self._monitor.sample_processes(includes_totals=True)
        record.leader_fault_times = injector.leader_fault_times
        record.link_byte_counts = self.network.get_byte_counts()
        record.resources = self._monitor.summarize_usage()
        record.process_failures = self._failures
        save_campaign(layout.campaign_directory, record, evaluations)

    async def _ensure_leader(self, client: AsyncClient) -> None:
        """Undo the replica faults if they leave no leader to download the results from."""
        try:
            await client.get_status()
        except UnavailableError:
            self.replicas.restore_replicas()
            for index in filter(self.network.is_isolated, self.replicas.indices):
                await self.network.set_isolation(index, 0)

    async def _wait_for_last_decisions(self) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(DRAIN_TIMEOUT_SECONDS):
                await asyncio.sleep(STATUS_INTERVAL_SECONDS)
                while self.sites.count_waiting_sites():
                    await asyncio.sleep(0.1)
