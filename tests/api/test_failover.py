import asyncio
import contextlib
import dataclasses
import socket

import msgspec
import pytest

from blindtune.client import AsyncClient, Client
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.schema.api import UnavailableError
from blindtune.schema.errors import InputError
from blindtune.store.log_file import LogFile
from tests.api.campaign import build_spec


def select_replicas(kit, *indices):
    return dataclasses.replace(kit, replicas=tuple(kit.replicas[index] for index in indices))


def test_write_through_any_replica_is_read_through_every_other(cluster):
    clients = [Client(select_replicas(cluster.kits["researcher"], index)) for index in range(3)]
    for index, writer in enumerate(clients):
        writer.create_study(build_spec(f"study-{index}"))

        assert [len(reader.list_studies()) for reader in clients] == [index + 1] * 3
    for client in clients:
        client.close()


def test_lagging_follower_serves_only_explicitly_stale_reads(cluster, client):
    cluster.replicas[0].is_replicating = False
    client.create_study(build_spec())
    kit = select_replicas(cluster.kits["viewer"], 0)

    with (
        Client(kit, timeout_seconds=0) as reader,
        pytest.raises(UnavailableError, match="applied 0 of 2 log entries"),
    ):
        reader.list_studies()
    with Client(kit, allow_stale=True) as stale_reader:
        assert stale_reader.list_studies() == []
        assert stale_reader.list_sites()[0].budget_fraction_spent is None


def test_client_skips_a_stopped_replica(cluster, client):
    client.create_study(build_spec())
    cluster.stop_replica("replica-0")

    assert client.pause_study("chest").state == "paused"
    assert [replica.status is None for replica in client.check_replicas()] == [True, False, False]


def test_client_skips_a_replica_that_accepts_but_never_answers(cluster):
    kit = cluster.kits["viewer"]
    with socket.create_server(("127.0.0.1", 0)) as listener:
        silent = msgspec.structs.replace(kit.replicas[0], api_port=listener.getsockname()[1])
        kit = dataclasses.replace(kit, replicas=(silent, *kit.replicas[1:]))

        with Client(kit, attempt_timeout_seconds=1) as client:
            assert client.get_status().is_leader


async def test_write_whose_response_is_lost_applies_once_after_an_election(cluster):
    cluster.replicas[-1].fails_after_commit = True
    async with AsyncClient(cluster.kits["researcher"]) as client:
        creation = asyncio.create_task(client.create_study(build_spec()))
        while len(cluster.entries) < 2:
            await asyncio.sleep(0.01)
        assert not creation.done()
        cluster.leader_name = "replica-1"

        assert (await creation).name == "chest"
    assert len(cluster.entries) == 2


def test_leader_that_is_deposed_during_a_read_does_not_answer_from_an_older_state(cluster, client):
    client.create_study(build_spec())

    @contextlib.asynccontextmanager
    async def read_reloaded_state():
        cluster.leader_name = "replica-1"
        yield CampaignState()

    cluster.replicas[2].read_state = read_reloaded_state

    with Client(select_replicas(cluster.kits["viewer"], 2, 1)) as reader:
        assert len(reader.list_studies()) == 1


def test_error_without_a_leader_names_each_replica(cluster):
    cluster.stop_replica("replica-2")
    cluster.leader_name = None

    with (
        Client(cluster.kits["researcher"], timeout_seconds=0.3) as client,
        pytest.raises(UnavailableError, match=r"(?s)replica-0.*no leader.*replica-2.*connect"),
    ):
        client.create_study(build_spec())


def test_followers_that_name_each_other_as_leader_forward_once(cluster):
    cluster.replicas[0].get_leader_name = lambda: "replica-1"
    cluster.replicas[1].get_leader_name = lambda: "replica-0"

    with (
        Client(select_replicas(cluster.kits["viewer"], 0), timeout_seconds=0) as client,
        pytest.raises(UnavailableError, match="replica-1 has no leader"),
    ):
        client.get_status()


def test_downloaded_log_equals_the_committed_log(cluster, campaign, client, tmp_path):
    path = tmp_path / "log.sqlite"

    assert client.download_log(path) == len(cluster.entries) > cluster.page_size
    assert path.stat().st_mode & 0o777 == 0o600

    log_file = LogFile(path, is_writable=False)
    assert log_file.read_page(0) == cluster.entries
    log_file.close()
    with pytest.raises(InputError, match="already exists"):
        client.download_log(path)


def test_failed_log_download_leaves_no_file(cluster, tmp_path):
    cluster.leader_name = None
    output_directory = tmp_path / "output"
    output_directory.mkdir()

    with (
        Client(cluster.kits["viewer"], timeout_seconds=0) as client,
        pytest.raises(UnavailableError),
    ):
        client.download_log(output_directory / "log.sqlite")

    assert list(output_directory.iterdir()) == []
