"""Writes `evaluations.csv`."""

import csv
import itertools
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from blindtune.client.export import escape_formula
from blindtune.schema.api import RecommendedTrial
from blindtune.schema.arrays import BoolArray, FloatArray
from blindtune.schema.evaluations import OUTCOME_NAMES, EvaluationColumns, replace_nan
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import StudySpec, StudyState

COLUMN_NAMES = (
    "study",
    "trial",
    "epochs",
    "params",
    "outcome",
    "cohort",
    "mean",
    "noise_sd",
    "opened_seconds",
    "deadline_seconds",
    "closed_seconds",
    "trained_seconds",
    "decided_seconds",
    "cohort_trained_seconds",
    "is_fallback",
    "is_confirmation",
    "evaluation_id",
)


@dataclass(frozen=True)
class MeasuredStudy:
    """A study's results, with the times measured at the sites for each row of `columns`."""

    spec: StudySpec
    state: StudyState
    created_time: float
    ended_time: float | None
    finished_trial_count: int
    recommendations: list[RecommendedTrial]
    columns: EvaluationColumns
    trained_seconds: FloatArray
    cohort_trained_seconds: FloatArray
    decided_seconds: FloatArray

    @property
    def is_released(self) -> BoolArray:
        return np.isfinite(self.columns.means)

    def compute_release_latencies(self, start_time: float) -> FloatArray:
        """Return, per release, the seconds since the last member of its cohort had trained."""
        latencies: FloatArray = self.columns.closed_times - start_time - self.cohort_trained_seconds
        return latencies[self.is_released]


def write_evaluations(path: Path, studies: Sequence[MeasuredStudy], start_time: float) -> None:
    """Write one row per closed evaluation."""
    with path.open("w", encoding="utf-8", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(COLUMN_NAMES)
        for measured in studies:
            spec, columns = measured.spec, measured.columns
            params = [
                msgspec.json.encode(configuration).decode()
                for configuration in SearchSpace(spec.search_space).decode_params(columns.codes)
            ]
            seconds = (
                columns.opened_times - start_time,
                np.nan_to_num(columns.deadline_times, nan=np.nan, posinf=np.nan) - start_time,
                columns.closed_times - start_time,
                measured.trained_seconds,
                measured.decided_seconds,
                measured.cohort_trained_seconds,
            )
            rows = zip(
                [escape_formula(spec.name)] * len(columns.trials),
                columns.trials.tolist(),
                np.array(spec.rung_epochs)[columns.rungs].tolist(),
                [params[trial] for trial in columns.trials.tolist()],
                OUTCOME_NAMES[columns.outcomes].tolist(),
                columns.format_cohorts(),
                replace_nan(columns.means),
                replace_nan(columns.noise_sds),
                *(replace_nan(values.round(3)) for values in seconds),
                columns.is_fallback.astype(int).tolist(),
                columns.is_confirmation.astype(int).tolist(),
                columns.evaluation_ids.tolist(),
                strict=True,
            )
            writer.writerows(itertools.compress(rows, np.isfinite(columns.closed_times).tolist()))
