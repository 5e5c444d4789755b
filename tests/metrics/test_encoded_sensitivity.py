"""Seeded property tests: for any terms that a site accepts, its charge covers any record's effect.

The site's own code accepts the terms, scores the records, encodes the score and sets the charge.
"""

import math

import numpy as np
import pytest

from blindtune.crypto.fixed_point import SCALE, encode_scores
from blindtune.metrics.catalog import parse_metric
from blindtune.metrics.predictions import Predictions
from blindtune.privacy.effective_size import MIN_SPLIT_WEIGHT
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol.costs import SURCHARGE_INDEX, compute_evaluation_costs
from blindtune.protocol.roster import build_roster
from blindtune.schema.errors import InputError
from blindtune.site.core.budgets import SiteBudgets
from blindtune.site.core.effects import SiteRules
from blindtune.site.ledger.state import LedgerState
from tests.site.builders import create_terms

ROSTER = build_roster("test", list("abcd"), [bytes([index]) * 32 for index in range(4)])
CASE_COUNT = 300
VALUES = [0, 1, 0, 1, 0.5, 0.3, 5e-324, 1 - 2**-53, 1.01, -0.01, 7, -1e308, 1e308]
VALUES += [math.nan, math.inf, -math.inf]
LABELS = [0, 1] * 6 + [2, -1, 255, 0.5, math.nan]
RECORD_SHAPES = {
    **dict.fromkeys(["auc", "balanced_accuracy", "sensitivity"], ((), (1,), (2,))),
    **dict.fromkeys(["specificity", "auprc"], ((), (1,), (2,))),
    **dict.fromkeys(["accuracy", "log_loss", "brier"], ((), (2,), (3,))),
    "dice": ((1,), (2, 2), (1, 2, 2)),
}


def draw_magnitude(rng, high):
    """Return a value below `high`. A third of them are subnormal, and a third are near `high`."""
    top = math.log10(high)
    return float(10 ** rng.uniform(*rng.choice([(-323, -318), (-20, top), (top - 3, top)])))


def draw_metric_name(rng, kind):
    if kind == "log_loss":
        return f"log_loss@{draw_magnitude(rng, 1000)!r}"
    if kind in ("sensitivity", "specificity"):
        width = draw_magnitude(rng, 1)
        return f"{kind}@{1 - width if width > 1e-16 and rng.random() < 0.5 else width!r}"
    return kind


def draw_weight(rng, record_count):
    """Half of the weights put a record's effect just below an integer, where no slack remains."""
    weight = rng.choice([1, rng.uniform(0.11, 1)])
    if rng.random() < 0.5:
        weight = math.floor(weight * SCALE / record_count) * record_count / SCALE * (1 - 2e-12)
    return float(weight)


def is_accepted(terms, budget):
    try:
        SiteBudgets(ROSTER, 0, SiteRules(budget, 0, None), LedgerState(), None).check_study(terms)
    except InputError:
        return False
    return True


def compute_required_rho(scores, score_range, weight, total_noise):
    encoded = encode_scores(np.array(scores), *score_range, True, weight)
    return (np.ptp(encoded, axis=0).max() / (total_noise * SCALE)) ** 2 / 2


@pytest.mark.parametrize("is_reported", [False, True])
@pytest.mark.parametrize("kind", RECORD_SHAPES)
def test_charge_covers_any_record_of_any_accepted_metric(kind, is_reported):
    rng, ratios = np.random.default_rng(int(is_reported)), {}
    for _ in range(CASE_COUNT):
        name, record_count = draw_metric_name(rng, kind), int(2 ** rng.uniform(1, 6))
        metric, weight = parse_metric(name), draw_weight(rng, record_count)
        positive_count = int(rng.integers(1, record_count))
        negative_count = int(rng.integers(1, record_count - positive_count + 1))
        budget = SiteBudget(1, record_count, 0, positive_count, negative_count)
        terms = create_terms(metric=name, score_range=metric.score_range, maximize=metric.maximize)
        cost_index, noise = 0, terms.total_noise[0]
        if is_reported:
            terms = create_terms(
                metric="brier", maximize=False, reported_metrics=(name,), reported_noise=(noise,)
            )
            cost_index = SURCHARGE_INDEX
        if not is_accepted(terms, budget):
            continue
        shape = (6, *RECORD_SHAPES[kind][rng.integers(3)])
        choice_count = 2 if rng.random() < 0.5 else None
        values = rng.choice(VALUES[:choice_count], shape)
        labels = rng.choice(LABELS[:choice_count], shape if kind == "dice" else 6)
        indices = rng.choice(6, record_count, p=rng.dirichlet(np.full(6, 0.5)))
        scores = []
        for replacement in range(6):
            indices[0] = replacement
            scores.append(
                metric.compute_score(Predictions(values[indices], labels[indices]), budget)
            )
        split_weight = rng.choice([1, 1, MIN_SPLIT_WEIGHT, rng.uniform(MIN_SPLIT_WEIGHT, 1)])
        required = compute_required_rho(scores, metric.score_range, weight * split_weight, noise)
        charged = compute_evaluation_costs(terms, budget, weight)[cost_index]
        ratios[name, budget, weight, len(ratios)] = required / charged
    assert len(ratios) > CASE_COUNT / 3
    assert 0.5 < max(ratios.values()) <= 1, max(ratios, key=ratios.get)


def test_charge_covers_any_record_of_a_mean_in_any_accepted_range():
    rng, ratios = np.random.default_rng(0), {}
    for _ in range(3 * CASE_COUNT):
        low = float(rng.choice([0, 1, -1]) * draw_magnitude(rng, 1e11))
        high = low + (abs(low) * 10 ** rng.uniform(-15, 0) or draw_magnitude(rng, 1e11))
        budget = SiteBudget(1, int(2 ** rng.uniform(1, 13)), 0)
        terms = create_terms(score_range=(low, high))
        if is_accepted(terms, budget):
            weight = draw_weight(rng, budget.validation_records)
            means = np.linspace(low, high, budget.validation_records + 1)
            required = compute_required_rho(
                [means[:-1], means[1:]], (low, high), weight, terms.total_noise[0]
            )
            ratios[low, high, weight] = (
                required / compute_evaluation_costs(terms, budget, weight)[0]
            )
    assert len(ratios) > CASE_COUNT / 3
    assert 0.5 < max(ratios.values()) <= 1, max(ratios, key=ratios.get)


@pytest.mark.parametrize("record_count", [10**4, 10**6, 10**7])
def test_charge_covers_two_scores_that_round_in_opposite_directions(record_count):
    """The exact means differ by 1 / `record_count`, and each is computed with an error of 1 ulp."""
    step_count, terms = SCALE // record_count, create_terms()
    weight = step_count * record_count / SCALE * (1 - 2e-12)
    means = (np.arange(1000) + SCALE // 2 + 0.5) / (weight * SCALE)
    scores = [np.nextafter(means, 0), np.nextafter(means + 1 / record_count, 1)]
    charged = compute_evaluation_costs(terms, SiteBudget(1, record_count, 0), weight)[0]
    assert compute_required_rho(scores, (0, 1), weight, terms.total_noise[0]) <= charged
