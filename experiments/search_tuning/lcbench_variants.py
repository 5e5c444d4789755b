"""Transformations of the LCBench tuning tasks, which widen the tuning set. The seed draws each."""

from pathlib import Path

import numpy as np

from benchmarks.search.problems.lcbench import (
    ACCURACY_COLUMN,
    InteriorLcbenchObjective,
    LcbenchObjective,
)
from blindtune.schema.arrays import AnyArray, FloatArray
from blindtune.simulation.objectives import Params


class WarpedObjective(InteriorLcbenchObjective):
    """Some ranges are reflected, and all are warped so that fast learning is rare."""

    def __init__(self, directory: Path, task: str, site_count: int, seed: int) -> None:
        rng = np.random.default_rng([seed, 7])
        self._exponents = np.exp(rng.normal(0, 0.4, 7)) * [0.6, 2.2, 1, 1, 1, 1, 0.6]
        self._is_reflected = rng.random(7) < 0.6
        super().__init__(directory, task, site_count, seed)

    def _predict_outputs(self, params: Params, epochs: AnyArray | int) -> FloatArray:
        lower, upper = self._margins * self._is_reflected
        stretched = (self._compute_points(params) - lower) / (1 - lower - upper)
        points = np.clip(1 - np.abs(1 - np.abs(stretched)), 0, 1) ** self._exponents
        columns = self._space.decode_columns(self._space.convert_from_unit(points))
        return LcbenchObjective._predict_outputs(self, columns, epochs)


class PlateauObjective(InteriorLcbenchObjective):
    """65% of the space stays near 15% accuracy at every rung, with a misleading slope there."""

    def __init__(self, directory: Path, task: str, site_count: int, seed: int) -> None:
        rng = np.random.default_rng([seed, 8])
        self._slopes, self._quantiles = rng.normal(size=7), None
        super().__init__(directory, task, site_count, seed)
        sample = self._space.decode_columns(self._space.sample_codes(rng, 3000))
        accuracies = self._predict_outputs(sample, 27)[:, ACCURACY_COLUMN]
        self._quantiles = np.quantile(accuracies, [0.65, 0.999])

    def _predict_outputs(self, params: Params, epochs: AnyArray | int) -> FloatArray:
        outputs = super()._predict_outputs(params, epochs)
        if self._quantiles is not None:
            (low, high), accuracies = self._quantiles, outputs[:, ACCURACY_COLUMN]
            shares = np.tanh(2.5 * np.maximum(accuracies - low, 0) / (high - low))
            slope = np.tanh((self._compute_points(params) - 0.5) @ self._slopes)
            plateau = 12 + 0.04 * accuracies + 4 * slope
            outputs[:, ACCURACY_COLUMN] = (1 - shares) * plateau + 95 * shares
        return outputs


VARIANTS = {"warped": WarpedObjective, "plateau": PlateauObjective}
