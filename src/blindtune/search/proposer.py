"""The search's entry point for one study: proposals, promotion forecasts and the recommendation."""

from collections.abc import Iterator

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import Outcome, Recommendation, StudySpec
from blindtune.search.features import FeatureEncoder
from blindtune.search.forecaster import Forecaster
from blindtune.search.old_initial_design import sample_initial_codes
from blindtune.search.old_warm_start import translate_results
from blindtune.search.recommender import Recommender, recommend_observed_trial
from blindtune.search.regions import RegionSearch
from blindtune.search.results import StudyResults
from blindtune.search.scheduler import find_final_trial
from blindtune.search.surrogate import Surrogate

MIN_MODELED_TRIAL_COUNT = 14
# A study ranks about this many candidates in all, within the bounds per proposal.
CANDIDATE_BUDGET = 20_000
TOURNAMENT_SIZE_BOUNDS = (12, 200)
MAX_ENUMERATED_COUNT = 200_000
_RANDOM_BATCH_LIMIT = 20


class Proposer:
    """Caches fitted models between calls. Any instance can continue a study from its results."""

    def __init__(
        self, spec: StudySpec, warm_start: tuple[StudySpec, StudyResults] | None = None
    ) -> None:
        self._spec = spec
        self._space = SearchSpace(spec.search_space)
        self._encoder = FeatureEncoder(self._space)
        self._warm_start_surrogate: Surrogate | None = None
        self._warm_start_regions: RegionSearch | None = None
        self._recommendation: tuple[tuple[int, bool], Recommendation] | None = None
        if warm_start is not None:
            self._fit_warm_start(*warm_start)
        self._reset_models()

    def propose_trials(self, results: StudyResults, count: int, queued: FloatArray) -> FloatArray:
        """Return `count` codes. They repeat a trial or `queued` only if the space is exhausted."""
        has_model = self._update_models(results)
        rng = np.random.default_rng([self._spec.seed, len(results.codes), len(queued)])
        taken_keys = {row.tobytes() for row in queued}

        def find_repeats(codes: FloatArray) -> BoolArray:
            keys = (row.tobytes() for row in codes)
            return np.array([key in self._started_keys or key in taken_keys for key in keys])

        if has_model:
            self._regions.update_centers(results.codes, rng)
        regions = self._regions if has_model else self._warm_start_regions
        if self._spec.sampler == "random" or count == 0:
            preferred = self._space.sample_codes(rng, count)
        elif regions is None:
            preferred = sample_initial_codes(self._space, count, rng)
        else:
            progress = (len(results.codes) + len(queued) + count) / self._spec.trial_count
            size = int(np.clip(CANDIDATE_BUDGET // self._spec.trial_count, *TOURNAMENT_SIZE_BOUNDS))
            preferred = regions.propose_codes(count, progress, size, find_repeats, rng)
        final_trial = find_final_trial(self._spec, results)
        final_index = -1 if final_trial is None else final_trial - len(results.codes) - len(queued)
        if has_model and 0 <= final_index < count:
            final_code = self._regions.find_best_code(find_repeats, rng)
            if not find_repeats(final_code[None])[0]:
                taken_keys.add(final_code.tobytes())
                others = self._select_distinct_codes(preferred, count - 1, taken_keys, rng)
                return np.insert(others, final_index, final_code, axis=0)
        return self._select_distinct_codes(preferred, count, taken_keys, rng)

    def forecast_scores(self, results: StudyResults) -> FloatArray | None:
        """Return the value for `StudyResults.forecasts`, or None while there is no surrogate."""
        if not self._update_models(results) or len(self._spec.rung_epochs) == 1:
            return None
        return self._forecaster.update_forecasts(results)

    def recommend_trial(self, results: StudyResults) -> Recommendation | None:
        """Return the best trial, or None before the first release."""
        if not self._update_models(results):
            return recommend_observed_trial(self._spec, results)
        is_final = Outcome.OPEN.value not in results.outcomes
        cache_key = self._surrogate.release_count, is_final
        if self._recommendation is None or self._recommendation[0] != cache_key:
            self._recommendation = cache_key, self._recommender.recommend_trial(is_final=is_final)
        return self._recommendation[1]

    def _select_distinct_codes(
        self, preferred: FloatArray, count: int, taken_keys: set[bytes], rng: np.random.Generator
    ) -> FloatArray:
        """Return `count` rows of `preferred` or substitutes, and add them to `taken_keys`."""
        if count == 0:
            return preferred[:0]
        proposals: list[FloatArray] = []
        for candidates in self._iterate_candidates(preferred, rng):
            for row in candidates:
                key = row.tobytes()
                if key not in self._started_keys and key not in taken_keys:
                    taken_keys.add(key)
                    proposals.append(row)
                    if len(proposals) == count:
                        return np.array(proposals)
        return np.vstack([*proposals, preferred[: count - len(proposals)]])

    def _iterate_candidates(
        self, preferred: FloatArray, rng: np.random.Generator
    ) -> Iterator[FloatArray]:
        """Yield `preferred`, then substitutes for its repeats: random ones, then a whole grid."""
        yield preferred
        is_enumerable = self._space.count_grid_points() <= MAX_ENUMERATED_COUNT
        for _ in range(1 if is_enumerable else _RANDOM_BATCH_LIMIT):
            yield self._space.sample_codes(rng, 2 * len(preferred) + 100)
        if is_enumerable:
            yield rng.permutation(self._space.enumerate_codes())

    def _fit_warm_start(self, spec: StudySpec, results: StudyResults) -> None:
        results = translate_results(spec, results, self._space)
        if self._is_modeled(results):
            self._warm_start_surrogate = Surrogate(spec, self._encoder)
            self._warm_start_surrogate.update_models(results)
            self._warm_start_regions = RegionSearch(self._space, self._warm_start_surrogate)
            rng = np.random.default_rng(self._spec.seed)
            self._warm_start_regions.update_centers(results.codes, rng)

    def _reset_models(self) -> None:
        self._surrogate = Surrogate(self._spec, self._encoder, self._warm_start_surrogate)
        self._regions = RegionSearch(self._space, self._surrogate)
        self._forecaster = Forecaster(self._spec, self._surrogate)
        self._recommender = Recommender(self._spec, self._surrogate)
        self._recommendation = None
        self._started_keys: set[bytes] = set()
        self._seen_means: FloatArray = np.zeros((0, len(self._spec.rung_epochs)))
        self._last_key = b""

    def _is_modeled(self, results: StudyResults) -> bool:
        trial_count = np.count_nonzero(~np.isnan(results.means[:, 0]))
        return self._spec.sampler != "random" and bool(trial_count >= MIN_MODELED_TRIAL_COUNT)

    def _update_models(self, results: StudyResults) -> bool:
        """Catch up with `results`, and return whether the surrogate is in use."""
        if not self._extends_seen_results(results):
            self._reset_models()
        self._started_keys.update(row.tobytes() for row in results.codes[len(self._seen_means) :])
        self._seen_means, self._last_key = results.means.copy(), results.codes[-1:].tobytes()
        if not self._is_modeled(results):
            return False
        self._surrogate.update_models(results)
        return True

    def _extends_seen_results(self, results: StudyResults) -> bool:
        """Return False after a change of leader discarded uncommitted trials or releases."""
        seen_count = len(self._seen_means)
        if results.codes[:seen_count][-1:].tobytes() != self._last_key:
            return False
        means = results.means[:seen_count]
        return len(means) == seen_count and bool(
            ((means == self._seen_means) | np.isnan(self._seen_means)).all()
        )


def create_proposer(
    spec: StudySpec, warm_start: tuple[StudySpec, StudyResults] | None = None
) -> Proposer:
    """Return the proposer of a study, optionally informed by an earlier study and its results."""
    return Proposer(spec, warm_start)
