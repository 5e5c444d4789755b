"""The rules by which a site accepts the groups of all roster versions and datasets together (P0).

Whole groups pay no exposure, so the sum of every group that has ever existed can be learned to any
precision (So et al., "Securing Secure Aggregation"). Groups are therefore disjoint, with one
exception: a group may take members of earlier groups if it has `SUFFICIENT_MEMBER_COUNT` initial
members (sites that are in no earlier group) that are never split members. Releases depend on such a
site's score only through group sums, so while one of them is honest, the new sum says nothing about
the earlier groups. docs/explanation-threat-model.md has the proof.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from statistics import mean

from blindtune.protocol.roster import Roster, RosterSite
from blindtune.protocol.roster_datasets import Group
from blindtune.protocol.roster_groups import (
    DEFAULT_GROUP_SIZE,
    MEAN_SIZE_ALLOWANCE,
    SUFFICIENT_MEMBER_COUNT,
)

# Sites are identified by name, because a site that rejoins with a new key has the same data.
NamedGroup = frozenset[str]


def name_groups(sites: Sequence[RosterSite], groups: Iterable[Group]) -> set[NamedGroup]:
    return {frozenset(sites[index].name for index in group) for group in groups}


def select_base_groups(
    groups: set[NamedGroup], non_splitting_sites: Collection[str]
) -> set[NamedGroup]:
    """Return the groups that must be disjoint: all but those that may take earlier members."""
    while True:
        counts = Counter(name for group in groups for name in group)
        initial_members = {name for name in non_splitting_sites if counts[name] == 1}
        shared = (group for group in groups if any(counts[name] > 1 for name in group))
        latest = {
            group for group in shared if len(group & initial_members) >= SUFFICIENT_MEMBER_COUNT
        }
        if not latest:
            return groups
        groups = groups - latest


def find_overlapping_groups(
    groups: set[NamedGroup], non_splitting_sites: Collection[str]
) -> set[NamedGroup]:
    """Return the groups whose sums can be subtracted from each other to expose a site."""
    base_groups = select_base_groups(groups, non_splitting_sites)
    counts = Counter(name for group in base_groups for name in group)
    return {group for group in base_groups if any(counts[name] > 1 for name in group)}


def find_unsafe_groups(roster: Roster) -> set[NamedGroup]:
    """Return the current groups that overlap a group of any version or dataset."""
    current = (group for dataset in roster.datasets for group in dataset.list_groups())
    history = name_groups(roster.sites, roster.list_all_groups())
    overlapping = find_overlapping_groups(history, roster.non_splitting_sites)
    return overlapping & name_groups(roster.sites, current)


def compute_effective_group_size(roster: Roster) -> int:
    """Return the `consented_group_size` that the roster needs, at most the default.

    It is 1 if no group is certain to hide a site. A single group reveals only the overall mean.
    """
    history = name_groups(roster.sites, roster.list_all_groups())
    smallest_size = min(map(len, history), default=1)
    if smallest_size == 1 or find_unsafe_groups(roster):
        return 1
    if smallest_size < SUFFICIENT_MEMBER_COUNT and len(history) > 1:
        return smallest_size
    base_groups = select_base_groups(history, roster.non_splitting_sites)
    if len(base_groups) <= 1:
        return DEFAULT_GROUP_SIZE if base_groups else min(smallest_size, DEFAULT_GROUP_SIZE)
    return min(DEFAULT_GROUP_SIZE, int(MEAN_SIZE_ALLOWANCE * mean(map(len, base_groups))))
