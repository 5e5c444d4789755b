"""The example policies, and the Slurm wrapper against stand-ins for Slurm's commands."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from blindtune.site.policy import load_policy
from tests.site.backend_driver import FAILURE
from tests.support.waiting import wait_until

EXAMPLES = Path(__file__).parents[2] / "examples"
# A job that does not hang is requeued once, and runs after one failure of `squeue`.
MOCK_COMMANDS = {
    "sbatch": """
        grep -q hang "$BLINDTUNE_PARAMS_FILE" && exec touch running
        output=${3#*=}; shift 4
        { export -p; echo "$* >$output; $* >$output"; } >pending""",
    "scancel": 'echo "$2" >cancelled; rm running',
    "squeue": """
        if [ -e pending ]; then mv pending started; exit 1; fi
        if [ -e started ]; then sh started; rm started; fi
        if [ -e running ]; then echo RUNNING; fi""",
    "sleep": "",
}


def test_example_policies_are_valid():
    assert all(load_policy(path).list_trainers() for path in EXAMPLES.glob("*/policy.toml"))


@pytest.fixture
async def slurm_driver(open_backend, tmp_path):
    for name, script in MOCK_COMMANDS.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{script}\n")
        (tmp_path / name).chmod(0o700)
    (tmp_path / "shared").mkdir()
    submit, job = (str(EXAMPLES / "slurm" / name) for name in ("submit.sh", "job.sh"))
    return await open_backend(
        command=(submit, "shared", job, sys.executable, "sample_trainer.py", "--fixed-option"),
        environment={"PATH": f"{tmp_path}:{os.environ['PATH']}"},
    )


async def test_slurm_job_survives_a_requeue_and_a_failed_squeue(slurm_driver, tmp_path):
    assert [await slurm_driver.train_trial(rung=rung) for rung in range(2)] == [0.01, 0.03]
    assert slurm_driver.charged_failures == list((tmp_path / "shared").iterdir()) == []


async def test_output_of_a_failed_slurm_job_is_kept_in_the_data_directory(slurm_driver, tmp_path):
    assert await slurm_driver.train_trial("raise") == FAILURE
    (path,) = (tmp_path / "data/failed-trainings").iterdir()
    assert "0.731592" in path.read_text().splitlines()


async def test_pruning_cancels_the_slurm_job(slurm_driver, tmp_path):
    slurm_driver.start_trial("hang")
    await wait_until((tmp_path / "running").exists)
    (job_directory,) = (tmp_path / "shared").iterdir()
    assert job_directory.stat().st_mode & 0o777 == 0o700
    slurm_driver.backend.end_trials(np.array([0]))
    assert await slurm_driver.train_trial(trial_id=1) == 0.01
    assert (tmp_path / "cancelled").read_text() == f"--name={job_directory.name}\n"
    assert not job_directory.exists()


async def test_restart_after_a_power_loss_removes_only_this_agents_slurm_jobs(
    open_backend, slurm_driver, tmp_path
):
    slurm_driver.start_trial("hang")
    await wait_until((tmp_path / "running").exists)
    names = ("shared", "data/scratch")
    for name in names:
        shutil.copytree(tmp_path / name, tmp_path / "image" / name)
    await slurm_driver.backend.close()
    await wait_until(lambda: not list((tmp_path / "data/scratch").iterdir()))
    for name in names:
        shutil.copytree(tmp_path / "image" / name, tmp_path / name, dirs_exist_ok=True)
    (tmp_path / "running").touch()
    (foreign_directory := tmp_path / "shared/blindtune-0").mkdir()
    (foreign_directory / "owner").write_text("other-host:/data/scratch/0")

    trainer = slurm_driver.backend._policy.trainers["model"]
    await open_backend(command=trainer.command, environment=trainer.environment)

    (job_directory,) = (tmp_path / "image/shared").iterdir()
    await wait_until(lambda: not (tmp_path / "shared" / job_directory.name).exists())
    assert foreign_directory.exists() and not (tmp_path / "running").exists()


def test_links_in_a_slurm_checkpoint_resolve_outside_the_job_directory(tmp_path):
    job_directory = tmp_path / "job [1]"
    (job_directory / "initial-checkpoint/weights").mkdir(parents=True)
    script = """cd "$BLINDTUNE_CHECKPOINT_DIRECTORY"; echo 3 >"weights/epoch 3"
        ln -s "$PWD/weights/epoch 3" latest; ln -s "$PWD/weights" all; ln -s /bin/sh shell
        ln -s "$PWD/latest" weights/model; ln -s ../../pretrained base; ln -s weights own"""
    environment = os.environ | {"BLINDTUNE_JOB_DIRECTORY": str(job_directory)}
    subprocess.run([EXAMPLES / "slurm/job.sh", "sh", "-c", script], env=environment, check=True)
    checkpoint = (job_directory / "checkpoint").rename(tmp_path / "checkpoint")
    assert (checkpoint / "latest").read_text() == (checkpoint / "all/epoch 3").read_text() == "3\n"
    assert (checkpoint / "base").readlink() == tmp_path / "pretrained"
    assert (checkpoint / "own").readlink() == Path("weights")
    assert (checkpoint / "shell").readlink() == Path("/bin/sh")
    assert (checkpoint / "weights/model").readlink() == Path("../latest")


def test_a_slurm_job_gets_change_times_in_the_order_of_modification(tmp_path):
    (tmp_path / "initial-checkpoint").mkdir()
    names = [f"epoch {epoch}" for epoch in (3, 11, 7, 0, 9, 1, 10, 5)]
    for name in sorted(names):
        (path := tmp_path / "initial-checkpoint" / name).touch()
        os.utime(path, (0, 9 + names.index(name) / 4))
    environment = os.environ | {"BLINDTUNE_JOB_DIRECTORY": str(tmp_path)}
    subprocess.run([EXAMPLES / "slurm/job.sh", "true"], env=environment, check=True)
    change_times = [(tmp_path / "checkpoint" / name).stat().st_ctime for name in names]
    assert change_times == sorted(set(change_times))


@pytest.mark.parametrize("target", ["$PWD/weights", "../../../pretrained"])
def test_a_slurm_job_keeps_the_modification_times_when_it_rewrites_a_link(tmp_path, target):
    (tmp_path / "initial-checkpoint/epoch").mkdir(parents=True)
    script = f"""cd "$BLINDTUNE_CHECKPOINT_DIRECTORY"; ln -s "{target}" epoch/link
        touch -hd @5.25 epoch/link; touch -d @7.5 epoch"""
    environment = os.environ | {"BLINDTUNE_JOB_DIRECTORY": str(tmp_path)}
    subprocess.run([EXAMPLES / "slurm/job.sh", "sh", "-c", script], env=environment, check=True)
    link = tmp_path / "checkpoint/epoch/link"
    assert (link.lstat().st_mtime, link.parent.stat().st_mtime) == (5.25, 7.5)
