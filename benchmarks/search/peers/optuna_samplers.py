"""Optuna's TPE and Gaussian-process samplers under pausing ASHA."""

import math
from typing import Any

import optuna
from optuna.trial import TrialState

from benchmarks.search.peers.halving import run_asha
from benchmarks.search.peers.spaces import encode_active_params
from benchmarks.search.peers.study import Release
from benchmarks.search.results import StudyTrace
from benchmarks.search.settings import RunSettings
from blindtune.schema.arrays import FloatArray
from blindtune.simulation.objectives import Objective

# `GPSampler` takes cubic time per proposal, so it would need hours for a study of 5,000 trials. It
# sees at most this many of the best, latest and running trials. Studies of 300 trials have fewer.
BEST_TRIAL_COUNT = 150
LATEST_TRIAL_COUNT = 150
RUNNING_TRIAL_COUNT = 16
# Its line search over a wider integer range takes three quarters of its time, so it gets such a
# setting as a float, which is then rounded.
MAX_GP_INTEGER_COUNT = 16

optuna.logging.set_verbosity(optuna.logging.ERROR)


def _convert_definition(
    definition: dict[str, Any], max_integer_count: float
) -> optuna.distributions.BaseDistribution:
    if definition["type"] == "categorical":
        return optuna.distributions.CategoricalDistribution(definition["choices"])
    low, high, is_log = definition["low"], definition["high"], definition.get("log", False)
    if definition["type"] == "int" and high - low < max_integer_count:
        return optuna.distributions.IntDistribution(low, high, is_log)
    return optuna.distributions.FloatDistribution(low, high, is_log)


class _OptunaSampler:
    max_integer_count = math.inf

    def __init__(self, objective: Objective, sampler: optuna.samplers.BaseSampler) -> None:
        self._definitions = objective.search_space
        self._distributions = {
            name: _convert_definition(definition, self.max_integer_count)
            for name, definition in self._definitions.items()
        }
        self._study = optuna.create_study(direction="minimize", sampler=sampler)
        self._told_trials: dict[int, optuna.trial.FrozenTrial] = {}

    def sample_code(self) -> FloatArray:
        params = {
            name: round(value) if self._definitions[name]["type"] == "int" else value
            for name, value in self._study.ask(self._distributions).params.items()
        }
        return encode_active_params(self._definitions, params)


class _LearningCurveSampler(_OptunaSampler):
    """Presents each trial as pruned at its latest rung: TPE ranks by rung, and then by loss."""

    def record_release(self, release: Release) -> None:
        trial = release.step.trial
        if trial not in self._told_trials:
            self._study.tell(trial, state=TrialState.PRUNED)
            self._told_trials[trial] = self._study.get_trials(deepcopy=False)[trial]
        # Optuna cannot resume a finished trial, so this updates the stored one.
        self._told_trials[trial].intermediate_values[release.step.epochs] = release.loss


class _FirstReleaseSampler(_OptunaSampler):
    """Tells each trial's first loss: `GPSampler` has no notion of fidelity."""

    max_integer_count = MAX_GP_INTEGER_COUNT

    def record_release(self, release: Release) -> None:
        trial = release.step.trial
        if trial not in self._told_trials:
            self._told_trials[trial] = self._study.tell(trial, release.loss)


class _BoundedGpSampler(optuna.samplers.GPSampler):
    def _sample_relative_impl(
        self, study: Any, completed_trials: Any, running_trials: Any, search_space: Any
    ) -> dict[str, Any]:
        earlier = sorted(completed_trials[:-LATEST_TRIAL_COUNT], key=lambda trial: trial.value)
        visible = earlier[:BEST_TRIAL_COUNT] + completed_trials[-LATEST_TRIAL_COUNT:]
        return super()._sample_relative_impl(
            study, visible, running_trials[-RUNNING_TRIAL_COUNT:], search_space
        )


def run_tpe(settings: RunSettings, objective: Objective, **options: Any) -> StudyTrace:
    tpe = optuna.samplers.TPESampler(seed=settings.seed, **options)
    return run_asha(settings, objective, _LearningCurveSampler(objective, tpe))


def run_univariate_tpe(settings: RunSettings, objective: Objective) -> StudyTrace:
    """The best TPE on the tuning problems. The multivariate default converges prematurely."""
    return run_tpe(settings, objective, multivariate=False, constant_liar=True)


def run_gaussian_process(settings: RunSettings, objective: Objective) -> StudyTrace:
    sampler = _FirstReleaseSampler(objective, _BoundedGpSampler(seed=settings.seed))
    return run_asha(settings, objective, sampler)
