"""A site's trainer: a neural network with one hidden layer, on the images in `records.npz`."""

import os
import time
from pathlib import Path
from typing import Any

import numpy as np

BATCH_SIZE = 32
MOMENTUM = 0.9
# Each epoch also sleeps, which stands for the hospitals' unequal hardware.
EPOCH_SECONDS = 0.05 / float(os.environ.get("RELATIVE_SPEED", "1"))

Weights = dict[str, np.ndarray]


def create_weights(hidden_units: int, rng: np.random.Generator) -> Weights:
    return {
        "hidden": rng.normal(0, 64**-0.5, (64, hidden_units)),
        "hidden_bias": np.zeros(hidden_units),
        "output": rng.normal(0, hidden_units**-0.5, hidden_units),
        "output_bias": np.zeros(1),
    }


def run_network(weights: Weights, images: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return each image's probability of being positive, and its hidden activations."""
    activations = np.maximum(images @ weights["hidden"] + weights["hidden_bias"], 0)
    logits = activations @ weights["output"] + weights["output_bias"]
    return (1 + np.tanh(logits / 2)) / 2, activations


def compute_gradients(weights: Weights, images: np.ndarray, labels: np.ndarray) -> Weights:
    probabilities, activations = run_network(weights, images)
    errors = (probabilities - labels) / len(labels)
    hidden_errors = np.outer(errors, weights["output"]) * (activations > 0)
    return {
        "hidden": images.T @ hidden_errors,
        "hidden_bias": hidden_errors.sum(axis=0),
        "output": activations.T @ errors,
        "output_bias": errors.sum(),
    }


def train(
    params: dict[str, Any],
    epochs: int,
    completed_epochs: int,
    checkpoint_directory: Path,
    seed: int,
) -> dict[str, np.ndarray]:
    """Train on from the checkpoint up to `epochs`, and predict the validation records."""
    records, path = np.load("records.npz"), checkpoint_directory / "weights.npz"
    images, labels = records["training_images"], records["training_labels"]
    rng = np.random.default_rng([seed, completed_epochs])
    weights = (
        dict(np.load(path)) if completed_epochs else create_weights(params["hidden_units"], rng)
    )
    velocities = dict.fromkeys(weights, 0.0)
    for _ in range(completed_epochs, epochs):
        for batch in np.array_split(rng.permutation(len(labels)), len(labels) // BATCH_SIZE):
            for name, gradient in compute_gradients(weights, images[batch], labels[batch]).items():
                gradient = gradient + params["weight_decay"] * weights[name]
                velocities[name] = MOMENTUM * velocities[name] + gradient
                weights[name] -= params["learning_rate"] * velocities[name]
        time.sleep(EPOCH_SECONDS)
    np.savez(path, **weights)
    probabilities, _ = run_network(weights, records["validation_images"])
    return {"predictions": probabilities, "labels": records["validation_labels"]}
