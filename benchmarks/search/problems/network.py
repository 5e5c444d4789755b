"""A multilayer perceptron with 12 settings, trained in NumPy in a few milliseconds an epoch."""

import itertools
import math
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

import numpy as np

from blindtune.schema.arrays import AnyArray, IntArray

SCHEDULE_EPOCHS = 27
SQUARE_DECAY = 0.99
# Training has diverged once a logit overflows half precision, as under mixed-precision training.
MAX_LOGIT = float(np.finfo(np.float16).max)

SEARCH_SPACE: dict[str, dict[str, Any]] = {
    "learning_rate": {"type": "float", "low": 1e-5, "high": 10.0, "log": True},
    "batch_size": {"type": "int", "low": 16, "high": 512, "log": True},
    "layer_count": {"type": "int", "low": 1, "high": 4},
    "hidden_units": {"type": "int", "low": 8, "high": 128, "log": True},
    "dropout": {"type": "float", "low": 0.005, "high": 0.7, "log": True},
    "weight_decay": {"type": "float", "low": 1e-7, "high": 0.1, "log": True},
    "input_noise": {"type": "float", "low": 0.005, "high": 2.0, "log": True},
    "momentum": {"type": "float", "low": 0.0, "high": 0.99},
    "initial_scale": {"type": "float", "low": 0.05, "high": 5.0, "log": True},
    "schedule": {"type": "categorical", "choices": ["constant", "cosine", "exponential"]},
    "optimizer": {"type": "categorical", "choices": ["sgd", "adam", "adagrad"]},
    "activation": {"type": "categorical", "choices": ["relu", "tanh", "elu"]},
}


class Activation(NamedTuple):
    """A function, and its derivative in terms of the function's output."""

    compute_outputs: Callable[[AnyArray], AnyArray]
    compute_slopes: Callable[[AnyArray], AnyArray]


ACTIVATIONS = {
    "relu": Activation(lambda x: np.maximum(x, 0), lambda y: y > 0),
    "tanh": Activation(np.tanh, lambda y: 1 - y * y),
    "elu": Activation(
        lambda x: np.maximum(x, np.exp(np.minimum(x, 0)) - 1), lambda y: np.minimum(y, 0) + 1
    ),
}
# Each maps the completed fraction of `SCHEDULE_EPOCHS` to a factor of the learning rate.
SCHEDULES: dict[str, Callable[[float], float]] = {
    "constant": lambda progress: 1.0,
    "cosine": lambda progress: 0.5 + 0.5 * math.cos(math.pi * progress),
    "exponential": lambda progress: 0.01**progress,
}


class Records(NamedTuple):
    """Standardized float32 features of shape (records, features), and class indices."""

    features: AnyArray
    labels: IntArray

    def select_rows(self, rows: IntArray) -> "Records":
        return Records(self.features[rows], self.labels[rows])


class Network:
    """One resumable training. Its result depends only on `params`, `records` and the epoch count.

    Attributes:
        epoch_count: The number of epochs trained so far.
    """

    def __init__(self, params: Mapping[str, Any], records: Records, class_count: int) -> None:
        self.epoch_count = 0
        self._params = params
        self._features = records.features
        self._targets = np.eye(class_count, dtype=np.float32)[records.labels]
        self._activation = ACTIVATIONS[params["activation"]]
        self._rng = np.random.Generator(np.random.SFC64(0))
        self._step_count = 0
        hidden_widths = [params["hidden_units"]] * params["layer_count"]
        self._shapes = list(
            itertools.pairwise([records.features.shape[1], *hidden_widths, class_count])
        )
        size = sum((rows + 1) * columns for rows, columns in self._shapes)
        self._values, self._gradient, self._velocity, self._squares = np.zeros(
            (4, size), dtype=np.float32
        )
        self._layers = self._split_layers(self._values)
        self._layer_gradients = self._split_layers(self._gradient)
        for weights, _ in self._layers:
            scale = params["initial_scale"] / math.sqrt(len(weights))
            weights[:] = self._rng.normal(0.0, scale, weights.shape)

    @np.errstate(all="ignore")
    def train_until(self, epoch_count: int) -> None:
        while self.epoch_count < epoch_count:
            if np.isfinite(self._values).all():
                self._train_epoch()
            self.epoch_count += 1

    @np.errstate(all="ignore")
    def predict_labels(self, features: AnyArray) -> IntArray | None:
        """Return the most probable class of each row, or None if the training has diverged."""
        for weights, biases in self._layers[:-1]:
            features = self._activation.compute_outputs(features @ weights + biases)
        weights, biases = self._layers[-1]
        logits = features @ weights + biases
        return logits.argmax(axis=1) if np.abs(logits).max() < MAX_LOGIT else None

    def _split_layers(self, vector: AnyArray) -> list[tuple[AnyArray, AnyArray]]:
        """Return views of `vector` as each layer's weights and biases."""
        layers, start = [], 0
        for rows, columns in self._shapes:
            block = vector[start : start + (rows + 1) * columns].reshape(rows + 1, columns)
            layers.append((block[:-1], block[-1]))
            start += block.size
        return layers

    def _train_epoch(self) -> None:
        params = self._params
        order = self._rng.permutation(len(self._features))
        noise = self._rng.random(self._features.shape, dtype=np.float32) - 0.5
        features = self._features[order] + math.sqrt(12) * params["input_noise"] * noise
        targets = self._targets[order]
        mask_shape = (params["layer_count"], len(order), params["hidden_units"])
        is_kept = self._rng.random(mask_shape, dtype=np.float32) >= params["dropout"]
        masks = is_kept * np.float32(1 / (1 - params["dropout"]))
        progress = min(self.epoch_count / SCHEDULE_EPOCHS, 1.0)
        learning_rate = params["learning_rate"] * SCHEDULES[params["schedule"]](progress)
        for start in range(0, len(order), params["batch_size"]):
            batch = slice(start, start + params["batch_size"])
            self._compute_gradient(features[batch], targets[batch], masks[:, batch])
            self._apply_gradient(learning_rate)
        # Subnormal numbers slow the arithmetic down by two orders of magnitude.
        for vector in (self._values, self._velocity):
            vector[np.abs(vector) < 1e-12] = 0.0

    def _compute_gradient(self, features: AnyArray, targets: AnyArray, masks: AnyArray) -> None:
        inputs, slopes = [features], []
        for (weights, biases), mask in zip(self._layers[:-1], masks, strict=True):
            outputs = self._activation.compute_outputs(inputs[-1] @ weights + biases)
            slopes.append(self._activation.compute_slopes(outputs) * mask)
            inputs.append(outputs * mask)
        weights, biases = self._layers[-1]
        logits = inputs[-1] @ weights + biases
        odds = np.exp(logits - logits.max(axis=1, keepdims=True))
        errors = (odds / odds.sum(axis=1, keepdims=True) - targets) / len(targets)
        for index in reversed(range(len(self._layers))):
            weight_gradient, bias_gradient = self._layer_gradients[index]
            np.dot(inputs[index].T, errors, out=weight_gradient)
            errors.sum(axis=0, out=bias_gradient)
            if index:
                errors = errors @ self._layers[index][0].T * slopes[index - 1]
        self._gradient += self._params["weight_decay"] * self._values

    def _apply_gradient(self, learning_rate: float) -> None:
        momentum, optimizer = self._params["momentum"], self._params["optimizer"]
        self._step_count += 1
        self._velocity *= momentum
        self._velocity += self._gradient
        if optimizer == "sgd":
            self._values -= learning_rate * self._velocity
            return
        learning_rate *= (1 - momentum) / (1 - momentum**self._step_count)
        if optimizer == "adam":
            self._squares *= SQUARE_DECAY
            learning_rate *= math.sqrt((1 - SQUARE_DECAY**self._step_count) / (1 - SQUARE_DECAY))
        self._squares += self._gradient * self._gradient
        self._values -= learning_rate * self._velocity / (np.sqrt(self._squares) + 1e-8)
