"""Transfers of models on slow links, and between replicas that cannot answer."""

from types import SimpleNamespace

import msgspec
import pytest

from blindtune.client import model_transfer
from blindtune.coordinator.runtime import model_store
from blindtune.schema.api import MAX_REQUEST_BYTES, NotFoundError
from blindtune.schema.chunk_sizes import ChunkSizer
from blindtune.schema.jobs import UploadProgress
from tests.shared_models.test_model_store import path  # noqa: F401


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(model_transfer, "time", clock)
    monkeypatch.setattr(model_store, "time", clock)
    return clock


@pytest.mark.parametrize(
    ("bytes_per_second", "max_bytes"), [(5e3, 2**14), (1e6, MAX_REQUEST_BYTES)]
)
async def test_upload_adapts_its_chunks_to_the_link(path, clock, bytes_per_second, max_bytes):  # noqa: F811
    model, sizes = model_transfer.describe_model_file(path), []

    async def send_request(method, url, body):
        clock.now += 0.6 + len(body) / bytes_per_second
        sizes.append(len(body))
        return msgspec.json.encode(UploadProgress(sum(sizes), sum(sizes) == model.size))

    await model_transfer.upload_file(SimpleNamespace(send_request=send_request), path, model)

    assert max(sizes) == max_bytes
    assert clock.now < 5 + 1.7 * model.size / min(bytes_per_second, MAX_REQUEST_BYTES / 0.6)


def test_chunks_grow_again_at_a_peer_that_has_become_slow():
    sizer = ChunkSizer(0.2, 2**20)
    for seconds in (0.01, *[0.6] * 20):
        sizer.record_chunk(sizer.size_bytes, seconds)
    assert sizer.size_bytes == 2**20


class MockPeers:
    """A call fails if it delays the status checks for their timeout."""

    def __init__(self, directory, clock, content):
        self.clock, self.content, self.responsive_names = clock, content, ["a", "b"]
        self.bytes_per_second = 125_000
        peers = [SimpleNamespace(name=name) for name in self.responsive_names]
        config = SimpleNamespace(models_directory=directory / "models", peer_replicas=peers)
        self.store = model_store.ModelStore(config, self)

    def list_responsive_peers(self):
        return self.responsive_names

    async def call_peer(self, name, data):
        request = msgspec.msgpack.decode(data[1:])
        chunk = self.content[request["offset"] :][: request.get("length", 2**20)]
        self.clock.now += (seconds := 0.02 + len(chunk) / self.bytes_per_second)
        if seconds > 1:
            raise ConnectionError("does not respond")
        return chunk


@pytest.fixture
def model(path):  # noqa: F811
    return model_transfer.describe_model_file(path)


async def test_replica_copies_a_file_on_a_slow_link(path, model, clock, tmp_path):  # noqa: F811
    peers = MockPeers(tmp_path, clock, path.read_bytes())
    await peers.store.maintain_files({model.digest: model.size}, False)
    assert peers.store.directory.verify_file(model.digest)


async def test_file_is_lost_only_by_the_peers_answers(path, model, clock, tmp_path):  # noqa: F811
    peers, sizes = MockPeers(tmp_path, clock, path.read_bytes()), {model.digest: model.size}
    store, peers.bytes_per_second = peers.store, 1
    await store.maintain_files(sizes, False)
    assert not store.lost_digests and store.count_pending_files(sizes) == 1

    peers.content, peers.responsive_names = b"", ["a"]
    await store.maintain_files(sizes, False)
    assert store.lost_digests and store.count_pending_files(sizes) == 1

    peers.responsive_names = ["a", "b"]
    with pytest.raises(NotFoundError):
        await store.read_range(model.digest, model.size, 0, 1)
    assert store.count_pending_files(sizes) == 0


async def test_replica_without_space_denies_no_file(path, model, clock, tmp_path):  # noqa: F811
    store = MockPeers(tmp_path, clock, path.read_bytes()).store
    store.directory._max_bytes = 0
    assert await store.read_range(model.digest, model.size, 0, 1) == b""
