"""Requests to a replica leave a slow link's queue short, and use all of a fast link."""

import asyncio

import pytest

from blindtune.store.etcd.send_window import MIN_WINDOW_BYTES, SendWindow


class MockLink:
    """A first-in, first-out link in virtual time."""

    def __init__(self, bytes_per_second):
        self.bytes_per_second, self.now = bytes_per_second, 0.0
        self.queued_bytes, self.queue_sizes = 0, []
        self.window = SendWindow(self.await_round_trip, lambda: self.now)

    async def await_round_trip(self):
        await asyncio.sleep(0)
        self.now += 0.02 + self.queued_bytes / self.bytes_per_second
        self.queue_sizes.append(self.queued_bytes)
        self.queued_bytes = 0

    async def send_request(self, data):
        chunks = []
        async for chunk in self.window.iterate_chunks(data):
            self.queued_bytes += len(chunk)
            chunks.append(chunk)
        assert chunks and b"".join(chunks) == data
        return self.now


async def test_concurrent_requests_queue_one_small_window_on_a_slow_link():
    link = MockLink(1.5e6 / 8)
    await asyncio.gather(*(link.send_request(bytes([index]) * 300_000) for index in range(20)))
    assert max(link.queue_sizes) / link.bytes_per_second < 0.35


async def test_a_fast_link_carries_a_large_request_near_its_rate():
    link = MockLink(1e7)
    assert await link.send_request(bytes(50_000_000)) < 7


async def test_the_window_shrinks_at_once_when_the_link_slows_down():
    link = MockLink(1e7)
    await link.send_request(bytes(5_000_000))
    link.bytes_per_second, link.queue_sizes = 1e5, []
    await link.send_request(bytes(2_000_000))
    assert set(link.queue_sizes[1:]) == {MIN_WINDOW_BYTES}


@pytest.mark.parametrize("size", [0, 1000])
async def test_a_small_request_does_not_await_a_whole_large_one(size):
    link = MockLink(1e5)
    large, small = await asyncio.gather(*map(link.send_request, (bytes(10**6), bytes(size))))
    assert small < large / 10
