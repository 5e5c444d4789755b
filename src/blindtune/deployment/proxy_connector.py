"""Tells a proxy's failures from those of the replica behind it."""

import re
from typing import Any

import aiohttp
from aiohttp.connector import Connection

_OTHER_SCHEMES = ("NTLM", "Negotiate", "Kerberos", "Digest")


class ProxyError(aiohttp.ClientConnectionError):
    """The proxy opened no tunnel. Its reply can echo the credentials, so no message quotes it."""


class ProxyAuthenticationError(ProxyError):
    """The proxy answered HTTP 407. Frequent retries could lock the account."""


class ProxyAwareConnector(aiohttp.TCPConnector):
    """Raises `ProxyError` for every failure of the CONNECT request."""

    async def connect(self, req: aiohttp.ClientRequest, *args: Any, **kwargs: Any) -> Connection:
        try:
            return await super().connect(req, *args, **kwargs)
        except aiohttp.ClientError as error:
            if req.proxy is None or isinstance(error, aiohttp.ClientConnectorError):
                raise
            raise _convert_error(error, req) from None


def _convert_error(error: aiohttp.ClientError, request: aiohttp.ClientRequest) -> ProxyError:
    match error:
        case aiohttp.ClientHttpProxyError(status=407):
            return ProxyAuthenticationError(
                f"the proxy answered CONNECT with HTTP 407: {_describe_challenge(error, request)}"
            )
        case aiohttp.ClientHttpProxyError():
            cause = f"answered CONNECT with HTTP {error.status}"
        case aiohttp.ClientResponseError():
            cause = "did not answer CONNECT in HTTP, so it may be another kind of server"
        case TimeoutError():
            cause = "did not answer CONNECT in time"
        case _:
            cause = "closed the connection without answering CONNECT"
    return ProxyError(f"the proxy {cause}: check that it allows CONNECT to {request.url.authority}")


def _describe_challenge(error: aiohttp.ClientHttpProxyError, request: aiohttp.ClientRequest) -> str:
    headers = error.headers.items() if error.headers else ()
    challenges = ",".join(text for name, text in headers if name.lower() == "proxy-authenticate")
    schemes = re.findall(r"(?:^|,)\s*(\w+)", re.sub(r'".*?"', "", challenges).lower())
    other_names = [name for name in _OTHER_SCHEMES if name.lower() in schemes]
    if other_names and "basic" not in schemes:
        return (
            f"it accepts only {' or '.join(other_names)} authentication, and blindtune supports "
            "only Basic; have the replicas exempted from authentication, or use a local relay "
            "such as Px or Cntlm"
        )
    if "Proxy-Authorization" in (request.proxy_headers or {}):
        return "it rejects the user name or the password; write a % in them as %25"
    return "add credentials to the proxy's address, as in http://user:password@host:port"
