"""The closing summary of a simulation."""

import math
import statistics

import msgspec
from rich.console import Console
from rich.table import Column, Table
from rich.text import Text

from blindtune.simulation.layout import RunLayout
from blindtune.simulation.report.schema import Latency, Report, SlotTime, StudyReport

MAX_LISTED_PROBLEMS = 10
_MIN_SECONDS_IN_HOURS = 7200


def print_summary(report: Report, layout: RunLayout | None, console: Console) -> None:
    """Print `report`, and the paths of its files if it has a `layout`."""
    console.print(_build_study_table(report))
    _print_figures(_build_figures(report), console)
    for problems in (report.process_failures, report.stalls, report.promise_violations):
        for problem in problems[:MAX_LISTED_PROBLEMS]:
            console.print(Text(problem, "red"))
    if not report.is_finished:
        console.print("Not every study ended within time_limit_seconds.", style="red")
    if layout:
        paths = f"{layout.report_path}, {layout.evaluations_path}"
        console.print(Text(f"Results: {paths}"), soft_wrap=True)


def _print_figures(figures: dict[str, str], console: Console) -> None:
    """Print each figure that has a value, by its label."""
    table = Table(box=None, show_header=False)
    for label, value in figures.items():
        if value:
            table.add_row(label, value)
    console.print("", table, "")


def _format_latency(latency: Latency) -> str:
    p50, p99 = (_format_number(value, ".2f", " s") for value in (latency.p50, latency.p99))
    return f"p50 {p50}, p99 {p99}"


def _format_number(value: float | None, specification: str, unit: str = "") -> str:
    return "-" if value is None or math.isinf(value) else f"{value:{specification}}{unit}"


def _format_duration(seconds: float | None) -> str:
    if seconds and seconds >= _MIN_SECONDS_IN_HOURS:
        return _format_number(seconds / 3600, ".1f", " h")
    return _format_number(seconds, ".1f", " s")


def _get_duration(study: StudyReport) -> float:
    return (study.ended_seconds or math.inf) - (study.created_seconds or 0)


def _describe_slot_time(slot_time: SlotTime) -> dict[str, str]:
    shares, rooflines = map(msgspec.structs.asdict, (slot_time.shares, slot_time.roofline_seconds))
    return {
        "slot time by cause": ", ".join(
            f"{name.replace('_', ' ').replace(' k', ' K')} {share:.0%}"
            for name, share in shares.items()
        ),
        "rooflines": ", ".join(
            f"{name.replace('_', ' ')} {_format_duration(seconds)}"
            for name, seconds in rooflines.items()
        ),
    }


def _build_study_table(report: Report) -> Table:
    table = Table("study", Column("state", no_wrap=True), box=None)
    for heading in ("trials", "estimate", "true score", "regret", "time to target", "duration"):
        table.add_column(heading, justify="right")
    for study in report.studies:
        table.add_row(
            Text(study.name),
            study.state,
            f"{study.finished_trial_count:,}",
            _format_number(study.best_score_estimate, ".4f"),
            _format_number(study.true_score, ".4f"),
            _format_number(study.true_regret, ".4f"),
            _format_duration(study.time_to_target_seconds),
            _format_duration(_get_duration(study)),
        )
    return table


def _build_figures(report: Report) -> dict[str, str]:
    target_seconds = [study.time_to_target_seconds or math.inf for study in report.studies]
    site_bytes = statistics.mean(site.bytes_sent + site.bytes_received for site in report.sites)
    exposure_fraction = max(site.exposure_fraction_spent for site in report.sites)
    figures = {
        "duration": _format_duration(report.duration_seconds),
        "median study": _format_duration(statistics.median(map(_get_duration, report.studies))),
        "time to target": (
            f"median {_format_duration(statistics.median(target_seconds))}; "
            f"{sum(map(math.isfinite, target_seconds))} of {len(target_seconds)} studies stayed "
            f"within regret {report.target_regret:g}"
        ),
        "decisions": (
            f"{report.decision_count:,}; {report.decisions_per_second:,.0f}/s, "
            f"peak {report.peak_decisions_per_second:,.0f}/s; "
            f"{report.fallback_release_count:,} split a group"
        ),
        "abandoned": f"{report.abandoned_count:,}",
        "release latency": _format_latency(report.release_latency_seconds),
        "offer to release": _format_latency(report.offer_to_release_seconds),
        "slowest tenth of sites": (
            f"in {_format_number(report.slow_site_release_share, '.1%')} of the releases"
        ),
        "slot time": (
            f"{report.useful_slot_share:.0%} useful; "
            f"{report.evaluations_per_hour:,.0f} evaluations per hour"
            if report.useful_slot_share is not None
            else ""
        ),
        **(_describe_slot_time(report.slot_time) if report.slot_time else {}),
        "peak open": f"{report.peak_open_aggregations:,} aggregations",
        "failover": ", ".join(
            _format_number(value, ".2f", " s") for value in report.failover_seconds
        ),
        "budget spent": f"at most {max(site.budget_fraction_spent for site in report.sites):.1%}",
        "exposure spent": f"at most {exposure_fraction:.1%}",
        "traffic per site": f"{site_bytes / 1e6:,.1f} MB, both directions",
    }
    for role, usage in report.resources.items():
        figures[f"{role} processes"] = (
            f"{usage.process_count}; the largest used {usage.max_process_cpu_seconds:.1f} CPU "
            f"seconds and {usage.max_process_memory_bytes / 2**20:,.0f} MiB"
        )
    if memory_bytes := sum(usage.peak_memory_bytes for usage in report.resources.values()):
        figures["memory"] = f"{memory_bytes / 2**30:.1f} GiB in all"
    figures["site alarms"] = str(sum(len(site.alarms) for site in report.sites))
    figures["excused abandonments"] = ", ".join(
        f"{reason.replace('_', ' ')} {count:,}"
        for reason, count in report.excused_abandonments.items()
        if count
    )
    figures["stalls"] = str(len(report.stalls))
    figures["promise violations"] = str(len(report.promise_violations))
    return figures
