"""The replica process: its store, listeners, workers and signal handling."""

import asyncio
import contextlib
import gc
import logging
import resource
import signal
import socket
import sys
from collections.abc import Callable

import threadpoolctl
from aiohttp import web

from blindtune.concurrency import run_until_first_exit
from blindtune.coordinator.api.app import LIMITER_KEY, create_api_application
from blindtune.coordinator.runtime.gateway.hub import count_gateway_processes
from blindtune.coordinator.runtime.gateway.worker import LISTEN_BACKLOG
from blindtune.coordinator.runtime.notifier import Notifier
from blindtune.coordinator.runtime.proposal_pool import ProposalPool
from blindtune.coordinator.runtime.replica import Replica
from blindtune.deployment.kits import ReplicaKit
from blindtune.deployment.webhook import Webhook
from blindtune.schema.errors import BlindtuneError
from blindtune.store.config import StoreConfig
from blindtune.store.factory import create_log_store, repair_log_file
from blindtune.store.interface import DamagedLogError, StorageError

logger = logging.getLogger(__name__)

_SWITCH_INTERVAL_SECONDS = 0.0005
_SHUTDOWN_TIMEOUT_SECONDS = 1.0


def create_listener(host: str, port: int) -> socket.socket:
    """Return a listening socket. The wildcard `::` covers IPv4 too, as it does for etcd."""
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        return socket.create_server(
            (host, port),
            family=family,
            backlog=LISTEN_BACKLOG,
            dualstack_ipv6=host == "::" and socket.has_dualstack_ipv6(),
        )
    except OSError as error:
        raise BlindtuneError(f"cannot listen on {host} port {port}: {error.strerror}") from error


def _configure_process() -> None:
    threadpoolctl.threadpool_limits(1)
    # An append changes threads several times, and each change waits this long for a busy loop.
    sys.setswitchinterval(_SWITCH_INTERVAL_SECONDS)
    # The usual soft limit of 1,024 open files is too low for a connection per site.
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    # A full collection of the imported modules would stall the rounds for about 0.1 s.
    gc.freeze()


async def serve_replica(
    kit: ReplicaKit,
    config: StoreConfig,
    proposal_worker_count: int,
    configure_logging: Callable[[], None],
    webhook: Webhook | None = None,
) -> None:
    """Run a replica until SIGTERM or SIGINT, and then hand over the leadership."""
    _configure_process()
    stop = asyncio.Event()
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    while not stop.is_set():
        try:
            await _serve_until_stopped(
                kit, config, proposal_worker_count, configure_logging, webhook, stop
            )
        except DamagedLogError as error:
            if not config.peer_replicas:
                raise StorageError(f"{error}. Restore it with `blindtune log restore`.") from error
            logger.warning("repairing the log from the other replicas: %s", error)
            await run_until_first_exit(repair_log_file(config), stop.wait())


async def _serve_until_stopped(
    kit: ReplicaKit,
    config: StoreConfig,
    proposal_worker_count: int,
    configure_logging: Callable[[], None],
    webhook: Webhook | None,
    stop: asyncio.Event,
) -> None:
    async with contextlib.AsyncExitStack() as stack:
        proposals = ProposalPool(proposal_worker_count)
        stack.callback(proposals.close)
        store = create_log_store(config)
        stack.push_async_callback(store.close)
        await store.open()
        replica = Replica(kit, config, store, proposals)
        host, address = config.bind_host, kit.address
        site_listener = stack.enter_context(create_listener(host, address.site_port))
        api_listener = stack.enter_context(create_listener(host, address.api_port))
        runner = web.AppRunner(
            create_api_application(replica),
            access_log=None,
            shutdown_timeout=_SHUTDOWN_TIMEOUT_SECONDS,
        )
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        ssl_context = kit.create_api_ssl_context()
        logger.info(
            "replica %r listens on %s: sites on port %d, the API on port %d",
            *(kit.name, host, address.site_port, address.api_port),
        )
        process_count = count_gateway_processes(kit.roster.active_count)
        await run_until_first_exit(
            replica.run(),
            runner.app[LIMITER_KEY].accept_connections(runner, api_listener, ssl_context),
            replica.gateway.serve_sites(site_listener, process_count, configure_logging),
            stop.wait(),
            *([Notifier(replica, webhook).run()] if webhook else []),
        )
