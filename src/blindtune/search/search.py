"""The search's entry point: decides what one study starts, promotes, prunes and confirms."""

import copy
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from blindtune.schema.space import SearchSpace
from blindtune.schema.study import EndReason, Outcome, StudySpec
from blindtune.search.advice import NEW_TRIAL, Advice, SearchLimits, Steps
from blindtune.search.budget import Budget, plan_confirmations
from blindtune.search.completeness import select_complete
from blindtune.search.final_stage.stage import (
    FinalStage,
    count_early_confirmations,
    count_planned_confirmations,
)
from blindtune.search.goals.guide import GoalGuide
from blindtune.search.history import History
from blindtune.search.model.extrapolation import Extrapolation
from blindtune.search.model.features import FeatureEncoder
from blindtune.search.model.forecast import TrialModel
from blindtune.search.model.surrogate import Surrogate
from blindtune.search.proposals import MIN_MODELED_TRIAL_COUNT, Proposer
from blindtune.search.ranking import Promotions, Ranker, Ranking, queue_promotions
from blindtune.search.results import StudyResults
from blindtune.search.tournaments import MIN_TRIAL_COUNT
from blindtune.search.warm_start import (
    Source,
    derive_search_seed,
    fit_predictor,
    list_inferior_keys,
    translate_sources,
)


class Search:
    """Caches fitted models between calls. Any instance can continue a study from its results.

    Args:
        sources: The studies that `spec.warm_start` names.
    """

    _model: TrialModel
    _has_plateaued: bool
    _retests_plateau: bool
    _deferred: tuple[History, SearchLimits] | None
    _first_release_count: float

    def __init__(self, spec: StudySpec, sources: Sequence[Source] = ()) -> None:
        self._spec = spec
        self._space = SearchSpace(spec.search_space)
        translated = translate_sources(sources, self._space)
        self._predictors = [
            fit_predictor(*source, self._space) for source in translated if spec.sampler != "random"
        ]
        self._inferior_keys = list_inferior_keys([history for _, history in translated])
        self._reset_models()

    def compute_advice(self, results: StudyResults, limits: SearchLimits) -> Advice:
        """With many open trials, it leaves most refits to `run_deferred_step`."""
        if not self._extends_seen_results(results):
            self._reset_models()
        self._seen_means, self._last_key = results.means.copy(), _compute_key(results, None)
        history = History(self._spec, results)
        self._deferred = history, limits
        if (steps := self._plan_cold_steps(history, limits)) is not None:
            return Advice(steps, steps.trials[:0], None, has_result=False)
        ranking = self._ranker.rank_trials(history)
        waiting = np.setdiff1d(history.find_trials(Outcome.WAITING), limits.queued.trials)
        if self._guide and ranking:
            promotions = self._guide.queue_promotions(history, waiting)
        else:
            promotions = queue_promotions(history, ranking, waiting, self._spec.concurrent_trials)
        planned_count = count_planned_confirmations(self._spec, history, limits)
        budget = Budget(self._spec, results, limits, planned_count)

        end_reason: EndReason | None
        is_undecided = self._retests_plateau or not self._has_plateaued
        if ranking is not None and limits.trial_count and is_undecided:
            self._has_plateaued = self._detect_plateau(history, ranking)
        if limits.is_repeating:
            steps = limits.queued[:0]
            end_reason = EndReason.PLATEAU if self._has_plateaued else budget.find_end_reason()
        elif self._has_plateaued:
            # Only enqueued configurations start, and their results can end the plateau.
            self._retests_plateau |= len(limits.enqueued) > 0
            codes = limits.enqueued[: limits.step_count]
            rungs, _ = budget.charge_steps([], len(codes), len(codes))
            trials, is_complete = np.full(len(rungs), NEW_TRIAL), np.ones(len(rungs), np.bool_)
            steps = Steps(trials, rungs, codes[: len(rungs)], is_complete, ~is_complete)
            end_reason = EndReason.PLATEAU
        else:
            reserved_count = count_early_confirmations(self._spec, history, limits, budget)
            others = replace(limits, step_count=limits.step_count - reserved_count)
            steps, end_reason = self._plan_steps(history, ranking, others, budget, promotions)
        if ranking is None:
            return Advice(steps, waiting, None, end_reason)

        steps, result = self._final_stage.add_confirmations(history, ranking, limits, budget, steps)
        pruned_trials = np.setdiff1d(waiting, np.concatenate(promotions.trials))
        # The deferred refit expects the releases of these promotions too.
        history.open_trials = np.r_[history.open_trials, steps.trials[steps.trials != NEW_TRIAL]]
        return Advice(steps, pruned_trials, result, end_reason)

    def run_deferred_step(self) -> bool:
        """Refit the surrogate and prepare the next advice. Return False if nothing was pending."""
        if self._deferred is None or self._surrogate is None:
            return False
        (history, limits), self._deferred = self._deferred, None
        if history.release_counts.any():
            self._surrogate.update_model(history, is_deferred=True)
        if ranking := self._ranker.rank_trials(history):
            self._proposer.prepare_codes(history, ranking, limits)
        return True

    def _plan_cold_steps(self, history: History, limits: SearchLimits) -> Steps | None:
        """Return all requested steps without a surrogate, or None if one must be fitted now.

        A new instance of a large study does so until `concurrent_trials` further releases.
        """
        is_confirming = limits.is_repeating or history.results.is_confirmation[-1:].any()
        needs_model = is_confirming or limits.needs_result or self._guide
        if self._surrogate is None or self._surrogate.version or needs_model:
            return None
        release_count = int(history.release_counts.sum())
        self._first_release_count = first_count = min(self._first_release_count, release_count)
        is_overdue = release_count >= first_count + self._spec.concurrent_trials
        if first_count < MIN_TRIAL_COUNT or is_overdue:
            return None
        ranking = Ranker(Extrapolation()).rank_trials(history)
        waiting = np.setdiff1d(history.find_trials(Outcome.WAITING), limits.queued.trials)
        promotions = queue_promotions(history, ranking, waiting, self._spec.concurrent_trials)
        budget = Budget(self._spec, history.results, limits, plan_confirmations(self._spec))
        steps, end_reason = self._plan_steps(history, ranking, limits, budget, promotions)
        return None if end_reason or len(steps) < limits.step_count else steps

    def _plan_steps(
        self,
        history: History,
        ranking: Ranking | None,
        limits: SearchLimits,
        budget: Budget,
        promotions: Promotions,
    ) -> tuple[Steps, EndReason | None]:
        initial_budget = copy.deepcopy(budget)
        rungs, ordinals = budget.charge_steps(promotions.gains, *[limits.step_count] * 2)
        is_complete = select_complete(rungs, ordinals, self._spec.rung_epochs)[rungs == 0]
        seed = derive_search_seed(self._spec)
        rng = np.random.default_rng([seed, len(history.codes), len(limits.queued)])
        new_codes = self._proposer.propose_codes(history, ranking, limits, is_complete, rng)
        if is_exhausted := len(new_codes) < len(is_complete):
            budget, start_count = initial_budget, len(new_codes)
            rungs, ordinals = budget.charge_steps(promotions.gains, limits.step_count, start_count)

        trials = np.full(len(rungs), NEW_TRIAL)
        for rung in range(1, history.rung_count):
            trials[rungs == rung] = promotions.trials[rung][: np.count_nonzero(rungs == rung)]
        codes = np.zeros((len(rungs), len(self._space.names)))
        codes[rungs == 0], codes[rungs > 0] = new_codes, history.codes[trials[rungs > 0]]
        is_complete = select_complete(rungs, ordinals, self._spec.rung_epochs)
        steps = Steps(trials, rungs, codes, is_complete, np.zeros(len(rungs), dtype=np.bool_))
        return steps, EndReason.SPACE_EXHAUSTED if is_exhausted else budget.find_end_reason()

    def _detect_plateau(self, history: History, ranking: Ranking) -> bool:
        """Return whether `plateau_trials` released trials were proposed after the best results.

        The best results are the incumbent and each rung's best release. The initial design and the
        trials that started concurrently with one of those could not learn from it, so none counts.
        Pure noise counts as no release.
        """
        spec = self._spec
        if spec.plateau_trials is None:
            return False
        best_trials = np.where(history.is_precise, history.scores, -np.inf).argmax(axis=0)
        design_count = 0 if spec.sampler == "random" else MIN_MODELED_TRIAL_COUNT
        is_informative = history.release_counts > history.is_pure_noise.sum(axis=1)
        design_trials = np.flatnonzero(is_informative)[:design_count]
        trials = np.r_[ranking.trials[0], best_trials, design_trials]
        next_trials = trials + spec.concurrent_trials
        if history.results.next_trials is not None:
            next_trials = history.results.next_trials[trials].clip(trials + 1, next_trials)
        return bool(np.count_nonzero(is_informative[next_trials.max() :]) >= spec.plateau_trials)

    def _reset_models(self) -> None:
        surrogate, encoder = None, FeatureEncoder(self._space, self._predictors)
        if self._spec.sampler != "random":
            surrogate = Surrogate(encoder, self._spec.rung_epochs)
        self._surrogate, self._model = surrogate, surrogate or Extrapolation(encoder)
        self._deferred, self._first_release_count = None, np.inf
        self._guide = GoalGuide(self._spec, self._model) if self._spec.tracked_metrics else None
        self._ranker = self._guide or Ranker(self._model)
        self._final_stage = FinalStage(self._spec, self._model, self._guide)
        self._proposer = Proposer(
            self._space, surrogate, self._predictors, self._guide, self._inferior_keys
        )
        self._has_plateaued = self._retests_plateau = False
        self._seen_means = np.zeros((0, len(self._spec.rung_epochs)))
        self._last_key = b""

    def _extends_seen_results(self, results: StudyResults) -> bool:
        """Return False after a roster change, or if a new leader lacks uncommitted results."""
        seen_count = len(self._seen_means)
        if _compute_key(results, seen_count) != self._last_key:
            return False
        means = results.means[:seen_count]
        return len(means) == seen_count and bool(
            ((means == self._seen_means) | np.isnan(self._seen_means)).all()
        )


def _compute_key(results: StudyResults, trial_count: int | None) -> bytes:
    """Return the bytes of the population and of the last of the first `trial_count` codes."""
    population = results.population
    arrays = results.codes[:trial_count][-1:], population.weights, population.group_indices
    return b"".join(array.tobytes() for array in arrays)
