"""Says which sites the leader awaits before it trusts a log that may have been rolled back."""

import numpy as np

from blindtune.coordinator.api.context import ReplicaInterface
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.rollback import count_required_sites, select_site_entries
from blindtune.deployment.names import join_names


def describe_rollback_check(replica: ReplicaInterface, state: CampaignState) -> str | None:
    """Return a notice while the check lasts."""
    if not state.suspected_rosters:
        return None
    roster, is_connected = replica.kit.roster, replica.get_connected_mask()
    absent_indices = np.flatnonzero(roster.active_mask & ~is_connected).tolist()
    if not absent_indices:
        return None
    is_checked = select_site_entries(roster, is_connected)
    required_count = max(count_required_sites(state.suspected_rosters, is_checked), 1)
    return (
        "The replicas have restarted on disks that may be old copies. No trial runs until the "
        f"ledgers of at least {required_count} more of these sites confirm the log: "
        f"{join_names([roster.sites[index].name for index in absent_indices])}. "
        "If they cannot connect, back up and restore the log."
    )
