"""Wrong results that remain, because the noise of the few releases at every site can hide them."""

import numpy as np
import pytest

from blindtune.schema.study import ResultStatus
from tests.search.test_result_rule import (
    LAST_GROUP,
    build_results,
    compute_advice,
    compute_result,
    get_x,
)
from tests.search.test_unmeasured_sites import MEASUREMENTS, add_latencies

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the noise is unlucky")


def test_a_lucky_release_confirms_no_violated_constraint():
    """Every mean is 45 ms. The releases with the slow group are 1 to 2.6 deviations too low."""
    scores = {x: 0.5 + 0.02 * x for x in range(10)}
    results = build_results(scores, [(9, scores[9])], site_count=16)
    is_complete = np.isin(np.arange(11), [0, 3, 10])
    results.cohorts[~is_complete] = np.packbits(np.arange(16) // 4 != 2, bitorder="little")
    latencies = np.full(11, 10.0)
    latencies[is_complete] = 41.5, 40, 36
    fields = {"constraints": ["latency_ms <= 40"], "sampler": "gaussian_process", "trial_count": 10}
    result = compute_result(add_latencies(results, latencies, 3.5), **fields, **MEASUREMENTS)
    assert result.status == ResultStatus.PROVISIONAL


def run_confirmations(rng):
    """Return the result and its true score, which falls from 0.75 at x = 0 to 0.697 at 20."""
    xs, fast_sites = np.arange(21), np.packbits(np.arange(12) < 8, bitorder="little")
    true_scores, fast_scores = 0.75 - 0.053 * xs / 20, 0.7 + 0.17 * xs / 20
    is_complete, confirmations = list(np.isin(xs, [2, 8, 12, 17])), []
    first_rungs = dict(enumerate(rng.normal(np.where(is_complete, true_scores, fast_scores), 0.02)))
    while True:
        results = build_results(first_rungs, confirmations, noise_sd=0.02)
        is_partial = np.logical_not(is_complete)
        results.cohorts[is_partial], results.is_complete[is_partial] = fast_sites, False
        for trial in np.flatnonzero(is_partial & results.is_confirmation).tolist():
            results.unfinished_sites[trial] = results.busy_sites[trial] = LAST_GROUP
        advice = compute_advice(
            results, baseline={"x": 0}, sampler="gaussian_process", trial_count=21
        )
        if not len(advice.steps):
            return advice.recommendation, true_scores[
                int(get_x(results, advice.recommendation.trial))
            ]
        for x, has_all in zip(
            advice.steps.codes[:, 0].astype(int), advice.steps.is_complete, strict=True
        ):
            confirmations.append(
                (x, rng.normal((true_scores if has_all else fast_scores)[x], 0.02))
            )
            is_complete.append(has_all)


def test_a_lucky_release_confirms_no_settings_that_only_the_fast_groups_prefer():
    """No slot is idle for a repeat. The test ends at the first wrong result."""
    for seed in range(130, 200):
        result, score = run_confirmations(np.random.default_rng(seed))
        assert result.reasons or score >= min(0.73, result.lower_bound - 0.005)
