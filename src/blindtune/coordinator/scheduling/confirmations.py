"""Chooses the sites of a confirmation that every site should train.

journal/decisions/hospital-confirmations.md has the measurements behind each constant.
"""

import numpy as np

from blindtune.coordinator.scheduling.groups import Groups
from blindtune.coordinator.scheduling.site_choice import (
    Candidates,
    Choice,
    choose_needed_sites,
    compute_optional_times,
    select_in_time,
)
from blindtune.coordinator.state.study import Study
from blindtune.protocol.bitmaps import unpack_rows
from blindtune.schema.arrays import BoolArray, FloatArray
from blindtune.schema.study import Outcome
from blindtune.search.codes import encode_baseline, match_codes

# An omitted group widens the interval by its share of the sites. A group with this share is worth a
# wait of one training. Its value grows with the square of the share.
_GROUP_SHARE = 0.016
# The result rule repeats a confirmation if absent sites split about this share of the groups.
# Beyond the second number of sites, that share grows in proportion.
_MAX_SPLIT_SHARE, _SPLIT_SITE_COUNT = 0.45, 48
# A site is awaited while its absence is shorter than the study's search plus this many trainings.
_MAX_ABSENCE_TRAINING_COUNT = 4
# Each wait adds to the search's time, so all of them together end once the absence is as long as
# the study had run before it, plus this many trainings.
_MAX_TOTAL_TRAINING_COUNT = 12


def is_superseded(study: Study, trial_number: int) -> bool:
    """Return whether a later winner has replaced the settings that `trial_number` confirms."""
    trials, result = study.trials, study.recommendation
    if result is None:
        return False
    codes = trials.codes[[trial_number, result.trial]]
    is_started = trials.is_confirmation & (trials.outcomes[:, -1] != Outcome.ABANDONED.value)
    rows = np.flatnonzero(is_started & trials.is_complete[:, -1])
    rows = rows[match_codes(trials.codes[rows], codes[1:])]
    is_later = len(rows) > 0 and rows[0] > trial_number
    return bool(is_later and not match_codes(codes, encode_baseline(study.spec)).any())


def select_measured_sites(study: Study, groups: Groups, codes: FloatArray) -> BoolArray:
    """Return the groups that a confirmation of `codes` need not await, since an earlier has them.

    That holds only for a repeat that makes up for missing groups, under the same roster.
    """
    trials, members = study.trials, groups.dataset.active_mask
    rows = np.flatnonzero(trials.is_confirmation & trials.is_complete[:, -1])
    rows = rows[match_codes(trials.codes[rows], codes) & (len(codes) == 1)]
    sites = groups.select_whole(unpack_rows(trials.cohorts[rows, -1], len(members))).any(axis=0)
    is_remedial = not (study.repeat_count or study.progress.population_index)
    return np.asarray(sites & (is_remedial and (members > sites).any()))


def choose_confirming_sites(groups: Groups, candidates: Candidates) -> Choice:
    """Only its queue or its absence can exclude a site. A slow one must show that it is late."""
    needed, is_present = choose_needed_sites(groups, candidates), np.isfinite(candidates.times)
    seconds, may_return = needed.needed_seconds, _select_returning(candidates) & ~is_present
    # An absent site can return at any time, so only the cost of the wait uses its expected return.
    earliest_times = candidates.absent_times - candidates.absence_seconds
    is_returning = may_return & select_in_time(candidates, earliest_times, seconds)
    times = np.where(is_returning, candidates.absent_times, compute_optional_times(candidates))
    times[candidates.has_ended] = 0
    # A group that lacks an overbooked member does not narrow the interval.
    is_blocked = np.isfinite(times) & ~(is_returning | select_in_time(candidates, times, seconds))
    group_times = np.where(candidates.is_measured, np.inf, groups.compute_finish_times(times))
    timely_times = np.where(groups.select_with_mates(is_blocked), np.inf, group_times)
    wait_seconds = _choose_wait_seconds(groups, candidates, timely_times, seconds)
    is_awaited = (timely_times <= wait_seconds) & ~candidates.has_ended
    # The members of an omitted group must not prolong the wait, unless they may prove to be late.
    is_optional = candidates.is_spare & ((times <= wait_seconds) | ~candidates.fits_deadline)
    sites = needed.sites | (is_present & (is_awaited | is_optional | candidates.is_overdue))
    is_overbooked = group_times <= _choose_wait_seconds(groups, candidates, group_times, seconds)
    is_overbooked &= np.isinf(timely_times) & ~candidates.has_ended
    # A repeat takes so long that sites are awaited while their return could still prevent it.
    members = sites | (is_present & candidates.has_ended) | candidates.is_measured
    may_return &= earliest_times <= candidates.remaining_seconds
    counts = groups.count_whole(np.array([members, members | may_return]))
    count = groups.dataset.active_count
    min_count = count * (1 - _MAX_SPLIT_SHARE * max(count / _SPLIT_SITE_COUNT, 1))
    avoids_repeat = counts[0] < min_count <= counts[1]
    awaits_absent_sites = bool(avoids_repeat or (is_awaited & is_returning).any())
    return Choice(sites, seconds, is_overbooked & ~sites, awaits_absent_sites)


def _select_returning(candidates: Candidates) -> BoolArray:
    """Return the absent sites that can still have a result, and have not been gone for too long."""
    absence_seconds, training_seconds = candidates.absence_seconds, candidates.durations.mean()
    prior_seconds = (candidates.search_seconds + candidates.age - absence_seconds).clip(0)
    is_recent = absence_seconds <= np.minimum(
        candidates.search_seconds + _MAX_ABSENCE_TRAINING_COUNT * training_seconds,
        prior_seconds + _MAX_TOTAL_TRAINING_COUNT * training_seconds,
    )
    return np.asarray(is_recent & np.isfinite(candidates.absent_times) & candidates.fits_deadline)


def _choose_wait_seconds(
    groups: Groups, candidates: Candidates, times: FloatArray, needed_seconds: float
) -> float:
    """Return the wait at which its length and the value of the later groups have the least sum.

    No group is omitted for its own training time, only for a delay beyond the slowest site's.
    """
    slowest_seconds = candidates.durations.max(where=np.isfinite(times), initial=0)
    free_seconds = max(needed_seconds, slowest_seconds - candidates.age)
    waits = np.sort(np.append(times[times > free_seconds], free_seconds))
    omitted_counts = np.arange(len(waits))[::-1] / groups.largest_size
    value = (groups.largest_size / groups.dataset.active_count / _GROUP_SHARE) ** 2
    costs = waits + candidates.durations.mean() * value * omitted_counts
    return float(waits[costs.argmin()])
