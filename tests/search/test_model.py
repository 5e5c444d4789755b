"""The Gaussian process against dense formulas and finite differences."""

import numpy as np
import pytest
from scipy.optimize import approx_fprime

from blindtune.search.model.kernel import Points
from blindtune.search.model.likelihood import KernelFitter, Sample
from blindtune.search.model.posterior import Blocks, Posterior
from blindtune.search.model.warp import ScoreWarp

TRIAL_COUNT = 20


def create_fitter() -> KernelFitter:
    return KernelFitter(np.array([0, 1, 2, 2]), (1, 3, 9))


def sample_trials(rng: np.random.Generator) -> Points:
    rungs = np.tile(np.arange(3), (TRIAL_COUNT, 1))
    return Points(rng.random((TRIAL_COUNT, 4)) - 0.5, rungs, rng.normal(0, 0.2, (*rungs.shape, 2)))


def flatten_blocks(points: Points) -> Points:
    features = points.features.repeat(points.rungs.shape[1], axis=0)
    return Points(features, points.rungs.reshape(-1, 1), points.cohorts.reshape(-1, 1, 2))


def test_gradient_matches_finite_differences() -> None:
    rng, fitter, count = np.random.default_rng(0), create_fitter(), 3 * TRIAL_COUNT
    targets, noise, means = rng.random((3, count))
    points, design = flatten_blocks(sample_trials(rng)), rng.normal(0, 5, (count, 4))
    sample = Sample(points, np.arange(count) // 3, targets, noise / 50, design, means)
    deviations = rng.normal(size=len(fitter.deviations))
    expected = approx_fprime(deviations, lambda point: fitter.compute_loss(point, sample)[0], 1e-6)
    assert fitter.compute_loss(deviations, sample)[1] == pytest.approx(expected, abs=1e-3)


def test_incremental_posterior_matches_the_dense_one() -> None:
    rng, fitter = np.random.default_rng(1), create_fitter()
    kernel, points = fitter.build_kernel(fitter.deviations), sample_trials(rng)
    targets, noise = rng.normal(size=(TRIAL_COUNT, 2)), rng.uniform(0.01, 0.1, (TRIAL_COUNT, 3))
    released = Points(points.features, points.rungs[:, :2], points.cohorts[:, :2])
    posterior = Posterior(kernel, flatten_blocks(released), rng.uniform(0.5, 1, targets.size), 99)
    for count in (1, 2):
        prefix = Points(points.features, points.rungs[:, :count], points.cohorts[:, :count])
        blocks = Blocks(prefix, targets[:, :count], noise[:, :count])
        posterior.add_releases(blocks, prefix.rungs == count - 1)
    posterior.solve_weights([])
    flat = flatten_blocks(points)
    reference = Points(np.zeros((1, 4)), np.array([[2]]), np.zeros((1, 1, 2)))
    posterior.set_reference(reference)
    prediction = posterior.predict_blocks(Blocks(points, targets, noise))

    prior = kernel.compute_covariance(flat, flat)[:, 0]
    for trial, block in enumerate(kernel.compute_block_covariances(points)):
        prior[3 * trial : 3 * trial + 3, 3 * trial : 3 * trial + 3] = block
    is_last = flat.rungs[:, 0] == 2
    observed = prior[~is_last][:, ~is_last] + np.diag(
        noise[:, :2].ravel() + kernel.release_variance
    )
    gains = prior[is_last][:, ~is_last] @ np.linalg.inv(observed)
    covariance = prior[is_last][:, is_last] - gains @ prior[~is_last][:, is_last]
    references = kernel.compute_covariance(flat, reference).ravel()
    assert prediction.means.ravel() == pytest.approx(gains @ targets.ravel())
    assert prediction.covariances.ravel() == pytest.approx(covariance.diagonal())
    expected = references[is_last] - gains @ references[~is_last]
    assert prediction.reference_covariances.ravel() == pytest.approx(expected)


def test_warp_is_invertible_and_has_the_stated_slopes() -> None:
    warp, scores = (
        ScoreWarp(np.array([0.1, 0.5, 0.8]), np.full(3, 0.01)),
        np.linspace(-0.2, 1.2, 30),
    )
    values = warp.warp_scores(scores)
    assert warp.unwarp_values(values) == pytest.approx(scores)
    slopes = (warp.warp_scores(scores + 1e-7) - values) / 1e-7
    assert warp.compute_slopes(scores) == pytest.approx(slopes, rel=1e-4)
