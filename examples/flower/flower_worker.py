"""A trainer for `blindtune worker` that runs any Flower app. One epoch is one of its rounds.

The app's run configuration must have the study's settings, and the keys that `train` adds. Its
server loads `previous_model_file` unless that is empty, and saves `model_file` as safetensors.
"""

import json
import os
import signal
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
    for name, value in params.items():
        if not isinstance(value, str | int | float):
            raise ValueError(f"{name} = {value!r}: Flower takes only strings, numbers and booleans")
    # A JSON string, number or boolean is also one in TOML.
    lines = [f"{name} = {json.dumps(value, ensure_ascii=False)}" for name, value in config.items()]
    (config_path := checkpoint_directory / "run.toml").write_text("\n".join(lines))
    _run_app(os.environ["FLOWER_APP"], os.environ["FLOWER_SUPERLINK"], config_path)


def _run_app(app: str, superlink: str, config_path: Path) -> None:
    """Return once the run has ended. SIGTERM, which ends an unneeded job, also stops the run."""
    os.environ.update(FLWR_TELEMETRY_ENABLED="0", FLWR_DISABLE_UPDATE_CHECK="1")
    command = ["flwr", "run", app, superlink, "--format", "json", "--run-config", config_path]
    result = json.loads(subprocess.check_output(command))
    if not result["success"]:
        raise RuntimeError(result["error-message"])
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        subprocess.run(["flwr", "log", result["run-id"], superlink, "--stream"], check=True)
    except BaseException:
        subprocess.run(["flwr", "stop", result["run-id"], superlink], check=False)
        raise
