"""The files of a start-up kit, and their encodings."""

import codecs
import os
from pathlib import Path
from typing import Annotated, Literal, TypeAlias, TypeVar

import msgspec
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.types import PrivateKeyTypes

from blindtune.deployment.addresses import ReplicaAddress
from blindtune.protocol.roster import Roster
from blindtune.protocol.roster_file import decode_signed_roster
from blindtune.schema.errors import InputError, escape_control_characters
from blindtune.schema.files import MAX_FILE_BYTES, read_file_bytes

MANIFEST_FILE = "kit.json"
CA_FILE = "ca.pem"
REVOCATION_LIST_FILE = "revoked-replicas.pem"
ROSTER_FILE = "roster.json"
CERTIFICATE_FILE = "certificate.pem"
KEY_FILE = "identity.key"
PEER_CA_FILE = "peer-ca.pem"
PEER_CERTIFICATE_FILE = "peer-certificate.pem"
PEER_KEY_FILE = "peer.key"
USERS_FILE = "users.json"
TOKEN_FILE = "token"

FILE_MODE = 0o600
DIRECTORY_MODE = 0o700

KitKind: TypeAlias = Literal["site", "replica", "user"]
_RevocationId: TypeAlias = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]+\Z")]
T = TypeVar("T")


class KitManifest(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """`roster_key` is the pinned Ed25519 key that signs every version of the roster.

    `revision` counts the operator's changes of any type, so that an outdated kit is detected.
    Format 1 lacks the attributes below.

    Attributes:
        file_digests: By file name. `roster_digest` covers the roster, and thereby a site's key.
        token_revisions: In a replica's kit, the revision that issued each token, by token hash.
        replica_revocation_ids: An id per replacement of a replica so far.
        user_revocation_ids: In a replica's kit, an id per revocation of a user so far.
        replica_generations: By name, the lowest accepted generation of each replaced replica.
            It is unset without one, because earlier signatures do not cover this field.
        signature: Of all other fields, by `roster_key`.
    """

    format_version: Literal[1, 2] = 1
    kind: KitKind
    name: str
    revision: int
    roster_key: Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
    replicas: tuple[ReplicaAddress, ...]
    roster_digest: bytes = b""
    file_digests: dict[str, bytes] = {}
    token_revisions: dict[str, int] = {}
    replica_revocation_ids: tuple[_RevocationId, ...] = ()
    user_revocation_ids: tuple[_RevocationId, ...] = ()
    replica_generations: dict[str, int] | msgspec.UnsetType = msgspec.UNSET
    signature: bytes = b""

    def get_replica_generations(self) -> dict[str, int]:
        return {} if self.replica_generations is msgspec.UNSET else self.replica_generations


def read_kit_file(path: Path, max_bytes: int = MAX_FILE_BYTES) -> bytes:
    """Return the content without the byte-order mark and the line endings of a text transfer."""
    return read_file_bytes(path, max_bytes).removeprefix(codecs.BOM_UTF8).replace(b"\r\n", b"\n")


def load_json_file(path: Path, struct_type: type[T], max_bytes: int = MAX_FILE_BYTES) -> T:
    try:
        return msgspec.json.decode(read_kit_file(path, max_bytes), type=struct_type)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        cause = escape_control_characters(str(error))
        raise InputError(f"{path}: invalid content or unsupported format: {cause}") from error


def load_manifest(directory: Path, expected_kind: KitKind | None = None) -> KitManifest:
    if directory.is_dir() and not (directory / MANIFEST_FILE).exists():
        advice = "each kit is one directory below kits/sites, kits/replicas or kits/users"
        if (directory / KEY_FILE).exists():
            advice = f"run `blindtune kit install RECEIVED_KIT {directory}` first"
        raise InputError(f"{directory} is not a kit, because it has no {MANIFEST_FILE}; {advice}")
    manifest = load_json_file(directory / MANIFEST_FILE, KitManifest)
    if expected_kind not in (None, manifest.kind):
        raise InputError(f"{directory} is a {manifest.kind} kit; expected a {expected_kind} kit")
    return manifest


def load_roster(directory: Path, roster_key: bytes) -> Roster:
    path = directory / ROSTER_FILE
    return decode_signed_roster(
        read_kit_file(path), Ed25519PublicKey.from_public_bytes(roster_key), str(path)
    )


def encode_private_key(key: PrivateKeyTypes) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def load_identity_key(directory: Path) -> Ed25519PrivateKey:
    path = directory / KEY_FILE
    key = decode_private_key(read_file_bytes(path), str(path))
    if not isinstance(key, Ed25519PrivateKey):
        raise InputError(f"{path}: the key is {type(key).__name__}; expected Ed25519PrivateKey")
    return key


def decode_private_key(content: bytes, source: str) -> PrivateKeyTypes:
    try:
        return serialization.load_pem_private_key(content, password=None)
    except (ValueError, TypeError, UnsupportedAlgorithm) as error:
        raise InputError(f"{source}: not an unencrypted PEM private key") from error


def create_file(path: Path, content: bytes) -> None:
    """Write a new file that only its owner can read. Raise FileExistsError if `path` exists."""
    with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, FILE_MODE), "wb") as file:
        file.write(content)
