"""Rejects a replica's certificates from before its last replacement, whatever their serial numbers.

The revocation list has only numbers that `authority.json` knows or can derive. A replacement
therefore also starts a generation, which is in the subject of the replica's later certificates
and in every kit's manifest. A replica that has never been replaced is in generation 0.
"""

import ssl
import time
from collections.abc import Mapping
from typing import cast

from cryptography import x509
from cryptography.x509.oid import NameOID

GENERATION_OID = NameOID.GENERATION_QUALIFIER
_X509_V_ERR_CERT_REVOKED = 23


def compute_next_generation(generation: int) -> int:
    """Use the Unix time in microseconds, to exceed generations that `authority.json` has lost."""
    return max(time.time_ns() // 1000, generation + 1)


def _verify_generation(connection: ssl.SSLObject | ssl.SSLSocket) -> None:
    certificate = x509.load_der_x509_certificate(cast(bytes, connection.getpeercert(True)))
    subject = {attribute.oid: str(attribute.value) for attribute in certificate.subject}
    name, context = subject[NameOID.COMMON_NAME], cast(ReplicaClientContext, connection.context)
    if int(subject.get(GENERATION_OID, 0)) < context.replica_generations.get(name, 0):
        message = f"certificate revoked by the replacement of {name}"
        error = ssl.SSLCertVerificationError(ssl.SSL_ERROR_SSL, message)
        error.verify_code, error.verify_message = _X509_V_ERR_CERT_REVOKED, message
        raise error


class _VerifyingObject(ssl.SSLObject):
    def do_handshake(self) -> None:
        super().do_handshake()
        _verify_generation(self)


class _VerifyingSocket(ssl.SSLSocket):
    def do_handshake(self, block: bool = False) -> None:
        super().do_handshake(block)
        _verify_generation(self)


class ReplicaClientContext(ssl.SSLContext):
    """Fails the handshake with a server whose generation is below that in `replica_generations`."""

    sslobject_class = _VerifyingObject
    sslsocket_class = _VerifyingSocket
    replica_generations: Mapping[str, int]
