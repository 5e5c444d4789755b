"""Chooses the proxy for a replica from the system's settings."""

import contextlib
import ipaddress
import urllib.request

from yarl import URL

from blindtune.schema.errors import InputError


def find_proxy(replica_url: str) -> URL | None:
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
        proxy = URL(setting if "://" in setting else f"http://{setting}")
    except ValueError:
        proxy = URL()
    if proxy.scheme != "http" or not proxy.host:
        # The value can contain a password, so the message omits it.
        raise InputError(
            "HTTPS_PROXY must have the form http://[user:password@]host:port, "
            f"or NO_PROXY must list {url.host}"
        )
    return proxy


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
