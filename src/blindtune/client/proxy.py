"""Chooses the proxy for a replica from the system's settings."""

import contextlib
import ipaddress
import urllib.request

from yarl import URL

from blindtune.schema.errors import InputError
from blindtune.schema.proxy_url import Proxy, parse_proxy


def find_proxy(replica_url: str) -> Proxy | None:
    """Return the proxy that `HTTPS_PROXY` or the operating system names, unless it is bypassed.

    aiohttp's `trust_env` would also apply `.netrc`, whose credentials conflict with the token.
    """
    url, settings = URL(replica_url), urllib.request.getproxies()
    host, setting = url.host or "", settings.get("https")
    if not setting or _is_loopback(host) or urllib.request.proxy_bypass(url.authority):
        return None
    # urllib compares the entries of NO_PROXY as text, which matches no network.
    for entry in settings.get("no", "").split(","):
        with contextlib.suppress(ValueError):
            if ipaddress.ip_address(host) in ipaddress.ip_network(entry.strip(" []"), strict=False):
                return None
    try:
        return parse_proxy(setting if "://" in setting else f"http://{setting}", "HTTPS_PROXY")
    except InputError as error:
        raise InputError(f"{error}, or NO_PROXY must list {url.host}") from None


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
