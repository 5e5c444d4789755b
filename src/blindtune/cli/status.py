"""`blindtune status`, `dashboard` and `export-log`: views of the whole consortium."""

from pathlib import Path
from typing import Annotated

import typer

from blindtune.cli.connection import JsonOption, KitOption, StaleOption, open_client, print_json


def show_status(
    kit: KitOption,
    show_sites: Annotated[
        bool, typer.Option("--sites", help="List each site's participation and budget.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Show replicas, load and offered trainers. Exits with 1 if the consortium is degraded."""
    from blindtune.cli.status_tables import build_offer_list, build_site_list, build_status_view
    from blindtune.cli.tables import create_console

    with open_client(kit) as client:
        replicas = client.check_replicas()
        statuses = [replica.status for replica in replicas if replica.status is not None]
        leader = next((status for status in statuses if status.is_leader), None)
        sites = client.list_sites() if show_sites and leader is not None else None
        offers = client.list_offers() if leader is not None else None
    if as_json:
        print_json({"replicas": replicas, "sites": sites, "offers": offers})
    else:
        console = create_console()
        console.print(build_status_view(replicas))
        if offers:
            console.print("", build_offer_list(offers))
        if sites is not None:
            console.print("", build_site_list(sites))
    has_two_leaders = sum(status.is_leader for status in statuses) > 1
    has_quorum = (
        leader is not None
        and leader.connected_site_count >= leader.minimum_cohort_size
        and not leader.list_stalled_datasets()
    )
    ready_count = sum(bool(status.leader_name) and not status.problem for status in statuses)
    if ready_count < len(replicas) or not has_quorum or has_two_leaders:
        raise typer.Exit(1)


def print_dashboard_links(kit: KitOption) -> None:
    """Print each replica's dashboard link. The links contain your token."""
    from blindtune.deployment.kits import load_user_kit

    user_kit = load_user_kit(kit)
    for replica in user_kit.replicas:
        print(f"{replica.api_url}/#token={user_kit.token}")


def export_log(
    output: Annotated[Path, typer.Argument(help="The SQLite file to create.")],
    kit: KitOption,
    allow_stale: StaleOption = False,
    site: Annotated[
        str | None,
        typer.Option(help="The site that audits. Omits the other sites' profiles and charges."),
    ] = None,
) -> None:
    """Download the coordinator's hash-chained log for `blindtune audit`."""
    with open_client(kit, allow_stale) as client:
        entry_count = client.download_log(output, site)
    print(f"Wrote {entry_count:,} log entries to {output}")
