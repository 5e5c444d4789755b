"""The result rule: a pure function from the candidate table to the result and the next batch."""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from scipy.special import logit

from blindtune.schema.arrays import AnyArray, BoolArray, FloatArray, IntArray
from blindtune.schema.study import ProvisionalReason, Recommendation
from blindtune.search.final_stage.batch import NEGLIGIBLE_GAIN, Doubts, Request, select_batch
from blindtune.search.final_stage.coverage import MAX_OFFLINE_WEIGHT
from blindtune.search.final_stage.estimates import (
    estimate_result,
    has_diverged,
    is_near_worst,
)
from blindtune.search.final_stage.regions import SAMPLE_COUNT, sample_regions, sample_risks
from blindtune.search.final_stage.scores import ScorePosterior
from blindtune.search.final_stage.sites import (
    check_sites,
    compute_unknown_shares,
    measure_partial_leads,
    measure_search_leads,
)
from blindtune.search.final_stage.table import CandidateTable, SiteStatus
from blindtune.search.goals.rule import (
    check_constraints,
    compute_second_shortfalls,
    sample_contenders,
    select_admissible,
)

# A smaller expected improvement is negligible, as is one below this fraction of a release's noise.
TOLERANCE, NOISE_TOLERANCE = 0.01, 0.4
# Nor may a rival be better by this many tolerances with more than this probability.
ERROR_FACTOR, MAX_ERROR_RISK = 5.0, 0.05
# In tolerances: the bonus of a candidate with confirmations, and once the limits allow no further
# one, that of any candidate with a release at the last rung.
CONFIRMED_BONUS, TRAINED_BONUS = 0.75, 1.0
# While slots or time are short, the first confirmation is worth awaiting before a switch.
PENDING_BONUS = 1.25
# Only a dissimilar rival tells a collapse from common overfitting. So from this probability of a
# collapse of the winner on, this part of the tolerance applies.
MIN_SUSPECTED_PROBABILITY, SUSPECTED_TOLERANCE_FRACTION = 0.08, 0.35
# What a candidate loses if some site cannot train it, and the fraction of its score that it loses
# if too many cannot for any release.
SITE_PENALTY, EVALUATION_PENALTY = 0.3, 0.8
# It loses this multiple of `compute_unknown_shares`.
UNKNOWN_GROUP_PENALTY = 0.4
# A user trains once, so a candidate also loses this multiple of its collapses' variance.
INSTABILITY_PENALTY = 0.3
# Collapses with less variance happen never or always.
MIN_INSTABILITY = 0.02
# The most probability that a confirmed result collapses for some seeds, and the factor by which a
# training without a collapse lowers those odds.
MAX_COLLAPSE_RISK, COLLAPSE_ODDS_FACTOR = 0.04, 0.7


class Decision(NamedTuple):
    """The result, in the table's unit, and the candidates that should train next, best first.

    Attributes:
        is_complete: By element of `batch`: every site should train it.
        preference_probability: That the rarely measured groups prefer other settings.
    """

    result: Recommendation | None
    batch: IntArray
    is_complete: BoolArray
    preference_probability: float


def compute_decision(table: CandidateTable, request: Request) -> Decision:
    """Choose the candidate with the highest expected score, less the penalties for its risks.

    The result is confirmed unless a `ProvisionalReason` applies. The batch has the trainings that
    could remove one.
    """
    rng, trainings = np.random.default_rng(0), table.trainings
    regions = sample_regions(table, rng)
    posterior = ScorePosterior(table, regions, rng)
    scores, means = posterior.sample_true_scores()
    risks = np.array(sample_risks(table, regions, rng))
    is_measured = (table.trials >= 0) | (table.sum_trainings(trainings.is_released) > 0)
    utilities = _subtract_penalties(scores, *(rng.random((2, SAMPLE_COUNT, 1)) < risks))
    lowest_noise = np.fmin.reduce(trainings.noise_sds, initial=np.inf)
    tolerance = max(TOLERANCE, NOISE_TOLERANCE * np.nan_to_num(lowest_noise, posinf=0))
    instabilities = posterior.collapse_rates * (1 - posterior.collapse_rates)
    penalties = INSTABILITY_PENALTY * instabilities
    unknown_penalties = UNKNOWN_GROUP_PENALTY * compute_unknown_shares(table)
    penalties += unknown_penalties
    penalties += tolerance * compute_second_shortfalls(table.goals, len(table.codes))
    utilities -= penalties
    is_contender, is_resolvable = sample_contenders(table.goals, is_measured, utilities.shape, rng)
    utilities[~is_contender] = -np.inf
    is_admissible = select_admissible(table.goals, is_measured)
    values = np.where(
        is_admissible,
        _subtract_penalties(means - penalties.mean(axis=0), *risks.mean(axis=1)),
        -np.inf,
    )

    pair = _choose_pair(table, values / tolerance, request)
    winner = int(pair[0])
    # A rival without a confirmation at every site may still be measured at those groups.
    is_untried = table.sum_trainings(trainings.is_confirmed & ~trainings.is_partial) == 0
    utilities += is_untried * (unknown_penalties - unknown_penalties[winner]).clip(0)
    leads = measure_partial_leads(table, winner, means[winner])
    leads = np.maximum(leads, measure_search_leads(table, winner))
    leads += (values - means) - (values - means)[winner]
    utilities = np.where(leads > 0, utilities[:, [winner]] + tolerance + leads, utilities)

    is_own = (trainings.candidates == winner) & trainings.is_released
    is_fresh = is_own & (trainings.is_confirmation | ~(is_own & trainings.is_confirmation).any())
    collapse_probability = posterior.collapse_probabilities[is_fresh].min(initial=is_own.any())
    gains = (utilities - utilities[:, [winner]]).clip(0)
    improvements, min_gain = gains.mean(axis=0), tolerance / 2
    error_risks = (gains > ERROR_FACTOR * tolerance).mean(axis=0)
    winner_values = values[winner] + scores[:, [winner]] - scores[:, winner].mean()
    winner_gains = (values - winner_values).clip(0).mean(axis=0)
    needs_winner = winner_gains > (utilities - values[winner]).clip(0).mean(axis=0)
    if collapse_probability > MIN_SUSPECTED_PROBABILITY:
        tolerance, min_gain = SUSPECTED_TOLERANCE_FRACTION * tolerance, min_gain / 10
    is_unresolved = (improvements > tolerance) | (error_risks > MAX_ERROR_RISK)
    rival = int((improvements * is_unresolved).argmax()) if is_unresolved.any() else None
    if collapse_probability > 0.5:  # Only another candidate shows whether the settings cause it.
        min_gain = NEGLIGIBLE_GAIN
    elif rival is None:
        min_gain = np.inf
    else:
        min_gain = min(min_gain, improvements[rival] / 2)

    conditions, is_repeated = check_sites(table, request, pair, risks[0, :, winner].mean())
    lacks_releases = table.sum_trainings(trainings.is_counted)[pair] < request.release_count
    collapse_count = posterior.has_collapsed[is_own].sum()
    conditions[ProvisionalReason.TOO_FEW_RELEASES] |= bool(lacks_releases[0])
    conditions[ProvisionalReason.BASELINE_NOT_RELEASED] |= bool(lacks_releases[1:].any())
    conditions[ProvisionalReason.UNRESOLVED_RIVAL] = rival is not None
    is_low = bool(collapse_count) or is_near_worst(table, winner, means[winner])
    conditions[ProvisionalReason.LOW_SCORE] = is_low
    is_unmet, may_hold = check_constraints(table.goals, winner)
    conditions[ProvisionalReason.CONSTRAINTS_NOT_MET] = is_unmet
    is_repeated[0] |= may_hold
    seed_count = int(collapse_count == 1)
    # One collapse beside a success is usually a cliff. Only equal settings show a sporadic one.
    outcomes = posterior.has_collapsed, trainings.is_released & ~posterior.has_collapsed
    is_sporadic = table.sum_trainings(np.column_stack(outcomes)).all(axis=1).any()
    collapse_risk = (instabilities[:, winner] > MIN_INSTABILITY).mean()
    may_diverge = bool(is_own.any() and not collapse_count and collapse_risk > MAX_COLLAPSE_RISK)
    conditions[ProvisionalReason.MAY_DIVERGE] = may_diverge and bool(is_sporadic)
    if may_diverge:
        log_odds = logit(MAX_COLLAPSE_RISK) - logit(min(collapse_risk, 0.5))
        seed_count = int(np.ceil(log_odds / np.log(COLLAPSE_ODDS_FACTOR)))
        seed_count = seed_count if is_sporadic else min(seed_count, request.spare_count)
    needs_rare_groups = posterior.has_preference @ gains > gains.sum(axis=0) / 2
    doubts = Doubts(is_repeated, seed_count, min_gain, needs_winner, needs_rare_groups)
    batch = select_batch(table, request, np.where(is_resolvable, utilities, -np.inf), pair, doubts)
    result = None
    if not has_diverged(table, winner, scores[:, winner]):
        reasons = tuple(reason for reason in ProvisionalReason if conditions[reason])
        result = replace(estimate_result(table, posterior, pair, rival), reasons=reasons)
    return Decision(result, *batch, float(posterior.has_preference.mean()))


def _choose_pair(table: CandidateTable, values: FloatArray, request: Request) -> IntArray:
    """Return the winner and any other side of its gain, given `values` in tolerances.

    Without a bonus, each negligible lead would cost another confirmation at the slowest sites.
    """
    trainings = table.trainings
    is_started = trainings.is_confirmed | trainings.is_pending
    weights = (trainings.site_statuses >= SiteStatus.OFFLINE) @ table.population.shares
    is_enough = trainings.is_pending | (trainings.is_counted & (weights <= MAX_OFFLINE_WEIGHT))
    columns = np.column_stack([is_started, is_enough, trainings.is_released])
    is_started, is_enough, is_trained = table.sum_trainings(columns).T > 0
    bonuses = CONFIRMED_BONUS * is_enough
    if not request.is_affordable:
        bonuses += TRAINED_BONUS * is_trained
    if request.spare_count < 0 and not (trainings.is_attempt & trainings.is_released).any():
        bonuses += PENDING_BONUS * (table.sum_trainings(trainings.is_pending) > 0)
    winner = (values + bonuses).argmax()
    # Between settings with confirmations, any lead in a second objective decides a tie.
    shortfalls = compute_second_shortfalls(table.goals, len(values))
    is_tied = is_enough & (values + shortfalls > (values + shortfalls)[winner] - 1)
    is_tied &= is_enough[winner] & (shortfalls < shortfalls[winner])
    winner = np.where(is_tied, shortfalls, np.inf).argmin() if is_tied.any() else winner
    others = np.flatnonzero(table.is_baseline != table.is_baseline[winner])
    return np.asarray(np.r_[winner, others[np.lexsort([values[others], is_started[others]])[-1:]]])


def _subtract_penalties(scores: FloatArray, site_risks: AnyArray, risks: AnyArray) -> FloatArray:
    losses = SITE_PENALTY * site_risks + EVALUATION_PENALTY * risks * scores.clip(0, 1)
    return np.asarray(scores - losses)
