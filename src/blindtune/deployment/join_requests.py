"""Join requests: a site generates its own key, and sends the operator only the public half."""

from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from blindtune.crypto.signature_batches import SignedMessage, find_invalid_signature
from blindtune.deployment import kit_files
from blindtune.deployment.authority import lock_directory
from blindtune.deployment.names import (
    derive_directory_name,
    format_fingerprint,
    match_fingerprint,
    normalize_name,
)
from blindtune.deployment.site_list import ListedSite
from blindtune.schema.errors import InputError
from blindtune.schema.files import format_json, write_file_atomically

REQUEST_SUFFIX = ".request.json"


class JoinRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`signature` proves possession of the key, and binds the name to it."""

    format_version: Literal[1]
    name: str
    identity_key: bytes
    signature: bytes


def _encode_statement(name: str) -> bytes:
    return b"blindtune join request\0" + name.encode()


def create_join_request(name: str, kit_directory: Path) -> tuple[Path, JoinRequest]:
    """Write a request into `kit_directory`. Its key is generated only if it has none."""
    name = normalize_name(name, "site name")
    kit_directory.mkdir(kit_files.DIRECTORY_MODE, parents=True, exist_ok=True)
    with lock_directory(kit_directory):
        key_path = kit_directory / kit_files.KEY_FILE
        if not key_path.exists():
            write_file_atomically(
                key_path, kit_files.encode_private_key(Ed25519PrivateKey.generate())
            )
    key = kit_files.load_identity_key(kit_directory)
    request = JoinRequest(
        1, name, key.public_key().public_bytes_raw(), key.sign(_encode_statement(name))
    )
    request_path = kit_directory / f"{derive_directory_name(name)}{REQUEST_SUFFIX}"
    write_file_atomically(request_path, format_json(request), mode=0o644)
    return request_path, request


def load_join_requests(paths: Sequence[Path]) -> list[JoinRequest]:
    """Read requests, and verify their signatures."""
    requests = [kit_files.load_json_file(path, JoinRequest) for path in paths]
    invalid_index = find_invalid_signature(
        [
            SignedMessage(request.identity_key, request.signature, _encode_statement(request.name))
            for request in requests
        ]
    )
    if invalid_index is not None:
        raise InputError(
            f"{paths[invalid_index]}: the signature is invalid; the request was edited or damaged"
        )
    return requests


def match_join_requests(sites: Sequence[ListedSite], requests_directory: Path) -> list[bytes]:
    """Return each site's public key. Sites and requests must match one to one, by name."""
    if not requests_directory.is_dir():
        raise InputError(f"{requests_directory} must be a directory of *{REQUEST_SUFFIX} files")
    keys: dict[str, tuple[Path, bytes]] = {}
    paths = sorted(requests_directory.glob(f"*{REQUEST_SUFFIX}"), key=str)
    for path, request in zip(paths, load_join_requests(paths), strict=True):
        name = normalize_name(request.name, f"{path}: name").casefold()
        first_path, first_key = keys.setdefault(name, (path, request.identity_key))
        if first_key != request.identity_key:
            raise InputError(f"{first_path} and {path} give different keys for {request.name!r}")

    listed_names = {site.name.casefold() for site in sites}
    problems = [
        f"no request from {site.name!r}" for site in sites if site.name.casefold() not in keys
    ]
    problems += [
        f"{path.name} is from {name!r}, which is not listed"
        for name, (path, _) in keys.items()
        if name not in listed_names
    ]
    if problems:
        raise InputError(
            f"{requests_directory}: {len(problems)} mismatches between the list and the "
            f"*{REQUEST_SUFFIX} files: {'; '.join(problems[:10])}"
        )
    for site in sites:
        path, key = keys[site.name.casefold()]
        require_listed_key(site, key, str(path))
    return [keys[site.name.casefold()][1] for site in sites]


def require_listed_key(site: ListedSite, key: bytes, source: str) -> None:
    """Raise InputError if the list gives `site` another fingerprint than that of `key`."""
    actual = format_fingerprint(key)
    if site.fingerprint is not None and not match_fingerprint(site.fingerprint, actual):
        raise InputError(
            f"{source} has fingerprint {actual}; the list gives {site.fingerprint!r} "
            f"for {site.name!r}"
        )
