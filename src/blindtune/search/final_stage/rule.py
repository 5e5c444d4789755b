"""The result rule: a pure function from the candidate table to the result and the next batch."""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from blindtune.schema.arrays import AnyArray, BoolArray, FloatArray, IntArray
from blindtune.schema.study import ProvisionalReason, Recommendation
from blindtune.search.final_stage.estimates import (
    estimate_result,
    find_missing_sites,
    has_diverged,
)
from blindtune.search.final_stage.regions import SAMPLE_COUNT, sample_regions, sample_risks
from blindtune.search.final_stage.scores import ScorePosterior
from blindtune.search.final_stage.table import CandidateTable

# A smaller expected improvement is negligible, as is one below this fraction of a release's noise.
TOLERANCE, NOISE_TOLERANCE = 0.01, 0.4
# A candidate with confirmations gets this part of the tolerance as a bonus.
BONUS_FRACTION = 0.75
# What a candidate loses if some site cannot train it, and if too many cannot for any release.
SITE_PENALTY, EVALUATION_PENALTY = 0.3, 0.8
# A result can be confirmed without this share of the weight, unless its risk is above the limit.
MAX_OFFLINE_WEIGHT, MAX_OFFLINE_RISK = 0.15, 0.05
# From this risk on, a repeat is not expected to finish at the sites that failed.
PERSISTENT_RISK = 0.9
ATTEMPTS_PER_RELEASE = 3
RIVAL_BATCH_SIZE = 3


class Request(NamedTuple):
    """What the study asks of its confirmations.

    Attributes:
        release_count: The confirmations that the result and the other side of its gain each need.
        planned_count: The further confirmations that start whether or not a reason needs them.
        is_idle: The search has ended, and no confirmation is pending.
        absent_sites: Those that would not train one now.
    """

    release_count: int = 1
    planned_count: int = 0
    is_idle: bool = True
    absent_sites: tuple[int, ...] = ()


class Decision(NamedTuple):
    """The result, in the table's unit, and the candidates that should train next, best first.

    Attributes:
        is_rival: By element of `batch`: it is neither the result nor the other side of its gain.
    """

    result: Recommendation | None
    batch: IntArray
    is_rival: BoolArray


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
    draws = rng.random((2, SAMPLE_COUNT, 1)) < risks
    utilities = _subtract_penalties(scores, *draws)
    is_measured = (table.trials >= 0) | (table.sum_trainings(trainings.is_released) > 0)
    utilities[:, ~is_measured] = -np.inf
    values = np.where(is_measured, _subtract_penalties(means, *risks.mean(axis=1)), -np.inf)
    lowest_noise = np.fmin.reduce(trainings.noise_sds, initial=np.inf)
    tolerance = max(TOLERANCE, NOISE_TOLERANCE * np.nan_to_num(lowest_noise, posinf=0))

    # Without a bonus, each negligible lead of a candidate without confirmations would cost a batch.
    is_started = table.sum_trainings(trainings.is_confirmed | trainings.is_pending) > 0
    winner = int((values + BONUS_FRACTION * tolerance * is_started).argmax())
    others = np.flatnonzero(table.is_baseline != table.is_baseline[winner])
    pair = np.r_[winner, others[np.lexsort([values[others], is_started[others]])[-1:]]]
    improvements = (utilities - utilities[:, [winner]]).clip(0).mean(axis=0)
    rival = int(improvements.argmax()) if improvements.max() > tolerance else None

    release_counts, risk = table.sum_trainings(trainings.is_counted), risks[0, :, winner].mean()
    lacks_releases = release_counts[pair] < request.release_count
    missing_sites = [find_missing_sites(table, candidate) for candidate in pair]
    offline_weights = np.array(
        [table.site_weights[[*item.offline]].sum() for item in missing_sites]
    )
    lacks_sites = offline_weights > MAX_OFFLINE_WEIGHT
    lacks_sites[0] |= offline_weights[0] > 0 and risk > MAX_OFFLINE_RISK
    has_collapsed = posterior.has_collapsed[
        (trainings.candidates == winner) & trainings.is_released
    ]
    conditions = {
        ProvisionalReason.TOO_FEW_RELEASES: lacks_releases[0],
        ProvisionalReason.BASELINE_NOT_RELEASED: (lacks_releases | lacks_sites)[1:].any(),
        ProvisionalReason.FAILED_SITES: missing_sites[0].failed,
        ProvisionalReason.LATE_SITES: missing_sites[0].late,
        ProvisionalReason.OFFLINE_SITES: lacks_sites[0],
        ProvisionalReason.UNRESOLVED_RIVAL: rival is not None,
        ProvisionalReason.LOW_SCORE: has_collapsed.any(),
    }

    # A repeat reaches returning sites, equalizes two cohorts, and shows whether a failure recurs.
    is_repeated = lacks_sites & [
        bool({*item.offline} - {*request.absent_sites}) for item in missing_sites
    ]
    is_repeated[0] |= is_repeated.any() or has_collapsed.sum() == 1
    is_repeated[0] |= (
        offline_weights[-1] > offline_weights[0] + MAX_OFFLINE_WEIGHT
        and release_counts[winner] == 1
    )
    is_repeated[0] |= (
        bool(missing_sites[0].failed + missing_sites[0].late) and risk < PERSISTENT_RISK
    )
    rival_gain = np.inf if rival is None else tolerance / 2
    if has_collapsed.any() and has_collapsed.all():
        # Any stable candidate would be better.
        rival_gain = TOLERANCE / 100
    batch = _select_batch(table, request, utilities, pair, is_repeated, rival_gain)
    result = None
    if not has_diverged(table, winner, scores[:, winner]):
        reasons = tuple(reason for reason, is_met in conditions.items() if is_met)
        result = replace(estimate_result(table, posterior, pair, rival), reasons=reasons)
    return Decision(result, batch, ~np.isin(batch, pair))


def _subtract_penalties(scores: FloatArray, site_risks: AnyArray, risks: AnyArray) -> FloatArray:
    """A candidate that too many sites cannot train loses most of its score."""
    return np.asarray(
        scores - SITE_PENALTY * site_risks - EVALUATION_PENALTY * risks * scores.clip(0, 1)
    )


def _select_batch(
    table: CandidateTable,
    request: Request,
    utilities: FloatArray,
    pair: IntArray,
    is_repeated: BoolArray,
    rival_gain: float,
) -> IntArray:
    """Return the trainings that `pair` lacks, and those that raise the expected maximum most.

    Once the planned ones have ended, a further one must raise it by `rival_gain`.
    """
    trainings = table.trainings
    release_counts = table.sum_trainings(trainings.is_counted)
    started_counts = release_counts + table.sum_trainings(trainings.is_pending)
    # A candidate without a release trains once before its repeats, since it may not stay the best.
    required_counts = np.where(release_counts, request.release_count, 1)
    spare_counts = ATTEMPTS_PER_RELEASE * required_counts - table.sum_trainings(
        trainings.is_attempt
    )
    counts = (required_counts - started_counts)[pair]
    size, min_gain, is_eligible = (
        request.planned_count,
        TOLERANCE / 100,
        (started_counts == 0) & (spare_counts > 0),
    )
    if request.is_idle and not request.planned_count:
        counts = np.maximum(counts, is_repeated)
        size, min_gain, is_eligible = (
            max(RIVAL_BATCH_SIZE, counts.sum() + 1),
            rival_gain,
            (spare_counts > 0) | (release_counts > 0),
        )
    # The side with fewer releases goes first, so that an early end leaves equal counts.
    is_due = np.arange(request.release_count)[::-1, None] < np.minimum(counts, spare_counts[pair])
    batch = pair[np.nonzero(is_due)[1]]
    selected = np.r_[pair[0], batch, trainings.candidates[trainings.is_pending]]
    best_utilities = utilities[:, selected].max(axis=1, keepdims=True)
    rivals: list[int] = []
    while len(batch) + len(rivals) < size:
        gains = (utilities - best_utilities).clip(0).mean(axis=0) * is_eligible
        if gains.max() < min_gain:
            break
        rivals.append(int(gains.argmax()))
        best_utilities = np.maximum(best_utilities, utilities[:, rivals[-1:]])
    # Against a rival with as many releases, the winner's own uncertainty matters as much.
    if (
        rivals
        and pair[0] not in batch
        and release_counts[rivals[0]] >= max(release_counts[pair[0]], 1)
    ):
        rivals += [pair[0]] * bool(spare_counts[pair[0]] > 0)
    return np.insert(batch, min(len(pair), len(batch)), rivals)
