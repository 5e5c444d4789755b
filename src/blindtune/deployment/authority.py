"""The operator's private state, from which every kit is derived.

Keys, certificates, the roster and the users share one file, so that each change is one atomic
write. No site's private key is in it.
"""

import fcntl
import hashlib
import os
import secrets
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from blindtune.deployment import kit_files
from blindtune.deployment.addresses import ReplicaAddress
from blindtune.deployment.certificates import (
    CertificateAuthority,
    create_certificate_authority,
    encode_certificate,
    generate_ec_key,
)
from blindtune.deployment.names import normalize_name
from blindtune.deployment.replica_generations import compute_next_generation
from blindtune.deployment.serial_numbers import (
    compute_next_serial_number,
    compute_revoked_range,
    is_replica_serial_number,
)
from blindtune.deployment.users import User
from blindtune.protocol.roster import Roster
from blindtune.schema.errors import InputError
from blindtune.schema.files import write_file_atomically

AUTHORITY_FILE = "authority.json"
MAX_AUTHORITY_BYTES = 64 * 2**20
_REVOCATION_ID_BYTES = 4


class Credential(msgspec.Struct, frozen=True):
    """A P-256 private key and its certificate, both in PEM."""

    key: str
    certificate: str

    @classmethod
    def encode_pem(
        cls, key: ec.EllipticCurvePrivateKey, certificate: x509.Certificate
    ) -> "Credential":
        return cls(
            kit_files.encode_private_key(key).decode(), encode_certificate(certificate).decode()
        )

    def decode_authority(self) -> CertificateAuthority:
        key = kit_files.decode_private_key(self.key.encode(), AUTHORITY_FILE)
        if not isinstance(key, ec.EllipticCurvePrivateKey):
            raise InputError(f"{AUTHORITY_FILE}: a CA key is {type(key).__name__}; expected P-256")
        return CertificateAuthority(key, x509.load_pem_x509_certificate(self.certificate.encode()))


class ReplicaRecord(msgspec.Struct, frozen=True):
    """`serial_numbers` (hexadecimal) covers every server certificate of this replica so far."""

    address: ReplicaAddress
    server: Credential
    peer: Credential
    serial_numbers: tuple[str, ...]


class Authority(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    """`site_certificates` is indexed by roster position, and `users` by token.

    Attributes:
        token_revisions: By token, the revision that issued it. For a token from format 1, the last
            revision in that format.
        replica_revocation_ids: A random id per replacement of a replica, in order. Unlike a
            revision, none is reused after a restore of this state.
        user_revocation_ids: The same per revocation of a user.
        replica_generations: By name, the generation of each replica that has been replaced.
        checksum: Of the file's other fields, as last saved. Format 1 has none.
    """

    format_version: Literal[1, 2] = 2
    revision: int = 0
    roster: Roster
    roster_signing_key: Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
    ca: Credential
    peer_ca: Credential
    replicas: dict[str, ReplicaRecord] = msgspec.field(default_factory=dict)
    revoked_serial_numbers: list[str] = msgspec.field(default_factory=list)
    site_certificates: list[str] = msgspec.field(default_factory=list)
    users: dict[str, User] = msgspec.field(default_factory=dict)
    token_revisions: dict[str, int] = msgspec.field(default_factory=dict)
    replica_revocation_ids: tuple[str, ...] = ()
    user_revocation_ids: tuple[str, ...] = ()
    replica_generations: dict[str, int] = msgspec.field(default_factory=dict)
    checksum: str = ""

    def update_token_revisions(self) -> None:
        """Assign the current revision to the tokens that have none."""
        known = self.token_revisions
        self.token_revisions = {token: known.get(token, self.revision) for token in self.users}

    def record_replica_revocation(self) -> None:
        self.replica_revocation_ids += (secrets.token_hex(_REVOCATION_ID_BYTES),)

    def record_user_revocation(self) -> None:
        self.user_revocation_ids += (secrets.token_hex(_REVOCATION_ID_BYTES),)

    def get_signing_key(self) -> Ed25519PrivateKey:
        return Ed25519PrivateKey.from_private_bytes(self.roster_signing_key)

    def get_addresses(self) -> tuple[ReplicaAddress, ...]:
        return tuple(record.address for record in self.replicas.values())

    def issue_missing_site_certificates(self) -> None:
        ca = self.ca.decode_authority()
        for index in range(len(self.site_certificates), self.roster.site_count):
            certificate = ca.issue_site_certificate(index, self.roster.sites[index].identity_key)
            self.site_certificates.append(encode_certificate(certificate).decode())

    def issue_replica_credentials(self, address: ReplicaAddress) -> None:
        """Give the replica new keys and certificates. Its previous ones stay valid."""
        server_key, peer_key = generate_ec_key(), generate_ec_key()
        serial_number = compute_next_serial_number(address.name, self._list_used_serial_numbers())
        server_certificate = self.ca.decode_authority().issue_replica_certificate(
            address,
            server_key.public_key(),
            is_peer=False,
            serial_number=serial_number,
            generation=self.replica_generations.get(address.name, 0),
        )
        peer_certificate = self.peer_ca.decode_authority().issue_replica_certificate(
            address, peer_key.public_key(), is_peer=True
        )
        previous = self.replicas.get(address.name)
        self.replicas[address.name] = ReplicaRecord(
            address,
            Credential.encode_pem(server_key, server_certificate),
            Credential.encode_pem(peer_key, peer_certificate),
            (*(previous.serial_numbers if previous else ()), hex(server_certificate.serial_number)),
        )

    def renew_certificates(self) -> None:
        self.site_certificates.clear()
        self.issue_missing_site_certificates()
        for address in self.get_addresses():
            self.issue_replica_credentials(address)

    def revoke_serial_numbers(self, numbers: Iterable[int]) -> None:
        """Also start a new generation of each replica that has a newly revoked number."""
        added = set(numbers) - {int(text, 16) for text in self.revoked_serial_numbers}
        self.revoked_serial_numbers = sorted({*self.revoked_serial_numbers, *map(hex, added)})
        generations = self.replica_generations
        for name in self.replicas:
            if any(is_replica_serial_number(name, number) for number in added):
                generations[name] = compute_next_generation(generations.get(name, 0))

    def revoke_replica_certificates(self, name: str) -> None:
        self.revoke_serial_numbers(compute_revoked_range(name, self._list_used_serial_numbers()))
        self.revoke_serial_numbers(int(text, 16) for text in self.replicas[name].serial_numbers)

    def _list_used_serial_numbers(self) -> list[int]:
        issued = (text for record in self.replicas.values() for text in record.serial_numbers)
        return [int(text, 16) for text in (*issued, *self.revoked_serial_numbers)]

    def add_user(self, user: User) -> User:
        """Register `user` with a new token, and return it with its name normalized."""
        name = normalize_name(user.name, "user name")
        if any(existing.name == name for existing in self.users.values()):
            raise InputError(f"user {name!r} already exists; revoke it first to get a new token")
        added = self.users[secrets.token_hex(32)] = User(name, user.role)
        return added


def create_ca_credential(purpose: str) -> Credential:
    ca = create_certificate_authority(purpose)
    return Credential.encode_pem(ca.key, ca.certificate)


def _compute_checksum(content: bytes) -> str:
    """The checksum does not depend on the formatting, or on fields that later releases add."""
    fields = msgspec.json.decode(content) | {"checksum": ""}
    return hashlib.sha256(msgspec.json.encode(fields, order="sorted")).hexdigest()


def _verify_credential(name: str, certificate: str, issuer: Credential, key: str | None) -> None:
    try:
        decoded = x509.load_pem_x509_certificate(certificate.encode())
        decoded.verify_directly_issued_by(
            x509.load_pem_x509_certificate(issuer.certificate.encode())
        )
        if key is not None:
            private_key = kit_files.decode_private_key(key.encode(), AUTHORITY_FILE)
            if private_key.public_key() != decoded.public_key():
                raise ValueError("the key does not match the certificate")
    except (
        ValueError,
        TypeError,
        InvalidSignature,
        UnsupportedAlgorithm,
        x509.InvalidVersion,
    ) as error:
        raise InputError(
            f"{AUTHORITY_FILE}: the key or certificate of {name} is damaged. Restore the file's "
            "latest backup or, unless that is a CA, run `blindtune consortium renew`"
        ) from error


def verify_credentials(authority: Authority) -> None:
    """Raise `InputError` unless each certificate has its CA's signature, and matches its key."""
    ca, peer_ca = authority.ca, authority.peer_ca
    credentials = [("the CA", ca, ca), ("the peer CA", peer_ca, peer_ca)]
    for name, record in authority.replicas.items():
        credentials += [(repr(name), record.server, ca), (repr(name), record.peer, peer_ca)]
    for name, credential, issuer in credentials:
        _verify_credential(name, credential.certificate, issuer, credential.key)
    for index, certificate in enumerate(authority.site_certificates):
        _verify_credential(f"site index {index}", certificate, ca, None)


def load_authority(directory: Path) -> Authority:
    path = directory / AUTHORITY_FILE
    authority = kit_files.load_json_file(path, Authority, MAX_AUTHORITY_BYTES)
    content = kit_files.read_kit_file(path, MAX_AUTHORITY_BYTES)
    if authority.checksum and authority.checksum != _compute_checksum(content):
        raise InputError(
            f"{path} is damaged: its checksum does not match. Restore its latest backup. "
            "If you have repaired or edited it, delete its checksum field"
        )
    authority.format_version = 2
    authority.update_token_revisions()
    return authority


def save_authority(directory: Path, authority: Authority) -> None:
    authority.revision += 1
    authority.update_token_revisions()
    authority.checksum = _compute_checksum(msgspec.json.encode(authority))
    write_file_atomically(directory / AUTHORITY_FILE, msgspec.json.encode(authority))


@contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    """Serialize commands on `directory`, so that two never sign the same roster version."""
    try:
        descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    except OSError as error:
        raise InputError(f"cannot open {directory}: {error.strerror}") from error
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)
