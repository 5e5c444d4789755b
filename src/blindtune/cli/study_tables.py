"""Terminal views of studies."""

import math
from collections.abc import Iterator, Sequence
from datetime import datetime

from rich.console import Group, RenderableType
from rich.table import Table
from rich.text import Text

from blindtune.cli.tables import build_table, format_text
from blindtune.metrics.weights import describe_lowest_weight
from blindtune.schema.api import RecommendedTrial, Study
from blindtune.schema.comparisons import Comparison, NoiseForecast
from blindtune.schema.errors import escape_control_characters
from blindtune.schema.goals import REQUIRED_PROBABILITY, format_probability
from blindtune.schema.life_cycle import StudyPhase
from blindtune.schema.requests import RequestedEvaluation
from blindtune.schema.study import Estimate, ResultStatus, StudyState

_STATE_STYLES = {
    StudyState.RUNNING: "cyan",
    StudyState.PAUSED: "yellow",
    StudyState.COMPLETED: "green",
    StudyState.CANCELLED: "dim",
    StudyState.BUDGET_EXHAUSTED: "yellow",
    StudyState.INSUFFICIENT_SITES: "red",
    StudyState.FAILED: "red",
}
_OUTCOMES = ("open", "waiting", "promoted", "pruned", "completed", "abandoned", "cancelled")


def build_study_list(studies: Sequence[Study]) -> Table:
    rows = (
        [
            study.name,
            _format_state(study),
            _format_progress(study),
            f"{study.open_trial_count:,}",
            *_format_estimate(study.recommendation, study.spec.score_range),
            _format_status(study.recommendation),
            _format_time(study.expected_end_time),
        ]
        for study in studies
    )
    return build_table(
        ["Study", "State"],
        ["Progress", "Open", "Best score", "90% interval", "Result", "Expected finish"],
        rows,
    )


def build_study_view(study: Study) -> RenderableType:
    outcomes = _OUTCOMES + ("stopped",) * any(rung.stopped_count for rung in study.rungs)
    rung_rows = (
        [
            rung.epochs,
            *(f"{getattr(rung, f'{outcome}_count'):,}" for outcome in outcomes),
            f"{rung.total_noise:.3g}",
        ]
        for rung in study.rungs
    )
    summary_table = build_table(["", ""], [], _iterate_summary_rows(study))
    summary_table.show_header = False
    rung_headers = ["Epochs", *map(str.title, outcomes), "Total noise"]
    notice: list[RenderableType] = ["", format_text(study.notice, "yellow")] if study.notice else []
    if study.comparison:
        return Group(summary_table, "", _build_comparison_table(study, study.comparison), *notice)
    rung_table = build_table([], rung_headers, rung_rows)
    return Group(summary_table, "", *_list_pareto_tables(study), rung_table, *notice)


def _build_comparison_table(study: Study, comparison: Comparison) -> Table:
    scale = study.spec.score_range
    rows = [
        [
            item.label,
            item.digest[:12],
            *_format_estimate(item.score, scale),
            item.cohort_size or "-",
        ]
        for item in comparison.scores
    ]
    if len(rows) > 1:
        rows.append(["Difference", "", *_format_estimate(comparison.difference, scale), ""])
    headers = [study.spec.metric or "Score", "90% interval", "Sites"]
    return build_table(["Model", "SHA-256"], headers, rows)


def describe_noise_forecast(forecast: NoiseForecast, has_shared_models: bool = True) -> str:
    charge = " No site pays exposure." if has_shared_models else ""
    if forecast.paying_site_count:
        charge = (
            f" {forecast.paying_site_count} sites do not trust the models, and each pays up to "
            f"{forecast.exposure_charge:.3g} of its exposure budget."
        )
    outage = ""
    if (count := forecast.tolerated_absence_count) is not None:
        outage = (
            f" With {count + 1} or more sites absent, a group can be split, which raises the "
            f"noise to {forecast.split_mean_noise:.2g} or more."
        )
    goals = [f" {name} has a noise of {sd:.2g}." for name, sd in forecast.tracked_noise.items()]
    for constraint, margin in forecast.constraint_margins.items():
        goals.append(f" {constraint} needs a margin of {margin:.2g}.")
    goals += [f" {sentence}" for sentence in describe_lowest_weight(forecast.lowest_weight)]
    return escape_control_characters(
        f"Study {forecast.name!r}: with {forecast.site_count} sites, a score has a noise of "
        f"{forecast.lowest_mean_noise:.2g} to {forecast.mean_noise:.2g}, and a difference a 90% "
        f"interval of up to +/-{forecast.difference_margin:.2g}.{''.join(goals)}{outage}{charge}"
    )


def _list_pareto_tables(study: Study) -> list[RenderableType]:
    spec, front = study.spec, study.recommendation and study.recommendation.pareto_front
    if not front or not front.trials:
        return []
    second_range = spec.measurements.get(front.metric, (0, 1))
    rows = (
        [
            trial.trial,
            ", ".join(f"{name} = {value}" for name, value in trial.params.items()),
            *_format_estimate(trial.score, spec.score_range),
            *_format_estimate(trial.second_objective, second_range),
            trial.epochs,
        ]
        for trial in front.trials
    )
    headers = [spec.metric or "Score", "90% interval", front.metric, "90% interval", "Epochs"]
    return [build_table(["Pareto trial", "Settings"], headers, rows), ""]


def build_request_view(evaluation: RequestedEvaluation) -> Table:
    rows: list[tuple[str, object]] = [("State", evaluation.state), ("Epochs", evaluation.epochs)]
    if evaluation.trial is not None:
        rows.append(("Trial", evaluation.trial))
    if evaluation.score is not None:
        rows.append(("Score", f"{evaluation.score:.5g} (noise {evaluation.noise_sd:.2g})"))
        rows += ((name, f"{value:.5g}") for name, value in evaluation.metrics.items())
        rows.append(("Sites", evaluation.cohort_size))
    table = build_table(["", ""], [], rows)
    table.show_header = False
    return table


def _iterate_summary_rows(study: Study) -> Iterator[tuple[str, object]]:
    spec = study.spec
    yield "Study", format_text(study.name, "bold")
    yield "State", _format_state(study)
    yield "Trainer", f"{spec.trainer} ({spec.direction} {spec.metric or 'score'})"
    yield "Trainer version", study.trainer_version or "not pinned"
    yield "Dataset", study.dataset
    yield (
        "Created",
        _format_time(study.created_time) + (f" by {study.owner}" if study.owner else ""),
    )
    if spec.priority != 1:
        yield "Priority", f"{spec.priority:g}"
    if study.expected_end_time is not None:
        yield "Expected finish", _format_time(study.expected_end_time)
    unfinished = f"{study.open_trial_count:,} open, {study.waiting_trial_count:,} waiting"
    yield "Progress", f"{_format_progress(study)} ({unfinished})"
    if study.pending_job_count:
        yield "Pending jobs", study.pending_job_count
    yield "Result", study.result_summary
    if (best := study.recommendation) is None:
        return
    for label, names in _list_missing_sites(best):
        yield label, ", ".join(names)
    suffix = f" ({warning})" if (warning := _describe_infeasibility(best)) else ""
    yield f"Best score{suffix}", _describe_estimate(best, spec.score_range)
    if study.model:
        yield "Model", study.model.digest
    elif best.model_score:
        yield "Exported models", _describe_estimate(best.model_score, spec.score_range)
    if best.gain and best.gain_verdict:
        label = f"Gain of trial {best.gain_trial}" if best.is_baseline else "Gain over baseline"
        yield label, f"{_describe_estimate(best.gain, spec.score_range)}: {best.gain_verdict}"
    other_label = f"trial {best.gain_trial}" if best.is_baseline else "baseline"
    for name, value in best.metrics.items():
        other = (best.baseline_metrics or best.gain_trial_metrics).get(name)
        value_range = spec.measurements.get(name, (0, 1))
        suffix = f", {other_label} {_describe_estimate(other, value_range)}" if other else ""
        yield name, _describe_estimate(value, value_range) + suffix
    for item in best.constraints:
        yield (
            "Constraint",
            f"{item.constraint} (probability {format_probability(item.probability)})",
        )
    yield f"Best trial ({warning})" if warning else "Best trial", best.original_trial
    yield from ((f"  {name}", value) for name, value in best.params.items())


def _list_missing_sites(best: RecommendedTrial) -> list[tuple[str, list[str]]]:
    """Earlier releases recorded no cause."""
    rows = [
        ("Failed sites", best.failed_sites),
        ("Late sites", best.late_sites),
        ("Offline sites", best.offline_sites),
        ("Declining sites", best.declining_sites),
        ("Down-weighted sites", best.down_weighted_sites),
        ("Missing sites", best.missing_sites if best.reasons is None else []),
    ]
    return [(label, names) for label, names in rows if names]


def _format_state(study: Study) -> Text:
    if study.phase == StudyPhase.QUEUED:
        return Text("queued", "yellow")
    if study.wait_reason and study.state == StudyState.RUNNING:
        return Text(f"running (waiting for {study.wait_reason.replace('_', ' ')})", "yellow")
    suffix = " (final stage)" if study.phase == StudyPhase.FINAL_STAGE else ""
    return Text(study.state.value + suffix, _STATE_STYLES[study.state])


def _describe_infeasibility(best: RecommendedTrial) -> str | None:
    if best.feasibility is None or best.feasibility >= REQUIRED_PROBABILITY:
        return None
    return "infeasible" if best.feasibility < 0.5 else "may be infeasible"


def _format_status(best: RecommendedTrial | None) -> Text:
    if best is None:
        return Text("-")
    if warning := _describe_infeasibility(best):
        return Text(f"{warning}, {best.status}{', accepted' * bool(best.acceptance)}", "red")
    if best.status == ResultStatus.CONFIRMED:
        return Text("confirmed", "green")
    return Text("provisional, accepted") if best.acceptance else Text("provisional", "yellow")


def _format_progress(study: Study) -> str:
    trials = f"{study.finished_trial_count:,} of {study.spec.trial_count:,} trials"
    return trials if study.state.is_terminal else f"{study.progress:.0%}, {trials}"


def _format_time(unix_time: float | None) -> str:
    if unix_time is None:
        return "-"
    return datetime.fromtimestamp(unix_time).astimezone().isoformat(" ", "seconds")


def _format_estimate(
    value: Estimate | RecommendedTrial | None, score_range: tuple[float, float]
) -> tuple[str, str]:
    """Return the estimate and its interval, with a resolution of 1e-4 of `score_range`."""
    if value is None:
        return "-", "-"
    style = f".{max(4 - math.floor(math.log10(score_range[1] - score_range[0])), 0)}f"
    return (
        f"{value.estimate:{style}}",
        f"{value.lower_bound:{style}} to {value.upper_bound:{style}}",
    )


def _describe_estimate(
    value: Estimate | RecommendedTrial, score_range: tuple[float, float] = (0, 1)
) -> str:
    return "{} (90% interval {})".format(*_format_estimate(value, score_range))
