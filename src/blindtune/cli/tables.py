"""Terminal views of studies, replicas and sites."""

import math
from collections.abc import Iterable, Sequence
from datetime import datetime

from rich.console import Console, Group, RenderableType
from rich.table import Column, Table
from rich.text import Text

from blindtune.schema.api import ReplicaHealth, SiteStatus, Study
from blindtune.schema.study import StudyState

_STATE_STYLES = {
    StudyState.RUNNING: "cyan",
    StudyState.PAUSED: "yellow",
    StudyState.COMPLETED: "green",
    StudyState.CANCELLED: "dim",
    StudyState.BUDGET_EXHAUSTED: "yellow",
    StudyState.INSUFFICIENT_SITES: "red",
}
_OUTCOMES = ("open", "promoted", "pruned", "completed", "abandoned", "cancelled")
_UNWRAPPED_WIDTH = 1000


def create_console() -> Console:
    """Return a console that wraps lines only on a terminal."""
    console = Console()
    return console if console.is_terminal else Console(width=_UNWRAPPED_WIDTH)


def format_text(value: object, style: str = "") -> Text:
    """Return `value` as literal text: neither markup nor control characters take effect."""
    characters = (c if c.isprintable() else ascii(c)[1:-1] for c in str(value))
    return Text("".join(characters), style)


def build_study_list(studies: Sequence[Study]) -> Table:
    rows = (
        [
            study.name,
            _format_state(study),
            _format_progress(study),
            f"{study.open_trial_count:,}",
            *_format_recommendation(study),
        ]
        for study in studies
    )
    return build_table(["Study", "State"], ["Trials", "Open", "Best score", "90% interval"], rows)


def build_study_view(study: Study) -> RenderableType:
    created = datetime.fromtimestamp(study.created_time).astimezone()
    summary: list[list[object]] = [
        ["Study", format_text(study.name, "bold")],
        ["State", _format_state(study)],
        ["Trainer", f"{study.spec.trainer} ({study.spec.direction})"],
        ["Created", created.isoformat(" ", "seconds")],
        ["Trials", f"{_format_progress(study)} finished, {study.open_trial_count:,} open"],
    ]
    if study.recommendation is not None:
        estimate, interval = _format_recommendation(study)
        summary.append(["Best score", f"{estimate} (90% interval {interval})"])
        summary.append(["Best trial", study.recommendation.trial])
        summary += [[f"  {name}", value] for name, value in study.recommendation.params.items()]
    rung_rows = (
        [
            rung.epochs,
            *(f"{getattr(rung, f'{outcome}_count'):,}" for outcome in _OUTCOMES),
            f"{rung.total_noise:.3g}",
        ]
        for rung in study.rungs
    )
    summary_table = build_table(["", ""], [], summary)
    summary_table.show_header = False
    rung_headers = ["Epochs", *map(str.title, _OUTCOMES), "Total noise"]
    notice: list[RenderableType] = ["", format_text(study.notice, "yellow")] if study.notice else []
    return Group(summary_table, "", build_table([], rung_headers, rung_rows), *notice)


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
        f"({status.fallback_release_count:,} as fallbacks)",
    ]
    notices = [f"{s.replica_name} is not ready: {s.problem}" for s in statuses if s.problem]
    if not status.is_leader:
        notices.append(
            "No leader. A new cluster needs all its replicas to start, and later a majority."
        )
    elif status.connected_site_count < status.minimum_cohort_size:
        notices.append(f"No trial starts until {status.minimum_cohort_size} sites are connected.")
        if any(other.connected_site_count >= status.minimum_cohort_size for other in statuses):
            notices.append(
                "The sites reach a follower. They cannot reach the leader, or they refuse it, "
                "for example over its roster version: `blindtune site status` has the cause."
            )
    warnings = (format_text(notice, "yellow") for notice in notices)
    return Group(*map(format_text, lines), *warnings, "", table)


def build_site_list(sites: Sequence[SiteStatus]) -> Table:
    def format_state(site: SiteStatus) -> Text:
        if not site.is_active:
            return Text("inactive", "dim")
        return Text("connected", "green") if site.is_connected else Text("disconnected", "red")

    rows = (
        [
            site.name,
            format_state(site),
            site.group,
            f"{site.release_count:,}",
            "-" if site.budget_fraction_spent is None else f"{site.budget_fraction_spent:.1%}",
        ]
        for site in sites
    )
    return build_table(["Site", "State"], ["Group", "Releases", "Budget spent"], rows)


def build_table(
    text_headers: Sequence[str], number_headers: Sequence[str], rows: Iterable[Sequence[object]]
) -> Table:
    columns = [Column(header, overflow="fold") for header in text_headers]
    columns += [Column(header, justify="right", no_wrap=True) for header in number_headers]
    table = Table(*columns, box=None, pad_edge=False)
    for row in rows:
        table.add_row(*(cell if isinstance(cell, Text) else format_text(cell) for cell in row))
    return table


def _format_state(study: Study) -> Text:
    return Text(study.state.value, _STATE_STYLES[study.state])


def _format_progress(study: Study) -> str:
    return f"{study.finished_trial_count:,} / {study.spec.trial_count:,}"


def _format_recommendation(study: Study) -> tuple[str, str]:
    """Return the estimate and its interval, with a resolution of 1e-4 of the score range."""
    if (best := study.recommendation) is None:
        return "-", "-"
    low, high = study.spec.score_range
    style = f".{max(4 - math.floor(math.log10(high - low)), 0)}f"
    return f"{best.estimate:{style}}", f"{best.lower_bound:{style}} to {best.upper_bound:{style}}"
