"""Runs the shell blocks of the tutorials as they are written."""

import contextlib
import csv
import os
import re
import shutil
import signal
import subprocess
import sys
import tomllib
from pathlib import Path

from blindtune.search.proposals import MIN_MODELED_TRIAL_COUNT
from tests.support.ports import find_free_ports

REPOSITORY = Path(__file__).parents[2]
PORT_COUNT = 15


def run_tutorial(name, directory):
    shutil.copytree(REPOSITORY / "examples", directory / "examples")
    text = (REPOSITORY / f"docs/tutorial-{name}.md").read_text()
    script = "".join(re.findall(r"```bash\n(.*?)```", text, re.DOTALL))
    environment = os.environ | {
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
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
        shell.wait(360)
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
