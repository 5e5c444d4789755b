"""The gateway's side of a site's redundant connections, over TLS."""

import aiohttp
import pytest

from blindtune.protocol import messages
from blindtune.protocol.handshake import REDUNDANT_CONNECTION_COUNT, REDUNDANT_HEADER
from tests.coordinator.replicas import RunningReplicas, wait_until_closed
from tests.support.waiting import wait_until

SEALED_SHARES = messages.encode_message(messages.SealedShares(7, b"", b"", b""))


@pytest.fixture
async def running(tmp_path):
    async with RunningReplicas(tmp_path) as running:
        await running.start_replica()
        yield running


async def connect_redundantly(running, index):
    return await running.connect_site(0, headers={REDUNDANT_HEADER: str(index)})


async def test_only_round_requests_are_copied_and_the_main_connection_stays(running):
    gateway, (main, _) = running.replicas[0].gateway, await running.await_lead(0)
    redundant = await connect_redundantly(running, 0)
    await wait_until(lambda: gateway.count_lossy_sites() == 1)
    commits = [messages.Commit(1, bytes(32), b"", is_sealed) for is_sealed in (False, True)]
    gateway.send_frames(gateway.encode_messages([([0, 1], commit) for commit in commits]))
    assert [(await running.receive_message(main)).is_sealed for _ in commits] == [False, True]
    assert (await running.receive_message(redundant)).is_sealed
    await redundant.close()
    await wait_until(lambda: gateway.count_lossy_sites() == 0)
    assert gateway.get_connected_mask().tolist() == [True, False, False, False]


async def test_a_copy_counts_only_with_a_main_connection(running, monkeypatch):
    replica, received = running.replicas[0], []
    monkeypatch.setattr(replica, "handle_message", lambda index, *_: received.append(index))
    redundant = await connect_redundantly(running, 1)
    await wait_until(replica.gateway.count_lossy_sites)
    await redundant.send_bytes(SEALED_SHARES)
    await redundant.close()
    await wait_until(lambda: not replica.gateway.count_lossy_sites())
    assert (received, replica.gateway.get_connected_mask().any()) == ([], False)
    main, _ = await running.await_lead(0)
    redundant = await connect_redundantly(running, 1)
    await redundant.send_bytes(SEALED_SHARES)
    await wait_until(lambda: received == [0])
    assert not main.closed


async def test_a_new_connection_replaces_that_of_its_index(running):
    first, other, second = [await connect_redundantly(running, index) for index in (0, 1, 0)]
    await wait_until_closed(first)
    assert not (other.closed or second.closed)


async def test_any_other_message_closes_the_connection(running, caplog):
    redundant = await connect_redundantly(running, 0)
    await redundant.send_bytes(messages.encode_message(messages.Ready(messages.NO_IDS)))
    await wait_until_closed(redundant)
    assert "a redundant connection carried Ready" in caplog.text


@pytest.mark.parametrize("index", [-1, REDUNDANT_CONNECTION_COUNT, "x"])
async def test_an_invalid_index_is_refused(running, index):
    with pytest.raises(aiohttp.WSServerHandshakeError) as raised:
        await connect_redundantly(running, index)
    assert raised.value.status == 400
