"""Runs a `Search` against ideal sites in virtual time, and checks every advice's contract."""

import heapq
import time
from collections.abc import Callable, Sequence

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import Outcome, StudySpec
from blindtune.search.advice import NEW_TRIAL, Advice, SearchLimits, Steps
from blindtune.search.results import Population, StudyResults
from blindtune.search.search import Search
from blindtune.search.warm_start import Source
from blindtune.simulation.objectives import Objective, Params, compute_site_scores

ROUND_SECONDS = 3.0
PARTIAL_QUANTILE = 0.8


def build_spec(objective: Objective, **fields: object) -> StudySpec:
    return StudySpec(
        name="study",
        trainer="trainer",
        search_space=objective.search_space,
        direction=objective.direction,
        **fields,
    )


class DrivenStudy:
    """Every site is its own group. A partial evaluation lacks the slowest fifth of the sites.

    Args:
        noise_sds: The noise of a mean, for all rungs or for each.
        find_failures: Maps settings and rungs to whether the trainers fail.
    """

    def __init__(
        self,
        objective: Objective,
        spec: StudySpec,
        noise_sds: float | FloatArray = 0.002,
        precision: float = np.inf,
        sources: Sequence[Source] = (),
        find_failures: Callable[[Params, IntArray], BoolArray] = lambda _, rungs: rungs < 0,
    ) -> None:
        self.objective, self.spec, self.precision = objective, spec, precision
        self.space = SearchSpace(spec.search_space)
        self.search = Search(spec, sources)
        self.now = self.search_seconds = 0.0
        self.epochs = self.max_waiting_count = 0
        self.advice: Advice | None = None
        self.recommended_trials: list[tuple[float, int]] = []
        self._find_failures = find_failures
        self._noise_sds = np.broadcast_to(noise_sds, len(spec.rung_epochs))
        self._rng = np.random.default_rng([spec.seed, 2])
        self._enqueued = self.space.complete_params(spec.enqueued)
        self._events: list[tuple[float, int, int]] = []
        self._count = 0
        costs = objective.site_costs
        self._members = np.array([costs <= np.quantile(costs, PARTIAL_QUANTILE), costs > 0])
        shape = (5 * spec.trial_count + 100, len(spec.rung_epochs))
        self._columns = {
            "codes": np.zeros((shape[0], len(self.space.names))),
            "means": np.full(shape, np.nan),
            "noise_sds": np.full(shape, np.nan),
            "outcomes": np.zeros(shape, np.uint8),
            "cohorts": np.zeros((*shape, -(-len(costs) // 8)), np.uint8),
            "split_weights": np.ones(shape),
            "is_complete": np.zeros(shape, np.bool_),
            "has_failed": np.zeros(shape, np.bool_),
            "is_confirmation": np.zeros(shape[0], np.bool_),
        }
        self._population = Population(np.ones(len(costs)), np.arange(len(costs)))

    def get_results(self) -> StudyResults:
        columns = {name: column[: self._count] for name, column in self._columns.items()}
        return StudyResults(**columns, population=self._population)

    def run_study(self) -> "DrivenStudy":
        while self.run_step():
            pass
        return self

    def run_step(self) -> bool:
        """Follow one advice and release the next second's evaluations. False at the end."""
        self._follow_advice()
        if not self._events:
            return False
        self.now, due = self._events[0][0], []
        while self._events and self._events[0][0] == self.now:
            due.append(heapq.heappop(self._events)[1:])
        self._release_evaluations(*np.array(due).T)
        return True

    def compute_true_scores(self, trials: Sequence[int]) -> FloatArray:
        """Return all-site, last-rung scores, negated if the study minimizes."""
        scores = self._compute_site_scores(np.array(trials), self.spec.rung_epochs[-1]).mean(axis=1)
        return scores if self.spec.direction == "maximize" else -scores

    def compute_final_score(self) -> float:
        return float(self.compute_true_scores([self.advice.recommendation.trial])[0])

    def _compute_site_scores(self, trials: IntArray, epochs: IntArray | int) -> FloatArray:
        params = self.space.decode_columns(self._columns["codes"][trials])
        return compute_site_scores(self.objective, self._members.shape[1], params, epochs)

    def build_limits(self) -> SearchLimits:
        results, spec = self.get_results(), self.spec
        is_counted = ~results.is_confirmation & (results.outcomes != Outcome.ABANDONED).all(axis=1)
        return SearchLimits(
            step_count=spec.concurrent_trials - len(self._events),
            queued=Steps.create_empty(len(self.space.names)),
            enqueued=self._enqueued[np.count_nonzero(~results.is_confirmation) :],
            trial_count=spec.trial_count - int(is_counted.sum()),
            precision=self.precision,
            rung_precisions=self._noise_sds**-2,
            confirmation_precision=self._noise_sds[-1] ** -2,
            epochs=(spec.max_epochs or np.inf) - self.epochs,
            time_fraction=self.now / (spec.max_seconds or np.inf),
        )

    def _follow_advice(self) -> None:
        results, spec, limits = self.get_results(), self.spec, self.build_limits()
        start = time.process_time()
        self.advice = advice = self.search.compute_advice(results, limits)
        self.search.run_deferred_step()
        self.search_seconds += time.process_time() - start
        if advice.recommendation is not None:
            self.recommended_trials.append((self.now, advice.recommendation.trial))
        for trial in advice.pruned_trials:
            (rung,) = np.flatnonzero(results.outcomes[trial] == Outcome.WAITING)
            results.outcomes[trial, rung] = Outcome.PRUNED
        steps = advice.steps
        assert len(steps) <= limits.step_count
        assert np.count_nonzero((steps.rungs == 0) & ~steps.is_confirmation) <= limits.trial_count
        assert self.space.validate_codes(steps.codes).all()
        for index in range(len(steps)):
            self._open_evaluation(steps, index)
        assert self.precision >= 0 and self.epochs <= (spec.max_epochs or np.inf)
        waiting_count = np.count_nonzero(results.outcomes == Outcome.WAITING)
        self.max_waiting_count = max(self.max_waiting_count, waiting_count)

    def _open_evaluation(self, steps: Steps, index: int) -> None:
        columns, trial, rung = self._columns, int(steps.trials[index]), int(steps.rungs[index])
        epochs = self.spec.rung_epochs[rung]
        if trial == NEW_TRIAL:
            trial, self._count = self._count, self._count + 1
            columns["codes"][trial] = steps.codes[index]
            columns["is_confirmation"][trial] = steps.is_confirmation[index]
        else:
            assert columns["outcomes"][trial, rung - 1] == Outcome.WAITING
            columns["outcomes"][trial, rung - 1] = Outcome.PROMOTED
            epochs -= self.spec.rung_epochs[rung - 1]
        columns["outcomes"][trial, rung] = Outcome.OPEN
        is_complete = steps.is_complete[index] or steps.is_confirmation[index]
        columns["is_complete"][trial, rung] = is_complete
        self.epochs += epochs
        self.precision -= self._noise_sds[rung] ** -2
        cost = self.objective.site_costs[self._members[int(is_complete)]].max()
        heapq.heappush(self._events, (self.now + ROUND_SECONDS + round(epochs * cost), trial, rung))

    def _release_evaluations(self, trials: IntArray, rungs: IntArray) -> None:
        columns = self._columns
        has_failed = self._find_failures(self.space.decode_columns(columns["codes"][trials]), rungs)
        columns["has_failed"][trials, rungs] = has_failed
        is_last = rungs == len(self.spec.rung_epochs) - 1
        columns["outcomes"][trials, rungs] = np.select(
            [has_failed, is_last], [Outcome.ABANDONED, Outcome.COMPLETED], Outcome.WAITING
        )
        trials, rungs = trials[~has_failed], rungs[~has_failed]
        members = self._members[columns["is_complete"][trials, rungs].astype(int)]
        scores = self._compute_site_scores(trials, np.array(self.spec.rung_epochs)[rungs])
        means = (scores * members).sum(axis=1) / members.sum(axis=1)
        columns["means"][trials, rungs] = self._rng.normal(means, self._noise_sds[rungs])
        columns["noise_sds"][trials, rungs] = self._noise_sds[rungs]
        columns["cohorts"][trials, rungs] = np.packbits(members, axis=1, bitorder="little")
