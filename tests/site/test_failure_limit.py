"""Every failure and hang that the coordinator can see is charged, and their number is limited."""

import shutil
import textwrap

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.site.training import trainer_health
from blindtune.site.training.training import TrainerId
from tests.site.backend_driver import FAILURE, INTERRUPTION, BackendDriver
from tests.site.builders import create_policy
from tests.support.waiting import wait_until

TRAINER = """
    import pathlib, time
    def train(params, study_name, trial_number, **_):
        marker = pathlib.Path(f"started-{trial_number}")
        if study_name and not marker.exists():
            marker.touch()
            if params["behavior"] == "hang":
                time.sleep(300)
            raise ValueError
        return 0.5
"""


async def cancel_hanging_training(driver, directory):
    driver.start_trial("hang")
    await wait_until((directory / "started-0").exists)
    driver.backend.end_trials(np.array([0]))
    await wait_until(lambda: not driver.backend._running)


async def test_failures_that_no_retry_reproduces_block_the_trainer(tmp_path):
    (tmp_path / "trainer.py").write_text(textwrap.dedent(TRAINER))
    policy = replace(create_policy(tmp_path, function="trainer:train"), max_failed_trainings=2)
    results, alarms = [], []
    for number in range(4):
        if number == 3:
            trainer_health.clear_blocked_regions(tmp_path / "data")
        driver = BackendDriver(policy, tmp_path)
        await driver.backend.open(driver)
        try:
            results.append(await driver.train_trial(trial_id=number, trial_numbers=number))
        finally:
            await driver.backend.close()
        alarms += driver.alarms
    assert results == [0.5, 0.5, FAILURE, 0.5]
    assert alarms == [
        "trainer model has failed in 2 trainings, so the site no longer serves it",
        "all settings of trainer model are still blocked, after its failures or damage to its "
        "health record, until `site clear-alarms`",
    ]


async def test_a_fully_blocked_trainer_is_suspended_until_its_block_is_cleared(
    run_outages, tmp_path
):
    """The leader keeps counting a site that reports failures, and would release without it."""
    driver = await run_outages(3)
    assert driver.health.error is None
    assert driver.backend.is_suspended(driver.terms)
    trainer_health.clear_blocked_regions(tmp_path / "data")
    assert not driver.backend.is_suspended(driver.terms)


async def test_a_failure_counts_if_its_evaluation_is_cancelled_during_the_outage_detection(
    open_backend, tmp_path
):
    driver = await open_backend("""
        import pathlib, time
        def train(study_name, **_):
            if study_name:
                pathlib.Path("failed").touch()
                raise ValueError
            if pathlib.Path("failed").exists():
                pathlib.Path("started-0").touch()
                time.sleep(300)
            return 0.5
    """)
    await cancel_hanging_training(driver, tmp_path)
    assert driver.health._record.failure_count == 1


async def test_the_files_of_a_killed_agent_count_the_failures_of_every_slot(open_backend, tmp_path):
    source = """
        import pathlib, time
        def train(study_name, **_):
            assert not study_name
            if pathlib.Path("hang").exists():
                time.sleep(300)
            return 0.5
    """
    driver = await open_backend(source, training_slots=3)
    (tmp_path / "hang").touch()
    for trial_id in range(5):
        driver.start_trial(trial_id=trial_id)
    await wait_until(lambda: len(driver.charged_failures) == 3)
    shutil.copytree(tmp_path / "data/trainer-health", tmp_path / "at-kill")
    await driver.backend.close()
    shutil.copytree(tmp_path / "at-kill", tmp_path / "data/trainer-health", dirs_exist_ok=True)
    (tmp_path / "hang").unlink()

    restarted = await open_backend(source, training_slots=3)

    assert restarted.health._record.failure_count == len(driver.charged_failures) == 3


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a training's duration is visible, and is not charged",
)
async def test_a_hang_is_charged_however_early_it_is_cancelled(open_backend, tmp_path):
    await cancel_hanging_training(driver := await open_backend(TRAINER), tmp_path)
    assert driver.charged_failures


@pytest.mark.parametrize("cleared_failure_count", [0, 2])
def test_clearing_the_alarms_resets_the_failure_count_once(tmp_path, cleared_failure_count):
    policy = replace(create_policy(tmp_path, function="trainer:train"), max_failed_trainings=3)
    trainer_id, alarms = TrainerId(dataset=next(iter(policy.get_datasets())), name="model"), []
    health = trainer_health.TrainerHealth(trainer_id, policy, tmp_path, alarms.append)
    health.save_record()
    for _ in range(cleared_failure_count):
        health.count_failure()
    trainer_health.clear_blocked_regions(tmp_path)
    for is_block_expected in (False, False, True):
        health.count_failure()
        assert health.is_blocked({}, 1) == is_block_expected
    assert alarms == ["trainer model has failed in 3 trainings, so the site no longer serves it"]


@pytest.mark.parametrize(
    "outage_count",
    [
        2,
        pytest.param(
            3, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="as a crash")
        ),
    ],
)
async def test_outages_do_not_block_the_trainer(run_outages, outage_count):
    driver = await run_outages(outage_count)
    assert (await driver.train_trial(is_retry=True), driver.alarms) == (0.5, [])


async def test_each_outage_counts_as_one_failure_because_a_crash_can_cause_it(run_outages):
    driver = await run_outages(3)
    assert await driver.train_trial(is_retry=True) == FAILURE
    assert driver.health._record.failure_count == 3


@pytest.fixture
def run_outages(tmp_path, monkeypatch, exit_stack):
    """With `max_failed_trainings = 3`, each outage fails the trainings of both slots."""
    monkeypatch.setattr(trainer_health, "MIN_SUSPENSION_SECONDS", 0.02)
    source = """
        import time
        from pathlib import Path
        def train(params, study_name, trial_number, **_):
            if study_name and params["behavior"] == "wait for file":
                Path(f"started-{trial_number}").touch()
                while not Path("outage").exists():
                    time.sleep(0.01)
            assert not Path("outage").exists()
            return 0.5
    """
    (tmp_path / "trainer.py").write_text(textwrap.dedent(source))
    policy = create_policy(tmp_path, training_slots=2, function="trainer:train")
    driver = BackendDriver(replace(policy, max_failed_trainings=3), tmp_path)

    async def run_outage(numbers):
        ids = [driver.start_trial("wait for file", item, trial_numbers=item) for item in numbers]
        await wait_until(lambda: all((tmp_path / f"started-{item}").exists() for item in numbers))
        (tmp_path / "outage").touch()
        await wait_until(lambda: all(driver.results.get(item) == INTERRUPTION for item in ids))
        await driver.wait_for_checks()
        (tmp_path / "outage").unlink()
        await wait_until(lambda: not driver.health.error)

    async def run_all_outages(outage_count):
        await driver.backend.open(driver)
        exit_stack.push_async_callback(driver.backend.close)
        for index in range(outage_count):
            assert not driver.health.list_blocked_regions()
            await run_outage([2 * index + 1, 2 * index + 2])
        assert len(driver.charged_failures) == 2 * outage_count
        return driver

    return run_all_outages
