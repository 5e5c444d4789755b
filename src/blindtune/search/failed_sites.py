"""Keeps a configuration from winning because a trainer's failure removed a group from its releases.

Unlike an absence (see `absent_sites`), a reported failure is evidence against the configuration.
"""

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.search.coverage import select_finished_sites
from blindtune.search.results import StudyResults


def _select_reporting_sites(results: StudyResults, trials: IntArray) -> BoolArray:
    """Return the sites that reported a failure of any confirmation in `trials`."""
    has_failed = np.zeros(len(results.population.weights), np.bool_)
    for trial in trials.tolist():
        has_failed[results.failed_sites.get(trial, [])] = True
    return results.population.move_replaced_sites(has_failed) & (results.population.weights > 0)


def select_failed_sites(results: StudyResults, trials: IntArray) -> BoolArray:
    """Return the sites that failed one of a configuration's confirmations, and finished none."""
    has_failed = _select_reporting_sites(results, trials)
    return has_failed & ~select_finished_sites(results, trials) if has_failed.any() else has_failed


def has_persistent_failure(results: StudyResults, trials: IntArray) -> bool:
    """Return whether one of `select_failed_sites` failed at least two of the `trials`."""
    counts = np.sum([_select_reporting_sites(results, row) for row in trials[:, None]], axis=0)
    return bool((counts[select_failed_sites(results, trials)] > 1).any())


def select_failing_candidates(
    results: StudyResults, candidates: list[IntArray], scores: FloatArray
) -> BoolArray:
    """Return the candidates that trail a rival if their failed sites' groups get the worst score.

    A rival has no failed sites, and those of the candidate have finished it and never failed it.
    A single failure may be transient, and is ignored.

    Args:
        scores: Per candidate, its lead over the worst score of the range.
    """
    weights, groups = results.population.weights, results.population.group_indices
    failed_sites = np.array([select_failed_sites(results, trials) for trials in candidates])
    has_failure, is_failing = failed_sites.any(axis=1), np.zeros(len(candidates), np.bool_)
    for index in np.flatnonzero(has_failure):
        if not has_persistent_failure(results, candidates[index]):
            continue
        share = np.average(np.isin(groups, groups[failed_sites[index]]), weights=weights)
        for rival in np.flatnonzero(~has_failure & (scores >= (1 - share) * scores[index])):
            is_trained = select_finished_sites(results, candidates[rival])
            is_trained &= ~_select_reporting_sites(results, candidates[rival])
            is_failing[index] |= is_trained[failed_sites[index]].all()
    return is_failing
