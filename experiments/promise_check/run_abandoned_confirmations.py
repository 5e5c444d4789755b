"""A space has 3 configurations, and every confirmation misses its deadline, on real processes.

Usage: run_abandoned_confirmations.py DIRECTORY PORT [--control]
It exits with 1 if a configuration runs twice as a trial, if one gets more than 3 confirmation
attempts, or if the study starts more than 5. It exits with 2 if no confirmation was abandoned.
With --control, the confirmations are on time. It needs 5 ports, and `etcd` on `PATH`.
"""

import contextlib
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

from blindtune.client import Client, StudySpec

DIRECTORY, PORT, IS_CONTROL = Path(sys.argv[1]), int(sys.argv[2]), "--control" in sys.argv
BLINDTUNE, SITES = [sys.executable, "-m", "blindtune"], ["a", "b", "c", "d"]
# The study reserves one confirmation. It may start three times as many, and one for each rival.
MAX_ATTEMPTS_PER_CONFIGURATION, MAX_ATTEMPT_COUNT = 3, 5
TRAINER = f"""
import time

def train_model(params, epochs, completed_epochs, checkpoint_directory, study_name):
    (checkpoint_directory / "model").write_text(str(epochs))
    if study_name and epochs - completed_epochs == 27:
        time.sleep({0 if IS_CONTROL else 30})
    return 0.9 - (params["x"] - 0.3) ** 2
"""
POLICY = """
epsilon = 8.0
validation_records = 100_000
minimum_total_noise = 0.001
training_slots = 4
[trainers.model]
function = "trainer:train_model"
settings.x = { type = "float", low = 0.0, high = 1.0 }
"""
SPEC = StudySpec(
    name="grid",
    trainer="model",
    search_space={"x": {"type": "categorical", "choices": [0.1, 0.3, 0.5]}},
    trial_count=8,
    seconds_per_epoch=0.001,
    deadline_base_seconds=6,
)


def start_node(stack, name, *arguments):
    output = stack.enter_context((DIRECTORY / f"{name}.log").open("w"))
    command = [*BLINDTUNE, *arguments, "--data-directory", f"data/{name}"]
    process = subprocess.Popen(command, cwd=DIRECTORY, stdout=output, stderr=output)
    stack.enter_context(process)
    stack.callback(process.terminate)


def wait_until(predicate, timeout, description):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            print(f"{description} did not happen within {timeout} s")
            sys.exit(2)
        time.sleep(0.5)


def run_study():
    DIRECTORY.mkdir(parents=True)
    (DIRECTORY / "sites.csv").write_text("\n".join(["name", *SITES]) + "\n")
    (DIRECTORY / "trainer.py").write_text(TRAINER)
    (DIRECTORY / "policy.toml").write_text(POLICY)
    arguments = "sites.csv", "consortium", "--generate-keys", f"--replica=127.0.0.1:{PORT}"
    subprocess.run(
        [*BLINDTUNE, "consortium", "init", *arguments],
        cwd=DIRECTORY,
        check=True,
        stdout=subprocess.DEVNULL,
    )
    with contextlib.ExitStack() as stack:
        kit = "consortium/kits/replicas/replica-1"
        start_node(stack, "replica-1", "coordinator", kit, "--listen-host", "127.0.0.1")
        for name in SITES:
            kit = f"consortium/kits/sites/{name}"
            start_node(stack, name, "site", "run", kit, "--policy", "policy.toml")
        client = Client(DIRECTORY / "consortium/kits/users/researcher", timeout_seconds=100)
        wait_until(
            lambda: client.get_status().connected_site_count == len(SITES), 100, "the connections"
        )
        client.create_study(SPEC)
        wait_until(lambda: client.get_study(SPEC.name).state.is_terminal, 180, "the study's end")
        return client.download_evaluations(SPEC.name).build_records(SPEC)


if __name__ == "__main__":
    rows = run_study()
    abandoned_trials = {row.trial for row in rows if row.outcome == "abandoned"}
    trial_counts = Counter(
        row.params["x"] for row in rows if row.epochs == 1 and row.trial not in abandoned_trials
    )
    confirmations = [row for row in rows if row.is_confirmation]
    attempt_counts = Counter(row.params["x"] for row in confirmations)
    print(f"released trials by x: {dict(trial_counts)}; confirmations: {dict(attempt_counts)}")
    if any(row.outcome == "abandoned" for row in confirmations) == IS_CONTROL:
        sys.exit(2)
    sys.exit(
        max(trial_counts.values()) > 1
        or max(attempt_counts.values()) > MAX_ATTEMPTS_PER_CONFIGURATION
        or len(confirmations) > MAX_ATTEMPT_COUNT
    )
