"""The model that the built-in objectives share: learning curves, site skew, divergence and cost.

A subclass supplies the *penalty* of a configuration, which is 0 at best. The consortium's mean
accuracy falls from `best_accuracy` towards `CHANCE_ACCURACY` as the penalty grows. Each site
deviates from that mean by an offset, a gain and a preference for other settings. All three
correlate with the site's speed and sum to 0 over the sites.
"""

import abc
from typing import Any, ClassVar

import numpy as np

from blindtune.schema.arrays import AnyArray, FloatArray
from blindtune.simulation.objectives.hospitals import sample_site_costs, sample_site_effects
from blindtune.simulation.objectives.interface import Params

CHANCE_ACCURACY = 0.4
REFERENCE_EPOCHS = 27
PREFERENCE_COUNT = 3

NETWORK_SPACE: dict[str, dict[str, Any]] = {
    "learning_rate": {"type": "float", "low": 1e-5, "high": 1.0, "log": True},
    "batch_size": {"type": "int", "low": 16, "high": 512, "log": True},
    "layer_count": {"type": "int", "low": 1, "high": 8, "log": False},
    "hidden_units": {"type": "int", "low": 32, "high": 1024, "log": True},
    "dropout": {"type": "float", "low": 0.0, "high": 0.8, "log": False},
    "weight_decay": {"type": "float", "low": 1e-7, "high": 0.1, "log": True},
    "augmentation": {"type": "float", "low": 0.0, "high": 1.0, "log": False},
    "momentum": {"type": "float", "low": 0.0, "high": 0.99, "log": False},
    "warmup_fraction": {"type": "float", "low": 0.0, "high": 0.3, "log": False},
    "label_smoothing": {"type": "float", "low": 0.0, "high": 0.3, "log": False},
    "optimizer": {"type": "categorical", "choices": ["sgd", "adam", "rmsprop", "adagrad"]},
    "activation": {"type": "categorical", "choices": ["relu", "gelu", "tanh"]},
}
NUMERIC_COUNT = 10
OPTIMIZER_COUNT = 4
ACTIVATION_COUNT = 3
LEARNING_RATE, BATCH_SIZE, HIDDEN_UNITS, DROPOUT = 0, 1, 3, 4

# Linear forms over the numeric settings in [-0.5, 0.5], in the order of `NETWORK_SPACE`.
# Large, regularized networks with small steps converge late, so learning curves cross.
_LOG_TIME_CONSTANT_WEIGHTS = np.array([-1.2, 0.5, 0.4, 0.3, 0.5, 0.0, 0.5, -0.2, 0.3, 0.0])
INSTABILITY_WEIGHTS = np.array([1.0, -0.2, 0.1, 0.0, 0.0, 0.0, 0.0, 0.2, -0.1, 0.0])


class SyntheticObjective(abc.ABC):
    """Base class of the built-in objectives. A minimized objective reports the error rate.

    Attributes:
        offset_sd: The standard deviation over sites of the additive skew.
        gain_sd: The same for the multiplicative skew of the accuracy above chance.
        preference_sd: The same for the accuracy change along each preference direction.
        divergence_threshold: The instability above which the median site diverges.
        log_cost_weights: The linear form that gives the logarithm of an epoch's relative time.
    """

    search_space = NETWORK_SPACE
    direction = "maximize"
    best_accuracy: ClassVar[float] = 0.85
    offset_sd: ClassVar[float] = 0.03
    gain_sd: ClassVar[float] = 0.0
    preference_sd: ClassVar[float] = 0.02
    divergence_threshold: ClassVar[float] = 0.42
    log_cost_weights = np.array([0.0, -0.5, 0.6, 0.6, 0.0, 0.0, 0.2, 0.0, 0.0, 0.0])

    def __init__(self, site_count: int, seed: int) -> None:
        self._numeric_names = [
            name for name, definition in self.search_space.items() if "low" in definition
        ]
        self._choices = [
            (name, np.array(self.search_space[name]["choices"]))
            for name in ("optimizer", "activation")
        ]
        numeric = [self.search_space[name] for name in self._numeric_names]
        self._is_log = np.array([[definition["log"]] for definition in numeric])
        bounds = np.array([[definition["low"], definition["high"]] for definition in numeric])
        np.log(bounds, out=bounds, where=self._is_log)
        self._midpoints = bounds.mean(axis=1, keepdims=True)
        self._widths = np.diff(bounds, axis=1)

        # The landscape has its own stream, so that it does not depend on `site_count`.
        landscape_rng, site_rng = np.random.default_rng(seed).spawn(2)
        directions = landscape_rng.standard_normal((PREFERENCE_COUNT, NUMERIC_COUNT))
        self._preference_directions = 3 * directions / np.linalg.norm(directions, axis=1)[:, None]
        self._sample_landscape(landscape_rng)

        self.site_costs = sample_site_costs(site_count, site_rng)
        effects = sample_site_effects(site_count, site_rng, 3 + PREFERENCE_COUNT, 0.6)
        self._site_thresholds = self.divergence_threshold + 0.01 * effects[:1]
        self._site_offsets = CHANCE_ACCURACY + self.offset_sd * effects[1:2]
        self._site_gains = 1 + self.gain_sd * effects[2:3]
        self._site_preferences = self.preference_sd * effects[3:]

    @abc.abstractmethod
    def _sample_landscape(self, rng: np.random.Generator) -> None:
        """Draw the parameters of `_compute_penalties`."""

    @abc.abstractmethod
    def _compute_penalties(
        self, positions: FloatArray, optimizers: AnyArray, activations: AnyArray
    ) -> FloatArray:
        """Return penalties >= 0, from numeric settings in [-0.5, 0.5] and choice indices."""

    def compute_scores(self, site_index: int, params: Params, epochs: AnyArray) -> FloatArray:
        return self._compute_site_scores(slice(site_index, site_index + 1), params, epochs)[:, 0]

    def compute_score_matrix(self, params: Params, epochs: AnyArray) -> FloatArray:
        return self._compute_site_scores(slice(None), params, epochs)

    def compute_epoch_costs(self, site_index: int, params: Params) -> FloatArray:
        configuration_costs = np.exp(self._compute_positions(params) @ self.log_cost_weights)
        costs: FloatArray = configuration_costs * self.site_costs[site_index]
        return costs

    def _compute_positions(self, params: Params) -> FloatArray:
        """Scale the numeric settings to [-0.5, 0.5]. An inactive setting is at 0."""
        values = np.array([params[name] for name in self._numeric_names], dtype=np.float64)
        np.log(values, out=values, where=self._is_log)
        values -= self._midpoints
        values /= self._widths
        values[np.isnan(values)] = 0.0
        return values.T

    def _compute_amplitudes(self, sites: slice, positions: FloatArray) -> FloatArray:
        """Return the accuracy above chance at a penalty of 0, by configuration and site."""
        preferences = np.tanh(positions @ self._preference_directions.T)
        amplitudes: FloatArray = preferences @ self._site_preferences[:, sites]
        amplitudes += (self.best_accuracy - CHANCE_ACCURACY) * self._site_gains[:, sites]
        return amplitudes

    def _compute_site_scores(self, sites: slice, params: Params, epochs: AnyArray) -> FloatArray:
        positions = self._compute_positions(params)
        optimizers, activations = (
            (params[name][:, None] == choices).argmax(axis=1) for name, choices in self._choices
        )
        penalties = self._compute_penalties(positions, optimizers, activations)
        time_constants = np.exp(positions @ _LOG_TIME_CONSTANT_WEIGHTS) * 0.8
        progress = (1 + time_constants / REFERENCE_EPOCHS) / (1 + time_constants / epochs)
        qualities = (np.minimum(progress, 1.05) / (1 + penalties))[:, None]
        scores = self._compute_amplitudes(sites, positions)
        scores *= qualities
        scores += self._site_offsets[:, sites]
        np.minimum(scores, 1.0, out=scores)
        np.maximum(scores, 0.0, out=scores)
        # A marginally unstable run survives its first epochs.
        instabilities = positions @ INSTABILITY_WEIGHTS - 0.04 / epochs
        scores[instabilities[:, None] > self._site_thresholds[:, sites]] = np.nan
        return scores if self.direction == "maximize" else 1 - scores
