"""The Optuna example and the CLI drive a study on three replicas, whose leader is killed."""

import json
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest
from msgspec.structs import replace

from blindtune.client import EvaluationFailedError
from tests.end_to_end.replicated import SITE_NAMES, ReplicatedDeployment, poll_until

EXAMPLE = Path(__file__).parents[2] / "examples/optuna/drive_study.py"
NAME, TRIAL_COUNT = "digits-optuna", 10
TRAINER = """
import math
def train(params, epochs, completed_epochs, checkpoint_directory, study_name, trial_number):
    if params["alpha"] == 7:
        raise MemoryError
    if study_name:
        with open("calls.txt", "a") as file:
            print(study_name, trial_number, epochs, file=file)
    (checkpoint_directory / "model").write_text(str(epochs))
    return 0.9 - 0.05 * (math.log10(params["learning_rate_init"]) + 2) ** 2 - 0.3 / epochs
"""
POLICY = """
epsilon = 3
minimum_total_noise = 0.0
validation_records = 100000
[trainers.digits-mlp]
function = "trainer:train"
settings.learning_rate_init = { type = "float", low = 1e-4, high = 1.0, log = true }
settings.alpha = { type = "float", low = 1e-5, high = 10.0, log = true }
"""


def test_an_external_sampler_trains_each_request_once_across_a_failover(tmp_path):
    with ReplicatedDeployment(tmp_path, POLICY, TRAINER) as deployment:
        deployment.start_processes()
        client, command = deployment.client, [EXAMPLE, deployment.user_kit, str(TRIAL_COUNT)]
        example = subprocess.Popen([sys.executable, *command], stdout=subprocess.PIPE, text=True)
        deployment.enter_context(example)
        deployment.callback(example.kill)
        poll_until(lambda: deployment.count_releases() >= 5)

        deployment.kill_leader()

        assert example.communicate()[0].startswith("confirmed: ")
        export = client.export_study(NAME)
        rows = [row for row in export.evaluations if not row.is_confirmation]
        counts = Counter((json.dumps(row.params), row.epochs) for row in rows)
        assert set(counts.values()) == {1} and len({row.trial for row in rows}) == TRIAL_COUNT
        for name in SITE_NAMES:
            calls = (tmp_path / name / "calls.txt").read_text().splitlines()
            assert len(calls) == len(set(calls)) <= len(export.evaluations)
        repeat = client.evaluate(NAME, rows[0].params, epochs=3.0)
        assert (repeat.score, repeat.trial) == (rows[0].mean, rows[0].trial)

        client.create_study(replace(export.study.spec, name="manual"))
        params = json.dumps({"learning_rate_init": 0.01, "alpha": 1.0})
        assert "released" in deployment.run_command("study", "evaluate", "manual", params)
        output = deployment.run_command(
            "study", "evaluate", "manual", params, "--epochs=3", "--json"
        )
        assert json.loads(output)["score"] == pytest.approx(0.8, abs=0.01)
        with pytest.raises(EvaluationFailedError, match="trainers failed"):
            client.evaluate("manual", {"learning_rate_init": 0.01, "alpha": 7})
        assert "Confirmed" in deployment.run_command("study", "finish", "manual", "--watch")
        deployment.check_audit_and_logs()
