"""Divides sites into groups, by region and then by speed."""

from collections import defaultdict
from collections.abc import Sequence

from blindtune.protocol.roster_datasets import Group
from blindtune.schema.errors import InputError

# Regression on totals recovers about 1/size of the variance of the sites' mean scores.
DEFAULT_GROUP_SIZE = 4


def form_groups(
    members: Sequence[int],
    group_size: int | None = None,
    relative_speeds: Sequence[float] | None = None,
    regions: Sequence[str] | None = None,
) -> list[Group]:
    """Return groups of at least `group_size` `members`, which index the other arguments.

    Groups stay within a region, so that a regional outage splits none. A group is as slow as its
    slowest member, so it holds sites of adjacent speeds.
    """
    if group_size is None:
        group_size = min(DEFAULT_GROUP_SIZE, len(members))
    if not 1 <= group_size <= len(members):
        raise InputError(f"group_size is {group_size}; it must be between 1 and {len(members)}")
    if group_size > 1 and relative_speeds is not None:
        members = sorted(members, key=relative_speeds.__getitem__)
    groups: defaultdict[tuple[int, int], list[int]] = defaultdict(list)
    for pool_index, pool in enumerate(_pool_regions(members, group_size, regions)):
        for rank, site in enumerate(pool):
            groups[pool_index, rank * (len(pool) // group_size) // len(pool)].append(site)
    return [tuple(sorted(group)) for group in groups.values()]


def _pool_regions(
    members: Sequence[int], group_size: int, regions: Sequence[str] | None
) -> list[list[int]]:
    """Return the members of each region. Regions that cannot fill a group are merged."""
    by_region: defaultdict[str, list[int]] = defaultdict(list)
    for site in members:
        by_region[regions[site] if regions else ""].append(site)
    pools: list[list[int]] = [[]]
    for sites in sorted(by_region.values(), key=len):
        if min(len(sites), len(pools[0])) < group_size:
            pools[0] += sites
        else:
            pools.append(sites)
    return pools
