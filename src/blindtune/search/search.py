"""The search's entry point: advises one study on what to start, promote, prune and confirm."""

from collections.abc import Sequence

import numpy as np
from scipy.special import ndtri

from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import EndReason, Outcome, Recommendation, StudySpec
from blindtune.search.advice import NEW_TRIAL, Advice, SearchLimits, Steps
from blindtune.search.budget import Budget, count_confirmations
from blindtune.search.completeness import select_complete
from blindtune.search.confirmation import CandidatePrior, recommend_confirmed
from blindtune.search.finalists import Finalists
from blindtune.search.history import History
from blindtune.search.model.extrapolation import Extrapolation
from blindtune.search.model.features import FeatureEncoder
from blindtune.search.model.forecast import TrialModel
from blindtune.search.model.surrogate import Surrogate
from blindtune.search.proposals import Proposer
from blindtune.search.ranking import Ranker, Ranking, queue_promotions
from blindtune.search.results import StudyResults
from blindtune.search.warm_start import Source, fit_predictors

_INTERVAL_STANDARD_SCORES = ndtri(np.array([0.5, 0.05, 0.95]))


class Search:
    """Caches fitted models between calls. Any instance can continue a study from its results.

    Args:
        sources: The studies that `spec.warm_start` names.
    """

    def __init__(self, spec: StudySpec, sources: Sequence[Source] = ()) -> None:
        self._spec = spec
        self._space = SearchSpace(spec.search_space)
        self._baseline = self._space.encode_params([] if spec.baseline is None else [spec.baseline])
        self._predictors = fit_predictors(() if spec.sampler == "random" else sources, self._space)
        self._reset_models()

    def advise(self, results: StudyResults, limits: SearchLimits) -> Advice:
        if not self._extends_seen_results(results):
            self._reset_models()
        self._seen_means, self._last_key = results.means.copy(), results.codes[-1:].tobytes()
        history = History(self._spec, results)
        ranking = self._ranker.rank_trials(history)
        waiting = np.setdiff1d(history.find_trials(Outcome.WAITING), limits.queued.trials)
        promotions = queue_promotions(history, ranking, waiting, self._spec.concurrent_trials)
        finalists = Finalists(history, limits.queued, count_confirmations(self._spec))
        budget = Budget(self._spec, results, limits, finalists.missing_count)

        if ranking is not None and limits.trial_count and self._has_plateaued(history, ranking):
            steps = Steps.create_empty(len(self._space.names))
            end_reason: EndReason | None = EndReason.PLATEAU
        else:
            steps, end_reason = self._plan_steps(history, ranking, limits, budget, promotions)
        active_rungs = np.r_[
            history.release_counts[history.open_trials], limits.queued.rungs, steps.rungs
        ]
        if ranking is not None and (active_rungs >= max(history.rung_count - WAIT, 1)).all():
            count = min(budget.confirmation_count, limits.step_count - len(steps))
            extra = self._baseline
            if FINAL and count and results.is_confirmation.sum() < 2:
                extra = propose_codes(Region.create_unbounded(self._space), self._model, history.codes[ranking.trials[:16]], 1, np.random.default_rng(0), FINAL)[:1]
            steps += self._build_confirmations(
                finalists.select_codes(ranking, extra, count)
            )

        recommendation = None
        if ranking is not None:
            if not finalists.is_pending and not steps.is_confirmation.any():
                recommendation = recommend_confirmed(self._spec, results, lambda codes: self._predict_prior(history, codes))
            recommendation = recommendation or self._recommend_leader(history, ranking)
        pruned_trials = np.setdiff1d(waiting, np.concatenate(promotions))
        return Advice(steps, pruned_trials, recommendation, end_reason)

    def _plan_steps(
        self,
        history: History,
        ranking: Ranking | None,
        limits: SearchLimits,
        budget: Budget,
        promotions: list[IntArray],
    ) -> tuple[Steps, EndReason | None]:
        candidate_counts = np.array([limits.step_count, *map(len, promotions[1:])])
        start_count = budget.count_starts(candidate_counts, limits.step_count)
        rng = np.random.default_rng([self._spec.seed, len(history.codes), len(limits.queued)])
        new_codes = self._proposer.propose_codes(history, ranking, limits, start_count, rng)
        is_exhausted = len(new_codes) < start_count
        if is_exhausted:
            candidate_counts[0] = len(new_codes)
        rungs, ordinals = budget.charge_steps(candidate_counts, limits.step_count)

        trials = np.full(len(rungs), NEW_TRIAL)
        for rung in range(1, history.rung_count):
            trials[rungs == rung] = promotions[rung][: np.count_nonzero(rungs == rung)]
        codes = np.zeros((len(rungs), len(self._space.names)))
        codes[rungs == 0], codes[rungs > 0] = new_codes, history.codes[trials[rungs > 0]]
        is_complete = select_complete(rungs, ordinals, self._spec.rung_epochs)
        steps = Steps(trials, rungs, codes, is_complete, np.zeros(len(rungs), dtype=np.bool_))
        return steps, EndReason.SPACE_EXHAUSTED if is_exhausted else budget.find_end_reason()

    def _build_confirmations(self, codes: FloatArray) -> Steps:
        rungs = np.full(len(codes), len(self._spec.rung_epochs) - 1)
        flags = np.ones(len(codes), dtype=np.bool_)
        return Steps(np.full(len(codes), NEW_TRIAL), rungs, codes, flags, flags)

    def _has_plateaued(self, history: History, ranking: Ranking) -> bool:
        """Return whether `plateau_trials` followed the first trial that is about the best."""
        if self._spec.plateau_trials is None:
            return False
        forecast = ranking.forecast
        first_trial = ranking.trials[forecast.means >= ranking.incumbent - forecast.sds[0]].min()
        later_count = np.count_nonzero(history.release_counts[first_trial + 1 :])
        is_confirming = history.results.is_confirmation.any()
        return bool(is_confirming or later_count >= self._spec.plateau_trials)

    def _recommend_leader(self, history: History, ranking: Ranking) -> Recommendation:
        values = ranking.incumbent + ranking.forecast.sds[0] * _INTERVAL_STANDARD_SCORES
        scores = np.clip(self._model.convert_to_scores(values), 0.0, 1.0)
        estimate, *bounds = (history.worst_score + history.score_span * scores).tolist()
        return Recommendation(int(ranking.trials[0]), estimate, min(bounds), max(bounds))

    def _predict_prior(self, history: History, codes: FloatArray) -> CandidatePrior:
        trials = {history.codes[t].tobytes(): t for t in np.argsort(history.release_counts)}
        forecast = self._model.forecast_trials(np.array([trials[row.tobytes()] for row in codes]))
        values = forecast.means + np.outer([-1, 0, 1], forecast.sds)
        lower, means, upper = history.worst_score + history.score_span * self._model.convert_to_scores(values)
        return CandidatePrior(
            means,
            np.diag((upper - lower) ** 2 / 4),
            np.tile(history.score_span * self._model.group_offsets, (len(codes), 1)),
            np.tile(abs(history.score_span) * self._model.group_sds, (len(codes), 1)),
        )

    def _reset_models(self) -> None:
        surrogate = None
        if self._spec.sampler != "random":
            encoder = FeatureEncoder(self._space, self._predictors)
            surrogate = Surrogate(encoder, self._spec.rung_epochs)
        self._model: TrialModel = surrogate or Extrapolation()
        self._ranker = Ranker(self._model)
        self._proposer = Proposer(self._space, surrogate, self._predictors)
        self._seen_means: FloatArray = np.zeros((0, len(self._spec.rung_epochs)))
        self._last_key = b""

    def _extends_seen_results(self, results: StudyResults) -> bool:
        """Return False after a change of leader discarded uncommitted trials or releases."""
        seen_count = len(self._seen_means)
        if results.codes[:seen_count][-1:].tobytes() != self._last_key:
            return False
        means = results.means[:seen_count]
        return len(means) == seen_count and bool(
            ((means == self._seen_means) | np.isnan(self._seen_means)).all()
        )


WAIT = 1
FINAL = 0.4
from blindtune.search.acquisition import propose_codes, Region
