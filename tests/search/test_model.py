"""The Gaussian process against dense formulas and finite differences."""

from collections.abc import Callable

import numpy as np
import pytest
from scipy.optimize import approx_fprime

from blindtune.search.history import History
from blindtune.search.model.features import FeatureEncoder
from blindtune.search.model.kernel import KernelColumns, Points, expand_terms
from blindtune.search.model.likelihood import KernelFitter, Sample
from blindtune.search.model.offsets import estimate_offsets, extract_evidence
from blindtune.search.model.posterior import Posterior
from blindtune.search.model.surrogate import Surrogate
from blindtune.search.model.warp import ScoreWarp
from blindtune.simulation.objectives import SmoothBowl
from tests.search.driver import DrivenStudy, build_spec

POINT_COUNT = 40
NUMERIC_COUNT = 2


def create_fitter() -> KernelFitter:
    return KernelFitter(np.array([0, 1, 2, 2]), NUMERIC_COUNT)


def sample_points(rng: np.random.Generator) -> tuple[Points, np.ndarray]:
    """Return points and their cohort coordinates."""
    features = rng.random((POINT_COUNT, 4)) - 0.5
    points = Points(features, expand_terms(features, NUMERIC_COUNT), np.ones((POINT_COUNT, 1)))
    return points, rng.normal(0, 0.2, (POINT_COUNT, 2))


def test_gradient_matches_finite_differences() -> None:
    rng, fitter = np.random.default_rng(0), create_fitter()
    targets, noise, shortfalls = rng.random((3, POINT_COUNT))
    regressors, design = rng.normal(0, 3, (2, POINT_COUNT, 4))
    sample = Sample(*sample_points(rng), targets, noise / 50, shortfalls, regressors, design, 0.7)
    deviations = rng.normal(size=len(fitter.deviations))
    expected = approx_fprime(deviations, lambda point: fitter.compute_loss(point, sample)[0], 1e-6)
    assert fitter.compute_loss(deviations, sample)[1] == pytest.approx(expected, abs=1e-3)


def test_incremental_posterior_matches_the_dense_one() -> None:
    rng = np.random.default_rng(1)
    fitter, (points, cohorts) = create_fitter(), sample_points(rng)
    kernel = fitter.build_kernel(fitter.deviations, 0.7)
    targets, noise = rng.normal(size=POINT_COUNT), rng.uniform(0.01, 0.3, POINT_COUNT)
    noise[20:30] = 0.05
    regressors = rng.normal(size=(POINT_COUNT, 2))
    released, pending, known, new = slice(20), slice(20, 30), slice(30), slice(30, None)
    candidates = KernelColumns(kernel, points.select_rows(known), cohorts[known])
    posterior = Posterior(candidates, rng.uniform(0.5, 1, 30), 99)
    for rows in (slice(5), slice(5, 20)):
        posterior.add_observations(points.select_rows(rows), cohorts[rows], noise[rows])
    posterior.solve_weights(targets[released], regressors[released])
    posterior.expect_observations(
        points.select_rows(pending), cohorts[pending], regressors[pending], 0.05
    )
    arguments = points.select_rows(new), cohorts[new], regressors[new]
    prediction = posterior.predict_points(*arguments)

    prior = KernelColumns(kernel, points, cohorts).compute_covariance(points, cohorts)
    prior += regressors @ regressors.T
    observed = prior + np.diag(noise)
    means = prior[:, released] @ np.linalg.solve(observed[released, released], targets[released])
    explained = prior[new, known] @ np.linalg.solve(observed[known, known], prior[known, new])
    assert prediction.means == pytest.approx(means[new], abs=1e-5)
    assert posterior.predict_means(*arguments) == pytest.approx(means[new], abs=1e-5)
    assert posterior.compute_fitted_values(regressors[released]) == pytest.approx(
        means[released], abs=1e-5
    )
    assert prediction.compute_variances() == pytest.approx(
        (prior[new, new] - explained).diagonal(), rel=1e-5
    )
    reduction = prediction.basis @ prediction.basis.T - prediction.spreads @ prediction.spreads.T
    assert reduction + regressors[new] @ regressors[new].T == pytest.approx(explained, abs=1e-5)


def test_relative_variances_match_the_covariance_with_the_reference() -> None:
    objective = SmoothBowl(8, 0)
    study = DrivenStudy(objective, build_spec(objective, trial_count=40, concurrent_trials=20))
    surrogate = Surrogate(FeatureEncoder(study.space), study.spec.rung_epochs)
    surrogate.update_model(History(study.spec, study.run_study().get_results()))
    rng = np.random.default_rng(3)
    offsets = np.linspace(0, 0.3, 10)[:, None] * rng.normal(size=(10, len(study.space.names)))
    codes = study.space.convert_from_unit(0.4 + offsets)
    surrogate.set_reference(codes[0])
    forecast = surrogate.forecast_codes(codes)
    expected = surrogate.predict_joint_covariance(codes).diagonal()
    assert forecast.relative_sds[1:] ** 2 == pytest.approx(expected[1:], rel=1e-3)
    assert forecast.relative_sds[0] < 0.01 * forecast.sds[0]


def test_offset_evidence_of_two_rungs_gives_the_joint_posterior() -> None:
    rng = np.random.default_rng(2)
    designs, targets = rng.normal(size=(2, 10, 3)), rng.normal(size=(2, 10))
    priors, shares = [0.5 * np.eye(3), 2.0 * np.eye(3)], np.array([0.5, 0.3, 0.2])
    evidence = [
        extract_evidence(prior, design, row, np.linalg.inv(design @ prior @ design.T + np.eye(10)))
        for prior, design, row in zip(priors, designs, targets, strict=True)
    ]
    design = np.vstack(designs)
    expected = np.linalg.solve(design.T @ design + 2 * np.eye(3), design.T @ targets.ravel())
    assert estimate_offsets(evidence, shares)[0] == pytest.approx(expected - shares @ expected)


@pytest.mark.parametrize("is_convex", [False, True])
def test_warp_is_invertible_and_has_the_stated_slopes(is_convex: bool) -> None:
    warp, scores = (
        ScoreWarp(np.array([0.1, 0.5, 0.8]), np.full(3, 0.01), is_convex=is_convex),
        np.linspace(-0.2, 1.2, 30),
    )
    values = warp.warp_scores(scores)
    assert warp.unwarp_values(values) == pytest.approx(scores)
    slopes = (warp.warp_scores(scores + 1e-7) - values) / 1e-7
    assert warp.compute_slopes(scores) == pytest.approx(slopes, rel=1e-4)
    assert (slopes[0] > slopes[-1]) == is_convex


class LinkedBowl(SmoothBowl):
    """Its scores are a monotone function of a quadratic, the same at every site and epoch."""

    def __init__(self, compute_score: Callable[[np.ndarray], np.ndarray]) -> None:
        super().__init__(8, 0)
        self._compute_score = compute_score

    def _compute_site_scores(self, sites: slice, params: dict, epochs: np.ndarray) -> np.ndarray:
        penalties = np.square((self._compute_positions(params) - self._center) @ self._transform)
        return np.outer(self._compute_score(penalties.sum(axis=1)), np.ones(8)[sites])


@pytest.mark.parametrize(
    ("compute_score", "is_convex"),
    [
        (lambda x: 0.3 + 0.6 / (1 + 2 * x), True),
        (lambda x: 0.3 + (0.5 + 0.15 * np.sin(1e5 * x)) / (1 + 2 * x), False),
        (lambda x: 1 - 0.1 * np.exp(x / 2), False),
    ],
    ids=["floor", "irregular above a floor", "ceiling"],
)
def test_every_rung_takes_the_warp_that_the_scores_need(
    compute_score: Callable[[np.ndarray], np.ndarray], is_convex: bool
) -> None:
    """The warp changes while the second rung has releases, none of which has collapsed."""
    objective = LinkedBowl(compute_score)
    study = DrivenStudy(objective, build_spec(objective, trial_count=900, concurrent_trials=100))
    while np.isfinite(study.get_results().means[:, 0]).sum() < 350:
        study.run_step()
        models = study.search._surrogate._chain.models
        assert not (len(models[1].trials) and len(models[1].find_collapsed_trials()))
    for model in models:
        assert (model.warp.compute_slopes(np.zeros(1))[0] > 1) == is_convex
