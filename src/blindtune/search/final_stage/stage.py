"""Applies the result rule to a running study: when it confirms, and within which limits."""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from blindtune.schema.arrays import FloatArray
from blindtune.schema.study import (
    EndReason,
    Estimate,
    Outcome,
    ProvisionalReason,
    Recommendation,
    StudySpec,
)
from blindtune.search.advice import NEW_TRIAL, SearchLimits, Steps
from blindtune.search.budget import (
    MIN_TRIAL_COUNT,
    OVERLAP_SHARE,
    Budget,
    count_overlapping_trials,
    count_required_confirmations,
    plan_confirmations,
)
from blindtune.search.codes import encode_baseline, match_codes
from blindtune.search.final_stage.batch import (
    ATTEMPTS_PER_RELEASE,
    MAX_SEED_COUNT,
    RIVAL_BATCH_SIZE,
    Request,
)
from blindtune.search.final_stage.candidates import build_table
from blindtune.search.final_stage.rule import compute_decision
from blindtune.search.goals.candidates import add_goal_result, add_goal_table
from blindtune.search.goals.guide import GoalGuide
from blindtune.search.history import History
from blindtune.search.model.forecast import TrialModel
from blindtune.search.ranking import Ranking
from blindtune.search.results import StudyResults, select_attempts

# The table has this many of the best trials: before the final stage, and in it.
LEADER_COUNTS = 4, 32
# A request gets this many confirmations besides `ATTEMPTS_PER_RELEASE` for each that it plans.
EXTRA_ATTEMPT_COUNT = 2
# It gets this many more while even its best candidate has collapsed, or may do so.
COLLAPSE_ATTEMPT_COUNT = 4
COLLAPSE_REASONS = {ProvisionalReason.LOW_SCORE, ProvisionalReason.MAY_DIVERGE}
# No batch is larger, so further idle slots change no decision.
MAX_IDLE_COUNT = 8
# While the search runs, a decision stays until the releases have grown by this factor, or another
# trial leads its incumbent by this many standard deviations.
REFRESH_FACTOR, MIN_LEAD_SDS = 1.1, 0.25
# The search's ranking ignores a late preference, so from this probability of a preference on, the
# table also has trials from the whole space. See journal/bugs/results/converged-candidates.md.
MIN_SPREAD_PROBABILITY = 0.3


def count_allowed_attempts(spec: StudySpec, repeat_count: int) -> int:
    """Return how many confirmations a study starts at most, and again after each request."""
    count = max(plan_confirmations(spec), (1 + repeat_count) * (1 + (spec.baseline is not None)))
    return ATTEMPTS_PER_RELEASE * count + EXTRA_ATTEMPT_COUNT


def count_planned_confirmations(spec: StudySpec, history: History, limits: SearchLimits) -> int:
    """Return the planned ones that have yet to start. An extension with trials plans anew."""
    results, first_trial = history.results, limits.first_attempt_trial
    has_new_trials = limits.trial_count > 0 or not results.is_confirmation[first_trial:].all()
    first_trial *= has_new_trials and not limits.is_repeating
    is_started = np.isin(results.outcomes[:, -1], [Outcome.OPEN, Outcome.COMPLETED])
    trials = np.flatnonzero(results.is_confirmation & is_started)
    earlier_codes = results.codes[trials[trials < first_trial]]
    has_baseline = bool(match_codes(encode_baseline(spec), earlier_codes).any())
    count = plan_confirmations(spec, len(earlier_codes), has_baseline)
    started_count = int((trials >= first_trial).sum())
    # Only the required ones take the epochs of a first trial, or of the enqueued ones.
    start_count = max(limits.enqueued_count, has_new_trials and first_trial == len(results.codes))
    affordable_count = (limits.epochs - start_count * spec.rung_epochs[0]) / spec.rung_epochs[-1]
    required_count = count_required_confirmations(spec, has_baseline)
    return int(max(min(count - started_count, affordable_count), required_count - started_count, 0))


def count_early_confirmations(
    spec: StudySpec, history: History, limits: SearchLimits, budget: Budget
) -> int:
    """Return how many planned confirmations start now, whatever steps the search has left."""
    is_due = limits.trial_count < count_overlapping_trials(spec, limits.is_extended)
    is_due &= history.released_epochs >= (1 - OVERLAP_SHARE) * budget.search_epochs
    return min(budget.confirmation_count, limits.step_count) * (
        (is_due or budget.is_time_short) and not len(limits.enqueued)
    )


def _count_optional_repeats(spec: StudySpec, history: History) -> int:
    """Only repeats can measure a common seed. They take at most as many epochs as the search."""
    if not spec.common_seed or spec.trial_count < MIN_TRIAL_COUNT:
        return 0
    is_released = ~np.isnan(history.results.means[~history.results.is_confirmation])
    epochs = is_released.sum(axis=0) @ np.diff(spec.rung_epochs, prepend=0)
    return min(int(epochs) // spec.rung_epochs[-1], MAX_SEED_COUNT)


def _compute_capacities(
    spec: StudySpec, limits: SearchLimits, steps: Steps
) -> dict[EndReason, float]:
    """Return how many confirmations each limit allows after the search's `steps`."""
    epochs = limits.epochs - np.diff(spec.rung_epochs, prepend=0)[steps.rungs].sum()
    precision = limits.precision - limits.rung_precisions[steps.rungs].sum()
    return {
        EndReason.MAX_SECONDS: np.inf if limits.time_fraction < 1 else 0,
        EndReason.MAX_EPOCHS: epochs / spec.rung_epochs[-1],
        EndReason.STUDY_BUDGET: precision / limits.confirmation_precision,
    }


def _count_attempts(spec: StudySpec, results: StudyResults, limits: SearchLimits) -> int:
    """Return the confirmations of the latest request, less one winner's repeats for its seed."""
    trials = np.flatnonzero(results.is_confirmation & select_attempts(results.outcomes))
    trials = trials[trials >= limits.first_attempt_trial]
    codes, is_complete = results.codes[trials], results.is_complete[trials, -1]
    repeat_count = sum(
        match_codes(codes[[row]], codes[:row][is_complete[:row]]).item()
        for row in np.flatnonzero(~is_complete | bool(spec.common_seed))
    )
    return len(codes) - min(repeat_count, MAX_SEED_COUNT - 1)


def _count_required_releases(results: StudyResults, limits: SearchLimits) -> int:
    """Requested repeats that the study stops without having tried are no doubt about its result."""
    has_attempt = select_attempts(results.outcomes[limits.first_attempt_trial :]).any()
    is_untried = limits.is_repeating and limits.needs_result and not has_attempt
    return 1 + limits.repeat_count * (not is_untried)


class _CachedDecision(NamedTuple):
    key: tuple[object, ...]
    release_count: int
    incumbent: int
    result: Recommendation | None
    batch: Steps


class FinalStage:
    """Caches the latest decision, because the search of a large study asks for thousands."""

    def __init__(self, spec: StudySpec, model: TrialModel, guide: GoalGuide | None = None) -> None:
        self._spec, self._model, self._guide = spec, model, guide
        self._cached: _CachedDecision | None = None

    def add_confirmations(
        self, history: History, ranking: Ranking, limits: SearchLimits, budget: Budget, steps: Steps
    ) -> tuple[Steps, Recommendation | None]:
        """Return the search's `steps` with the confirmations that are due, and the result."""
        spec, results = self._spec, history.results
        pending = limits.queued + steps
        rungs = np.r_[history.release_counts[history.open_trials], pending.rungs]
        pending_epochs = np.diff(spec.rung_epochs, prepend=0)[rungs].sum()
        is_minor = pending_epochs <= OVERLAP_SHARE * (pending_epochs + history.released_epochs)
        # A promotion to the last rung takes about as long as a confirmation.
        is_ending = bool((rungs >= max(1 if is_minor else history.rung_count - 1, 1)).all())
        is_due = (is_ending or budget.is_time_short) and len(steps) < limits.step_count
        is_due |= count_early_confirmations(spec, history, limits, budget) > 0
        outcomes = results.outcomes[results.is_confirmation, -1]
        has_searched = is_ending and not len(pending)
        planned_count = count_planned_confirmations(spec, history, limits)
        capacities = _compute_capacities(spec, limits, steps)
        capacity = min(capacities.values())
        # Optional repeats leave the limits for a further batch.
        spare_count = max(capacity - planned_count - RIVAL_BATCH_SIZE, 0)
        request = Request(
            _count_required_releases(results, limits),
            planned_count,
            has_searched,
            limits.absent_sites * has_searched,
            capacity >= 1,
            int(min(spare_count, limits.spare_count, _count_optional_repeats(spec, history))),
            min(limits.idle_count, limits.spare_count, MAX_IDLE_COUNT),
        )
        key = request, is_due or len(outcomes) > 0, outcomes.tobytes()
        cached = self._cached
        if (
            cached is None
            or limits.needs_result
            or not len(rungs)
            or cached.key != key
            or self._is_stale(cached, history, ranking)
        ):
            cached = self._cached = self._compute_decision(history, ranking, limits, request, key)

        attempt_count = _count_attempts(spec, results, limits)
        if cached.result is None or COLLAPSE_REASONS.intersection(cached.result.reasons or ()):
            attempt_count -= COLLAPSE_ATTEMPT_COUNT
        allowed_count = count_allowed_attempts(spec, limits.repeat_count)
        capacities[EndReason.TRIAL_COUNT] = allowed_count - attempt_count
        result, limit = cached.result, next((key for key, n in capacities.items() if n < 1), None)
        if result and result.reasons and len(cached.batch):
            result = replace(result, blocking_limit=limit)
        count = int(max(min(*capacities.values(), limits.step_count - len(steps)), 0))
        return steps + cached.batch[: count * is_due], result

    def _is_stale(self, cached: _CachedDecision, history: History, ranking: Ranking) -> bool:
        forecast = self._model.forecast_trials(np.array([ranking.trials[0], cached.incumbent]))
        best_value, cached_value = forecast.compute_values()
        has_lead = best_value - cached_value > MIN_LEAD_SDS * forecast.sds[0]
        has_failed = (history.has_failed | history.has_diverged)[cached.incumbent].any()
        return bool(
            has_lead
            or has_failed
            or history.release_counts.sum() >= REFRESH_FACTOR * cached.release_count
        )

    def _compute_decision(
        self,
        history: History,
        ranking: Ranking,
        limits: SearchLimits,
        request: Request,
        key: tuple[object, ...],
    ) -> _CachedDecision:
        leader_count = LEADER_COUNTS[bool(key[1]) or limits.needs_result]
        for has_bin_leaders in (False, True):
            table = build_table(
                self._spec, history, self._model, ranking, limits, leader_count, has_bin_leaders
            )
            if self._guide:
                table = add_goal_table(self._spec, self._guide, table)
            result, batch, is_complete, probability = compute_decision(table, request)
            if probability < MIN_SPREAD_PROBABILITY or leader_count < max(LEADER_COUNTS):
                break
        count = len(batch)
        rungs, flags = np.full(count, history.rung_count - 1), np.ones(count, np.bool_)
        steps = Steps(np.full(count, NEW_TRIAL), rungs, table.codes[batch], is_complete, flags)
        result = result and self._convert_result(result, history, table.max_score)
        result = result and add_goal_result(self._spec, table, history.codes, result)
        return _CachedDecision(
            key, int(history.release_counts.sum()), int(ranking.trials[0]), result, steps
        )

    def _convert_result(
        self, result: Recommendation, history: History, max_score: float
    ) -> Recommendation:
        """Return `result` in the study's units."""

        def list_values(item: Estimate | Recommendation) -> FloatArray:
            return np.asarray(
                np.divide([item.estimate, item.lower_bound, item.upper_bound], max_score)
            )

        def convert_score(item: Estimate | Recommendation) -> Estimate:
            values = history.worst_score + history.score_span * list_values(item)
            estimate, *bounds = values.clip(*self._spec.score_range).tolist()
            return Estimate(estimate, *sorted(bounds))

        score, gain = convert_score(result), result.gain
        return replace(
            result,
            estimate=score.estimate,
            lower_bound=score.lower_bound,
            upper_bound=score.upper_bound,
            gain=gain and Estimate(*(abs(history.score_span) * list_values(gain)).tolist()),
            model_score=result.model_score and convert_score(result.model_score),
        )
