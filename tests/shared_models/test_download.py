"""A site's downloads of shared models, and the files that it keeps."""

import asyncio
import contextlib
import hashlib
from collections import deque

import numpy as np
import pytest
from aiohttp import web
from safetensors.numpy import save

from blindtune.protocol.model_transfer import MODELS_PATH, decode_range_request
from blindtune.schema.errors import InputError
from blindtune.schema.shared_models import ModelReference
from blindtune.site.runtime.connection import ConnectionSettings, Endpoint
from blindtune.site.shared_models import cache as cache_module
from blindtune.site.shared_models.cache import (
    DIRECTORY_NAME,
    SPARE_FILE_COUNT,
    ModelCache,
    ModelLostError,
)
from blindtune.site.shared_models.download import DownloadWindow, ModelMissingError, download_model
from tests.shared_models.support import HONEST_WEIGHTS, create_scorer, create_site
from tests.site.builders import REPLICA_HOST
from tests.site.conftest import consortium, replica_kit, site_kit  # noqa: F401
from tests.support.waiting import wait_until

CONTENT = save({"weight": np.arange(100_000.0)})


def describe_content(content):
    return ModelReference(hashlib.sha256(content).hexdigest(), len(content))


def simulate_download(
    size_bytes, bytes_per_second, round_trip_seconds, other_load=0.0, stall_seconds=0.0
):
    """Return the duration on a FIFO link, and each range's time in its queue.

    Other traffic, which does not yield, takes the fraction `other_load` of the link. The site's
    process stalls for the first `stall_seconds` of every second.
    """
    window, replies, delays = DownloadWindow(), deque(), []
    now = idle_time = last_arrival_time = received_bytes = requested_bytes = 0
    while received_bytes < size_bytes:
        while requested_bytes < min(size_bytes, received_bytes + window.size_bytes):
            length = min(window.get_range_length(), size_bytes - requested_bytes)
            idle_time += other_load * (now - last_arrival_time)
            delays.append(max(idle_time - now, 0))
            idle_time, last_arrival_time = now + delays[-1] + length / bytes_per_second, now
            requested_bytes += length
            flight_bytes = requested_bytes - received_bytes
            replies.append((length, now, idle_time + round_trip_seconds, flight_bytes))
        length, request_time, now, flight_bytes = replies.popleft()
        now = max(now, now // 1 + stall_seconds)
        window.record_reply(length, now - request_time, flight_bytes)
        received_bytes += length
    return now, np.array(delays)


@pytest.mark.parametrize("other_load", [0, 0.5])
@pytest.mark.parametrize(
    ("bytes_per_second", "round_trip_seconds"), [(250e3, 0.6), (250e3, 0.02), (12.5e6, 0.002)]
)
def test_window_fills_the_link_with_a_short_queue(bytes_per_second, round_trip_seconds, other_load):
    seconds, delays = simulate_download(20e6, bytes_per_second, round_trip_seconds, other_load)
    assert seconds < 1.15 * 20e6 / (bytes_per_second * (1 - other_load))
    assert np.median(delays) < 0.08 and delays.max() < 0.2


def test_window_does_not_collapse_when_its_process_stalls():
    seconds, _ = simulate_download(20e6, 250e3, 0.6, stall_seconds=0.3)
    assert seconds < 1.5 * 80


async def test_download_resumes_after_a_lost_connection(tmp_path, site_kit, replica_kit):  # noqa: F811
    first_offsets = []

    async def serve_ranges(request):
        """Each connection ends after 300,000 bytes."""
        await (websocket := web.WebSocketResponse()).prepare(request)
        offsets = []
        async for message in websocket:
            item = decode_range_request(message.data)
            offsets.append(item.offset)
            await websocket.send_bytes(
                CONTENT[item.offset : item.offset + item.length] * (item.offset < offsets[0] + 3e5)
            )
        first_offsets.append(offsets[0])
        return websocket

    (application := web.Application()).router.add_get(MODELS_PATH, serve_ranges)
    await (runner := web.AppRunner(application)).setup()
    await web.TCPSite(
        runner, "127.0.0.1", 0, ssl_context=replica_kit.create_site_ssl_context()
    ).start()
    endpoint = Endpoint("replica", *runner.addresses[0], server_name=REPLICA_HOST)
    arguments = tmp_path / "model", endpoint, site_kit.create_ssl_context(), ConnectionSettings()
    try:
        with pytest.raises(OSError, match="lacks the file"):
            await download_model(describe_content(CONTENT), *arguments)
        partial_size = (tmp_path / "model").stat().st_size
        for _ in range(2):
            with contextlib.suppress(OSError):
                await download_model(describe_content(CONTENT), *arguments)
    finally:
        await runner.cleanup()
    assert (tmp_path / "model").read_bytes() == CONTENT
    assert first_offsets[:2] == [0, partial_size] and partial_size >= 3e5


@contextlib.asynccontextmanager
async def open_cache(directory, get_content, raise_alarm=print, is_connected=lambda: True):
    async def download(model, path, failure_count):
        content = await get_content(model, failure_count)
        with path.open("ab") as file:
            file.write(content[file.tell() :])

    cache = ModelCache(directory, slot_count=1)
    task = asyncio.create_task(
        cache.maintain_files(download, lambda: None, raise_alarm, is_connected)
    )
    try:
        yield cache
    finally:
        assert task.cancel()


async def obtain_model(cache, model):
    cache.set_needed_models([model])
    await wait_until(lambda: cache.find_layout(model))


async def test_cache_replaces_wrong_bytes_and_keeps_a_file_across_restarts(tmp_path):
    model, failure_counts = describe_content(CONTENT), []

    async def get_content(model, failure_count):
        failure_counts.append(failure_count)
        return CONTENT if failure_count else CONTENT[:-1] + b"x"

    for _ in range(2):
        async with open_cache(tmp_path, get_content) as cache:
            await obtain_model(cache, model)
    assert failure_counts == [0, 1]

    async with open_cache(tmp_path, get_content) as cache:
        await obtain_model(cache, model)
        next((tmp_path / DIRECTORY_NAME).iterdir()).write_bytes(save({"weight": np.ones(100_000)}))
        with pytest.raises(ModelLostError):
            await cache.load_tensors(model)
        await obtain_model(cache, model)
        assert (await cache.load_tensors(model))["weight"][7] == 7


async def test_cache_is_bounded_and_a_missing_file_blocks_no_other(tmp_path):
    contents = [save({"weight": np.full(1, index)}) for index in range(30)]
    by_model = {describe_content(content): content for content in contents}
    models, missing_model = list(by_model), describe_content(b"missing")

    async def get_content(model, failure_count):
        if model not in by_model:
            raise OSError("the replica lacks the file")
        return by_model[model]

    async with open_cache(tmp_path, get_content) as cache:
        cache.set_needed_models([missing_model, models[0]])
        await wait_until(lambda: cache.find_layout(models[0]))
        for start in (0, 13):
            cache.set_needed_models(models[start:])
            await wait_until(
                lambda start=start: cache.find_layout(models[start + SPARE_FILE_COUNT])
            )
            assert len(list((tmp_path / DIRECTORY_NAME).iterdir())) == SPARE_FILE_COUNT + 1


@pytest.mark.parametrize(
    ("content", "expected_error"),
    [
        (b"\x80\x04N.", "not a safetensors file"),
        (save(HONEST_WEIGHTS | {"output": np.ones(3)}), "'output' is F64 .3. in the model"),
        (bytes(2**21), "2097152 bytes, but the template allows"),
    ],
    ids=["pickle", "shape", "size"],
)
async def test_site_refuses_a_file_that_differs_from_its_template(
    tmp_path, content, expected_error
):
    scorer, model = create_scorer(tmp_path, create_site(tmp_path)), describe_content(content)
    await scorer.check_template()
    async with open_cache(tmp_path, lambda *_: asyncio.sleep(0, content)) as cache:
        cache.set_needed_models([model])
        with pytest.raises(InputError, match=expected_error):
            await wait_until(lambda: scorer.check_model(model, cache))


async def test_a_disk_problem_lasts_without_a_needed_model_until_its_repair(tmp_path):
    (path := tmp_path / DIRECTORY_NAME).touch()
    async with open_cache(tmp_path, lambda *_: asyncio.sleep(0, CONTENT)) as cache:
        cache.set_needed_models([describe_content(CONTENT)])
        await wait_until(lambda: not cache.can_store_models)
        cache.set_needed_models([])
        await asyncio.sleep(0.5)
        assert cache.problem and not cache.can_store_models
        path.unlink()
        await wait_until(lambda: cache.can_store_models and not cache.problem)
    assert not list(path.iterdir())


@pytest.mark.parametrize(
    ("content", "is_suspended"), [(CONTENT, True), (bytes(2**22), False)], ids=["own", "larger"]
)
async def test_a_larger_model_that_the_disk_refuses_suspends_no_smaller_trainer(
    tmp_path, content, is_suspended
):
    scorer = create_scorer(tmp_path, create_site(tmp_path))
    await scorer.check_template()
    (tmp_path / DIRECTORY_NAME).touch()
    async with open_cache(tmp_path, lambda *_: asyncio.sleep(0, content)) as cache:
        cache.set_needed_models([describe_content(content)])
        await wait_until(lambda: not cache.can_store_models)
        assert scorer.is_suspended(cache) == is_suspended


async def test_site_reports_a_directory_that_it_cannot_write(tmp_path):
    model, alarms = describe_content(CONTENT), []
    (tmp_path / DIRECTORY_NAME).symlink_to(volume := tmp_path / "unmounted")
    async with open_cache(tmp_path, lambda *_: asyncio.sleep(0, CONTENT), alarms.append) as cache:
        cache.set_needed_models([model])
        await wait_until(lambda: cache.problem)
        assert cache.problem.startswith("cannot store shared models in")
        assert alarms == [cache.problem]
        volume.mkdir()
        await obtain_model(cache, model)
        await wait_until(lambda: not cache.problem)
    assert len(alarms) == 1


@pytest.fixture
def without_retry_delays(monkeypatch):
    monkeypatch.setattr(cache_module, "NETWORK_OUTAGE_SECONDS", 0)
    monkeypatch.setattr(cache_module, "_MAX_RETRY_SECONDS", 0.001)


@pytest.mark.usefixtures("without_retry_delays")
@pytest.mark.parametrize("final_errors", [[], [ModelMissingError()]])
async def test_downloads_that_fail_on_the_network_are_an_outage(tmp_path, final_errors):
    """tests/virtual/test_unstorable_models.py has the effect of these two values on a study."""
    scorer = create_scorer(tmp_path, create_site(tmp_path))
    await scorer.check_template()
    errors, attempts = [TimeoutError()], []

    async def get_content(model, failure_count):
        attempts.append(failure_count)
        if errors:
            raise errors[0]
        return CONTENT[: model.size]

    async with open_cache(tmp_path, get_content) as cache:
        cache.set_needed_models([describe_content(CONTENT)])
        await wait_until(lambda: scorer.is_suspended(cache) and not cache.can_store_models)
        cache.set_needed_models([])  # The site has declined.
        attempts.clear()
        await wait_until(lambda: len(set(attempts)) > 5)
        assert scorer.is_suspended(cache) and "cannot download" in cache.problem
        errors[:] = final_errors
        await wait_until(lambda: cache.can_store_models and not cache.problem)
        assert not scorer.is_suspended(cache)


@pytest.mark.usefixtures("without_retry_delays")
@pytest.mark.parametrize("cause", ["missing", "disconnected", "progress"])
async def test_other_failed_downloads_suspend_no_trainer(tmp_path, cause):
    cache, results = ModelCache(tmp_path, slot_count=1), []

    async def download(model, path, failure_count):
        results.append(cache.can_store_models)
        path.write_bytes(CONTENT[: len(results) * (cause == "progress")])
        raise ModelMissingError if cause == "missing" else ConnectionResetError

    cache.set_needed_models([describe_content(CONTENT)])
    task = asyncio.create_task(
        cache.maintain_files(download, lambda: None, print, lambda: cause != "disconnected")
    )
    await wait_until(lambda: len(results) > 10)
    assert task.cancel() and all(results)
