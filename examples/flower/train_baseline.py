"""Train the study's baseline with Flower alone, rung by rung, as `baseline.safetensors`."""

import itertools
import os
import shutil
import tempfile
import tomllib
from pathlib import Path

import flower_worker

study, worker = (tomllib.loads(Path(name).read_text()) for name in ("study.toml", "worker.toml"))
os.environ.update(worker["trainers"][study["trainer"]]["environment"])
with tempfile.TemporaryDirectory() as directory:
    for completed_epochs, epochs in itertools.pairwise([0, *study["rung_epochs"]]):
        flower_worker.train(study["baseline"], epochs, completed_epochs, Path(directory), seed=0)
        path = Path(directory, "model.safetensors").rename(Path(directory, "previous.safetensors"))
    shutil.copy(path, "baseline.safetensors")
