"""HTTPS requests that fail over among replicas and retry across elections."""

import asyncio
import math
import ssl
import time
from collections.abc import Mapping

import aiohttp
import msgspec
from yarl import URL

from blindtune.client.proxy import find_proxy
from blindtune.deployment.proxy_connector import (
    ProxyAuthenticationError,
    ProxyAwareConnector,
    ProxyError,
)
from blindtune.schema.api import (
    ALLOW_STALE_HEADER,
    API_PREFIX,
    ERROR_TYPES_BY_STATUS,
    ErrorResponse,
    NotFoundError,
    StudyConflictError,
    UnavailableError,
)
from blindtune.schema.errors import BlindtuneError, InputError

RETRY_INTERVAL_SECONDS = 0.2
# The wait for a response starts once the body is in local buffers, so it covers the transmission.
_MIN_BODY_BYTES_PER_SECOND = 16 * 2**10
# Below the size of aiohttp's pool, whose queue would count towards the timeout of a connection.
_MAX_REQUEST_COUNT = 64


class FailoverTransport:
    """Sends each request to the replica that answered last, then to the others in turn.

    Every request of the API is idempotent, so one whose result is unknown is sent again.
    """

    def __init__(
        self,
        replica_urls: Mapping[str, str],
        token: str,
        ssl_context: ssl.SSLContext,
        timeout_seconds: float,
        attempt_timeout_seconds: float,
        allow_stale: bool,
    ) -> None:
        self.replica_urls = dict(replica_urls)
        self._proxies = {name: find_proxy(url) for name, url in replica_urls.items()}
        self._token = token
        self._allow_stale = allow_stale
        self._ssl_context = ssl_context
        self._timeout_seconds = timeout_seconds
        self._attempt_timeout_seconds = attempt_timeout_seconds
        self._preferred_name = next(iter(replica_urls))
        self._session: aiohttp.ClientSession | None = None
        self._request_slots, self._answer_time = asyncio.Semaphore(_MAX_REQUEST_COUNT), -math.inf

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()
            self._session = None
        # Like a session, a semaphore is bound to one event loop.
        self._request_slots = asyncio.Semaphore(_MAX_REQUEST_COUNT)

    def compute_deadline_time(self) -> float:
        """Return the `time.monotonic()` at which a call that starts now stops retrying."""
        return time.monotonic() + self._timeout_seconds

    async def send_request(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        deadline_time: float | None = None,
        requires_leader: bool = False,
    ) -> bytes:
        """Return the first replica's answer, or raise `UnavailableError` after the timeout."""
        deadline_time = deadline_time or self.compute_deadline_time()
        allow_stale = self._allow_stale and not requires_leader
        has_revision, has_id = "?expected_revision=" in path, "?request_id=" in path
        is_retry = False
        while True:
            failures, is_proxy_refusing = [], True
            is_queued, queued_time = self._request_slots.locked(), time.monotonic()
            async with self._request_slots:
                # The wait behind requests that replicas answer is no part of the timeout.
                deadline_time += max(self._answer_time - queued_time, 0.0)
                names = sorted(self.replica_urls, key=lambda name: name != self._preferred_name)
                if is_queued and time.monotonic() >= deadline_time:
                    failures.append("no replica has answered the client's earlier requests")
                    names = []
                for name in names:
                    suffix = "&is_retry=true" if is_retry and (has_revision or has_id) else ""
                    try:
                        result = await self.send_attempt(
                            name, method, path + suffix, body, allow_stale
                        )
                    except UnavailableError as error:
                        failures.append(f"{name} ({self.replica_urls[name]}): {error}")
                        # Without a connection, no copy of the request was sent.
                        is_retry |= not isinstance(
                            error.__cause__, aiohttp.ClientConnectorError | ProxyError
                        )
                        is_proxy_refusing &= isinstance(error.__cause__, ProxyAuthenticationError)
                    except (InputError, NotFoundError, StudyConflictError) as error:
                        self._answer_time = time.monotonic()
                        # With a revision, the leader's refusal of a retry covers every attempt.
                        if method == "GET" or has_revision or not is_retry:
                            raise
                        outcome = (
                            "have taken effect, but none will" if has_id else "still take effect"
                        )
                        raise type(error)(
                            f"{error}\nAn earlier attempt of this request may {outcome}."
                        ) from error
                    else:
                        self._preferred_name, self._answer_time = name, time.monotonic()
                        return result
            if is_proxy_refusing and not is_retry:
                raise UnavailableError(failures[0])
            if time.monotonic() + RETRY_INTERVAL_SECONDS >= deadline_time:
                if method != "GET":
                    failures.append("The change may still take effect. It is safe to repeat.")
                raise UnavailableError(
                    f"no replica served {method} {API_PREFIX}{path} within "
                    f"{self._timeout_seconds:g} s:\n  " + "\n  ".join(failures)
                )
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)

    async def send_attempt(
        self, replica_name: str, method: str, path: str, body: bytes | None, allow_stale: bool
    ) -> bytes:
        """Send a request, whose `path` is percent-encoded, to one replica once."""
        if self._session is None:
            self._session = aiohttp.ClientSession(
                connector=ProxyAwareConnector(ssl=self._ssl_context)
            )
        url = URL(f"{self.replica_urls[replica_name]}{API_PREFIX}{path}", encoded=True)
        headers = {"Authorization": f"Bearer {self._token}", "Content-Type": "application/json"}
        if allow_stale:
            headers[ALLOW_STALE_HEADER] = "true"
        proxy, seconds = self._proxies[replica_name], self._attempt_timeout_seconds
        body_seconds = len(body or b"") / _MIN_BODY_BYTES_PER_SECOND
        try:
            async with self._session.request(
                method,
                url,
                data=body,
                headers=headers,
                allow_redirects=False,
                timeout=aiohttp.ClientTimeout(connect=seconds, sock_read=seconds + body_seconds),
                proxy=proxy.url if proxy else None,
                proxy_headers=proxy.headers if proxy else None,
            ) as response:
                if response.status >= 300:
                    raise await _read_error(response)
                return await response.read()
        except ProxyError as error:
            raise UnavailableError(f"{error} (see HTTPS_PROXY and NO_PROXY)") from error
        except (aiohttp.ClientError, TimeoutError) as error:
            raise UnavailableError(str(error) or type(error).__name__) from error


async def _read_error(response: aiohttp.ClientResponse) -> BlindtuneError:
    default_type = UnavailableError if response.status >= 500 else BlindtuneError
    try:
        message = msgspec.json.decode(await response.read(), type=ErrorResponse).error
    except msgspec.DecodeError:  # A proxy answered, not a replica.
        return default_type(f"HTTP {response.status} {response.reason}")
    return ERROR_TYPES_BY_STATUS.get(response.status, default_type)(message)
