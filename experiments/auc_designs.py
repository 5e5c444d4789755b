"""Compares ways to release an AUC or a sensitivity: `python experiments/auc_designs.py`.

Twelve sites have 100 to 5,000 records, 10 to 30% of them positive, in three random groups. Each
release costs 1 / 25 of epsilon 3. journal/decisions/clinical-metrics.md has the results.
"""

from collections import defaultdict
from types import SimpleNamespace

import numpy as np

from blindtune.metrics.catalog import count_effective_records, parse_metric
from blindtune.metrics.predictions import Predictions
from blindtune.metrics.weights import plan_site_weights
from blindtune.privacy.accounting import compute_rho_budget

SITE_COUNT, BIN_COUNT, NOISE_FLOOR, CONSORTIUM_COUNT = 12, 16, 0.2, 500
NOISE_PER_SENSITIVITY = (2 * compute_rho_budget(3, 1e-6) / 25) ** -0.5
GROUP_INDICES = np.arange(SITE_COUNT) // 4
METRIC_NAMES = ("auc", "balanced_accuracy", "sensitivity@0.9")
RNG = np.random.default_rng(0)


def draw_site(record_count: int) -> tuple[Predictions, SimpleNamespace]:
    """Each site has its own model, so separation and calibration differ."""
    positive_count = round(RNG.uniform(0.1, 0.3) * record_count)
    labels = (np.arange(record_count) < positive_count).astype(int)
    logits = RNG.normal(RNG.normal(1.7, 0.2) * labels + RNG.normal(-1, 0.5))
    counts = SimpleNamespace(
        validation_records=record_count,
        positive_records=positive_count,
        negative_records=record_count - positive_count,
    )
    return Predictions(1 / (1 + np.exp(-logits)), labels), counts


def compute_histogram_score(name: str, histogram: np.ndarray) -> float:
    rates = np.cumsum(np.c_[[0, 0], histogram[:, ::-1]], axis=1) / histogram.sum(axis=1)[:, None]
    if name == "auc":
        return np.trapezoid(rates[1], rates[0])
    if name == "balanced_accuracy":
        return (1 + rates[1, BIN_COUNT // 2] - rates[0, BIN_COUNT // 2]) / 2
    return np.interp(0.1, np.maximum.accumulate(rates[0]), rates[1])


def compute_errors(name: str) -> dict[str, float]:
    """Return each design's error against the mean of the sites' own scores."""
    sizes = RNG.permutation(np.geomspace(100, 5000, SITE_COUNT).astype(int))
    sites = [draw_site(int(size)) for size in sizes]
    scores = np.array([parse_metric(name).compute_score(*site) for site in sites])
    counts = np.array([count_effective_records(name, site[1]) for site in sites])
    sorted_groups = counts.argsort().argsort() // 4
    releases, max_gain = {}, NOISE_PER_SENSITIVITY / counts.min() / NOISE_FLOOR
    for design, planned in {
        "equal weights": np.ones(SITE_COUNT),
        "group weights, without max_gain": plan_site_weights(counts, GROUP_INDICES),
        "group weights": plan_site_weights(counts, GROUP_INDICES, max_gain),
        "group weights, groups by size": plan_site_weights(counts, sorted_groups, max_gain),
        "site weights": np.minimum(counts / np.median(counts), 1),
    }.items():
        weights = np.array(planned) if len(planned) else np.ones(SITE_COUNT)
        noise = max((weights / counts).max() * NOISE_PER_SENSITIVITY, NOISE_FLOOR)
        releases[design] = RNG.normal(weights @ scores, noise) / weights.sum()
    histogram = sum(
        np.histogram2d(site.labels, site.values, [2, BIN_COUNT], [[0, 1], [0, 1]])[0]
        for site, _ in sites
    )
    # With this noise per bin, a rate of the largest site has a noise of NOISE_FLOOR.
    floor = NOISE_FLOOR * max(site[1].positive_records for site in sites) / (BIN_COUNT / 4) ** 0.5
    for design, noise in (("histograms", 2**0.5 * NOISE_PER_SENSITIVITY), ("with floor", floor)):
        releases[design] = compute_histogram_score(name, RNG.normal(histogram, noise))
    return {design: release - scores.mean() for design, release in releases.items()}


def main() -> None:
    for name in METRIC_NAMES:
        errors = defaultdict(list)
        for _ in range(CONSORTIUM_COUNT):
            for design, error in compute_errors(name).items():
                errors[design].append(error)
        for design, values in errors.items():
            print(f"{name:20}{design:32}bias {np.mean(values):+.3f}  sd {np.std(values):.3f}")


if __name__ == "__main__":
    main()
