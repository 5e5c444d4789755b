"""Terminates TLS and WebSocket for a share of the sites, and exchanges frames with the hub."""

import asyncio
import ctypes
import itertools
import logging
import pickle
import signal
import socket
import time
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

import uvloop
from aiohttp import WSMsgType, web

from blindtune.concurrency import run_until_first_exit
from blindtune.coordinator.api.http_server import create_application, start_server
from blindtune.coordinator.runtime.gateway import channel
from blindtune.coordinator.runtime.gateway.connection import TICK_SECONDS, SiteConnection
from blindtune.coordinator.runtime.gateway.model_ranges import RangeServer
from blindtune.coordinator.runtime.gateway.rate_limit import MeteredProtocol, SiteBucket
from blindtune.coordinator.runtime.gateway.silence import Silence, SilenceDetector
from blindtune.coordinator.runtime.gateway.site_limits import SiteLimits
from blindtune.deployment.kits import ReplicaKit
from blindtune.protocol import messages, version
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.handshake import (
    declares_other_roster,
    is_copied,
    parse_redundant_index,
)
from blindtune.protocol.model_transfer import MODELS_PATH
from blindtune.protocol.round_submissions import verify_submission
from blindtune.tcp import UNSOLICITED_PING, WARM_UP_FRAME, configure_connection

logger = logging.getLogger(__name__)

HEARTBEAT_SECONDS = 30.0
LISTEN_BACKLOG = 4096
_KEPT_PLAN_COUNT = 256
_UNSOLICITED_TYPES = (messages.Ready, messages.Defer, messages.Decline, messages.SpendingReport)


class _Worker:
    """A site's index comes from its TLS certificate alone, so it cannot speak for another."""

    def __init__(
        self,
        kit: ReplicaKit,
        hub: channel.Channel[channel.HubRequest, channel.WorkerEvent],
        models_directory: Path,
    ) -> None:
        self._kit = kit
        self._hub = hub
        self._range_server = RangeServer(models_directory)
        self._connections: dict[int, SiteConnection] = {}
        self._connection_ids = itertools.count()
        self._version_problems: dict[int, str] = {}
        self._plan_digests: dict[int, bytes] = {}
        self._silence_detector = SilenceDetector()
        self._limits = [SiteLimits() for _ in kit.roster.sites]

    async def execute_requests(self) -> None:
        """Serve the hub until it closes the channel, and then drop every connection."""
        try:
            while batch := await self._hub.receive_items():
                now = time.monotonic()
                for request in batch:
                    if isinstance(request, channel.Send):
                        for connection_id in request.connection_ids:
                            if connection := self._connections.get(connection_id):
                                connection.enqueue_frame(request.frame, now)
                    elif isinstance(request, channel.ExpectSubmissions):
                        self._plan_digests[request.round_id] = request.plan_digest
                        if len(self._plan_digests) > _KEPT_PLAN_COUNT:
                            del self._plan_digests[min(self._plan_digests)]
                    elif isinstance(request, channel.Barrier):
                        # The readers that this iteration of the event loop has woken run first.
                        asyncio.get_running_loop().call_soon(self._hub.send_item, request)
                    elif connection := self._connections.get(request.connection_id):
                        if isinstance(request, channel.Close):
                            connection.start_close(request.code, request.reason, now)
                        else:
                            connection.transport.abort()
        finally:
            for connection in self._connections.values():
                connection.transport.abort()
            self._range_server.abort_connections()

    async def monitor_liveness(self) -> None:
        """Tell the hub which sites answer pings, until cancelled."""
        silence = Silence.NONE
        while True:
            await asyncio.sleep(TICK_SECONDS)
            now, connections = time.monotonic(), self._connections.values()
            previous, silence = silence, self._silence_detector.advance_tick()
            if silence and any(connection.has_recent_bytes() for connection in connections):
                self._silence_detector.record_traffic(is_pong=True)
                silence = Silence.NONE
            if silence != previous:
                self._hub.send_item(channel.SilenceChanged(silence))
            if silence and not previous:
                for connection in connections:
                    connection.enqueue_frame(b"", now, WSMsgType.PING)
            for connection_id, connection in self._connections.items():
                if connection.advance_tick(now):
                    event = channel.LivenessChanged(connection_id, connection.is_responsive)
                    self._hub.send_item(event)
                if connection.advance_probe(now):
                    state = connection.probe_state
                    self._hub.send_item(channel.ProbeStateChanged(connection_id, state))

    def _admit_site(
        self, request: web.Request, get_bucket: Callable[[SiteLimits], SiteBucket]
    ) -> tuple[int, asyncio.Transport]:
        """Authenticate a site, charge the connection to its bucket, and check its version."""
        transport = request.transport
        if transport is None or transport.get_extra_info("socket") is None:
            raise web.HTTPBadRequest
        certificate = transport.get_extra_info("ssl_object").getpeercert(binary_form=True)
        site_index = self._kit.authenticate_site(certificate)
        if site_index is None:
            raise web.HTTPForbidden(
                text=f"the certificate is not of an active site of roster version "
                f"{self._kit.roster.version}"
            )
        try:
            get_bucket(self._limits[site_index]).take_tokens(1)
        except RemoteProtocolError as error:
            raise web.HTTPTooManyRequests(text=str(error)) from error
        if problem := version.find_site_version_problem(request.headers):
            self._refuse_version(site_index, problem)
        self._version_problems.pop(site_index, None)
        return site_index, transport

    async def serve_models(self, request: web.Request) -> web.StreamResponse:
        """Handle a connection for downloads."""
        site_index, transport = self._admit_site(request, lambda limits: limits.model_connections)
        name, limits = self._kit.roster.sites[site_index].name, self._limits[site_index]
        return await self._range_server.serve_connection(request, transport, name, limits)

    async def serve_site(self, request: web.Request) -> web.StreamResponse:
        """Handle one connection."""
        site_index, transport = self._admit_site(request, lambda limits: limits.connections)
        try:
            redundant_index = parse_redundant_index(request.headers)
        except RemoteProtocolError as error:
            raise web.HTTPBadRequest(text=str(error)) from error
        configure_connection(transport.get_extra_info("socket"))
        bucket = self._limits[site_index].received_bytes
        transport.set_protocol(meter := MeteredProtocol(request.protocol, transport, bucket))
        websocket = web.WebSocketResponse(
            protocols=[version.SUBPROTOCOL],
            autoping=False,
            heartbeat=HEARTBEAT_SECONDS,
            compress=False,
            max_msg_size=messages.MAX_SITE_MESSAGE_BYTES + 1,  # The bound is exclusive.
        )
        try:
            await websocket.prepare(request)
        except ConnectionError as error:  # aiohttp would log its traceback.
            raise web.HTTPBadRequest(text=str(error)) from error
        connection_id = next(self._connection_ids)
        connection = SiteConnection(websocket, transport, self._kit.roster.active_count)
        self._connections[connection_id] = connection
        self._silence_detector.record_traffic()
        writer = asyncio.create_task(connection.write_frames())
        has_other_roster = declares_other_roster(request.headers, self._kit.roster.digest)
        self._hub.send_item(
            channel.Connected(connection_id, site_index, has_other_roster, redundant_index)
        )
        try:
            await self._forward_frames(
                site_index, connection_id, websocket, redundant_index is None
            )
            if meter.error:
                raise meter.error
        except (RemoteProtocolError, ConnectionError) as error:
            name = self._kit.roster.sites[site_index].name
            logger.warning("closed the connection of site %r: %s", name, error)
        finally:
            writer.cancel()
            transport.abort()
            del self._connections[connection_id]
            self._hub.send_item(channel.Disconnected(connection_id))
        return websocket

    def _refuse_version(self, site_index: int, problem: str) -> NoReturn:
        if self._version_problems.get(site_index) != problem:
            self._version_problems[site_index] = problem
            logger.warning("refused site %r: %s", self._kit.roster.sites[site_index].name, problem)
        headers = {version.VERSION_HEADER: str(version.PROTOCOL_VERSION)}
        raise web.HTTPUpgradeRequired(text=problem, headers=headers)

    async def _forward_frames(
        self, site_index: int, connection_id: int, websocket: web.WebSocketResponse, is_main: bool
    ) -> None:
        limits, connection = self._limits[site_index], self._connections[connection_id]
        async for frame in websocket:
            if frame.type not in (WSMsgType.BINARY, WSMsgType.PING, WSMsgType.PONG):
                detail = frame.data if frame.type == WSMsgType.ERROR else frame.type.name
                raise RemoteProtocolError(f"expected a binary frame, got {detail}")
            limits.frames.take_tokens(1)
            message, byte_count = None, 0
            if frame.type == WSMsgType.BINARY and frame.data != WARM_UP_FRAME:
                message, byte_count = limits.decode_message(frame.data)
                if not (is_main or is_copied(message)):
                    raise RemoteProtocolError(
                        f"a redundant connection carried {type(message).__name__}"
                    )
            if frame.data == UNSOLICITED_PING or isinstance(message, _UNSOLICITED_TYPES):
                connection.record_unsolicited_frame()
            else:
                connection.record_frame()
                self._silence_detector.record_traffic(frame.type == WSMsgType.PONG)
            if frame.type == WSMsgType.PONG:
                connection.probe.record_pong(frame.data)
            elif frame.data == WARM_UP_FRAME:
                connection.enqueue_frame(WARM_UP_FRAME, time.monotonic())
            elif message is not None:
                message = self._verify_submission(site_index, message)
                event = channel.Received(connection_id, message, time.monotonic())
                self._hub.send_item(event, byte_count)
                await self._hub.wait_for_capacity()
                if isinstance(message, messages.Hello):  # Validating a profile is expensive.
                    await asyncio.sleep(0)
            elif frame.type == WSMsgType.PING:
                await websocket.pong(frame.data)

    def _verify_submission(
        self, site_index: int, message: messages.SiteMessage
    ) -> messages.SiteMessage:
        if isinstance(message, messages.Submit) and message.round_id in self._plan_digests:
            digest = self._plan_digests[message.round_id]
            return verify_submission(self._kit.roster, site_index, message, digest)
        return message


async def serve_worker(
    kit: ReplicaKit, models_directory: Path, listener: socket.socket, hub_socket: socket.socket
) -> None:
    """Accept sites on `listener`, which other workers may share, until the hub closes."""
    hub = channel.Channel[channel.HubRequest, channel.WorkerEvent](hub_socket, channel.HubRequest)
    worker = _Worker(kit, hub, models_directory)
    application = create_application()
    application.router.add_get("/site", worker.serve_site)
    application.router.add_get(MODELS_PATH, worker.serve_models)
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=1.0)
    await runner.setup()
    server = None
    try:
        server = await start_server(runner, listener, kit.create_site_ssl_context(), LISTEN_BACKLOG)
        await run_until_first_exit(
            worker.execute_requests(),
            hub.write_batches(channel.compute_batch_seconds(kit.roster.active_count)),
            worker.monitor_liveness(),
        )
    except Exception:
        # The hub kills or cancels its workers as soon as one closes `hub_socket`.
        logger.exception("a worker of the site gateway failed")
        raise
    finally:
        hub_socket.close()
        if server:
            server.close()
        await runner.cleanup()


def run_worker_process(
    pickled_kit: "ctypes.Array[ctypes.c_ubyte]",
    models_directory: Path,
    listener: socket.socket,
    hub_socket: socket.socket,
    configure_logging: Callable[[], None],
) -> None:
    """The entry point of a worker process. It ends with its replica, and ignores Ctrl-C."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    configure_logging()
    kit = pickle.loads(bytes(pickled_kit))
    uvloop.run(serve_worker(kit, models_directory, listener, hub_socket))
