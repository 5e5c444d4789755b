"""Train the study's baseline with Flower alone, as `baseline.safetensors`."""

import os
import shutil
import tempfile
import tomllib
from pathlib import Path

import flower_worker

study, worker = (tomllib.loads(Path(name).read_text()) for name in ("study.toml", "worker.toml"))
os.environ.update(worker["trainers"][study["trainer"]]["environment"])
with tempfile.TemporaryDirectory() as directory:
    flower_worker.train(study["baseline"], study["rung_epochs"][-1], 0, Path(directory), seed=0)
    shutil.copy(Path(directory, "model.safetensors"), "baseline.safetensors")
