"""The path of a request: authentication, limits, choice of the replica, decoding and errors."""

import asyncio
import contextlib
import functools
import logging
import time
from collections import Counter
from typing import Any

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from blindtune.coordinator.api.coalescing import CallCoalescer
from blindtune.coordinator.api.context import ApiContext, ReplicaInterface
from blindtune.coordinator.api.peers import FORWARDED_HEADER, PeerClient
from blindtune.coordinator.api.route import JSON_MEDIA_TYPE, Access, Route, Server
from blindtune.coordinator.leader.policy_checks import PolicyChecks
from blindtune.coordinator.state.archive import LocalStateError
from blindtune.deployment.users import User
from blindtune.protocol.messages import SiteProfile
from blindtune.schema.api import (
    ALLOW_STALE_HEADER,
    ERROR_TYPES_BY_STATUS,
    AuthenticationError,
    AuthorizationError,
    CreateRequest,
    ErrorResponse,
    UnavailableError,
)
from blindtune.schema.errors import InputError
from blindtune.schema.files import convert_mapping
from blindtune.schema.workload import WorkloadRequest
from blindtune.store.interface import StorageError

MAX_CONCURRENT_REQUESTS_PER_USER = 128
BODY_TIMEOUT_SECONDS = 30.0
CATCH_UP_TIMEOUT_SECONDS = 2.0
CATCH_UP_INTERVAL_SECONDS = 0.005
WRITING_ROLES = ("researcher", "operator")

_COMPRESSED_ENCODINGS = ("gzip", "deflate", "br", "zstd")
_ANONYMOUS_USER = User("", "viewer")
# A shared request has the token of only one of its callers.
_USER_SPECIFIC_STATUSES = (401, 429)
_HEADERS_BY_STATUS = {
    401: {"WWW-Authenticate": "Bearer"},
    429: {"Retry-After": "1"},
    503: {"Retry-After": "1"},
}

logger = logging.getLogger(__name__)


@web.middleware
async def translate_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Turn every failure into an `ErrorResponse`."""
    try:
        return await handler(request)
    except web.HTTPError as error:
        response = _build_error_response(error.status, error.text or error.reason)
        if "Allow" in error.headers:
            response.headers["Allow"] = error.headers["Allow"]
        return response
    except tuple(ERROR_TYPES_BY_STATUS.values()) as error:
        pairs = ERROR_TYPES_BY_STATUS.items()
        status = next(status for status, error_type in pairs if isinstance(error, error_type))
        return _build_error_response(status, str(error))
    except (LocalStateError, StorageError, OSError) as error:
        return _build_error_response(503, f"this replica cannot serve the request: {error}")
    except web.HTTPException:
        raise
    except Exception as error:
        logger.exception("cannot answer %s %s", request.method, request.rel_url.raw_path)
        return _build_error_response(500, f"the request failed in the replica: {error!r}")


class Dispatcher:
    """Applies a route's declarations to its requests."""

    def __init__(self, replica: ReplicaInterface, peers: PeerClient) -> None:
        self._replica = replica
        self._peers = peers
        self._request_counts: Counter[str] = Counter()
        self._expensive_lock, self._definition_lock = asyncio.Lock(), asyncio.Lock()
        self._barriers = CallCoalescer[None]()
        self._forwards = CallCoalescer[tuple[int, bytes]]()
        self._reads = CallCoalescer[bytes]()

    def build_route_definition(self, route: Route) -> web.RouteDef:
        # aiohttp's default pattern for a path segment excludes braces.
        path = route.path.replace("{name}", "{name:[^/]+}")
        return web.route(route.method, path, functools.partial(self._dispatch_request, route))

    async def _dispatch_request(self, route: Route, request: web.Request) -> web.Response:
        if route.access is Access.PUBLIC:
            return await self._route_request(route, request, token="", user=_ANONYMOUS_USER)
        token, user = self._authorize_request(route, request)
        if self._request_counts[user.name] >= MAX_CONCURRENT_REQUESTS_PER_USER:
            raise web.HTTPTooManyRequests(
                text=f"user {user.name!r} has {MAX_CONCURRENT_REQUESTS_PER_USER} requests in "
                "progress, which is the limit"
            )
        self._request_counts[user.name] += 1
        try:
            return await self._route_request(route, request, token, user)
        finally:
            self._request_counts[user.name] -= 1

    async def _route_request(
        self, route: Route, request: web.Request, token: str, user: User
    ) -> web.Response:
        allows_stale = request.headers.get(ALLOW_STALE_HEADER, "").lower() == "true"
        # A replica that has not caught up would answer from an empty or old disk.
        allows_stale &= route.describes_replica or self._replica.has_caught_up()
        is_local = route.server is Server.LOCAL or (allows_stale and route.access is Access.READ)
        answers_as_leader = not is_local and self._replica.is_leader
        if not (is_local or answers_as_leader):
            leader_name = self._get_leader_name(request)
            if route.server is Server.LEADER:
                return await self._forward_request(route, request, leader_name, token)
            catch_up = functools.partial(self._catch_up_with_leader, leader_name, token)
            await self._barriers.share_call(leader_name, catch_up)
        elif answers_as_leader and route.access is not Access.WRITE:
            await self._barriers.share_call(None, self._replica.confirm_leadership)
        if route.method == "GET":
            reader = user if route.depends_on_user else _ANONYMOUS_USER
            call_handler = functools.partial(self._call_handler, route, request, token, reader)
            key = request.rel_url.raw_path_qs, reader
            content = await self._reads.share_call(key, call_handler)
        else:
            content = await self._call_handler(route, request, token, user)
        if route.access is Access.WRITE and not route.is_repeated:
            logger.info("user %r: %s %s", user.name, route.method, request.rel_url.raw_path)
        if answers_as_leader and not self._replica.is_leader:
            # A deposed leader reloads an older snapshot, which the handler may have read.
            raise UnavailableError(f"{self._replica.name} stopped leading during the request")
        return _build_response(content, route.media_type)

    def has_valid_token(self, request: web.Request) -> bool:
        try:
            self._authenticate_request(request)
        except (AuthenticationError, UnavailableError):
            return False
        return True

    def _authenticate_request(self, request: web.Request) -> tuple[str, User]:
        scheme, _, token = request.headers.get("Authorization", "").partition(" ")
        is_well_formed = scheme.lower() == "bearer" and token.isascii()
        user = self._replica.kit.authenticate_token(token) if is_well_formed else None
        if user is None:
            raise AuthenticationError(
                "the header `Authorization: Bearer TOKEN` is missing or has an unknown token"
            )
        return token, user

    def _authorize_request(self, route: Route, request: web.Request) -> tuple[str, User]:
        token, user = self._authenticate_request(request)
        if route.access is Access.WRITE and user.role not in WRITING_ROLES:
            raise AuthorizationError(
                f"user {user.name!r} has the role {user.role}; "
                f"changes need the role {' or '.join(WRITING_ROLES)}"
            )
        return token, user

    def _get_leader_name(self, request: web.Request) -> str:
        leader_name = self._replica.get_leader_name()
        peer_names = {address.name for address in self._replica.kit.replicas} - {self._replica.name}
        if FORWARDED_HEADER in request.headers or leader_name not in peer_names:
            cause = self._replica.describe_problem()
            raise UnavailableError(
                f"{self._replica.name} has no leader to serve the request: "
                + (cause or "an election is in progress, or a majority of replicas is down")
            )
        return leader_name

    async def _forward_request(
        self, route: Route, request: web.Request, leader_name: str, token: str
    ) -> web.Response:
        body = await _read_body(request) if "body" in route.types else None
        path = request.rel_url.raw_path_qs
        send_request = functools.partial(
            self._peers.forward_request, leader_name, route.method, path, body, token
        )
        if route.method == "GET" and not route.depends_on_user:
            status, content = await self._forwards.share_call((leader_name, path), send_request)
            if status not in _USER_SPECIFIC_STATUSES:
                return _build_response(content, status=status)
        status, content = await send_request()
        return _build_response(content, status=status)

    async def _catch_up_with_leader(self, leader_name: str, token: str) -> None:
        log_index = await self._peers.fetch_log_index(leader_name, token)
        deadline_time = time.monotonic() + CATCH_UP_TIMEOUT_SECONDS
        while True:
            async with self._replica.read_state() as state:
                applied_index = state.log_index
            if applied_index >= log_index:
                return
            if time.monotonic() > deadline_time:
                raise UnavailableError(
                    f"{self._replica.name} is catching up: "
                    f"it has applied {applied_index} of {log_index} log entries"
                )
            await asyncio.sleep(CATCH_UP_INTERVAL_SECONDS)

    async def _call_handler(
        self, route: Route, request: web.Request, token: str, user: User
    ) -> bytes:
        arguments: dict[str, Any] = dict(request.match_info)
        if route.types.get("body") in (CreateRequest, WorkloadRequest):
            arguments["body"] = await self._read_definitions(request, route.types["body"])
        elif "body" in route.types:
            body = await _read_body(request)
            arguments["body"] = await asyncio.to_thread(_decode_body, body, route.types["body"])
        if "query" in route.types:
            try:
                query = dict(request.query)
                arguments["query"] = msgspec.convert(query, route.types["query"], strict=False)
            except msgspec.ValidationError as error:
                raise InputError(f"query {request.query_string[:200]!r}: {error}") from error
        context = ApiContext(self._replica, self._peers, user, token)
        async with self._expensive_lock if route.is_expensive else contextlib.nullcontext():
            result = await route.handler(context, **arguments)
        return result if isinstance(result, bytes) else msgspec.json.encode(result)

    async def _read_definitions(self, request: web.Request, body_type: type[Any]) -> Any:
        """Validate studies, and compute their `PolicyChecks`, for one request at a time.

        Threads share the interpreter, so concurrent validations would all end after their timeouts.
        """
        body = await _read_body(request)
        async with self._replica.read_state() as state:
            profiles = list(state.profiles)
        async with self._definition_lock:
            if request.transport is None:  # Its retry, if any, is further back in the queue.
                raise UnavailableError("the client has closed the connection")
            return await asyncio.to_thread(_check_definitions, body, body_type, profiles)


async def _read_body(request: web.Request) -> bytes:
    encoding = request.headers.get("Content-Encoding", "").lower()
    if encoding in _COMPRESSED_ENCODINGS:
        raise InputError(f"Content-Encoding is {encoding!r}; the body must not be compressed")
    try:
        async with asyncio.timeout(BODY_TIMEOUT_SECONDS):
            return await request.read()
    except TimeoutError:
        message = f"the request body did not arrive within {BODY_TIMEOUT_SECONDS:g} s"
        raise web.HTTPRequestTimeout(text=message) from None
    except web.RequestPayloadError as error:
        raise InputError(f"the request body is not decodable: {error}") from error


def _decode_body(body: bytes, body_type: type[Any]) -> Any:
    if body_type is bytes:
        return body
    try:
        mapping = msgspec.json.decode(body.decode("utf-8-sig"), type=dict[str, Any])
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"the request body must be a JSON object in UTF-8: {error}") from error
    return convert_mapping(mapping, body_type, "request body")


def _check_definitions(
    body: bytes, body_type: type[Any], profiles: list[SiteProfile | None]
) -> Any:
    decoded = _decode_body(body, body_type)
    for spec in decoded.studies if isinstance(decoded, WorkloadRequest) else [decoded]:
        PolicyChecks(spec).check_profiles(profiles)
    return decoded


def _build_error_response(status: int, message: str) -> web.Response:
    text = message.encode(errors="backslashreplace").decode()
    return _build_response(msgspec.json.encode(ErrorResponse(text)), status=status)


def _build_response(
    content: bytes, media_type: str = JSON_MEDIA_TYPE, status: int = 200
) -> web.Response:
    headers = {"Content-Type": media_type, **_HEADERS_BY_STATUS.get(status, {})}
    return web.Response(body=content, status=status, headers=headers)
