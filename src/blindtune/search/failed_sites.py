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


def select_persistent_sites(results: StudyResults, trials: IntArray) -> BoolArray:
    """Return those of `select_failed_sites` that failed at least two of the `trials`."""
    counts = np.sum([_select_reporting_sites(results, row) for row in trials[:, None]], axis=0)
    return np.asarray(select_failed_sites(results, trials) & (counts > 1))


def select_later_trials(results: StudyResults, trials: IntArray, confirmation: int) -> BoolArray:
    """Return, per element of `trials`, whether it opened after the release of `confirmation`."""
    next_trial = 0 if results.next_trials is None else results.next_trials[confirmation]
    return np.asarray(trials >= max(next_trial, confirmation + 1))


def find_first_failure(results: StudyResults, trials: IntArray, sites: BoolArray) -> int:
    """Return the first of the confirmations `trials` that one of `sites` failed."""
    return next(
        int(row[0]) for row in trials[:, None] if _select_reporting_sites(results, row)[sites].any()
    )


def find_successes(results: StudyResults, trials: IntArray, sites: BoolArray) -> IntArray:
    """Return those of a configuration's confirmations `trials` that all `sites` finished.

    The result is empty if the configuration has failed sites, or one of `sites` ever failed it.
    """
    has_failed = _select_reporting_sites(results, trials) & sites
    if (has_failed | select_failed_sites(results, trials)).any():
        return trials[:0]
    return trials[[select_finished_sites(results, row)[sites].all() for row in trials[:, None]]]


def select_settings_dependent_sites(results: StudyResults, candidates: list[IntArray]) -> BoolArray:
    """Return the sites that failed a candidate, finished another, and failed the first again.

    Each of the three confirmations must open after the previous one's release. In any other order,
    one interval of failures at all settings can explain the reports.
    """
    is_dependent = np.zeros(len(results.population.weights), np.bool_)
    for trials in candidates:
        if not (has_failed := select_failed_sites(results, trials)).any():
            continue
        successes = np.concatenate([find_successes(results, row, has_failed) for row in candidates])
        for first_trials in trials[:, None]:
            is_first = has_failed & _select_reporting_sites(results, first_trials)
            for success in successes[select_later_trials(results, successes, first_trials[0])]:
                later_trials = trials[select_later_trials(results, trials, success)]
                is_dependent |= is_first & _select_reporting_sites(results, later_trials)
    return is_dependent


def select_failing_candidates(
    results: StudyResults, candidates: list[IntArray], scores: FloatArray
) -> BoolArray:
    """Return the candidates that trail a rival if their failed sites' groups get the worst score.

    One of `select_settings_dependent_sites` must have failed the candidate twice, since a single
    failure may be transient. A rival has one of `find_successes` at the candidate's failed sites.

    Args:
        scores: Per candidate, its lead over the worst score of the range.
    """
    weights, groups = results.population.weights, results.population.group_indices
    is_failing = np.zeros(len(candidates), np.bool_)
    if not (is_dependent := select_settings_dependent_sites(results, candidates)).any():
        return is_failing
    for index, trials in enumerate(candidates):
        if not select_persistent_sites(results, trials)[is_dependent].any():
            continue
        has_failed = select_failed_sites(results, trials)
        share = np.average(np.isin(groups, groups[has_failed]), weights=weights)
        is_failing[index] = any(
            len(find_successes(results, candidates[rival], has_failed))
            for rival in np.flatnonzero(scores >= (1 - share) * scores[index])
        )
    return is_failing
