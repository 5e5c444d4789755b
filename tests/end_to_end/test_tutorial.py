"""Runs the shell blocks of the tutorials as they are written."""

import ast
import contextlib
import csv
import json
import os
import re
import runpy
import shutil
import signal
import subprocess
import sys
import tomllib
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import load_file

from blindtune.search.proposals import MIN_MODELED_TRIAL_COUNT
from tests.support.ports import find_free_ports

REPOSITORY = Path(__file__).parents[2]
FLOWER_PROGRAMS = REPOSITORY / ".tools/flower/bin"
PORT_COUNT = 15


def run_tutorial(name, directory, timeout_seconds=360):
    shutil.copytree(REPOSITORY / "examples", directory / "examples")
    text = (REPOSITORY / f"docs/tutorial-{name}.md").read_text()
    script = "".join(re.findall(r"```bash\n(.*?)```", text, re.DOTALL))
    environment = os.environ | {
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}:{FLOWER_PROGRAMS}",
        "PORT": str(find_free_ports(PORT_COUNT)),
    }
    output_path = directory / "output.txt"
    with output_path.open("w") as output:
        shell = subprocess.Popen(
            ["bash", "-euo", "pipefail", "-c", script],
            cwd=directory,
            env=environment,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
    try:
        shell.wait(timeout_seconds)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
        print(output_path.read_text())
    assert shell.returncode == 0
    return output_path.read_text()


def test_tuned_classifier_beats_its_defaults(tmp_path):
    output = run_tutorial("digits", tmp_path)
    accuracies = dict(re.findall(r"(\w+) settings, 27 epochs: ([\d.]+)", output))
    assert float(accuracies["tuned"]) > float(accuracies["default"]) + 0.1
    study = tomllib.loads((tmp_path / "output/digits/study.toml").read_text())
    assert study["trial_count"] - study["concurrent_trials"] > MIN_MODELED_TRIAL_COUNT
    assert "passed    hash chain, P0, P1, P2 and P3" in output
    logs = list((tmp_path / "output/digits").glob("**/*.log"))
    assert {path.name for path in logs} == {"replicas.log", "sites.log"}
    assert float(re.search(r"^score .* ([+-][\d.]+)$", output, re.MULTILINE)[1]) > 0
    assert [path for path in logs if "Traceback" in path.read_text()] == []


def test_auc_study_has_little_noise_and_leaves_every_hospital_its_model(tmp_path):
    output = run_tutorial("screening", tmp_path)
    scores = dict(re.findall(r"AUC of the (\w+), mean of 12 hospitals: ([\d.]+)", output))
    assert float(scores["winner"]) > float(scores["baseline"]) + 0.1 > 0.8
    with (tmp_path / "output/screening/releases.csv").open() as file:
        last_rung_rows = [row for row in csv.DictReader(file) if row["epochs"] == "9"]
    assert max(float(row["noise_sd"]) for row in last_rung_rows if row["noise_sd"]) <= 0.03
    logs = (tmp_path / "output/screening").glob("**/*.log")
    assert [path for path in logs if "Traceback" in path.read_text()] == []


def read_worker_jobs(path):
    """Return by job index the settings and epochs that a worker started, and the digests."""
    text = "\n".join(json.loads(line)["message"] for line in path.read_text().splitlines())
    started = re.findall(r"^job (\d+): training (.*) up to (\d+) epochs", text, re.MULTILINE)
    jobs = {index: (ast.literal_eval(params), int(epochs)) for index, params, epochs in started}
    return jobs, dict(re.findall(r"^job (\d+): attached model (\w+)", text, re.MULTILINE))


def compute_site_accuracies(directory, digest):
    run_network = runpy.run_path(directory / "app/joint_digits/network.py")["run_network"]
    weights = load_file(next(directory.glob(f"sandbox/sites/*/shared-models/{digest}-*")))
    sites = map(np.load, sorted(directory.glob("hospitals/*/validation.npz")))
    return np.array(
        [np.mean(run_network(weights, s["images"])[0].argmax(1) == s["labels"]) for s in sites]
    )


@pytest.mark.timeout(660)
def test_joint_model_beats_the_baseline_although_a_worker_is_killed(tmp_path):
    assert (FLOWER_PROGRAMS / "flwr").exists(), "scripts/test installs Flower"
    output, directory = run_tutorial("joint", tmp_path, 600), tmp_path / "output/flower"
    accuracies = dict(re.findall(r"accuracy of (\w+).safetensors: ([\d.]+)", output))
    assert float(accuracies["tuned"]) > float(accuracies["baseline"]) + 0.2

    killed_jobs, killed_digests = read_worker_jobs(directory / "worker-0.log")
    jobs, digests = {}, {}
    for index in (1, 2):
        started, attached = read_worker_jobs(directory / f"worker-{index}.log")
        jobs, digests = jobs | started, digests | attached
    assert len(killed_jobs) == 1 and not killed_digests and killed_jobs.keys() < digests.keys()

    with (directory / "releases.csv").open() as file:
        rows = list(csv.DictReader(file))
    study = tomllib.loads((directory / "study.toml").read_text())
    assert len({row["trial"] for row in rows}) >= study["trial_count"]
    errors = []
    for row in rows:
        params = {name: float(row[f"params_{name}"]) for name in study["search_space"]}
        (digest,) = {digests[key] for key in digests if jobs[key] == (params, int(row["epochs"]))}
        is_member = [bool(int(row["cohort"], 16) >> index & 1) for index in range(6)]
        expected_mean = compute_site_accuracies(directory, digest)[is_member].mean()
        errors.append((float(row["mean"]) - expected_mean) / float(row["noise_sd"]))
    print(f"errors of the releases, in standard deviations: {np.round(errors, 2)}")
    # The noise is real, so each bound fails by chance less than once in 100,000 runs.
    assert np.abs(errors).max() < 5 and abs(sum(errors)) < 4.5 * len(errors) ** 0.5
    logs = [*directory.glob("worker-*.log"), *directory.glob("sandbox/*.log")]
    assert [path for path in logs if "Traceback" in path.read_text()] == []
