"""Held-out objectives: measure with them, and tune no default on them.

They import only NumPy, so that every release can run them.
"""

from abc import ABC, abstractmethod
from typing import Any, ClassVar

import numpy as np
from numpy.typing import NDArray

FloatArray = NDArray[np.float64]
Params = dict[str, NDArray[Any]]

NUMERIC_SETTINGS: dict[str, dict[str, Any]] = {
    "learning_rate": {"type": "float", "low": 1e-5, "high": 0.3, "log": True},
    "batch_size": {"type": "int", "low": 8, "high": 512, "log": True},
    "channel_count": {"type": "int", "low": 16, "high": 384, "log": True},
    "block_count": {"type": "int", "low": 2, "high": 18, "log": False},
    "weight_decay": {"type": "float", "low": 1e-7, "high": 0.1, "log": True},
    "dropout": {"type": "float", "low": 0.0, "high": 0.7, "log": False},
    "augmentation": {"type": "float", "low": 0.0, "high": 1.0, "log": False},
    "warmup_fraction": {"type": "float", "low": 0.0, "high": 0.3, "log": False},
    "focal_gamma": {"type": "float", "low": 0.0, "high": 5.0, "log": False},
    "gradient_clip": {"type": "float", "low": 0.05, "high": 20.0, "log": True},
}
CATEGORICAL_SETTINGS: dict[str, dict[str, Any]] = {
    "backbone": {"type": "categorical", "choices": ["resnet", "unet", "convnext", "transformer"]},
    "normalization": {"type": "categorical", "choices": ["batch", "group", "layer"]},
}
DIMENSION_COUNT = len(NUMERIC_SETTINGS)
CHANCE_SCORE = 0.3


def convert_to_unit(params: Params) -> FloatArray:
    """Return the numeric settings in [0, 1], with shape (trials, settings)."""
    columns = []
    for name, setting in NUMERIC_SETTINGS.items():
        values, low, high = np.asarray(params[name], float), setting["low"], setting["high"]
        if setting["log"]:
            columns.append(np.log(values / low) / np.log(high / low))
        else:
            columns.append((values - low) / (high - low))
    return np.array(columns).T


def get_choice_indices(params: Params, name: str) -> NDArray[np.intp]:
    choices = CATEGORICAL_SETTINGS[name]["choices"]
    return np.array([choices.index(choice) for choice in params[name].tolist()], np.intp)


class HeldOutObjective(ABC):
    """Learning curves, site skew, divergence and costs around a subclass's landscape."""

    search_space: ClassVar = NUMERIC_SETTINGS | CATEGORICAL_SETTINGS
    direction = "maximize"

    def __init__(self, site_count: int, seed: int) -> None:
        rng = np.random.default_rng([seed, *type(self).__name__.encode()])
        self._centers = rng.uniform(0.15, 0.85, (4, DIMENSION_COUNT))
        self._centers[:, 0] = rng.uniform(0.3, 0.6, 4)  # Below the learning rates that diverge.
        rotation = np.linalg.qr(
            np.eye(DIMENSION_COUNT) + 0.3 * rng.standard_normal((DIMENSION_COUNT, DIMENSION_COUNT))
        )[0]
        self._axes = rotation * rng.permutation(np.geomspace(0.3, 2.0, DIMENSION_COUNT))
        self._backbone_factors = rng.permutation([1.0, 0.95, 0.92, 0.85])
        self._normalization_factors = rng.permutation([1.0, 0.98, 0.92])
        slowness = rng.standard_normal(site_count)
        self._site_costs = np.exp(0.3 * slowness) * np.where(slowness > 1.8, 1.5, 1.0)
        # Slow sites score lower, and prefer other settings.
        self._site_offsets = 0.03 * rng.standard_normal(site_count) - 0.015 * slowness
        self._site_shifts = 0.04 * rng.standard_normal((site_count, DIMENSION_COUNT))
        self._site_shifts += 0.025 * np.outer(slowness, rng.standard_normal(DIMENSION_COUNT))
        self._stability_limits = rng.normal(0.82, 0.04, site_count)

    @abstractmethod
    def compute_quality(self, points: FloatArray, backbones: NDArray[np.intp]) -> FloatArray:
        """Return the converged quality in [0, 1] of `points` in the unit cube."""

    def compute_scores(self, site_index: int, params: Params, epochs: NDArray[Any]) -> FloatArray:
        points, backbones = convert_to_unit(params), get_choice_indices(params, "backbone")
        rate, batch, channels, blocks, decay, dropout, _, warmup, _, _ = points.T
        quality = self.compute_quality(points - self._site_shifts[site_index], backbones)
        quality *= self._backbone_factors[backbones]
        quality *= self._normalization_factors[get_choice_indices(params, "normalization")]
        # Small models with high learning rates lead at first, so learning curves cross.
        half_time = 0.8 * np.exp(0.5 * (channels + blocks - 1) - 1.2 * (rate - 0.5))
        overfitting = 0.03 * channels * (1 - decay) * (1 - dropout) * np.log1p(epochs / 9)
        scores = CHANCE_SCORE + 0.6 * quality * epochs / (epochs + half_time) - overfitting
        training_noise = 0.02 * np.sin(9973 * points.sum(axis=1) * (site_index + 1) + epochs)
        scores = np.clip(scores + self._site_offsets[site_index] + training_noise, 0, 1)
        instability = rate - 0.15 * (batch - 0.5) - 0.1 * (warmup - 0.5)
        scores[instability > self._stability_limits[site_index]] = np.nan
        return scores if self.direction == "maximize" else 1 - scores

    def compute_epoch_costs(self, site_index: int, params: Params) -> FloatArray:
        model_size = params["channel_count"] / 78 * params["block_count"] / 9
        return self._site_costs[site_index] * model_size**0.3 * (64 / params["batch_size"]) ** 0.12


class BackboneBasins(HeldOutObjective):
    """Each backbone has its own optimum."""

    def compute_quality(self, points: FloatArray, backbones: NDArray[np.intp]) -> FloatArray:
        offsets = (points - self._centers[backbones]) @ self._axes
        return 1 / (1 + 0.7 * np.square(offsets).sum(axis=1))


class CurvedValley(HeldOutObjective):
    """An error rate with a parabolic valley in each of three pairs of rotated axes."""

    direction = "minimize"

    def compute_quality(self, points: FloatArray, backbones: NDArray[np.intp]) -> FloatArray:
        offsets = (points - self._centers[0]) @ self._axes
        offsets[:, :3] += 2 * np.square(offsets[:, 3:6])
        return np.exp(-0.7 * np.square(offsets).sum(axis=1))


class ThreePeaks(HeldOutObjective):
    """Three basins in the numeric settings, of which the best is the narrowest."""

    def compute_quality(self, points: FloatArray, backbones: NDArray[np.intp]) -> FloatArray:
        offsets = (points[:, None] - self._centers[:3]) @ self._axes
        squared_distances = np.square(offsets).sum(axis=2) * [0.8, 0.7, 0.55]
        return ([1.0, 0.92, 0.86] / (1 + squared_distances)).max(axis=1)


class RippledBottleneck(HeldOutObjective):
    """The worst axis limits the quality, overshooting costs more, and ripples add local optima."""

    def compute_quality(self, points: FloatArray, backbones: NDArray[np.intp]) -> FloatArray:
        offsets = (points - self._centers[0]) @ self._axes
        losses = np.square(offsets) * np.where(offsets > 0, 1.6, 0.6)
        ripples = 0.03 * np.square(np.sin(9 * offsets)).mean(axis=1)
        return np.exp(-0.8 * losses.max(axis=1) - 0.2 * losses.sum(axis=1) - ripples)
