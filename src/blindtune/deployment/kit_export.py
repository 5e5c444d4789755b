"""Derives the kit directories from the operator's state."""

from dataclasses import dataclass
from pathlib import Path

import msgspec

from blindtune.deployment import kit_files
from blindtune.deployment.authority import Authority
from blindtune.deployment.kit_files import KitKind, KitManifest
from blindtune.deployment.kit_signature import sign_manifest
from blindtune.deployment.names import derive_directory_name
from blindtune.deployment.users import UserTable, hash_token
from blindtune.protocol.roster import Roster
from blindtune.protocol.roster_file import sign_roster
from blindtune.schema.files import format_json, write_file_atomically

KITS_DIRECTORY = "kits"


@dataclass(frozen=True)
class Consortium:
    """The roster and the kit directories: by site index, by replica name and by user name."""

    directory: Path
    roster: Roster
    site_kit_directories: tuple[Path, ...]
    replica_kit_directories: dict[str, Path]
    user_kit_directories: dict[str, Path]


def locate_kits(directory: Path, authority: Authority) -> Consortium:
    kits = directory / KITS_DIRECTORY
    site_directory_names: dict[str, None] = {}
    for index, site in enumerate(authority.roster.sites):
        name = derive_directory_name(site.name)
        # A site that rejoins under the name of a revoked entry must not get that entry's kit.
        site_directory_names[f"{name}.{index}" if name in site_directory_names else name] = None
    return Consortium(
        directory,
        authority.roster,
        tuple(kits / f"sites/{name}" for name in site_directory_names),
        {name: kits / "replicas" / name for name in authority.replicas},
        {
            user.name: kits / "users" / derive_directory_name(user.name)
            for user in authority.users.values()
        },
    )


def export_kits(directory: Path, authority: Authority, *, include_sites: bool = True) -> Consortium:
    """Bring every kit up to date. A site's private key, if its kit has one, is not modified."""
    consortium = locate_kits(directory, authority)
    signing_key, ca = authority.get_signing_key(), authority.ca.decode_authority()
    roster_key, revision = signing_key.public_key().public_bytes_raw(), authority.revision
    serial_numbers = [int(number, 16) for number in authority.revoked_serial_numbers]
    common_files = {
        kit_files.CA_FILE: authority.ca.certificate.encode(),
        kit_files.REVOCATION_LIST_FILE: ca.issue_revocation_list(serial_numbers, revision),
    }
    replicas = authority.get_addresses()
    token_revisions = {
        hash_token(token): number for token, number in authority.token_revisions.items()
    }
    site_paths_by_content: dict[bytes, Path] = {}

    def write_kit(directory: Path, kind: KitKind, name: str, files: dict[str, bytes]) -> None:
        manifest = KitManifest(
            kind=kind,
            name=name,
            revision=revision,
            roster_key=roster_key,
            replicas=replicas,
            roster_digest=authority.roster.digest,
            token_revisions=token_revisions if kind == "replica" else {},
            replica_revocation_ids=authority.replica_revocation_ids,
            user_revocation_ids=authority.user_revocation_ids if kind == "replica" else (),
            replica_generations=authority.replica_generations or msgspec.UNSET,
        )
        files = common_files | files
        files[kit_files.MANIFEST_FILE] = format_json(sign_manifest(manifest, files, signing_key))
        directory.mkdir(kit_files.DIRECTORY_MODE, parents=True, exist_ok=True)
        for file_name, content in files.items():
            if kind == "site":
                _replace_site_file(directory / file_name, content, site_paths_by_content)
            else:  # A replica that runs from this directory reads its user table at any time.
                write_file_atomically(directory / file_name, content)

    roster_file = {kit_files.ROSTER_FILE: sign_roster(authority.roster, signing_key)}
    users = {hash_token(token): user for token, user in authority.users.items()}
    for name, record in authority.replicas.items():
        files = {
            kit_files.CERTIFICATE_FILE: record.server.certificate.encode(),
            kit_files.KEY_FILE: record.server.key.encode(),
            kit_files.PEER_CA_FILE: authority.peer_ca.certificate.encode(),
            kit_files.PEER_CERTIFICATE_FILE: record.peer.certificate.encode(),
            kit_files.PEER_KEY_FILE: record.peer.key.encode(),
            kit_files.USERS_FILE: format_json(UserTable(1, users)),
        }
        write_kit(consortium.replica_kit_directories[name], "replica", name, files | roster_file)
    for token, user in authority.users.items():
        files = {kit_files.TOKEN_FILE: f"{token}\n".encode()}
        write_kit(consortium.user_kit_directories[user.name], "user", user.name, files)
    if include_sites:
        for index, site in enumerate(authority.roster.sites):
            files = {kit_files.CERTIFICATE_FILE: authority.site_certificates[index].encode()}
            write_kit(
                consortium.site_kit_directories[index], "site", site.name, files | roster_file
            )
    return consortium


def _replace_site_file(path: Path, content: bytes, paths_by_content: dict[bytes, Path]) -> None:
    """Hard-link identical files: 1,000 copies of a 1,000-site roster would take 130 MB.

    The file is neither written atomically nor synced, because it can be derived again.
    """
    path.unlink(missing_ok=True)
    if content in paths_by_content:
        path.hardlink_to(paths_by_content[content])
    else:
        kit_files.create_file(path, content)
        paths_by_content[content] = path
