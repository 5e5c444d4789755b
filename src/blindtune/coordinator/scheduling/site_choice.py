"""Chooses the sites of one evaluation, from the times at which they would finish it."""

import enum
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from blindtune.coordinator.scheduling.groups import Groups
from blindtune.schema.arrays import BoolArray, FloatArray

# An assigned site is replaced only by one that is this many times sooner, and sooner still by this
# fraction of a training.
_SWITCH_FACTOR, _SWITCH_FRACTION = 1.25, 0.5
# A split member adds next to no data, so a whole group of this fraction of K is worth a wait of one
# training. The wait grows with the square of the fraction. See journal/decisions/hospital-time.md
# for this and the next value.
_WHOLE_GROUP_FRACTION = 0.1
# Groups with spare slots train a partial evaluation if they take at most this fraction longer.
# Once it has K results, 1% more of the sites is worth only the second number's percent of its time.
_MAX_DELAY_FRACTION, _STRAGGLER_VALUE = 0.5, 4
# A training fits a deadline if it takes at most this fraction of it. Together with a queue, whose
# prediction is less certain, it may take the second one.
_MAX_DEADLINE_FRACTION, _MAX_QUEUE_FRACTION = 0.8, 0.6
# A confirmation keeps an assigned site while its prediction drifts up to this fraction.
_MAX_KEPT_FRACTION = 0.9
# A replacement needs this many times the mean training: it may be slow, and lack the checkpoint.
_REPLACEMENT_FACTOR = 2
# Sorts a site whose training does not fit after all others.
_LAST_RESORT_FACTOR = 100


class Kind(enum.Enum):
    """Which sites an evaluation gets beyond those that K needs."""

    PARTIAL = enum.auto()
    COMPLETE = enum.auto()
    ALL_SITES = enum.auto()

    @classmethod
    def from_flags(cls, is_complete: bool, is_confirmation: bool) -> "Kind":
        if not is_complete:
            return cls.PARTIAL
        return cls.ALL_SITES if is_confirmation else cls.COMPLETE


@dataclass(frozen=True, kw_only=True)
class Candidates:
    """One evaluation at each site. Times are in seconds from now.

    Attributes:
        times: Until the site has a result. Infinite if it cannot be counted on.
        absent_times: The same for an absent site if it returns, and otherwise infinite.
        absence_seconds: Since its last message. An absence is expected to last as long again.
        has_ended: The site has finished, failed or declined the training.
        is_overdue: Its training has run for about its predicted duration, or longer.
        durations: Those of a whole training.
        probabilities: That the result is then reported.
        weights: Those in the release, relative to their mean. Only a complete evaluation has any
            but 1, so that it is as precise as K average sites.
        is_spare: Training it there delays no other evaluation, or only a little.
        can_split: The site can pay for being a split member.
        needs_margin: Retries cannot be relied on to cover the dropouts of a round.
        search_seconds: The study's running time until the offer.
        age: The time since the offer.
        remaining_seconds: Until the deadline, if that has started.
        is_measured: An earlier confirmation of the same settings has the site's whole group.
    """

    kind: Kind
    times: FloatArray
    absent_times: FloatArray
    absence_seconds: FloatArray
    has_ended: BoolArray
    is_overdue: BoolArray
    durations: FloatArray
    probabilities: FloatArray
    weights: FloatArray
    is_assigned: BoolArray
    is_spare: BoolArray
    can_split: BoolArray
    needs_margin: bool
    deadline_seconds: float
    search_seconds: float
    age: float = 0.0
    remaining_seconds: float = np.inf
    is_measured: BoolArray | bool = False

    @property
    def preferences(self) -> FloatArray:
        """An assigned site counts as this many times sooner."""
        return np.where(self.is_assigned, _SWITCH_FACTOR, 1.0)

    @property
    def fits_deadline(self) -> BoolArray:
        return np.asarray(self.durations <= _MAX_DEADLINE_FRACTION * self.deadline_seconds)


class Choice(NamedTuple):
    """Those of `sites` that K needs finish within `needed_seconds`.

    Attributes:
        overbooked_sites: A confirmation is worth waiting for them, but their queues would take
            longer than its deadline.
        awaits_absent_sites: A confirmation is worth waiting for their return.
    """

    sites: BoolArray
    needed_seconds: float
    overbooked_sites: BoolArray
    awaits_absent_sites: bool = False


def compute_group_value(groups: Groups) -> float:
    """Return the wait that one more whole group is worth to the search, in mean trainings."""
    return (groups.largest_size / groups.minimum_size / _WHOLE_GROUP_FRACTION) ** 2


def choose_needed_sites(groups: Groups, candidates: Candidates) -> Choice:
    """Return the earliest whole groups and split members that are expected to give K results."""
    times, durations = candidates.times, candidates.durations
    is_late = (times > candidates.remaining_seconds) | ~candidates.fits_deadline
    keys = times * np.where(is_late, _LAST_RESORT_FACTOR, 1)
    switch_keys = _SWITCH_FACTOR * keys + _SWITCH_FRACTION * durations.mean()
    keys = np.where(candidates.is_assigned, keys, switch_keys)
    group_seconds = compute_group_value(groups) * durations.mean()
    split_seconds = np.where(candidates.can_split, group_seconds, np.inf)
    # A group that replaces a dropout's needs a whole training.
    counts_if_split = split_seconds < durations.mean()
    # Weights never justify a late site, or a split group.
    timely_weight = groups.select_whole(np.isfinite(times) & ~is_late) @ candidates.weights
    weights = np.where(timely_weight >= groups.minimum_size, candidates.weights, 1)
    sites = groups.select_earliest(
        keys, candidates.probabilities, split_seconds, counts_if_split, weights
    )
    needed_seconds = float(times.max(where=sites, initial=0))
    # A site that leaves no time for a replacement must be covered in advance.
    own_times = np.where(sites, times, 0)
    spare_seconds = np.minimum(
        candidates.deadline_seconds - durations, candidates.remaining_seconds - own_times
    )
    is_critical = spare_seconds <= _REPLACEMENT_FACTOR * durations.mean()
    margin = len(sites) if candidates.needs_margin else (is_critical & (own_times > 0)).sum()
    if margin:
        sites = groups.add_margin(sites, keys, candidates.is_assigned & ~is_late, int(margin))
    return Choice(sites, needed_seconds, np.zeros_like(sites))


def choose_search_sites(groups: Groups, candidates: Candidates) -> Choice:
    """Return the needed sites, and the optional ones of a partial or a complete evaluation."""
    choice = choose_needed_sites(groups, candidates)
    times, needed_seconds = compute_optional_times(candidates), choice.needed_seconds
    is_added = select_in_time(candidates, times, needed_seconds) & candidates.is_spare
    if candidates.kind == Kind.PARTIAL:
        share = _STRAGGLER_VALUE * groups.largest_size / groups.dataset.active_count
        fraction = _MAX_DELAY_FRACTION if needed_seconds else min(share, _MAX_DELAY_FRACTION)
        is_added &= times <= needed_seconds + fraction * (candidates.age + needed_seconds)
    return choice._replace(sites=choice.sites | groups.select_whole(is_added))


def compute_optional_times(candidates: Candidates) -> FloatArray:
    """Return `times` with a preference for the assigned sites, or infinity if they cannot fit."""
    return np.where(candidates.fits_deadline, candidates.times / candidates.preferences, np.inf)


def select_in_time(candidates: Candidates, times: FloatArray, needed_seconds: float) -> BoolArray:
    """The deadline starts when the needed sites have finished, at the latest."""
    is_kept = candidates.is_assigned & np.isfinite(candidates.times)
    is_kept &= candidates.kind == Kind.ALL_SITES
    fractions = np.where(is_kept, _MAX_KEPT_FRACTION / _SWITCH_FACTOR, _MAX_QUEUE_FRACTION)
    seconds = candidates.durations.clip(fractions * candidates.deadline_seconds)
    remaining_seconds = candidates.remaining_seconds / candidates.preferences
    return np.asarray(times <= np.minimum(needed_seconds + seconds, remaining_seconds))
