"""Conversion of a study's results to CSV, JSON, pandas and Optuna."""

import csv
import importlib.util
import io
import math
import operator
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

import msgspec

from blindtune.schema.api import RecommendedTrial, Study
from blindtune.schema.errors import BlindtuneError
from blindtune.schema.evaluations import Evaluation

if TYPE_CHECKING:
    import optuna
    import pandas

EXPORT_FORMAT_VERSION = 1

_SCALAR_FIELDS = tuple(
    name for name in Evaluation.__struct_fields__ if name not in ("params", "metrics")
)
_get_scalar_values = operator.attrgetter(*_SCALAR_FIELDS)
_TIME_FIELDS = ("opened_time", "deadline_time", "closed_time")
RESULT_FIELDS = ("result_status", "result_reasons", "result_accepted_by")
_FORMULA_PREFIXES = ("=", "+", "-", "@")


class StudyExport(msgspec.Struct, frozen=True):
    """A study with all of its recommendations and evaluations."""

    study: Study
    recommendations: list[RecommendedTrial]
    evaluations: list[Evaluation]
    format_version: int = EXPORT_FORMAT_VERSION

    def encode_json(self) -> bytes:
        """Return this object as one JSON document."""
        return msgspec.json.encode(self) + b"\n"

    def encode_csv(self) -> bytes:
        """Return UTF-8 CSV with a row per evaluation and a `params_NAME` column per setting.

        The result's status follows in the rows of the recommended trial, and then a `metrics_NAME`
        column for each metric of a constraint or the second objective, and `original_trial`.
        A choice that is a list, a table or None is JSON, and an inactive setting is empty.
        Text that a spreadsheet would evaluate as a formula gets a leading apostrophe.
        """
        buffer = io.StringIO()
        writer = csv.writer(buffer, quoting=csv.QUOTE_NONNUMERIC)
        writer.writerow(self._list_column_names())
        writer.writerows(map(_format_cell, row) for row in self._list_rows(null_choice="null"))
        return buffer.getvalue().encode()

    def build_dataframe(self) -> "pandas.DataFrame":
        """Return the columns of `encode_csv`, with times as UTC timestamps and text unescaped.

        An inactive setting is NaN, or NA among integers. The choice None stays None.
        """
        require_package("pandas")
        import pandas

        frame = pandas.DataFrame(self._list_rows(), columns=self._list_column_names())
        frame = frame.astype(
            dict.fromkeys(("mean", "noise_sd", "effective_cohort_size", *_TIME_FIELDS), float)
        )
        for name in _TIME_FIELDS:
            seconds = frame[name].astype(float)
            # A deadline can lie beyond the last time that pandas represents.
            seconds = seconds.where(seconds < pandas.Timestamp.max.timestamp())
            frame[name] = pandas.to_datetime(seconds, unit="s", utc=True)
        for name in self.study.spec.search_space:
            values = [row.params.get(name, math.nan) for row in self.evaluations]
            frame[f"params_{name}"] = pandas.Series(values, dtype=_choose_dtype(values))
        return frame

    def build_optuna_study(
        self, storage: "str | optuna.storages.BaseStorage | None" = None
    ) -> "optuna.Study":
        """Return an Optuna study with the same trial numbers, by default in memory."""
        require_package("optuna")
        from blindtune.client.optuna_export import build_optuna_study

        return build_optuna_study(self.study, self.evaluations, storage)

    def encode_optuna_journal(self) -> bytes:
        """Return the study of `build_optuna_study` as a file for Optuna's `JournalFileBackend`."""
        require_package("optuna")
        from blindtune.client.optuna_export import encode_optuna_journal

        return encode_optuna_journal(self.study, self.evaluations)

    def _list_column_names(self) -> list[str]:
        settings = (f"params_{name}" for name in self.study.spec.search_space)
        metrics = (f"metrics_{metric.label}" for metric in self.study.spec.tracked_metrics)
        return [*_SCALAR_FIELDS, *settings, *RESULT_FIELDS, *metrics, "original_trial"]

    def _list_rows(self, null_choice: str | None = None) -> list[list[Any]]:
        names, best = self.study.spec.search_space, self.study.recommendation
        rows, labels = [], [metric.label for metric in self.study.spec.tracked_metrics]
        original_trials = map_original_trials(self.evaluations)
        for evaluation in self.evaluations:
            params = dict.fromkeys(names)
            for name, value in evaluation.params.items():
                params[name] = null_choice if value is None else value
            result = build_result_fields(best if best and best.trial == evaluation.trial else None)
            metrics = map(evaluation.metrics.get, labels)
            row = [*_get_scalar_values(evaluation), *params.values(), *result.values(), *metrics]
            rows.append([*row, original_trials[evaluation.trial]])
        return rows


def map_original_trials(evaluations: Sequence[Evaluation]) -> dict[int, int]:
    """Return, by trial, the first one with a release of the same settings, or else itself."""
    first_trials: dict[bytes, int] = {}
    original_trials = {}
    for row in evaluations:
        key = msgspec.json.encode(row.params)
        original_trials[row.trial] = first_trials.get(key, row.trial)
        if row.mean is not None:
            first_trials.setdefault(key, row.trial)
    return original_trials


def build_result_fields(best: RecommendedTrial | None) -> dict[str, str | None]:
    """Return the values of `RESULT_FIELDS`. Spaces separate the reasons."""
    if best is None:
        return dict.fromkeys(RESULT_FIELDS)
    user = best.acceptance.user if best.acceptance else None
    values = str(best.status), " ".join(best.reasons or ()), user
    return dict(zip(RESULT_FIELDS, values, strict=True))


def _choose_dtype(values: list[Any]) -> str | None:
    """Return None where pandas infers a dtype that changes no value. NaN marks an inactive one."""
    active_values = [value for value in values if value is not math.nan]
    types = set(map(type, active_values))
    if types == {int} and len(active_values) < len(values):
        return "Int64"
    return None if len(types) <= 1 and types <= {int, float, bool, str} else "object"


def require_package(name: str) -> None:
    """Raise an error that says how to install the optional package `name`, if it is missing."""
    if importlib.util.find_spec(name) is None:
        raise BlindtuneError(f"this export needs {name}; install blindtune's `export` extra")


def _format_cell(value: object) -> object:
    if isinstance(value, (list, dict)):
        return msgspec.json.encode(value).decode()
    return escape_formula(value)


def escape_formula(value: object) -> object:
    if isinstance(value, str) and value.lstrip().startswith(_FORMULA_PREFIXES):
        return "'" + value
    return value
