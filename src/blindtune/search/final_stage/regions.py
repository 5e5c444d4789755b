"""Infers whether failures happen at random, or in a region of similar candidates."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from scipy.special import betaln, logsumexp, ndtr, softmax

from blindtune.schema.arrays import AnyArray, BoolArray, FloatArray, IntArray
from blindtune.search.final_stage.table import CandidateTable, SiteStatus

SAMPLE_COUNT, REGION_COUNT = 2000, 512
# This share of the regions has all candidates. Any candidate is an exception at the given rate.
GLOBAL_SHARE, EXCEPTION_RATE = 0.12, 0.005
# The failure rate without a fault, and the Beta priors of the rate with one.
BACKGROUND_RATE = 0.002
PERSISTENT_RATE, SPORADIC_RATE = (50.0, 0.1), (2.5, 4.5)
# The expected number of sites with a fault, and the probability of one of whole evaluations.
FAULTY_SITE_COUNT, EVALUATION_FAULT_PROBABILITY = 0.3, 0.1
# Of the faults: sporadic ones, those of all settings from some time on, and those of a region.
SPORADIC_SHARE, ONSET_SHARE, REGIONAL_SHARE = 0.35, 0.15, 0.5
# An absence from a release counts as this fraction of a failure.
ABSENCE_WEIGHT = 0.2
# A lower rung is shorter, so a sporadic fault has this fraction of the opportunity.
EARLY_WEIGHT = 0.2


class Fault(NamedTuple):
    """A hypothesis: its `sample_regions`, and by candidate the evidence that it explains."""

    probability: float
    rate_prior: tuple[float, float]
    regions: FloatArray
    success_counts: FloatArray | IntArray
    failure_counts: FloatArray | IntArray


class FaultPosterior(NamedTuple):
    """Samples of the hypothesis.

    Attributes:
        log_evidence: Relative to the likelihood of all failures at the background rate.
        fault_indices: Shape (samples,). The number of faults stands for none.
        memberships: Shape (samples, candidates): the probability of being in the fault's region.
    """

    log_evidence: float
    fault_indices: IntArray
    memberships: FloatArray


def sample_regions(table: CandidateTable, rng: np.random.Generator) -> FloatArray:
    """Return shape (regions, candidates): membership probabilities. The first region has all."""
    count = len(table.codes)
    factor = np.linalg.cholesky(table.correlations + 1e-6 * np.eye(count))
    fields = rng.standard_normal((REGION_COUNT, count)) @ factor.T
    margins = fields - rng.standard_normal((REGION_COUNT, 1))
    margins[: int(GLOBAL_SHARE * REGION_COUNT)] = np.inf
    return np.asarray(ndtr(4 * margins).clip(EXCEPTION_RATE, 1 - EXCEPTION_RATE))


def infer_fault(
    faults: Sequence[Fault], background_rate: float, rng: np.random.Generator
) -> FaultPosterior:
    """Weigh every pair of a fault and one of its regions. At most one fault is present."""
    log_weights, memberships = [], []
    for probability, (alpha, beta), regions, successes, failures in faults:
        log_ratios = betaln(alpha + failures, beta + successes) - betaln(alpha, beta)
        log_inside = np.log(regions) + log_ratios - failures * np.log(background_rate)
        log_totals = np.logaddexp(log_inside, np.log1p(-regions))
        log_weights.append(log_totals.sum(axis=1) + np.log(probability / len(regions)))
        memberships.append(np.exp(log_inside - log_totals))
    log_weights.append(np.log1p([-sum(fault.probability for fault in faults)]))
    memberships.append(0 * memberships[0][:1])
    indices = np.repeat(np.arange(len(log_weights)), list(map(len, log_weights)))
    weights = np.concatenate(log_weights)
    rows = rng.choice(len(weights), SAMPLE_COUNT, p=softmax(weights))
    return FaultPosterior(float(logsumexp(weights)), indices[rows], np.vstack(memberships)[rows])


def sample_risks(
    table: CandidateTable, regions: FloatArray, rng: np.random.Generator
) -> tuple[FloatArray, FloatArray]:
    """Return the probabilities that some site, and that too many sites, cannot train a candidate.

    Each has shape (samples, candidates). A late or offline site is no evidence of either outcome.
    """
    trainings = table.trainings

    def sample_survivals(
        probability: float, has_finished: BoolArray, failures: AnyArray, early: FloatArray
    ) -> FloatArray:
        """`has_finished` and `failures` are by training, and the rows of `early` by candidate."""
        onset = trainings.next_trials[failures > 0].min(initial=trainings.trials.max(initial=0) + 1)
        is_recent = trainings.trials >= onset
        columns = np.column_stack([has_finished, has_finished * is_recent, failures])
        successes, recent_successes, failures = table.sum_trainings(columns).T
        (early_successes, early_failures, absences), rung_count = early, table.early_rungs.max() + 2
        all_counts = successes + EARLY_WEIGHT * early_successes, failures + early_failures
        recent_counts, onset_share = (recent_successes, failures), ONSET_SHARE * successes.any()
        faults = [
            Fault(SPORADIC_SHARE, SPORADIC_RATE, regions[:1], *all_counts),
            Fault(onset_share, PERSISTENT_RATE, regions[:1], *recent_counts),
            Fault(onset_share / 3, PERSISTENT_RATE, regions, *recent_counts),
        ]
        for is_reached in table.early_rungs >= np.arange(rung_count)[:, None]:
            counts = (
                successes + is_reached * early_successes,
                failures + is_reached * (early_failures + absences),
            )
            faults.append(Fault(REGIONAL_SHARE / rung_count, PERSISTENT_RATE, regions, *counts))
        faults = [
            item._replace(probability=probability * item.probability + 1e-12) for item in faults
        ]
        _, fault_indices, memberships = infer_fault(faults, BACKGROUND_RATE, rng)
        return np.asarray(1 - memberships * (fault_indices[:, None] > 1))

    statuses, is_active = trainings.site_statuses, table.population.weights > 0
    has_failed = statuses == SiteStatus.FAILED
    absences = ABSENCE_WEIGHT * (table.early_absences & ~table.early_failures)
    early = np.array([table.early_finishes, table.early_failures, absences])
    # The members of a group often have the same evidence, which then counts once.
    sites = {
        statuses[:, site].tobytes() + early[..., site].tobytes(): site
        for site in np.flatnonzero(is_active & (has_failed.any(0) | table.early_failures.any(0)))
    }
    site_survivals = np.ones((SAMPLE_COUNT, len(table.codes)))
    for site in sites.values():
        evidence = statuses[:, site] == SiteStatus.FINISHED, has_failed[:, site]
        site_survivals *= sample_survivals(
            FAULTY_SITE_COUNT / is_active.sum(), *evidence, early[..., site]
        )

    failures = 1.0 * trainings.has_failed
    # A later release of the same candidate shows that the cause has passed.
    is_later = (trainings.trials[:, None] < trainings.trials) & trainings.is_released
    failures *= ~(is_later & (trainings.candidates[:, None] == trainings.candidates)).any(axis=1)
    survivals = 1 - table.forecast_risks * (table.sum_trainings(trainings.is_released) == 0)
    if failures.any():
        early = np.outer([1.0, 0, 0], table.trials >= 0)
        survivals = survivals * sample_survivals(
            EVALUATION_FAULT_PROBABILITY, trainings.is_released, failures, early
        )
    return 1 - site_survivals, np.broadcast_to(1 - survivals, site_survivals.shape)
