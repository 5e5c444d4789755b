"""An agent with hundreds of slots has more descriptors than the usual limits allow."""

import os
import resource

import pytest

from blindtune.schema.errors import InputError


@pytest.fixture
def hard_limit():
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    yield limits[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)


async def test_a_training_works_with_descriptors_above_1024(open_backend, exit_stack, hard_limit):
    await (await open_backend()).backend.close()
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, hard_limit))
    driver = await open_backend()
    for _ in range(1024):
        exit_stack.callback(os.close, os.open(os.devnull, os.O_RDONLY))
    assert await driver.train_trial() == 0.01


async def test_too_low_a_hard_limit_is_refused(open_backend, monkeypatch):
    monkeypatch.setattr(resource, "getrlimit", lambda kind: (1024, 1024))
    with pytest.raises(InputError, match=r"training_slots = 600 needs \d+ open files"):
        await open_backend(training_slots=600)
