"""`blindtune rehearse`, which also runs a real trainer's failures through a real leader."""

import json
import signal
import subprocess
import sys
import time

import pytest

SETTINGS_TEXT = """
x = { type = "float", low = 0.0, high = 1.0 }
solver = { type = "categorical", choices = ["lbfgs", "saga"] }
penalty = { type = "categorical", choices = ["l1", "l2"] }
"""
POLICY_TEXT = f"""
epsilon = 0
validation_records = 100
[trainers.model]
function = "trainer:train"
[trainers.model.settings]{SETTINGS_TEXT}
"""
STUDY_TEXT = f"""
name = "study"
trainer = "model"
trial_count = 12
rung_epochs = [1, 3]
enqueued = [
    {{ x = 0.1, solver = "lbfgs", penalty = "l1" }},
    {{ x = 0.5, solver = "lbfgs", penalty = "l1" }},
    {{ x = 0.9, solver = "lbfgs", penalty = "l1" }},
    {{ x = 0.3, solver = "saga", penalty = "l1" }},
]
[search_space]{SETTINGS_TEXT}
"""
TRAINER_TEXT = """
def train(params, **_):
    if (params["solver"], params["penalty"]) == ("lbfgs", "l1"):
        raise ValueError
    return 0.6 + 0.3 * (params["penalty"] == "l1") - (params["x"] - 0.3) ** 2
"""


def prepare_rehearsal(directory, study_text, trainer_text):
    """Write the files, and return the command."""
    files = {"policy.toml": POLICY_TEXT, "study.toml": study_text, "trainer.py": trainer_text}
    for name, text in files.items():
        (directory / name).write_text(text)
    arguments = ["rehearse", "study.toml", "--policy", "policy.toml", "--json"]
    return [sys.executable, "-m", "blindtune", *arguments]


def run_rehearsal(directory, study_text=STUDY_TEXT, trainer_text=TRAINER_TEXT):
    command = prepare_rehearsal(directory, study_text, trainer_text)
    return subprocess.run(command, cwd=directory, capture_output=True, text=True)


def test_study_completes_although_some_settings_fail_at_every_site(tmp_path):
    result = run_rehearsal(tmp_path)
    assert result.returncode == 0, result.stderr
    assert "no longer serves it with solver = 'lbfgs' and penalty = 'l1'" in result.stderr
    recommendation = json.loads(result.stdout)["recommendation"]
    assert recommendation["estimate"] == pytest.approx(0.9, abs=0.02)


def test_rehearsal_without_a_confirmation_leaves_a_model(tmp_path, run_cli):
    study_text = 'name = "study"\ntrainer = "model"\nrung_epochs = [1, 3, 9]\nmax_epochs = 10\n'
    study_text += f"[search_space]{SETTINGS_TEXT}"
    # Both attempts of the only confirmation fail, and then the first training of the winner.
    (tmp_path / "failures").mkdir()
    trainer_text = (
        "import os, time\n"
        "def train(params, epochs, **_):\n"
        "    time.sleep(2 * (epochs == 9))\n"
        "    if epochs == 9 and (failure_count := len(os.listdir('failures'))) < 3:\n"
        "        os.mkdir(f'failures/{failure_count}')\n"
        "        raise ConnectionError\n"
        "    return params['x']"
    )
    result = run_rehearsal(tmp_path, study_text, trainer_text)
    recommendation = json.loads(result.stdout)["recommendation"]
    assert recommendation["confirmation_count"] == 0
    (data_directory,) = (tmp_path / "rehearsals").iterdir()
    run_cli("site", "export-model", "study", "model", "--data-directory", data_directory)
    model = json.loads((tmp_path / "model/model.json").read_text())
    assert model["params"] == recommendation["params"]


@pytest.mark.parametrize(
    ("files", "expected"),
    [
        ({"trainer_text": "def train(**_): return 90"}, "not within score_range"),
        ({"study_text": STUDY_TEXT.replace("high = 1.0", "high = 2.0")}, "the policy's bounds"),
    ],
)
def test_error_names_why_a_site_would_not_serve_the_study(tmp_path, files, expected):
    result = run_rehearsal(tmp_path, **files)
    assert result.returncode == 2
    assert expected in result.stderr.splitlines()[-1]


@pytest.mark.parametrize("is_during_check", [False, True])
def test_an_interrupted_rehearsal_exits_with_130(tmp_path, is_during_check):
    trainer_text = (
        "import pathlib, time\n"
        "def train(study_name, **_):\n"
        f"    if study_name or {is_during_check}:\n"
        "        pathlib.Path('started').touch()\n"
        "        time.sleep(60)\n"
        "    return 0.5"
    )
    command = prepare_rehearsal(tmp_path, STUDY_TEXT, trainer_text)
    with subprocess.Popen(command, cwd=tmp_path) as process:
        while process.poll() is None and not (tmp_path / "started").exists():
            time.sleep(0.05)
        process.send_signal(signal.SIGINT)
    assert process.returncode == 130


def test_a_module_of_the_project_replaces_none_of_the_coordinator(tmp_path):
    (tmp_path / "statistics.py").write_text("def summarize_scores(scores): ...\n")
    python, *arguments = prepare_rehearsal(tmp_path, STUDY_TEXT, TRAINER_TEXT)
    # Like the `blindtune` script, -P leaves the working directory out of the import path.
    command = [python, "-P", *arguments]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
