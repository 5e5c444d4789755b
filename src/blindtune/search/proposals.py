"""Chooses the configurations of new trials."""

from collections.abc import Iterator, Sequence, Set

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import Outcome
from blindtune.search.acquisition import PARENT_COUNT, search_candidates
from blindtune.search.advice import SearchLimits
from blindtune.search.completeness import spread_complete_codes
from blindtune.search.goals.guide import GoalGuide
from blindtune.search.history import History
from blindtune.search.initial_design import sample_initial_codes
from blindtune.search.model.features import Predictor
from blindtune.search.model.surrogate import Surrogate
from blindtune.search.mutation import SAMPLE_SIZE, sample_neighbors
from blindtune.search.ranking import Ranking
from blindtune.search.tournaments import MIN_TRIAL_COUNT, Tournaments

MIN_MODELED_TRIAL_COUNT = 20
MAX_ENUMERATED_COUNT = 200_000


class Proposer:
    """Draws uniformly without a `surrogate`. `predictors` come from earlier studies.

    Args:
        inferior_keys: The bytes of codes that those studies have found inferior. Only the
            surrogate proposes one while any other code is untried.
    """

    def __init__(
        self,
        space: SearchSpace,
        surrogate: Surrogate | None,
        predictors: Sequence[Predictor],
        guide: GoalGuide | None = None,
        inferior_keys: Set[bytes] = frozenset(),
    ) -> None:
        self._space, self._surrogate, self._predictors = space, surrogate, predictors
        self._tournaments = None if surrogate is None or guide else Tournaments(space, surrogate)
        self._guide, self._inferior_keys = guide, inferior_keys
        self._latest_trials: dict[bytes, int] = {}
        self._trial_count = 0

    def propose_codes(
        self,
        history: History,
        ranking: Ranking | None,
        limits: SearchLimits,
        is_complete: BoolArray,
        rng: np.random.Generator,
    ) -> FloatArray:
        """Return a code per element of `is_complete`, or fewer if no untried code is left.

        The enqueued ones come first.
        """
        enqueued = limits.enqueued[: len(is_complete)]
        is_complete = is_complete[len(enqueued) :]
        count = len(is_complete)
        if count == 0:
            return enqueued
        is_modeled = np.count_nonzero(history.release_counts) >= MIN_MODELED_TRIAL_COUNT
        chosen_count = 0
        if self._surrogate is not None and ranking is not None and is_modeled:
            preferred = self._search_model(self._surrogate, history, ranking, limits, count, rng)
            chosen_count = len(preferred)
        elif self._surrogate is None or history.has_failed.sum() > history.release_counts.sum():
            preferred = self._space.sample_codes(rng, count)
        else:
            earlier_count = len(history.codes) + len(limits.queued)
            preferred = sample_initial_codes(
                self._space, self._predictors, count, earlier_count, rng
            )
            spread_complete_codes(self._space, history, limits.queued, preferred, is_complete, rng)
        planned = np.vstack([limits.queued.codes, enqueued])
        candidates = self._defer_inferior(self._iterate_candidates(preferred, rng), chosen_count)
        return np.vstack([enqueued, *self._select_untried(history, planned, candidates, count)])

    def prepare_codes(self, history: History, ranking: Ranking, limits: SearchLimits) -> None:
        """Compute a large study's next proposals ahead of the request for them."""
        trial_count = len(history.codes) + limits.trial_count
        if self._tournaments is not None and limits.trial_count:
            ranked_codes = history.codes[np.argsort(-ranking.scores)]
            self._tournaments.prepare_codes(ranked_codes, len(ranked_codes) / trial_count)

    def _search_model(
        self,
        surrogate: Surrogate,
        history: History,
        ranking: Ranking,
        limits: SearchLimits,
        count: int,
        rng: np.random.Generator,
    ) -> FloatArray:
        ranked_codes = history.codes[np.argsort(-ranking.scores)]
        if self._guide:
            return self._guide.search_candidates(ranked_codes, count, rng)
        if not surrogate.version:
            parents = rng.choice(ranked_codes[:PARENT_COUNT], count)
            return self._space.convert_from_unit(sample_neighbors(self._space, parents, rng))
        trial_count = len(ranked_codes) + limits.trial_count
        if self._tournaments is not None and trial_count >= MIN_TRIAL_COUNT:
            progress = len(ranked_codes) / trial_count
            return self._tournaments.propose_codes(ranked_codes, progress, count, rng)
        return search_candidates(self._space, surrogate, ranked_codes, count, rng)

    def _select_untried(
        self, history: History, planned: FloatArray, candidates: Iterator[FloatArray], count: int
    ) -> list[FloatArray]:
        """A code is untried again once it is cancelled, or abandoned without a failure."""
        for trial in range(self._trial_count, len(history.codes)):
            if not history.results.is_confirmation[trial]:
                self._latest_trials[history.codes[trial].tobytes()] = trial
        self._trial_count = len(history.codes)
        lost_trials = np.concatenate(
            [history.find_trials(Outcome.ABANDONED), history.find_trials(Outcome.CANCELLED)]
        )
        repeatable = {None, *lost_trials[~history.has_failed[lost_trials].any(axis=1)].tolist()}
        planned_keys = {row.tobytes() for row in planned}
        selected: list[FloatArray] = []
        for row in candidates:
            key = row.tobytes()
            if key not in planned_keys and self._latest_trials.get(key) in repeatable:
                planned_keys.add(key)
                selected.append(row)
                if len(selected) == count:
                    break
        return selected

    def _defer_inferior(
        self, candidates: Iterator[FloatArray], chosen_count: int
    ) -> Iterator[FloatArray]:
        """Move those of `inferior_keys` to the end, except among the first `chosen_count`."""
        deferred = []
        for index, row in enumerate(candidates):
            if index >= chosen_count and row.tobytes() in self._inferior_keys:
                deferred.append(row)
            else:
                yield row
        yield from deferred

    def _iterate_candidates(
        self, preferred: FloatArray, rng: np.random.Generator
    ) -> Iterator[FloatArray]:
        """Yield `preferred`, then substitutes for its repeats: random ones, then a whole grid."""
        yield from preferred
        is_enumerable = self._space.count_grid_points() <= MAX_ENUMERATED_COUNT
        for _ in range(1 if is_enumerable else SAMPLE_SIZE):
            yield from self._space.sample_codes(rng, 2 * len(preferred) + SAMPLE_SIZE)
        if is_enumerable:
            yield from rng.permutation(self._space.enumerate_codes())
