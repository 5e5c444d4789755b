"""The summary of a modelled campaign."""

from rich.console import Console
from rich.table import Table
from rich.text import Text

from blindtune.simulation.model.result import ModelResult
from blindtune.simulation.report.metrics import summarize_latency
from blindtune.simulation.report.summary import format_latency, format_number, print_figures


def print_model_summary(result: ModelResult, console: Console) -> None:
    table = Table("study", "state", "duration", box=None)
    for study in result.state.studies:
        progress = study.progress
        seconds = progress.ended_time and progress.ended_time - progress.created_time
        table.add_row(Text(study.spec.name), progress.state, format_number(seconds, ",.0f", " s"))
    console.print(table)
    figures = {
        "duration": f"{result.duration_seconds:,.0f} s",
        "releases": f"{result.state.release_count:,}; {result.evaluations_per_hour:,.1f} per hour",
        "split a group": f"{result.state.fallback_release_count:,}",
        "abandoned": f"{result.abandoned_count:,}",
        "release latency": format_latency(summarize_latency(result.release_latencies)),
        "useful slot time": format_number(result.useful_slot_share, ".0%"),
    }
    print_figures(figures, console)
