import math
import sys

import numpy as np
import pytest

from blindtune.site.core.effects import TrainingBatch
from blindtune.site.training import subprocess_backend
from blindtune.site.training.subprocess_backend import SubprocessBackend
from blindtune.site.training.trainer_process import TrainerProcess
from blindtune.site.training.training_queue import TrainingQueue
from tests.site.builders import (
    BEHAVIOR_SPACE,
    BEHAVIORS,
    create_policy,
    create_terms,
    is_process_running,
    read_trainer_events,
)
from tests.support.waiting import wait_until

TERMS = create_terms(search_space=BEHAVIOR_SPACE)
COMMAND = {"command": (sys.executable, "sample_trainer.py", "--fixed-option")}
FAILURE = "failure"


def create_batch(behaviors, rung=0, first_trial_id=0):
    trial_ids = first_trial_id + np.arange(len(behaviors))
    codes = np.array([[float(BEHAVIORS.index(behavior))] for behavior in behaviors])
    epochs = np.full(len(behaviors), TERMS.rung_epochs[rung])
    return TrainingBatch(TERMS, trial_ids * 8 + rung, trial_ids, codes, epochs)


class RecordingSink(dict):
    def report_results(self, evaluation_ids, scores):
        self.update(zip(evaluation_ids.tolist(), scores.tolist(), strict=True))

    def report_failures(self, evaluation_ids):
        self.update(dict.fromkeys(evaluation_ids.tolist(), FAILURE))


@pytest.fixture
def open_backend(tmp_path, exit_stack):
    async def open_with(**fields):
        backend = SubprocessBackend(create_policy(tmp_path, **fields), tmp_path, tmp_path / "data")
        sink = RecordingSink()
        await backend.open(sink)
        exit_stack.push_async_callback(backend.close)
        return backend, sink

    return open_with


async def train_batch(backend, sink, batch):
    backend.start_trainings(batch)
    await wait_until(lambda: set(batch.evaluation_ids.tolist()) <= set(sink))
    return [sink[evaluation_id] for evaluation_id in batch.evaluation_ids.tolist()]


async def wait_for_exit(event):
    await wait_until(lambda: not any(map(is_process_running, event["pids"])))


@pytest.mark.parametrize("fields", [{}, {"preload": False}, COMMAND])
async def test_training_resumes_after_a_missed_rung_and_a_restart(open_backend, tmp_path, fields):
    backend, sink = await open_backend(**fields)
    assert await train_batch(backend, sink, create_batch([BEHAVIORS[-1]])) == [0.01]
    await backend.close()
    backend, sink = await open_backend(**fields)
    assert await train_batch(backend, sink, create_batch([BEHAVIORS[-1]], rung=2)) == [0.09]
    events = read_trainer_events(tmp_path)
    assert [event["saved_epochs"] for event in events] == [0, 1]
    assert {event["behavior"] for event in events} == {BEHAVIORS[-1]}
    assert len(list((tmp_path / "data/checkpoints/0").iterdir())) == 1


@pytest.mark.parametrize("fields", [{}, COMMAND])
async def test_crash_costs_one_evaluation_and_leaks_no_output(
    open_backend, tmp_path, caplog, fields
):
    backend, sink = await open_backend(**fields)
    scores = await train_batch(backend, sink, create_batch(["raise", "kill", "text", "succeed"]))
    assert scores == [FAILURE, FAILURE, FAILURE, 0.01]
    assert "exited with code 1" in caplog.text
    assert "731592" not in caplog.text
    assert "ValueError: 0.731592" in (tmp_path / "data/failed-trainings/0.log").read_text()
    assert len(read_trainer_events(tmp_path, "import")) == (4 if fields else 1)


async def test_arithmetic_overflow_is_a_diverged_run_not_a_failure(open_backend):
    backend, sink = await open_backend()
    assert math.isnan((await train_batch(backend, sink, create_batch(["overflow"])))[0])


async def test_timeout_kills_the_process_group_and_costs_one_evaluation(open_backend, tmp_path):
    backend, sink = await open_backend(timeout_seconds=6)
    assert await train_batch(backend, sink, create_batch(["hang", "succeed"])) == [FAILURE, 0.01]
    await wait_for_exit(read_trainer_events(tmp_path)[0])


@pytest.mark.parametrize(
    "fields", [{"function": "missing:train"}, {"command": ("./missing",)}, {"python": "./missing"}]
)
async def test_missing_trainer_fails_each_evaluation(open_backend, fields):
    backend, sink = await open_backend(**fields)
    assert await train_batch(backend, sink, create_batch(["succeed"] * 2)) == [FAILURE] * 2


async def test_training_that_is_cancelled_while_its_runner_starts_is_not_requested(
    open_backend, monkeypatch
):
    backend, sink = await open_backend()
    requested_params, start, run_request = [], TrainerProcess.start, TrainerProcess.run_request

    async def cancel_and_start(*arguments):
        backend.cancel_evaluations(np.array([0]))
        await start(*arguments)

    async def record_request(process, request, interruption):
        requested_params.append(request["params"])
        return await run_request(process, request, interruption)

    monkeypatch.setattr(TrainerProcess, "start", cancel_and_start)
    monkeypatch.setattr(TrainerProcess, "run_request", record_request)
    backend.start_trainings(create_batch(["hang", "succeed"]))
    await wait_until(lambda: sink)
    assert requested_params == [{"behavior": "succeed"}]


async def test_cancellation_keeps_the_last_checkpoint_and_the_import(open_backend, tmp_path):
    backend, sink = await open_backend()
    await train_batch(backend, sink, create_batch(["hang at 3"]))
    backend.start_trainings(create_batch(["hang at 3"], rung=1))
    await wait_until(lambda: len(read_trainer_events(tmp_path)) == 2)
    backend.cancel_evaluations(np.array([1]))
    await wait_for_exit(read_trainer_events(tmp_path)[1])
    assert await train_batch(backend, sink, create_batch(["hang at 3"], rung=2)) == [0.09]
    assert 1 not in sink
    assert read_trainer_events(tmp_path)[2]["saved_epochs"] == 1
    assert len(read_trainer_events(tmp_path, "import")) == 1


async def test_pruning_stops_the_training_and_frees_the_disk(open_backend, tmp_path):
    backend, sink = await open_backend()
    await train_batch(backend, sink, create_batch(["hang at 3"]))
    backend.start_trainings(create_batch(["hang at 3"], rung=1))
    await wait_until(lambda: len(read_trainer_events(tmp_path)) == 2)
    backend.end_trials(np.array([0, 77]))
    await wait_for_exit(read_trainer_events(tmp_path)[1])
    await wait_until(lambda: not list((tmp_path / "data").glob("*/*")))
    assert list(sink) == [0]


async def test_slots_limit_concurrency_and_close_kills_trainings(open_backend, tmp_path):
    backend, _ = await open_backend(training_slots=2)
    backend.start_trainings(create_batch(["hang"] * 5))
    await wait_until(lambda: len(read_trainer_events(tmp_path)) == 2)
    backend.cancel_evaluations(np.array([4 * 8]))
    assert (backend.get_counts()["running"], backend.get_counts()["queued"]) == (2, 2)
    await backend.close()
    for event in read_trainer_events(tmp_path):
        await wait_for_exit(event)


async def test_checkpoint_of_another_configuration_is_not_resumed(open_backend, tmp_path):
    backend, sink = await open_backend()
    await train_batch(backend, sink, create_batch(["hang at 3"]))
    await train_batch(backend, sink, create_batch(["succeed"], rung=1))
    assert read_trainer_events(tmp_path)[1]["saved_epochs"] == 0


async def test_idle_slot_restarts_its_runner(open_backend, tmp_path, monkeypatch):
    monkeypatch.setattr(subprocess_backend, "IDLE_TIMEOUT_SECONDS", 0)
    backend, sink = await open_backend()
    for rung in range(2):
        await train_batch(backend, sink, create_batch(["succeed"], rung))
        await wait_until(lambda: backend.get_counts()["running"] == 0)
    assert sink == {0: 0.01, 1: 0.03}
    assert len(read_trainer_events(tmp_path, "import")) == 2


def test_queue_splits_batches_in_arrival_order():
    queue = TrainingQueue()
    queue.push_batch(create_batch(["succeed"] * 3))
    queue.push_batch(create_batch(["succeed"] * 3, first_trial_id=3))
    queue.remove_evaluations(np.array([8, 999]))
    assert [batch.trial_ids.tolist() for batch in queue.pop_batches(3)] == [[0, 2], [3]]
    assert len(queue) == 2
    assert [batch.trial_ids.tolist() for batch in queue.pop_batches(9)] == [[4, 5]]
