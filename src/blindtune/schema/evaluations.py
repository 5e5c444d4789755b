"""A study's evaluations, as arrays for bulk transfer and as records for exports."""

import dataclasses
import io
from typing import Any, Literal, Self

import msgspec
import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray, UInt8Array
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import Outcome, StudySpec

OUTCOME_NAMES = np.array([outcome.name.lower() for outcome in Outcome])


class Evaluation(msgspec.Struct, frozen=True, kw_only=True):
    """One (trial, rung) of a study.

    `cohort` is a hexadecimal integer whose bit i is site i. It is null without a release, as are
    `mean`, `noise_sd` and `effective_cohort_size`. `is_fallback` means that the cohort splits a
    group. The members of such a group weigh less, which lowers `effective_cohort_size`.
    `metrics` has the released means of the constraints' metrics and of the second objective.
    """

    study: str
    trial: int
    epochs: int
    outcome: Literal[
        "open", "waiting", "promoted", "pruned", "stopped", "completed", "abandoned", "cancelled"
    ]
    mean: float | None
    noise_sd: float | None
    cohort_size: int
    cohort: str | None
    is_fallback: bool
    opened_time: float
    deadline_time: float | None
    closed_time: float | None
    params: dict[str, Any]
    effective_cohort_size: float | None = None
    is_confirmation: bool = False
    metrics: dict[str, float] = {}


@dataclasses.dataclass(frozen=True)
class EvaluationColumns:
    """A study's started evaluations, ordered by trial and rung.

    `codes` and `trial_numbers` have a row per trial, and the others one per evaluation.

    Attributes:
        codes: Shape (trials, settings): `SearchSpace` codes, indexed by `trials`.
        trial_numbers: Indexed by `trials`, and equal to that index until the log is restored.
        evaluation_ids: The campaign-wide ids that sites and the log use.
        trials: Each trial's index in the order in which the study's trials started.
        outcomes: `Outcome` values.
        means: Released cohort means; NaN without a release, as are `noise_sds`.
        cohorts: Shape (evaluations, ceil(sites / 8)): site `i` is bit `i % 8` of byte `i // 8`.
            All zero without a release.
        effective_cohort_sizes: The size of a cohort of equal weights that averages as much.
        is_fallback: Whether the cohort splits a group.
        closed_times: NaN while the evaluation is open.
        tracked_means: Shape (evaluations, `StudySpec.tracked_metrics`): like `means`.
    """

    codes: FloatArray
    trial_numbers: IntArray
    evaluation_ids: IntArray
    trials: IntArray
    rungs: IntArray
    outcomes: UInt8Array
    means: FloatArray
    noise_sds: FloatArray
    cohorts: UInt8Array
    effective_cohort_sizes: FloatArray
    is_fallback: BoolArray
    is_confirmation: BoolArray
    opened_times: FloatArray
    deadline_times: FloatArray
    closed_times: FloatArray
    tracked_means: FloatArray

    def encode_npz(self) -> bytes:
        """Return a NumPy `.npz` archive with one array per attribute."""
        buffer = io.BytesIO()
        np.savez(buffer, **vars(self))
        return buffer.getvalue()

    @classmethod
    def decode_npz(cls, data: bytes) -> Self:
        """Read the result of `encode_npz`, ignoring columns that a later release added."""
        with np.load(io.BytesIO(data), allow_pickle=False) as archive:
            return cls(**{field.name: archive[field.name] for field in dataclasses.fields(cls)})

    def format_cohorts(self) -> list[str]:
        """Return each cohort as a hexadecimal integer whose bit `i` is site `i`, or as ""."""
        return [row.tobytes().hex().lstrip("0") for row in self.cohorts[:, ::-1]]

    def build_records(self, spec: StudySpec) -> list[Evaluation]:
        """Return one record per row."""
        columns: dict[str, list[Any]] = {
            "trial": self.trial_numbers[self.trials].tolist(),
            "epochs": np.array(spec.rung_epochs)[self.rungs].tolist(),
            "outcome": OUTCOME_NAMES[self.outcomes].tolist(),
            "mean": replace_nan(self.means),
            "noise_sd": replace_nan(self.noise_sds),
            "cohort_size": np.bitwise_count(self.cohorts).sum(axis=1).tolist(),
            "cohort": [cohort or None for cohort in self.format_cohorts()],
            "effective_cohort_size": replace_nan(self.effective_cohort_sizes.round(2)),
            "is_confirmation": self.is_confirmation.tolist(),
            "is_fallback": self.is_fallback.tolist(),
            "opened_time": self.opened_times.tolist(),
            "deadline_time": replace_nan(self.deadline_times),
            "closed_time": replace_nan(self.closed_times),
            "params": SearchSpace(spec.search_space).decode_params(self.codes[self.trials]),
        }
        if labels := [metric.label for metric in spec.tracked_metrics]:
            columns["metrics"] = [
                {} if None in row else dict(zip(labels, row, strict=True))
                for row in replace_nan(self.tracked_means)
            ]
        return [
            Evaluation(study=spec.name, **dict(zip(columns, row, strict=True)))
            for row in zip(*columns.values(), strict=True)
        ]

    def select_trials(self, first_trial: int, trial_count: int) -> Self:
        """Return the rows of `trial_count` consecutive trials."""
        return self.select_rows(
            slice(*self.trials.searchsorted([first_trial, first_trial + trial_count]))
        )

    def select_rows(self, rows: slice | IntArray) -> Self:
        """Return the given rows, with the codes of all trials."""
        names = vars(self).keys() - {"codes", "trial_numbers"}
        columns = {name: getattr(self, name)[rows] for name in names}
        return dataclasses.replace(self, **columns)


def replace_nan(values: FloatArray) -> list[Any]:
    """Return `values` as nested lists with None for NaN and infinity, which JSON lacks."""
    objects = values.astype(object)
    objects[~np.isfinite(values)] = None
    return list(objects.tolist())
