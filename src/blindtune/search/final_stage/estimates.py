"""Describes the candidate that the rule has chosen: its intervals, its gain and its sites."""

import numpy as np
from scipy.special import ndtri

from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.schema.study import Estimate, MissingSites, Recommendation
from blindtune.search.final_stage.coverage import MIN_MEASURED_WEIGHT, QUANTILES
from blindtune.search.final_stage.scores import Quantities, ScorePosterior
from blindtune.search.final_stage.table import CandidateTable, SiteStatus

# A diverged candidate scores below this fraction of its forecast. One without a release must do so
# with this probability.
DIVERGED_FRACTION, DIVERGED_PROBABILITY = 0.05, 0.85
# While the noise allows this fraction of its forecast, it may have a real score.
REAL_SCORE_FRACTION = 0.25


def has_diverged(table: CandidateTable, candidate: int, scores: FloatArray) -> bool:
    """Return whether the last rung ends at the worst score, given samples of the true score."""
    trainings, limit = table.trainings, DIVERGED_FRACTION * table.forecasts[candidate]
    if not (rows := (trainings.candidates == candidate) & trainings.is_released).any():
        return bool((scores < limit).mean() > DIVERGED_PROBABILITY)
    margin = ndtri(QUANTILES[-1]) * np.linalg.norm(trainings.noise_sds[rows]) / rows.sum()
    mean, real_score = (
        trainings.scores[rows].mean(),
        REAL_SCORE_FRACTION * table.forecasts[candidate],
    )
    return bool(mean < max(limit, margin) and max(mean, 0) + margin < real_score)


def find_missing_sites(table: CandidateTable, candidate: int) -> MissingSites:
    """Return the sites with little or no weight in each of the candidate's confirmations."""
    trainings, weights = table.trainings, table.site_weights
    if not (rows := (trainings.candidates == candidate) & trainings.is_confirmed).any():
        return MissingSites()
    statuses, is_active = trainings.site_statuses[rows].min(axis=0), weights > 0
    factors = trainings.site_shares[rows] * is_active / np.where(is_active, weights, 1)
    is_measured = factors > MIN_MEASURED_WEIGHT * factors.max(axis=1, keepdims=True)
    is_missing = is_active & ~is_measured.any(axis=0)
    causes = SiteStatus.FAILED, SiteStatus.LATE, SiteStatus.OFFLINE, SiteStatus.FINISHED
    return MissingSites(
        *(tuple(np.flatnonzero(is_missing & (statuses == cause)).tolist()) for cause in causes)
    )


def estimate_result(
    table: CandidateTable, posterior: ScorePosterior, pair: IntArray, rival: int | None
) -> Recommendation:
    """Describe `pair[0]`. Any second element is the other side of the gain.

    The intervals allow for any score at the sites that no release has covered (Manski, 1989).
    """
    trainings, weights, winner = table.trainings, table.site_weights, int(pair[0])
    unfinished_weights = (trainings.site_statuses != SiteStatus.FINISHED) @ weights
    order = np.lexsort([unfinished_weights, ~trainings.is_counted, posterior.has_collapsed])

    def find_confirmations(candidate: int) -> IntArray:
        """The sites export the models of the first."""
        return order.compress(((trainings.candidates == candidate) & trainings.is_confirmed)[order])

    def find_trial(candidate: int) -> int:
        return int(
            np.r_[trainings.trials[find_confirmations(candidate)], table.trials[candidate]][0]
        )

    model_rows = find_confirmations(winner)[:1]
    rows = [*(np.flatnonzero(trainings.candidates == index) for index in pair), model_rows]
    # Nothing bounds the score of a dropout that no release has measured.
    is_seen = table.early_finishes.any(axis=0) | trainings.site_shares.any(axis=0)
    coverage = trainings.site_coverage * is_seen
    coverage = np.array([coverage[row].max(axis=0, initial=0) for row in rows])
    covered = weights * coverage
    totals = covered.sum(axis=1)
    shares = np.where(totals[:, None] > 0, covered / totals[:, None].clip(1e-12), weights)
    candidates, seeds = (
        np.r_[pair, winner],
        np.r_[np.full(len(pair), -1), model_rows.max(initial=-1)],
    )
    all_shares = np.vstack([shares, np.tile(weights, (len(rows), 1))])
    samples, _ = posterior.sample_scores(
        Quantities(
            np.tile(candidates, 2),
            all_shares,
            np.vstack([coverage, np.ones_like(coverage)]),
            np.tile(seeds, 2),
            np.zeros(len(all_shares), np.int64),
        )
    )
    covered_scores, scores = np.split(samples.T, 2)
    lows = covered_scores * totals[:, None]
    highs = lows + (1 - totals[:, None]).clip(0) * table.max_score

    score, gain, gain_trial = _summarize_samples(lows[0], scores[0], highs[0]), None, None
    if len(pair) > 1 and all(len(find_confirmations(index)) for index in pair):
        i, j = np.argsort(table.is_baseline[pair])
        gain = _summarize_samples(lows[i] - highs[j], scores[i] - scores[j], highs[i] - lows[j])
        gain_trial = find_trial(pair[i])
    sites = find_missing_sites(table, winner)
    return Recommendation(
        find_trial(winner),
        score.estimate,
        score.lower_bound,
        score.upper_bound,
        confirmation_count=len(find_confirmations(winner)),
        missing_site_indices=tuple(
            sorted(sites.failed + sites.late + sites.offline + sites.down_weighted)
        ),
        is_baseline=bool(table.is_baseline[winner]),
        gain=gain,
        missing_sites=sites,
        gain_trial=gain_trial,
        rival_trial=None if rival is None else find_trial(rival),
        model_score=_summarize_samples(lows[-1], scores[-1], highs[-1])
        if len(model_rows)
        else None,
    )


def _summarize_samples(*samples: FloatArray) -> Estimate:
    """Return one of `QUANTILES` from each of `samples`."""
    lower, median, upper = map(float, map(np.quantile, samples, QUANTILES))
    return Estimate(min(max(median, lower), upper), lower, upper)
