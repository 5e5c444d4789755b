"""The gateway bounds what a site declares and sends, before the leader or the log gets it."""

import asyncio
import contextlib
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from blindtune.concurrency import run_until_first_exit
from blindtune.coordinator.leader.commands import CreateStudy, convert_command
from blindtune.coordinator.runtime.gateway import site_limits
from blindtune.coordinator.runtime.snapshot import capture_snapshot, restore_snapshot
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.deployment.changes import change_membership
from blindtune.deployment.kits import load_site_kit
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import messages, records
from blindtune.protocol.codec import RemoteProtocolError, encode_struct
from blindtune.site.runtime.connection import ConnectionSettings, ReplicaConnection, get_endpoints
from tests.coordinator.replicas import RunningReplicas
from tests.deterministic.scenario import LARGE_BUDGET, build_study_spec
from tests.protocol.test_roster import create_roster
from tests.support.waiting import wait_until

RANGE = {"type": "float", "low": 1e-5, "high": 1.0, "log": True}


@pytest.fixture
async def running(tmp_path):
    async with RunningReplicas(tmp_path) as running:
        yield running


def create_profile(settings=None, trainer_count=1, patterns=None, budget=LARGE_BUDGET):
    limits = {"settings": settings or {"x": RANGE}, "metrics": (), "score_range": (0, 1)}
    trainers = {f"trainer-{index}": limits | {"max_epochs": 9} for index in range(trainer_count)}
    dataset = messages.DatasetProfile(budget, trainer_limits=trainers)
    return messages.SiteProfile(None, 1, {"default": dataset}, patterns)


def create_choices(encoded):
    return {"x": {"type": "categorical", "choices": msgspec.Raw(encoded)}}


INVALID_PROFILES = {
    "depth": create_profile(create_choices(b"\x91" * 600 + b"\x01")),
    "value count": create_profile(create_choices(encode_struct([[]] * 100_000))),
    "bytes": create_profile(create_choices(encode_struct(["a" * 200] * 2000))),
    "type": create_profile(create_choices(encode_struct([msgspec.msgpack.Ext(1, b"")]))),
    "definition": create_profile({"x": {"type": "real"}}),
    "trainer count": create_profile(trainer_count=300),
    "unclosed brackets": create_profile(patterns=["[" * 31_000]),
    "pattern count": create_profile(patterns=[f"*{index}*" for index in range(2000)]),
}


@pytest.mark.parametrize("name", [*INVALID_PROFILES, "class count"])
async def test_an_invalid_profile_is_not_logged(running, name):
    profile = INVALID_PROFILES.get(name, create_profile(budget=SiteBudget(1.0, 9, 0.2, 2**63, -1)))
    replica = await running.start_replica()
    connection, term = await running.await_lead(1)

    await connection.send_bytes(
        encode_struct(replace(running.create_hello(1, term), profile=profile))
    )

    assert not isinstance((await connection.receive()).data, bytes)
    await running.join(2)
    async with replica.read_state() as state:
        assert [profile is not None for profile in state.profiles] == [False, False, True, False]


def test_a_large_profile_is_accepted_but_not_without_end():
    profile = create_profile(
        {f"optimizer.setting_{index}": RANGE for index in range(64)},
        trainer_count=40,
        patterns=[f"röntgen-{index}-[a-z]*" for index in range(1000)],
    )
    frame = encode_struct(
        messages.Hello(1, messages.Session(bytes(32), bytes(64)), profile, 0, 0, 0, 0)
    )
    limits = site_limits.SiteLimits()
    for _ in range(10):
        limits.decode_message(frame)
    with pytest.raises(RemoteProtocolError, match="bytes of profiles"):
        for _ in range(100):
            limits.decode_message(frame)


def test_reported_accounts_are_rate_limited():
    accounts = {"default": dict.fromkeys(range(50_000), 1.0)}
    frame = encode_struct(messages.SpendingReport(accounts))
    limits = site_limits.SiteLimits()
    with pytest.raises(RemoteProtocolError, match="accounts per second"):
        for _ in range(20):
            limits.decode_message(frame)


@pytest.mark.parametrize("name", INVALID_PROFILES)
def test_an_invalid_profile_of_an_earlier_log_keeps_only_its_budget(name):
    state, session = CampaignState(), messages.Session(bytes(32), bytes(64))
    joined = records.SitesJoined([0, 1, 2, 3], [session] * 4, [INVALID_PROFILES[name]] * 4)
    for event in (records.RosterAdopted(create_roster(4)), joined):
        state.apply_payload(encode_struct(records.LogRecord(format_version=3, time=1, event=event)))

    expected = messages.SiteProfile(None, 1, {"default": messages.DatasetProfile(LARGE_BUDGET)})
    assert restore_snapshot(capture_snapshot(state)).profiles == [expected] * 4
    assert convert_command(state, CreateStudy(build_study_spec()), 2.0)


async def test_fragments_of_an_unfinished_message_count_as_bytes(running, monkeypatch, caplog):
    monkeypatch.setattr(site_limits, "BYTE_LIMIT", (1.0, 100_000.0))
    replica = await running.start_replica()
    bystander, offender = await running.join(0), await running.join(1)
    first_fragment, empty_fragment = b"\x02\x80" + bytes(4), b"\x00\x80" + bytes(4)

    offender._writer.transport.write(first_fragment + empty_fragment * 50_000)

    with contextlib.suppress(ConnectionError):
        async with asyncio.timeout(20):
            async for _ in offender:
                pass
    await wait_until(lambda: "more than 1 bytes per second" in caplog.text)
    assert replica.gateway.get_connected_mask()[0] and not bystander.closed


async def test_a_site_with_another_roster_raises_no_election_priority(running):
    gateway = (await running.start_replica()).gateway
    change_membership(running.consortium.directory)
    kits = running.site_kits[0], load_site_kit(running.consortium.site_kit_directories[1])
    connections = [
        ReplicaConnection(
            0, get_endpoints(kit)[0], kit.create_ssl_context(), ConnectionSettings(), mock.Mock()
        ).maintain_connection()
        for kit in kits
    ]

    async def check_masks():
        await wait_until(
            lambda: gateway.get_connected_mask()[1] and gateway.get_responsive_mask()[0]
        )
        assert not gateway.get_responsive_mask()[1]

    await run_until_first_exit(*connections, check_masks())
