"""Compares a study's winner with its baseline on this site's own records. Nothing sends it."""

import statistics

import msgspec

from blindtune.metrics.catalog import parse_metric
from blindtune.metrics.measurements import OWN_SCORE_NAME, get_label
from blindtune.schema.errors import InputError
from blindtune.schema.study import ResultStatus
from blindtune.site.training.failure_regions import is_same_choice
from blindtune.site.training.model_store import Model
from blindtune.site.training.study_table import LocalScores, StudyRow


class LocalConfiguration(msgspec.Struct, frozen=True, kw_only=True):
    """The trainings of one configuration to the last rung at this site.

    Attributes:
        means: By metric, over the trainings that did not diverge. `values` has each of those.
    """

    params: dict[str, object]
    training_count: int
    diverged_count: int
    means: dict[str, float]
    values: dict[str, list[float]]


class LocalReport(msgspec.Struct, frozen=True, kw_only=True):
    """Unmasked scores without noise.

    Attributes:
        model_scores: By metric, those of the model that `site export-model` writes.
        baseline: None if the study has none, or has ended under 0.4.0 or earlier.
        gains: By metric, the winner's mean against the baseline's. A gain is positive if better.
    """

    study_name: str
    result_status: ResultStatus | None
    is_baseline_winner: bool
    model_scores: dict[str, float]
    winner: LocalConfiguration
    baseline: LocalConfiguration | None
    gains: dict[str, float]


def create_report(row: StudyRow, winning_model: Model | None) -> LocalReport:
    name = row.study_id.name
    if (result := row.result) is None:
        raise InputError(f"study {name!r} has not ended, as far as this site has heard")
    if result.winner is None:
        raise InputError(f"study {name!r} has ended without a winner")
    winner, baseline = _summarize_trainings(row.scores, result.winner.params), None
    gains = {}
    if result.baseline_params is not None:
        baseline = _summarize_trainings(row.scores, result.baseline_params)
    is_baseline_winner = is_same_choice(result.baseline_params, result.winner.params)
    if baseline and result.terms and not is_baseline_winner:
        # A retrained winner has the policy's names, which lack a measurement's direction.
        confirmations = [
            item for item in row.scores if is_same_choice(item.params, baseline.params)
        ]
        names = {get_label(name): name for item in confirmations for name in item.metrics}
        for metric in (metric for metric in winner.means if metric in baseline.means):
            is_own_score = metric == OWN_SCORE_NAME
            maximize = (
                result.terms.maximize if is_own_score else parse_metric(names[metric]).maximize
            )
            gains[metric] = (winner.means[metric] - baseline.means[metric]) * (2 * maximize - 1)
    model_scores = {}
    if winning_model and not winning_model.has_diverged:
        model_scores = _name_scores(winning_model.training.metrics, winning_model.scores)
    return LocalReport(
        study_name=name,
        result_status=result.status,
        is_baseline_winner=is_baseline_winner,
        model_scores=model_scores,
        winner=winner,
        baseline=baseline,
        gains=gains,
    )


def _name_scores(metrics: tuple[str, ...], scores: tuple[float, ...]) -> dict[str, float]:
    return dict(zip(map(get_label, metrics or (OWN_SCORE_NAME,)), scores, strict=False))


def _summarize_trainings(
    scores: list[LocalScores], params: dict[str, object]
) -> LocalConfiguration:
    trainings = [item for item in scores if is_same_choice(item.params, params)]
    values: dict[str, list[float]] = {}
    for item in trainings:
        for metric, value in _name_scores(item.metrics, item.values).items():
            values.setdefault(metric, []).append(value)
    return LocalConfiguration(
        params=params,
        training_count=len(trainings),
        diverged_count=sum(not item.values for item in trainings),
        means={metric: statistics.fmean(items) for metric, items in values.items()},
        values=values,
    )
