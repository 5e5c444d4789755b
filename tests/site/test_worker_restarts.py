"""A background task that an unexpected error has stopped is restarted, and its work is resumed."""

import asyncio
from unittest import mock

import pytest

from blindtune.site.training import trainer_health, worker_group
from blindtune.site.training.failure_regions import Observation
from blindtune.site.training.retry_queue import RetryQueue
from tests.site.backend_driver import FAILURE, INTERRUPTION
from tests.support.waiting import wait_until

ALARM = "a training worker has stopped with OSError, and is restarted"


@pytest.fixture(autouse=True)
def shorten_delays(monkeypatch):
    monkeypatch.setattr(worker_group, "MIN_RESTART_SECONDS", 0.01)
    monkeypatch.setattr(trainer_health, "MIN_SUSPENSION_SECONDS", 0.02)


def fail_once(owner, name):
    original = getattr(owner, name)

    def raise_error(*arguments):
        setattr(owner, name, original)
        raise OSError

    setattr(owner, name, raise_error)


async def test_a_slot_returns_its_evaluation_and_serves_it_again(open_backend):
    driver = await open_backend()
    fail_once(driver.health, "record_scores")
    assert await driver.train_trial() == INTERRUPTION
    assert await driver.train_trial() == 0.01
    assert (driver.alarms, driver.charged_failures) == ([ALARM], [])


async def test_an_error_gives_a_failed_retry_no_further_attempt(open_backend):
    driver = await open_backend("def train(study_name, **_): return 0.5 / (not study_name)")
    fail_once(driver.backend, "_on_failed_retry")
    assert await driver.train_trial() == FAILURE
    assert ALARM in driver.alarms


@pytest.mark.parametrize("name", ["slot", "check"])
async def test_a_check_ends_after_an_error(open_backend, name):
    driver = await open_backend()
    if name == "slot":
        fail_once(driver.backend._slots[0], "run_training")
    else:
        fail_once(driver.health, "_list_successes")
    driver.health.record_failure(Observation({"behavior": "succeed"}, 0, 1))
    await driver.wait_for_checks()
    await wait_until(lambda: not driver.health.error and not driver.health.is_checking)
    assert await driver.train_trial() == 0.01
    assert driver.alarms == [ALARM]


async def test_a_study_that_raises_an_error_does_not_block_the_others(exit_stack):
    queue, group, handled_ids = RetryQueue(), worker_group.WorkerGroup(mock.Mock()), []

    async def handle_study(study_id, is_retry):
        handled_ids.append(study_id)
        return 1 / study_id

    queue.add_request(1)
    queue.add_request(0)
    group.start_worker(lambda: queue.serve_requests(handle_study))
    exit_stack.push_async_callback(group.stop_workers)
    await wait_until(lambda: len(handled_ids) > 1)
    assert handled_ids[:2] == [0, 1]


async def test_an_error_during_a_cancellation_restarts_nothing():
    group, calls = worker_group.WorkerGroup(mock.Mock()), []

    async def run_worker():
        calls.append(None)
        try:
            await asyncio.sleep(3600 * (len(calls) == 1))
        finally:
            if len(calls) == 1:
                raise OSError

    group.start_worker(run_worker)
    await wait_until(lambda: calls)
    await group.stop_workers()
    assert len(calls) == 1
