"""A trainer whose `behavior` setting selects a fault. It appends its events to `events.jsonl`."""

import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

SECRET_SCORE = 0.731592


def record_event(**fields):
    with Path("events.jsonl").open("a") as file:
        file.write(json.dumps(fields) + "\n")


record_event(kind="import")


def train(params, epochs, completed_epochs, checkpoint_directory):
    print(SECRET_SCORE)
    behavior, counter = params["behavior"], checkpoint_directory / "epochs"
    saved_epochs = int(counter.read_text()) if counter.exists() else 0
    counter.write_text(str(saved_epochs + epochs - completed_epochs))
    pids = [os.getpid()]
    is_hanging = behavior == "hang" or (behavior == "hang at 3" and epochs == 3)
    is_hanging &= not Path("proceed").exists()
    if is_hanging:
        pids.append(subprocess.Popen(["sleep", "300"]).pid)
    kind = "training" if os.environ["BLINDTUNE_STUDY_NAME"] else "check"
    record_event(kind=kind, behavior=behavior, pids=pids, saved_epochs=saved_epochs)
    if is_hanging:
        time.sleep(300)
    if Path("fail once").exists():
        Path("fail once").unlink()
        raise OSError
    while behavior == "wait for file" and not Path("proceed").exists():
        time.sleep(0.01)
    if behavior == "raise":
        raise ValueError(SECRET_SCORE)
    if behavior == "kill":
        os.kill(os.getpid(), signal.SIGKILL)
    if behavior == "overflow":
        raise FloatingPointError
    if behavior == "text":
        return f"accuracy {SECRET_SCORE}"
    return int(counter.read_text()) / 100


if __name__ == "__main__":
    assert sys.argv[1:] == ["--fixed-option"]
    score = train(
        json.loads(Path(os.environ["BLINDTUNE_PARAMS_FILE"]).read_text()),
        int(os.environ["BLINDTUNE_EPOCHS"]),
        int(os.environ["BLINDTUNE_COMPLETED_EPOCHS"]),
        Path(os.environ["BLINDTUNE_CHECKPOINT_DIRECTORY"]),
    )
    Path(os.environ["BLINDTUNE_SCORE_FILE"]).write_text(f"{score}\n")
