"""Creates a consortium: its certificate authorities, its signed roster and its kits."""

from collections.abc import Sequence
from pathlib import Path
from typing import Unpack

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from blindtune.deployment import kit_files
from blindtune.deployment.addresses import ReplicaAddress, validate_replicas
from blindtune.deployment.authority import (
    AUTHORITY_FILE,
    Authority,
    create_ca_credential,
    lock_directory,
    save_authority,
)
from blindtune.deployment.kit_export import KITS_DIRECTORY, Consortium, export_kits, locate_kits
from blindtune.deployment.names import normalize_name
from blindtune.deployment.site_list import RosterOptions
from blindtune.deployment.users import User
from blindtune.protocol.roster import build_roster
from blindtune.schema.errors import InputError

DEFAULT_USERS = (User("operator", "operator"), User("researcher", "researcher"))


def provision_consortium(
    output_directory: Path,
    site_names: Sequence[str],
    replicas: Sequence[ReplicaAddress],
    *,
    users: Sequence[User] = DEFAULT_USERS,
    consortium: str = "consortium",
    identity_keys: Sequence[bytes] | None = None,
    **roster_options: Unpack[RosterOptions],
) -> Consortium:
    """Write a new consortium to `output_directory`, which must not hold one already.

    `identity_keys` are the public keys from the sites' requests. Without them, the sites' private
    keys are generated into their kits, and whoever can read those kits can act as every site.
    """
    validate_replicas(replicas)
    private_keys = []
    if identity_keys is None:
        private_keys = [Ed25519PrivateKey.generate() for _ in site_names]
        identity_keys = [key.public_key().public_bytes_raw() for key in private_keys]
    authority = Authority(
        roster=build_roster(
            normalize_name(consortium, "consortium name"),
            [normalize_name(name, "site name") for name in site_names],
            identity_keys,
            **roster_options,
        ),
        roster_signing_key=Ed25519PrivateKey.generate().private_bytes_raw(),
        ca=create_ca_credential("CA"),
        peer_ca=create_ca_credential("peer CA"),
    )
    for user in users:
        authority.add_user(user)
    for address in replicas:
        authority.issue_replica_credentials(address)
    authority.issue_missing_site_certificates()

    output_directory.mkdir(kit_files.DIRECTORY_MODE, parents=True, exist_ok=True)
    with lock_directory(output_directory):
        for path in (output_directory / AUTHORITY_FILE, output_directory / KITS_DIRECTORY):
            if path.exists():
                raise InputError(f"{path} already exists, and keys are never overwritten")
        # These keys come first, because `rewrite_kits` cannot derive them after an interruption.
        directories = locate_kits(output_directory, authority).site_kit_directories
        for directory, key in zip(directories, private_keys, strict=False):
            directory.mkdir(kit_files.DIRECTORY_MODE, parents=True)
            kit_files.create_file(directory / kit_files.KEY_FILE, kit_files.encode_private_key(key))
        save_authority(output_directory, authority)
        return export_kits(output_directory, authority)
