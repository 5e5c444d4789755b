"""A disk that may be an old copy does not vote while an absent replica may know better."""

import asyncio
import shutil
import ssl
from unittest import mock

import pytest
from aiohttp import web

from blindtune.cli.log import confirm_disk
from blindtune.schema.errors import InputError
from blindtune.store.etcd.membership import Membership
from blindtune.store.interface import DamagedLogError
from tests.store.cluster import HOST, Cluster, read_payloads, wait_until
from tests.store.test_etcd_recovery import PAYLOADS, append_payloads, wait_until_blocked

OLD_DISK_REASON = "may be an old copy, so it needs all replicas or a quorum of the others"


@pytest.fixture
async def cluster(tmp_path):
    async with Cluster(tmp_path, 3) as cluster:
        await start_and_stop_cluster(cluster)
        yield cluster


async def start_and_stop_cluster(cluster):
    """Leave three stopped replicas whose disks are verified, and have `PAYLOADS`."""
    await cluster.start()
    await append_payloads(cluster, 0)
    await wait_until_verified(cluster)
    for store in cluster.stores.values():
        await read_payloads(store, len(PAYLOADS))
    await cluster.stop(0, 1, 2)


async def wait_until_verified(cluster):
    stores = cluster.stores.values()
    await wait_until(lambda: all(store.get_verified_index() is not None for store in stores))


async def check_log(cluster, index):
    """Lead a term. Return its last index, and whether the whole log may be rolled back."""
    term, last_index = await cluster.acquire_leadership(index)
    return last_index, await cluster.stores[index].may_be_rolled_back(term)


async def test_a_majority_whose_processes_restart_resumes_without_the_third(cluster):
    await cluster.start(0, 1)
    assert await check_log(cluster, 0) == (len(PAYLOADS), False)


@pytest.mark.parametrize("is_rebooted", [False, True])
async def test_an_old_disk_waits_for_the_only_replica_that_has_later_entries(
    cluster, tmp_path, is_rebooted
):
    shutil.copytree(cluster.configs[0].data_directory, tmp_path / "copy")
    await cluster.start(0, 2)
    await append_payloads(cluster, 0)
    await cluster.stop(0, 2)
    cluster.wipe_disk(0)
    shutil.move(tmp_path / "copy", cluster.configs[0].data_directory)
    if is_rebooted:
        cluster.reboot_hosts(0, 1, 2)

    await cluster.start(0, 1)
    await wait_until_blocked(cluster, 0, f"{OLD_DISK_REASON} (waiting for r2)")
    assert cluster.stores[0].get_verified_index() is None
    await cluster.start(2)
    assert await check_log(cluster, 0) == (2 * len(PAYLOADS), is_rebooted)
    assert await read_payloads(cluster.stores[1], 2 * len(PAYLOADS)) == 2 * PAYLOADS


async def test_a_rebooted_replica_joins_a_running_quorum_with_its_member(cluster):
    await cluster.start()
    member_id = await cluster.wait_for_voter(0)
    await cluster.stop(0)
    cluster.reboot_hosts(0)
    await check_log(cluster, 1)
    await cluster.start(0)
    assert await cluster.wait_for_voter(0) == member_id
    await wait_until_verified(cluster)


async def test_a_rebooted_majority_starts_once_the_operator_confirms_its_disks(cluster):
    cluster.reboot_hosts(0, 1)
    await cluster.start(0, 1)
    for index in (0, 1):
        await wait_until_blocked(cluster, index, "blindtune log confirm")
        confirm_disk(cluster.configs[index].data_directory)
    assert await check_log(cluster, 0) == (len(PAYLOADS), True)

    # A confirmation is for one start, and a verified disk needs none.
    await append_payloads(cluster, 0)
    await wait_until_verified(cluster)
    await cluster.stop(0, 1)
    cluster.reboot_hosts(0)
    await cluster.start(0, 1)
    await wait_until_blocked(cluster, 0, OLD_DISK_REASON)
    await wait_until(lambda: cluster.get_supervisor(1).process)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="r0 and r1 have the same disks as after a reboot: journal/decisions/old-disks.md",
)
async def test_a_wrongly_confirmed_disk_loses_no_entry(cluster, tmp_path):
    directory = cluster.configs[0].data_directory
    shutil.copytree(directory, tmp_path / "copy")
    await cluster.start(0, 2)
    await append_payloads(cluster, 0)
    await cluster.stop(0, 2)
    cluster.wipe_disk(0)
    shutil.move(tmp_path / "copy", directory)
    confirm_disk(directory)
    await cluster.start(0, 1)
    assert (await cluster.acquire_leadership(0)).last_index == 2 * len(PAYLOADS)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="r0 and r2 can have committed entries without r1: journal/decisions/old-disks.md",
)
async def test_a_rebooted_replica_starts_while_another_is_absent(cluster):
    cluster.reboot_hosts(0)
    await cluster.start(0, 1)
    await wait_until(lambda: cluster.get_supervisor(1).process)
    supervisor, reason = cluster.get_supervisor(0), f"{OLD_DISK_REASON} (waiting for r2)"
    await wait_until(lambda: supervisor.process or reason in (supervisor.starter.wait_reason or ""))
    assert supervisor.process


@pytest.mark.xfail(
    strict=True,
    raises=DamagedLogError,
    reason="The repair runs without the member: journal/bugs/log/repair-removes-quorum.md",
)
async def test_a_replica_that_cannot_open_its_archive_keeps_the_quorum(cluster):
    cluster.configs[0].log_path.write_bytes(b"damaged" * 1000)
    await cluster.start(0, 1)
    assert (await cluster.acquire_leadership(1)).last_index == len(PAYLOADS)


async def test_an_empty_disk_cannot_be_confirmed(cluster):
    shutil.rmtree(cluster.configs[0].data_directory / "etcd" / "data")
    cluster.wipe_disk(1)
    for index, expected in [(0, "missing or outdated"), (1, "nothing to confirm")]:
        with pytest.raises(InputError, match=expected):
            await asyncio.to_thread(confirm_disk, cluster.configs[index].data_directory)


async def test_a_learner_that_has_not_caught_up_rejoins_after_a_restart(cluster, monkeypatch):
    cluster.wipe_disk(0)
    with monkeypatch.context() as patch:
        patch.setattr(Membership, "has_caught_up", mock.AsyncMock(return_value=False))
        await cluster.start()
        endpoint = cluster.stores[0].store.client.endpoints[0]
        await wait_until(lambda: endpoint.status)
        learner_id = endpoint.status.header.member_id
        await cluster.stop(0)
    await cluster.start(0)
    assert await cluster.wait_for_voter(0) != learner_id


async def test_a_member_does_not_join_while_a_cut_member_lists_its_former_id(tmp_path):
    async with Cluster(tmp_path / "five", 5) as cluster:
        await cluster.start()
        await append_payloads(cluster, 1)
        former_id, config = await cluster.wait_for_voter(4), cluster.configs[0]
        await cluster.stop(0, 4)
        cluster.wipe_disk(4)

        async def list_members(request):
            return web.json_response([{"id": former_id}])

        application, context = web.Application(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        application.router.add_get("/members", list_members)
        context.load_cert_chain(config.certificate_path, config.key_path)
        await (runner := web.AppRunner(application)).setup()
        try:
            port = config.local_replica.etcd_peer_port
            await web.TCPSite(runner, HOST, port, ssl_context=context).start()
            await cluster.start(4)
            supervisor = cluster.get_supervisor(4)
            await wait_until(
                lambda: supervisor.process or "r0" in supervisor.starter.outdated_names
            )
            assert supervisor.process is None
        finally:
            await runner.cleanup()
        assert await cluster.wait_for_voter(4) != former_id
        await wait_until(lambda: not supervisor.starter.outdated_names)


async def test_an_outdated_member_stops_until_the_other_has_joined(cluster):
    await cluster.start()
    member_id, supervisor = await cluster.wait_for_voter(0), cluster.get_supervisor(0)
    await cluster.wait_for_voter(1)
    with mock.patch.object(cluster.get_supervisor(1).state_file, "get_member_with_data") as get:
        get.return_value, cluster.get_supervisor(1).starter.outdated_names = None, ["r0"]
        await wait_until(lambda: "r1 is joining" in (supervisor.starter.wait_reason or ""))
        assert not supervisor.process.is_running
    await wait_until(lambda: supervisor.process.is_running)
    assert await cluster.wait_for_voter(0) == member_id
