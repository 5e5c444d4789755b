"""A worker's trainer and the sites' scorer of shared models. Each model states its own accuracy.

No two trainings give the same accuracy, so a release shows which model was scored.
"""

import json
import os
import random
import time
from pathlib import Path

import numpy as np
import safetensors.numpy

PADDING_BYTES = 600_000


def write_model(path, x, epochs, quality):
    tensors = {
        "state": np.array([x, epochs, quality], float),
        "padding": np.frombuffer(os.urandom(PADDING_BYTES), np.uint8),
    }
    safetensors.numpy.save_file(tensors, path)


def read_state(path):
    """Return x, the epochs and the quality."""
    return safetensors.numpy.load_file(path)["state"].tolist()


def compute_accuracy(site_index, quality):
    return quality + 0.04 * (site_index % 4 - 1.5)


def train_model(params, epochs, completed_epochs, checkpoint_directory, study_name):
    x, quality = (
        params["x"],
        0.8 - (params["x"] - 0.6) ** 2 - 0.1 / epochs + random.uniform(-0.1, 0.1),
    )
    is_valid = not completed_epochs or read_state(checkpoint_directory / "previous.safetensors")[
        :2
    ] == [x, completed_epochs]
    time.sleep(float(os.environ.get("EPOCH_SECONDS", 0.5)) * (epochs - completed_epochs))
    write_model(checkpoint_directory / "model.safetensors", x, epochs, quality)
    event = {
        "time": time.time(),
        "study": study_name,
        "x": x,
        "epochs": epochs,
        "quality": quality,
        "is_valid": is_valid,
    }
    with Path("joint-models.jsonl").open("a") as file:
        print(json.dumps(event), file=file)


def predict_labels(weights, indices):
    accuracy = compute_accuracy(int(os.environ["SITE_INDEX"]), weights["state"][2])
    labels = np.asarray(indices) % 2
    is_correct = np.asarray(indices) * (5**0.5 - 1) / 2 % 1 < accuracy
    return {"predictions": np.where(is_correct, labels, 1 - labels).astype(float), "labels": labels}
