"""Replacing one record, its label included, never moves a contribution by more than its charge."""

import itertools
import math
from typing import NamedTuple

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from blindtune.crypto.fixed_point import SCALE, encode_scores
from blindtune.metrics.catalog import count_effective_records, parse_metric
from blindtune.metrics.predictions import Predictions
from blindtune.privacy.accounting import compute_sensitivity

CLASS_METRICS = ["auc", "balanced_accuracy", "sensitivity@0.9", "sensitivity@0.5"]
CLASS_METRICS += ["specificity@0.9", "specificity@0.3", "auprc"]
MEAN_METRICS = ["accuracy", "log_loss", "log_loss@0.5", "brier", "dice"]
VALUES = st.sampled_from([0.0, 0.5, 1.0, math.nan, math.inf, -math.inf]) | st.floats(-1, 2)
LABELS = st.sampled_from([0, 1, 0, 1, 2, -1, math.nan])


class Counts(NamedTuple):
    validation_records: int
    positive_records: int
    negative_records: int


def compute_contribution(name, values, labels, counts, weight=1.0):
    metric = parse_metric(name)
    score = metric.compute_score(Predictions(np.array(values), np.array(labels)), counts)
    assert math.isfinite(score)
    return int(encode_scores(np.array([score]), *metric.score_range, metric.maximize, weight)[0])


def compute_charged_change(name, counts, weight=1.0):
    return compute_sensitivity(count_effective_records(name, counts), weight, SCALE)


@pytest.mark.parametrize("name", CLASS_METRICS + MEAN_METRICS)
@settings(max_examples=60, deadline=None)
@given(data=st.data(), weight=st.floats(0.01, 1), record_count=st.integers(2, 400))
def test_one_record_stays_within_the_charge(name, data, weight, record_count):
    width = data.draw(st.integers(1, 2 if name in CLASS_METRICS else 4))
    rows, masks = (st.lists(item, min_size=width, max_size=width) for item in (VALUES, LABELS))
    record = st.tuples(rows, masks if name == "dice" else LABELS)
    distinct_records = data.draw(st.lists(record, min_size=2, max_size=5))
    rng = np.random.default_rng(data.draw(st.integers(0, 1000)))
    frequencies = rng.dirichlet(np.full(len(distinct_records), 0.5))
    indices = rng.choice(len(distinct_records), record_count - 1, p=frequencies)
    others = [distinct_records[index] for index in indices]
    positive_count = data.draw(st.integers(1, record_count - 1))
    negative_count = data.draw(st.integers(1, record_count - positive_count))
    counts = Counts(record_count, positive_count, negative_count)

    contributions = [
        compute_contribution(name, *zip(*others, last, strict=True), counts, weight)
        for last in distinct_records
    ]

    assert np.ptp(contributions) <= compute_charged_change(name, counts, weight)


@pytest.mark.parametrize("name", CLASS_METRICS)
@pytest.mark.parametrize("counts", [Counts(60, 6, 40), Counts(60, 30, 30), Counts(60, 45, 15)])
def test_charge_covers_the_extreme_records_at_every_true_class_size(name, counts):
    changes = []
    class_scores = [(0.2, 0.8), (0.8, 0.2), (0.5, 0.5)]
    for positive_count, scores in itertools.product(range(60), class_scores):
        labels = [1] * positive_count + [0] * (59 - positive_count)
        values = [scores[label] for label in labels]
        contributions = [
            compute_contribution(name, [*values, value], [*labels, label], counts)
            for value, label in itertools.product([0.0, 1.0], [0, 1])
        ]
        changes.append(np.ptp(contributions))
    charged_change = compute_charged_change(name, counts)
    assert max(changes) <= charged_change
    assert "@" in name or name == "auprc" or max(changes) > 0.6 * charged_change


def test_one_negative_above_a_perfect_ranking_uses_most_of_the_auprc_charge():
    labels, counts = [1] * 100 + [0] * 300, Counts(400, 100, 300)
    values = np.linspace(1, 0, 399)
    contributions = [compute_contribution("auprc", [*values, x], labels, counts) for x in (-1, 2)]
    assert 0.6 < np.ptp(contributions) / compute_charged_change("auprc", counts) <= 1


@pytest.mark.parametrize("name", ["auprc", "specificity@0.5"])
def test_charge_covers_every_pair_of_small_neighbors(name):
    """Every order of 7 records, with and without ties, gets each possible further record."""
    for labels, step in itertools.product(itertools.product([0, 1], repeat=7), [1, 2]):
        values = [index // step for index in range(7)]
        for positive_count in (3, 5, 7):
            counts = Counts(8, positive_count, 8 - positive_count)
            metric = parse_metric(name)
            scores = [
                metric.compute_score(
                    Predictions(np.r_[values, value], np.r_[labels, label]), counts
                )
                for value, label in itertools.product([-1, 0, 1.5, 2, 3, 6, 7], [0, 1])
            ]
            assert np.ptp(scores) <= metric.bound_change(counts) + 1e-12
