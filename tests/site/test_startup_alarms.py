"""An alarm reaches the ledger although the agent has not started, or is stopping."""

import asyncio
import shutil
from unittest import mock

import pytest

from blindtune.site.runtime.agent import SiteAgent
from blindtune.site.runtime.status import read_status
from tests.support.waiting import wait_until


@pytest.fixture
def agent(site_kit, tmp_path):
    return SiteAgent(site_kit, tmp_path / "data", mock.Mock(), mock.AsyncMock())


def read_alarm_messages(agent):
    return [alarm.message for alarm in read_status(agent.data_directory).alarms]


@pytest.mark.parametrize("error_type", [asyncio.CancelledError, RuntimeError])
async def test_an_alarm_is_stored_if_the_backend_does_not_open(agent, error_type):
    async def open_backend(sink):
        agent.raise_alarm("damaged")
        raise error_type

    agent.backend.open = open_backend
    with pytest.raises(error_type):
        await agent.run()
    assert read_alarm_messages(agent) == ["damaged"]


async def test_an_alarm_is_stored_while_the_backend_opens(agent, start_task):
    async def open_backend(sink):
        agent.raise_alarm("damaged")
        await asyncio.Event().wait()

    agent.backend.open = open_backend
    start_task(agent.run())
    await wait_until(agent.has_opened_ledger.is_set)
    await wait_until(lambda: read_alarm_messages(agent) == ["damaged"])


async def test_a_download_uses_the_credentials_of_the_agent_s_start(agent, monkeypatch):
    monkeypatch.setattr(type(agent.kit), "create_ssl_context", mock.Mock(side_effect=OSError))
    monkeypatch.setattr("blindtune.site.runtime.agent.download_model", download := mock.AsyncMock())
    agent.core = mock.Mock(leader=0)
    await agent.download_model(mock.Mock(), agent.data_directory, 0)
    download.assert_awaited_once()


@pytest.mark.parametrize("is_written", [True, False])
async def test_an_alarm_outlasts_a_kill(agent, tmp_path, is_written, monkeypatch):
    """A kill leaves the files as they are at that moment."""
    monkeypatch.setattr("blindtune.site.runtime.agent._ALARM_WRITE_TIMEOUT_SECONDS", None)

    async def open_backend(sink):
        agent.raise_alarm("damaged")
        if is_written:
            await wait_until(lambda: read_alarm_messages(agent))
        shutil.copytree(agent.data_directory, tmp_path / "at-kill")
        raise RuntimeError

    agent.backend.open = open_backend
    with pytest.raises(RuntimeError):
        await agent.run()
    assert [alarm.message for alarm in read_status(tmp_path / "at-kill").alarms] == ["damaged"]
