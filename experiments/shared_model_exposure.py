"""What a model's supplier learns about one site's AUC, under each rule for charging exposure.

Run: python experiments/shared_model_exposure.py. See journal/decisions/shared-models.md.
The sites are synthetic. The metric, the sigmas and the noise sampler are the product's.
"""

import math

import numpy as np

from blindtune.crypto.fixed_point import SCALE
from blindtune.metrics.catalog import parse_metric
from blindtune.metrics.predictions import Predictions
from blindtune.privacy.exposure import DEFAULT_EXPOSURE_BUDGET, REFERENCE_NOISE
from blindtune.privacy.noise import compute_site_sigmas, sample_discrete_gaussian
from blindtune.privacy.planner import SiteBudget

COUNTS = SiteBudget(1.0, 2000, REFERENCE_NOISE, 300, 1200)
REPEAT_COUNT, VALUE_COUNT = 1000, 20
RANDOM = np.random.default_rng(7)


def create_site(is_target):
    """Feature 0 predicts the label. Feature 1 is a scanner's signature: 1 at the target."""
    labels = RANDOM.random(COUNTS.validation_records) < 0.25
    signal = RANDOM.normal(labels * RANDOM.uniform(0.8, 1.6), 1)
    return np.column_stack([signal, RANDOM.normal(is_target, 0.02, len(labels))]), labels


def compute_auc(values, labels):
    return parse_metric("auc").compute_score(Predictions(values, labels), COUNTS)


def sample_mean_noise(site_count, total_noise, value_count):
    """Return `REPEAT_COUNT` means of `value_count` totals' noise, when all colluders disclose."""
    honest_count = site_count - max(site_count // 10, 1)
    (sigma,) = compute_site_sigmas(np.array([total_noise]), np.array([honest_count]), SCALE)
    sigmas = np.full(REPEAT_COUNT * value_count * honest_count, sigma)
    samples = sample_discrete_gaussian(sigmas, RANDOM.bytes)
    return samples.reshape(REPEAT_COUNT, -1).sum(axis=1) / value_count / SCALE


def measure_errors(site_count):
    sites = [create_site(index == 0) for index in range(site_count)]
    true_scores = np.array([compute_auc(features[:, 0], labels) for features, labels in sites])
    # One ReLU unit, which is active only at the target.
    gated = [compute_auc(np.maximum(x @ [1, 100] - 70, 0), labels) for x, labels in sites]
    inverted = [
        compute_auc(np.where(x[:, 1] > 0.5, 1, -1) * x[:, 0], labels) for x, labels in sites
    ]
    offsets = {
        "gated": (sum(gated) - 0.5 * (site_count - 1) - gated[0], 1),
        "inverted": ((sum(inverted) + true_scores.sum() - site_count + 1) / 2 - true_scores[0], 2),
    }
    for factor in (0, 0.5, 1, 2):
        noise = max(math.sqrt(factor * VALUE_COUNT / DEFAULT_EXPOSURE_BUDGET), REFERENCE_NOISE)
        cells = []
        for name, (bias, gain) in offsets.items():
            errors = bias + sample_mean_noise(site_count, noise, VALUE_COUNT) / gain
            cells.append(f"{name} {np.sqrt(np.mean(errors**2)):.3f}")
        print(f"{site_count} sites, factor {factor}: {', '.join(cells)}")
    print(f"  AUC of the gated model: {gated[0]:.3f} at the target, {set(gated[1:])} elsewhere")


def print_noise_table():
    for value_count, fraction in ((2, 0.5), (2, 0.05), (30, 0.5), (300, 0.5)):
        noise = math.sqrt(2 * value_count / (fraction * DEFAULT_EXPOSURE_BUDGET))
        cells = [noise / math.sqrt(n * (n - max(n // 10, 1))) for n in (12, 60, 240)]
        print(value_count, fraction, f"{noise:.3g}", *(f"{cell:.2g}" for cell in cells))


if __name__ == "__main__":
    print_noise_table()
    for count in (12, 60, 240):
        measure_errors(count)
