"""Estimates of single sites' scores from the totals of legal plans, against real site cores.

`python -m tests.lying_coordinator.regression` prints their errors at 8, 24 and 240 sites.
"""

import math
from typing import NamedTuple

import numpy as np

from blindtune.crypto.fixed_point import SCALE
from tests.lying_coordinator.coordinator import LyingCoordinator

EXPOSURE_BUDGET = 50.0
# The charge at weight 1 and a total noise of 0.2, rounded up.
RELEASE_EXPOSURE = 25.00001
GROUP_SIZE = 4


class Errors(NamedTuple):
    """The errors of some estimates, and the standard errors that the sites' noise implies."""

    observed: np.ndarray
    standard_errors: np.ndarray


def create_coordinator(site_count, seed):
    """Use the default K, c, group size and exposure budget. The colluders' parts are known."""
    cohort_size, colluder_count = math.ceil(2 * site_count / 3), site_count // 10
    return LyingCoordinator(
        site_count, cohort_size, colluder_count, GROUP_SIZE, seed, exposure_budget=EXPOSURE_BUDGET
    )


def release_totals(coordinator, scores, cohorts, split_sites):
    """Return each cohort's total and its variance, with the least noise that the sites accept.

    `scores` and `cohorts` have shape (evaluations, sites).
    """
    update = coordinator.create_trials(len(cohorts))
    ids = update.opened_ids.tolist()
    for index, site in coordinator.sites.items():
        site.compute_score = dict(zip(ids, scores[:, index], strict=True)).get
    coordinator.send(update)
    largest_count = cohorts[:, split_sites].sum(axis=0).max()
    for factor in (1.0, math.sqrt(largest_count * RELEASE_EXPOSURE / EXPOSURE_BUDGET)):
        plan = coordinator.submit_round(
            ids,
            cohorts=[np.flatnonzero(cohort) for cohort in cohorts],
            slack=0,
            split_sites=split_sites,
            noise_factors=np.full(len(ids), factor),
        )
        if len(coordinator.signatures[plan.digest]) == len(coordinator.everyone):
            break
    coordinator.finish_round(plan, coordinator.everyone)
    assert coordinator.get_alarms() == []
    submissions = [site.submissions[-1] for site in coordinator.sites.values()]
    totals = sum(submission.remove_masks() for submission in submissions) / SCALE
    return totals, sum((submission.sigmas / SCALE) ** 2 for submission in submissions)


def regress_on_random_cohorts(site_count, seed, repeat_count):
    """Estimate every site's difference between two configurations, from cohorts of K sites."""
    coordinator, rng = create_coordinator(site_count, seed), np.random.default_rng(seed)
    scores = rng.uniform(0.5, 0.8, site_count) + rng.normal(0, 0.04, (2, site_count))
    ranks = rng.random((2 * repeat_count, site_count)).argsort(axis=1)
    cohorts = ranks < coordinator.roster.minimum_cohort_size
    totals, variances = release_totals(
        coordinator, scores.repeat(repeat_count, axis=0), cohorts, coordinator.everyone
    )
    errors, error_variances = [], []
    for expected, rows in zip(scores, np.arange(len(totals)).reshape(2, -1), strict=True):
        design = cohorts[rows][:, coordinator.honest].T
        covariance = np.linalg.inv(design / variances[rows] @ design.T)
        estimates = covariance @ design @ (totals / variances)[rows]
        errors.append(estimates - expected[coordinator.honest])
        error_variances.append(covariance.diagonal())
    return Errors(errors[1] - errors[0], np.sqrt(sum(error_variances)))


def spend_all_budgets_on_one_score(site_count, seed):
    """Estimate the score of the first site of each honest group, with the most prior knowledge.

    The coordinator knows every score but those of a group's first two sites, and also their sum.
    Each of the two spends its whole budget on releases without the other, so the estimate attains
    the Cramer-Rao bound.
    """
    coordinator, rng = create_coordinator(site_count, seed), np.random.default_rng(seed)
    scores = rng.uniform(0.5, 0.9, site_count)
    targets = np.arange(0, len(coordinator.honest) - 1, GROUP_SIZE)
    errors, precisions = [], []
    for target in targets:
        cohorts, group = np.ones((4, site_count), np.bool_), target + np.arange(GROUP_SIZE)
        cohorts[:, group], pair = np.tile(np.eye(2), (2, 2)), group[:2]
        totals, variances = release_totals(coordinator, np.tile(scores, (4, 1)), cohorts, group)
        known_scores = np.where(np.isin(coordinator.honest, pair), 0, scores[coordinator.honest])
        residuals = totals - cohorts[:, coordinator.honest] @ known_scores
        estimates = np.where(cohorts[:, target], residuals, scores[pair].sum() - residuals)
        errors.append(np.average(estimates, weights=1 / variances) - scores[target])
        precisions.append((1 / variances).sum())
    return Errors(np.array(errors), np.array(precisions) ** -0.5)


def _format_errors(runs):
    observed, standard_errors = np.concatenate(runs, axis=1)
    return (
        f"RMS error {np.sqrt(np.mean(observed**2)):.3f} over {len(observed)} estimates, "
        f"lowest standard error {standard_errors.min():.6f}"
    )


if __name__ == "__main__":
    for count, seed_count in ((8, 200), (24, 60), (240, 1)):
        aimed = [spend_all_budgets_on_one_score(count, seed) for seed in range(seed_count)]
        print(f"{count} sites, one score: {_format_errors(aimed)}", flush=True)
        seeds = range(min(seed_count, 5))
        regressed = [regress_on_random_cohorts(count, seed, 2048) for seed in seeds]
        print(f"{count} sites, random cohorts: {_format_errors(regressed)}", flush=True)
