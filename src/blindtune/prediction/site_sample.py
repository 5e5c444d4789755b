"""Represents a large consortium by some of its groups, because the model's cost grows with sites.

K and the slots shrink in proportion, so a study's duration and each site's load stay the same.
"""

from collections import defaultdict
from typing import NamedTuple

import numpy as np

from blindtune.schema.workload import Workload, WorkloadSite

# In a smaller sample, dropouts make K depend on the slowest group too often.
MAX_SITE_COUNT = 256
MIN_GROUP_COUNT = 6


class SiteSample(NamedTuple):
    """`representatives` has, for each site of the workload, an index in `sites`."""

    sites: list[WorkloadSite]
    minimum_cohort_size: int
    representatives: list[int]


def sample_sites(workload: Workload, rng: np.random.Generator) -> SiteSample:
    """Divide the groups into strata of similar capacity, and draw one group from each.

    The slowest site's group is always drawn, because a confirmation waits for that site.
    """
    sites = workload.sites
    max_slot_count = max(1, *(site.training_slots for site in sites))
    capacities = [
        (site.training_slots or max_slot_count) / site.epoch_time_factor for site in sites
    ]
    members = defaultdict(list)
    for index in np.argsort(capacities, kind="stable").tolist():
        members[sites[index].group].append(index)
    # In this order, each group's first member has its lowest capacity, and those capacities rise.
    groups = list(members.values())
    count = max(len(groups) * MAX_SITE_COUNT // len(sites), MIN_GROUP_COUNT)
    strata = np.arange(len(groups)) * min(count, len(groups)) // len(groups)

    slowest_index = int(np.argmax([site.epoch_time_factor for site in sites]))
    sampled: list[WorkloadSite] = []
    representatives = [0] * len(sites)
    for stratum in range(strata[-1] + 1):
        peers = [groups[index] for index in np.flatnonzero(strata == stratum)]
        chosen = peers[rng.integers(len(peers))]
        chosen = next((group for group in peers if slowest_index in group), chosen)
        for group in peers:
            for rank, index in enumerate(group):
                representatives[index] = len(sampled) + rank * len(chosen) // len(group)
        sampled += [sites[index] for index in chosen]
    cohort_size = round(workload.minimum_cohort_size * len(sampled) / len(sites))
    return SiteSample(sampled, max(cohort_size, 2), representatives)
