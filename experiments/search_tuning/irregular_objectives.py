"""Tuning problems that are not quadratic near their optimum. Each has one kind of irregularity."""

import numpy as np

from blindtune.simulation.objectives.landscapes import SmoothBowl


class CurvedValley(SmoothBowl):
    """Three pairs of settings form parabolic valleys."""

    def _compute_penalties(self, positions, optimizers, activations):
        offsets = positions - self._center
        along, across = offsets[:, [1, 3, 5]], offsets[:, [0, 2, 4]]
        valleys = 5 * (across - 0.6 * along + 1.5 * along**2) ** 2 + 0.5 * along**2
        others = 0.4 * (offsets[:, 6:] ** 2).sum(axis=1)
        return valleys.sum(axis=1) + others + self._choice_penalties[optimizers, activations]


class Cusps(SmoothBowl):
    """Each setting has a cusp with unequal slopes, and a penalty that saturates."""

    def _sample_landscape(self, rng):
        super()._sample_landscape(rng)
        self._weights = rng.permutation(np.geomspace(0.35, 0.02, 10))
        self._slopes = rng.permuted(np.tile([[2.0], [6.0]], 10), axis=0)

    def _compute_penalties(self, positions, optimizers, activations):
        offsets = positions - self._center
        distances = np.abs(offsets) * np.where(offsets > 0, *self._slopes)
        return np.tanh(distances) @ self._weights + self._choice_penalties[optimizers, activations]


class Terraces(SmoothBowl):
    """A staircase over a cone, with a fifth of the cone's slope on each step."""

    def _compute_penalties(self, positions, optimizers, activations):
        radii = 0.55 * np.linalg.norm((positions - self._center) @ self._transform, axis=1)
        steps = 0.8 * 0.05 * np.floor(radii / 0.05) + 0.2 * radii
        return steps + self._choice_penalties[optimizers, activations]


class ChoiceShifts(SmoothBowl):
    """Each pair of choices has its own depth and its own best numeric settings."""

    def _sample_landscape(self, rng):
        super()._sample_landscape(rng)
        self._shifts = rng.normal(0, 0.11, (4, 1, 10)) + rng.normal(0, 0.07, (4, 3, 10))
        self._choice_penalties = rng.permutation(0.3 * np.linspace(0, 1, 12) ** 0.8).reshape(4, 3)

    def _compute_penalties(self, positions, optimizers, activations):
        shifted = positions - self._shifts[optimizers, activations]
        return super()._compute_penalties(shifted, optimizers, activations)


class MovingOptimum(SmoothBowl):
    """The best settings move with the logarithm of the epochs."""

    def _sample_landscape(self, rng):
        super()._sample_landscape(rng)
        self._drift = rng.normal(0, 0.15, 10)

    def _compute_site_scores(self, sites, params, epochs):
        self._shifts = np.outer(1 - (np.log(epochs) / np.log(27)) ** 2, self._drift)
        return super()._compute_site_scores(sites, params, epochs)

    def _compute_penalties(self, positions, optimizers, activations):
        offsets = 3 * (positions - self._center - self._shifts) @ self._transform
        walls = 0.25 * (np.expm1(offsets) - offsets).sum(axis=1)
        return walls + self._choice_penalties[optimizers, activations]


class NarrowWell(SmoothBowl):
    """A wide bowl with a narrow well in four settings, away from the bowl's center."""

    def _sample_landscape(self, rng):
        super()._sample_landscape(rng)
        self._settings = 1 + rng.permutation(9)[:4]
        self._well = self._center[self._settings] + rng.choice([-0.09, 0.09], 4)

    def _compute_penalties(self, positions, optimizers, activations):
        distances = ((positions[:, self._settings] - self._well) ** 2).sum(axis=1)
        bowl = super()._compute_penalties(positions, optimizers, activations)
        return 0.7 * bowl - 0.14 * np.expm1(-distances / (2 * 0.08**2))


class Ripples(SmoothBowl):
    """A bowl with a lattice of local optima in four settings."""

    def _compute_penalties(self, positions, optimizers, activations):
        offsets = (positions - self._center)[:, [0, 4, 5, 7]]
        bowl = super()._compute_penalties(positions, optimizers, activations)
        return 0.7 * bowl + 0.06 * (np.sin(np.pi * offsets / 0.22) ** 2).sum(axis=1)
