"""Continues an outdated `authority.json` from the roster and the revision that it has signed since.

Entries and groups depend on the order of the roster's changes, so repeating lost changes can fork
the roster. Its signed file needs no trust in the member that returns it.
"""

import contextlib
from pathlib import Path

from blindtune.deployment import kit_files
from blindtune.deployment.authority import AUTHORITY_FILE, Authority
from blindtune.deployment.certificates import get_revision, load_revocation_list
from blindtune.deployment.kit_export import locate_kits
from blindtune.protocol.roster import Roster
from blindtune.protocol.roster_changes import validate_successor
from blindtune.schema.errors import InputError


def recover_authority(directory: Path, authority: Authority) -> bool:
    """Adopt what the site kits, and a member's files in `directory`, have in addition.

    Return whether `authority` has changed.
    """
    previous = authority.roster, authority.revision
    site_kit = locate_kits(directory, authority).site_kit_directories[0]
    roster_key = authority.get_signing_key().public_key().public_bytes_raw()
    with contextlib.suppress(InputError):  # A missing or damaged kit is derived again.
        _adopt_revision(site_kit, authority)
        if _is_successor(authority.roster, roster := kit_files.load_roster(site_kit, roster_key)):
            authority.roster = roster
    if (directory / kit_files.REVOCATION_LIST_FILE).exists():
        _adopt_revision(directory, authority)
    if (directory / kit_files.ROSTER_FILE).exists():
        roster = kit_files.load_roster(directory, roster_key)
        if not _is_successor(roster, authority.roster):
            authority.roster = roster
    if previous == (authority.roster, authority.revision):
        return False
    # A lost change may have been a renewal, and a fork has other keys at the same indices.
    authority.renew_certificates()
    return True


def require_kept_revocations(stored: Roster, adopted: Roster, current: Roster) -> None:
    """Raise InputError if `adopted` has replaced a fork, and `current` lacks its revocations."""
    if _is_successor(stored, adopted):
        return
    is_revoked = {site.identity_key: site.revoked for site in stored.sites}
    if names := [
        site.name
        for site in current.sites
        if not site.revoked and is_revoked.get(site.identity_key)
    ]:
        raise InputError(
            f"the {kit_files.ROSTER_FILE} next to {AUTHORITY_FILE} reinstates the sites {names}; "
            "run one `consortium revoke-site` with all of them"
        )


def _adopt_revision(directory: Path, authority: Authority) -> None:
    ca = authority.ca.decode_authority().certificate
    revision = get_revision(load_revocation_list(directory / kit_files.REVOCATION_LIST_FILE, ca))
    if revision > authority.revision:
        authority.revision = revision
        # Lost kits can have tokens and certificates that `authority` does not know.
        authority.record_replica_revocation()
        authority.record_user_revocation()


def _is_successor(previous: Roster, current: Roster) -> bool:
    try:
        validate_successor(previous, current)
    except InputError:
        return False
    return True
