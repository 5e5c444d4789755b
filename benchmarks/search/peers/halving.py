"""Pausing ASHA (Li et al., 2020) over any sampler, and two samplers without a model."""

import bisect
from typing import Protocol

import numpy as np

from benchmarks.search.peers.study import PeerStudy, Release, Step
from benchmarks.search.results import StudyTrace
from benchmarks.search.settings import REDUCTION_FACTOR, RunSettings
from blindtune.schema.arrays import FloatArray
from blindtune.schema.space import SearchSpace
from blindtune.simulation.objectives import Objective


class Sampler(Protocol):
    def sample_code(self) -> FloatArray: ...

    def record_release(self, release: Release) -> None: ...


class PausingAsha:
    """Resumes a paused trial in the best third of its rung, the highest first, or starts one."""

    def __init__(self, sampler: Sampler, rung_epochs: tuple[int, ...]) -> None:
        self._sampler, self._rung_epochs = sampler, rung_epochs
        self._codes: list[FloatArray] = []
        self._target_rungs: list[int] = []
        self._rankings: list[list[tuple[float, int]]] = [[] for _ in rung_epochs]

    def suggest_step(self) -> Step:
        for rung, ranking in reversed(list(enumerate(self._rankings[:-1]))):
            for _, trial in ranking[: len(ranking) // REDUCTION_FACTOR]:
                if self._target_rungs[trial] == rung:
                    self._target_rungs[trial] += 1
                    return Step(trial, self._rung_epochs[rung + 1], self._codes[trial])
        self._codes.append(self._sampler.sample_code())
        self._target_rungs.append(0)
        return Step(len(self._codes) - 1, self._rung_epochs[0], self._codes[-1])

    def record_release(self, release: Release) -> None:
        trial = release.step.trial
        bisect.insort(self._rankings[self._target_rungs[trial]], (release.loss, trial))
        self._sampler.record_release(release)


class RandomSampler:
    """Uniform settings, each of which is at a bound instead with `bound_probability`."""

    def __init__(self, objective: Objective, seed: int, bound_probability: float) -> None:
        self._space = SearchSpace(objective.search_space)
        self._rng = np.random.default_rng([seed, 3])
        self._bound_probabilities = bound_probability * (self._space.choice_counts == 0)

    def sample_code(self) -> FloatArray:
        point, draws = self._rng.random((2, 1, len(self._space.names)))
        point = np.where(draws < self._bound_probabilities, point.round(), point)
        return self._space.convert_from_unit(point)[0]

    def record_release(self, release: Release) -> None:
        """Ignore the release."""


def run_asha(settings: RunSettings, objective: Objective, sampler: Sampler) -> StudyTrace:
    tuner = PausingAsha(sampler, settings.rung_epochs)
    return PeerStudy(settings, objective, tuner).run_to_completion()


def run_random(settings: RunSettings, objective: Objective) -> StudyTrace:
    return run_asha(settings, objective, RandomSampler(objective, settings.seed, 0.0))


def run_bounds_control(settings: RunSettings, objective: Objective) -> StudyTrace:
    """A method that does not beat this one has only found that the optima lie on the bounds."""
    return run_asha(settings, objective, RandomSampler(objective, settings.seed, 2 / 3))
