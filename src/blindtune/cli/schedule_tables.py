"""The terminal view of predicted durations and slot hours."""

from rich.console import Group, RenderableType

from blindtune.cli.tables import build_table, format_text
from blindtune.prediction import SchedulePrediction, StudyPrediction

MAX_SITE_ROW_COUNT = 10
_UNITS = (("days", 86400), ("h", 3600), ("min", 60), ("s", 1))


def build_schedule_view(prediction: SchedulePrediction) -> RenderableType:
    studies = prediction.studies
    hours = {
        name: sum(study.slot_hours[name] for study in studies) for name in studies[0].slot_hours
    }
    busiest_names = sorted(hours, key=hours.__getitem__, reverse=True)[:MAX_SITE_ROW_COUNT]
    notes = ["Durations assume that no site is offline. Pauses and later studies add to them."]
    if count := len(prediction.competing_studies):
        notes.append(f"They include the wait for running studies ({count}).")
    if any(study.is_extrapolated for study in studies):
        notes.append("* Only the study's beginning was modelled, so this is less certain.")
    if count := len(prediction.untimed_sites):
        notes.append(
            f"The speed of {count} of {len(hours)} sites is unknown. If some are slower than "
            "seconds_per_epoch says, the studies take longer."
        )
    headers = ["Seconds per epoch", "Duration", "Range of the model's runs", "Slot hours"]
    return Group(
        build_table(["Study"], headers, map(_format_study, studies)),
        *map(format_text, notes),
        "",
        "The sites that train longest:",
        build_table(
            ["Site"], ["Slot hours"], ([name, _format_hours(hours[name])] for name in busiest_names)
        ),
    )


def _format_study(study: StudyPrediction) -> list[object]:
    seconds = study.duration_seconds
    unit, size = next((pair for pair in _UNITS if seconds >= 3 * pair[1]), _UNITS[-1])
    return [
        study.name,
        f"{study.seconds_per_epoch:g}",
        f"{seconds / size:,.0f} {unit}{'*' * study.is_extrapolated}",
        f"{study.shortest_seconds / size:,.0f} to {study.longest_seconds / size:,.0f} {unit}",
        _format_hours(sum(study.slot_hours.values())),
    ]


def _format_hours(hours: float) -> str:
    return f"{hours:,.0f}" if hours >= 10 else f"{hours:.2g}"
