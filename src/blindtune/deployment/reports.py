"""Text descriptions of rosters and kits, for review by operators and sites."""

from collections.abc import Iterable, Iterator
from itertools import zip_longest
from pathlib import Path

from cryptography import x509

from blindtune.deployment import kit_files
from blindtune.deployment.addresses import ReplicaAddress
from blindtune.deployment.authority import load_authority
from blindtune.deployment.certificates import load_certificate
from blindtune.deployment.kit_install import compute_roster_fingerprint
from blindtune.deployment.kit_signature import SIGNED_FORMAT_VERSION, verify_kit
from blindtune.deployment.names import format_fingerprint
from blindtune.protocol.roster import Roster
from blindtune.protocol.roster_datasets import Dataset
from blindtune.protocol.roster_groups import (
    DEFAULT_GROUP_SIZE,
    NO_GROUP_NOTICE,
    SUFFICIENT_MEMBER_COUNT,
)
from blindtune.protocol.roster_history import (
    compute_effective_group_size,
    find_unsafe_groups,
    name_groups,
)


def map_group_ids(dataset: Dataset) -> dict[int, int]:
    """Map each grouped site to its group's lowest site index.

    Unlike `group_labels`, that identifies a group in every dataset and roster version.
    """
    return {index: group[0] for group in dataset.list_groups() for index in group}


def describe_roster(roster: Roster) -> Iterator[str]:
    yield f"Consortium: {_escape_name(roster.consortium)}"
    yield f"Roster version: {roster.version}"
    yield f"Active sites (n): {roster.active_count}"
    yield f"Minimum cohort size (K): {roster.minimum_cohort_size}"
    yield f"Tolerated colluders (c): {roster.colluder_count}"
    if risk := roster.describe_cohort_risk():
        yield (
            f"Warning: {risk}. Each site has to set "
            f"consented_cohort_size = {roster.minimum_cohort_size} in its policy."
        )
    if not roster.named_datasets:
        yield from _describe_groups(roster, roster.datasets[0])
    for dataset in roster.named_datasets:
        yield f"Dataset {_escape_name(dataset.name)}: {dataset.active_count} active sites"
        yield from (f"  {line}" for line in _describe_groups(roster, dataset))


def _describe_groups(roster: Roster, dataset: Dataset) -> Iterator[str]:
    history = name_groups(roster.sites, roster.list_all_groups())
    groups = name_groups(roster.sites, dataset.list_groups())
    if all(len(group) == 1 for group in history):
        yield "Groups: none, so regression over many totals can estimate a site's mean score"
    else:
        yield f"Groups: {len(dataset.list_groups())}"
    for group in sorted(groups & find_unsafe_groups(roster), key=sorted):
        yield (
            "Warning: totals can reveal a single site's score, because this group overlaps one of "
            f"another version or dataset: {_join_names(group)}"
        )
    if (size := compute_effective_group_size(roster)) < DEFAULT_GROUP_SIZE:
        yield (
            f"Warning: the effective group size is {size}. "
            f"Each site has to set consented_group_size = {size} in its policy."
        )
    if names := set[str]().union(*groups).intersection(roster.non_splitting_sites):
        yield f"Take part only while their whole group responds: {_join_names(names)}"
    if not dataset.has_groups:
        yield "No group is left, so all sites take part and every release spends exposure budget."
        yield f"Warning: {NO_GROUP_NOTICE}"
    elif standby := {roster.sites[index].name for index in dataset.standby_sites}:
        new_names, required_count = standby.difference(*history), DEFAULT_GROUP_SIZE
        if new_names != standby:
            new_names.intersection_update(roster.non_splitting_sites)
            required_count = SUFFICIENT_MEMBER_COUNT
        yield (
            f"On standby: {len(standby)}, because their group would reveal too much about a site. "
            f"It needs {required_count} new sites, and has {len(new_names)}."
        )


def _join_names(names: Iterable[str]) -> str:
    return ", ".join(map(_escape_name, sorted(names)))


def describe_sites(roster: Roster) -> Iterator[str]:
    yield f"{'index':>5}  {'status':<7}  {'group':>5}  {'key fingerprint':<49}  name"
    yield from (line for _, line in _describe_entries(roster))


def describe_roster_changes(previous: Roster, current: Roster) -> Iterator[str]:
    yield f"Changes since roster version {previous.version}:"
    for field_name in ("minimum_cohort_size", "colluder_count"):
        before, after = getattr(previous, field_name), getattr(current, field_name)
        if before != after:
            yield f"  {field_name}: {before} -> {after}"
    if current.first_trial_version > previous.first_trial_version:
        yield (
            "  Sites train the unfinished trials again from epoch 0, under new trial numbers, "
            "because K sites could lack every record of an earlier release."
        )
    for entry, earlier in zip_longest(_describe_entries(current), _describe_entries(previous)):
        if entry is not None and entry != earlier:
            yield f"{entry[1]} ({f'was {earlier[0]}' if earlier else 'new'})"


def describe_kit(directory: Path, installed_directory: Path | None = None) -> Iterator[str]:
    """With `installed_directory`, list only the sites that differ from the roster there."""
    manifest = kit_files.load_manifest(directory)
    if manifest.format_version >= SIGNED_FORMAT_VERSION:
        manifest = verify_kit(directory).manifest
    else:
        yield "Warning: this kit has no signature, so `kit install` refuses it."
    yield f"Kit: {manifest.kind} {_escape_name(manifest.name)}, revision {manifest.revision}"
    yield from map(_describe_replica, manifest.replicas)
    if manifest.kind == "user":
        return
    certificate = load_certificate(directory / kit_files.CERTIFICATE_FILE)
    yield f"Certificate expires: {certificate.not_valid_after_utc:%Y-%m-%d}"
    roster = kit_files.load_roster(directory, manifest.roster_key)
    yield from describe_roster(roster)
    yield f"Roster fingerprint: {compute_roster_fingerprint(directory)}"
    if installed_directory is None:
        yield from describe_sites(roster)
    else:
        pinned_key = kit_files.load_manifest(installed_directory).roster_key
        yield from describe_roster_changes(
            kit_files.load_roster(installed_directory, pinned_key),
            kit_files.load_roster(directory, pinned_key),
        )


def describe_consortium(directory: Path) -> Iterator[str]:
    authority = load_authority(directory)
    yield f"Revision: {authority.revision}"
    yield from map(_describe_replica, authority.get_addresses())
    for user in authority.users.values():
        yield f"User: {user.name} ({user.role})"
    certificates = [
        *authority.site_certificates,
        *(record.server.certificate for record in authority.replicas.values()),
    ]
    expiry = min(
        certificate.not_valid_after_utc
        for certificate in x509.load_pem_x509_certificates("".join(certificates).encode())
    )
    yield f"Renew certificates before: {expiry:%Y-%m-%d}"
    yield from describe_roster(authority.roster)
    yield from describe_sites(authority.roster)


def _describe_replica(address: ReplicaAddress) -> str:
    return f"Replica {address.name}: {address.site_url} {address.api_url}"


def _describe_entries(roster: Roster) -> Iterator[tuple[str, str]]:
    """Yield the status and the table row of each roster entry."""
    memberships: list[dict[str, int | str]] = [{} for _ in roster.sites]
    for dataset in roster.datasets:
        for index, group_id in map_group_ids(dataset).items():
            memberships[index][dataset.name] = group_id
        for index in dataset.standby_sites:
            memberships[index][dataset.name] = "-"
    for index, (site, groups) in enumerate(zip(roster.sites, memberships, strict=True)):
        is_grouped = any(group != "-" for group in groups.values())
        status = "revoked" if site.revoked else "active" if is_grouped else "standby"
        labels = [str(group) for group in groups.values()] or ["-"]
        label = labels[0] if len(set(labels)) == 1 else ",".join(labels)
        details = f" [region {site.region}]" if site.region else ""
        if roster.named_datasets and groups:
            details += f" [datasets {','.join(groups)}]"
        fingerprint, name = format_fingerprint(site.identity_key), _escape_name(site.name + details)
        yield status, f"{index:>5}  {status:<7}  {label:>5}  {fingerprint}  {name}"


def _escape_name(name: str) -> str:
    """Names come from the operator, and terminal control codes in one could hide roster entries."""
    return name if name.isprintable() else repr(name)
