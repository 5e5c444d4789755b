"""The signature that ties every file of a kit to the roster fingerprint.

The fingerprint covers the roster key, which signs the manifest, which has each file's digest.
"""

import hashlib
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from msgspec.structs import replace

from blindtune.crypto.keys import verify_signature
from blindtune.deployment import kit_files
from blindtune.deployment.kit_files import KitKind, KitManifest
from blindtune.protocol.roster import Roster
from blindtune.protocol.roster_file import decode_signed_roster
from blindtune.schema.errors import InputError
from blindtune.schema.files import format_json

SIGNED_FORMAT_VERSION = 2

_COMMON_FILES = (kit_files.CA_FILE, kit_files.REVOCATION_LIST_FILE)
_HASHED_FILES: dict[KitKind, tuple[str, ...]] = {
    "site": (*_COMMON_FILES, kit_files.CERTIFICATE_FILE),
    "user": (*_COMMON_FILES, kit_files.TOKEN_FILE),
    "replica": (
        *_COMMON_FILES,
        kit_files.CERTIFICATE_FILE,
        kit_files.KEY_FILE,
        kit_files.PEER_CA_FILE,
        kit_files.PEER_CERTIFICATE_FILE,
        kit_files.PEER_KEY_FILE,
        kit_files.USERS_FILE,
    ),
}


@dataclass(frozen=True)
class VerifiedKit:
    """A kit as it was signed. `contents` ends with the manifest, and lacks a site's key."""

    directory: Path
    manifest: KitManifest
    roster: Roster | None
    contents: dict[str, bytes]


def sign_manifest(
    manifest: KitManifest, contents: Mapping[str, bytes], signing_key: Ed25519PrivateKey
) -> KitManifest:
    """Return `manifest` with the digests of `contents`, and with its signature."""
    digests = {name: _compute_file_digest(contents[name]) for name in _HASHED_FILES[manifest.kind]}
    manifest = replace(manifest, format_version=SIGNED_FORMAT_VERSION, file_digests=digests)
    return replace(manifest, signature=signing_key.sign(_encode_statement(manifest)))


def has_valid_signature(manifest: KitManifest) -> bool:
    return verify_signature(manifest.roster_key, manifest.signature, _encode_statement(manifest))


def verify_kit(directory: Path) -> VerifiedKit:
    """Read each file once. Raise InputError unless the kit's own `roster_key` has signed it."""
    manifest = kit_files.load_manifest(directory)
    if manifest.format_version < SIGNED_FORMAT_VERSION:
        raise InputError(
            f"{directory} has format_version = {manifest.format_version}, which has no signature; "
            "ask the operator to run `blindtune consortium rewrite-kits` with blindtune 0.4.0 or "
            "later, and to send the kit again"
        )
    if not has_valid_signature(manifest):
        raise _create_mismatch_error(directory / kit_files.MANIFEST_FILE)
    contents, roster = {}, None
    for name in _HASHED_FILES[manifest.kind]:
        contents[name] = kit_files.read_kit_file(directory / name)
        if _compute_file_digest(contents[name]) != manifest.file_digests.get(name):
            raise _create_mismatch_error(directory / name)
    if manifest.kind != "user":
        path = directory / kit_files.ROSTER_FILE
        content = contents[path.name] = kit_files.read_kit_file(path)
        roster_key = Ed25519PublicKey.from_public_bytes(manifest.roster_key)
        roster = decode_signed_roster(content, roster_key, str(path))
        if roster.digest != manifest.roster_digest:
            raise _create_mismatch_error(path)
    contents[kit_files.MANIFEST_FILE] = format_json(manifest)
    return VerifiedKit(directory, manifest, roster, contents)


def _compute_file_digest(content: bytes) -> bytes:
    return hashlib.sha256(content.rstrip(b"\n")).digest()


def _encode_statement(manifest: KitManifest) -> bytes:
    unsigned = replace(manifest, signature=b"")
    return b"blindtune kit manifest\0" + msgspec.json.encode(unsigned, order="sorted")


def _create_mismatch_error(path: Path) -> InputError:
    return InputError(
        f"{path} does not match the kit's signature: it is damaged, altered or from another "
        "revision; ask the operator for the kit again"
    )
