"""A delayed copy of a request never undoes a later request."""

import asyncio
import contextlib

import pytest

from blindtune.client import AsyncClient
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol.records import StudyExtended, StudyStateChanged
from blindtune.schema.api import RevisionConflictError, StudyConflictError, UnavailableError
from blindtune.schema.errors import InputError
from blindtune.schema.study import EndReason, StudyState
from tests.api.campaign import CampaignWriter, build_spec

REQUESTS = {
    "pause": lambda client: client.pause_study("chest"),
    "resume": lambda client: client.resume_study("chest"),
    "cancel": lambda client: client.cancel_study("chest"),
    "accept": lambda client: client.accept_result("chest"),
    "enqueue": lambda client: client.enqueue_trials("chest", [{}]),
    "600": lambda client: client.extend_study("chest", trial_count=600),
    "900": lambda client: client.extend_study("chest", trial_count=900),
}


@pytest.fixture
async def client(cluster):
    async with AsyncClient(cluster.kits["researcher"]) as client:
        await client.create_study(build_spec(trial_count=500))
        yield client


async def capture_request(client, name, is_delivered):
    """Return a function that sends a copy of the request."""
    transport, captured = client._transport, []
    send_request = transport.send_request

    async def intercept_request(method, path, body, *arguments, **options):
        if method == "POST":
            captured[:] = method, path, body
            if not is_delivered:
                raise UnavailableError("the request is delayed")
        return await send_request(method, path, body, *arguments, **options)

    with pytest.MonkeyPatch.context() as patch, contextlib.suppress(UnavailableError):
        patch.setattr(transport, "send_request", intercept_request)
        await REQUESTS[name](client)
    return lambda: send_request(*captured)


@pytest.mark.parametrize(
    ("first", "second"), [("pause", "resume"), ("resume", "pause"), ("600", "900")]
)
async def test_a_late_copy_succeeds_and_changes_nothing(client, first, second):
    send_copy = await capture_request(client, first, is_delivered=True)
    expected = await REQUESTS[second](client)
    await send_copy()
    assert await client.get_study("chest") == expected


@pytest.mark.parametrize(
    ("first", "second"), [("pause", "resume"), ("cancel", "resume"), ("600", "900")]
)
async def test_a_request_that_timed_out_is_refused_after_a_later_one(client, first, second):
    send_copy = await capture_request(client, first, is_delivered=False)
    expected = await REQUESTS[second](client)
    with pytest.raises(RevisionConflictError, match=r"expected_revision = 0.*revision = 1"):
        await send_copy()
    assert await client.get_study("chest") == expected


@pytest.mark.parametrize(("first", "second"), [("resume", "pause"), ("600", "900")])
async def test_a_call_that_another_overtakes_is_not_sent_again(client, monkeypatch, first, second):
    send_request, results = client._transport.send_request, []

    async def send_late(method, *arguments, **options):
        if method == "POST":
            monkeypatch.undo()
            results.append(await REQUESTS[second](client))
        return await send_request(method, *arguments, **options)

    monkeypatch.setattr(client._transport, "send_request", send_late)
    with pytest.raises(RevisionConflictError):
        await REQUESTS[first](client)
    assert [await client.get_study("chest")] == results


async def test_independent_concurrent_changes_all_take_effect(client):
    limits = {"trial_count": 600, "max_seconds": 1e6, "max_epochs": 10**6}
    calls = (client.extend_study("chest", **{name: value}) for name, value in limits.items())
    await asyncio.gather(client.pause_study("chest"), *calls)
    study = await client.get_study("chest")
    assert {name: getattr(study.spec, name) for name in limits} == limits
    assert (study.state, study.revision) == ("paused", 4)


async def test_a_request_without_a_precondition_is_executed(client):
    await client.pause_study("chest")
    await client._transport.send_request("POST", "/studies/chest/resume")
    assert (await client.get_study("chest")).state == "running"


async def test_a_client_that_allows_stale_reads_changes_the_current_revision(cluster, client):
    async with AsyncClient(cluster.kits["researcher"], allow_stale=True) as stale_client:
        await stale_client.get_study("chest")
        cluster.replicas[0].is_replicating = False
        await client.pause_study("chest")
        await client.resume_study("chest")

        await stale_client.pause_study("chest")

    assert (await client.get_study("chest")).state == "paused"


def end_study(cluster):
    cluster.append_event(StudyStateChanged(0, StudyState.COMPLETED, "", EndReason.TRIAL_COUNT))


def delay_first_attempt(client, monkeypatch):
    """Return a function that delivers the next POST's first attempt, which times out."""
    send_attempt, captured = client._transport.send_attempt, []

    async def intercept_attempt(*arguments):
        if "POST" in arguments and not captured:
            captured.extend(arguments)
            raise UnavailableError("TimeoutError")
        return await send_attempt(*arguments)

    monkeypatch.setattr(client._transport, "send_attempt", intercept_attempt)
    return lambda: send_attempt(*captured)


async def test_a_delayed_pause_does_not_stop_a_study_that_was_restarted(cluster, client):
    send_copy = await capture_request(client, "pause", is_delivered=False)
    end_study(cluster)
    await REQUESTS["900"](client)
    with pytest.raises(RevisionConflictError):
        await send_copy()


async def test_the_refusal_of_a_retry_also_refuses_its_first_attempt(cluster, client, monkeypatch):
    end_study(cluster)
    with pytest.raises(StudyConflictError, match="has ended"):
        await client.pause_study("chest")
    assert (await client.get_study("chest")).revision == 0
    send_first_attempt = delay_first_attempt(client, monkeypatch)
    with pytest.raises(StudyConflictError, match="has ended"):
        await client.pause_study("chest")
    cluster.append_event(StudyExtended(0, 400, 0.2, 1500.0, None, None, None))

    with pytest.raises(RevisionConflictError):
        await send_first_attempt()

    assert (await client.get_study("chest")).state == "running"
    assert (await client.pause_study("chest")).state == "paused"


async def test_a_refused_retry_of_enqueue_applies_to_its_first_attempt(client, monkeypatch):
    await client.extend_study("chest", trial_count=1)
    params = [{}] * 2
    send_first_attempt = delay_first_attempt(client, monkeypatch)
    with pytest.raises(StudyConflictError, match="may have taken effect, but none will"):
        await client.enqueue_trials("chest", params)
    await client.extend_study("chest", trial_count=500)

    with pytest.raises(StudyConflictError, match="has been refused"):
        await send_first_attempt()

    await client.enqueue_trials("chest", params)


async def test_a_refused_retry_of_create_applies_to_its_first_attempt(client, monkeypatch):
    spec = build_spec(name="second", warm_start="first")
    send_first_attempt = delay_first_attempt(client, monkeypatch)
    with pytest.raises(InputError, match="is not the name of a study"):
        await client.create_study(spec)
    await client.create_study(build_spec(name="first"))

    with pytest.raises(StudyConflictError, match="has been refused"):
        await send_first_attempt()

    assert [study.spec.name for study in await client.list_studies()] == ["chest", "first"]


async def test_a_refused_connection_is_no_earlier_attempt(cluster, client):
    await client.cancel_study("chest")
    follower = next(replica for replica in cluster.replicas if not replica.is_leader)
    await client._transport.close()  # A request on a pooled connection counts as sent.
    cluster.stop_replica(follower.name)
    client._transport._preferred_name = follower.name
    with pytest.raises(StudyConflictError) as error:
        await client.enqueue_trials("chest", [{}])
    assert "An earlier attempt" not in str(error.value)


async def test_every_log_prefix_has_one_value_per_revision(cluster, client):
    for name in ("pause", "600", "resume", "resume", "900"):
        await REQUESTS[name](client)
    state, values = CampaignState(), set()
    for entry in cluster.entries:
        state.apply_payload(entry.payload)
        if study := state.studies_by_name.get("chest"):
            values.add((study.progress.revision, study.progress.state, study.spec.trial_count))
    assert sorted(revision for revision, *_ in values) == list(range(6))


@pytest.mark.parametrize(
    ("first", "second"), [("accept", "900"), ("accept", "enqueue"), ("900", "accept")]
)
async def test_an_acceptance_is_neither_undone_nor_moved_to_a_later_result(cluster, first, second):
    CampaignWriter(cluster).add_study(build_spec(), 1, 9)
    async with AsyncClient(cluster.kits["researcher"]) as client:
        send_copy = await capture_request(client, first, is_delivered=False)
        if not (await REQUESTS[second](client)).state.is_terminal:
            end_study(cluster)

        with pytest.raises(RevisionConflictError):
            await send_copy()

        best = (await client.get_study("chest")).recommendation
    assert (best.acceptance is not None) == (second == "accept")
