"""A worker against a coordinator that can send it any job."""

import asyncio
import hashlib
import types
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors import safe_open
from safetensors.numpy import load, save

from blindtune import worker
from blindtune.client.model_transfer import describe_model_file
from blindtune.crypto.model_signatures import (
    create_signing_key,
    get_supplier_key,
    is_from_source,
    sign_model,
)
from blindtune.schema.api import NotFoundError, StudyConflictError, UnavailableError
from blindtune.schema.errors import BlindtuneError, InputError
from blindtune.schema.jobs import Job, JobLease
from blindtune.schema.shared_models import ModelReference, ModelSource
from blindtune.site.trainer_policy import TrainerPolicy
from blindtune.worker import MAX_CONSECUTIVE_FAILURES, Worker, WorkerConfig
from tests.site.builders import is_process_running

TRAINER_SOURCE = """
import os, time
import numpy as np
from safetensors.numpy import load_file, save_file

def train(params, epochs, completed_epochs, checkpoint_directory, seed):
    if params["behavior"] == "raise":
        raise ValueError("patient 7")
    if params["behavior"] == "hang":
        with open("pid.new", "w") as file:
            file.write(str(os.getpid()))
        os.rename("pid.new", "pid")
        time.sleep(1000)
    calls = np.array([seed])
    if completed_epochs:
        calls = load_file(checkpoint_directory / "previous.safetensors")["calls"]
    if params["behavior"] != "forget":
        calls = np.append(calls, [completed_epochs, epochs])
        metadata = {"format": "tf", "classes": "a,b"} if params["behavior"] == "label" else None
        save_file({"calls": calls}, checkpoint_directory / "model.safetensors", metadata)
    if params["behavior"] == "truncate":
        (checkpoint_directory / "model.safetensors").write_bytes(b"")
    if params["behavior"] == "overflow":
        raise OverflowError
    return {"nan": np.float32("nan"), "label": {"history": [1]}}.get(params["behavior"])
"""
CHOICES = ["succeed", "raise", "hang", "forget", "label", "truncate", "overflow", "nan"]
BEHAVIORS = {"type": "categorical", "choices": CHOICES}
TRAINER = TrainerPolicy(function="trainer:train", settings={"behavior": BEHAVIORS}, max_epochs=9)
JOB = Job(index=0, trainer="joint", params={"behavior": "succeed"}, epochs=3, seed=7)


class MockCoordinator:
    """Its study ends after `jobs`. The first upload and the first attachment fail."""

    def __init__(self, directory):
        (directory / "trainer.py").write_text(TRAINER_SOURCE)
        self.directory, self.key = directory, create_signing_key(directory / "key")
        self.source = ModelSource((get_supplier_key(self.key),))
        self.jobs, self.files, self.models, self.failures = [], {}, {}, {}
        self._called_names, self.refusal = set(), None

    async def run_worker(self, *jobs, trainer=TRAINER):
        self.jobs = list(jobs)
        config = WorkerConfig(key="key", trainers={"joint": trainer}, lease_seconds=1)
        await Worker(self, "study", config, self.directory).serve_jobs()

    def add_file(self, content):
        self.files[digest := hashlib.sha256(content).hexdigest()] = content
        return ModelReference(digest, len(content))

    def get_calls(self, job_index=0):
        return load(self.files[self.models[job_index].digest])["calls"].tolist()

    def _fail_first_call(self, name):
        if name not in self._called_names:
            self._called_names.add(name)
            raise UnavailableError("no leader")

    async def get_study(self, name):
        return types.SimpleNamespace(spec=types.SimpleNamespace(shared_models=self.source))

    async def lease_job(self, name, worker_id, job_index, lease_seconds):
        if job_index is not None:
            is_lost = (self.directory / "pid").exists()
            return JobLease(None if is_lost else JOB, lease_seconds, False)
        job = self.jobs.pop(0) if self.jobs else None
        return JobLease(job, lease_seconds, job is None)

    async def upload_model(self, path):
        self._fail_first_call("upload")
        return self.add_file(path.read_bytes())

    async def download_model(self, model, path):
        Path(path).write_bytes(self.files[model.digest])

    async def attach_model(self, name, job_index, model):
        self._fail_first_call("attach")
        if self.refusal:
            raise InputError(self.refusal)
        self.models[job_index] = model
        return True

    async def fail_job(self, name, job_index, message):
        self.failures[job_index] = message


@pytest.fixture
def coordinator(tmp_path, monkeypatch):
    monkeypatch.setattr(worker, "POLL_SECONDS", 0)
    return MockCoordinator(tmp_path)


async def test_worker_signs_its_model_and_resumes_from_it(coordinator):
    await coordinator.run_worker(JOB)
    model = coordinator.models[0]
    assert is_from_source(model, "joint", coordinator.source)
    await coordinator.run_worker(
        replace(JOB, index=1, epochs=9, previous_model=model, previous_epochs=3)
    )
    assert coordinator.get_calls(1) == [7, 0, 3, 3, 9]


@pytest.mark.parametrize("changes", [{"previous_epochs": 1}, {"seed": 8}])
async def test_worker_does_not_resume_from_another_training(coordinator, changes):
    await coordinator.run_worker(JOB)
    job = replace(JOB, index=1, epochs=9, previous_model=coordinator.models[0], previous_epochs=3)
    await coordinator.run_worker(replace(job, **changes))
    assert coordinator.get_calls(1)[1:] == [0, 9]


@pytest.mark.parametrize("signer", ["nobody", "other key", "other trainer"])
async def test_worker_does_not_resume_from_another_suppliers_weights(coordinator, signer):
    model = coordinator.add_file(save({"calls": np.array([666])}))
    if signer == "other key":
        model = sign_model(model, "joint", create_signing_key(coordinator.directory / "other"))
    elif signer == "other trainer":
        model = sign_model(model, "other", coordinator.key)
    await coordinator.run_worker(replace(JOB, previous_model=model, previous_epochs=1))
    assert coordinator.get_calls() == [7, 0, 3]


@pytest.mark.parametrize(
    ("changes", "expected_error"),
    [
        ({"epochs": 10}, "above max_epochs = 9"),
        ({"params": {"behavior": "other"}}, "exceeds the worker's bounds"),
        ({"params": {"model_file": "x"}}, "'model_file' is not among the settings"),
        ({"trainer": "other"}, "lacks the study's trainer 'other'"),
        ({"previous_epochs": 3}, "previous_epochs = 3"),
    ],
)
async def test_job_beyond_the_bounds_stops_the_worker(coordinator, changes, expected_error):
    with pytest.raises(InputError, match=expected_error):
        await coordinator.run_worker(replace(JOB, **changes))
    assert (coordinator.models, coordinator.failures) == ({}, {})


async def test_worker_with_another_key_leases_no_job(coordinator):
    coordinator.source = ModelSource(("a" * 64,))
    with pytest.raises(InputError, match=r"not in shared_models\.suppliers"):
        await coordinator.run_worker(JOB)
    assert coordinator.jobs == [JOB]


async def test_broken_trainer_fails_a_few_trials_and_then_stops_the_worker(coordinator, caplog):
    behaviors = ["forget", "succeed", *["raise"] * (MAX_CONSECUTIVE_FAILURES + 1)]
    jobs = [
        replace(JOB, index=i, seed=i, params={"behavior": name}) for i, name in enumerate(behaviors)
    ]
    with pytest.raises(BlindtuneError, match="jobs in a row failed"):
        await coordinator.run_worker(*jobs)
    assert coordinator.failures == {
        0: "the trainer wrote no model.safetensors",
        **dict.fromkeys([2, 3, 4], "the trainer exited with code 1"),
    }
    assert "patient 7" in caplog.text


async def test_retries_of_one_failing_configuration_stop_no_worker(coordinator):
    indices = range(MAX_CONSECUTIVE_FAILURES + 1)
    await coordinator.run_worker(
        *(replace(JOB, index=i, params={"behavior": "raise"}) for i in indices)
    )
    assert list(coordinator.failures) == list(indices)


@pytest.mark.parametrize(
    ("behavior", "refusal", "expected_cause"),
    [
        ("overflow", None, "the training diverged"),
        ("nan", None, "the training diverged"),
        ("truncate", None, "not a safetensors file"),
        ("succeed", "other tensor names", "other tensor names"),
    ],
)
async def test_unusable_models_fail_their_trials_and_stop_no_worker(
    coordinator, behavior, refusal, expected_cause
):
    coordinator.refusal, indices = refusal, range(MAX_CONSECUTIVE_FAILURES + 2)
    await coordinator.run_worker(
        *(replace(JOB, index=i, params={"behavior": behavior}) for i in indices)
    )
    assert not coordinator.models
    assert all(expected_cause in coordinator.failures[index] for index in indices)


@pytest.mark.parametrize(
    ("behavior", "expected"),
    [("label", {"format": "tf", "classes": "a,b"}), ("succeed", {"format": "pt"})],
)
async def test_model_keeps_its_metadata_and_is_resumed(coordinator, tmp_path, behavior, expected):
    await coordinator.run_worker(job := replace(JOB, params={"behavior": behavior}))
    previous = {"previous_model": coordinator.models[0], "previous_epochs": 3}
    await coordinator.run_worker(replace(job, index=1, epochs=9, **previous))
    assert coordinator.get_calls(1) == [7, 0, 3, 3, 9]
    (path := tmp_path / "downloaded").write_bytes(coordinator.files[coordinator.models[1].digest])
    with safe_open(path, "numpy") as file:
        assert file.metadata().items() >= expected.items()


async def test_lost_lease_stops_the_trainer(coordinator):
    async with asyncio.timeout(120):
        await coordinator.run_worker(replace(JOB, params={"behavior": "hang"}))
    assert not is_process_running((coordinator.directory / "pid").read_text())
    assert (coordinator.models, coordinator.failures) == ({}, {})


@pytest.mark.parametrize("error", [StudyConflictError("no space"), NotFoundError("upload it")])
async def test_trained_model_outlasts_a_full_store_and_a_lost_upload(tmp_path, monkeypatch, error):
    coordinator, errors = MockCoordinator(tmp_path), [error]
    attach_model = coordinator.attach_model

    async def fail_once(*arguments):
        if errors:
            raise errors.pop()
        return await attach_model(*arguments)

    coordinator.attach_model = fail_once
    monkeypatch.setattr(worker, "UPLOAD_RETRY_SECONDS", 0)
    await coordinator.run_worker(JOB)
    assert coordinator.get_calls() == [7, 0, 3]


async def test_model_that_its_label_makes_too_large_fails_its_job(tmp_path, monkeypatch):
    coordinator = MockCoordinator(tmp_path)
    size = len(save({"calls": np.array([7, 0, 3])}))
    monkeypatch.setattr("blindtune.schema.model_files.MAX_MODEL_BYTES", size)
    coordinator.upload_model = lambda path: asyncio.to_thread(describe_model_file, path)
    await coordinator.run_worker(JOB)
    assert f"the limit is {size}" in coordinator.failures[0]


@pytest.mark.parametrize(
    ("text", "has_diverged"),
    [("nan", True), ('{"score": NaN}', True), ("0.5", False), ("done", False), ("", False)],
)
async def test_a_command_reports_a_divergence_in_its_score_file(coordinator, text, has_diverged):
    (coordinator.directory / "weights").write_bytes(save({"calls": np.ones(1)}))
    script = 'cp weights "$BLINDTUNE_CHECKPOINT_DIRECTORY/model.safetensors"\n'
    script += 'echo "$0" >"$BLINDTUNE_SCORE_FILE"'
    trainer = replace(TRAINER, function=None, command=("sh", "-c", script, text))
    await coordinator.run_worker(JOB, trainer=trainer)
    assert coordinator.failures == ({0: "the training diverged"} if has_diverged else {})
    assert (0 in coordinator.models) != has_diverged
