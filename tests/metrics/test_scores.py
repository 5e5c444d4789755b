"""The metrics' values, against scikit-learn, and the site weights."""

import numpy as np
import pytest
from sklearn import metrics

from blindtune.metrics.catalog import count_effective_records, parse_metric
from blindtune.metrics.predictions import Predictions
from blindtune.metrics.weights import equalize_weights, plan_site_weights
from blindtune.schema.errors import InputError
from tests.metrics.test_sensitivity import Counts

RNG = np.random.default_rng(0)
LABELS = (RNG.random(4000) < 0.2).astype(int)
PROBABILITIES = (1 / (1 + np.exp(1 - 1.5 * LABELS - RNG.normal(size=4000)))).round(3)
COUNTS = Counts(4000, 700, 3000)


def compute_score(name, values=PROBABILITIES, labels=LABELS, counts=COUNTS):
    return parse_metric(name).compute_score(Predictions(values, labels), counts)


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("accuracy", metrics.accuracy_score(LABELS, PROBABILITIES > 0.5)),
        ("balanced_accuracy", metrics.balanced_accuracy_score(LABELS, PROBABILITIES > 0.5)),
        ("auc", metrics.roc_auc_score(LABELS, PROBABILITIES)),
        ("brier", metrics.brier_score_loss(LABELS, PROBABILITIES)),
        ("log_loss@20", metrics.log_loss(LABELS, PROBABILITIES)),
    ],
)
def test_score_equals_scikit_learn_for_each_prediction_shape(name, expected):
    for values in (PROBABILITIES, PROBABILITIES[:, None], np.c_[1 - PROBABILITIES, PROBABILITIES]):
        assert compute_score(name, values) == pytest.approx(expected)


@pytest.mark.parametrize("specificity", [0.8, 0.9, 0.95])
def test_sensitivity_is_near_the_roc_curve(specificity):
    expected = np.interp(1 - specificity, *metrics.roc_curve(LABELS, PROBABILITIES)[:2])
    assert compute_score(f"sensitivity@{specificity}") == pytest.approx(expected, abs=0.02)


@pytest.mark.parametrize("specificity", [0.3, 0.8, 0.9])
@pytest.mark.parametrize("level_count", [0, 1, 3, 1000])
def test_sensitivity_is_the_mean_of_the_roc_curve_with_tied_scores(specificity, level_count):
    values, width = (PROBABILITIES * level_count).round(), min(specificity, 1 - specificity)
    window = 1 - specificity + width * np.linspace(-0.5, 0.5, 100_001)
    expected = np.interp(window, *metrics.roc_curve(LABELS, values)[:2]).mean()
    assert compute_score(f"sensitivity@{specificity}", values) == pytest.approx(expected, abs=1e-5)


def test_dice_is_the_mean_over_records():
    masks = np.array([[[1, 1], [0, 0]], [[0, 0], [0, 0]]])
    values = np.array([[[0.9, 0.1], [0.1, 0.1]], [[0.1, 0.1], [0.1, 0.1]]])
    assert compute_score("dice", values, masks) == pytest.approx((2 / 3 + 1) / 2)


@pytest.mark.parametrize(
    "name", ["accuracy", "log_loss", "brier", "dice", "auc", "balanced_accuracy", "sensitivity"]
)
def test_nan_predictions_get_the_worst_score(name):
    metric = parse_metric(name)
    score = compute_score(name, np.full((4000, 1), np.nan), LABELS[:, None])
    assert score == metric.score_range[not metric.maximize]


@pytest.mark.parametrize("name", ["f1", "auc@1", "sensitivity@90", "log_loss@nan", "log_loss@"])
def test_invalid_metric_is_named(name):
    with pytest.raises(InputError, match=name):
        parse_metric(name)


def test_effective_record_counts():
    names = (None, "accuracy", "auc", "balanced_accuracy", "sensitivity@0.9")
    effective_counts = [count_effective_records(name, COUNTS) for name in names]
    assert effective_counts == [4000, 4000, 700, 1135, 209]
    assert count_effective_records("auc", Counts(100, 0, 0)) == 0
    assert count_effective_records("auc", Counts(100, 60, 60)) == 0


def test_weights_are_equal_within_groups_after_a_roster_change():
    weights = plan_site_weights(np.array([20, 900, 50, 70, 300, 0]), np.array([0, 0, 1, 1, 2, 2]))
    assert weights == (0.4, 0.4, 1, 1, 1, 1)
    is_active = np.array([True, False, True, True, True, True, True])
    regrouped = equalize_weights(weights, np.array([0, 1, 0, 1, 2, 2, 0]), is_active)
    assert regrouped[is_active].tolist() == [0.4, 0.4, 1, 1, 1, 0.4]


def test_weights_fall_no_further_than_the_noise_floor_rewards():
    counts, groups = np.array([10, 50, 300]), np.arange(3)
    assert plan_site_weights(counts, groups, max_gain=2) == (0.5, 1, 1)
    assert plan_site_weights(counts, groups, max_gain=1) == ()


@pytest.mark.parametrize("decimals", [1, 8])
def test_auprc_and_specificity_match_scikit_learn(decimals):
    rng = np.random.default_rng(0)
    labels = (rng.random(4000) < 0.2).astype(int)
    values = rng.normal(1.5 * labels).round(decimals)
    counts, predictions = Counts(4000, 500, 2000), Predictions(values, labels)
    false_rates, true_rates, _ = metrics.roc_curve(labels, values, drop_intermediate=False)
    specificity = 1 - np.interp(np.linspace(0.85, 0.95, 10_000), true_rates, false_rates).mean()

    scores = [
        parse_metric(name).compute_score(predictions, counts)
        for name in ("auprc", "specificity@0.9")
    ]

    assert scores[0] == pytest.approx(metrics.average_precision_score(labels, values))
    assert scores[1] == pytest.approx(specificity, abs=1e-3)
