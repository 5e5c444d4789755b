"""Constraints and two objectives on three replicas, whose leader is killed, with real trainers."""

import csv
import io

import pytest
from msgspec.structs import replace

from blindtune.schema.errors import InputError
from blindtune.schema.study import ProvisionalReason, ResultStatus
from tests.end_to_end.replicated import ReplicatedDeployment, poll_until

# A wider model separates the classes better, and is slower. The latency is 100 * width.
TRAINER = """
import numpy as np
def train(params, epochs, completed_epochs, checkpoint_directory):
    (checkpoint_directory / "model").write_text(str(epochs))
    labels = np.arange(20000) % 2
    predictions = np.random.default_rng(0).normal((1 + 3 * params["width"]) * labels)
    return {"predictions": predictions, "labels": labels, "latency_ms": 100 * params["width"]}
"""
POLICY = """
epsilon = 8
minimum_total_noise = 0.0
validation_records = 20000
positive_records = 10000
[trainers.model]
function = "trainer:train"
metrics = ["auc", "sensitivity", "specificity", "auprc"]
measurements.latency_ms = [0, 200]
settings.width = { type = "float", low = 0.0, high = 1.0 }
"""
STUDY = """
name = "screening"
trainer = "model"
metric = "auc"
reported_metrics = ["auprc", "specificity@0.9"]
constraints = ["sensitivity@0.9 >= 0.6", "latency_ms <= 50"]
second_objective = "minimize latency_ms"
measurements.latency_ms = [0, 200]
trial_count = 16
concurrent_trials = 4
rung_epochs = [1, 2]
enqueued = [{ width = 0.3 }, { width = 0.45 }, { width = 0.9 }]
baseline.width = 0.05
search_space.width = { type = "float", low = 0.0, high = 1.0 }
"""


def test_a_constrained_study_with_two_objectives_survives_a_failover(tmp_path):
    with ReplicatedDeployment(tmp_path, POLICY, TRAINER) as deployment:
        deployment.start_processes()
        (path := tmp_path / "study.toml").write_text(STUDY)
        deployment.run_command("study", "create", path)
        poll_until(lambda: deployment.count_releases() >= 5)

        deployment.kill_leader()

        output = deployment.run_command("study", "watch", "screening")
        client = deployment.client
        study = client.get_study("screening")
        best, front = study.recommendation, study.recommendation.pareto_front.trials
        assert best.status == ResultStatus.CONFIRMED and best.feasibility >= 0.9
        assert 0.4 <= best.params["width"] <= 0.5
        assert best.metrics["latency_ms"].estimate == pytest.approx(
            100 * best.params["width"], abs=1
        )
        assert best.baseline_metrics["latency_ms"].estimate == pytest.approx(5, abs=1)
        assert list(best.metrics) == ["sensitivity@0.9", "latency_ms", "auprc", "specificity@0.9"]
        assert 0.9 < best.metrics["auprc"].estimate < 0.98
        widths = [trial.params["width"] for trial in front]
        assert len(widths) >= 2 and 0.17 < min(widths) < max(widths) <= 0.5
        assert "latency_ms <= 50 (probability" in output and "Pareto trial" in output
        table = deployment.run_command("study", "export", "screening")
        for row in csv.DictReader(io.StringIO(table)):
            expected = 100 * float(row["params_width"])
            assert float(row["metrics_latency_ms"] or expected) == pytest.approx(expected, abs=2)

        constraints = ("sensitivity@0.9 >= 0.95", "latency_ms <= 20")
        spec = replace(study.spec, name="none", sampler="external", enqueued=(), baseline=None)
        client.create_study(replace(spec, constraints=constraints))
        metrics = client.evaluate("none", {"width": 0.5}).metrics
        assert metrics["latency_ms"] == pytest.approx(50, abs=2)
        assert "no trial meets" in deployment.run_command("study", "finish", "none", "--watch")
        reasons = client.get_study("none").recommendation.reasons
        assert reasons == (ProvisionalReason.CONSTRAINTS_NOT_MET,)
        with pytest.raises(InputError, match=r"must equal .*latency_ms = \[0.0, 200.0\]"):
            client.create_study(replace(spec, name="narrow", measurements={"latency_ms": (0, 60)}))
        deployment.check_audit_and_logs()
