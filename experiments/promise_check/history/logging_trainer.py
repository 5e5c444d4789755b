"""A trainer that logs every call to $RUN_DIRECTORY/training-$SITE_INDEX.jsonl.

An epoch takes `params["epoch_seconds"]` times the number in $RUN_DIRECTORY/cost-$SITE_INDEX, which
is read again during a training. A study's training with `params["x"] == FAILING_X` raises an error.
A training that finds $RUN_DIRECTORY/crash-$SITE_INDEX deletes that file and exits with status 1.
"""

import contextlib
import hashlib
import json
import os
import random
import time
from pathlib import Path

# Only the runs with preloading pay for this import in each training.
if HAS_FEATURES := os.environ.get("HAS_FEATURES") == "True":
    import numpy as np

FAILING_X = 0.3125
EARLIER_CALLS = []


def compute_score(site_index, params, epochs):
    digest = hashlib.sha256(repr((site_index, params["x"], params["y"], epochs)).encode()).digest()
    return (
        0.7
        - (params["x"] - 0.6) ** 2
        - 0.1 / epochs
        + 0.4 * (int.from_bytes(digest[:6], "big") / 2**48 - 0.5)
    )


def compute_latency(site_index, params):
    return 10 + 100 * params["x"] + (site_index % 4 - 1.5) * 4


def train_model(
    params,
    epochs,
    completed_epochs,
    checkpoint_directory,
    study_name,
    trial_number,
    seed,
    sleep=time.sleep,
):
    site_index, run_directory = int(os.environ["SITE_INDEX"]), Path(os.environ["RUN_DIRECTORY"])
    call_id = f"{site_index}-{os.getpid()}-{time.time()}"

    def log_event(kind, **fields):
        with (run_directory / f"training-{site_index}.jsonl").open("a") as file:
            file.write(json.dumps(dict(kind=kind, time=time.time(), call=call_id, **fields)) + "\n")

    path = checkpoint_directory / "model.json"
    expected = json.dumps([params["x"], params["y"], completed_epochs])
    is_valid = not completed_epochs or (path.exists() and path.read_text() == expected)
    log_event(
        "start",
        site=site_index,
        study=study_name,
        trial=trial_number,
        params=params,
        epochs=epochs,
        seed=seed,
        completed_epochs=completed_epochs,
        is_checkpoint_valid=is_valid,
        earlier_call_count=len(EARLIER_CALLS),
        random_draws=[random.random(), np.random.random()] if HAS_FEATURES else [],  # noqa: NPY002
    )
    EARLIER_CALLS.append(call_id)
    # The agent's own checks have an empty study_name, and settings from the policy's whole range.
    with (run_directory / "check-epoch-seconds").open() as file:
        remaining_seconds = (epochs - completed_epochs) * (
            params["epoch_seconds"] if study_name else float(file.read())
        )
    while remaining_seconds > 1e-6:
        with (run_directory / f"cost-{site_index}").open() as file:
            cost_factor = float(file.read())
        step_seconds = min(remaining_seconds * cost_factor, 0.5)
        sleep(step_seconds)
        remaining_seconds -= step_seconds / cost_factor
        if study_name and (crash_path := run_directory / f"crash-{site_index}").exists():
            with contextlib.suppress(FileNotFoundError):
                crash_path.unlink()
                log_event("failure")
                os._exit(1)
        if remaining_seconds > 1e-6:
            log_event("progress")
    if params["x"] == FAILING_X:
        log_event("failure")
        raise MemoryError(f"x = {FAILING_X} is the configuration that always fails")
    path.write_text(json.dumps([params["x"], params["y"], epochs]))
    score = compute_score(site_index, params, epochs)
    log_event("end", score=score)
    if HAS_FEATURES:
        return {"score": score, "latency_ms": compute_latency(site_index, params)}
    return score
