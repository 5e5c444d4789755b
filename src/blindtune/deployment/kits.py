"""Start-up kits: the directory that a site, replica or user needs to join the consortium."""

import ssl
import tempfile
from dataclasses import dataclass, field
from functools import cached_property, lru_cache
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding

from blindtune.deployment import kit_files
from blindtune.deployment.addresses import ReplicaAddress
from blindtune.deployment.certificates import load_certificate, load_revocation_list
from blindtune.deployment.replica_generations import ReplicaClientContext
from blindtune.deployment.users import User, UserTable, hash_token
from blindtune.protocol.roster import Roster
from blindtune.schema.api import UnavailableError
from blindtune.schema.errors import InputError
from blindtune.schema.files import read_text_file


@dataclass(frozen=True)
class SiteKit:
    """A site's identity key also authenticates its TLS connections."""

    directory: Path
    name: str
    site_index: int
    roster: Roster = field(repr=False)
    identity_key: Ed25519PrivateKey
    replicas: tuple[ReplicaAddress, ...]

    @property
    def certificate_path(self) -> Path:
        return self.directory / kit_files.CERTIFICATE_FILE

    def create_ssl_context(self) -> ssl.SSLContext:
        context = _create_client_context(self.directory)
        _load_certificate(context, self.directory)
        return context


@dataclass(frozen=True)
class UserKit:
    directory: Path
    name: str
    token: str = field(repr=False)
    replicas: tuple[ReplicaAddress, ...]

    def create_ssl_context(self) -> ssl.SSLContext:
        return _create_client_context(self.directory)


@dataclass(frozen=True)
class ReplicaKit:
    """`ca_path`, `certificate_path` and `key_path` are for etcd and archive traffic.

    They belong to the peer CA, which issues certificates to replicas only.
    """

    directory: Path
    name: str
    roster: Roster = field(repr=False)
    replicas: tuple[ReplicaAddress, ...]
    address: ReplicaAddress

    @property
    def ca_path(self) -> Path:
        return self.directory / kit_files.PEER_CA_FILE

    @property
    def certificate_path(self) -> Path:
        return self.directory / kit_files.PEER_CERTIFICATE_FILE

    @property
    def key_path(self) -> Path:
        return self.directory / kit_files.PEER_KEY_FILE

    def create_site_ssl_context(self) -> ssl.SSLContext:
        """Return a server context that requires a client certificate from the consortium's CA."""
        context = self.create_api_ssl_context()
        context.verify_mode = ssl.CERT_REQUIRED
        context.num_tickets = 0  # Sites never resume a TLS session.
        _load_pinned_ca(context, self.directory)
        return context

    def create_api_ssl_context(self) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        _require_strict_tls(context)
        _load_certificate(context, self.directory)
        return context

    def create_api_client_ssl_context(self) -> ssl.SSLContext:
        return _create_client_context(self.directory)

    def authenticate_site(self, der_certificate: bytes) -> int | None:
        """Return the index of the active site that owns the certificate's key, or None.

        The certificate must come from a handshake under `create_site_ssl_context`, which has
        verified its chain, its validity period and the peer's possession of the key.
        """
        public_key = x509.load_der_x509_certificate(der_certificate).public_key()
        if not isinstance(public_key, Ed25519PublicKey):
            return None
        return self._active_site_indices.get(public_key.public_bytes_raw())

    def authenticate_token(self, token: str) -> User | None:
        """Check the user table on each call, so that a revocation needs no restart."""
        return self.load_user_table().users.get(hash_token(token))

    def load_user_table(self) -> UserTable:
        """Raise UnavailableError if the table is damaged, so that clients try another replica."""
        try:
            status = self._users_path.stat()
            return _load_user_table(
                self._users_path, status.st_ino, status.st_size, status.st_ctime_ns
            )
        except (InputError, OSError) as error:
            raise UnavailableError(
                f"{self.name} cannot read its {kit_files.USERS_FILE}; install its kit again"
            ) from error

    @cached_property
    def _users_path(self) -> Path:
        return self.directory / kit_files.USERS_FILE

    @cached_property
    def _active_site_indices(self) -> dict[bytes, int]:
        sites, is_active = self.roster.sites, self.roster.active_mask
        return {site.identity_key: index for index, site in enumerate(sites) if is_active[index]}


@lru_cache(maxsize=8)
def _load_user_table(path: Path, *file_status: int) -> UserTable:
    """`file_status` is only the cache's key. `kit install` replaces the file, and so changes it."""
    return kit_files.load_json_file(path, UserTable)


def find_site_index(roster: Roster, identity_key: Ed25519PrivateKey) -> int:
    """Return the key's last entry. A site that has returned with its key has revoked ones too."""
    public_key = identity_key.public_key().public_bytes_raw()
    for index in reversed(range(roster.site_count)):
        if roster.sites[index].identity_key == public_key:
            return index
    raise InputError(
        f"this site's {kit_files.KEY_FILE} is not in version {roster.version} "
        f"of the roster of {roster.consortium!r}"
    )


def load_site_kit(directory: Path) -> SiteKit:
    manifest = kit_files.load_manifest(directory, "site")
    roster = kit_files.load_roster(directory, manifest.roster_key)
    if not (directory / kit_files.KEY_FILE).exists():
        raise InputError(
            f"{directory} has no {kit_files.KEY_FILE}; run `blindtune kit install {directory} "
            "KIT_DIRECTORY` with the directory that `blindtune kit request` created"
        )
    identity_key = kit_files.load_identity_key(directory)
    site_index = find_site_index(roster, identity_key)
    site = roster.sites[site_index]
    if not roster.active_mask[site_index]:
        status = "revoked" if site.revoked else "on standby until new sites complete its group"
        raise InputError(f"in roster version {roster.version}, site {site.name!r} is {status}")
    return SiteKit(directory, site.name, site_index, roster, identity_key, manifest.replicas)


def load_replica_kit(directory: Path) -> ReplicaKit:
    manifest = kit_files.load_manifest(directory, "replica")
    addresses = {replica.name: replica for replica in manifest.replicas}
    if manifest.name not in addresses:
        raise InputError(f"{directory}: replica {manifest.name!r} is not in {sorted(addresses)}")
    # etcd reads this file itself, and trusts every certificate in it.
    if (count := _count_pem_blocks(path := directory / kit_files.PEER_CA_FILE)) != 1:
        raise InputError(f"{path} has {count} certificates; expected 1, so install the kit again")
    roster = kit_files.load_roster(directory, manifest.roster_key)
    return ReplicaKit(directory, manifest.name, roster, manifest.replicas, addresses[manifest.name])


def load_user_kit(directory: Path) -> UserKit:
    manifest = kit_files.load_manifest(directory, "user")
    token = read_text_file(directory / kit_files.TOKEN_FILE).strip()
    return UserKit(directory, manifest.name, token, manifest.replicas)


def _require_strict_tls(context: ssl.SSLContext) -> None:
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_flags |= ssl.VERIFY_X509_STRICT


def _create_client_context(directory: Path) -> ssl.SSLContext:
    """Trust only the consortium's CA, and reject the certificates of replaced replicas."""
    context = ReplicaClientContext(ssl.PROTOCOL_TLS_CLIENT)
    context.replica_generations = kit_files.load_manifest(directory).get_replica_generations()
    _require_strict_tls(context)
    context.hostname_checks_common_name = False
    context.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF
    ca, path = _load_pinned_ca(context, directory), directory / kit_files.REVOCATION_LIST_FILE
    content = load_revocation_list(path, ca).public_bytes(Encoding.PEM)
    if _count_pem_blocks(path) == 1:
        _load_trusted_file(context, path)
        return context
    # `ssl` reads a revocation list only from a file, and trusts every certificate in that file.
    with tempfile.TemporaryDirectory() as temporary_directory:
        (path := Path(temporary_directory, path.name)).write_bytes(content)
        _load_trusted_file(context, path)
    return context


def _count_pem_blocks(path: Path) -> int:
    return kit_files.read_kit_file(path).count(b"-----BEGIN")


def _load_pinned_ca(context: ssl.SSLContext, directory: Path) -> x509.Certificate:
    """Trust and return the file's first certificate. The roster fingerprint covers no other."""
    ca = load_certificate(directory / kit_files.CA_FILE)
    context.load_verify_locations(cadata=ca.public_bytes(Encoding.DER))
    return ca


def _load_trusted_file(context: ssl.SSLContext, path: Path) -> None:
    try:
        context.load_verify_locations(path)
    except OSError as error:
        raise InputError(f"cannot load {path}: {error}") from error


def _load_certificate(context: ssl.SSLContext, directory: Path) -> None:
    certificate_path = directory / kit_files.CERTIFICATE_FILE
    key_path = directory / kit_files.KEY_FILE
    try:
        context.load_cert_chain(certificate_path, key_path)
    except OSError as error:
        raise InputError(f"cannot load {certificate_path} with {key_path}: {error}") from error
