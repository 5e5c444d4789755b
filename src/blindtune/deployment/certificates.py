"""X.509 certificate authorities and the certificates that they issue (RFC 5280)."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from functools import cached_property
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from blindtune.deployment.addresses import ReplicaAddress
from blindtune.deployment.replica_generations import GENERATION_OID
from blindtune.schema.errors import InputError
from blindtune.schema.files import read_file_bytes

AUTHORITY_VALIDITY = timedelta(days=20 * 365)
# Browsers reject server certificates with much longer validity periods.
CERTIFICATE_VALIDITY = timedelta(days=395)
CLOCK_SKEW_ALLOWANCE = timedelta(days=1)


def generate_ec_key() -> ec.EllipticCurvePrivateKey:
    """CAs and replicas use P-256, because browsers and gRPC do not accept Ed25519 in TLS."""
    return ec.generate_private_key(ec.SECP256R1())


def load_certificate(path: Path) -> x509.Certificate:
    content = read_file_bytes(path)
    try:
        return x509.load_pem_x509_certificate(content)
    except (ValueError, x509.InvalidVersion) as error:
        raise InputError(f"{path}: not a PEM certificate") from error


def load_revocation_list(path: Path, ca: x509.Certificate) -> x509.CertificateRevocationList:
    """Return the first list in the file, which `ca` must have signed."""
    content, key = read_file_bytes(path), ca.public_key()
    try:
        entries = x509.load_pem_x509_crl(content)
    except (ValueError, x509.InvalidVersion) as error:
        raise InputError(f"{path}: not a PEM revocation list") from error
    if not isinstance(key, ec.EllipticCurvePublicKey) or not entries.is_signature_valid(key):
        raise InputError(f"{path}: the revocation list is not signed by the consortium's CA")
    return entries


def get_revision(entries: x509.CertificateRevocationList) -> int:
    """The number of a revocation list is the revision of its kit."""
    return entries.extensions.get_extension_for_class(x509.CRLNumber).value.crl_number


def encode_certificate(certificate: x509.Certificate) -> bytes:
    return certificate.public_bytes(Encoding.PEM)


@dataclass(frozen=True)
class CertificateAuthority:
    key: ec.EllipticCurvePrivateKey
    certificate: x509.Certificate

    def issue_site_certificate(self, site_index: int, identity_key: bytes) -> x509.Certificate:
        """A client-only certificate without a host name, so that it cannot act as a server."""
        public_key = Ed25519PublicKey.from_public_bytes(identity_key)
        builder = _add_subject(self._site_template, f"blindtune site {site_index}", public_key)
        return builder.sign(self.key, hashes.SHA256())

    def issue_replica_certificate(
        self,
        address: ReplicaAddress,
        public_key: ec.EllipticCurvePublicKey,
        *,
        is_peer: bool,
        serial_number: int | None = None,
        generation: int = 0,
    ) -> x509.Certificate:
        """A server certificate for the replica's host. A peer certificate is also a client's."""
        usages = [ExtendedKeyUsageOID.SERVER_AUTH]
        if is_peer:
            usages.append(ExtendedKeyUsageOID.CLIENT_AUTH)
        ip_address = address.ip_address
        host = x509.DNSName(address.host) if ip_address is None else x509.IPAddress(ip_address)
        template = self._build_leaf_template(usages)
        return (
            _add_subject(template, address.name, public_key, serial_number, generation)
            .add_extension(x509.SubjectAlternativeName([host]), critical=False)
            .sign(self.key, hashes.SHA256())
        )

    def issue_revocation_list(self, serial_numbers: Iterable[int], revision: int) -> bytes:
        """Return a PEM list that lasts as long as the CA, since clients cannot fetch a new one."""
        issue_time = self.certificate.not_valid_before_utc
        builder = (
            x509.CertificateRevocationListBuilder()
            .issuer_name(self.certificate.subject)
            .last_update(issue_time)
            .next_update(self.certificate.not_valid_after_utc)
            .add_extension(self._get_key_identifier(), critical=False)
            .add_extension(x509.CRLNumber(revision), critical=False)
        )
        for serial_number in serial_numbers:
            builder = builder.add_revoked_certificate(
                x509.RevokedCertificateBuilder(serial_number, issue_time).build()
            )
        return builder.sign(self.key, hashes.SHA256()).public_bytes(Encoding.PEM)

    def _get_key_identifier(self) -> x509.AuthorityKeyIdentifier:
        return x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key())

    @cached_property
    def _site_template(self) -> x509.CertificateBuilder:
        """A builder is immutable, so all site certificates of one command can share this one."""
        return self._build_leaf_template([ExtendedKeyUsageOID.CLIENT_AUTH])

    def _build_leaf_template(
        self, usages: Sequence[x509.ObjectIdentifier]
    ) -> x509.CertificateBuilder:
        return (
            _build_template(is_authority=False)
            .issuer_name(self.certificate.subject)
            .add_extension(self._get_key_identifier(), critical=False)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        )


def create_certificate_authority(purpose: str) -> CertificateAuthority:
    key = generate_ec_key()
    identifier = x509.SubjectKeyIdentifier.from_public_key(key.public_key()).digest.hex()
    common_name = f"blindtune {purpose} {identifier[:12]}"
    certificate = (
        _add_subject(_build_template(is_authority=True), common_name, key.public_key())
        .issuer_name(_create_name(common_name))
        .sign(key, hashes.SHA256())
    )
    return CertificateAuthority(key, certificate)


def _create_name(common_name: str, generation: int = 0) -> x509.Name:
    attributes = [x509.NameAttribute(NameOID.COMMON_NAME, common_name)]
    if generation:
        attributes.append(x509.NameAttribute(GENERATION_OID, str(generation)))
    return x509.Name(attributes)


def _add_subject(
    template: x509.CertificateBuilder,
    common_name: str,
    public_key: ec.EllipticCurvePublicKey | Ed25519PublicKey,
    serial_number: int | None = None,
    generation: int = 0,
) -> x509.CertificateBuilder:
    return (
        template.subject_name(_create_name(common_name, generation))
        .public_key(public_key)
        .serial_number(serial_number or x509.random_serial_number())
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )


def _build_template(*, is_authority: bool) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    key_usage = x509.KeyUsage(
        digital_signature=not is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        encipher_only=False,
        decipher_only=False,
    )
    constraints = x509.BasicConstraints(ca=is_authority, path_length=0 if is_authority else None)
    return (
        x509.CertificateBuilder()
        .not_valid_before(now - CLOCK_SKEW_ALLOWANCE)
        .not_valid_after(now + (AUTHORITY_VALIDITY if is_authority else CERTIFICATE_VALIDITY))
        .add_extension(constraints, critical=True)
        .add_extension(key_usage, critical=True)
    )
