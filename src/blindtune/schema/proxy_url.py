"""Parses the address of an HTTP proxy. No result or error shows its credentials."""

import base64
import ipaddress
import re
from dataclasses import dataclass, field
from urllib.parse import unquote_to_bytes

from yarl import URL

from blindtune.schema.errors import InputError

_PROXY_URL = re.compile(
    r"http://(?:(?P<credentials>.*)@)?(?P<address>(?:[\w.-]+|\[[\da-f:.]+\])(?::\d{1,5})?)/?",
    re.IGNORECASE | re.DOTALL,
)


@dataclass(frozen=True)
class Proxy:
    """`url` has no credentials, because aiohttp's errors quote it. They are in `headers`."""

    url: URL
    headers: dict[str, str] = field(repr=False)


def parse_proxy(text: str, setting_name: str) -> Proxy:
    """The credentials end at the last `@`, so only a `%` before two hex digits needs escaping."""
    error = InputError(f"{setting_name} must have the form http://[user:password@]host:port")
    if (match := _PROXY_URL.fullmatch(text.strip())) is None:
        raise error
    try:
        url = URL(f"http://{match['address']}")
        host = url.raw_host or ""
        ipaddress.IPv6Address(host) if ":" in host else host.encode("idna")
    except ValueError:
        raise error from None
    if url.port == 0:
        raise error
    if not (credentials := match["credentials"]):
        return Proxy(url, {})
    if re.search(r"[\x00-\x1f]", credentials):
        raise InputError(
            f"the credentials in {setting_name} contain a control character; in a TOML file, put "
            "a value with a backslash in single quotes"
        )
    user, _, password = credentials.encode(errors="surrogateescape").partition(b":")
    token = base64.b64encode(unquote_to_bytes(user) + b":" + unquote_to_bytes(password))
    return Proxy(url, {"Proxy-Authorization": f"Basic {token.decode()}"})
