"""Random problems whose best score violates a constraint, and conflicts with the latency."""

from typing import NamedTuple

import numpy as np
from scipy.special import expit

from blindtune.schema.arrays import FloatArray
from blindtune.search.goals.pareto import find_front

MAX_LATENCY_MS = 200.0
# The columns of a value: the score, the sensitivity, and 1 less the latency's share of its range.
SCORE, SENSITIVITY, SPEED = range(3)
NOISE_SDS = (0.003, 0.007, 0.015)
SEED_SD = 0.004
_SAMPLE_COUNT = 20_000


class Suite(NamedTuple):
    """The product runs `trial_count` trials, and every method has `max_epochs`."""

    rung_epochs: tuple[int, ...]
    trial_count: int
    max_epochs: int


SUITES = {"one-rung": Suite((9,), 56, 540), "three-rungs": Suite((1, 3, 9), 90, 240)}


class Problem:
    """3 to 8 settings in the unit cube. Higher values are better, and early rungs mislead a little.

    Attributes:
        thresholds: By column, the bound of its constraint, or -inf.
    """

    def __init__(self, seed: int, has_constraints: bool) -> None:
        self.seed, rng = seed, np.random.default_rng([seed, 0])
        while not self._draw_problem(rng, has_constraints):
            pass

    def _draw_problem(self, rng: np.random.Generator, has_constraints: bool) -> bool:
        """Return False if no sampled configuration is feasible."""
        seed, self.noise_sd = self.seed, float(rng.choice(NOISE_SDS))
        self.setting_count = count = int(rng.integers(3, 9))
        self._centers = rng.uniform(0.15, 0.85, (2, count))
        self._early_shifts = rng.normal(0, 0.1, (2, count))
        relevances = rng.lognormal(0, 0.7, (2, 1, count)) / np.sqrt(count)
        self._axes = relevances * (np.eye(count) + rng.normal(0, 0.25, (2, count, count)))
        self._waves = rng.normal(0, 5, (2, count))
        self._cost_slopes = rng.normal(0, 1, count) * (rng.permutation(count) < 3)
        self._cost_slopes *= 4 / np.linalg.norm(self._cost_slopes)
        self._noise_rng = np.random.default_rng([seed, 1])
        self.thresholds = np.full(3, -np.inf)
        values = self.compute_values(rng.random((_SAMPLE_COUNT, count)), 9)
        self.medians = np.median(values, axis=0)
        if has_constraints:
            optimum = self._evolve_values(rng, [SCORE])[0]
            self.thresholds[SPEED] = max(
                optimum[SPEED] + rng.uniform(0.05, 0.15), self.medians[SPEED] - 0.1
            )
            if not self.select_feasible(values).any():
                return False
            if seed % 2:
                sensitivities = values[values[:, SPEED] > self.thresholds[SPEED], SENSITIVITY]
                self.thresholds[SENSITIVITY] = np.quantile(sensitivities, rng.uniform(0.4, 0.8))
            self.typical_score = np.median(values[self.select_feasible(values), SCORE])
        self.best_values = self._evolve_values(rng, [SCORE] if has_constraints else [SCORE, SPEED])
        return True

    def compute_values(self, points: FloatArray, epochs: int) -> FloatArray:
        """Return the true values, with shape (points, 3)."""
        lag = 1 / epochs - 1 / 9
        offsets = points[:, None] - self._centers - lag * self._early_shifts
        distances = (np.einsum("pmj,mij->pmi", offsets, self._axes) ** 2).sum(axis=2)
        ripples = 0.01 * np.sin((offsets * self._waves).sum(axis=2))
        qualities = 0.5 + (0.42 - 0.1 * lag) / (1 + 8 * distances) + ripples
        costs = expit((points - self._centers[0]) @ self._cost_slopes)
        return np.column_stack([qualities, 0.95 - 0.6 * costs])

    def release_values(self, point: FloatArray, epochs: int) -> FloatArray:
        """Return the values of one training, with the seed's variance and the privacy noise."""
        sds = np.hypot(self.noise_sd, [SEED_SD, SEED_SD, 0])
        return self._noise_rng.normal(self.compute_values(point[None], epochs)[0], sds)

    def select_feasible(self, values: FloatArray) -> FloatArray:
        return (values >= self.thresholds).all(axis=1)

    def compute_hypervolume(self, values: FloatArray) -> float:
        """Return the area above the medians of random settings."""
        points = (values - self.medians)[:, [SCORE, SPEED]].clip(0)
        front = points[find_front(points)]
        return float(front[:, 0] @ np.diff(front[:, 1], prepend=0))

    def _evolve_values(self, rng: np.random.Generator, columns: list[int]) -> FloatArray:
        """Return the true values of the feasible optimum, or of the Pareto front."""
        points = rng.random((_SAMPLE_COUNT, self.setting_count))
        for radius in np.geomspace(0.2, 0.002, 40):
            values = self.compute_values(points, 9)
            rows = np.flatnonzero(self.select_feasible(values))
            rows = rows[find_front(values[rows][:, columns])]
            children = rng.normal(rng.choice(points[rows], 2000), radius).clip(0, 1)
            points = np.vstack([points[rows], children])
        return values[rows]


class Answer(NamedTuple):
    """The recommended settings, or those of a Pareto front."""

    points: FloatArray
    epochs: int
    is_confirmed: bool = True
    probability: float = np.nan
