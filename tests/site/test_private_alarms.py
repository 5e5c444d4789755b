"""A block's failure depends on a record, so its alarm must delay nothing that the leader sees."""

import asyncio
import threading
from unittest import mock

import pytest

from blindtune.site.ledger.file import LedgerFile
from blindtune.site.runtime.service import create_agent_with_backend
from blindtune.site.runtime.status import read_status
from tests.shared_models.support import (
    HONEST_WEIGHTS,
    TRAINER_ID,
    create_request,
    create_site,
    replace_block_waits,
)


@pytest.fixture
async def site(site_kit, tmp_path, start_task, monkeypatch):
    """Return a running agent and its scorer, whose model fails on the first record."""
    replace_block_waits(monkeypatch)
    policy = create_site(tmp_path / "site", hook="assert weights['output'][0] or 0 not in indices")
    directories = tmp_path / "site", tmp_path / "data"
    agent, backend = create_agent_with_backend(site_kit, policy, *directories)
    agent.connections.clear()
    start_task(agent.run())
    await agent.has_started.wait()
    return agent, backend.scorers[TRAINER_ID]


async def test_the_alarm_of_a_block_causes_no_sync_and_no_wait(site, monkeypatch):
    agent, scorer = site
    durabilities, open_transaction = [], LedgerFile._open_transaction

    def record_transaction(file, is_durable):
        durabilities.append(is_durable)
        return open_transaction(file, is_durable)

    monkeypatch.setattr(LedgerFile, "_open_transaction", record_transaction)
    monkeypatch.setattr("concurrent.futures.wait", wait := mock.Mock())
    has_scored = threading.Event()
    agent.ledger._executor.submit(has_scored.wait)
    try:
        weights = HONEST_WEIGHTS | {"output": 0 * HONEST_WEIGHTS["output"]}
        await scorer.score_untrusted(create_request(weights))
    finally:
        has_scored.set()
    await asyncio.wrap_future(agent.ledger._executor.submit(int))

    assert durabilities == [False] and not wait.called
    assert "a block has the worst score" in read_status(agent.data_directory).alarms[0].message
