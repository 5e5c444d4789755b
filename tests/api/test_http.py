import asyncio
import contextlib
import json

import aiohttp
import msgspec
import pytest
from jsonschema import Draft202012Validator
from openapi_spec_validator import validate
from prometheus_client.parser import text_string_to_metric_families

from blindtune.coordinator.api import dispatch
from blindtune.coordinator.api.routes import ROUTES
from blindtune.schema.api import ALLOW_STALE_HEADER, MAX_REQUEST_BYTES
from tests.api.campaign import build_spec
from tests.api.names import MARKUP_NAME

PUBLIC_PATHS = {"/healthz", "/readyz", "/api/v1/openapi.json", "/api/v1/log/position"}
SPEC = msgspec.to_builtins(build_spec("new"))


@pytest.fixture
async def send_request(cluster):
    connector = aiohttp.TCPConnector(ssl=cluster.kits["viewer"].create_ssl_context())
    async with aiohttp.ClientSession(connector=connector) as session:

        async def send_request(method, path, user="researcher", body=None, headers=(), index=0):
            token = {"Authorization": f"Bearer {cluster.kits[user].token}"} if user else {}
            url = cluster.urls[index] + path.format(name="chest")
            headers = {**token, **dict(headers)}
            async with session.request(method, url, data=body, headers=headers) as response:
                return response.status, await response.read()

        yield send_request


@pytest.mark.parametrize(
    "authorization", [None, "Bearer", "Bearer unknown", "Bearer é", "Basic eA"]
)
async def test_only_health_checks_and_the_description_are_public(send_request, authorization):
    headers = {"Authorization": authorization} if authorization else {}
    for route in ROUTES:
        status, _ = await send_request(route.method, route.path, None, headers=headers)

        assert status == (200 if route.path in PUBLIC_PATHS else 401), route.path


@pytest.mark.parametrize("index", [0, 2], ids=["follower", "leader"])
async def test_viewer_reads_everything_and_changes_nothing(cluster, campaign, send_request, index):
    entry_count = len(cluster.entries)
    for route in ROUTES:
        body = json.dumps(SPEC) if route.method == "POST" else None
        headers = {ALLOW_STALE_HEADER: "true"}
        status, _ = await send_request(route.method, route.path, "viewer", body, headers, index)

        assert status == (200 if route.method == "GET" else 403), route.path
    assert len(cluster.entries) == entry_count


async def test_responses_match_the_openapi_description(campaign, send_request):
    description = json.loads((await send_request("GET", "/api/v1/openapi.json"))[1])
    validate(description)

    checked_count = 0
    for path, operations in description["paths"].items():
        content = operations.get("get", {"responses": {"200": {"content": {}}}})
        if media := content["responses"]["200"]["content"].get("application/json"):
            schema = {**media["schema"], "components": description["components"]}
            Draft202012Validator(schema).validate(json.loads((await send_request("GET", path))[1]))
            checked_count += 1
    assert checked_count == 16


async def test_openapi_description_explains_each_query(send_request):
    paths = json.loads((await send_request("GET", "/api/v1/openapi.json"))[1])["paths"]
    descriptions = {
        operation["operationId"]: operation["description"]
        for operations in paths.values()
        for operation in operations.values()
        if any(parameter["in"] == "query" for parameter in operation["parameters"])
    }

    assert "`setting_index`" in descriptions["get_analysis"]
    assert [name for name, text in descriptions.items() if not text] == []


async def test_invalid_body_gets_an_error_that_names_the_cause(cluster, send_request):
    for body, expected_status, expected_text in [
        ("", 400, "JSON object"),
        ("[]", 400, "JSON object"),
        (b'{"name": "\xff"}', 400, "UTF-8"),
        ('{"name":' + "[" * 100_000, 400, "JSON object"),
        (json.dumps({**SPEC, "trial_count": -1}), 400, "trial_count = -1"),
        (json.dumps({**SPEC, "trails": 1}), 400, "trails"),
        (json.dumps({**SPEC, "search_space": {"x": {"type": "real"}}}), 400, "x.type = 'real'"),
        (" " * (MAX_REQUEST_BYTES + 1), 413, str(MAX_REQUEST_BYTES)),
    ]:
        status, content = await send_request("POST", "/api/v1/studies", body=body)

        assert status == expected_status
        assert expected_text in json.loads(content)["error"]
    assert len(cluster.entries) == 1


async def test_body_that_contradicts_its_content_encoding_is_refused(send_request):
    headers = {"Content-Encoding": "gzip"}
    status, content = await send_request(
        "POST", "/api/v1/studies", body=json.dumps(SPEC), headers=headers
    )

    assert status == 400
    assert "gzip" in json.loads(content)["error"]


async def test_evaluation_pages_cover_the_study(campaign, client, send_request):
    path, rows = "/api/v1/studies/chest/evaluations", []
    for first_trial in range(0, 300, 70):
        _, content = await send_request("GET", f"{path}?first_trial={first_trial}&trial_count=70")
        rows += json.loads(content)

    assert rows == msgspec.to_builtins(client.export_study("chest").evaluations)
    status, content = await send_request("GET", f"{path}?trial_count=501")
    assert status == 400
    assert b"<= 500" in content


async def test_concurrency_limit_applies_per_user(cluster, send_request, monkeypatch):
    monkeypatch.setattr(dispatch, "MAX_CONCURRENT_REQUESTS_PER_USER", 2)
    leader, release_event = cluster.replicas[-1], asyncio.Event()

    @contextlib.asynccontextmanager
    async def read_state_later():
        await release_event.wait()
        yield leader.state

    leader.read_state = read_state_later
    tasks = [asyncio.create_task(send_request("GET", "/api/v1/status", index=2)) for _ in range(3)]

    assert (await next(asyncio.as_completed(tasks)))[0] == 429
    assert (await send_request("GET", "/api/v1/log?after_index=x", "viewer", index=2))[0] == 400
    cluster.loop.call_soon_threadsafe(release_event.set)
    assert sorted(status for status, _ in await asyncio.gather(*tasks)) == [200, 200, 429]
    assert (await send_request("GET", "/api/v1/status", index=2))[0] == 200


async def test_replica_without_a_leader_is_alive_but_not_ready(cluster, send_request):
    cluster.leader_name = None

    statuses = [
        (await send_request("GET", path))[0] for path in ("/healthz", "/readyz", "/metrics")
    ]

    assert statuses == [200, 503, 200]


async def test_follower_is_ready_once_it_has_caught_up(
    cluster, campaign, send_request, monkeypatch
):
    monkeypatch.setattr(dispatch, "CATCH_UP_TIMEOUT_SECONDS", 0.05)
    follower = cluster.replicas[0]
    follower.is_replicating = False
    assert not follower.is_leader
    campaign.add_study(build_spec("new"), 1, 3)

    status, content = await send_request("GET", "/readyz", user=None)

    assert status == 503
    assert b"catching up" in content
    follower.is_replicating = True
    assert (await send_request("GET", "/readyz", user=None))[0] == 200


async def test_metrics_report_the_campaign(cluster, campaign, send_request):
    cluster.connected_mask[0] = False

    _, content = await send_request("GET", "/metrics", "viewer")

    samples = {
        (sample.name, *sample.labels.values()): sample.value
        for family in text_string_to_metric_families(content.decode())
        for sample in family.samples
    }
    expected = {
        ("blindtune_is_leader",): 0,
        ("blindtune_has_leader",): 1,
        ("blindtune_log_index",): len(cluster.entries),
        ("blindtune_releases_total",): len(campaign.releases),
        ("blindtune_closed_evaluations_total", "abandoned"): 2,
        ("blindtune_studies", "completed"): 1,
        ("blindtune_site_connected", MARKUP_NAME): 0,
        ("blindtune_site_connected", "hospital-1"): 1,
    }
    assert {key: samples[key] for key in expected} == expected


async def test_unsupported_method_gets_the_allowed_ones(cluster):
    context = cluster.kits["viewer"].create_ssl_context()
    async with aiohttp.ClientSession() as session:
        response = await session.delete(cluster.urls[0] + "/api/v1/studies", ssl=context)

    assert (response.status, response.headers["Allow"]) == (405, "GET,HEAD,POST")


async def test_replica_with_a_problem_is_not_ready(cluster, send_request):
    cluster.replicas[0].problem = "it does not vote yet"

    status, body = await send_request("GET", "/readyz")

    assert status == 503
    assert b"does not vote yet" in body


@pytest.mark.parametrize("index", [0, 2], ids=["follower", "leader"])
async def test_deposed_leader_vouches_for_no_read(cluster, send_request, index):
    cluster.replicas[2].is_deposed = True

    assert (await send_request("GET", "/api/v1/studies", index=index))[0] == 503


def test_site_without_an_exposure_budget_has_no_spent_fraction(campaign, client):
    campaign.join_sites([0], exposure_budget=0.0)

    assert [site.exposure_fraction_spent for site in client.list_sites()[:2]] == [None, 0]


async def test_the_leader_logs_the_user_of_each_change(send_request, caplog):
    caplog.set_level("INFO")
    await send_request("POST", "/api/v1/studies", body=json.dumps(SPEC))
    assert "user 'researcher': POST /api/v1/studies" in caplog.messages


async def test_a_refusal_names_the_key_and_its_bound(send_request):
    body = json.dumps(SPEC | {"budget_fraction": 2})
    status, content = await send_request("POST", "/api/v1/studies", body=body)
    assert status == 400 and b"budget_fraction = 2" in content and b"<= 1.0" in content
