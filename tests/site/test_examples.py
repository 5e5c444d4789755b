"""The example policies, and the Slurm wrapper against stand-ins for Slurm's commands."""

import os
from pathlib import Path

import numpy as np

from blindtune.site.policy import load_policy
from tests.support.waiting import wait_until

EXAMPLES = Path(__file__).parents[2] / "examples"
MOCK_COMMANDS = {
    "sbatch": 'grep -q hang "$BLINDTUNE_PARAMS_FILE" && echo "$3" >submitted && sleep 60\n'
    'echo 0.5 >"$BLINDTUNE_SCORE_FILE"',
    "scancel": 'echo "$1" >cancelled',
    "squeue": "",
}


def test_example_policies_are_valid():
    assert all(load_policy(path).list_trainers() for path in EXAMPLES.glob("*/policy.toml"))


async def test_pruning_cancels_the_slurm_job(open_backend, tmp_path):
    for name, script in MOCK_COMMANDS.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{script}\n")
        (tmp_path / name).chmod(0o700)
    driver = await open_backend(
        command=(str(EXAMPLES / "slurm/submit.sh"),),
        environment={"PATH": f"{tmp_path}:{os.environ['PATH']}"},
    )
    driver.start_trial("hang")
    await wait_until((tmp_path / "submitted").exists)
    driver.backend.end_trials(np.array([0]))
    assert await driver.train_trial(trial_id=1) == 0.5
    job_name = (tmp_path / "submitted").read_text().removeprefix("--job-name=")
    assert (tmp_path / "cancelled").read_text() == f"--name={job_name}"
