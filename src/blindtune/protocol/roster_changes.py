"""Successive versions of a roster, and groups that stay safe across them.

Released totals are sums over whole groups, so whoever keeps them can estimate any linear
combination of all the groups that have ever existed (So et al., "Securing Secure Aggregation").
A site's *exposure* is the squared length of its unit vector's projection onto that span: the
fraction of the variance of its mean score that those totals explain. In a group of 4 it is 1/4, and
at 1 the site is *isolated*. Dropping d from the group {a, b, c, d} isolates d however the others
are regrouped, because the sum of all groups changes by d alone. So a, b and c wait on standby until
they can form a group that keeps the exposures within their limits. Two datasets can have the same
records, so the groups of all datasets count together.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from statistics import median_low

import msgspec
import numpy as np

from blindtune.protocol.roster import (
    Roster,
    RosterSite,
    compute_default_cohort_size,
    compute_default_colluder_count,
    set_format_version,
)
from blindtune.protocol.roster_datasets import DEFAULT_DATASET, Dataset, Group, build_dataset
from blindtune.protocol.roster_groups import (
    DEFAULT_GROUP_SIZE,
    MEAN_EXPOSURE_ALLOWANCE,
    SUFFICIENT_MEMBER_COUNT,
    form_groups,
)
from blindtune.schema.errors import InputError

# Replacing one member of a group of 4 gives the old and the new member an exposure of 4/7.
MAX_SITE_EXPOSURE = 2 / 3
_PROJECTION_TOLERANCE = 1e-9


def compute_exposures(sites: Sequence[RosterSite], groups: Iterable[Group]) -> dict[str, float]:
    """Return the exposure of every site in `groups`.

    Sites are identified by name, because a site that rejoins with a new key has the same data.
    """
    exposures: dict[str, float] = {}
    named_groups = {frozenset(sites[index].name for index in group) for group in groups}
    for component in _split_components(named_groups):
        names = sorted(frozenset().union(*component))
        if len(component) == 1:
            exposures |= dict.fromkeys(names, 1 / len(names))
            continue
        membership = np.array([[name in group for name in names] for group in component], float)
        projections = np.einsum("ij,ji->i", np.linalg.pinv(membership, rcond=1e-10), membership)
        exposures |= zip(names, projections.tolist(), strict=True)
    return exposures


def find_isolated_names(sites: Sequence[RosterSite], groups: Iterable[Group]) -> set[str]:
    """Return the sites that a linear combination of `groups` separates from all others."""
    exposures = compute_exposures(sites, groups)
    return {name for name, exposure in exposures.items() if exposure > 1 - _PROJECTION_TOLERANCE}


def compute_effective_group_size(sites: Sequence[RosterSite], groups: Sequence[Group]) -> int:
    """Return the largest group size, up to the default, whose exposure limits `groups` meet.

    One group of all sites meets every limit, because it reveals only the consortium's mean.
    """
    exposures = np.array(list(compute_exposures(sites, groups).values())) - _PROJECTION_TOLERANCE
    if not groups or exposures.max() > MAX_SITE_EXPOSURE:
        return 1
    smallest_size = min(map(len, groups))
    if smallest_size == len(exposures):
        return DEFAULT_GROUP_SIZE
    size = min(DEFAULT_GROUP_SIZE, int(MEAN_EXPOSURE_ALLOWANCE / exposures.mean()))
    return size if smallest_size >= SUFFICIENT_MEMBER_COUNT else min(size, smallest_size)


def _split_components(groups: set[frozenset[str]]) -> Iterable[list[frozenset[str]]]:
    """Yield the connected components of the graph that links groups with a common member."""
    groups_by_name: defaultdict[str, list[frozenset[str]]] = defaultdict(list)
    for group in groups:
        for name in group:
            groups_by_name[name].append(group)
    unvisited = set(groups)
    while unvisited:
        component = [unvisited.pop()]
        for group in component:
            neighbors = {other for name in group for other in groups_by_name[name]} & unvisited
            unvisited -= neighbors
            component.extend(neighbors)
        yield component


def change_roster(
    roster: Roster,
    *,
    added_keys: Mapping[str, bytes] | None = None,
    revoked_indices: Collection[int] = (),
    regions: Mapping[str, str] | None = None,
    dataset_members: Mapping[str, Collection[str]] | None = None,
    minimum_cohort_size: int | None = None,
    colluder_count: int | None = None,
    allow_isolation: bool = False,
) -> Roster:
    """Return the next version. K and c follow their defaults if they did, and otherwise stay.

    `regions` and `dataset_members` refer to sites by name. A dataset that `dataset_members` omits
    keeps its members; if it is the default dataset, the added sites join it.
    With `allow_isolation`, no site waits on standby, whatever its new group exposes.
    """
    sites = _change_sites(roster, added_keys or {}, revoked_indices, regions or {})
    member_names = {
        dataset.name: {sites[index].name for index in dataset.member_sites}
        for dataset in roster.datasets
    }
    member_names.get(DEFAULT_DATASET, set()).update(added_keys or ())
    member_names |= {name: set(names) for name, names in (dataset_members or {}).items()}
    previous = {dataset.name: dataset for dataset in roster.datasets}
    dataset_names = [
        frozenset(name for name, names in member_names.items() if site.name in names)
        for site in sites
    ]
    datasets: tuple[Dataset, ...] = ()
    history = roster.list_all_groups()
    for name, names in member_names.items():
        dataset = previous.get(name, build_dataset(name, 0, []))
        datasets += (
            _change_dataset(dataset, sites, names, history, dataset_names, allow_isolation),
        )
        history = list(dict.fromkeys(history + datasets[-1].list_groups()))
    active_count = int(np.any([dataset.active_mask for dataset in datasets], axis=0).sum())
    former_groups: tuple[Group, ...] = ()
    if list(member_names) == [DEFAULT_DATASET]:
        (default,), datasets = datasets, ()
        former_groups = default.former_groups
        sites = [
            msgspec.structs.replace(site, group=label, standby=index in default.standby_sites)
            for index, (site, label) in enumerate(zip(sites, default.group_labels, strict=True))
        ]

    is_cohort_size_explicit = minimum_cohort_size is not None
    if minimum_cohort_size is None:
        minimum_cohort_size = roster.minimum_cohort_size
        if minimum_cohort_size == compute_default_cohort_size(roster.active_count):
            minimum_cohort_size = compute_default_cohort_size(active_count)
    if colluder_count is None:
        colluder_count = roster.colluder_count
        if colluder_count == compute_default_colluder_count(roster.active_count):
            colluder_count = compute_default_colluder_count(active_count)
    changed = msgspec.structs.replace(
        roster,
        version=roster.version + 1,
        sites=tuple(sites),
        minimum_cohort_size=minimum_cohort_size,
        colluder_count=colluder_count,
        former_groups=former_groups,
        named_datasets=datasets,
    )
    loses_tolerance = roster.tolerates_lying_coordinator and not changed.tolerates_lying_coordinator
    if loses_tolerance and not is_cohort_size_explicit:
        raise InputError(
            f"with {active_count} active sites, minimum_cohort_size {minimum_cohort_size} "
            "no longer protects against a lying coordinator; set it explicitly, to at least "
            f"{(active_count + colluder_count) // 2 + 1} to keep that protection"
        )
    return set_format_version(changed)


def _change_sites(
    roster: Roster,
    added_keys: Mapping[str, bytes],
    revoked_indices: Collection[int],
    regions: Mapping[str, str],
) -> list[RosterSite]:
    regions = {site.name: site.region for site in roster.sites} | dict(regions)
    added = [RosterSite(name, key, group=0) for name, key in added_keys.items()]
    return [
        msgspec.structs.replace(
            site,
            revoked=site.revoked or index in revoked_indices,
            region=regions.get(site.name, ""),
        )
        for index, site in enumerate([*roster.sites, *added])
    ]


def _change_dataset(
    dataset: Dataset,
    sites: Sequence[RosterSite],
    member_names: set[str],
    history: Sequence[Group],
    dataset_names: Sequence[frozenset[str]],
    allow_isolation: bool,
) -> Dataset:
    """Dissolve the groups that lose a member, and form safe groups among the standby sites."""
    members = {i for i, site in enumerate(sites) if site.name in member_names and not site.revoked}
    kept_groups = [group for group in dataset.list_groups() if members.issuperset(group)]
    new_groups = _form_safe_groups(
        sites, members.difference(*kept_groups), history, dataset_names, allow_isolation
    )
    unassigned_label = max(dataset.group_labels, default=-1) + 1
    labels = np.full(len(sites), unassigned_label)
    labels[: len(dataset.group_labels)] = dataset.group_labels
    for group in new_groups:
        labels[list(group)] = labels.max() + 1
    standby_sites = members.difference(*kept_groups, *new_groups)
    return Dataset(
        name=dataset.name,
        group_labels=tuple(labels.tolist()),
        grouped_sites=tuple(sorted(members - standby_sites)),
        standby_sites=tuple(sorted(standby_sites)),
        former_groups=tuple(
            sorted(set(dataset.list_all_groups()).difference(kept_groups, new_groups))
        ),
    )


def _form_safe_groups(
    sites: Sequence[RosterSite],
    standby: set[int],
    history: Sequence[Group],
    dataset_names: Sequence[frozenset[str]],
    allow_isolation: bool,
) -> list[Group]:
    """Return new groups, and remove their members from `standby`."""
    if not history:
        regions = [site.region for site in sites]
        return form_groups(sorted(standby), regions=regions, dataset_names=dataset_names)
    effective_size = compute_effective_group_size(sites, history)
    usual_size = median_low([len(group) for group in history if len(group) > 1] or [1])
    group_size = max(effective_size, min(usual_size, DEFAULT_GROUP_SIZE))
    already_isolated = find_isolated_names(sites, history)
    groups: list[Group] = []
    for members in _propose_groups(
        sites, standby, history, dataset_names, group_size, allow_isolation
    ):
        extended = [*history, *groups, members]
        if (group_size > 1 and not allow_isolation) and (
            compute_effective_group_size(sites, extended) < effective_size
            or find_isolated_names(sites, extended) - already_isolated
        ):
            continue
        groups.append(members)
        standby.difference_update(members)
    return groups


def _propose_groups(
    sites: Sequence[RosterSite],
    standby: set[int],
    history: Sequence[Group],
    dataset_names: Sequence[frozenset[str]],
    group_size: int,
    allow_small: bool,
) -> Iterator[Group]:
    """Yield candidate groups of the sites that are in `standby` when the candidate is requested.

    First come earlier groups whose members have new keys, which expose nothing new. Then come
    divisions of all standby sites, and last of those that were never in a group.
    """
    indices_by_name = {sites[index].name: index for index in standby}
    for group in history:
        members = sorted(indices_by_name.get(sites[index].name, -1) for index in group)
        if standby.issuperset(members):
            yield tuple(members)
    regions = [site.region for site in sites]
    grouped_names = {sites[index].name for group in history for index in group}
    for excluded_names in (set(), grouped_names):
        pool = sorted(index for index in standby if sites[index].name not in excluded_names)
        if len(pool) >= (1 if allow_small else group_size):
            yield from form_groups(
                pool, min(group_size, len(pool)), regions=regions, dataset_names=dataset_names
            )


def validate_successor(previous: Roster, current: Roster) -> None:
    """Raise InputError unless `current` is `previous`, or a later version that extends it."""
    if current == previous:
        return
    if current.version <= previous.version:
        relation = "is older than" if current.version < previous.version else "differs from"
        raise InputError(
            f"roster version {current.version} {relation} the accepted version {previous.version}"
        )
    for index, site in enumerate(previous.sites):
        successor = current.sites[index] if index < current.site_count else None
        if (
            successor is None
            or (successor.name, successor.identity_key) != (site.name, site.identity_key)
            or (site.revoked and not successor.revoked)
        ):
            raise InputError(
                f"roster version {current.version} drops, replaces or reinstates entry {index} "
                f"({site.name!r}) of version {previous.version}"
            )
    for index, dataset in enumerate(previous.datasets):
        if [other.name for other in current.datasets[index : index + 1]] != [dataset.name]:
            raise InputError(
                f"roster version {current.version} drops or moves dataset {dataset.name!r} "
                f"of version {previous.version}"
            )
        if not set(current.datasets[index].list_all_groups()).issuperset(dataset.list_all_groups()):
            raise InputError(
                f"roster version {current.version} omits groups of version {previous.version} "
                f"from former_groups of dataset {dataset.name!r}"
            )
