"""The terminal view of a campaign forecast."""

from collections.abc import Iterator

from rich.console import Group, RenderableType

from blindtune.cli.tables import build_table, format_text
from blindtune.metrics.weights import describe_lowest_weight
from blindtune.privacy.cohort_forecast import CohortForecast
from blindtune.privacy.forecast import CampaignForecast, SiteForecast, StudyForecast

MAX_SITE_ROW_COUNT = 10

_FLOOR_NOTE = "* The sites' minimum_total_noise sets this noise, so more budget would not lower it."
_GAIN_NOTES = (
    "A smaller gain over a baseline, in the score's units, has a 90% interval that includes 0.",
    "`study confirm --repeats N` divides it by up to sqrt(N + 1). Absent sites raise it.",
)


def build_forecast_view(forecast: CampaignForecast) -> RenderableType:
    study_table = build_table(
        ["Study"],
        [
            "Share",
            "Trials allowed",
            "Epochs",
            "Evaluations",
            "Total noise",
            "Mean noise",
            "Split noise",
            "Split releases",
        ],
        (row for study in forecast.studies for row in _iterate_study_rows(study)),
    )
    result_table = build_table(
        ["Study", "Noise of reported metrics"],
        ["Smallest gain"],
        (row for study in forecast.studies for row in _iterate_result_rows(study)),
    )
    site_table = build_table(
        ["Site", "Forecast"],
        ["Records", "Budget needed"],
        map(_format_site, forecast.sites[:MAX_SITE_ROW_COUNT]),
    )
    finishing_count = sum(
        not site.declined_study_count and (site.required_fraction or 0) <= 1
        for site in forecast.sites
    )
    lines = [
        f"{len(forecast.sites)} sites, K = {forecast.minimum_cohort_size}. Noise is a "
        "standard deviation, as a fraction of the score range.",
        _describe_cohorts(forecast.cohorts),
        f"Split releases spend half of the exposure budget of {forecast.exposure_budget:g}; "
        "further ones get more noise.",
        f"Trials allowed keep the mean noise within {forecast.target_noise:g}, "
        "or at the sites' noise floor.",
        f"One user needs a quota of budget_fraction = {forecast.required_quota.budget_fraction:.4g}"
        f" and max_priority = {forecast.required_quota.max_priority:g} for these studies. See "
        "`blindtune quota list`.",
    ]
    return Group(
        *lines,
        "",
        study_table,
        *[_FLOOR_NOTE] * any(rung.is_at_floor for s in forecast.studies for rung in s.rungs),
        "",
        result_table,
        *_GAIN_NOTES,
        *(format_text(line) for study in forecast.studies for line in _describe_study(study)),
        "",
        f"{finishing_count} of {len(forecast.sites)} sites can finish every study. "
        "The first to run out:",
        site_table,
        *(format_text(f"warning: {warning}", "red") for warning in forecast.warnings),
    )


def _describe_cohorts(cohorts: CohortForecast) -> str:
    if cohorts.tolerated_absence_count is None:
        return "The groups whose sites all have a budget miss K, so every release splits a group."
    sizes = dict.fromkeys([cohorts.largest.site_count, cohorts.smallest.site_count])
    return (
        f"Mean noise is for cohorts of {' to '.join(map(str, sizes))} sites. With "
        f"{cohorts.tolerated_absence_count + 1} or more sites absent, a release can split a group."
    )


def _describe_study(study: StudyForecast) -> Iterator[str]:
    for sentence in describe_lowest_weight(study.lowest_weight):
        yield f"{_format_names(study)}: {sentence}"
    if untrusted := study.untrusted:
        yield (
            f"That is for sites which trust the models of {_format_names(study)}. If none does, a "
            f"last rung has a mean noise of {untrusted.lowest_mean_noise:.2g} to "
            f"{untrusted.mean_noise:.2g}, and each pays {untrusted.exposure_charge:.3g} of "
            "exposure."
        )


def _format_names(study: StudyForecast) -> str:
    return study.names[0] + (f" (+{len(study.names) - 1})" if study.names[1:] else "")


def _iterate_result_rows(study: StudyForecast) -> Iterator[list[str]]:
    values = study.tracked_noise | study.reported_noise
    lines = [f"{name}: {value:.4f}" for name, value in values.items()]
    for constraint, margin in study.constraint_margins.items():
        lines.append(f"{constraint} needs a margin of {margin:.2g}")
    yield [_format_names(study), lines[0] if lines else "-", f"{study.min_detectable_gain:.3g}"]
    yield from (["", line, ""] for line in lines[1:])


def _iterate_study_rows(study: StudyForecast) -> Iterator[list[object]]:
    name = _format_names(study)
    heading = [name, "-", "-"]
    if study.affordable_trial_count is not None:
        heading = [name, f"{study.budget_fraction:.2%}", f"{study.affordable_trial_count:,}"]
    for rung in study.rungs:
        noise = [
            f"{rung.total_noise:.3f}{'*' if rung.is_at_floor else ''}",
            f"{rung.lowest_mean_noise:.4f} to {rung.mean_noise:.4f}",
            f"{rung.split_mean_noise:.4f}",
            f"{rung.split_release_count:,}",
        ]
        yield [*heading, rung.epochs, f"{rung.evaluation_count:,}", *noise]
        heading = ["", "", ""]


def _format_site(site: SiteForecast) -> list[object]:
    if site.required_fraction is None:
        return [site.name, "has no budget", f"{site.validation_records:,}", "-"]
    problems = []
    if site.declined_study_count:
        problems.append(f"minimum_total_noise declines {site.declined_study_count} of the studies")
    if site.required_fraction > 1:
        problems.append(f"runs out after {1 / site.required_fraction:.1%} of the evaluations")
    return [
        site.name,
        "; ".join(problems) or "sufficient budget",
        f"{site.validation_records:,}",
        f"{site.required_fraction:,.0%}",
    ]
