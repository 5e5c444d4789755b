"""Descriptions of connection failures that name the likely cause and the remedy."""

import os
import ssl

import aiohttp

from blindtune.deployment.proxy_connector import ProxyError
from blindtune.protocol.version import VERSION_HEADER, describe_replica_version

# Keys are OpenSSL's X509_V_ERR_* codes.
_VERIFICATION_CAUSES = {
    9: "the replica's certificate is not valid yet: check this machine's clock",
    10: "the replica's certificate has expired: check this machine's clock, "
    "or ask the operator to renew the certificate",
    23: "the replica's certificate is revoked: ask the operator for a current kit",
    **dict.fromkeys(
        (2, 3, 7, 18, 19, 20, 21),
        "the server's certificate was not issued by the consortium's certificate authority: "
        "a TLS-intercepting proxy is the usual cause, so exempt the replicas from TLS inspection",
    ),
    **dict.fromkeys(
        (62, 64), "the server's certificate is for another host: check DNS and SNI routing"
    ),
}
_STATUS_CAUSES = {
    401: "the replica does not accept this site's certificate: it is revoked or not in the roster",
    403: "the replica does not accept this site's certificate: it is revoked or not in the roster",
}


class ConnectionDroppedError(ConnectionError):
    """The agent or the replica ended a connection. The message gives the reason."""


class DisplacedError(ConnectionDroppedError):
    """The replica closed a live connection, because another one has the same certificate."""

    def __init__(self) -> None:
        super().__init__("another agent is running with this site's kit: stop one of the two")


def format_address(host: str, port: int | None) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def describe_network_error(error: BaseException) -> str:
    """Return one line about `error`. It never contains the proxy's credentials."""
    match error:
        case ConnectionDroppedError() | ProxyError():
            return str(error)
        case aiohttp.ClientConnectorCertificateError(
            certificate_error=ssl.SSLCertVerificationError() as cause
        ):
            explanation = _VERIFICATION_CAUSES.get(cause.verify_code, "TLS verification failed")
            return f"{explanation} ({cause.verify_message})"
        case aiohttp.ClientResponseError(status=426) if error.headers:
            return describe_replica_version(error.headers.get(VERSION_HEADER))
        case aiohttp.ClientResponseError():
            remedy = _STATUS_CAUSES.get(error.status, "the replica is not ready for sites")
            return f"the server answered with HTTP {error.status}: {remedy}"
        case aiohttp.ClientProxyConnectionError():
            address = format_address(error.host, error.port)
            return f"cannot connect to the proxy {address} ({_get_cause(error)})"
        case aiohttp.ClientSSLError():
            return f"the TLS handshake failed ({error.os_error})"
        case aiohttp.ClientConnectorError():
            address = format_address(error.host, error.port)
            return f"cannot connect to {address} ({_get_cause(error)})"
        case TimeoutError():
            return "timed out while connecting: check the firewall, and the policy's proxy"
        case aiohttp.ServerDisconnectedError() | aiohttp.ClientOSError():
            # In TLS 1.3 the client's handshake ends before the server checks the certificate.
            return (
                "the server closed the connection during the handshake: if this persists, it "
                "rejects this site's certificate, which `blindtune site preflight` checks"
            )
        case _:
            return f"the connection failed ({type(error).__name__})"


def _get_cause(error: aiohttp.ClientConnectorError) -> str:
    if error.errno and error.errno > 0:
        return os.strerror(error.errno)
    return error.strerror or type(error.os_error).__name__
