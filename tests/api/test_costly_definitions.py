"""Large legal study definitions cost the leader's event loop a bounded number of operations."""

import asyncio
import threading
from unittest import mock

import msgspec
import pytest
from yarl import URL

from blindtune.coordinator.api import cluster_handlers, dispatch
from blindtune.protocol.trainer_limits import TrainerLimits
from blindtune.schema.errors import InputError
from blindtune.schema.settings import NumericSetting
from blindtune.schema.space import SearchSpace
from tests.api.campaign import SEARCH_SPACE, CampaignWriter, build_spec

WIDTH = {"type": "int", "low": 0, "high": 256}


def spy_on_method(monkeypatch, owner, name):
    """Return the list that gets the thread of each call."""
    threads, function = [], getattr(owner, name)

    def record_call(*arguments):
        threads.append(threading.current_thread())
        return function(*arguments)

    monkeypatch.setattr(owner, name, record_call)
    return threads


@pytest.mark.parametrize(("parent_count", "value_count"), [(1, 256), (63, 8)])
def test_conditions_are_checked_with_a_few_operations_per_listed_value(
    monkeypatch, parent_count, value_count
):
    values, space = list(range(1, value_count + 1)), {"width0": WIDTH}
    for index in range(1, 64):
        parents = list(space)[-parent_count:]
        space[f"width{index}"] = WIDTH | {"when": dict.fromkeys(parents, values)}
    listed_count = value_count * sum(len(item.get("when", ())) for item in space.values())
    spec = build_spec(search_space=space)
    calls = spy_on_method(monkeypatch, NumericSetting, "encode_value")

    TrainerLimits(space, (), (0.0, 1.0), 100).check_terms(spec)

    assert listed_count <= len(calls) <= 4 * listed_count


@pytest.mark.parametrize("method", ["create_study", "forecast_noise", "get_workload"])
def test_each_distinct_policy_is_compared_once_and_outside_the_event_loop(
    cluster, client, monkeypatch, method
):
    writer, site_count = CampaignWriter(cluster), cluster.roster.site_count
    for index in range(site_count):
        settings = SEARCH_SPACE | {method: WIDTH | {"high": 300 + index % 3}}
        limits = {"classifier": TrainerLimits(settings, (), (0.0, 1.0), 100 + index)}
        writer.join_sites([index], {"classifier": ()}, trainer_limits=limits)
    threads = spy_on_method(monkeypatch, TrainerLimits, "check_search_space")

    def send_request(high):
        spec = build_spec(f"study-{high}", search_space={method: WIDTH | {"high": high}})
        getattr(client, method)([spec] if method == "get_workload" else spec)

    send_request(300)
    send_request(300)
    assert len(threads) == 3 and cluster._thread not in threads
    with pytest.raises(InputError, match=f"{site_count // 3} decline it because {method} = 303"):
        send_request(303)


def test_the_state_is_released_between_slow_planned_studies(cluster, campaign, client, monkeypatch):
    monkeypatch.setattr(cluster_handlers, "MAX_STATE_HOLD_SECONDS", 0)
    reads = spy_on_method(monkeypatch, cluster.replicas[-1], "read_state")

    workload = client.get_workload([build_spec(f"study-{index}") for index in range(20)])

    assert sum(study.is_planned for study in workload.studies) == 20 <= len(reads)


def test_a_repeated_creation_does_not_encode_its_configurations_again(monkeypatch):
    first, second = (build_spec(enqueued=({"optimizer": "sgd"},)) for _ in range(2))
    monkeypatch.setattr(SearchSpace, "complete_params", mock.Mock(side_effect=AssertionError))
    assert first.is_same_definition(second)


async def test_definitions_are_validated_in_turn_and_not_for_clients_that_have_left(
    cluster, campaign, monkeypatch
):
    decoded_names, may_continue, decode_body = [], threading.Event(), dispatch._decode_body
    requests, read_body = [], dispatch._read_body

    def decode_slowly(*arguments):
        decoded_names.append((body := decode_body(*arguments)).name)
        assert may_continue.wait(60)
        return body

    async def record_request(request):
        body = await read_body(request)
        requests.append(request)
        return body

    async def wait_until(predicate):
        async with asyncio.timeout(60):
            while not predicate():
                await asyncio.sleep(0.01)

    async def send_request(name):
        url, body = URL(cluster.urls[-1]), msgspec.json.encode(build_spec(name))
        context = kit.create_ssl_context()
        reader, writer = await asyncio.open_connection(url.host, url.port, ssl=context)
        head = f"POST /api/v1/studies HTTP/1.1\r\nHost: a\r\nContent-Length: {len(body)}\r\n"
        count = len(requests)
        writer.write(f"{head}Authorization: Bearer {kit.token}\r\n\r\n".encode() + body)
        await wait_until(lambda: len(requests) > count)
        return reader, writer

    monkeypatch.setattr(dispatch, "_decode_body", decode_slowly)
    monkeypatch.setattr(dispatch, "_read_body", record_request)
    kit = cluster.kits["researcher"]
    first, abandoned, last = [await send_request(name) for name in ("first", "abandoned", "last")]
    abandoned[1].transport.abort()
    await wait_until(lambda: requests[1].transport is None)
    may_continue.set()

    for reader, writer in (first, last):
        assert b" 200 " in await reader.readline()
        writer.close()
    assert decoded_names == ["first", "last"]


def test_the_copies_of_a_new_study_share_its_encoded_configurations(campaign, client, monkeypatch):
    calls = spy_on_method(monkeypatch, SearchSpace, "_activate_given_settings")
    client.create_study(build_spec("first", enqueued=({"batch_size": 48},), seed=77))
    assert 1 <= len(calls) <= 2


def test_cached_codes_depend_on_the_space_the_types_and_the_seed():
    def complete_params(choices, value, seed=0):
        space = SearchSpace({"a": {"type": "categorical", "choices": choices}, "b": WIDTH})
        return space.complete_params([{"a": value}], seed)[0]

    complete_params([1, True], 1)[0] = 5
    assert [complete_params([1, True], value)[0] for value in (1, True)] == [0, 1]
    assert complete_params([True, 1], 1)[0] == 1
    assert len({complete_params([1, True], 1, seed)[1] for seed in range(5)}) > 1
