"""Lightning and MONAI are preloaded only where a training then behaves as in a new interpreter."""

import subprocess
import sys
import textwrap
from pathlib import Path

import pytest

VARIABLES = {"lightning": "PYTORCH_NVML_BASED_CUDA_CHECK", "monai": "CUBLAS_WORKSPACE_CONFIG"}
# The score has one bit for each library that was loaded before the trainer's import.
TRAINER = """
import logging, os, sys
loaded = ("torch" in sys.modules) / 4 + ("{framework}" in sys.modules) / 2
{statement}
import {framework} as framework
def train(**_):
    state = os.getenv("{variable}"), framework.has_handler, len(framework.cache)
    framework.cache.append(1)
    os.environ["{variable}"] = "changed"
    with open("states", "a") as file:
        print(state, file=file)
    return loaded
"""
FRAMEWORK = """
import logging, os, torch, optional_package
os.environ.setdefault("{variable}", "default")
has_handler, cache = not logging.getLogger().hasHandlers(), []
"""
ONLY_TORCH, BOTH = 0.25, 0.75


@pytest.fixture
def run_trainings(open_backend, tmp_path, monkeypatch):
    """Return the last score, after comparing each training's state with a new interpreter's."""

    async def run_trainings(framework="monai", statement="", optional_package=""):
        variable = VARIABLES[framework]
        monkeypatch.delenv(variable, raising=False)
        (tmp_path / "torch.py").write_text("import random as default_generator")
        (tmp_path / f"{framework}.py").write_text(FRAMEWORK.format(variable=variable))
        (tmp_path / "optional_package.py").write_text(textwrap.dedent(optional_package))
        source = TRAINER.format(framework=framework, statement=statement, variable=variable)
        driver = await open_backend(source)
        scores = [await driver.train_trial(trial_id=index) for index in range(3)]
        command = [sys.executable, "-c", "import trainer; trainer.train()"]
        subprocess.run(command, cwd=tmp_path, check=True)
        *forked_states, expected_state = (tmp_path / "states").read_text().splitlines()
        assert set(forked_states) == {expected_state}
        return scores[-1]

    return run_trainings


@pytest.mark.parametrize("framework", VARIABLES)
async def test_framework_is_preloaded_and_keeps_no_state_of_a_training(run_trainings, framework):
    assert await run_trainings(framework) == BOTH


@pytest.mark.parametrize("framework", VARIABLES)
@pytest.mark.parametrize("statement", ["logging.basicConfig()", "os.environ.setdefault(name, 'x')"])
async def test_framework_that_the_trainer_configures_is_not_preloaded(
    run_trainings, framework, statement
):
    statement = f"name = {VARIABLES[framework]!r}; {statement}"
    assert await run_trainings(framework, statement) == ONLY_TORCH


@pytest.mark.parametrize(
    "source",
    [
        "import threading as t; t.Thread(target=t.Event().wait, daemon=True).start()",
        "import ctypes as c; libc = c.CDLL(None); "
        "libc.pthread_create(c.byref(c.c_void_p()), None, libc.pause, None)",
        "device = open('/dev/zero', 'rb')",
        "import socket; sockets = socket.socketpair()",
        "import mmap; memory = mmap.mmap(-1, 4096)",
        "import tempfile; directory = tempfile.TemporaryDirectory()",
        "import random; generator = random.Random()",
        "import numpy; generator = numpy.random.default_rng()",
        "import numpy; generator = numpy.random.RandomState()",
    ],
    ids=[
        *("thread", "native thread", "device", "socket", "shared memory", "temporary directory"),
        *("generator", "NumPy generator", "legacy NumPy generator"),
    ],
)
async def test_framework_whose_import_leaves_state_is_not_preloaded(run_trainings, source):
    assert await run_trainings(optional_package=source) == ONLY_TORCH


@pytest.mark.parametrize(
    "source",
    [
        "import os; os.environ['LD_LIBRARY_PATH'] = 'libraries'",
        "import random; generator = random.SystemRandom()",
        "import tempfile; tempfile.TemporaryDirectory().cleanup()",
    ],
)
async def test_harmless_import_allows_preloading(run_trainings, source):
    assert await run_trainings(optional_package=source) == BOTH


async def test_import_that_starts_a_process_is_tested_once_and_leaves_none(run_trainings, tmp_path):
    source = """
        import os, subprocess, sys
        if "trainer" not in sys.modules:
            with open("pids", "a") as file:
                print(subprocess.Popen(["sleep", "600"]).pid, file=file)
    """
    assert await run_trainings(optional_package=source) == ONLY_TORCH
    (pid,) = (tmp_path / "pids").read_text().split()
    assert not Path("/proc", pid).exists()
