"""Divides sites into groups, by datasets, then by region and then by speed and record count."""

import itertools
import math
from collections import defaultdict
from collections.abc import Collection, Hashable, Mapping, Sequence

import numpy as np

from blindtune.protocol.roster_datasets import Group
from blindtune.schema.errors import InputError

# Regression on totals recovers about 1/size of the variance of the sites' mean scores.
# Sites accept groups of this size without consent, and no default is lower.
DEFAULT_GROUP_SIZE = 4
MAX_SURROUNDED_PROBABILITY = 0.02
# Groups count as having a size if their mean size is within this factor of it.
MEAN_SIZE_ALLOWANCE = 1.2
# Some groups may be this small. A roster that was founded by 3 sites keeps their group.
SUFFICIENT_MEMBER_COUNT = 3
NO_GROUP_NOTICE = (
    "releases without a group are usually too noisy, so studies wait. The operator forms a group "
    f"by adding {SUFFICIENT_MEMBER_COUNT} new sites in one `blindtune consortium add-site`, or by "
    "adding the revoked sites again."
)

# Sites by the names of the datasets in which they take part.
_Pools = dict[frozenset[str], list[int]]


def compute_default_group_size(site_count: int, colluder_count: int) -> int:
    """Return the least size at which random colluders are unlikely to be all mates of any site.

    The probability is a union bound over the sites. See journal/decisions/group-size.md.
    """
    size = DEFAULT_GROUP_SIZE
    while (
        size < site_count
        and ((site_count - colluder_count) * math.comb(max(colluder_count, 0), size - 1))
        / math.comb(site_count - 1, size - 1)
        > MAX_SURROUNDED_PROBABILITY
    ):
        size += 1
    return min(size, site_count)


def compute_capacities(relative_speeds: Sequence[float], slot_counts: Sequence[int]) -> list[float]:
    """Return each site's speed over all its training slots, by which it should be grouped.

    A slot count of 0 means no limit, and counts as the highest of the others.
    """
    max_count = max(*slot_counts, 1)
    pairs = zip(relative_speeds, slot_counts, strict=True)
    return [float(speed * (count or max_count)) for speed, count in pairs]


def form_groups(
    members: Sequence[int],
    group_size: int | None = None,
    relative_speeds: Sequence[float] | None = None,
    regions: Sequence[str] | None = None,
    dataset_names: Sequence[frozenset[str]] | None = None,
    record_counts: Sequence[int] | None = None,
    colluder_count: int = 0,
) -> list[Group]:
    """Return groups of at least `group_size` `members`, which index the other arguments.

    A group's members have equal `dataset_names` where possible, so that it serves them all. Groups
    stay within a region, so that a regional outage splits none. A group is as slow as its slowest
    member and has the weight of its smallest, so it holds sites of similar speeds and sizes.
    """
    group_size = _resolve_group_size(group_size, len(members), colluder_count)
    features = [
        values
        for values in (relative_speeds, record_counts)
        if values is not None and group_size > 1
    ]
    groups = []
    for sites in _pool_sites(members, group_size, dataset_names):
        for pool in _pool_sites(sites, group_size, regions):
            sizes = np.bincount(np.arange(len(pool)) * (len(pool) // group_size) // len(pool))
            groups += _partition_sites(pool, sizes.tolist(), features)
    return groups


def _partition_sites(
    sites: list[int], sizes: list[int], features: Sequence[Sequence[float]]
) -> list[Group]:
    """Return groups of `sizes`, as the leaves of a k-d tree over the logarithms of `features`."""
    if len(sizes) == 1:
        return [tuple(sorted(sites))]
    if features:
        widest = max(features, key=lambda values: np.var([math.log(values[i] or 1) for i in sites]))
        sites = sorted(sites, key=widest.__getitem__)
    lower, upper = sizes[: len(sizes) // 2], sizes[len(sizes) // 2 :]
    return [
        *_partition_sites(sites[: sum(lower)], lower, features),
        *_partition_sites(sites[sum(lower) :], upper, features),
    ]


def form_common_groups(
    dataset_members: Mapping[str, Collection[int]],
    minimum_cohort_size: int,
    group_size: int | None = None,
    relative_speeds: Sequence[float] | None = None,
    regions: Sequence[str] | None = None,
    record_counts: Sequence[int] | None = None,
    colluder_count: int = 0,
) -> list[Group]:
    """Return disjoint groups, each of which serves the datasets that all its members hold.

    Two datasets can have the same records, so groups that differ between them could be subtracted.
    Sites with a rare combination of datasets get mates from other combinations. If that leaves a
    dataset below `minimum_cohort_size`, they get none, and can remain without a group.
    """
    pools: _Pools = {}
    for site in sorted(set[int]().union(*dataset_members.values())):
        names = frozenset(name for name, members in dataset_members.items() if site in members)
        pools.setdefault(names, []).append(site)
    site_count = sum(map(len, pools.values()))
    size = _resolve_group_size(group_size, site_count, colluder_count)
    minimum_sizes = [size] if group_size else [min(size, SUFFICIENT_MEMBER_COUNT), size]
    candidates = []
    for may_borrow, minimum_size in itertools.product((True, False), minimum_sizes):
        groups = [
            group
            for pool in _fill_pools(pools, minimum_size, may_borrow).values()
            for group in form_groups(
                pool, min(size, len(pool)), relative_speeds, regions, record_counts=record_counts
            )
        ]
        if len(groups) * size <= MEAN_SIZE_ALLOWANCE * sum(map(len, groups)):
            candidates.append(groups)

    def count_missing_sites(groups: list[Group]) -> int:
        return max(
            max(minimum_cohort_size - sum(map(len, select_serving_groups(groups, members))), 0)
            for members in dataset_members.values()
        )

    return min(candidates, key=count_missing_sites)


def select_serving_groups(groups: Sequence[Group], members: Collection[int]) -> list[Group]:
    """Return the groups that consist only of a dataset's `members`."""
    return list(filter(set(members).issuperset, groups))


def _fill_pools(pools: _Pools, minimum_size: int, may_borrow: bool) -> _Pools:
    """Merge or drop each pool below `minimum_size`, greedily keeping the most memberships."""
    while small := [names for names, pool in pools.items() if len(pool) < minimum_size]:
        names = max(small, key=len)
        options = [
            _merge_pools(pools, names, source, minimum_size)
            for source in pools
            if source != names
            and names & source
            and (may_borrow or source < names or source in small)
        ]
        pools = max(
            options,
            key=lambda option: sum(len(key) * len(pool) for key, pool in option.items()),
            default={key: pool for key, pool in pools.items() if key != names},
        )
    return pools


def _merge_pools(
    pools: _Pools, names: frozenset[str], source: frozenset[str], minimum_size: int
) -> _Pools:
    """Move the pool `names`, and enough sites of `source`, to the pool of their common datasets."""
    merged, common = dict(pools), names & source
    pool = merged.pop(names) + merged.pop(common, [])
    if (missing_count := minimum_size - len(pool)) > 0 and source in merged:
        sites = merged.pop(source)
        if len(sites) - missing_count >= minimum_size:
            sites, merged[source] = sites[-missing_count:], sites[:-missing_count]
        pool += sites
    return merged | {common: sorted(pool)}


def _resolve_group_size(group_size: int | None, site_count: int, colluder_count: int) -> int:
    if group_size is None:
        group_size = compute_default_group_size(site_count, colluder_count)
    if not 1 <= group_size <= site_count:
        raise InputError(f"group_size is {group_size}; it must be between 1 and {site_count}")
    return group_size


def _pool_sites(
    members: Sequence[int], group_size: int, keys: Sequence[Hashable] | None
) -> list[list[int]]:
    """Return the members with each key. Pools that cannot fill a group are merged."""
    by_key: defaultdict[Hashable, list[int]] = defaultdict(list)
    for site in members:
        by_key[keys[site] if keys else ""].append(site)
    pools: list[list[int]] = [[]]
    for sites in sorted(by_key.values(), key=len):
        if min(len(sites), len(pools[0])) < group_size:
            pools[0] += sites
        else:
            pools.append(sites)
    return pools
