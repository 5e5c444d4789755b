"""A checkpoint and its scores pass to the same trial, and to nothing else."""

import pytest
from msgspec.structs import replace

from tests.site.backend_driver import BackendDriver
from tests.site.builders import create_policy, read_trainer_events


def list_saved_epochs(directory):
    return [event["saved_epochs"] for event in read_trainer_events(directory)]


@pytest.mark.parametrize(
    ("term_changes", "trial_number"), [({"name": "other"}, 0), ({"creation_id": b"2"}, 0), ({}, 1)]
)
async def test_a_reused_trial_id_does_not_inherit_a_checkpoint(
    open_backend, tmp_path, term_changes, trial_number
):
    driver = await open_backend()
    await driver.train_trial()
    driver.terms = replace(driver.terms, **term_changes)
    await driver.train_trial(rung=1, trial_numbers=trial_number)
    assert list_saved_epochs(tmp_path) == [0, 0, 1]


@pytest.mark.parametrize(
    ("trainer_changes", "record_count", "expected"),
    [
        ({}, 100, [0, 1, 3]),
        ({"timeout_seconds": 60}, 100, [0, 1, 3]),
        ({"environment": {"RECORDS": "new"}}, 100, [0, 1, 0, 1, 3]),
        ({}, 400, [0, 1, 0, 1, 3]),
    ],
)
async def test_a_repeated_rung_reuses_its_score_unless_the_trainer_or_the_records_have_changed(
    open_backend, tmp_path, exit_stack, trainer_changes, record_count, expected
):
    driver = await open_backend()
    await driver.train_trial(rung=1)
    await driver.backend.close()
    policy = replace(create_policy(tmp_path, **trainer_changes), validation_records=record_count)
    driver = BackendDriver(policy, tmp_path)
    await driver.backend.open(driver)
    exit_stack.push_async_callback(driver.backend.close)
    assert [await driver.train_trial(rung=rung) for rung in (1, 2)] == [0.03, 0.09]
    assert list_saved_epochs(tmp_path) == expected
