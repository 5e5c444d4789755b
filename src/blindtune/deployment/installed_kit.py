"""Reads what an installed kit has pinned, from its other files if one file is damaged."""

from pathlib import Path

from cryptography.x509.oid import NameOID

from blindtune.deployment import kit_files
from blindtune.deployment.certificates import get_revision, load_certificate, load_revocation_list
from blindtune.deployment.kit_files import KitManifest
from blindtune.deployment.kit_signature import VerifiedKit, has_valid_signature
from blindtune.protocol.roster import Roster
from blindtune.schema.errors import InputError


def load_installed_manifest(
    kit: VerifiedKit, directory: Path, has_fingerprint: bool
) -> KitManifest:
    """A damaged manifest pins no roster key, so a fingerprint must authenticate `kit`."""
    try:
        manifest = kit_files.load_manifest(directory)
        if manifest.signature and not has_valid_signature(manifest):
            raise InputError(f"{directory / kit_files.MANIFEST_FILE} does not match its signature")
    except InputError as error:
        if not has_fingerprint:
            raise InputError(f"{error}; to repair it, pass --fingerprint") from error
        return _reconstruct_manifest(kit.manifest, directory)
    return manifest


def _reconstruct_manifest(received: KitManifest, directory: Path) -> KitManifest:
    """The revocation list has the revision, and a certificate names its key's owner."""
    ca = load_certificate(directory / kit_files.CA_FILE)
    entries = load_revocation_list(directory / kit_files.REVOCATION_LIST_FILE, ca)
    name = received.name
    # A site's kit is compared with the installed key instead.
    if received.kind != "site" and (directory / kit_files.KEY_FILE).exists():
        subject = load_certificate(directory / kit_files.CERTIFICATE_FILE).subject
        name = str(subject.get_attributes_for_oid(NameOID.COMMON_NAME)[0].value)
    return KitManifest(
        kind=received.kind,
        name=name,
        revision=get_revision(entries),
        roster_key=received.roster_key,
        replicas=(),
    )


def load_installed_roster(kit: VerifiedKit, directory: Path, installed: KitManifest) -> Roster:
    """The roster of `kit` substitutes for a damaged file if `installed` has its digest."""
    try:
        return kit_files.load_roster(directory, installed.roster_key)
    except InputError as error:
        if kit.roster and kit.roster.digest == installed.roster_digest:
            return kit.roster
        raise InputError(
            f"{error}; first install the previous kit again, or copy that file from a member "
            "that has the same roster version"
        ) from error
