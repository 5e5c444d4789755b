"""A neural network with one hidden layer. Each hospital also has a copy, to score shared models."""

import numpy as np

HIDDEN_UNITS = 48

Weights = dict[str, np.ndarray]


def create_weights(seed: int) -> Weights:
    rng = np.random.default_rng(seed)
    return {
        "hidden": rng.normal(0, 64**-0.5, (64, HIDDEN_UNITS)),
        "hidden_bias": np.zeros(HIDDEN_UNITS),
        "output": rng.normal(0, HIDDEN_UNITS**-0.5, (HIDDEN_UNITS, 10)),
        "output_bias": np.zeros(10),
    }


def run_network(weights: Weights, images: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return each image's class probabilities, and its hidden activations."""
    activations = np.maximum(images @ weights["hidden"] + weights["hidden_bias"], 0)
    logits = activations @ weights["output"] + weights["output_bias"]
    exponentials = np.exp(logits - logits.max(axis=1, keepdims=True))
    return exponentials / exponentials.sum(axis=1, keepdims=True), activations


def compute_gradients(weights: Weights, images: np.ndarray, labels: np.ndarray) -> Weights:
    probabilities, activations = run_network(weights, images)
    errors = (probabilities - np.eye(10)[labels]) / len(labels)
    hidden_errors = errors @ weights["output"].T * (activations > 0)
    return {
        "hidden": images.T @ hidden_errors,
        "hidden_bias": hidden_errors.sum(axis=0),
        "output": activations.T @ errors,
        "output_bias": errors.sum(axis=0),
    }


def predict(weights: Weights, indices: np.ndarray) -> dict[str, np.ndarray]:
    """The site's trainer: predict the validation records of `indices`, and no others."""
    records = np.load("validation.npz")
    probabilities, _ = run_network(weights, records["images"][indices])
    return {"predictions": probabilities, "labels": records["labels"][indices]}
