"""The replicas' files of shared models, through the real API, peer port and site port."""

import asyncio
import errno
import pickle
import shutil

import aiohttp
import numpy as np
import pytest
from aiohttp import web
from msgspec.structs import replace
from safetensors.numpy import save_file
from typer.testing import CliRunner

from blindtune.cli.main import app
from blindtune.client import AsyncClient
from blindtune.client.model_transfer import describe_model_file, upload_file
from blindtune.coordinator.api.app import create_api_application
from blindtune.coordinator.runtime import model_store
from blindtune.coordinator.runtime.gateway.model_ranges import MAX_CONNECTIONS_PER_SITE
from blindtune.coordinator.runtime.process import create_listener
from blindtune.protocol.codec import encode_struct
from blindtune.protocol.model_transfer import MAX_RANGE_BYTES, MODELS_PATH, RangeRequest
from blindtune.protocol.version import SUBPROTOCOL
from blindtune.schema.api import (
    MAX_REQUEST_BYTES,
    NotFoundError,
    StudyConflictError,
    UnavailableError,
)
from blindtune.schema.errors import InputError
from blindtune.schema.model_files import compute_file_digest
from blindtune.schema.shared_models import ModelReference
from blindtune.store import model_directory
from blindtune.store.model_directory import ModelDirectory, PartialFile
from tests.coordinator.replicas import RunningReplicas, wait_until_closed
from tests.support.waiting import wait_until


class ReplicasWithApi(RunningReplicas):
    async def start_replicas(self):
        for index, address in enumerate(self.addresses):
            replica = await self.start_replica(index)
            runner = web.AppRunner(create_api_application(replica), shutdown_timeout=0.1)
            await runner.setup()
            self._stacks[index].push_async_callback(runner.cleanup)
            listener = create_listener(address.host, address.api_port)
            await web.SockSite(
                runner, listener, ssl_context=replica.kit.create_api_ssl_context()
            ).start()
        self.leader = self.replicas[await self.wait_for_leader()]
        self.followers = [item for item in self.replicas.values() if item is not self.leader]
        self.client = await self.open_client()

    async def open_client(self, **options):
        kit = self.consortium.user_kit_directories["researcher"]
        return await self.enter_async_context(AsyncClient(kit, **options))

    async def connect_for_models(self, ssl_context=None):
        url = self.addresses[0].site_url.removesuffix("/site") + MODELS_PATH
        ssl_context = ssl_context or self.site_kits[0].create_ssl_context()
        return await self._client.ws_connect(url, ssl=ssl_context, protocols=[SUBPROTOCOL])


@pytest.fixture
async def single(tmp_path):
    async with ReplicasWithApi(tmp_path) as replicas:
        await replicas.start_replicas()
        yield replicas


@pytest.fixture
async def cluster(tmp_path):
    async with ReplicasWithApi(tmp_path, 3) as replicas:
        await replicas.start_replicas()
        yield replicas


@pytest.fixture
def path(tmp_path):
    weights = np.random.default_rng(0).random(400_000, np.float32)
    save_file({"weights": weights}, path := tmp_path / "model.safetensors")
    return path


def get_file(replica, model):
    return replica.models.directory.path / model.digest


def damage_file(path):
    path.write_bytes(path.read_bytes()[:-1] + b"?")


async def test_upload_resumes_and_is_downloaded_intact(single, path, tmp_path):
    model, transport = describe_model_file(path), single.client._transport
    send_request, sizes = transport.send_request, []

    async def fail_after_three_chunks(method, url, body=None):
        if len(sizes) == 3:
            sizes.append(0)
            raise UnavailableError("the link is down")
        sizes.append(len(body or b""))
        await send_request(method, url, body)  # A duplicate changes nothing.
        return await send_request(method, url, body)

    transport.send_request = fail_after_three_chunks
    with pytest.raises(UnavailableError):
        await single.client.upload_model(path)
    assert await single.client.upload_model(path) == model
    assert sum(sizes) == model.size and max(sizes) == MAX_REQUEST_BYTES

    await single.client.download_model(model, tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == path.read_bytes()
    assert single.leader.models.directory.list_names() == [model.digest]


async def test_coordinator_refuses_a_wrong_digest_and_a_pickle(single, path):
    model = replace(describe_model_file(path), digest="0" * 64)
    with pytest.raises(InputError, match="has the SHA-256"):
        await upload_file(single.client._transport, path, model)

    path.write_bytes(pickle.dumps({"weights": [1.0]}))
    model = ModelReference(compute_file_digest(path), path.stat().st_size)
    with pytest.raises(InputError, match="not a safetensors file"):
        await upload_file(single.client._transport, path, model)
    assert single.leader.models.directory.list_names() == []


def test_partial_files_count_towards_the_limit_with_their_final_size(tmp_path):
    directory = ModelDirectory(tmp_path / "models", max_bytes=1000)
    assert directory.write_chunk(PartialFile("a" * 64, 600, "alice"), 0, b"12") == 2
    with pytest.raises(StudyConflictError, match="limit of 1000"):
        directory.write_chunk(PartialFile("a" * 64, 600, "bob"), 0, b"")
    with pytest.raises(InputError, match="exceed size = 600"):
        directory.write_chunk(PartialFile("a" * 64, 600, "alice"), 2, bytes(599))


async def test_upload_succeeds_only_once_a_majority_has_the_file(cluster, path):
    first, second = (replica.models.directory for replica in cluster.followers)
    first._max_bytes = second._max_bytes = 0
    client = await cluster.open_client(timeout_seconds=1)
    with pytest.raises(UnavailableError, match=r"1 replicas have stored model \w+, and 2 must"):
        await client.upload_model(path)

    first._max_bytes = 2**30
    model = await cluster.client.upload_model(path)
    assert (first.path / model.digest).read_bytes() == path.read_bytes()
    assert second.list_names() == []


async def test_missing_and_damaged_copies_are_repaired(cluster, path, monkeypatch):
    model = await cluster.client.upload_model(path)
    files = [get_file(replica, model) for replica in cluster.replicas.values()]
    await wait_until(lambda: all(file.exists() for file in files))
    files[0].unlink()
    damage_file(files[1])
    monkeypatch.setattr(model_store, "SCRUB_INTERVAL_SECONDS", 0)

    for replica in cluster.replicas.values():
        await replica.models.maintain_files({model.digest: model.size}, may_delete=True)

    assert [file.read_bytes() for file in files] == [path.read_bytes()] * 3


@pytest.mark.parametrize(
    ("error_number", "is_replaced"), [(errno.EIO, True), (errno.EMFILE, False)]
)
async def test_only_a_copy_with_an_unreadable_sector_is_replaced(
    cluster, path, monkeypatch, error_number, is_replaced
):
    model = await cluster.client.upload_model(path)
    files = [get_file(replica, model) for replica in cluster.replicas.values()]
    await wait_until(lambda: all(file.exists() for file in files))
    (original := path.with_name("original")).hardlink_to(file := get_file(cluster.leader, model))

    def compute_digest(candidate):
        if candidate.samefile(original):
            raise OSError(error_number, "read failed")
        return compute_file_digest(candidate)

    monkeypatch.setattr(model_directory, "compute_file_digest", compute_digest)
    monkeypatch.setattr(model_store, "SCRUB_INTERVAL_SECONDS", 0)
    await cluster.leader.models.maintain_files({model.digest: model.size}, may_delete=True)

    assert file.samefile(original) != is_replaced and file.read_bytes() == path.read_bytes()


async def test_lost_file_is_named_until_it_is_uploaded_again(single, path):
    model, models = await single.client.upload_model(path), single.leader.models
    damage_file(get_file(single.leader, model))
    assert await single.client.upload_model(path) == model
    assert get_file(single.leader, model).read_bytes() == path.read_bytes()

    get_file(single.leader, model).unlink()
    await models.maintain_files({model.digest: model.size}, may_delete=True)
    assert models.lost_digests == {model.digest}
    await single.client.upload_model(path)
    assert not models.lost_digests


async def test_backup_and_restore_carry_the_models(single, path, tmp_path):
    model, models = await single.client.upload_model(path), single.leader.models
    backup, restored = str(tmp_path / "backup.sqlite"), tmp_path / "restored"
    for arguments in (
        ["backup", str(models.directory.path.parent), backup],
        ["restore", backup, str(restored)],
    ):
        assert "Copied 1 shared models" in CliRunner().invoke(app, ["log", *arguments]).stdout
    assert (restored / "models" / model.digest).read_bytes() == path.read_bytes()

    get_file(single.leader, model).unlink()
    with pytest.raises(NotFoundError, match="no replica has model"):
        await single.client.download_model(model, tmp_path / "copy")
    await models.maintain_files({model.digest: model.size}, may_delete=True)
    assert models.lost_digests
    shutil.copy(restored / "models" / model.digest, models.directory.path)
    await models.maintain_files({model.digest: model.size}, may_delete=True)
    assert not models.lost_digests

    damage_file(get_file(single.leader, model))
    arguments = ["log", "backup", str(models.directory.path.parent), backup + "2"]
    assert (result := CliRunner().invoke(app, arguments)).exit_code == 1
    assert model.digest in result.stdout


async def test_only_a_current_replica_deletes_and_only_unused_files(single, path, monkeypatch):
    model, models = await single.client.upload_model(path), single.leader.models
    await models.receive_chunk(PartialFile("a" * 64, 100, "alice"), 0, b"1")
    await models.maintain_files({}, may_delete=True)
    assert len(models.directory.list_names()) == 2

    models._use_times = {
        name: time - model_store.UNUSED_SECONDS for name, time in models._use_times.items()
    }
    await models.maintain_files({model.digest: model.size}, may_delete=True)
    assert models.directory.list_names() == [model.digest]

    monkeypatch.setattr(single.leader, "has_caught_up", lambda: False)
    monkeypatch.setattr(model_store, "UNUSED_SECONDS", 0)
    await asyncio.sleep(1.5)
    assert models.directory.list_names() == [model.digest]
    single.leader.has_caught_up = lambda: True
    await wait_until(lambda: not models.directory.list_names())


async def test_site_gets_pipelined_ranges_in_order(single, path):
    model, connection = await single.client.upload_model(path), await single.connect_for_models()
    offsets = range(0, model.size, MAX_RANGE_BYTES)
    await connection.send_bytes(encode_struct(RangeRequest("0" * 64, 0, 1)))
    for offset in offsets:
        await connection.send_bytes(
            encode_struct(RangeRequest(model.digest, offset, MAX_RANGE_BYTES))
        )

    assert await connection.receive_bytes() == b""
    assert b"".join([await connection.receive_bytes() for _ in offsets]) == path.read_bytes()


@pytest.mark.parametrize("fields", [("../log.sqlite", 0, 1), ("0" * 64, 0, MAX_RANGE_BYTES + 1)])
async def test_invalid_range_closes_the_connection(single, fields):
    connection = await single.connect_for_models()
    await connection.send_bytes(encode_struct(RangeRequest(*fields)))
    assert (await connection.receive()).type != aiohttp.WSMsgType.BINARY


async def test_downloads_need_a_site_certificate_and_have_few_connections(single):
    with pytest.raises(aiohttp.ClientError):
        await single.connect_for_models(single.leader.kit.create_api_client_ssl_context())
    oldest, *_ = [await single.connect_for_models() for _ in range(MAX_CONNECTIONS_PER_SITE + 1)]
    await wait_until_closed(oldest)


@pytest.mark.parametrize("role", ["leader", "followers"])
async def test_the_leader_knows_why_an_upload_is_not_stored(cluster, path, caplog, role):
    await wait_until(lambda: not any(item.describe_problem() for item in cluster.replicas.values()))
    replicas = [cluster.leader] if role == "leader" else cluster.followers
    directories = [replica.models.directory.path for replica in replicas]
    for directory in directories:
        directory.symlink_to("unmounted")
    models, model = cluster.leader.models, describe_model_file(path)
    arguments = PartialFile(model.digest, model.size, "ada"), 0, path.read_bytes()
    with pytest.raises((OSError, UnavailableError)):
        while not (await models.receive_chunk(*arguments)).is_stored:
            pass
    assert role in models.get_upload_problem() and models.get_upload_problem() in caplog.text
    for directory in directories:
        directory.unlink()
    await cluster.client.upload_model(path)
    assert models.get_upload_problem() is None


async def test_a_leader_that_cannot_store_models_is_not_ready_and_is_outranked(cluster, path):
    await wait_until(lambda: not any(item.describe_problem() for item in cluster.replicas.values()))
    leader, model = cluster.leader, describe_model_file(path)
    sites = np.ones(leader.kit.roster.site_count, bool)
    for replica in cluster.replicas.values():
        replica.gateway.select_priority_sites = lambda is_leader: sites
    (directory := leader.models.directory.path).symlink_to("unmounted")
    with pytest.raises(OSError):
        await leader.models.receive_chunk(PartialFile(model.digest, model.size, "ada"), 0, b"")
    assert "cannot store shared models" in leader.describe_problem()
    await wait_until(lambda: any(replica.is_leader for replica in cluster.followers))
    await cluster.client.upload_model(path)
    directory.unlink()
    await wait_until(lambda: leader.describe_problem() is None)
