import os

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from blindtune.crypto.fixed_point import MAX_SITE_COUNT, SCALE, decode_means, encode_scores
from blindtune.crypto.masks import sum_masks
from blindtune.privacy.accounting import compute_sensitivity
from blindtune.privacy.exposure import MAX_SPLIT_NOISE
from blindtune.privacy.noise import compute_site_sigmas, sample_discrete_gaussian
from blindtune.schema.errors import InputError
from blindtune.schema.files import convert_mapping
from blindtune.schema.study import StudySpec


@pytest.mark.parametrize("weight", [1.0, 0.04])
def test_negative_range_and_boundaries_round_trip(weight):
    scores = np.array([-5.0, -4.999999, -1.5, 0.0, 7.3, 19.999999, 20.0])
    totals = encode_scores(scores, -5, 20, True, weight).astype(np.uint64)
    decoded = decode_means(totals, np.full(len(scores), weight), -5, 20)
    assert np.abs(decoded - scores).max() <= 25 / (2 * weight * SCALE)


@pytest.mark.parametrize(("maximize", "worst"), [(True, 0), (False, SCALE)])
def test_non_finite_scores_are_the_worst_and_others_are_clipped(maximize, worst):
    scores = np.array([np.nan, np.inf, -np.inf, 1e308, -1e308, 7.5])
    encoded = encode_scores(scores, -5, 20, maximize)
    assert encoded.tolist() == [worst, worst, worst, SCALE, 0, SCALE // 2]


def test_each_score_can_have_its_own_terms():
    low, high, weights = np.array([0.0, -5.0]), np.array([1.0, 20.0]), np.array([1.0, 0.5])
    encoded = encode_scores(np.full(2, np.nan), low, high, np.array([True, False]), weights)
    assert encoded.tolist() == [0, SCALE // 2]


def test_noise_below_the_range_is_not_clipped():
    totals = np.array([-SCALE], dtype=np.int64).astype(np.uint64)
    assert decode_means(totals, np.array([4.0]), 0, 1).tolist() == [-0.25]


@pytest.mark.parametrize("sign", [-1, 1])
def test_largest_scores_and_noise_at_the_largest_roster_sum_exactly(sign):
    sigma = compute_site_sigmas(np.array([MAX_SPLIT_NOISE]), np.array([1]), SCALE)
    sigmas = np.repeat(sigma, MAX_SITE_COUNT)
    noise = sign * (np.abs(sample_discrete_gaussian(sigmas)) + 40 * sigmas)
    values = encode_scores(np.ones(MAX_SITE_COUNT), 0, 1, True) + noise
    masks = sum_masks([os.urandom(16)], bytes(32), MAX_SITE_COUNT)
    total = (values.astype(np.uint64) + masks).sum(keepdims=True) - masks.sum(keepdims=True)
    assert total.astype(np.int64).item() == sum(values.tolist())
    assert decode_means(total, np.ones(1), 0, 1).item() == sum(values.tolist()) / SCALE


def test_noise_or_weights_that_could_overflow_are_refused():
    with pytest.raises(ValueError, match="weight = 2"):
        encode_scores(np.ones(1), 0, 1, True, 2.0)
    with pytest.raises(ValueError, match="outside"):
        sample_discrete_gaussian(np.array([2**40 + 1]))
    space = {"x": {"type": "float", "low": 0, "high": 1}}
    fields = {"name": "a", "trainer": "b", "search_space": space, "total_noise": 1e5}
    with pytest.raises(InputError, match="total_noise"):
        convert_mapping(fields, StudySpec, "study")


@given(st.floats(0, 1), st.integers(1, 10**9), st.floats(1e-3, 1))
def test_one_record_changes_an_encoded_score_by_at_most_the_sensitivity(score, records, weight):
    encoded = encode_scores(np.array([score, score + 1 / records]), 0, 1, True, weight)
    assert encoded[1] - encoded[0] <= compute_sensitivity(records, weight, SCALE)
