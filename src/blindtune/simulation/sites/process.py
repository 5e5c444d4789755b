"""The site process: runs the production agents of a range of sites in one event loop."""

import asyncio
import functools
import os
import time
from collections.abc import Mapping, MutableSequence, Sequence

from blindtune.deployment.kits import load_site_kit
from blindtune.simulation.campaign import SimulatedStudy, build_site_rules, build_studies
from blindtune.simulation.clock import CampaignClock
from blindtune.simulation.conditions import compute_training_conditions
from blindtune.simulation.layout import RunLayout, get_site_name
from blindtune.simulation.scenario import Scenario
from blindtune.simulation.sites.backend import SyntheticBackend
from blindtune.simulation.sites.checkpoints import CheckpointTable
from blindtune.simulation.sites.dropouts import DropoutFilter
from blindtune.simulation.sites.traced_core import SiteEnvironment, TracedSiteCore
from blindtune.simulation.sites.trainer import SyntheticTrainer
from blindtune.simulation.trace.events import Stalled, Traffic
from blindtune.simulation.trace.files import TraceWriter
from blindtune.simulation.trace.recorder import TraceRecorder
from blindtune.site.runtime.agent import SiteAgent
from blindtune.site.runtime.connection import Endpoint
from blindtune.site.runtime.result_batcher import compute_report_interval

STATUS_INTERVAL_SECONDS = 0.5
MIN_STALL_SECONDS = 2.0
SITE_NICENESS = 10


async def run_sites(
    scenario: Scenario,
    layout: RunLayout,
    link_addresses: Mapping[int, Sequence[tuple[str, int]] | None],
    clock: CampaignClock,
    open_counts: MutableSequence[int],
) -> None:
    """Run the sites in `link_addresses` until the process is killed.

    Args:
        link_addresses: Per site, the address to dial for each replica, or None for the kit's.
        open_counts: Shared. Each site writes the number of evaluations that it believes open.
    """
    # Sites wake together. They must not preempt the link process that still serves the others.
    os.nice(SITE_NICENESS)
    studies_by_name = {study.spec.name: study for study in build_studies(scenario)}
    async with asyncio.TaskGroup() as tasks:
        for site_index, addresses in link_addresses.items():
            site = SimulatedSite(scenario, studies_by_name, layout, site_index, addresses, clock)
            tasks.create_task(site.agent.run())
            tasks.create_task(site.backend.run_trainings())
            tasks.create_task(site.publish_status(open_counts, len(link_addresses)))


class SimulatedSite:
    def __init__(
        self,
        scenario: Scenario,
        studies_by_name: Mapping[str, SimulatedStudy],
        layout: RunLayout,
        site_index: int,
        addresses: Sequence[tuple[str, int]] | None,
        clock: CampaignClock,
    ) -> None:
        name = get_site_name(site_index)
        kit = load_site_kit(layout.get_kit_directory("sites", name))
        data_directory = layout.get_data_directory(name)
        data_directory.mkdir(0o700, parents=True, exist_ok=True)
        self._recorder = TraceRecorder(TraceWriter(layout.trace_directory, site_index))
        environment = SiteEnvironment(
            self._recorder,
            DropoutFilter(scenario.seed, site_index),
            time.time,
            lambda: compute_training_conditions(scenario, site_index, clock.get_elapsed_seconds()),
            clock.record_message,
        )
        checkpoints = CheckpointTable(data_directory / "checkpoints.bin")
        self.backend = SyntheticBackend(
            SyntheticTrainer(scenario, studies_by_name, site_index, environment, checkpoints),
            compute_report_interval(scenario.sites.count),
            self._has_lease,
        )
        addresses = addresses or [(replica.host, replica.site_port) for replica in kit.replicas]
        endpoints = [
            Endpoint(replica.name, host, port, replica.host)
            for replica, (host, port) in zip(kit.replicas, addresses, strict=True)
        ]
        self.agent = SiteAgent(
            kit,
            data_directory,
            build_site_rules(scenario, studies_by_name, site_index),
            self.backend,
            create_core=functools.partial(TracedSiteCore, environment),
            endpoints=endpoints,
        )

    def _has_lease(self) -> bool:
        core = self.agent.core if self.agent.has_started.is_set() else None
        return isinstance(core, TracedSiteCore) and core.has_lease()

    async def publish_status(self, open_counts: MutableSequence[int], site_count: int) -> None:
        """Also trace the stalls of the event loop, which `site_count` sites share.

        A site's own part of the loop's processor time is the product's work, and no stall.
        """
        await self.agent.has_started.wait()
        connections, recorded_counts = self.agent.connections, (0, 0)
        while True:
            open_counts[self.agent.kit.site_index] = len(self.agent.ledger.state.trials)
            byte_counts = (
                sum(connection.bytes_sent for connection in connections),
                sum(connection.bytes_received for connection in connections),
            )
            if byte_counts != recorded_counts:
                recorded_counts = byte_counts
                self._recorder.record_event(Traffic(time.time(), *byte_counts))
                self._recorder.flush_events()
            wake_time, processor_time = time.time() + STATUS_INTERVAL_SECONDS, time.thread_time()
            await asyncio.sleep(STATUS_INTERVAL_SECONDS)
            wake_time += (time.thread_time() - processor_time) / site_count
            if time.time() > wake_time + MIN_STALL_SECONDS:
                self._recorder.record_event(Stalled(time.time(), wake_time))
                self._recorder.flush_events()
