"""`blindtune consortium`: the operator's commands."""

from collections.abc import Sequence
from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from blindtune.schema.errors import InputError

if TYPE_CHECKING:
    from blindtune.deployment.kit_export import Consortium
    from blindtune.deployment.site_list import SiteList

app = typer.Typer(no_args_is_help=True, help="Create a consortium and change its members.")

ADDRESS_HELP = "HOST, HOST:FIRST_PORT for five consecutive ports, or HOST: and five ports."

UserName = Annotated[str, typer.Argument(help="The user's name.")]
Directory = Annotated[Path, typer.Argument(help="The operator's private consortium directory.")]
MinimumCohortSize = Annotated[
    int | None, typer.Option(help="K: the fewest sites in any total. Initially ceil(2n/3).")
]
ColluderCount = Annotated[
    int | None, typer.Option(help="c: the most sites that may collude. Initially floor(n/10).")
]
GroupSize = Annotated[
    int | None,
    typer.Option(help="Sites per group. By default 4 to 6, from n and c. Below 4 needs consent."),
]
SiteListOption = Annotated[
    Path | None, typer.Option(help="A list of all members, with their regions and datasets.")
]
AllowIsolation = Annotated[
    bool,
    typer.Option(
        "--allow-isolation",
        help="Put no site on standby, even if totals then reveal a score. Sites must consent.",
    ),
]


class RoleOption(StrEnum):
    RESEARCHER = "researcher"
    VIEWER = "viewer"
    OPERATOR = "operator"


@app.command("init")
def create_consortium(
    site_list: Annotated[Path, typer.Argument(help="The list of sites, as CSV or TOML.")],
    directory: Directory,
    replica: Annotated[list[str], typer.Option(help=f"Give 1, 3 or 5 times. {ADDRESS_HELP}")],
    requests: Annotated[
        Path | None, typer.Option(help="The directory with the sites' *.request.json files.")
    ] = None,
    generate_keys: Annotated[
        bool,
        typer.Option("--generate-keys", help="For evaluation only: generate the sites' keys here."),
    ] = False,
    name: Annotated[str, typer.Option(help="The consortium's name.")] = "consortium",
    researcher: Annotated[
        list[str] | None, typer.Option(help="A researcher's name. Repeatable.")
    ] = None,
    minimum_cohort_size: MinimumCohortSize = None,
    colluder_count: ColluderCount = None,
    group_size: GroupSize = None,
) -> None:
    """Create the certificate authority, the signed roster and all kits."""
    from blindtune.deployment.addresses import parse_replica_address
    from blindtune.deployment.join_requests import match_join_requests
    from blindtune.deployment.provisioning import provision_consortium
    from blindtune.deployment.site_list import RosterOptions
    from blindtune.deployment.users import User

    if (requests is not None) == generate_keys:
        raise InputError("give exactly one of --requests DIRECTORY and --generate-keys")
    listing = load_site_list_with_note(site_list)
    if listing.get_groups() is not None and group_size is not None:
        raise InputError(f"--group-size is {group_size}, but {site_list} assigns the groups")
    sizes = RosterOptions(
        minimum_cohort_size=minimum_cohort_size,
        colluder_count=colluder_count,
        group_size=group_size,
    )
    consortium = provision_consortium(
        directory,
        [site.name for site in listing.sites],
        [
            parse_replica_address(f"replica-{number}", text)
            for number, text in enumerate(replica, start=1)
        ],
        users=[User("operator", "operator"), *map(User, researcher or ["researcher"])],
        consortium=name,
        identity_keys=None if requests is None else match_join_requests(listing.sites, requests),
        **sizes | listing.get_roster_options(),
    )
    _print_roster(consortium)
    if generate_keys:
        print("Warning: the site kits hold private keys. Whoever reads them can act as every site.")
    print(f"Send each kit in {directory / 'kits'} to its owner. Keep the rest of it private.")


@app.command("show")
def show_consortium(directory: Directory) -> None:
    """Print the replicas, the users, the next certificate expiry and the roster."""
    from blindtune.deployment.reports import describe_consortium

    print("\n".join(describe_consortium(directory)))


@app.command("add-site")
def add_sites(
    directory: Directory,
    requests: Annotated[list[Path], typer.Argument(help="The new sites' request files.")],
    minimum_cohort_size: MinimumCohortSize = None,
    colluder_count: ColluderCount = None,
    allow_isolation: AllowIsolation = False,
    site_list: SiteListOption = None,
) -> None:
    """Sign a new roster version with more sites."""
    _change_membership(
        directory, requests, [], minimum_cohort_size, colluder_count, allow_isolation, site_list
    )


@app.command("revoke-site")
def revoke_sites(
    directory: Directory,
    names: Annotated[list[str], typer.Argument(help="The names of the sites.")],
    add: Annotated[
        list[Path] | None,
        typer.Option(help="A request to add in the same version, such as the site's new key."),
    ] = None,
    minimum_cohort_size: MinimumCohortSize = None,
    colluder_count: ColluderCount = None,
    allow_isolation: AllowIsolation = False,
    site_list: SiteListOption = None,
) -> None:
    """Remove sites that leave or whose keys are compromised, in a new roster version."""
    _change_membership(
        directory, add or [], names, minimum_cohort_size, colluder_count, allow_isolation, site_list
    )


@app.command("reissue-roster")
def reissue_roster(
    directory: Directory,
    minimum_cohort_size: MinimumCohortSize = None,
    colluder_count: ColluderCount = None,
    allow_isolation: AllowIsolation = False,
    site_list: SiteListOption = None,
) -> None:
    """Sign a roster with the same members: after a restore, or to change K, c or datasets."""
    _change_membership(
        directory, [], [], minimum_cohort_size, colluder_count, allow_isolation, site_list
    )


@app.command("add-user")
def add_user(
    directory: Directory,
    name: UserName,
    role: Annotated[
        RoleOption, typer.Option(case_sensitive=False, help="What the user's token permits.")
    ] = RoleOption.RESEARCHER,
) -> None:
    """Create a user kit with a new API token."""
    from blindtune.deployment import changes
    from blindtune.deployment.users import User

    kit_directory = changes.add_user(directory, User(name, role.value))
    print(f"Send {kit_directory} to the user. Install the replica kits; no restart is needed.")


@app.command("revoke-user")
def revoke_user(directory: Directory, name: UserName) -> None:
    """Invalidate a user's API token."""
    from blindtune.deployment import changes

    changes.revoke_user(directory, name)
    print("The token stops working on each replica as soon as you install its kit.")


@app.command("renew")
def renew_certificates(directory: Directory) -> None:
    """Issue new certificates to all sites and replicas. The roster does not change."""
    from blindtune.deployment import changes

    changes.renew_certificates(directory)
    print("Install the site and replica kits, and restart one replica at a time.")


@app.command("replace-replica")
def replace_replica(
    directory: Directory,
    name: Annotated[str, typer.Argument(help="The replica's name, such as replica-2.")],
    address: Annotated[str | None, typer.Option(help=f"A new address: {ADDRESS_HELP}")] = None,
) -> None:
    """Revoke a replica's keys and issue new ones, optionally for a new address."""
    from blindtune.deployment import changes
    from blindtune.deployment.addresses import parse_replica_address
    from blindtune.deployment.authority import load_authority

    changes.replace_replica(
        directory, name, None if address is None else parse_replica_address(name, address)
    )
    print("Install the replica kits and restart all replicas together.")
    if len(load_authority(directory).replicas) == 1:
        print(
            f"Warning: {name} has the only copy of the log. Keep its data directory, or use "
            "`blindtune log restore` and `reissue-roster`. An empty one loses all studies."
        )
    print("Sites and users accept the revoked keys until they install their kits.")


@app.command("rewrite-kits")
def rewrite_kits(directory: Directory) -> None:
    """Derive the kits again, after an interrupted command or a deletion."""
    from blindtune.deployment import changes

    changes.rewrite_kits(directory)
    print(f"The kits in {directory / 'kits'} are up to date.")


def _change_membership(
    directory: Path,
    request_paths: Sequence[Path],
    revoked_names: Sequence[str],
    minimum_cohort_size: int | None,
    colluder_count: int | None,
    allow_isolation: bool,
    site_list: Path | None,
) -> None:
    from blindtune.deployment.changes import change_membership
    from blindtune.deployment.join_requests import load_join_requests
    from blindtune.deployment.reports import describe_roster_changes

    previous, consortium = change_membership(
        directory,
        requests=load_join_requests(request_paths),
        revoked_names=revoked_names,
        site_list=None if site_list is None else load_site_list_with_note(site_list),
        minimum_cohort_size=minimum_cohort_size,
        colluder_count=colluder_count,
        allow_isolation=allow_isolation,
    )
    _print_roster(consortium)
    print("\n".join(describe_roster_changes(previous, consortium.roster)))
    print("Install the site and replica kits. Restart all replicas together, and then the sites.")


def _print_roster(consortium: "Consortium") -> None:
    from blindtune.deployment.kit_install import compute_roster_fingerprint
    from blindtune.deployment.reports import describe_roster

    print("\n".join(describe_roster(consortium.roster)))
    print(f"Roster fingerprint: {compute_roster_fingerprint(consortium.site_kit_directories[0])}")


def load_site_list_with_note(path: Path) -> "SiteList":
    """Name the ignored columns on standard error, since a heading can be misspelled."""
    from blindtune.deployment.site_list import load_site_list

    listing = load_site_list(path)
    if listing.ignored_columns:
        typer.echo(f"note: ignored the columns {list(listing.ignored_columns)}", err=True)
    return listing
