"""Conversion of a study's evaluations to Optuna trials."""

import bisect
import itertools
import warnings
from collections.abc import Iterator, Sequence
from datetime import datetime
from typing import Any

import msgspec
import optuna
from optuna.distributions import (
    BaseDistribution,
    CategoricalDistribution,
    FloatDistribution,
    IntDistribution,
    distribution_to_json,
)
from optuna.study import StudyDirection
from optuna.trial import FrozenTrial, TrialState

from blindtune.client.export import build_result_fields, map_original_trials
from blindtune.schema.api import Study
from blindtune.schema.evaluations import Evaluation
from blindtune.schema.settings import CategoricalSetting, Setting
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import StudySpec

_STATES_BY_OUTCOME = {
    "open": TrialState.RUNNING,
    "waiting": TrialState.RUNNING,
    "promoted": TrialState.RUNNING,
    "pruned": TrialState.PRUNED,
    "stopped": TrialState.PRUNED,  # Optuna has no other state for a score of fewer epochs.
    "completed": TrialState.COMPLETE,
    "abandoned": TrialState.FAIL,
    "cancelled": TrialState.FAIL,
}
_TRIAL_ATTRIBUTES = ("outcome", "noise_sd", "effective_cohort_size", "is_confirmation")
# The operation codes of Optuna's journal format.
_CREATE_STUDY, _SET_STUDY_USER_ATTRIBUTE, _CREATE_TRIAL = 0, 2, 4


class _ExactChoice:
    """A value that equals only its own choice.

    Storages keep `choices.index(value)`, which confuses 1, 1.0 and True.
    """

    def __init__(self, setting: CategoricalSetting, value: Any) -> None:
        self._setting, self.value = setting, value

    def __eq__(self, choice: object) -> bool:
        return self._setting.encode_value(choice) == self._setting.encode_value(self.value)


class _TrialTemplate(FrozenTrial):
    """A trial that is used once, so the storage's copy can share its attributes."""

    def __deepcopy__(self, memo: object) -> FrozenTrial:
        trial = object.__new__(FrozenTrial)
        vars(trial).update(vars(self))
        trial.params = {
            name: value.value if isinstance(value, _ExactChoice) else value
            for name, value in self.params.items()
        }
        return trial


def build_optuna_study(
    study: Study,
    evaluations: Sequence[Evaluation],
    storage: str | optuna.storages.BaseStorage | None,
) -> optuna.Study:
    """Return an Optuna study whose intermediate values are the released means, by epochs.

    Optuna's `best_trial` has the best noisy mean among the trials whose noisy metrics meet the
    constraints. A second objective is a second direction. The user attribute `recommended_trial`
    has the number of the trial that blindtune recommends, `original_trial` that of the first trial
    with its settings, and `result_status` says how certain the result is.
    """
    result = optuna.create_study(
        storage=storage, study_name=study.name, directions=_list_directions(study.spec)
    )
    space = SearchSpace(study.spec.search_space)
    ambiguous_settings = list(filter(_has_equal_choices, _list_categorical_settings(space)))
    for trial in _iterate_trials(study.spec, evaluations):
        for setting in ambiguous_settings:
            if setting.name in trial.params:
                trial.params[setting.name] = _ExactChoice(setting, trial.params[setting.name])
        result.add_trial(trial)
    for key, value in _build_study_attributes(study, evaluations).items():
        result.set_user_attr(key, value)
    return result


def _list_directions(spec: StudySpec) -> list[StudyDirection]:
    flags = [metric.maximize for metric in spec.tracked_metrics if metric.is_objective]
    return [
        StudyDirection.MAXIMIZE if maximize else StudyDirection.MINIMIZE
        for maximize in (spec.direction == "maximize", *flags)
    ]


def _list_values(spec: StudySpec, row: Evaluation) -> list[float] | None:
    """Return a value for each of `_list_directions`."""
    if row.mean is None:
        return None
    objectives = (metric for metric in spec.tracked_metrics if metric.is_objective)
    return [row.mean, *(row.metrics[metric.label] for metric in objectives)]


def _build_system_attributes(spec: StudySpec, row: Evaluation) -> dict[str, Any]:
    """Optuna takes a trial as feasible if none of its `constraints` is positive."""
    violations = [
        (row.metrics[metric.label] - metric.threshold) * (-1 if metric.maximize else 1)
        for metric in spec.tracked_metrics
        if metric.threshold is not None and row.metrics
    ]
    return {"constraints": violations} if violations else {}


def _number_trials(evaluations: Sequence[Evaluation]) -> dict[int, int]:
    """Optuna numbers trials consecutively, and a log restore leaves a gap in blindtune's."""
    trials = dict.fromkeys(row.trial for row in evaluations)
    return {trial: number for number, trial in enumerate(trials)}


def _list_categorical_settings(space: SearchSpace) -> list[CategoricalSetting]:
    return [setting for setting in space.settings if isinstance(setting, CategoricalSetting)]


def _has_equal_choices(setting: CategoricalSetting) -> bool:
    choices = setting.choices.tolist()
    return any(choices.index(choice) != index for index, choice in enumerate(choices))


def _build_study_attributes(study: Study, evaluations: Sequence[Evaluation]) -> dict[str, Any]:
    if (best := study.recommendation) is None:
        return {}
    trials = list(_number_trials(evaluations))
    original_trial = map_original_trials(evaluations).get(best.trial, best.trial)
    return {
        "recommended_trial": bisect.bisect_left(trials, best.trial),
        "original_trial": bisect.bisect_left(trials, original_trial),
        **build_result_fields(best),
    }


def _format_time(time: datetime) -> str:
    """Optuna 5 converts an offset to the reader's time zone. Optuna 4 cannot compare one."""
    return (time if optuna.__version__.startswith("4.") else time.astimezone()).isoformat()


def encode_optuna_journal(study: Study, evaluations: Sequence[Evaluation]) -> bytes:
    """Return the study of `build_optuna_study` as a file for Optuna's `JournalFileBackend`.

    Optuna's own writer synchronizes the file for each trial, and confuses the choices 1 and True.
    """
    space = SearchSpace(study.spec.search_space)
    distributions = {
        name: distribution_to_json(distribution)
        for name, distribution in _build_distributions(space, evaluations).items()
    }
    categories = {setting.name: setting for setting in _list_categorical_settings(space)}
    lines = []

    def append_record(op_code: int, **fields: Any) -> None:
        lines.append(msgspec.json.encode({"op_code": op_code, "worker_id": "blindtune", **fields}))

    append_record(_CREATE_STUDY, study_name=study.name, directions=_list_directions(study.spec))
    for key, value in _build_study_attributes(study, evaluations).items():
        append_record(_SET_STUDY_USER_ATTRIBUTE, study_id=0, user_attr={key: value})
    for trial in _iterate_trials(study.spec, evaluations):
        times = {
            "datetime_start": trial.datetime_start,
            "datetime_complete": trial.datetime_complete,
        }
        append_record(
            _CREATE_TRIAL,
            study_id=0,
            state=trial.state,
            values=trial.values,
            distributions={name: distributions[name] for name in trial.params},
            params={
                name: categories[name].encode_value(value) if name in categories else value
                for name, value in trial.params.items()
            },
            user_attrs=trial.user_attrs,
            system_attrs=trial.system_attrs,
            intermediate_values=trial.intermediate_values,
            **{key: _format_time(time) for key, time in times.items() if time},
        )
    return b"\n".join([*lines, b""])


def _build_distributions(
    space: SearchSpace, evaluations: Sequence[Evaluation]
) -> dict[str, BaseDistribution]:
    """A float loses its step if rounding puts a value outside Optuna's tolerance of the step."""
    distributions = {setting.name: _build_distribution(setting) for setting in space.settings}
    for name, distribution in distributions.items():
        if isinstance(distribution, FloatDistribution) and distribution.step:
            values = (row.params[name] for row in evaluations if name in row.params)
            if not all(map(distribution._contains, values)):
                distributions[name] = FloatDistribution(distribution.low, distribution.high)
    return distributions


def _build_distribution(setting: Setting) -> BaseDistribution:
    # Optuna warns about list choices and inexact steps.
    with warnings.catch_warnings(action="ignore", category=UserWarning):
        if isinstance(setting, CategoricalSetting):
            return CategoricalDistribution(setting.choices.tolist())
        low, high, is_log = setting.low, setting.high, setting.is_log
        if setting.is_integer:
            return IntDistribution(int(low), int(high), log=is_log, step=int(setting.step or 1))
        distribution = FloatDistribution(low, high, log=is_log, step=setting.step)
    # With a step such as 1/3, Optuna lowers `high` and would reject the last value.
    return distribution if distribution.high == high else FloatDistribution(low, high)


def _iterate_trials(spec: StudySpec, evaluations: Sequence[Evaluation]) -> Iterator[FrozenTrial]:
    distributions = _build_distributions(SearchSpace(spec.search_space), evaluations)
    numbers, original_trials = _number_trials(evaluations), map_original_trials(evaluations)
    for number, group in itertools.groupby(evaluations, key=lambda evaluation: evaluation.trial):
        rows = list(group)
        last_row = rows[-1]
        state = _STATES_BY_OUTCOME[last_row.outcome]
        end_time = last_row.closed_time if state.is_finished() else None
        has_values = state in (TrialState.COMPLETE, TrialState.PRUNED)
        yield _TrialTemplate(
            number=number,
            trial_id=number,
            state=state,
            value=None,
            values=_list_values(spec, last_row) if has_values else None,
            datetime_start=datetime.fromtimestamp(rows[0].opened_time),
            datetime_complete=None if end_time is None else datetime.fromtimestamp(end_time),
            params=dict(last_row.params),
            distributions={name: distributions[name] for name in last_row.params},
            intermediate_values={row.epochs: row.mean for row in rows if row.mean is not None},
            user_attrs={name: getattr(last_row, name) for name in _TRIAL_ATTRIBUTES}
            | {"original_trial": numbers[original_trials[number]]}
            | ({"metrics": last_row.metrics} if last_row.metrics else {}),
            system_attrs=_build_system_attributes(spec, last_row),
        )
