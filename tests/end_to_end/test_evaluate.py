"""`blindtune evaluate` on three replicas, which are killed and lose their disks meanwhile."""

import json
import os
import shutil
import subprocess

import numpy as np
import pytest
from safetensors.numpy import save_file
from sklearn.metrics import roc_auc_score

from blindtune.schema.model_files import compute_file_digest
from tests.end_to_end.replicated import BLINDTUNE, SITE_NAMES, ReplicatedDeployment, poll_until

SLOPES = {"new": (1.0, 0.0), "old": (0.3, 1.0), "unknown": (1.0, 1.0)}
TRAINER = """
import os, time
import numpy as np

def create_records():
    labels = np.arange(1000) % 2
    return np.random.default_rng(0).normal(labels[:, None] * [1.5, 0]), labels

def predict(weights, indices=slice(None)):
    features, labels = create_records()
    open("calls.txt", "a").write("call\\n")
    while os.path.exists("../hold"):
        time.sleep(0.1)
    return {"predictions": (features @ weights["slopes"])[indices], "labels": labels[indices]}
"""
POLICY = """
epsilon = 1000
minimum_total_noise = 0.02
validation_records = 1000
positive_records = 500
negative_records = 500
training_slots = 2
exposure_budget = 10000
[trainers.joint]
function = "trainer:predict"
metrics = ["auc"]
[trainers.joint.shared_models]
template = "../old.safetensors"
trusted_digests = {digests}
accept_untrusted = true
block_seconds = 4
"""


class ModelDeployment(ReplicatedDeployment):
    def __init__(self, directory):
        self.digests = {}
        for name, slopes in SLOPES.items():
            tensors = {"slopes": np.array(slopes), "padding": np.zeros(2**20)}
            save_file(tensors, path := directory / f"{name}.safetensors")
            self.digests[name] = compute_file_digest(path)
        policy = POLICY.format(digests=[self.digests["new"], self.digests["old"]])
        super().__init__(directory, policy, TRAINER)

    def list_options(self, *names):
        paths = [self.directory / f"{name}.safetensors" for name in names]
        files = [
            f"{option}={path}"
            for option, path in zip(("--model", "--against"), paths, strict=False)
        ]
        return ["evaluate", *files, "--trainer=joint", "--metric=auc"]

    def list_files(self, replica_name):
        return {path.name for path in self.directory.glob(f"{replica_name}/data/models/*")}

    def count_calls(self):
        return [
            len((self.directory / name / "calls.txt").read_text().split()) for name in SITE_NAMES
        ]

    def replace_leader_s_disk(self):
        name = self.client.get_status().replica_name
        command = self._processes[name].args
        self.kill_leader()
        self._processes[name].wait()
        shutil.rmtree(self.directory / name / "data")
        self._start_process(name, *command[len(BLINDTUNE) : -2])
        poll_until(
            lambda: all(
                item.status and not item.status.problem for item in self.client.check_replicas()
            )
        )
        return name


def compute_plaintext_score(name):
    namespace = {}
    exec(TRAINER, namespace)
    features, labels = namespace["create_records"]()
    return roc_auc_score(labels, features @ SLOPES[name])


def test_comparison_outlasts_killed_leaders_and_empty_disks(tmp_path):
    with ModelDeployment(tmp_path) as deployment:
        deployment.start_processes()
        client, initial_counts = deployment.client, np.array(deployment.count_calls())
        leader_name, options = (
            client.get_status().replica_name,
            deployment.list_options("new", "old"),
        )
        assert "No site pays exposure" in deployment.run_command(*options, "--dry-run")
        assert not client.list_studies() and not deployment.list_files(leader_name)
        (tmp_path / "hold").touch()
        environment = os.environ | {"BLINDTUNE_KIT": str(deployment.user_kit)}
        command = [*BLINDTUNE, *options, "--json"]
        process = subprocess.Popen(command, env=environment, stdout=subprocess.PIPE)
        deployment.enter_context(process)
        deployment.callback(process.kill)

        poll_until(lambda: deployment.list_files(leader_name))
        deployment.replace_leader_s_disk()
        poll_until(lambda: (deployment.count_calls() == initial_counts + 2).all())
        wiped_name = deployment.replace_leader_s_disk()
        digests = {deployment.digests["new"], deployment.digests["old"]}
        poll_until(lambda: deployment.list_files(wiped_name) == digests)
        (tmp_path / "hold").unlink()

        comparison = json.loads(process.communicate()[0])["comparison"]
        assert process.returncode == 0 and comparison["has_equal_cohorts"]
        expected = list(map(compute_plaintext_score, ("new", "old")))
        estimates = [*(item["score"] for item in comparison["scores"]), comparison["difference"]]
        for value, truth in zip(estimates, [*expected, expected[0] - expected[1]], strict=True):
            margin = value["upper_bound"] - value["estimate"]
            assert margin < 0.03 and value["estimate"] == pytest.approx(truth, abs=3.5 * margin)
        output = deployment.run_command(*options)
        assert "new.safetensors scores better than old.safetensors" in output
        assert deployment.count_releases() == 2
        assert (deployment.count_calls() == initial_counts + 2).all()

        options = [*deployment.list_options("unknown"), "--budget-fraction=0.5"]
        assert "4 sites do not trust the models" in deployment.run_command(*options, "--dry-run")
        path = tmp_path / "unknown.safetensors"
        study = client.compare_models(path, trainer="joint", metric="auc", budget_fraction=0.5)
        score = study.comparison.scores[0].score
        assert score.upper_bound - score.estimate < 0.02
        assert score.estimate == pytest.approx(compute_plaintext_score("unknown"), abs=0.06)
        spent = [site.exposure_fraction_spent for site in client.list_sites()]
        assert spent == pytest.approx([0.25] * 4, rel=1e-3)
        deployment.check_audit_and_logs()
