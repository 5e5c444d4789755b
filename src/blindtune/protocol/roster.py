"""The consortium's roster: its sites, their groups, and the trust constants K and c."""

import hashlib
import math
from collections import Counter
from collections.abc import Mapping, Sequence
from functools import cached_property

import msgspec
import numpy as np

from blindtune.crypto.fixed_point import MAX_SITE_COUNT
from blindtune.crypto.keys import PUBLIC_KEY_SIZE
from blindtune.protocol.roster_datasets import DEFAULT_DATASET, Dataset, Group, build_dataset
from blindtune.protocol.roster_groups import form_common_groups, form_groups, select_serving_groups
from blindtune.schema.arrays import BoolArray
from blindtune.schema.errors import InputError
from blindtune.schema.spelling import normalize_label

# Format 2 adds regions and named datasets, 3 `non_splitting_sites`, 4 `predecessors`, and 5
# `first_trial_version` and `unlocked_site_count`.
ROSTER_FORMAT_VERSION = 5


class RosterSite(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """One roster entry. `group` and `standby` apply to a roster without named datasets."""

    name: str
    identity_key: bytes
    group: int
    revoked: bool = False
    standby: bool = False
    region: str = ""


class Roster(msgspec.Struct, frozen=True, kw_only=True, dict=True, forbid_unknown_fields=True):
    """A site's index is its position in `sites`. It is stable across versions and never reused.

    A roster without `named_datasets` has one dataset of all sites, which `sites`, `former_groups`
    and `predecessors` describe. Read either form through `datasets`.

    Attributes:
        non_splitting_sites: The names of the sites that have never been split members, and whose
            exposure budget is 0. `roster_history` explains why a group can need them.
        first_trial_version: Sites serve no trial that started under an earlier version, because K
            of them could lack every record of its releases (P1).
        unlocked_site_count: A bound on the active sites that can lack a lock of any one release
            under the earlier versions from `first_trial_version` on.
    """

    format_version: int = 1
    consortium: str
    version: int
    sites: tuple[RosterSite, ...]
    minimum_cohort_size: int
    colluder_count: int
    former_groups: tuple[tuple[int, ...], ...] = ()
    named_datasets: tuple[Dataset, ...] = ()
    non_splitting_sites: tuple[str, ...] = ()
    predecessors: tuple[tuple[int, int], ...] = ()
    first_trial_version: int = 1
    unlocked_site_count: int = 0

    def __post_init__(self) -> None:
        validate_format_version(self.format_version)
        if self.version < 1:
            raise InputError(f"roster version is {self.version}; it must be at least 1")
        if not 1 <= self.first_trial_version <= self.version:
            raise InputError(
                f"first_trial_version is {self.first_trial_version}; "
                f"it must be between 1 and {self.version} (version)"
            )
        _validate_sites(self.sites)
        _validate_datasets(self.named_datasets, self.sites)
        for dataset in self.datasets:
            _validate_predecessors(dataset, self.sites)
        active_count = self.active_count
        if active_count < 2:
            raise InputError(f"the roster has {active_count} active sites; it needs at least 2")
        if not 0 <= self.colluder_count <= active_count - 2:
            raise InputError(
                f"colluder_count is {self.colluder_count}; with {active_count} active sites "
                f"it must be between 0 and {active_count - 2}"
            )
        if not self.colluder_count + 2 <= self.minimum_cohort_size <= active_count:
            raise InputError(
                f"minimum_cohort_size is {self.minimum_cohort_size}; it must be between "
                f"{self.colluder_count + 2} (colluder_count + 2) and {active_count} (active sites)"
            )
        for dataset in self.named_datasets:
            if dataset.active_count < self.minimum_cohort_size:
                raise InputError(
                    f"dataset {dataset.name!r} has {dataset.active_count} active sites; "
                    f"it needs at least {self.minimum_cohort_size} (minimum_cohort_size)"
                    + self._describe_remedies(dataset)
                )

    def _describe_remedies(self, dataset: Dataset) -> str:
        size = min(other.active_count for other in self.named_datasets)
        remedies = ["list the dataset for more sites"]
        if size >= self.colluder_count + 2:
            remedies.append(
                f"pass --minimum-cohort-size {size}, to which each site may have to consent with "
                f"consented_cohort_size = {size} in its policy"
            )
        if not dataset.has_groups or not dataset.standby_sites:
            return f". To continue, {', or '.join(remedies)}"
        names = ", ".join(repr(self.sites[index].name) for index in dataset.standby_sites)
        remedies.append("if no other dataset has its records, give it a consortium of its own")
        return (
            f". Also listed, but on standby: {names}. A site takes part only with a group that all "
            "its datasets share, because the difference of two datasets' totals could reveal its "
            f"score. To continue, {'; or '.join(remedies)}"
        )

    @cached_property
    def datasets(self) -> tuple[Dataset, ...]:
        """At least one dataset. A dataset's index is stable across versions."""
        if self.named_datasets:
            return self.named_datasets
        members = {index: site for index, site in enumerate(self.sites) if not site.revoked}
        default = Dataset(
            name=DEFAULT_DATASET,
            group_labels=tuple(site.group for site in self.sites),
            grouped_sites=tuple(index for index, site in members.items() if not site.standby),
            standby_sites=tuple(index for index, site in members.items() if site.standby),
            former_groups=self.former_groups,
            predecessors=self.predecessors,
        )
        return (default,)

    def list_all_groups(self) -> list[Group]:
        """Return the distinct groups of every dataset, in this and every earlier version."""
        groups = (group for dataset in self.datasets for group in dataset.list_all_groups())
        return list(dict.fromkeys(groups))

    def get_dataset(self, name: str) -> Dataset:
        names = [dataset.name for dataset in self.datasets]
        name = name if name in names else normalize_label(name)
        if name not in names:
            raise InputError(f"dataset is {name!r}; the roster has {', '.join(map(repr, names))}")
        return self.datasets[names.index(name)]

    @property
    def site_count(self) -> int:
        """The number of indices, including those of inactive sites."""
        return len(self.sites)

    @cached_property
    def active_count(self) -> int:
        """n: the number of sites that take part in any dataset."""
        return int(self.active_mask.sum())

    @cached_property
    def digest(self) -> bytes:
        return compute_roster_digest(encode_signed_fields(self))

    @cached_property
    def active_mask(self) -> BoolArray:
        mask: BoolArray = np.logical_or.reduce([dataset.active_mask for dataset in self.datasets])
        mask.flags.writeable = False
        return mask

    @property
    def tolerates_lying_coordinator(self) -> bool:
        """Whether 2K > n + c, so that any two quorums share an honest site."""
        return 2 * self.minimum_cohort_size > self.active_count + self.colluder_count

    def describe_cohort_risk(self) -> str | None:
        """Return why a site accepts K only with `consented_cohort_size`, or None if all do."""
        size, default_size = (
            self.minimum_cohort_size,
            compute_default_cohort_size(self.active_count),
        )
        if not self.tolerates_lying_coordinator:
            consequence = "does not protect against a coordinator that lies (2K <= n + c)"
        elif size < default_size:
            consequence = f"is below the default of {default_size}"
        else:
            return None
        return (
            f"minimum_cohort_size = {size}, for {self.active_count} sites and "
            f"colluder_count = {self.colluder_count}, {consequence}"
        )


def validate_format_version(format_version: int) -> None:
    if not 1 <= format_version <= ROSTER_FORMAT_VERSION:
        raise InputError(
            f"roster format_version is {format_version}; this release reads 1 to "
            f"{ROSTER_FORMAT_VERSION}, so upgrade blindtune"
        )


def set_format_version(roster: Roster) -> Roster:
    """Return `roster` with the lowest format that has its fields."""
    is_extended = roster.named_datasets or any(site.region for site in roster.sites)
    version = 3 if roster.non_splitting_sites else 2 if is_extended else 1
    if any(dataset.predecessors for dataset in roster.datasets):
        version = 4
    if roster.first_trial_version > 1 or roster.unlocked_site_count:
        version = 5
    return msgspec.structs.replace(roster, format_version=version)


def compute_roster_digest(signed_fields: bytes) -> bytes:
    return hashlib.sha256(b"blindtune roster\0" + signed_fields).digest()


def encode_signed_fields(roster: Roster) -> bytes:
    """Return the JSON that the digest and the signature cover.

    This encoding is frozen: a new field may appear only where it differs from its default.
    """

    def select_fields(value: object, names: str) -> dict[str, object]:
        return {name: getattr(value, name) for name in names.split()}

    fields = select_fields(roster, "format_version consortium version")
    fields["sites"] = [
        select_fields(site, "name identity_key group revoked standby")
        | ({"region": site.region} if site.region else {})
        for site in roster.sites
    ]
    fields |= select_fields(roster, "minimum_cohort_size colluder_count former_groups")
    if roster.named_datasets:
        fields["named_datasets"] = [
            select_fields(dataset, "name group_labels grouped_sites standby_sites former_groups")
            | ({"predecessors": dataset.predecessors} if dataset.predecessors else {})
            for dataset in roster.named_datasets
        ]
    if roster.non_splitting_sites:
        fields["non_splitting_sites"] = roster.non_splitting_sites
    if roster.predecessors:
        fields["predecessors"] = roster.predecessors
    if roster.first_trial_version > 1 or roster.unlocked_site_count:
        fields |= select_fields(roster, "first_trial_version unlocked_site_count")
    return msgspec.json.encode(fields)


def _validate_predecessors(dataset: Dataset, sites: Sequence[RosterSite]) -> None:
    for index, previous in dataset.predecessors:
        if not (0 <= previous < index < len(sites) and sites[previous].name == sites[index].name):
            raise InputError(
                f"predecessors of dataset {dataset.name!r} has the pair ({index}, {previous}); "
                "expected a later and an earlier index of one site name"
            )


def _validate_datasets(datasets: Sequence[Dataset], sites: Sequence[RosterSite]) -> None:
    for name, count in Counter(dataset.name for dataset in datasets).items():
        if count > 1:
            raise InputError(f"dataset name {name!r} occurs {count} times; names must be unique")
    for dataset in datasets:
        if len(dataset.group_labels) != len(sites):
            raise InputError(
                f"dataset {dataset.name!r} has {len(dataset.group_labels)} group_labels; "
                f"expected {len(sites)}"
            )
        for index in dataset.member_sites:
            if sites[index].revoked:
                raise InputError(
                    f"dataset {dataset.name!r} lists the revoked site {sites[index].name!r}"
                )


def _validate_sites(sites: Sequence[RosterSite]) -> None:
    if len(sites) > MAX_SITE_COUNT:
        raise InputError(f"the roster has {len(sites)} sites; the limit is {MAX_SITE_COUNT}")
    sites_by_key: dict[bytes, RosterSite] = {}
    for site in sites:
        if len(site.identity_key) != PUBLIC_KEY_SIZE:
            raise InputError(
                f"identity_key of site {site.name!r} has {len(site.identity_key)} bytes; "
                f"expected {PUBLIC_KEY_SIZE}"
            )
        earlier = sites_by_key.get(site.identity_key)
        if earlier and not (earlier.revoked and earlier.name == site.name):
            raise InputError(f"sites {earlier.name!r} and {site.name!r} have the same identity_key")
        sites_by_key[site.identity_key] = site
    for name, count in Counter(site.name for site in sites if not site.revoked).items():
        if count > 1:
            raise InputError(f"site name {name!r} occurs {count} times; names must be unique")


def compute_default_cohort_size(active_count: int) -> int:
    return math.ceil(2 * active_count / 3)


def compute_default_colluder_count(active_count: int) -> int:
    return active_count // 10


def assign_groups(
    relative_speeds: Sequence[float],
    group_size: int | None,
    regions: Sequence[str] | None = None,
    record_counts: Sequence[int] | None = None,
    colluder_count: int | None = None,
) -> list[int]:
    """Return each site's group label, for the groups of `form_groups`."""
    site_count = len(relative_speeds)
    if colluder_count is None:
        colluder_count = compute_default_colluder_count(site_count)
    groups = form_groups(
        range(site_count), group_size, relative_speeds, regions, None, record_counts, colluder_count
    )
    return list(build_dataset(DEFAULT_DATASET, site_count, groups).group_labels)


def build_roster(
    consortium: str,
    names: Sequence[str],
    identity_keys: Sequence[bytes],
    *,
    minimum_cohort_size: int | None = None,
    colluder_count: int | None = None,
    group_size: int | None = None,
    relative_speeds: Sequence[float] | None = None,
    record_counts: Sequence[int] | None = None,
    groups: Sequence[int] | None = None,
    regions: Sequence[str] | None = None,
    dataset_members: Mapping[str, Sequence[int]] | None = None,
    dataset_groups: Mapping[str, Sequence[Sequence[int]]] | None = None,
) -> Roster:
    """Build version 1 of a roster. Explicit `groups` replace those of `form_groups`.

    `dataset_members` has each dataset's site indices. A member is on standby unless its whole group
    holds the dataset. `dataset_groups` instead gives each dataset's groups, which may then overlap.
    """
    site_count = len(names)
    if minimum_cohort_size is None:
        minimum_cohort_size = compute_default_cohort_size(site_count)
    if colluder_count is None:
        colluder_count = compute_default_colluder_count(site_count)
    regions = regions or [""] * site_count
    speeds = [1.0] * site_count if relative_speeds is None else relative_speeds
    dataset_members = dataset_members or {}
    if dataset_members and dataset_groups is None:
        common_groups = (
            form_common_groups(
                dataset_members,
                minimum_cohort_size,
                group_size,
                speeds,
                regions,
                record_counts,
                colluder_count,
            )
            if groups is None
            else Dataset(
                name="", group_labels=tuple(groups), grouped_sites=tuple(range(site_count))
            ).list_groups()
        )
        dataset_groups = {
            name: select_serving_groups(common_groups, members)
            for name, members in dataset_members.items()
        }
    if groups is None:
        groups = assign_groups(speeds, group_size, regions, record_counts, colluder_count)
    roster = Roster(
        consortium=consortium,
        version=1,
        sites=tuple(
            RosterSite(name, key, group, region=region)
            for name, key, group, region in zip(names, identity_keys, groups, regions, strict=True)
        ),
        minimum_cohort_size=minimum_cohort_size,
        colluder_count=colluder_count,
        named_datasets=tuple(
            build_dataset(name, site_count, listed_groups, dataset_members.get(name, ()))
            for name, listed_groups in (dataset_groups or {}).items()
        ),
    )
    return set_format_version(roster)
