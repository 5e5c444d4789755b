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
# A split member adds next to no data, so a whole group of 1% of K is worth a wait of this many
# percent of a training. See journal/decisions/hospital-time.md for this and the next value.
_WHOLE_GROUP_VALUE = 40.0
# Having 1% more of the sites in a confirmation is worth this many percent of its study's time.
_CONFIRMATION_SITE_VALUE = 8.0
# Groups with spare slots train a partial evaluation if they take at most this fraction longer.
# Once it has K results, 1% more of the sites is worth only the second number's percent of its time.
_MAX_DELAY_FRACTION, _STRAGGLER_VALUE = 0.5, 4
# A training fits a deadline if it takes at most this fraction of it. Together with a queue, whose
# prediction is less certain, it may take the second one.
_MAX_DEADLINE_FRACTION, _MAX_QUEUE_FRACTION = 0.8, 0.6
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
        durations: Those of a whole training.
        probabilities: That the result is then reported.
        is_spare: Training it there delays no other evaluation.
        can_split: The site can pay for being a split member.
        needs_margin: Retries cannot be relied on to cover the dropouts of a round.
        age, study_age: The times since the offer, and since the study's creation.
        remaining_seconds: Until the deadline, if that has started.
    """

    kind: Kind
    times: FloatArray
    durations: FloatArray
    probabilities: FloatArray
    is_assigned: BoolArray
    is_spare: BoolArray
    can_split: BoolArray
    needs_margin: bool
    deadline_seconds: float
    study_age: float
    age: float = 0.0
    remaining_seconds: float = np.inf

    @property
    def fits_deadline(self) -> BoolArray:
        return np.asarray(self.durations <= _MAX_DEADLINE_FRACTION * self.deadline_seconds)


class Choice(NamedTuple):
    """Those of `sites` that K needs finish within `needed_seconds`.

    Attributes:
        overbooked_sites: A confirmation is worth waiting for them, but their queues would take
            longer than its deadline.
    """

    sites: BoolArray
    needed_seconds: float
    overbooked_sites: BoolArray


def choose_needed_sites(groups: Groups, candidates: Candidates) -> Choice:
    """Return the earliest whole groups and split members that are expected to give K results."""
    times, durations = candidates.times, candidates.durations
    is_late = (times > candidates.remaining_seconds) | ~candidates.fits_deadline
    keys = times * np.where(is_late, _LAST_RESORT_FACTOR, 1)
    switch_keys = _SWITCH_FACTOR * keys + _SWITCH_FRACTION * durations.mean()
    keys = np.where(candidates.is_assigned, keys, switch_keys)
    seconds = _WHOLE_GROUP_VALUE * groups.largest_size / groups.minimum_size * durations.mean()
    split_seconds = np.where(candidates.can_split, seconds, np.inf)
    sites = groups.select_earliest(keys, candidates.probabilities, split_seconds)
    needed_seconds = float(times.max(where=sites, initial=0))
    # Without the time for a replacement too, a dropout must be covered in advance.
    has_time = 3 * durations.max(where=sites, initial=0) < candidates.deadline_seconds
    if candidates.needs_margin or not has_time:
        sites = groups.add_margin(sites, keys, candidates.is_assigned & ~is_late)
    return Choice(sites, needed_seconds, np.zeros_like(sites))


def choose_sites(groups: Groups, candidates: Candidates) -> Choice:
    """Return the needed sites, and the optional ones of the evaluation's kind."""
    sites, needed_seconds, overbooked_sites = choose_needed_sites(groups, candidates)
    times = np.where(candidates.fits_deadline, candidates.times, np.inf)
    times /= np.where(candidates.is_assigned, _SWITCH_FACTOR, 1)
    # The deadline starts when the needed sites have finished, at the latest.
    last_seconds = needed_seconds + candidates.durations.clip(
        _MAX_QUEUE_FRACTION * candidates.deadline_seconds
    )
    is_in_time = times <= last_seconds.clip(max=candidates.remaining_seconds)
    match candidates.kind:
        case Kind.PARTIAL:
            share = _STRAGGLER_VALUE * groups.largest_size / groups.dataset.active_count
            fraction = _MAX_DELAY_FRACTION if needed_seconds else min(share, _MAX_DELAY_FRACTION)
            is_prompt = times <= needed_seconds + fraction * (candidates.age + needed_seconds)
            sites |= groups.select_whole(is_prompt & is_in_time & candidates.is_spare)
        case Kind.COMPLETE:
            sites |= groups.select_whole(is_in_time & candidates.is_spare)
        case Kind.ALL_SITES:
            # Only its queue can exclude a site. One that is too slow must show that it is late.
            sites |= np.isfinite(candidates.times) & candidates.is_spare
            is_awaited = times <= _find_best_wait(
                groups, times, needed_seconds, candidates.study_age
            )
            sites |= is_awaited & is_in_time
            overbooked_sites = is_awaited & ~sites
    return Choice(sites, needed_seconds, overbooked_sites)


def _find_best_wait(
    groups: Groups, times: FloatArray, needed_seconds: float, study_age: float
) -> float:
    """Return the wait that best trades a study's duration against its confirmation's sites."""
    waits = np.sort(np.append(times[times > needed_seconds], needed_seconds))
    added_shares = np.arange(len(waits)) / groups.dataset.active_count
    return float(
        waits[np.argmin(np.log1p(study_age + waits) - _CONFIRMATION_SITE_VALUE * added_shares)]
    )
