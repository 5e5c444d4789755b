"""The intervals in which a scenario's faults suspend P4. Times are Unix times."""

import math
from collections.abc import Callable, Sequence

from blindtune.simulation import scenario_faults as faults
from blindtune.simulation.campaign_record import CampaignRecord
from blindtune.simulation.checker.bounds import compute_window_seconds
from blindtune.simulation.checker.intervals import Interval
from blindtune.simulation.conditions import compute_link_conditions
from blindtune.simulation.scenario import ConsortiumScenario, Scenario

# The most from the restart of a replica until it votes again, which can need a new disk.
REJOIN_SECONDS = 20.0
# Messages from before a fault can arrive for this long.
_IN_FLIGHT_SECONDS = 2.0
# What one link needs for a preparation and a round, without any evaluation.
_ROUND_TRIP_COUNT, _BYTES_PER_SITE = 4, 190


def list_majority_outages(
    scenario: Scenario, record: CampaignRecord, update_times: Sequence[float]
) -> list[Interval]:
    """Return the intervals without a majority. An update at a site shows that one is back."""
    outages = []
    absences = list_replica_absences(scenario, record)
    majority_margin = (scenario.replica_count - 1) // 2
    for start, _, _ in absences:
        end_times = sorted(
            ((end, undo_time) for begin, undo_time, end in absences if begin <= start < end),
            reverse=True,
        )
        if len(end_times) > majority_margin:
            end, undo_time = end_times[majority_margin]
            earliest_end = max(start + _IN_FLIGHT_SECONDS, undo_time)
            outages.append(
                (start, min([end, *(time for time in update_times if time > earliest_end)]))
            )
    return outages


def list_replica_absences(
    scenario: Scenario, record: CampaignRecord
) -> list[tuple[float, float, float]]:
    """Return, per fault and replica, its start, its end, and when the replica votes again.

    A fault waits until there is a leader. A process that it does not stop votes again at once.
    """
    absences: list[tuple[float, float, float]] = []
    effective_times, delay = iter(sorted(record.leader_fault_times)), 0.0
    for fault in sorted(scenario.faults, key=lambda fault: fault.at_seconds):
        start, end = _get_interval(fault, record.start_time)
        if isinstance(fault, faults.LeaderFault):
            delay = max(next(effective_times, start) - start, 0.0)
        elif not isinstance(fault, faults.RestartReplica):
            continue
        replica_count = fault.replica_count if isinstance(fault, faults.KillReplicas) else 1
        if isinstance(fault, faults.PowerLossReplicas):
            replica_count = scenario.replica_count
        is_running = isinstance(
            fault, faults.PauseLeader | faults.IsolateLeader | faults.DisconnectLeader
        )
        rejoin_time = end + delay + (0.0 if is_running else REJOIN_SECONDS)
        absences += [(start + delay, end + delay, rejoin_time)] * replica_count
    return absences


def compute_round_trip(scenario: ConsortiumScenario) -> float:
    """Return the round trip of the slowest link without a fault, in seconds."""
    return 2 * max(
        compute_link_conditions(scenario, index, -math.inf).delay_seconds
        for index in range(scenario.sites.count)
    )


def list_site_outages(scenario: Scenario, start_time: float) -> dict[int, list[Interval]]:
    """Return when each site is stopped or cut off, which its trace may not show.

    A degraded link counts only if not even an empty round fits in the closing window.
    """
    site_count = scenario.sites.count
    closing_seconds = min(
        compute_window_seconds(site_count, compute_round_trip(scenario)),
        scenario.aggregation.deadline_base_seconds,
    )

    def is_outage(fault: faults.SiteFault, site_index: int) -> bool:
        if not isinstance(fault, faults.DegradeLinks):
            return isinstance(fault, faults.RestartSites | faults.DisconnectSites)
        link = compute_link_conditions(scenario, site_index, fault.at_seconds)
        transfer_seconds = _BYTES_PER_SITE * site_count / link.bytes_per_second
        return transfer_seconds + _ROUND_TRIP_COUNT * 2 * link.delay_seconds > closing_seconds

    return _list_site_intervals(scenario, start_time, is_outage)


def list_link_degradations(scenario: ConsortiumScenario, start_time: float) -> list[Interval]:
    """Return when some link is slower than without a fault."""
    return [
        _get_interval(fault, start_time)
        for fault in scenario.faults
        if isinstance(fault, faults.DegradeLinks)
    ]


def list_disk_losses(scenario: Scenario, record: CampaignRecord) -> dict[int, list[float]]:
    """Return when each site's disk is wiped or rolled back."""
    intervals = _list_site_intervals(
        scenario,
        record.start_time,
        lambda fault, _: isinstance(fault, faults.WipeSites | faults.RollbackSites),
    )
    return {index: [start for start, _ in losses] for index, losses in intervals.items()}


def _list_site_intervals(
    scenario: Scenario, start_time: float, is_selected: Callable[[faults.SiteFault, int], bool]
) -> dict[int, list[Interval]]:
    return {
        site_index: [
            _get_interval(fault, start_time)
            for fault in scenario.faults
            if isinstance(fault, faults.SiteFault)
            and fault.includes_site(site_index)
            and is_selected(fault, site_index)
        ]
        for site_index in range(scenario.sites.count)
    }


def _get_interval(fault: faults.Fault, start_time: float) -> Interval:
    return start_time + fault.at_seconds, start_time + fault.end_seconds
