"""The steps of a simulation whose replicas and sites are started by hand on several machines.

Whoever runs the machines injects the process and network faults.
"""

import asyncio
import contextlib
from collections.abc import Sequence

from rich.console import Console

from blindtune.deployment.kits import load_site_kit
from blindtune.schema.errors import BlindtuneError, InputError
from blindtune.simulation.campaign import SimulatedStudy
from blindtune.simulation.campaign_record import save_campaign
from blindtune.simulation.clock import CampaignClock
from blindtune.simulation.cluster.network import SimulatedNetwork
from blindtune.simulation.cluster.resources import ResourceMonitor
from blindtune.simulation.cluster.site_fleet import SiteFleet
from blindtune.simulation.cluster.workers import prepare_workers
from blindtune.simulation.driver import POLL_INTERVAL_SECONDS, CampaignDriver, create_polling_client
from blindtune.simulation.layout import RunLayout, get_site_name
from blindtune.simulation.progress import open_progress_display
from blindtune.simulation.scenario import Scenario


async def run_site_range(
    scenario: Scenario, layout: RunLayout, site_indices: range, shapes_links: bool
) -> None:
    """Run sites that dial the addresses in their kits, until cancelled or until one exits."""
    if not 0 <= site_indices.start < site_indices.stop <= scenario.sites.count:
        raise InputError(
            f"sites = [{site_indices.start}, {site_indices.stop}] must be a half-open range "
            f"[a, b] with 0 <= a < b <= sites.count = {scenario.sites.count}"
        )
    layout.log_directory.mkdir(parents=True, exist_ok=True)
    prepare_workers([table.objective.partition(":")[0] for table in scenario.studies])
    clock, monitor = CampaignClock(), ResourceMonitor()
    with contextlib.ExitStack() as stack:
        network = SimulatedNetwork(scenario, layout, clock, monitor)
        stack.callback(network.close)
        if shapes_links:
            kit = load_site_kit(layout.get_kit_directory("sites", get_site_name(site_indices[0])))
            network.start_links(
                [(item.host, item.site_port) for item in kit.replicas], site_indices
            )
        fleet = SiteFleet(scenario, layout, site_indices, network.link_addresses, clock, monitor)
        stack.callback(fleet.close)
        for sites in fleet.site_ranges:
            fleet.end_outage(sites)
        while not (exit_codes := fleet.collect_exits()):
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
    name, exit_code = exit_codes.popitem()
    raise BlindtuneError(
        f"process {name} exited with code {exit_code}; see {layout.get_log_path(name)}"
    )


async def run_remote_campaign(
    scenario: Scenario, studies: Sequence[SimulatedStudy], layout: RunLayout, console: Console
) -> None:
    """Submit the studies to running replicas, and store what the report needs."""
    with open_progress_display(console) as display:
        async with create_polling_client(layout) as client:
            driver = CampaignDriver(scenario, studies, layout, client, CampaignClock(), display)
            await driver.wait_for_sites()
            await driver.run_studies()
            record, evaluations = await driver.collect_results()
            record.has_unscheduled_faults = True
            save_campaign(layout.campaign_directory, record, evaluations)
