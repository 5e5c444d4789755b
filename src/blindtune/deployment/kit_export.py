"""Derives the kit directories from the operator's state."""

import functools
from dataclasses import dataclass
from pathlib import Path

from blindtune.deployment import kit_files
from blindtune.deployment.authority import Authority
from blindtune.deployment.kit_files import KitKind, KitManifest
from blindtune.deployment.names import derive_directory_name
from blindtune.deployment.site_kit_files import SiteKitFileWriter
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
    writer = _KitWriter(authority)
    roster_file = {kit_files.ROSTER_FILE: sign_roster(authority.roster, writer.signing_key)}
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
        writer.write_kit(
            consortium.replica_kit_directories[name], "replica", name, files | roster_file
        )
    for token, user in authority.users.items():
        files = {kit_files.TOKEN_FILE: f"{token}\n".encode()}
        writer.write_kit(consortium.user_kit_directories[user.name], "user", user.name, files)
    if include_sites:
        for index, site in enumerate(authority.roster.sites):
            files = {kit_files.CERTIFICATE_FILE: authority.site_certificates[index].encode()}
            writer.write_kit(
                consortium.site_kit_directories[index], "site", site.name, files | roster_file
            )
    return consortium


class _KitWriter:
    """Adds the files that every kit has."""

    def __init__(self, authority: Authority) -> None:
        self.signing_key = authority.get_signing_key()
        self._create_manifest = functools.partial(
            KitManifest,
            revision=authority.revision,
            roster_key=self.signing_key.public_key().public_bytes_raw(),
            replicas=authority.get_addresses(),
        )
        serial_numbers = [int(number, 16) for number in authority.revoked_serial_numbers]
        revocation_list = authority.ca.decode_authority().issue_revocation_list(
            serial_numbers, authority.revision
        )
        self._common_files = {
            kit_files.CA_FILE: authority.ca.certificate.encode(),
            kit_files.REVOCATION_LIST_FILE: revocation_list,
        }
        self._site_file_writer = SiteKitFileWriter()

    def write_kit(self, directory: Path, kind: KitKind, name: str, files: dict[str, bytes]) -> None:
        manifest = format_json(self._create_manifest(kind=kind, name=name))
        files = self._common_files | files | {kit_files.MANIFEST_FILE: manifest}
        if kind == "site":
            self._site_file_writer.write_files(directory, files)
            return
        directory.mkdir(kit_files.DIRECTORY_MODE, parents=True, exist_ok=True)
        for file_name, content in files.items():
            # A replica that runs from this directory reads its user table at any time.
            write_file_atomically(directory / file_name, content)
