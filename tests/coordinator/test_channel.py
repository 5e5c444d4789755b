import asyncio
import random
import socket

from blindtune.coordinator.runtime.gateway import channel
from blindtune.protocol.messages import Confirm


async def test_items_of_any_size_arrive_in_order_through_a_small_buffer(monkeypatch):
    monkeypatch.setattr(channel, "_BUFFER_BYTES", 50)
    monkeypatch.setattr(channel, "_MAX_QUEUE_BYTES", 0)
    rng = random.Random(1)
    sizes = [rng.randrange(limit) for limit in (10, 1000, 100_000) for _ in range(100)]
    expected = [rng.randbytes(size) for size in sizes]
    sockets = socket.socketpair()
    sender, receiver = (channel.Channel(end, channel.WorkerEvent) for end in sockets)

    async def send_frames():
        writer = asyncio.create_task(sender.write_batches())
        for frame in expected:
            sender.send_item(channel.Received(1, Confirm(1, frame), 0.0), len(frame) + 1)
            if rng.random() < 0.5:
                await asyncio.sleep(0)
        await asyncio.sleep(0)
        await sender.wait_for_capacity()
        writer.cancel()
        sockets[0].close()

    sending, frames = asyncio.create_task(send_frames()), []
    with sockets[1]:
        while items := await receiver.receive_items():
            frames += [item.message.macs for item in items]
    await sending
    assert frames == expected
