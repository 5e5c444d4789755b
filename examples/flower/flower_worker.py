"""A trainer for `blindtune worker` that runs any Flower app. One epoch is one of its rounds.

The app's run configuration must have the study's settings, and the keys that `train` adds. Its
server loads `previous_model_file` unless that is empty, and saves `model_file` as safetensors.
"""

import json
import os
import subprocess
from pathlib import Path
from typing import Any


def train(
    params: dict[str, Any],
    epochs: int,
    completed_epochs: int,
    checkpoint_directory: Path,
    seed: int,
) -> None:
    previous_path = checkpoint_directory / "previous.safetensors"
    config = params | {
        "seed": seed,
        "rounds": epochs,
        "completed_rounds": completed_epochs,
        "previous_model_file": str(previous_path) if completed_epochs else "",
        "model_file": str(checkpoint_directory / "model.safetensors"),
    }
    # A JSON string, number or boolean is also one in TOML.
    lines = [f"{name} = {json.dumps(value, ensure_ascii=False)}" for name, value in config.items()]
    (config_path := checkpoint_directory / "run.toml").write_text("\n".join(lines))
    app, superlink = os.environ["FLOWER_APP"], os.environ["FLOWER_SUPERLINK"]
    subprocess.run(
        ["flwr", "run", app, superlink, "--stream", "--run-config", config_path],
        env=os.environ | {"FLWR_TELEMETRY_ENABLED": "0", "FLWR_DISABLE_UPDATE_CHECK": "1"},
        check=True,
    )
