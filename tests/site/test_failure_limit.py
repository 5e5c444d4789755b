"""Every failure and hang that the coordinator can see is charged, and their number is limited."""

import textwrap

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.site.training import trainer_health
from blindtune.site.training.training import TrainerId
from tests.site.backend_driver import FAILURE, BackendDriver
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
    assert alarms == ["trainer model has failed in 2 trainings, so the site no longer serves it"]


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
