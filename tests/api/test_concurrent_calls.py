"""A client's own queue of requests is no fault of a replica."""

import asyncio
import ssl

from aiohttp import web
from aiohttp.test_utils import RawTestServer

from blindtune.client import AsyncClient
from blindtune.client.transport import FailoverTransport
from blindtune.schema.api import UnavailableError


async def send_requests(handle_request, count, timeout_seconds, names=("replica",)):
    async with RawTestServer(handle_request) as server:
        urls = {name: str(server.make_url(f"/{name}")) for name in names}
        context = ssl.create_default_context()
        transport = FailoverTransport(urls, "token", context, timeout_seconds, 3.0, False)
        requests = [transport.send_request("GET", "/studies") for _ in range(count)]
        results = await asyncio.gather(*requests, return_exceptions=True)
        await transport.close()
    return results


async def test_requests_outlast_a_queue_that_is_longer_than_the_timeout():
    async def answer_slowly(request):
        await asyncio.sleep(0.5)
        return web.Response(body=b"[]")

    assert await send_requests(answer_slowly, 900, timeout_seconds=3.0) == [b"[]"] * 900


async def test_queued_requests_are_not_sent_after_a_timeout_without_any_answer():
    requests = []

    async def refuse_slowly(request):
        requests.append(request)
        await asyncio.sleep(0.5)
        return web.Response(status=503)

    results = await send_requests(refuse_slowly, 900, timeout_seconds=0.4)
    assert all(isinstance(result, UnavailableError) for result in results)
    assert len(requests) <= 100


async def test_queued_requests_go_to_the_replica_that_has_answered_meanwhile():
    silent_requests = []

    async def answer_at_one_replica(request):
        if request.path.startswith("/silent"):
            silent_requests.append(request)
            await asyncio.sleep(3.5)
        return web.Response(body=b"[]")

    results = await send_requests(answer_at_one_replica, 400, 5.0, names=("silent", "healthy"))
    assert results == [b"[]"] * 400 and len(silent_requests) <= 100


def test_a_closed_client_queues_requests_in_another_event_loop(cluster):
    client = AsyncClient(cluster.kits["researcher"])

    async def list_concurrently():
        async with client:
            return await asyncio.gather(*(client.list_studies() for _ in range(70)))

    assert asyncio.run(list_concurrently()) == asyncio.run(list_concurrently()) == [[]] * 70
