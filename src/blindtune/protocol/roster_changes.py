"""Successive versions of a roster. `roster_history` has the rule that their groups follow."""

import itertools
import math
from collections.abc import Collection, Iterator, Mapping, Sequence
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
    SUFFICIENT_MEMBER_COUNT,
    compute_default_group_size,
    form_groups,
)
from blindtune.protocol.roster_history import (
    NamedGroup,
    compute_effective_group_size,
    find_overlapping_groups,
    name_groups,
)
from blindtune.schema.errors import InputError

# The most sites that a group takes besides its initial members. A larger one is rarely whole.
_MAX_REGROUPED_COUNT = 2 * DEFAULT_GROUP_SIZE - 1


def change_roster(
    roster: Roster,
    *,
    added_keys: Mapping[str, bytes] | None = None,
    revoked_indices: Collection[int] = (),
    regions: Mapping[str, str] | None = None,
    dataset_members: Mapping[str, Collection[str]] | None = None,
    group_labels: Mapping[str, int] | None = None,
    minimum_cohort_size: int | None = None,
    colluder_count: int | None = None,
    allow_isolation: bool = False,
) -> Roster:
    """Return the next version. K and c follow their defaults if they did, and otherwise stay.

    `regions` and `dataset_members` refer to sites by name. A dataset that `dataset_members` omits
    keeps its members; if it is the default dataset, the added sites join it.
    Sites that have never had a group and have equal `group_labels`, by name, become mates.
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

    def regroup_sites(unmixed_sites: Collection[int], first_dataset: str = "") -> _Regrouping:
        regrouping = _Regrouping(
            roster, sites, dataset_names, group_labels or {}, allow_isolation, unmixed_sites
        )
        for name, names in sorted(member_names.items(), key=lambda item: item[0] != first_dataset):
            regrouping.change_dataset(previous.get(name, build_dataset(name, 0, [])), names)
        regrouping.datasets.sort(key=lambda dataset: list(member_names).index(dataset.name))
        return regrouping

    unrestricted = regroup_sites(())
    candidates = [unrestricted, *map(regroup_sites, unrestricted.list_alternative_exclusions())]
    if group_labels:  # A labelled group takes only the standby sites of the first dataset.
        active_count = max(candidate.count_active_sites()[0] for candidate in candidates)
        reordered = [regroup_sites((), name) for name in list(member_names)[1:]]
        reordered = [item for item in reordered if item.keeps_grouped_sites(unrestricted)]
        candidates += [item for item in reordered if item.count_active_sites()[0] > active_count]
    errors = []
    for regrouping in sorted(candidates, key=_Regrouping.count_active_sites, reverse=True):
        try:
            return _build_version(roster, sites, regrouping, minimum_cohort_size, colluder_count)
        except InputError as error:  # Another candidate may give every dataset K active sites.
            errors.append(error)
    raise errors[0]


def _build_version(
    roster: Roster,
    sites: Sequence[RosterSite],
    regrouping: "_Regrouping",
    minimum_cohort_size: int | None,
    colluder_count: int | None,
) -> Roster:
    datasets = tuple(regrouping.datasets)
    regrouping.validate_labelled_sites()
    active_count = int(np.any([dataset.active_mask for dataset in datasets], axis=0).sum())
    former_groups: tuple[Group, ...] = ()
    predecessors: tuple[tuple[int, int], ...] = ()
    if [dataset.name for dataset in datasets] == [DEFAULT_DATASET]:
        (default,), datasets = datasets, ()
        former_groups, predecessors = default.former_groups, default.predecessors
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
        predecessors=predecessors,
        named_datasets=datasets,
        non_splitting_sites=tuple(sorted(regrouping.non_splitting_sites)),
    )
    _validate_split_cohorts(changed)
    loses_tolerance = roster.tolerates_lying_coordinator and not changed.tolerates_lying_coordinator
    if loses_tolerance and not is_cohort_size_explicit:
        raise InputError(
            f"with {active_count} active sites, minimum_cohort_size {minimum_cohort_size} "
            "no longer protects against a lying coordinator; set it explicitly, to at least "
            f"{(active_count + colluder_count) // 2 + 1} to keep that protection. Below "
            f"{compute_default_cohort_size(active_count)}, each site has to consent in its policy"
        )
    return set_format_version(_limit_continued_trials(roster, changed))


def _limit_continued_trials(previous: Roster, changed: Roster) -> Roster:
    """Restart the earlier trials if K sites could release one of their rungs again (P1).

    A release leaves at most n - K sites without a lock, and each new site lacks it too. A site that
    replaces its key keeps its ledger. See journal/bugs/rounds/release-repeated-by-new-sites.md.
    A roster that trusts the coordinator restarts nothing, and passes the count on to the next.
    """
    earlier_names, names = (
        {site.name for site in itertools.compress(roster.sites, roster.active_mask)}
        for roster in (previous, changed)
    )
    count = max(previous.unlocked_site_count, previous.active_count - previous.minimum_cohort_size)
    if previous.version > previous.first_trial_version and not previous.unlocked_site_count:
        count = previous.active_count  # 0.5.0 or earlier may have signed it, without a count.
    count += len(names - earlier_names)
    has_overlap = count + changed.colluder_count < changed.minimum_cohort_size
    if has_overlap or not changed.tolerates_lying_coordinator:
        # At least 1, which tells this version from one without a count.
        return msgspec.structs.replace(changed, unlocked_site_count=max(count, 1))
    return msgspec.structs.replace(
        changed, first_trial_version=changed.version, unlocked_site_count=0
    )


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


def _validate_split_cohorts(roster: Roster) -> None:
    for dataset in roster.datasets:
        names = {roster.sites[index].name for index in dataset.standby_sites}
        count = len(names.difference(roster.non_splitting_sites))
        if not dataset.has_groups and count < roster.minimum_cohort_size:
            raise InputError(
                f"dataset {dataset.name!r} would have no group, and only {count} sites that can "
                f"take part without one, below minimum_cohort_size = {roster.minimum_cohort_size}; "
                f"add {SUFFICIENT_MEMBER_COUNT} new sites in the same change, lower "
                "--minimum-cohort-size, or pass --allow-isolation"
            )


class _Regrouping:
    """Forms the groups of one roster version, one dataset after the other.

    Unless their labels ask for it, `unmixed_sites` join no group that mixes new and earlier sites.
    """

    def __init__(
        self,
        previous: Roster,
        sites: Sequence[RosterSite],
        dataset_names: Sequence[frozenset[str]],
        group_labels: Mapping[str, int],
        allow_isolation: bool,
        unmixed_sites: Collection[int],
    ) -> None:
        self.datasets: list[Dataset] = []
        self._unmixed_sites = set(unmixed_sites)
        self._sites = sites
        self._dataset_names = dataset_names
        self._allow_isolation = allow_isolation
        self._history = name_groups(sites, previous.list_all_groups())
        usual_size = median_low([len(group) for group in self._history if len(group) > 1] or [1])
        # Groups of 3 beside groups of 4, or as the only group, need no consent. More could.
        has_default_size = compute_effective_group_size(previous) == DEFAULT_GROUP_SIZE
        self._group_size = (
            DEFAULT_GROUP_SIZE if has_default_size else min(usual_size, DEFAULT_GROUP_SIZE)
        )
        # Where enough new sites join together, their groups have the size of a new roster's.
        member_count = sum(not site.revoked for site in sites)
        colluder_count = max(previous.colluder_count, compute_default_colluder_count(member_count))
        default_size = compute_default_group_size(member_count, colluder_count)
        self._preferred_size = default_size if has_default_size else self._group_size
        previous_indices = {site.name: index for index, site in enumerate(previous.sites)}
        self._added_predecessors = tuple(
            (index, previous_indices[sites[index].name])
            for index in range(previous.site_count, len(sites))
            if sites[index].name in previous_indices
        )
        new_names = {site.name for site in sites}.difference(previous_indices)
        self.non_splitting_sites = new_names.union(previous.non_splitting_sites)
        self._labels = {
            index: group_labels[site.name]
            for index, site in enumerate(sites)
            if site.name in group_labels and not site.revoked
        }
        self._new_sites = self._select_never_grouped(range(len(sites)))
        self._new_sites_by_label: dict[int, list[int]] = {}
        for index in self._select_never_grouped(self._labels):
            self._new_sites_by_label.setdefault(self._labels[index], []).append(index)

    def count_active_sites(self) -> tuple[int, int]:
        """Return the number of active sites, and that of active new sites summed over datasets."""
        is_active = np.array([dataset.active_mask for dataset in self.datasets])
        return int(is_active.any(axis=0).sum()), int(is_active[:, self._new_sites].sum())

    def keeps_grouped_sites(self, other: "_Regrouping") -> bool:
        """Return whether each dataset has groups, and each earlier site in one, if `other` has."""
        return all(
            own.has_groups >= dataset.has_groups
            and set(dataset.grouped_sites) <= {*own.grouped_sites, *self._new_sites}
            for own, dataset in zip(self.datasets, other.datasets, strict=True)
        )

    def list_alternative_exclusions(self) -> list[set[int]]:
        """Return the `unmixed_sites` to try if a new site's mate keeps a group in another dataset.

        The mixed group cannot serve that dataset. The first set has the earlier sites that keep a
        group, and the second the new sites that hold such a dataset.
        """
        new_sites, mixed_sites = set(self._new_sites), set[int]()
        kept_sites = {dataset.name: set[int]() for dataset in self.datasets}
        for dataset in self.datasets:
            for group in dataset.list_groups():
                is_kept = new_sites.isdisjoint(group)
                (kept_sites[dataset.name] if is_kept else mixed_sites).update(group)
        unserved_names = {name for name, sites in kept_sites.items() if sites & mixed_sites}
        holders = {index for index in new_sites if self._dataset_names[index] & unserved_names}
        return [set[int]().union(*kept_sites.values()), holders] if holders else []

    def validate_labelled_sites(self) -> None:
        """Raise InputError if a new group, which is permanent, has only some sites of a label."""
        for names in map(self._get_names, self._new_sites_by_label.values()):
            groups = [group for group in self._history if group & names]
            if groups and not any(group >= names for group in groups):
                raise InputError(
                    f"the new groups would separate {' and '.join(map(repr, sorted(names)))}, "
                    f"which have the same group label; give that label to at least "
                    f"{SUFFICIENT_MEMBER_COUNT} new sites that hold a common dataset"
                )

    def change_dataset(self, dataset: Dataset, member_names: set[str]) -> None:
        """Dissolve the groups that lose a member or are unsafe, and group the standby sites."""
        members = {
            index
            for index, site in enumerate(self._sites)
            if site.name in member_names and not site.revoked
        }
        unsafe = find_overlapping_groups(self._history, self.non_splitting_sites)
        reusable = self._history if self._allow_isolation else self._history - unsafe
        kept_groups = [
            group
            for group in dataset.list_groups()
            if members.issuperset(group) and self._get_names(group) in reusable
        ]
        standby, new_groups = members.difference(*kept_groups), []
        labels = np.full(len(self._sites), max(dataset.group_labels, default=-1) + 1)
        labels[: len(dataset.group_labels)] = dataset.group_labels
        # A group whose member has a new key must be restored before a former one takes its members.
        current = name_groups(self._sites, dataset.list_groups())
        candidates = sorted(reusable, key=lambda names: (names not in current, sorted(names)))
        for initial_members, others in self._propose_groups(standby, candidates):
            self._permit_splitting(others)
            new_groups.append(group := tuple(sorted([*initial_members, *others])))
            self._history.add(self._get_names(group))
            standby.difference_update(group)
            labels[list(group)] = labels.max() + 1
        if standby == members:
            self._permit_splitting(members)
        changed = Dataset(
            name=dataset.name,
            group_labels=tuple(labels.tolist()),
            grouped_sites=tuple(sorted(members - standby)),
            standby_sites=tuple(sorted(standby)),
            former_groups=tuple(
                sorted(set(dataset.list_all_groups()).difference(kept_groups, new_groups))
            ),
            predecessors=dataset.predecessors + self._added_predecessors,
        )
        self.datasets.append(changed)

    def _propose_groups(
        self, standby: set[int], reusable: Sequence[NamedGroup]
    ) -> Iterator[tuple[Sequence[int], Sequence[int]]]:
        """Yield (non-splitting initial members, others) per group. The caller updates `standby`."""
        indices_by_name = {self._sites[index].name: index for index in standby}
        for names in reusable:
            if standby.issuperset(members := [indices_by_name.get(name, -1) for name in names]):
                yield (), members
        yield from self._propose_labelled_groups(standby)
        yield from self._propose_mixed_groups(standby - self._unmixed_sites)
        pool = sorted(standby) if self._allow_isolation else self._select_never_grouped(standby)
        if len(pool) >= (1 if self._allow_isolation else self._group_size):
            regions, size = (
                [site.region for site in self._sites],
                min(self._preferred_size, len(pool)),
            )
            for group in form_groups(pool, size, None, regions, self._dataset_names):
                yield (), group

    def _propose_labelled_groups(self, standby: set[int]) -> Iterator[tuple[list[int], list[int]]]:
        """Yield the new sites of each label. Their group also takes sites without a group."""
        size, new_sites = SUFFICIENT_MEMBER_COUNT, set(self._select_never_grouped(standby))
        groups = {
            label: members
            for label, members in self._new_sites_by_label.items()
            if len(members) >= min(size, self._group_size) and new_sites.issuperset(members)
        }
        capacities = {
            label: max(size + _MAX_REGROUPED_COUNT - len(members), 0)
            for label, members in groups.items()
        }
        unused = new_sites.difference(*groups.values())
        for label, members in groups.items():
            initial_members = [
                i for i in members if self._sites[i].name in self.non_splitting_sites
            ]
            others = [
                index
                for index in sorted(
                    standby - new_sites, key=lambda i: (self._labels[i] != label, i)
                )
                if self._labels[index] == label
                or (self._labels[index] not in groups and index not in self._unmixed_sites)
            ]
            if others and len(unused) < self._group_size:
                others += sorted(unused & standby - self._unmixed_sites)
            regrouped = self._select_whole_labels(
                others, capacities[label], max(capacities.values())
            )
            if regrouped and len(initial_members) >= size:
                yield (
                    initial_members[:size],
                    [*set(members).difference(initial_members[:size]), *regrouped],
                )
            else:
                yield [], members

    def _select_whole_labels(self, indices: list[int], count: int, max_count: int) -> list[int]:
        """Return up to `count` of `indices`. Only a label with over `max_count` sites is split."""
        selected: list[int] = []
        for label in dict.fromkeys(self._labels[index] for index in indices):
            mates = [index for index in indices if self._labels[index] == label]
            if len(selected) + len(mates) <= count or len(mates) > max_count:
                selected += mates
        return selected[:count]

    def _propose_mixed_groups(self, standby: set[int]) -> Iterator[tuple[list[int], list[int]]]:
        """Yield the initial members and others of the groups that replace dissolved ones."""
        size, new_sites = SUFFICIENT_MEMBER_COUNT, self._select_never_grouped(standby)
        others = sorted(standby.difference(new_sites))
        initial_members = [i for i in new_sites if self._sites[i].name in self.non_splitting_sites]
        group_count = min(len(initial_members) // size, math.ceil(len(others) / DEFAULT_GROUP_SIZE))
        unused = sorted(set(new_sites).difference(initial_members[: size * group_count]))
        if len(unused) < self._group_size:
            others += unused
        for index in range(group_count):
            part = np.array_split(others, group_count)[index][:_MAX_REGROUPED_COUNT]
            yield initial_members[size * index : size * (index + 1)], part.tolist()

    def _get_names(self, indices: Collection[int]) -> NamedGroup:
        return frozenset(self._sites[index].name for index in indices)

    def _select_never_grouped(self, indices: Collection[int]) -> list[int]:
        grouped_names = set[str]().union(*self._history)
        return sorted(index for index in indices if self._sites[index].name not in grouped_names)

    def _permit_splitting(self, indices: Collection[int]) -> None:
        self.non_splitting_sites -= self._get_names(self._select_never_grouped(indices))


def validate_successor(previous: Roster, current: Roster) -> None:
    """Raise InputError unless `current` is `previous`, or a later version that extends it."""
    if current == previous:
        return
    if current.version <= previous.version:
        relation = "is older than" if current.version < previous.version else "differs from"
        raise InputError(
            f"roster version {current.version} {relation} the accepted version {previous.version}"
        )
    if current.first_trial_version < previous.first_trial_version:
        raise InputError(
            f"roster version {current.version} lowers first_trial_version from "
            f"{previous.first_trial_version} to {current.first_trial_version}"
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
    before, after = set(previous.non_splitting_sites), set(current.non_splitting_sites)
    grouped_names = set[str]().union(*name_groups(previous.sites, previous.list_all_groups()))
    known_names = {site.name for site in previous.sites}
    if names := ((after - before) & known_names) | ((before - after) & grouped_names):
        raise InputError(
            f"roster version {current.version} changes whether {min(names)!r} is in "
            f"non_splitting_sites, which version {previous.version} has fixed"
        )
