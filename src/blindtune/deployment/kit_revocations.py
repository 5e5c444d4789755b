"""Refuses a kit that would undo a revocation, as one from an outdated authority.json can."""

import contextlib
from pathlib import Path

import msgspec
from cryptography import x509

from blindtune.deployment import kit_files
from blindtune.deployment.certificates import load_revocation_list
from blindtune.deployment.kit_files import KitManifest
from blindtune.deployment.kit_signature import VerifiedKit
from blindtune.deployment.users import UserTable
from blindtune.schema.errors import InputError

_REMEDY = "it comes from an outdated authority.json, so the operator must restore the latest one"


def validate_revocations(kit: VerifiedKit, destination: Path, installed: KitManifest) -> None:
    """Raise InputError if `kit` accepts a certificate or token that `destination` has revoked."""
    received = x509.load_pem_x509_crl(kit.contents[kit_files.REVOCATION_LIST_FILE])
    ca = x509.load_pem_x509_certificate(kit.contents[kit_files.CA_FILE])
    serial_numbers = _read_revoked_serial_numbers(destination, ca)
    if serial_numbers - {entry.serial_number for entry in received}:
        raise InputError(
            f"{kit.directory} reinstates revoked replica certificates: {_REMEDY}, or copy "
            f"{destination / kit_files.REVOCATION_LIST_FILE} next to it and repeat "
            "`consortium replace-replica`"
        )
    generations = kit.manifest.get_replica_generations()
    if names := sorted(
        name
        for name, generation in installed.get_replica_generations().items()
        if generations.get(name, 0) < generation
    ):
        raise InputError(
            f"{kit.directory} predates the last replacement of {names} in {destination}: "
            f"{_REMEDY}, or check the clock and repeat `consortium replace-replica`"
        )
    if installed.kind == "replica" and (
        names := _find_reinstated_users(kit, destination, installed)
    ):
        raise InputError(
            f"{kit.directory} reinstates the tokens of the users {names}, which revision "
            f"{installed.revision} in {destination} does not accept: {_REMEDY}, or run "
            "`consortium revoke-user` for each of them"
        )


def _read_revoked_serial_numbers(directory: Path, ca: x509.Certificate) -> set[int]:
    try:
        entries = load_revocation_list(directory / kit_files.REVOCATION_LIST_FILE, ca)
    except InputError:  # Installing a kit repairs a damaged list.
        return set()
    return {entry.serial_number for entry in entries}


def _find_reinstated_users(
    kit: VerifiedKit, destination: Path, installed: KitManifest
) -> list[str]:
    """A token has been revoked if it predates the installed revision, which does not accept it."""
    revisions = kit.manifest.token_revisions
    # A damaged user table can still parse, so it counts only without a signed manifest.
    accepted_hashes = set(installed.token_revisions if installed.signature else revisions)
    if not installed.signature:
        with contextlib.suppress(InputError):
            table = kit_files.load_json_file(destination / kit_files.USERS_FILE, UserTable)
            accepted_hashes = set(table.users)
    users = msgspec.json.decode(kit.contents[kit_files.USERS_FILE], type=UserTable).users
    return sorted(
        user.name
        for token_hash, user in users.items()
        if revisions.get(token_hash, 0) <= installed.revision and token_hash not in accepted_hashes
    )
