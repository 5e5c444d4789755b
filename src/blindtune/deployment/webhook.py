"""Signed HTTP notifications, in the format of Standard Webhooks (standardwebhooks.com).

A webhook's URL can be a secret too, so no error or log message quotes it.
"""

import base64
import binascii
import datetime
import hmac
import html
import ipaddress
import logging
import ssl
import time
import urllib.parse
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal, NamedTuple, TypeAlias, get_args

import aiohttp
import msgspec
from yarl import URL

from blindtune.backoff import increase_delay
from blindtune.deployment.proxy_connector import ProxyAwareConnector, ProxyError
from blindtune.schema.errors import BlindtuneError, InputError
from blindtune.schema.files import load_toml_file
from blindtune.schema.proxy_url import Proxy, parse_proxy
from blindtune.schema.study import PositiveFloat

EventType: TypeAlias = Literal["study.ended", "study.stalled", "alarm"]

MIN_SECRET_BYTES = 24
REQUEST_TIMEOUT_SECONDS = 10.0
MIN_RETRY_SECONDS, MAX_RETRY_SECONDS = 1.0, 300.0
MAX_EVENT_AGE_SECONDS = 3 * 86400.0

logger = logging.getLogger(__name__)


class DeliveryError(BlindtuneError):
    """The receiver has not acknowledged an event."""


class WebhookFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The file that `--webhook` names.

    Attributes:
        url: `https://`, or `http://` on a loopback address. It is never logged.
        secret: At least 24 random bytes in base64, optionally after `whsec_`.
        events: The types of events to send.
        stall_seconds: How long a study may wait for a fault to end before `study.stalled`.
        ca_file: The receiver's CA. A relative path starts at this file's directory.
        proxy: The URL of an HTTP proxy.
    """

    url: str
    secret: str
    events: tuple[EventType, ...] = get_args(EventType)
    stall_seconds: PositiveFloat = 600.0
    ca_file: str | None = None
    proxy: str | None = None


class WebhookEvent(NamedTuple):
    """`event_id` is the same in every attempt, so that a receiver can drop duplicates."""

    event_id: str
    type: str
    unix_time: float
    text: str
    data: Mapping[str, object]

    def encode_body(self) -> bytes:
        """Chat services show `text`, in which they would interpret `<`, `>` and `&`."""
        timestamp = datetime.datetime.fromtimestamp(self.unix_time, datetime.UTC)
        text = html.escape(self.text, quote=False)
        return msgspec.json.encode(
            {"type": self.type, "timestamp": timestamp, "text": text, "data": self.data}
        )


@dataclass(frozen=True)
class Webhook:
    """A validated `WebhookFile`."""

    url: URL = field(repr=False)
    key: bytes = field(repr=False)
    event_types: tuple[EventType, ...]
    stall_seconds: float
    ssl_context: ssl.SSLContext
    proxy: Proxy | None

    async def send_event(self, event: WebhookEvent) -> None:
        """Make one attempt. Raise `DeliveryError` unless the answer has a status of 2xx."""
        body, timestamp = event.encode_body(), str(int(time.time()))
        digest = hmac.digest(self.key, f"{event.event_id}.{timestamp}.".encode() + body, "sha256")
        headers = {
            "Content-Type": "application/json",
            "webhook-id": event.event_id,
            "webhook-timestamp": timestamp,
            "webhook-signature": f"v1,{base64.b64encode(digest).decode()}",
        }
        try:
            async with (
                aiohttp.ClientSession(
                    connector=ProxyAwareConnector(ssl=self.ssl_context)
                ) as session,
                session.post(
                    self.url,
                    data=body,
                    headers=headers,
                    allow_redirects=False,
                    proxy=self.proxy.url if self.proxy else None,
                    proxy_headers=self.proxy.headers if self.proxy else None,
                    timeout=aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_SECONDS),
                ) as response,
            ):
                status = response.status
        except (aiohttp.ClientConnectorError, ProxyError) as error:  # These name only the host.
            raise DeliveryError(str(error)) from None
        except (aiohttp.ClientError, OSError) as error:
            raise DeliveryError(f"the request failed with {type(error).__name__}") from None
        if not 200 <= status < 300:
            raise DeliveryError(f"the receiver answered with HTTP status {status}")


class WebhookDispatcher:
    """Retries each event with its own backoff, so that a rejected one delays no other."""

    def __init__(self, webhook: Webhook) -> None:
        self._webhook = webhook
        # By event id: the time of the next attempt, and the delay that precedes it.
        self._retries: dict[str, tuple[float, float]] = {}

    def select_due_events(self, events: Iterable[WebhookEvent]) -> list[WebhookEvent]:
        now = time.monotonic()
        return [event for event in events if self._retries.get(event.event_id, (now, 0))[0] <= now]

    async def try_delivery(self, event: WebhookEvent) -> bool:
        """Return whether `event` needs no further attempt: it has arrived, or is not sent."""
        has_expired = time.time() - event.unix_time > MAX_EVENT_AGE_SECONDS
        _, delay = self._retries.pop(event.event_id, (0, 0))
        if event.type not in self._webhook.event_types:
            return True
        if has_expired:
            logger.error("gave up the %s event %s of the webhook", event.type, event.event_id)
            return True
        try:
            await self._webhook.send_event(event)
        except DeliveryError as error:
            delay = increase_delay(delay, MIN_RETRY_SECONDS, MAX_RETRY_SECONDS)
            self._retries[event.event_id] = time.monotonic() + delay, delay
            logger.warning(
                "cannot deliver the %s event %s to the webhook, retrying in %g s: %s",
                *(event.type, event.event_id, delay, error),
            )
            return False
        return True


def load_webhook(path: Path) -> Webhook:
    file = load_toml_file(path, WebhookFile)
    try:
        return Webhook(
            _parse_url(file.url),
            _parse_secret(file.secret),
            file.events,
            file.stall_seconds,
            _create_ssl_context(path.parent / file.ca_file if file.ca_file else None),
            None if file.proxy is None else parse_proxy(file.proxy, "proxy"),
        )
    except InputError as error:
        raise InputError(f"{path}: {error}") from None


def _parse_url(text: str) -> URL:
    error = InputError("url must have the form https://HOST/PATH; http:// needs a loopback address")
    try:
        url = URL(text.strip())
        host = (url.raw_host or "").encode("idna").decode()
        if url.scheme != "https" and not (
            url.scheme == "http" and (host == "localhost" or ipaddress.ip_address(host).is_loopback)
        ):
            raise error
    except ValueError:
        raise error from None
    if not host or not text.strip().isprintable():
        raise error
    # A receiver may sign or compare the raw target, so its escapes stay as they are.
    parts = urllib.parse.urlsplit(text.strip())
    path, query = (urllib.parse.quote(part, "%/?:@!$&'()*+,;=[]") for part in parts[2:4])
    return URL.build(
        scheme=url.scheme, authority=url.raw_authority, path=path, query_string=query, encoded=True
    )


def _parse_secret(text: str) -> bytes:
    error = InputError(
        f"secret must be at least {MIN_SECRET_BYTES} random bytes in base64, such as the output "
        "of `openssl rand -base64 32`"
    )
    try:
        key = base64.b64decode(text.strip().removeprefix("whsec_").encode(), validate=True)
    except binascii.Error:
        raise error from None
    if len(key) < MIN_SECRET_BYTES:
        raise error
    return key


def _create_ssl_context(ca_path: Path | None) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cafile=ca_path)
    except OSError as error:
        raise InputError(f"cannot load ca_file = {str(ca_path)!r}: {error}") from error
