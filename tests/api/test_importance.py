import numpy as np
import pytest

from blindtune.coordinator.api.analysis import sample_indices
from blindtune.coordinator.api.importance import compute_importances


def test_importances_match_the_variances_of_additive_effects():
    rng = np.random.default_rng(0)
    coordinates = rng.random((5000, 4))
    choices = np.floor(coordinates[:, 2] * 3)
    coordinates[:, 2] = (choices + 0.5) / 3
    effects = np.array(
        [coordinates[:, 0], 3 * (coordinates[:, 1] - 0.5) ** 2, 0.5 * (choices == 1)]
    )
    scores = effects.sum(axis=0) + rng.normal(0, 0.1, 5000)

    importances, explained, _ = compute_importances(coordinates, np.array([0, 0, 3, 0]), scores)

    variances = effects.var(axis=1)
    assert importances == pytest.approx([*variances / variances.sum(), 0], abs=0.03)
    assert explained == pytest.approx(variances.sum() / scores.var(), abs=0.05)


def test_setting_that_only_correlates_with_an_effect_is_unimportant():
    rng = np.random.default_rng(1)
    coordinates = rng.random((5000, 2))
    # An adaptive search narrows both settings in its second half. Only the first has an effect.
    coordinates[2500:] = 0.7 + 0.25 * coordinates[2500:]
    assert np.corrcoef(coordinates.T)[0, 1] > 0.35

    importances, *_ = compute_importances(coordinates, np.zeros(2, int), coordinates[:, 0])

    assert importances[1] < 0.01


def test_activation_of_a_conditional_setting_is_an_effect_of_its_parent():
    rng = np.random.default_rng(2)
    coordinates = rng.random((500, 3))
    coordinates[:, 0] = np.nan
    coordinates[:, 2] = np.tile([0.25, 0.75], 250)
    coordinates[::2, 1] = np.nan
    scores = coordinates[:, 2] + rng.normal(0, 0.05, 500)

    assert compute_importances(coordinates, np.array([0, 0, 2]), scores)[0][2] > 0.95


@pytest.mark.parametrize("trial_count", [0, 5, 20, 2000])
def test_noise_and_ties_explain_no_variance(trial_count):
    rng = np.random.default_rng(3)
    coordinates = rng.random((trial_count, 12))
    for scores in (rng.normal(size=trial_count), np.ones(trial_count)):
        fraction = compute_importances(coordinates, np.zeros(12, int), scores)[1]
        assert trial_count <= 20 if fraction is None else fraction < 0.03


@pytest.mark.parametrize("length", [0, 1, 100, 101, 5000])
def test_sample_is_bounded_and_includes_both_ends(length):
    indices = sample_indices(length, 100).tolist()

    assert min(length, 50) <= len(indices) <= min(length, 101)
    assert indices[:1] + indices[-1:] == ([0, length - 1] if length else [])


def test_trials_that_converged_on_the_optimum_do_not_change_the_importances():
    rng = np.random.default_rng(4)
    coordinates = rng.random((3000, 8))
    # The search converges more tightly on the settings with larger effects.
    slopes = np.array([8.0, 4.0, *[1.0] * 6])
    coordinates[300:] = np.clip(rng.normal(0.7, 0.08 / np.sqrt(slopes), (2700, 8)), 0, 1)
    scores = -((coordinates - 0.7) ** 2) @ slopes

    importances, *_ = compute_importances(coordinates, np.zeros(8, int), scores)

    assert importances == pytest.approx(slopes**2 / (slopes**2).sum(), abs=0.1)


def test_search_that_converges_at_once_still_has_importances():
    rng = np.random.default_rng(0)
    coordinates = np.vstack([rng.random((8, 6)), rng.normal(0.62, 0.005, (192, 6))])
    scores = -((coordinates[:, 2] - 0.62) ** 2) + rng.normal(0, 0.001, 200)

    assert compute_importances(coordinates, np.zeros(6, int), scores)[1] is not None


def test_trials_without_a_conditional_setting_keep_their_weight():
    rng = np.random.default_rng(5)
    coordinates = rng.random((5000, 3))
    coordinates[:, 2] = (np.floor(coordinates[:, 2] * 4) + 0.5) / 4
    coordinates[coordinates[:, 2] > 0.25, 1] = np.nan
    scores = coordinates[:, 0] + np.nan_to_num(coordinates[:, 1], nan=0.5)

    importances, *_ = compute_importances(coordinates, np.array([0, 0, 4]), scores)

    assert importances == pytest.approx([0.8, 0.2, 0], abs=0.06)


def test_a_small_noisy_study_rarely_gives_a_share_to_a_setting_without_an_effect():
    rng, false_count, covered_count = np.random.default_rng(6), 0, 0
    for _ in range(200):
        coordinates, noise = rng.random((100, 8)), rng.normal(size=100)
        false_count += compute_importances(coordinates, np.zeros(8, int), noise).shares.any()
        scores = coordinates[:, :2] @ [3.0, 3.0] + noise
        shares, _, margins = compute_importances(coordinates, np.zeros(8, int), scores)
        covered_count += abs(shares[0] - 0.5) <= margins[0]
    assert false_count <= 20 and 150 <= covered_count <= 196


def test_a_converged_search_of_many_settings_has_effects_with_wide_intervals():
    detected_count = covered_count = 0
    slopes = np.array([8.0, 5.0, *[1.0] * 10])
    uniform, counts = np.random.default_rng(99).random((20_000, 12)), np.zeros(12, int)
    expected = compute_importances(uniform, counts, -((uniform - 0.7) ** 2) @ slopes).shares[0]
    for rng in map(np.random.default_rng, range(20)):
        coordinates = rng.random((300, 12))
        coordinates[40:] = np.clip(rng.normal(0.7, 0.12 / np.sqrt(slopes), (260, 12)), 0, 1)
        scores = -((coordinates - 0.7) ** 2) @ slopes
        shares, _, margins = compute_importances(coordinates, counts, scores)
        detected_count += shares[0] > 0
        covered_count += abs(shares[0] - expected) <= margins[0]
    assert detected_count >= 18 and covered_count >= 15
