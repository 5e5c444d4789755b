import math
import sys

import numpy as np
import pytest

from blindtune.site.training import subprocess_backend
from blindtune.site.training.trainer_process import TrainerProcess
from tests.site.backend_driver import FAILURE
from tests.site.builders import BEHAVIORS, create_terms, is_process_running, read_trainer_events
from tests.support.waiting import wait_until

COMMAND = {"command": (sys.executable, "sample_trainer.py", "--fixed-option")}


async def wait_for_exit(event):
    await wait_until(lambda: not any(map(is_process_running, event["pids"])))


@pytest.mark.parametrize("fields", [{}, {"preload": True}, COMMAND])
async def test_training_resumes_after_a_missed_rung_and_a_restart(open_backend, tmp_path, fields):
    driver = await open_backend(**fields)
    assert await driver.train_trial(BEHAVIORS[-1]) == 0.01
    await driver.backend.close()
    driver = await open_backend(**fields)
    assert await driver.train_trial(BEHAVIORS[-1], rung=2) == 0.09
    events = read_trainer_events(tmp_path)
    assert [event["saved_epochs"] for event in events] == [0, 1, 3]
    assert {event["behavior"] for event in events} == {BEHAVIORS[-1]}
    assert len(list((tmp_path / "data/checkpoints").rglob("epochs"))) == 1
    assert len(read_trainer_events(tmp_path, "check")) == 2


@pytest.mark.parametrize("fields", [{}, COMMAND])
async def test_crash_costs_one_evaluation_and_leaks_no_output(
    open_backend, tmp_path, caplog, fields
):
    driver = await open_backend(**fields)
    behaviors = ["raise", "kill", "text", "succeed"]
    assert [await driver.train_trial(behavior) for behavior in behaviors] == [*[FAILURE] * 3, 0.01]
    assert "exited with code 1" in caplog.text
    assert "731592" not in caplog.text
    outputs = [path.read_text() for path in (tmp_path / "data/failed-trainings").iterdir()]
    assert any("ValueError: 0.731592" in output for output in outputs)


async def test_arithmetic_overflow_is_a_diverged_run_not_a_failure(open_backend):
    assert math.isnan(await (await open_backend()).train_trial("overflow"))


async def test_timeout_kills_the_processes_and_costs_one_evaluation(open_backend, tmp_path):
    driver = await open_backend(timeout_seconds=3)
    driver.start_trial("hang")
    await driver.train_trial(trial_id=1)  # It is queued for longer than the timeout.
    assert driver.results == {0: FAILURE, 8: 0.01}
    await wait_for_exit(read_trainer_events(tmp_path)[0])


@pytest.mark.parametrize(
    "fields", [{"function": "missing:train"}, {"command": ("./missing",)}, {"python": "./missing"}]
)
async def test_missing_trainer_fails_each_evaluation(open_backend, fields):
    driver = await open_backend(**fields)
    assert [await driver.train_trial() for _ in range(2)] == [FAILURE] * 2


async def test_training_that_is_cancelled_while_its_runner_starts_is_not_requested(
    open_backend, monkeypatch, tmp_path
):
    await (await open_backend()).backend.close()
    driver, start_runner = await open_backend(), TrainerProcess._start_runner

    async def cancel_and_start(*arguments):
        driver.backend.cancel_evaluations(np.array([0]))
        return await start_runner(*arguments)

    monkeypatch.setattr(TrainerProcess, "_start_runner", cancel_and_start)
    driver.start_trial("hang")
    await driver.train_trial(trial_id=1)
    assert [event["behavior"] for event in read_trainer_events(tmp_path)] == ["succeed"]


async def test_cancellation_keeps_the_last_checkpoint_and_the_import(open_backend, tmp_path):
    driver = await open_backend(preload=True)
    await driver.train_trial("hang at 3")
    imports = read_trainer_events(tmp_path, "import")
    driver.start_trial("hang at 3", rung=1)
    await wait_until(lambda: len(read_trainer_events(tmp_path)) == 2)
    driver.backend.cancel_evaluations(np.array([1]))
    await wait_for_exit(read_trainer_events(tmp_path)[1])
    (tmp_path / "proceed").touch()
    assert await driver.train_trial("hang at 3", rung=2) == 0.09
    assert 1 not in driver.results
    assert read_trainer_events(tmp_path)[2]["saved_epochs"] == 1
    assert read_trainer_events(tmp_path, "import") == imports


async def test_pruning_stops_the_training_and_frees_the_disk(open_backend, tmp_path):
    driver = await open_backend()
    await driver.train_trial("hang at 3")
    driver.start_trial("hang at 3", rung=1)
    await wait_until(lambda: len(read_trainer_events(tmp_path)) == 2)
    driver.backend.end_trials(np.array([0, 77]))
    await wait_for_exit(read_trainer_events(tmp_path)[1])
    directories = [tmp_path / "data/checkpoints", tmp_path / "data/scratch"]
    await wait_until(lambda: not any(list(directory.iterdir()) for directory in directories))
    assert list(driver.results) == [0]


async def test_slots_limit_concurrency_and_close_kills_trainings(open_backend, tmp_path):
    driver = await open_backend(training_slots=2)
    for trial_id in range(5):
        driver.start_trial("hang", trial_id)
    await wait_until(lambda: len(read_trainer_events(tmp_path)) == 2)
    driver.backend.cancel_evaluations(np.array([4 * 8]))
    counts = driver.backend.get_counts()
    assert (counts["running"], counts["queued"]) == (2, 2)
    await driver.backend.close()
    for event in read_trainer_events(tmp_path):
        await wait_for_exit(event)


@pytest.mark.parametrize(("is_confirmation", "expected"), [(False, 0.013), (True, 0.0)])
async def test_score_does_not_depend_on_the_rungs_that_a_site_was_assigned(
    open_backend, is_confirmation, expected
):
    driver = await open_backend("""
        def train(completed_epochs, checkpoint_directory, **_):
            with open(checkpoint_directory / "calls", "a") as file:
                file.write(str(completed_epochs))
            return "0." + (checkpoint_directory / "calls").read_text()
    """)
    for trial_id, assigned_rungs in enumerate([(), (0,), (1,), (2,)]):
        for rung in assigned_rungs:
            await driver.train_trial(trial_id=trial_id, rung=rung)
        score = await driver.train_trial(trial_id=trial_id, rung=2, is_confirmation=is_confirmation)
        assert score == expected


async def test_checkpoint_of_another_configuration_is_not_resumed(open_backend, tmp_path):
    driver = await open_backend()
    await driver.train_trial("hang at 3")
    await driver.train_trial("succeed", rung=1)
    assert read_trainer_events(tmp_path)[1]["saved_epochs"] == 0


async def test_idle_slot_restarts_its_runner(open_backend, tmp_path, monkeypatch):
    monkeypatch.setattr(subprocess_backend, "IDLE_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr(subprocess_backend, "IDLE_THRESHOLD_SECONDS", 0)
    driver = await open_backend(preload=True)
    await driver.train_trial()
    import_count = len(read_trainer_events(tmp_path, "import"))
    assert await driver.train_trial(rung=1) == 0.03
    assert len(read_trainer_events(tmp_path, "import")) > import_count


@pytest.mark.parametrize(
    ("definition", "expected_score"),
    [
        ({"type": "float", "low": 0, "high": 1}, 0.75),
        ({"type": "categorical", "choices": [0.5, 1.0]}, 0.75),
        ({"type": "categorical", "choices": [1, 1.0]}, 0.25),
        ({"type": "int", "low": 0, "high": 1}, 0.25),
    ],
)
async def test_a_trainer_gets_a_number_in_the_type_of_its_policy(
    open_backend, definition, expected_score
):
    source = """
        def train(params, epochs, completed_epochs, checkpoint_directory):
            (checkpoint_directory / "model").write_text(str(epochs))
            return 0.75 if isinstance(params["fraction"], float) else 0.25
    """
    driver = await open_backend(source, settings={"fraction": definition})
    driver.terms = create_terms(search_space={"fraction": {"type": "categorical", "choices": [1]}})
    assert await driver.train_trial({"fraction": 1}) == expected_score
