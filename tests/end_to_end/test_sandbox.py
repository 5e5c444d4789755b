"""`blindtune sandbox` with a shared trainer, and one data directory per site."""

import contextlib
import json
import os
import re
import signal
import subprocess
from pathlib import Path

import msgspec
import psutil
import pytest

from blindtune.client import Client, StudySpec
from blindtune.schema.files import load_toml_file
from blindtune.simulation.sandbox import load_site_directories
from tests.end_to_end.replicated import BLINDTUNE, poll_until

SITE_SCALES = {"Hôpital Nord": 0.5, "b": 1.0, "c": 1.0, "d": 1.0}
DIRECTORIES = [f"data/{name}/" for name in SITE_SCALES]
OPTIONS = ["--policy", "code/policy.toml"]
POLICY = """
epsilon = 8.0
validation_records = 100000
minimum_total_noise = 0.01

[trainers.function]
function = "trainer:train"
settings = { x = { type = "float", low = 0.0, high = 1.0 } }

[trainers.script]
command = ["sh", "train.sh"]
settings = { x = { type = "float", low = 0.0, high = 1.0 } }
"""
TRAINER = """
from pathlib import Path

def train(params, epochs, completed_epochs, checkpoint_directory):
    (checkpoint_directory / "model").write_text(str(epochs))
    return params["x"] * float(Path("scale.txt").read_text())
"""
STUDY = """
name = "study"
trainer = "function"
trial_count = 8
concurrent_trials = 2
rung_epochs = [1, 2]
sampler = "random"
baseline = { x = 0.1 }
search_space.x = { type = "float", low = 0.0, high = 1.0 }
"""


@pytest.fixture(autouse=True)
def project(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("code").mkdir()
    Path("code/policy.toml").write_text(POLICY)
    Path("code/trainer.py").write_text(TRAINER)
    Path("code/train.sh").write_text('cat scale.txt > "$BLINDTUNE_SCORE_FILE"')
    Path("study.toml").write_text(STUDY)
    for name, scale in SITE_SCALES.items():
        Path("data", name).mkdir(parents=True)
        Path("data", name, "scale.txt").write_text(str(scale))


@contextlib.contextmanager
def start_sandbox(*options):
    command = [*BLINDTUNE, "sandbox", *DIRECTORIES, *OPTIONS, *options]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, start_new_session=True, **pipes) as process:
        try:
            yield process
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def test_a_study_outlasts_a_killed_leader_and_a_restart_of_the_sandbox(run_cli):
    with start_sandbox("--replicas", "3") as sandbox:
        line = next(line for line in sandbox.stderr if "BLINDTUNE_KIT" in line)
        with Client(re.search("KIT=(.*)", line)[1], timeout_seconds=120) as client:
            assert [len(offer.sites) for offer in client.list_offers()] == [4, 4]
            spec = load_toml_file(Path("study.toml"), StudySpec)
            client.create_study(spec)
            poll_until(lambda: client.get_status().release_count)
            status, children = client.get_status(), psutil.Process(sandbox.pid).children()
            (leader,) = [p for p in children if f"sandbox/{status.replica_name}" in p.cmdline()]
            leader.kill()
            # The first study may have had its last release before the leader's death.
            client.create_study(msgspec.structs.replace(spec, name="later"))
            poll_until(lambda: client.get_study("later").recommendation)
        descendants = psutil.Process(sandbox.pid).children(recursive=True)
        sandbox.send_signal(signal.SIGINT)
        assert sandbox.wait() == 0
        poll_until(lambda: not any(map(is_running, descendants)))

    with start_sandbox("--study", "study.toml", "--json") as sandbox:
        output, errors = sandbox.communicate()
    assert sandbox.returncode == 0, errors
    x = json.loads(output)["recommendation"]["params"]["x"]
    for directory in Path("sandbox/sites").iterdir():
        report = json.loads(
            run_cli("site", "report", "study", "--json", "--data-directory", directory)
        )
        scale = 0.5 if directory.name.startswith("hopital") else 1.0
        assert report["model_scores"] == {"score": pytest.approx(x * scale)}
    assert [path.name for path in Path("data").glob("*/*")] == ["scale.txt"] * 4
    error = run_cli("sandbox", *DIRECTORIES, *OPTIONS, "--replicas", 1, expected_exit_code=2)
    assert "has a consortium with --replicas 3" in error


def is_running(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() != psutil.STATUS_ZOMBIE
    return False


def test_a_site_whose_trainer_fails_is_named():
    Path("data/c/scale.txt").unlink()

    with start_sandbox("--study", "study.toml") as sandbox:
        _, errors = sandbox.communicate()

    assert sandbox.returncode == 2
    assert "error: site 'c': trainer 'function' fails its health check" in errors


@pytest.mark.parametrize(
    ("arguments", "expected_error"),
    [
        ([*DIRECTORIES[:3], *OPTIONS], "at least 4 directories, not 3"),
        ([*DIRECTORIES, "study.toml", *OPTIONS], "study.toml is not a directory"),
        (DIRECTORIES, "has no policy.toml; add one, or pass --policy"),
        ([*DIRECTORIES, *OPTIONS, "--replicas", 2], "must be 1, 3 or 5"),
    ],
)
def test_invalid_arguments_start_nothing(run_cli, arguments, expected_error):
    assert expected_error in run_cli("sandbox", *arguments, expected_exit_code=2)
    assert not Path("sandbox").exists()


def test_the_replicas_exit_when_the_sandbox_is_killed():
    with start_sandbox() as sandbox:
        next(line for line in sandbox.stderr if "BLINDTUNE_KIT" in line)
        children = psutil.Process(sandbox.pid).children()
        (replica,) = [child for child in children if "coordinator" in child.cmdline()]
        sandbox.kill()
        poll_until(lambda: not is_running(replica))


def test_a_site_uses_its_own_files_beside_a_shared_policy(run_cli):
    Path("code/scale.txt").write_text("0")
    Path("code/policy.toml").write_text(POLICY.replace('"train.sh"', '"train.sh", "scale.txt"'))
    for site in load_site_directories(list(map(Path, DIRECTORIES)), Path("code/policy.toml")):
        expected = ("sh", str(Path("code/train.sh").absolute()), "scale.txt")
        assert site.policy.trainers["script"].command == expected

    Path("code/policy.toml").write_text(POLICY + 'site_files = ["local.py"]')
    for directory in ("code", *DIRECTORIES):
        Path(directory, "local.py").touch()
    error = run_cli("sandbox", *DIRECTORIES, *OPTIONS, expected_exit_code=2)
    assert "site_files lists local.py" in error


@pytest.mark.parametrize(
    "words",
    [
        '"train.sh"',
        pytest.param(
            '"-c", "sh train.sh"',
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="Known issue"),
        ),
    ],
)
def test_a_shared_policy_s_command_finds_its_code(run_cli, words):
    Path("code/train.sh").write_text("true")
    Path("code/policy.toml").write_text(POLICY.replace('"train.sh"', words))
    site = load_site_directories(list(map(Path, DIRECTORIES)), Path("code/policy.toml"))[0]
    command = site.policy.trainers["script"].command
    assert subprocess.run(command, cwd=DIRECTORIES[0], check=False).returncode == 0
