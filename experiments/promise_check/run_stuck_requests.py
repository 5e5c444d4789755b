"""Checks on real processes that an accepted request runs, or is reported as failed.

Run `python -m experiments.promise_check.run_stuck_requests SCENARIO [--control]` from the root.
`--control` leaves the trigger out. The exit code is 1 if the request is stuck.
"""

import argparse
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

import psutil

from blindtune.client import StudySpec
from blindtune.client.comparison import create_comparison_spec
from tests.end_to_end.replicated import SITE_NAMES, ReplicatedDeployment, poll_until
from tests.end_to_end.test_evaluate import ModelDeployment

TRAINER = """
import os, time
def train(params, epochs, completed_epochs, checkpoint_directory, study_name):
    while study_name and os.path.exists("../hold"):
        time.sleep(0.1)
    (checkpoint_directory / "model").write_text(str(epochs))
    return 0.9 - 0.5 * params["x"]
"""
POLICY = """
epsilon = 8
minimum_total_noise = 0.0
validation_records = 100000
training_slots = 4
[trainers.plain]
function = "trainer:train"
settings.x = { type = "float", low = 0.0, high = 1.0 }
"""
TRIAL_COUNT = 30


def is_reached_within(seconds, is_reached):
    deadline_time = time.monotonic() + seconds
    while not is_reached() and time.monotonic() < deadline_time:
        time.sleep(0.5)
    return is_reached()


def create_external_study(client, **fields):
    space = {"x": {"type": "float", "low": 0.0, "high": 1.0}}
    fields |= {"sampler": "external", "trial_count": 40, "rung_epochs": (1, 3), "total_noise": 0.01}
    client.create_study(StudySpec(name="study", trainer="plain", search_space=space, **fields))


def get_request_state(client, x, epochs):
    return client.request_evaluation("study", {"x": x}, epochs=epochs).state


def signal_sites(deployment, signal_number):
    for name in SITE_NAMES:
        deployment.signal_process(name, signal_number)


def check_promotion(deployment, has_trigger):
    """A slow search answers after the worst trial's promotion, which awaits the sites."""
    client, values = deployment.client, [index / TRIAL_COUNT for index in range(TRIAL_COUNT)]
    create_external_study(client)
    poll_until(lambda: {get_request_state(client, x, 1) for x in values} == {"released"})
    signal_sites(deployment, signal.SIGSTOP)
    poll_until(lambda: client.get_study("study").wait_reason == "sites")
    time.sleep(10)
    workers = [
        process
        for process in psutil.Process().children(recursive=True)
        if has_trigger and "--multiprocessing-fork" in process.cmdline()
    ]
    for process in workers:
        process.suspend()
    client.extend_study("study", trial_count=41)
    time.sleep(1)
    get_request_state(client, values[-1], 3)
    time.sleep(0.5)
    for process in workers:
        process.resume()
    time.sleep(8)
    signal_sites(deployment, signal.SIGCONT)
    return is_reached_within(40, lambda: get_request_state(client, values[-1], 3) == "released")


def check_attempts(deployment, has_trigger):
    """A request misses three deadlines, and is repeated after the fault and an extension."""
    client, hold_path = deployment.client, deployment.directory / "hold"
    create_external_study(client, deadline_base_seconds=5, seconds_per_epoch=0.01)
    if has_trigger:
        hold_path.touch()
        poll_until(lambda: get_request_state(client, 0.5, 1) == "abandoned")
        hold_path.unlink()
    client.extend_study("study", trial_count=41)
    return is_reached_within(40, lambda: get_request_state(client, 0.5, 1) == "released")


def check_comparison(deployment, has_trigger):
    """Every replica loses a comparison's files before a site has downloaded them."""
    client, directory = deployment.client, deployment.directory
    paths = [directory / f"{name}.safetensors" for name in ("new", "old")]
    signal_sites(deployment, signal.SIGSTOP)
    poll_until(lambda: not any(site.is_connected for site in client.list_sites()))
    client.start_comparison(
        create_comparison_spec(paths, "joint", "auc", None, {"name": "study"}), paths
    )
    if has_trigger:
        time.sleep(5)
        for path in directory.glob("replica-*/data/models"):
            shutil.rmtree(path)
    signal_sites(deployment, signal.SIGCONT)
    is_reached_within(170, lambda: client.get_study("study").state.is_terminal)
    print("end_reason:", (end_reason := client.get_study("study").end_reason))
    return end_reason == ("models_lost" if has_trigger else "trial_count")


if __name__ == "__main__":
    checks = {"promotion": check_promotion, "attempts": check_attempts}
    checks["comparison"] = check_comparison
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=checks)
    parser.add_argument("--control", action="store_true")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        if arguments.scenario == "comparison":
            deployment = ModelDeployment(Path(name))
        else:
            deployment = ReplicatedDeployment(Path(name), POLICY, TRAINER)
        with deployment:
            deployment.start_processes()
            is_ok = checks[arguments.scenario](deployment, not arguments.control)
    print("OK" if is_ok else "BUG: the request is stuck")
    sys.exit(not is_ok)
