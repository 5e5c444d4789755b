"""The operator's changes to an existing consortium. Each one saves the state, then the kits."""

from collections.abc import Collection, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from blindtune.deployment.addresses import ReplicaAddress, validate_replicas
from blindtune.deployment.authority import (
    AUTHORITY_FILE,
    Authority,
    create_ca_credential,
    load_authority,
    lock_directory,
    save_authority,
    verify_credentials,
)
from blindtune.deployment.authority_recovery import recover_authority, require_kept_revocations
from blindtune.deployment.certificates import load_revocation_list
from blindtune.deployment.join_requests import JoinRequest, require_listed_key
from blindtune.deployment.kit_export import Consortium, export_kits, locate_kits
from blindtune.deployment.kit_files import REVOCATION_LIST_FILE, ROSTER_FILE, load_manifest
from blindtune.deployment.names import normalize_name
from blindtune.deployment.site_list import SiteList
from blindtune.deployment.users import User
from blindtune.protocol.roster import Roster
from blindtune.protocol.roster_changes import change_roster
from blindtune.protocol.roster_datasets import DEFAULT_DATASET
from blindtune.protocol.roster_history import compute_effective_group_size
from blindtune.schema.errors import InputError


def _load_latest_authority(directory: Path) -> Authority:
    """Refuse a state that is older than the kits beside it, which every change rewrites."""
    authority = load_authority(directory)
    roster_keys: set[bytes] = set()
    for path in locate_kits(directory, authority).replica_kit_directories.values():
        try:
            manifest = load_manifest(path)
        except InputError:  # A missing or damaged kit is derived again.
            continue
        roster_keys.add(manifest.roster_key)
        if (revision := manifest.revision) > authority.revision:
            raise InputError(
                f"{directory / AUTHORITY_FILE} is revision {authority.revision}, older than "
                f"revision {revision} in {path}; restore the latest one. If it is lost, copy "
                f"{ROSTER_FILE} and {REVOCATION_LIST_FILE} from {path} next to it, move "
                f"{path.parent} aside, and repeat every change of users and replicas since"
            )
    roster_key = authority.get_signing_key().public_key().public_bytes_raw()
    if not authority.checksum and roster_keys and roster_key not in roster_keys:
        raise InputError(
            f"{directory / AUTHORITY_FILE}: roster_signing_key matches no replica's kit beside it. "
            "Restore the file's latest backup or, if those kits are damaged, delete them"
        )
    return authority


@contextmanager
def _edit_authority(
    directory: Path, *, include_sites: bool = True, is_modified: bool = True
) -> Iterator[Authority]:
    """Yield the state for modification. If the body raises, nothing is written."""
    with lock_directory(directory):
        authority = _load_latest_authority(directory)
        stored_roster = authority.roster
        is_recovered = recover_authority(directory, authority)
        adopted_roster = authority.roster
        yield authority
        require_kept_revocations(stored_roster, adopted_roster, authority.roster)
        if not authority.checksum:  # After the body, since a renewal replaces damaged ones.
            verify_credentials(authority)
        if is_modified or is_recovered:
            save_authority(directory, authority)
        export_kits(directory, authority, include_sites=include_sites or is_recovered)


def change_membership(
    directory: Path,
    *,
    requests: Sequence[JoinRequest] = (),
    revoked_names: Sequence[str] = (),
    site_list: SiteList | None = None,
    minimum_cohort_size: int | None = None,
    colluder_count: int | None = None,
    allow_isolation: bool = False,
) -> tuple[Roster, Consortium]:
    """Sign one new roster version. Return the previous roster and the updated consortium.

    `site_list` gives the regions, datasets and group labels of all members of the new version.
    """
    with _edit_authority(directory) as authority:
        previous = authority.roster
        member_indices = {
            site.name.casefold(): index
            for index, site in enumerate(previous.sites)
            if not site.revoked
        }
        revoked_indices = set()
        for name in revoked_names:
            index = member_indices.pop(normalize_name(name, "site name").casefold(), None)
            if index is None:
                raise InputError(f"{name!r} is not a member in roster version {previous.version}")
            revoked_indices.add(index)
        # A rejoining site keeps its spelling, since the isolation check identifies sites by name.
        spellings = {site.name.casefold(): site.name for site in previous.sites}
        added_keys: dict[str, bytes] = {}
        for request in requests:
            name = normalize_name(request.name, "site name")
            name = spellings.setdefault(name.casefold(), name)
            if name.casefold() in member_indices or name in added_keys:
                raise InputError(f"{name!r} is already a member; to replace its key, revoke it too")
            _require_unreplaced_key(previous, name, request.identity_key)
            added_keys[name] = request.identity_key
        regions, dataset_members, group_labels = None, None, None
        if site_list is not None:
            names = [*(spellings[name] for name in member_indices), *added_keys]
            site_list = site_list.select_sites(names)
            for name, site in zip(names, site_list.sites, strict=True):
                if name in added_keys:
                    require_listed_key(site, added_keys[name], "the request")
            regions = dict(zip(names, site_list.get_regions() or (), strict=False))
            group_labels = dict(zip(names, site_list.get_groups() or (), strict=False))
            dataset_members = {
                dataset: [names[index] for index in indices]
                for dataset, indices in site_list.get_dataset_members().items()
            }
            _require_listed_datasets(previous, dataset_members)
        authority.roster = change_roster(
            previous,
            added_keys=added_keys,
            revoked_indices=revoked_indices,
            regions=regions,
            dataset_members=dataset_members,
            group_labels=group_labels,
            minimum_cohort_size=minimum_cohort_size,
            colluder_count=colluder_count,
            allow_isolation=allow_isolation,
        )
        if minimum_cohort_size is None:
            _require_accepted_cohort_size(previous, authority.roster)
        if not allow_isolation:
            _require_accepted_group_size(previous, authority.roster)
        authority.issue_missing_site_certificates()
    return previous, locate_kits(directory, authority)


def _require_listed_datasets(roster: Roster, listed_names: Collection[str]) -> None:
    """Refuse a `datasets` column that omits a named dataset, which would keep all its members."""
    for dataset in roster.datasets:
        if listed_names and dataset.name not in (DEFAULT_DATASET, *listed_names):
            raise InputError(
                f"no member has dataset {dataset.name!r} in the site list, but a dataset stays in "
                "the roster, and needs K active sites. To stop using it, list it for all members, "
                "and have the sites remove it from their policies"
            )


def _require_unreplaced_key(roster: Roster, name: str, key: bytes) -> None:
    """Only a site that has left can reuse a key, and only its last one."""
    entries = [site for site in roster.sites if site.name == name]
    if any(site.identity_key == key for site in entries) and not (
        entries[-1].revoked and entries[-1].identity_key == key
    ):
        raise InputError(
            f"the request of {name!r} has a key that is being revoked or has been replaced; the "
            "site must run `blindtune kit request` with a new directory, and send that request"
        )


def _require_accepted_cohort_size(previous: Roster, changed: Roster) -> None:
    """Raise InputError if a site that accepts the K of `previous` can refuse that of `changed`."""
    size = changed.minimum_cohort_size
    has_consent = previous.describe_cohort_risk() and size >= previous.minimum_cohort_size
    if (risk := changed.describe_cohort_risk()) and not has_consent:
        raise InputError(
            f"sites would refuse this roster: {risk}. Raise --minimum-cohort-size, or pass {size} "
            f"and have each site set consented_cohort_size = {size} in its policy"
        )


def _require_accepted_group_size(previous: Roster, changed: Roster) -> None:
    if (size := compute_effective_group_size(changed)) < compute_effective_group_size(previous):
        raise InputError(
            f"sites would refuse this roster unless each sets consented_group_size = {size} in "
            "its policy; to sign it anyway, pass --allow-isolation"
        )


def add_user(directory: Path, user: User) -> Path:
    """Return the new user's kit directory."""
    with _edit_authority(directory, include_sites=False) as authority:
        name = authority.add_user(user).name
    return locate_kits(directory, authority).user_kit_directories[name]


def revoke_user(directory: Path, name: str) -> None:
    name = normalize_name(name, "user name")
    with _edit_authority(directory, include_sites=False) as authority:
        names = sorted(user.name for user in authority.users.values())
        if name not in names:
            raise InputError(f"user {name!r} does not exist; the users are {names}")
        authority.users = {
            token: user for token, user in authority.users.items() if user.name != name
        }
        authority.record_user_revocation()


def renew_certificates(directory: Path) -> None:
    """Issue new site and replica certificates. The previous ones stay valid until they expire."""
    with _edit_authority(directory) as authority:
        authority.renew_certificates()


def replace_replica(directory: Path, name: str, address: ReplicaAddress | None = None) -> None:
    """Invalidate every credential of replica `name`, and issue new ones, optionally at `address`.

    Its server certificates go on the revocation list. gRPC clients check no such list, so the peer
    CA is replaced instead, and all replicas must restart together.
    """
    with _edit_authority(directory) as authority:
        if name not in authority.replicas:
            raise InputError(f"replica is {name!r}; expected one of {sorted(authority.replicas)}")
        addresses = [
            address if address is not None and current.name == name else current
            for current in authority.get_addresses()
        ]
        validate_replicas(addresses)
        # A member can return the revocations that an outdated `authority.json` lacks.
        if (path := directory / REVOCATION_LIST_FILE).exists():
            entries = load_revocation_list(path, authority.ca.decode_authority().certificate)
            authority.revoke_serial_numbers(entry.serial_number for entry in entries)
        authority.revoke_replica_certificates(name)
        authority.record_replica_revocation()
        authority.peer_ca = create_ca_credential("peer CA")
        for current in addresses:
            authority.issue_replica_credentials(current)


def rewrite_kits(directory: Path) -> None:
    """Derive the kits again, after a command was interrupted or the kits were deleted."""
    with _edit_authority(directory, is_modified=False):
        pass
