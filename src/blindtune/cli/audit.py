"""`blindtune audit`: a site verifies an exported log against its own ledger, offline."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from blindtune.cli.connection import print_json
from blindtune.cli.site import DataOption

if TYPE_CHECKING:
    from blindtune.audit.report import AuditReport, Finding


def run_audit(
    log_path: Annotated[
        Path,
        typer.Argument(metavar="LOG", help="An exported log, or a replica's data directory."),
    ],
    data_directory: DataOption,
    policy_path: Annotated[
        Path | None,
        typer.Option("--policy", help="Show the spending against the budgets of this policy."),
    ] = None,
    allow_older_log: Annotated[
        bool,
        typer.Option("--allow-older-log", help="The site has seen records since the export."),
    ] = False,
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON.")] = False,
) -> None:
    """Verify a log's hash chain, P0 to P3 and this site's spending. Exits 1 on a finding."""

    from blindtune.audit.verification import audit_log
    from blindtune.protocol.messages import SiteProfile
    from blindtune.site.policy import load_policy
    from blindtune.site.runtime.status import get_ledger_path

    datasets = load_policy(policy_path).describe_datasets() if policy_path else None
    report = audit_log(
        log_path,
        get_ledger_path(data_directory),
        profile=SiteProfile(None, 0, datasets) if datasets else None,
        allow_older_log=allow_older_log,
    )
    if as_json:
        print_json(report, is_indented=False)
    else:
        typer.echo(format_report(report))
    raise typer.Exit(1 if report.findings else 0)


def format_report(report: "AuditReport") -> str:
    lines = [
        f"site      {report.site_name}",
        f"records   {report.record_count}, witnessed by the ledger up to {report.witnessed_index}",
        f"releases  {report.release_count}, smallest cohort {report.smallest_cohort_size}; "
        f"{report.site_release_count} with this site, "
        f"{report.split_release_count} of them outside a whole group",
        *(
            f"{unit:9} {use.ledger:.6g} in the ledger and {use.log:.6g} in the log, "
            f"of {use.budget:.6g} (dataset {name})"
            for unit, uses in (("rho", report.rho), ("exposure", report.exposure))
            for name, use in uses.items()
        ),
        *(f"note      {note}" for note in report.notes),
        *(f"FAILED    {_format_finding(finding)}" for finding in report.findings),
    ]
    if not report.findings:
        lines.append("passed    hash chain, P0, P1, P2 and P3")
    return "\n".join(lines)


def _format_finding(finding: "Finding") -> str:
    first, last = finding.first_index, finding.last_index
    location = f"record {first}: " if first == last else f"records {first} to {last}: "
    return f"[{finding.check}] {'' if first is None else location}{finding.message}"
