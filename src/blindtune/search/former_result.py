"""Compares a result from before a change of the sites with later releases.

A change shifts every score, so levels of different periods are never compared without an estimate
of that shift. See journal/bugs/results/confirmations-of-former-sites.md.
"""

import numpy as np
from msgspec.structs import replace

from blindtune.schema.arrays import FloatArray
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import Recommendation, StudySpec
from blindtune.search.confirmation import (
    encode_baseline,
    match_codes,
    select_outdated_confirmations,
)
from blindtune.search.history import History
from blindtune.search.model.features import FeatureEncoder
from blindtune.search.model.periods import estimate_period_shifts


def estimate_former_lead(
    spec: StudySpec, history: History, former: Recommendation, winner: Recommendation
) -> float:
    """Return the lead of `former` at the sites of `winner`, less the noise of its release.

    The shift is the least favorable one that the releases show: the change of each configuration
    that both periods have confirmed and, unless `winner` is one of those, that of the first rungs.
    The lead is on the scale of `History.scores`.
    """
    former, winner = (_restrict_to_latest_period(history, item) for item in (former, winner))
    before, after = (_average_confirmations(history, item.trial) for item in (former, winner))
    diverged_keys = {row.tobytes() for row in history.codes[history.has_diverged[:, -1]]}
    keys = (before.keys() & after.keys()) - diverged_keys
    error = 1 - (former.estimate - history.worst_score) / history.score_span
    shifts = [after[key] - before[key] for key in keys]
    # Other sites can also scale each distance to the best score.
    shifts += [
        (after[key] - before[key]) * error / (1 - before[key]) for key in keys if before[key] < 1
    ]
    if history.codes[winner.trial].tobytes() not in keys:
        features = FeatureEncoder(SearchSpace(spec.search_space)).encode_codes(history.codes)
        levels = estimate_period_shifts(history, features)[:, -1]
        if shift := levels[winner.trial] - levels[former.trial]:  # It is 0 without first rungs.
            shifts.append(shift)
    lead = (former.estimate - winner.estimate) / history.score_span + min(shifts, default=0)
    return float(lead - history.noise_sds[former.trial, -1])


def compute_baseline_leads(spec: StudySpec, history: History) -> tuple[FloatArray, FloatArray]:
    """Return the codes that the baseline beat at the former sites, and its lead over each.

    Both are empty unless it had the best score in the period of its latest outdated confirmation.
    A lead is over the best release at any rung, since lower rungs can be higher than the last.
    """
    results, baseline = history.results, encode_baseline(spec)
    is_former = results.is_confirmation & select_outdated_confirmations(results)
    trials = np.flatnonzero(is_former & ~np.isnan(history.informative_scores[:, -1]))
    if len(trials := trials[match_codes(history.codes[trials], baseline)]):
        scores = _average_confirmations(history, int(trials[-1]))
        score = scores.pop(baseline.tobytes())
        if scores and score >= max(scores.values()):
            codes = np.array([np.frombuffer(key) for key in scores])
            is_in_period = history.release_periods == history.periods[trials[-1]]
            releases = np.where(is_in_period, history.informative_scores, np.nan)
            peaks = [np.nanmax(releases[match_codes(history.codes, row)]) for row in codes[:, None]]
            return codes, score - np.array(peaks)
    return history.codes[:0], np.zeros(0)


def _restrict_to_latest_period(history: History, result: Recommendation) -> Recommendation:
    """Return `result` with the trial and the estimate of its latest confirmations' period."""
    code = history.codes[[result.trial]]
    trials = np.flatnonzero(
        history.results.is_confirmation & ~np.isnan(history.informative_scores[:, -1])
    )
    trial = int(trials[match_codes(history.codes[trials], code)][-1])
    if history.periods[trial] == history.periods[result.trial]:
        return result
    score = _average_confirmations(history, trial)[code.tobytes()]
    return replace(result, trial=trial, estimate=history.worst_score + history.score_span * score)


def _average_confirmations(history: History, trial: int) -> dict[bytes, float]:
    """Return, by code, the mean score of the confirmations in the period of `trial`."""
    scores, is_selected = (
        history.informative_scores[:, -1],
        history.periods == history.periods[trial],
    )
    scores_by_code: dict[bytes, list[float]] = {}
    for row in np.flatnonzero(is_selected & history.results.is_confirmation & ~np.isnan(scores)):
        scores_by_code.setdefault(history.codes[row].tobytes(), []).append(scores[row])
    return {key: float(np.mean(values)) for key, values in scores_by_code.items()}
