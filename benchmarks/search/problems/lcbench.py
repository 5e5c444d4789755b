"""Real learning curves: the YAHPO Gym surrogate of LCBench, with simulated site skew.

The surrogate (Pfisterer et al., 2022, on data by Zimmer et al., 2021) gives the consortium's mean
accuracy and the training time. Each site scales the error rate by its own factor, which depends
on the settings and correlates with the site's speed.

Most of LCBench's optimal settings lie on a bound. `InteriorLcbenchObjective` moves them inside.
"""

import json
from pathlib import Path
from typing import Any, ClassVar

import numpy as np
import onnxruntime

from blindtune.schema.arrays import AnyArray, FloatArray
from blindtune.schema.space import SearchSpace
from blindtune.simulation.objectives import Params
from blindtune.simulation.objectives.hospitals import sample_site_costs, sample_site_effects

TIME_COLUMN = 0
ACCURACY_COLUMN = 1
COST_RANGE = (0.3, 3.0)
MARGIN_RANGE = (0.15, 0.3)
# The surrogate's epoch 1 is the network before any training.
EPOCH_OFFSET = 1


class LcbenchObjective:
    """One task. `directory` holds the surrogate's `model.onnx` and `encoding.json`."""

    direction = "maximize"
    # In the order of the surrogate's inputs.
    search_space: ClassVar[dict[str, dict[str, Any]]] = {
        "batch_size": {"type": "int", "low": 16, "high": 512, "log": True},
        "learning_rate": {"type": "float", "low": 1e-4, "high": 0.1, "log": True},
        "momentum": {"type": "float", "low": 0.1, "high": 0.99},
        "weight_decay": {"type": "float", "low": 1e-5, "high": 0.1},
        "num_layers": {"type": "int", "low": 1, "high": 5},
        "max_units": {"type": "int", "low": 64, "high": 1024, "log": True},
        "max_dropout": {"type": "float", "low": 0.0, "high": 1.0},
    }

    def __init__(self, directory: Path, task: str, site_count: int, seed: int) -> None:
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = options.inter_op_num_threads = 1
        options.log_severity_level = 3
        self._session = onnxruntime.InferenceSession(directory / "model.onnx", options)
        encoding = json.loads((directory / "encoding.json").read_text())
        self._task_index = encoding["OpenML_task_id"][task]
        self._space = SearchSpace(self.search_space)
        rng = np.random.default_rng(seed)
        self.site_costs = sample_site_costs(site_count, rng)
        effects = sample_site_effects(site_count, rng, 1 + len(self.search_space), 0.6)
        self._error_factors = 1 + 0.08 * effects[:1]
        self._error_slopes = 0.03 * effects[1:]
        sample = self._space.decode_columns(self._space.sample_codes(rng, 1000))
        self._median_time = np.median(self._predict_outputs(sample, 27)[:, TIME_COLUMN])

    def compute_score_matrix(self, params: Params, epochs: AnyArray) -> FloatArray:
        accuracies = np.clip(self._predict_outputs(params, epochs)[:, ACCURACY_COLUMN] / 100, 0, 1)
        factors = self._error_factors + (self._compute_points(params) - 0.5) @ self._error_slopes
        return np.clip(1 - (1 - accuracies[:, None]) * factors, 0.0, 1.0)

    def compute_scores(self, site_index: int, params: Params, epochs: AnyArray) -> FloatArray:
        return self.compute_score_matrix(params, epochs)[:, site_index]

    def compute_epoch_costs(self, site_index: int, params: Params) -> FloatArray:
        costs = self._predict_outputs(params, 27)[:, TIME_COLUMN] / self._median_time
        return np.clip(costs, *COST_RANGE) * self.site_costs[site_index]

    def _compute_points(self, params: Params) -> FloatArray:
        return self._space.convert_to_unit(np.column_stack([params[n] for n in self.search_space]))

    def _predict_outputs(self, params: Params, epochs: AnyArray | int) -> FloatArray:
        settings = (params[name] for name in self.search_space)
        columns = np.broadcast_arrays(np.add(epochs, EPOCH_OFFSET), *settings)
        inputs = {
            "x_cat": np.full((len(columns[0]), 1), self._task_index, dtype=np.int32),
            "x_cont": np.column_stack(columns).astype(np.float32),
        }
        return self._session.run(None, inputs)[0].astype(np.float64)


class InteriorLcbenchObjective(LcbenchObjective):
    """The same task with each range reflected at both ends, so that its bounds lie inside.

    The seed draws where they lie.
    """

    def __init__(self, directory: Path, task: str, site_count: int, seed: int) -> None:
        rng = np.random.default_rng([seed, 1])
        self._margins = rng.uniform(*MARGIN_RANGE, size=(2, len(self.search_space)))
        super().__init__(directory, task, site_count, seed)

    def _predict_outputs(self, params: Params, epochs: AnyArray | int) -> FloatArray:
        lower_margins, upper_margins = self._margins
        stretched = (self._compute_points(params) - lower_margins) / (
            1 - lower_margins - upper_margins
        )
        codes = self._space.convert_from_unit(1 - np.abs(1 - np.abs(stretched)))
        return super()._predict_outputs(self._space.decode_columns(codes), epochs)
