"""Two tuning problems that are harder than the built-in objectives."""

import numpy as np

from blindtune.simulation.objectives.landscapes import SmoothBowl
from blindtune.simulation.objectives.synthetic import CHANCE_ACCURACY, SyntheticObjective


class Crossing(SmoothBowl):
    """Time constants that vary 100-fold, overfitting, a curved late cliff and a diverging hole."""

    def _compute_site_scores(self, sites, params, epochs):
        positions = self._compute_positions(params)
        optimizers, activations = (
            (params[name][:, None] == choices).argmax(axis=1) for name, choices in self._choices
        )
        rate, batch, layers, units, dropout, decay, _, momentum, _, _ = positions.T
        rate = rate - self._center[0]
        slowdowns = np.array([0.7, -0.5, 0, 0.3])[optimizers]
        time_constants = 3.5 * np.exp(-3 * rate + 1.5 * layers + 1.5 * dropout + slowdowns)
        qualities = np.exp(-self._compute_penalties(positions, optimizers, activations))
        qualities *= 1 - np.exp(-((epochs / time_constants) ** 0.8))
        qualities -= 0.12 * np.log1p(epochs / 9) * np.maximum(-dropout - decay, 0)
        offsets = self._site_offsets[:, sites] - CHANCE_ACCURACY
        scores = np.clip(0.1 + 0.75 * qualities[:, None] + offsets, 0, 1)
        instabilities = rate + np.array([0, 0.08, 0.12, -0.1])[optimizers] + 0.04 * np.log(epochs)
        instabilities += 2 * np.maximum(momentum, 0) ** 2 - 0.5 * batch * units
        scores[instabilities[:, None] > self._site_thresholds[:, sites] - 0.12] = np.nan
        hole_offsets = positions[:, [3, 6]] - self._center[[3, 6]] - 0.04
        scores[np.vecdot(hole_offsets, hole_offsets) < 0.01] = np.nan
        return scores


class Needles(SyntheticObjective):
    """Three curved Gaussian peaks with their own best choices. The highest is the narrowest."""

    def _sample_landscape(self, rng):
        self._centers = rng.uniform(-0.35, 0.35, (3, 10))
        self._centers[:, 0] = rng.uniform(-0.3, 0.1, 3)
        scales = np.array([3, 2.5, 2, 2, 1.5, 1, 0.6, 0.4, 0.2, 0.1])
        self._scales = scales[np.r_[0, 1 + rng.permutation(9)]]
        self._optimizers, self._activations = rng.permutation(4)[:3], rng.permutation(3)

    def _compute_penalties(self, positions, optimizers, activations):
        offsets = positions[:, None] - self._centers
        offsets[:, :, 1] += 2 * offsets[:, :, 0] ** 2 + 0.7 * offsets[:, :, 0]
        offsets *= self._scales
        heights = np.exp(-np.vecdot(offsets, offsets) * [1.8, 1.0, 0.5]) * [1.0, 0.9, 0.8]
        heights *= np.where(optimizers[:, None] == self._optimizers, 1.0, 0.8)
        heights *= np.where(activations[:, None] == self._activations, 1.0, 0.95)
        return 1 / (0.1 + 0.9 * heights.max(axis=1)) - 1
