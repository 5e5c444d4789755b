"""Drives a peer with the product's epochs and privacy budget.

Every release has all sites and the least noise that the protocol allows, and takes no time. Peers
have no end phase of their own, so the last epochs train their best paused trials to the last rung.
"""

import heapq
import math
from collections.abc import Callable
from typing import NamedTuple, Protocol

import numpy as np

from benchmarks.search.results import Incumbent, StudySummary, StudyTrace
from benchmarks.search.settings import RUNG_EPOCHS, RunSettings
from blindtune.privacy.accounting import compute_rho_budget
from blindtune.privacy.planner import divide_capacity
from blindtune.protocol.roster import compute_default_colluder_count
from blindtune.schema.arrays import FloatArray
from blindtune.schema.space import SearchSpace
from blindtune.simulation.objectives import Objective, compute_true_scores
from blindtune.simulation.scenario import PrivacyTable

END_PHASE_EPOCHS = 2 * (RUNG_EPOCHS[-1] - RUNG_EPOCHS[-2])


class Step(NamedTuple):
    """Train `trial` up to `epochs`. Trials are numbered from 0 in the order of their first step."""

    trial: int
    epochs: int
    code: FloatArray


class Release(NamedTuple):
    step: Step
    loss: float


class Tuner(Protocol):
    def suggest_step(self) -> Step: ...

    def record_release(self, release: Release) -> None: ...


# Sort keys of each trial's latest release. Reports take whichever rule serves a peer better.
RECOMMENDATION_RULES: dict[str, Callable[[Release], tuple[float, ...]]] = {
    "highest-rung": lambda release: (-release.step.epochs, release.loss),
    "any-rung": lambda release: (release.loss,),
}


class PeerStudy:
    """One study on `concurrent_trials` workers, each as fast as the median site."""

    def __init__(self, settings: RunSettings, objective: Objective, tuner: Tuner) -> None:
        self._settings, self._objective, self._tuner = settings, objective, tuner
        self._space = SearchSpace(objective.search_space)
        self._rng = np.random.default_rng([settings.seed, 2])
        privacy = PrivacyTable()
        rho = settings.budget_fraction * compute_rho_budget(privacy.epsilon, privacy.delta)
        self._precision_budget = 2 * rho * privacy.validation_records**2
        counts = np.array(settings.compute_evaluation_counts(), dtype=np.float64)
        self._rung_noise = divide_capacity(
            self._precision_budget, counts, privacy.minimum_total_noise
        )
        self._remaining_epochs = settings.compute_epoch_budget()
        self._trained_epochs = 0
        self._now = self._spent_precision = 0.0
        self._running: list[tuple[float, int, Step]] = []
        self._latest: dict[int, Release] = {}
        self._noise_sds: list[float] = []
        self._incumbents: dict[str, list[Incumbent]] = {rule: [] for rule in RECOMMENDATION_RULES}

    def run_to_completion(self) -> StudyTrace:
        """Run the study. No release is refused, so its `budget_share` can exceed 1."""
        self._start_steps()
        while self._running:
            self._now, added_epochs, step = heapq.heappop(self._running)
            self._trained_epochs += added_epochs
            self._release_step(step)
            self._update_incumbents()
            self._start_steps()
        budget_share = self._spent_precision / self._precision_budget
        noise_sd = float(np.median(self._noise_sds))
        summary = StudySummary(self._now, self._trained_epochs, budget_share, noise_sd)
        return StudyTrace(self._incumbents, summary)

    @property
    def _is_ending(self) -> bool:
        return self._remaining_epochs <= END_PHASE_EPOCHS

    def _start_steps(self) -> None:
        while len(self._running) < self._settings.concurrent_trials:
            step = self._select_final_step() if self._is_ending else self._tuner.suggest_step()
            if step is None:
                return
            previous = self._latest.get(step.trial)
            added_epochs = step.epochs - (previous.step.epochs if previous else 0)
            self._remaining_epochs -= added_epochs
            params = self._space.decode_columns(step.code[None])
            cost = self._objective.compute_epoch_costs(0, params)[0] / self._objective.site_costs[0]
            seconds = float(self._settings.seconds_per_epoch * added_epochs * cost)
            heapq.heappush(self._running, (self._now + seconds, added_epochs, step))

    def _select_final_step(self) -> Step | None:
        running_trials = {step.trial for *_, step in self._running}
        candidates = [
            release
            for trial, release in self._latest.items()
            if trial not in running_trials
            and 0 < RUNG_EPOCHS[-1] - release.step.epochs <= self._remaining_epochs
        ]
        if not candidates:
            return None
        best = min(candidates, key=lambda release: release.loss)
        return best.step._replace(epochs=RUNG_EPOCHS[-1])

    def _release_step(self, step: Step) -> None:
        site_count = self._settings.site_count
        params = self._space.decode_columns(step.code[None])
        score = compute_true_scores(self._objective, site_count, params, step.epochs)[0]
        total_noise = float(self._rung_noise[np.searchsorted(RUNG_EPOCHS, step.epochs)])
        honest_count = site_count - compute_default_colluder_count(site_count)
        self._noise_sds.append(total_noise / math.sqrt(site_count * honest_count))
        self._spent_precision += total_noise**-2
        mean = self._rng.normal(score, self._noise_sds[-1])
        release = Release(step, 1 - mean if self._objective.direction == "maximize" else mean)
        self._latest[step.trial] = release
        if not self._is_ending:
            self._tuner.record_release(release)

    def _update_incumbents(self) -> None:
        for rule, incumbents in self._incumbents.items():
            code = min(self._latest.values(), key=RECOMMENDATION_RULES[rule]).step.code
            if not incumbents or incumbents[-1].code is not code:
                incumbents.append(Incumbent(self._now, self._trained_epochs, code))
