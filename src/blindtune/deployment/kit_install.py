"""Installs a kit received from the operator, keeping the local key and the pinned trust roots."""

import re
from datetime import UTC, datetime
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm

from blindtune.deployment import kit_files
from blindtune.deployment.authority import AUTHORITY_FILE, lock_directory
from blindtune.deployment.certificates import (
    CERTIFICATE_VALIDITY,
    CLOCK_SKEW_ALLOWANCE,
    load_certificate,
)
from blindtune.deployment.installed_kit import load_installed_manifest, load_installed_roster
from blindtune.deployment.kit_files import KitManifest
from blindtune.deployment.kit_revocations import validate_revocations
from blindtune.deployment.kit_signature import SIGNED_FORMAT_VERSION, VerifiedKit, verify_kit
from blindtune.deployment.kits import find_site_index
from blindtune.deployment.names import format_fingerprint, match_fingerprint
from blindtune.protocol.roster import Roster
from blindtune.protocol.roster_changes import validate_successor
from blindtune.schema.errors import InputError
from blindtune.schema.files import write_file_atomically

_FINGERPRINT_PATTERN = re.compile(
    r"(?P<digest>[^.]+)(\.r(?P<replica>[0-9a-f]+))?(\.u(?P<user>[0-9a-f]+))?"
)


def compute_roster_fingerprint(directory: Path) -> str:
    """Return the value that all sites must have in common. A signed kit is verified first."""
    manifest = kit_files.load_manifest(directory)
    if manifest.format_version >= SIGNED_FORMAT_VERSION:
        kit = verify_kit(directory)
        return _compute_verified_fingerprint(kit) + _format_revocation_suffix(kit.manifest)
    roster = kit_files.load_roster(directory, manifest.roster_key)
    ca = load_certificate(directory / kit_files.CA_FILE)
    return _compute_fingerprint(roster.digest, manifest.roster_key, ca)


def _format_revocation_suffix(manifest: KitManifest) -> str:
    ids_by_label = {"r": manifest.replica_revocation_ids, "u": manifest.user_revocation_ids}
    return "".join(f".{label}{ids[-1]}" for label, ids in ids_by_label.items() if ids)


def _validate_fingerprint(kit: VerifiedKit, fingerprint: str) -> None:
    """A kit lists all revocations so far, so an earlier fingerprint stays valid."""
    match = _FINGERPRINT_PATTERN.fullmatch(fingerprint.strip().lower())
    actual = _compute_verified_fingerprint(kit)
    if not match or not match_fingerprint(match["digest"], actual):
        raise InputError(
            f"{kit.directory} has roster fingerprint {actual}"
            f"{_format_revocation_suffix(kit.manifest)}; expected {fingerprint!r}"
        )
    # Revoking a user changes only the replicas' kits.
    user_id = match["user"] if kit.manifest.kind == "replica" else None
    for ids, required_id in (
        (kit.manifest.replica_revocation_ids, match["replica"]),
        (kit.manifest.user_revocation_ids, user_id),
    ):
        if required_id and required_id not in ids:
            raise InputError(
                f"{kit.directory} (revision {kit.manifest.revision}) lacks a revocation that the "
                f"fingerprint requires, {required_id}; ask the operator for the latest kit and "
                "its fingerprint"
            )


def _compute_verified_fingerprint(kit: VerifiedKit) -> str:
    ca = x509.load_pem_x509_certificate(kit.contents[kit_files.CA_FILE])
    return _compute_fingerprint(kit.manifest.roster_digest, kit.manifest.roster_key, ca)


def _compute_fingerprint(roster_digest: bytes, roster_key: bytes, ca: x509.Certificate) -> str:
    return format_fingerprint(roster_digest + roster_key + ca.tbs_certificate_bytes)


def install_kit(source: Path, destination: Path, fingerprint: str | None = None) -> KitManifest:
    """Copy the kit in `source` to `destination` after checking it against the installed one.

    A site accepts a new roster only with its `fingerprint`. Otherwise the operator could add keys
    of its own in any later version. After an interruption, install the same kit again.
    """
    kit = verify_kit(source)
    if not destination.exists():  # A refused kit must leave no directory behind.
        _collect_contents(kit, destination, fingerprint)
    destination.mkdir(kit_files.DIRECTORY_MODE, parents=True, exist_ok=True)
    with lock_directory(destination):
        for name, content in _collect_contents(kit, destination, fingerprint).items():
            write_file_atomically(destination / name, content)
    return kit.manifest


def _collect_contents(
    kit: VerifiedKit, destination: Path, fingerprint: str | None
) -> dict[str, bytes]:
    """Return the files to write in order, or raise InputError if `destination` refuses `kit`."""
    source, kind = kit.directory, kit.manifest.kind
    installed = None
    if (destination / kit_files.MANIFEST_FILE).exists():
        installed = load_installed_manifest(kit, destination, fingerprint is not None)
        _validate_update(kit, destination, installed)
    elif kind != "site" and _has_other_key(kit, destination):
        raise InputError(f"{destination} holds a private key; {source} is a {kind} kit")
    key_file = {}
    if kind == "site" and kit.roster:
        key_file = _collect_site_key(kit, kit.roster, destination)
        is_accepted = installed and kit.roster == load_installed_roster(kit, destination, installed)
        if fingerprint is None and not is_accepted:
            raise InputError(
                f"{source} has a roster that this site has not accepted; review it with `blindtune "
                "kit show`, compare its fingerprint with the other sites, and pass --fingerprint"
            )
    if fingerprint is not None:
        _validate_fingerprint(kit, fingerprint)
    return key_file | kit.contents


def _has_other_key(kit: VerifiedKit, destination: Path) -> bool:
    """An interrupted first installation leaves a replica's key without its manifest."""
    path = destination / kit_files.KEY_FILE
    return path.exists() and kit_files.read_kit_file(path) != kit.contents.get(path.name)


def _validate_update(kit: VerifiedKit, destination: Path, installed: KitManifest) -> None:
    source, manifest = kit.directory, kit.manifest
    if (manifest.kind, manifest.name) != (installed.kind, installed.name):
        raise InputError(
            f"{source} is for {manifest.kind} {manifest.name!r}, "
            f"but {destination} is for {installed.kind} {installed.name!r}"
        )
    has_same_ca = _has_pinned_ca(kit, destination, installed)
    if manifest.roster_key != installed.roster_key or not has_same_ca:
        raise InputError(f"{source} has another CA or roster key than {destination} has pinned")
    advice = (
        f"if this is the operator's latest kit, send the operator {kit_files.ROSTER_FILE} and "
        f"{kit_files.REVOCATION_LIST_FILE} of an installed kit, to copy next to {AUTHORITY_FILE}"
    )
    if kit.roster:
        installed_roster = load_installed_roster(kit, destination, installed)
        try:
            validate_successor(installed_roster, kit.roster)
        except InputError as error:
            raise InputError(f"{error}; {advice}") from error
    if manifest.revision < installed.revision:
        raise InputError(
            f"{source} is revision {manifest.revision}, "
            f"older than revision {installed.revision} in {destination}; {advice}"
        )
    validate_revocations(kit, destination, installed)
    if kit.manifest.kind != "user":
        _validate_expiry(kit, destination)


def _validate_expiry(kit: VerifiedKit, destination: Path) -> None:
    """Raise InputError if `kit` is postdated, or undoes a renewal that another can repeat."""
    ca, received = (
        x509.load_pem_x509_certificate(kit.contents[name])
        for name in (kit_files.CA_FILE, kit_files.CERTIFICATE_FILE)
    )
    path = destination / kit_files.CERTIFICATE_FILE
    try:
        installed = load_certificate(path)
        installed.verify_directly_issued_by(ca)
    except (InputError, InvalidSignature, UnsupportedAlgorithm, TypeError, ValueError):
        return
    if installed.not_valid_before_utc <= datetime.now(UTC) < received.not_valid_before_utc:
        raise InputError(
            f"the certificate in {kit.directory} is not valid before "
            f"{received.not_valid_before_utc:%F %T} UTC; correct this machine's clock, or ask the "
            "operator to correct theirs and to run `consortium renew`"
        )
    is_earlier = received.not_valid_after_utc < installed.not_valid_after_utc - CLOCK_SKEW_ALLOWANCE
    renewed_expiry = datetime.now(UTC) + CERTIFICATE_VALIDITY + CLOCK_SKEW_ALLOWANCE
    if is_earlier and installed.not_valid_after_utc <= renewed_expiry:
        raise InputError(
            f"the certificate in {kit.directory} expires on {received.not_valid_after_utc:%F}, "
            f"before {path}; ask the operator to run `consortium renew`"
        )


def _has_pinned_ca(kit: VerifiedKit, destination: Path, installed: KitManifest) -> bool:
    """The installed manifest's digest identifies the CA even if its file is damaged."""
    name = kit_files.CA_FILE
    if installed.file_digests.get(name) == kit.manifest.file_digests[name]:
        return True
    ca = x509.load_pem_x509_certificate(kit.contents[name])
    return ca.tbs_certificate_bytes == load_certificate(destination / name).tbs_certificate_bytes


def _collect_site_key(kit: VerifiedKit, roster: Roster, destination: Path) -> dict[str, bytes]:
    """Check that the kit is that of the site's key. Return the key's file if it must be copied."""
    source, name = kit.directory, kit.manifest.name
    has_key = (destination / kit_files.KEY_FILE).exists()
    if not has_key and not (source / kit_files.KEY_FILE).exists():
        raise InputError(
            f"{destination} has no {kit_files.KEY_FILE}; install into the directory "
            "that `blindtune kit request` created"
        )
    key = kit_files.load_identity_key(destination if has_key else source)
    site = roster.sites[find_site_index(roster, key)]
    certificate = x509.load_pem_x509_certificate(kit.contents[kit_files.CERTIFICATE_FILE])
    if site.name != name or certificate.public_key() != key.public_key():
        raise InputError(f"{source} is the kit of {name!r}, but this key belongs to {site.name!r}")
    return {} if has_key else {kit_files.KEY_FILE: kit_files.encode_private_key(key)}
