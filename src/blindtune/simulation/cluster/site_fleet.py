"""The site processes of one machine."""

import itertools
import os
import signal
from collections.abc import Mapping, Sequence
from multiprocessing.process import BaseProcess

from blindtune.simulation.clock import CampaignClock
from blindtune.simulation.cluster import workers
from blindtune.simulation.cluster.resources import ResourceMonitor
from blindtune.simulation.layout import RunLayout, get_site_name
from blindtune.simulation.scenario import Scenario
from blindtune.simulation.scenario_faults import RestartSites, SiteFault
from blindtune.simulation.sites.process import run_sites


def split_range(indices: range, size: int) -> list[range]:
    """Return consecutive ranges of at most `size` values."""
    return [indices[offset : offset + size] for offset in range(0, len(indices), size)]


def assign_processes(scenario: Scenario, site_indices: range) -> list[range]:
    """Return each process's online sites. No process spans a bound of a fault that kills sites."""
    offline = set(site_indices) - set(scenario.list_online_sites())
    bounds = {site_indices.start, site_indices.stop, *offline, *(index + 1 for index in offline)}
    for fault in scenario.faults:
        if isinstance(fault, RestartSites):
            bounds.update(bound for bound in fault.sites or () if bound in site_indices)
    return [
        process_sites
        for start, stop in itertools.pairwise(sorted(bounds))
        if start not in offline
        for process_sites in split_range(range(start, stop), scenario.sites.sites_per_process)
    ]


class SiteFleet:
    """Starts and kills site processes, each named by its sites. Overlapping outages nest."""

    def __init__(
        self,
        scenario: Scenario,
        layout: RunLayout,
        site_indices: range,
        link_addresses: Mapping[int, Sequence[tuple[str, int]]],
        clock: CampaignClock,
        monitor: ResourceMonitor,
    ) -> None:
        self.site_ranges = assign_processes(scenario, site_indices)
        self._scenario = scenario
        self._layout = layout
        self._link_addresses = link_addresses
        self._clock = clock
        self._monitor = monitor
        self._processes: dict[range, BaseProcess] = {}
        self._outage_counts = dict.fromkeys(self.site_ranges, 1)
        self._open_counts = workers.CONTEXT.RawArray("q", scenario.sites.count)

    def select_ranges(self, fault: SiteFault) -> list[range]:
        return [sites for sites in self.site_ranges if fault.includes_site(sites.start)]

    def count_waiting_sites(self) -> int:
        """Return the number of running sites that have an evaluation open."""
        return sum(self._open_counts[index] > 0 for sites in self._processes for index in sites)

    def begin_outage(self, site_ranges: Sequence[range]) -> None:
        """Send SIGKILL to the processes."""
        for sites in site_ranges:
            self._outage_counts[sites] += 1
        workers.kill_workers(
            [self._processes.pop(sites) for sites in site_ranges if sites in self._processes]
        )

    def end_outage(self, sites: range) -> None:
        """Start the process unless it is in another outage. All processes begin in one."""
        self._outage_counts[sites] -= 1
        if not self._outage_counts[sites]:
            process = self._processes[sites] = workers.start_worker(
                self._layout.get_log_path(get_site_name(sites.start)),
                run_sites,
                self._scenario,
                self._layout,
                {index: self._link_addresses.get(index) for index in sites},
                self._clock,
                self._open_counts,
            )
            self._monitor.register_process("site", process.pid)

    def send_signal(self, sites: range, signal_number: signal.Signals) -> None:
        if (process := self._processes.get(sites)) and process.pid and process.is_alive():
            os.kill(process.pid, signal_number)

    def collect_exits(self) -> dict[str, int]:
        """Return the exit code of each process that has ended by itself since the last call."""
        exit_codes = workers.remove_exited_workers(self._processes)
        return {get_site_name(sites.start): code for sites, code in exit_codes.items()}

    def close(self) -> None:
        self.begin_outage(self.site_ranges)
