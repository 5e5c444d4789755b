"""Terminal views of replicas, sites and what they offer."""

from collections.abc import Sequence

from rich.console import Group, RenderableType
from rich.table import Table
from rich.text import Text

from blindtune.cli.tables import build_table, format_text
from blindtune.deployment.names import join_names
from blindtune.protocol.site_faults import EXCLUSION_REMEDY
from blindtune.schema.api import ReplicaHealth, SiteStatus, TrainerOffer, VersionOffer


def build_status_view(replicas: Sequence[ReplicaHealth]) -> RenderableType:
    rows: list[list[object]] = []
    for replica in replicas:
        row: list[object] = [replica.name, replica.address]
        if (status := replica.status) is None:
            row.append(format_text(f"error: {replica.error}", "red"))
        else:
            role = "follower" if status.leader_name else Text("no leader", "yellow")
            row.append(Text("leader", "green") if status.is_leader else role)
            row += [f"{status.log_index:,}", f"{status.connected_site_count} / {status.site_count}"]
        rows.append(row)
    table = build_table(["Replica", "Address", "Role"], ["Log index", "Connected sites"], rows)
    statuses = [replica.status for replica in replicas if replica.status is not None]
    if not statuses:
        return table
    status = max(statuses, key=lambda status: (status.is_leader, status.log_index))
    lines = [
        f"Consortium {status.consortium}: a release needs {status.minimum_cohort_size} sites",
        f"Studies: {status.unfinished_study_count} unfinished of {status.study_count}",
        f"Evaluations: {status.open_evaluation_count:,} open, "
        f"{status.closed_evaluation_count:,} closed, {status.release_count:,} released "
        f"({status.fallback_release_count:,} with a split group)",
    ]
    if status.slot_utilization is not None:
        lines.append(f"Training slots: {status.slot_utilization:.0%} busy")
    notices = [f"{s.replica_name} is not ready: {s.problem}" for s in statuses if s.problem]
    if not status.is_leader:
        notices.append(
            "No leader. That takes a majority, or all replicas at a first start or after a reboot."
        )
    elif status.connected_site_count < status.minimum_cohort_size:
        notices.append(f"No trial starts until {status.minimum_cohort_size} sites are connected.")
        if any(other.connected_site_count >= status.minimum_cohort_size for other in statuses):
            notices.append(
                "The sites reach a follower. They cannot reach the leader, or they refuse it, "
                "for example over its roster version: `blindtune site status` has the cause."
            )
    else:
        notices += [
            f"No trial of dataset {name!r} starts until {status.minimum_cohort_size} of its sites "
            f"are connected; it has {status.connected_counts_by_dataset[name]}."
            for name in status.list_stalled_datasets()
        ]
    warnings = (format_text(notice, "yellow") for notice in notices + status.roster_warnings)
    return Group(*map(format_text, lines), *warnings, "", table)


def build_site_list(sites: Sequence[SiteStatus]) -> Group:
    def format_state(site: SiteStatus) -> Text:
        if not site.is_active:
            return Text("inactive", "dim")
        if site.fault:
            return Text("excluded", "red")
        return Text("connected", "green") if site.is_connected else Text("disconnected", "red")

    rows = (
        [
            site.name,
            format_state(site),
            ", ".join(
                f"{dataset.name} ({'no group' if dataset.group is None else dataset.group})"
                for dataset in site.datasets
            ),
            ", ".join(("*",) if site.allowed_studies is None else site.allowed_studies),
            f"{site.release_count:,}",
            _format_fraction(site.slot_utilization),
            _format_fraction(site.budget_fraction_spent),
            _format_fraction(site.exposure_fraction_spent),
        ]
        for site in sites
    )
    table = build_table(
        ["Site", "State", "Datasets (group)", "Allowed studies"],
        ["Releases", "Slots busy", "Budget spent", "Exposure spent"],
        rows,
    )
    faults = (f"{site.name} {site.fault}; {EXCLUSION_REMEDY}." for site in sites if site.fault)
    return Group(table, *(format_text(fault, "red") for fault in faults))


def build_offer_list(offers: Sequence[TrainerOffer]) -> Table:
    """One row per version of a trainer."""
    rows = []
    for offer in offers:
        names = [*offer.sites, *offer.missing_sites]
        for item in offer.versions or [VersionOffer("-", offer.sites, [])]:
            sites = {*item.current_sites, *item.previous_sites}
            suffix = f" ({len(item.previous_sites)} as previous)" if item.previous_sites else ""
            rows.append(
                [
                    offer.dataset,
                    offer.trainer,
                    f"{len(sites)} / {len(names)}{suffix}",
                    ", ".join(offer.metrics) or "-",
                    join_names([name for name in names if name not in sites]) or "-",
                    item.version,
                ]
            )
    columns = ["Dataset", "Trainer", "Sites", "Metrics", "Not offered by", "Version"]
    return build_table(columns, [], rows)


def _format_fraction(fraction: float | None) -> str:
    return "-" if fraction is None else f"{fraction:.1%}"
