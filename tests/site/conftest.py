import asyncio
import contextlib
import textwrap

import pytest

from blindtune.deployment.kits import load_replica_kit, load_site_kit
from tests.site.backend_driver import BackendDriver
from tests.site.builders import create_consortium, create_policy
from tests.site.network_mocks import MockReplica


@pytest.fixture(scope="session")
def consortium(tmp_path_factory):
    return create_consortium(tmp_path_factory.mktemp("consortium"))


@pytest.fixture(scope="session")
def site_kit(consortium):
    return load_site_kit(consortium.site_kit_directories[0])


@pytest.fixture(scope="session")
def replica_kit(consortium):
    return load_replica_kit(consortium.replica_kit_directories["replica-0"])


@pytest.fixture
async def exit_stack():
    async with contextlib.AsyncExitStack() as stack:
        yield stack


@pytest.fixture
async def replica(replica_kit, exit_stack):
    return await exit_stack.enter_async_context(MockReplica(replica_kit.create_site_ssl_context()))


@pytest.fixture
def open_backend(tmp_path, exit_stack):
    """Open a back end for the sample trainer, or for a trainer module with the given source."""

    async def open_with(source=None, **fields):
        if source:
            (tmp_path / "trainer.py").write_text(textwrap.dedent(source))
            fields.setdefault("function", "trainer:train")
        driver = BackendDriver(create_policy(tmp_path, **fields), tmp_path)
        await driver.backend.open(driver)
        exit_stack.push_async_callback(driver.backend.close)
        return driver

    return open_with


@pytest.fixture
def start_task(exit_stack):
    """Start a coroutine as a task that is cancelled after the test."""

    def start(coroutine):
        task = asyncio.create_task(coroutine)
        exit_stack.push_async_callback(asyncio.wait, [task])
        exit_stack.callback(task.cancel)
        return task

    return start
