"""Creates the credentials and the roster of a simulated consortium."""

from collections.abc import Sequence

import numpy as np

from blindtune.deployment.addresses import ReplicaAddress
from blindtune.deployment.provisioning import provision_consortium
from blindtune.deployment.users import User
from blindtune.protocol.roster_groups import compute_capacities
from blindtune.schema.arrays import FloatArray
from blindtune.simulation.layout import OPERATOR_NAME, USER_NAME, RunLayout, get_site_name
from blindtune.simulation.scenario import Scenario


def rank_sites(scenario: Scenario, site_speeds: FloatArray) -> list[float]:
    """Return an order in which neighbours have the same enrollments, budget and link.

    A site that declines or lags takes its whole group out of a cohort, so such sites belong
    together. Speed times slots orders the sites that are otherwise alike.
    """
    ranges = [table.enrolled_sites for table in scenario.studies if table.enrolled_sites]
    ranges += [item.sites for item in scenario.privacy.overrides if item.epsilon is not None]
    ranges += [item.sites for item in scenario.links.overrides]
    indices = np.arange(scenario.sites.count)
    memberships = [(start <= indices) & (indices < stop) for start, stop in ranges]
    slot_counts = list(map(scenario.sites.get_training_slots, range(scenario.sites.count)))
    capacities = np.array(compute_capacities(site_speeds.tolist(), slot_counts))
    return [float(rank + 1) for rank in np.lexsort([capacities, *memberships]).argsort()]


def provision_scenario(
    scenario: Scenario,
    site_speeds: FloatArray,
    replicas: Sequence[ReplicaAddress],
    layout: RunLayout,
) -> None:
    """Write every kit. Neighbours in the order of `rank_sites` form the roster's groups."""
    provision_consortium(
        layout.consortium_directory,
        [get_site_name(index) for index in range(scenario.sites.count)],
        replicas,
        users=[User(USER_NAME, "researcher"), User(OPERATOR_NAME, "operator")],
        consortium="simulation",
        minimum_cohort_size=scenario.minimum_cohort_size,
        colluder_count=scenario.colluder_count,
        group_size=scenario.sites.group_size,
        relative_speeds=rank_sites(scenario, site_speeds),
    )
