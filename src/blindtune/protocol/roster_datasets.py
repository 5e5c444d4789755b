"""A dataset of the roster: the sites that hold it, and their groups."""

from collections import defaultdict
from collections.abc import Sequence
from functools import cached_property

import msgspec
import numpy as np

from blindtune.metrics.weights import equalize_weights
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.errors import InputError

DEFAULT_DATASET = "default"

Group = tuple[int, ...]


class Dataset(msgspec.Struct, frozen=True, kw_only=True, dict=True, forbid_unknown_fields=True):
    """Sites are given by their roster index.

    Attributes:
        group_labels: One label per roster entry. Grouped sites with equal labels form a group.
        grouped_sites: The members that are in a group.
        standby_sites: The members that wait for a group.
        former_groups: The groups that earlier roster versions had and this one has not. Their
            totals remain known, so they restrict which new groups are safe.
        predecessors: Ascending pairs of a site's new and previous index, after a key replacement
            or a return. The site keeps its weight in earlier studies. Rosters up to format 3 list
            no pairs, and the totals that were logged under them have a weight of 1 instead.
    """

    name: str
    group_labels: tuple[int, ...]
    grouped_sites: tuple[int, ...]
    standby_sites: tuple[int, ...] = ()
    former_groups: tuple[Group, ...] = ()
    predecessors: tuple[tuple[int, int], ...] = ()

    def __post_init__(self) -> None:
        members = self.member_sites
        if len(set(members)) != len(members):
            raise InputError(f"dataset {self.name!r} lists a member twice")
        indices = set(members).union(*self.former_groups)
        if invalid := indices.difference(range(len(self.group_labels))):
            raise InputError(f"dataset {self.name!r} lists the unknown site index {min(invalid)}")

    @property
    def member_sites(self) -> tuple[int, ...]:
        return self.grouped_sites + self.standby_sites

    @property
    def has_groups(self) -> bool:
        """If not, the standby sites take part, and every release counts as splitting a group."""
        return bool(self.grouped_sites)

    @cached_property
    def active_mask(self) -> BoolArray:
        """The sites that take part: the grouped sites or, without any, the standby sites."""
        mask = np.zeros(len(self.group_labels), np.bool_)
        mask[list(self.grouped_sites or self.standby_sites)] = True
        mask.flags.writeable = False
        return mask

    @property
    def active_count(self) -> int:
        return len(self.grouped_sites or self.standby_sites)

    @cached_property
    def group_indices(self) -> IntArray:
        """Each roster entry's group, numbered densely from 0. Only active sites are members."""
        indices = np.unique(self.group_labels, return_inverse=True)[1]
        indices.flags.writeable = False
        return indices

    @cached_property
    def group_sizes(self) -> IntArray:
        """The number of members of each group, which is 0 for a label without grouped sites."""
        return np.bincount(self.group_indices, self.active_mask & self.has_groups).astype(np.int64)

    @cached_property
    def member_table(self) -> IntArray:
        """Column g has the members of group g, repeated to the size of the largest group."""
        table = np.zeros((self.group_sizes.max(), len(self.group_sizes)), np.int64)
        for group in self.list_groups():
            table[:, self.group_indices[group[0]]] = np.resize(group, len(table))
        return table

    def select_complete_groups(self, sites: BoolArray) -> BoolArray:
        """Convert masks over the sites to masks over the groups that have all members in them."""
        is_complete = np.tile(self.group_sizes > 0, (*sites.shape[:-1], 1))
        for members in self.member_table:
            is_complete &= sites.take(members, axis=-1)
        return is_complete

    def count_members(self, groups: BoolArray) -> IntArray:
        """Return the number of sites in each row of `groups`, of shape (cohorts, groups)."""
        # A matrix product would first copy `groups` to a wider type.
        counts = np.einsum("...g,g", groups.view(np.uint8), self.group_sizes.astype(np.uint16))
        return np.asarray(counts, np.int64)

    def expand_groups(self, groups: BoolArray, sites: slice = slice(None)) -> BoolArray:
        """Convert masks of shape (cohorts, groups) to masks of shape (cohorts, `sites`)."""
        return groups.take(self.group_indices[sites], axis=-1) & self.active_mask[sites]

    def compute_weights(self, site_weights: Sequence[float]) -> FloatArray:
        """Return `equalize_weights`. An entry beyond `site_weights` has its predecessor's."""
        weights = [*site_weights, *[1.0] * (len(self.group_labels) - len(site_weights))]
        for index, previous_index in self.predecessors:
            if index >= len(site_weights):
                weights[index] = weights[previous_index]
        return equalize_weights(weights, self.group_indices, self.active_mask)

    def list_groups(self) -> list[Group]:
        members: defaultdict[int, list[int]] = defaultdict(list)
        for index in sorted(self.grouped_sites):
            members[self.group_labels[index]].append(index)
        return [tuple(indices) for indices in members.values()]

    def list_all_groups(self) -> list[Group]:
        """Return the groups of this and every earlier roster version."""
        return [*self.former_groups, *self.list_groups()]


def build_dataset(
    name: str, site_count: int, groups: Sequence[Sequence[int]], members: Sequence[int] = ()
) -> Dataset:
    """Build a dataset of the sites in `groups`. Any other `members` are on standby."""
    labels = {int(index): label for label, group in enumerate(groups) for index in group}
    return Dataset(
        name=name,
        group_labels=tuple(labels.get(index, len(groups)) for index in range(site_count)),
        grouped_sites=tuple(sorted(labels)),
        standby_sites=tuple(sorted(set(members).difference(labels))),
    )
