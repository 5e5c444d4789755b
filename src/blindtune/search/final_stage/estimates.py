"""Describes the candidate that the rule has chosen: its intervals, its gain and its sites."""

import numpy as np
from scipy.special import ndtri

from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.schema.study import Estimate, Recommendation
from blindtune.search.final_stage.coverage import QUANTILES, Cohorts
from blindtune.search.final_stage.scores import Quantities, ScorePosterior
from blindtune.search.final_stage.sites import list_missing_sites
from blindtune.search.final_stage.table import CandidateTable, SiteStatus
from blindtune.search.history import DIVERGENCE_SDS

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


def is_near_worst(table: CandidateTable, candidate: int, score: float) -> bool:
    """Return whether the expected `score` is 0 within the noise of the confirmations, if any."""
    trainings = table.trainings
    rows = (trainings.candidates == candidate) & trainings.is_confirmed
    precision = (trainings.noise_sds[rows] ** -2.0).sum()
    return bool(rows.any() and score * np.sqrt(precision) < DIVERGENCE_SDS)


def estimate_result(
    table: CandidateTable, posterior: ScorePosterior, pair: IntArray, rival: int | None
) -> Recommendation:
    """Describe `pair[0]`. Any second element is the other side of the gain.

    The intervals allow for any score at the sites that no release has covered.
    """
    trainings, population, winner = table.trainings, table.population, int(pair[0])
    unfinished_weights = (trainings.site_statuses != SiteStatus.FINISHED) @ population.weights
    order = np.lexsort([unfinished_weights, ~trainings.is_counted, posterior.has_collapsed])

    def find_confirmations(candidate: int) -> IntArray:
        """The sites export the models of the first."""
        return order.compress(((trainings.candidates == candidate) & trainings.is_confirmed)[order])

    def find_trial(candidate: int) -> int:
        return int(
            np.r_[trainings.trials[find_confirmations(candidate)], table.trials[candidate]][0]
        )

    model_rows = find_confirmations(winner)[:1]
    memberships = np.vstack(
        [trainings.candidates == pair[:, None], np.isin(np.arange(len(order)), model_rows)]
    )
    covered = trainings.cohorts.pool_rows(population, memberships, table.differences.is_seen)
    complete = Cohorts.create_complete(population, len(memberships))
    candidates = np.tile(np.r_[pair, winner], 2)
    seeds = np.tile(np.r_[np.full(len(pair), -1), model_rows.max(initial=-1)], 2)
    cohorts = Cohorts.concatenate_rows(covered, complete)
    samples, _ = posterior.sample_scores(Quantities(candidates, cohorts, seeds, 0 * seeds))
    covered_scores, scores = np.split(samples.T, 2)
    lows, highs = np.array(covered.bound_values(population, covered_scores.T, table.max_score)).mT

    score, gain, gain_trial = _summarize_samples(lows[0], scores[0], highs[0]), None, None
    if len(pair) > 1 and all(len(find_confirmations(index)) for index in pair):
        i, j = np.argsort(table.is_baseline[pair])
        gain = _summarize_samples(lows[i] - highs[j], scores[i] - scores[j], highs[i] - lows[j])
        gain_trial = find_trial(pair[i])
    indices, sites = list_missing_sites(table, winner)
    return Recommendation(
        find_trial(winner),
        score.estimate,
        score.lower_bound,
        score.upper_bound,
        confirmation_count=len(find_confirmations(winner)),
        missing_site_indices=indices,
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
