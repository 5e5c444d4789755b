"""Finds the sites that train some configurations and never another, as after a trainer's crash.

A release without a low-scoring group is too high, so such a configuration can appear to be the
best. Only confirmations that lack the sites before and after a rival's had them exclude an outage.
"""

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.search.coverage import (
    MIN_MEASURED_WEIGHT,
    compute_mismatch_sd,
    compute_weight_factors,
    select_finished_sites,
)
from blindtune.search.failed_sites import select_failed_sites
from blindtune.search.results import StudyResults

# A site that is only slow finishes the complete first rungs. An absent one misses at least this
# number and this fraction of them.
MIN_MISSED_COUNT, MIN_MISSED_FRACTION = 2, 0.25
# Absent sites with less of the population's weight do not justify further confirmations.
MIN_ABSENT_SHARE = 0.125


def select_absent_sites(results: StudyResults, confirmations: IntArray) -> BoolArray:
    """Return the often missing sites that no release of the confirmed configuration has."""
    is_released, weights = ~np.isnan(results.means), results.population.weights
    is_first_rung = is_released[:, 0] & results.is_complete[:, 0] & ~results.is_confirmation
    if results.population_indices is not None:
        is_first_rung &= results.population_indices[:, 0] == results.population.log_index
    is_missed = ~select_measured_sites(results, np.flatnonzero(is_first_rung), 0)
    is_absent = is_missed.sum(axis=0) >= max(MIN_MISSED_COUNT, MIN_MISSED_FRACTION * len(is_missed))
    code_bits = results.codes.view(np.int64)  # An inactive setting is NaN.
    is_same = (code_bits == code_bits[confirmations[0]]).all(axis=1, keepdims=True)
    is_absent &= ~select_measured_sites(results, *np.nonzero(is_released & is_same)).any(axis=0)
    is_absent &= ~select_finished_sites(results, confirmations) & (weights > 0)
    return np.asarray(is_absent & (is_absent @ weights >= MIN_ABSENT_SHARE * weights.sum()))


def select_measured_sites(
    results: StudyResults, trials: IntArray, rungs: IntArray | int
) -> BoolArray:
    """Return shape (releases, sites): the sites with at least `MIN_MEASURED_WEIGHT`."""
    return np.asarray(compute_weight_factors(results, trials, rungs) >= MIN_MEASURED_WEIGHT)


def find_rivals(
    results: StudyResults, candidates: list[IntArray], trials: IntArray
) -> dict[int, int]:
    """Return, by candidate index, the first confirmation after `trials[0]` at its absent sites."""
    if select_finished_sites(results, trials).all():
        return {}
    if not (is_absent := select_absent_sites(results, trials)).any():
        return {}
    rivals = {}
    for index, other_trials in enumerate(candidates):
        is_measured = select_measured_sites(results, other_trials, -1)[:, is_absent].all(axis=1)
        if len(later_trials := other_trials[is_measured & (other_trials > trials[0])]):
            rivals[index] = int(later_trials[0])
    return rivals


def select_unproven_candidates(
    results: StudyResults, candidates: list[IntArray], scores: FloatArray, group_sds: FloatArray
) -> BoolArray:
    """Return the candidates whose absent sites can explain their lead over a rival.

    Args:
        scores: Per candidate. Higher is better.
        group_sds: As in `compute_mismatch_sd`.
    """
    is_unproven = np.zeros(len(candidates), np.bool_)
    for index, trials in enumerate(candidates):
        for rival, rival_trial in find_rivals(results, candidates, trials).items():
            rival_trials = candidates[rival]
            if select_failed_sites(results, rival_trials).any():
                continue
            if rival_trial < trials[-1] and not select_absent_sites(results, rival_trials).any():
                margin = compute_mismatch_sd(results, (trials, rival_trials), group_sds)
                is_unproven[index] |= scores[index] - scores[rival] <= margin
    return is_unproven
