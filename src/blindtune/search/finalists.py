"""Chooses the configurations that a study confirms, and when."""

import numpy as np
from scipy.special import ndtri

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.study import Outcome, Recommendation, RepeatRequest, StudySpec
from blindtune.search.advice import NEW_TRIAL, Advice, SearchLimits, Steps
from blindtune.search.budget import (
    OVERLAP_SHARE,
    Budget,
    count_overlapping_trials,
    plan_confirmations,
)
from blindtune.search.confirmation import encode_baseline, match_codes, select_noisy_confirmations
from blindtune.search.history import History
from blindtune.search.intervals import QUANTILES
from blindtune.search.model.forecast import TrialModel
from blindtune.search.ranking import Ranking
from blindtune.search.recommendation import (
    predict_prior,
    recommend_challenger,
    recommend_finalist,
    recommend_provisional,
)

# A study makes at most this many attempts per planned confirmation, so that it always ends.
ATTEMPTS_PER_CONFIRMATION = 3
# Overfitting and dropouts are assumed to explain at most this fraction of the range in a release.
RELEASE_MARGIN = 0.05


def find_current_confirmations(
    spec: StudySpec, is_confirmation: BoolArray, is_extended: bool
) -> IntArray:
    """Return the confirmations that no other trials than overlapping ones have followed."""
    other_trials, trials = np.flatnonzero(~is_confirmation), np.flatnonzero(is_confirmation)
    if overlap_count := count_overlapping_trials(spec, is_extended):
        other_trials = other_trials[: spec.trial_count - overlap_count]
    return np.asarray(trials[trials > other_trials.max(initial=-1)])


class Finalists:
    """The state of a study's planned confirmations, the baseline's included.

    They run concurrently. One more follows only if the search's last releases contradict their
    winner. Only `find_current_confirmations` count, so an extended study confirms anew.

    Attributes:
        missing_count: The planned confirmations that are still to be started.
    """

    def __init__(self, spec: StudySpec, history: History, limits: SearchLimits) -> None:
        self._spec, self._history, self._limits = spec, history, limits
        planned_count = plan_confirmations(spec)
        is_confirmation = history.results.is_confirmation
        trials = find_current_confirmations(spec, is_confirmation, limits.is_extended)
        queued_codes = limits.queued.codes[limits.queued.is_confirmation]
        is_valid = _select_valid_confirmations(history, trials)
        is_used = is_valid | history.has_failed[trials, -1]
        self._used_codes = np.vstack([history.codes[trials[is_used]], queued_codes])
        missing_count = planned_count - int(is_valid.sum()) - len(queued_codes)
        attempt_count = ATTEMPTS_PER_CONFIRMATION * planned_count - len(trials) - len(queued_codes)
        self.missing_count = max(min(missing_count, attempt_count), 0)
        is_pending = len(queued_codes) > 0 or Outcome.OPEN in history.results.outcomes[trials, -1]
        self._is_settled = len(trials) > 0 and (missing_count < 0 or not is_pending)
        self._may_challenge = attempt_count > 0 and missing_count >= 0
        self._released_epochs = np.r_[0, spec.rung_epochs][history.release_counts].sum()

    def count_early_confirmations(self, budget: Budget, ranking: Ranking | None) -> int:
        """Return how many confirmations are due now, whatever other steps the search has left."""
        limits = self._limits
        is_due = limits.trial_count < count_overlapping_trials(self._spec, limits.is_extended)
        is_due &= self._released_epochs >= (1 - OVERLAP_SHARE) * budget.search_epochs
        if ranking is None or len(limits.enqueued) or not is_due:
            return 0
        return len(self._select_codes(ranking, min(budget.confirmation_count, limits.step_count)))

    def add_confirmations(
        self, steps: Steps, budget: Budget, model: TrialModel, ranking: Ranking
    ) -> tuple[Steps, Recommendation]:
        """Return the search's `steps` with the confirmations that are due, and the result."""
        spec, history, limits = self._spec, self._history, self._limits
        count = min(budget.confirmation_count, limits.step_count - len(steps))
        is_ending = self._is_search_ending(steps.rungs)
        if count and (is_ending or self.count_early_confirmations(budget, ranking)):
            steps += _build_confirmations(history, self._select_codes(ranking, count))
        is_final = self._is_settled and is_ending and not len(steps)
        if not is_final or (result := recommend_finalist(spec, history, model)) is None:
            return steps, recommend_provisional(
                spec, history, model, ranking, limits.recommendation
            )
        if not self._may_challenge:
            return steps, result
        budget = Budget(spec, history.results, limits, confirmation_count=1)
        is_confirmable = budget.confirmation_count > 0 and limits.time_fraction < 1
        if (trial := self._find_challenger(result, model, ranking, is_confirmable)) is not None:
            if is_confirmable:
                steps = _build_confirmations(history, history.codes[[trial]][: limits.step_count])
            elif spec.baseline is None:  # A gain needs a confirmation.
                result = recommend_challenger(spec, history, model, trial, result)
        return steps, result

    def _is_search_ending(self, new_rungs: IntArray) -> bool:
        """Return whether the unreleased steps, `new_rungs` included, are too few to wait for.

        Last-rung promotions always are, because they take about as long as a confirmation.
        """
        history, queued, rung_epochs = self._history, self._limits.queued, self._spec.rung_epochs
        open_rungs = history.release_counts[history.open_trials]
        rungs = np.r_[open_rungs, queued.rungs[~queued.is_confirmation], new_rungs]
        pending_epochs = np.diff(rung_epochs, prepend=0)[rungs].sum()
        is_minor = pending_epochs <= OVERLAP_SHARE * (pending_epochs + self._released_epochs)
        return bool((rungs >= max(1 if is_minor else history.rung_count - 1, 1)).all())

    def _select_codes(self, ranking: Ranking, count: int) -> FloatArray:
        """Return up to `count` codes: the best, the baseline, then the likeliest to be better."""
        improvements = ranking.forecast.compute_improvements(ranking.incumbent_mean)
        rows = np.r_[0, np.argsort(-improvements, kind="stable")]
        codes = self._history.codes[ranking.trials[rows[ranking.forecast.risks[rows] < 1]]]
        codes = np.vstack([codes[:1], encode_baseline(self._spec), codes[1:]])
        unused = {row.tobytes(): row for row in codes[~match_codes(codes, self._used_codes)]}
        return np.vstack([codes[:0], *unused.values()])[:count]

    def _find_challenger(
        self, winner: Recommendation, model: TrialModel, ranking: Ranking, is_confirmable: bool
    ) -> int | None:
        """Return the unconfirmed trial that exceeds the interval of `winner` by most, if any does.

        Either its forecast or its own release suffices, because the model can be what failed. A
        forecast needs a standard deviation more if it spans several rungs, or cannot be confirmed.
        """
        history, forecast = self._history, ranking.forecast
        bounds = np.array([winner.lower_bound, winner.upper_bound])
        threshold = ((bounds - history.worst_score) / history.score_span).max()
        needs_margin = history.release_counts[ranking.trials] < history.rung_count - 1
        needs_margin |= not is_confirmable
        expected = model.convert_to_scores(forecast.means - needs_margin * forecast.sds)
        # A small shortfall of the winner is a bias of every forecast, and a larger one is its own.
        (winner_forecast,) = predict_prior(history, model, history.codes[[winner.trial]]).means
        shortfall = (winner_forecast - winner.estimate) / history.score_span
        expected = expected - np.clip(shortfall, 0, RELEASE_MARGIN / 2)
        scores = _bound_scores_by_releases(history)
        np.maximum.at(scores, ranking.trials, (1 - forecast.risks) * expected)
        trials = np.flatnonzero(scores.clip(max=1) > threshold)
        is_confirmed = history.results.is_confirmation & ~np.isnan(history.results.means[:, -1])
        used_codes = np.vstack([self._used_codes, history.codes[is_confirmed]])
        trials = trials[~match_codes(history.codes[trials], used_codes)]
        return int(trials[scores[trials].argmax()]) if len(trials) else None


def plan_repeats(
    spec: StudySpec,
    history: History,
    model: TrialModel,
    limits: SearchLimits,
    request: RepeatRequest,
) -> Advice:
    """Confirm the requested configuration and the baseline again, and start nothing else."""
    results, queued_codes = history.results, limits.queued.codes
    code, baseline = history.codes[[request.trial]], encode_baseline(spec)
    codes = np.vstack([code, baseline[~match_codes(baseline, code)]])
    is_repeated = np.array([match_codes(history.codes, row[None]) for row in codes])
    is_repeated &= results.is_confirmation
    missing_counts = []
    for row, trials in zip(codes, map(np.flatnonzero, is_repeated), strict=True):
        missing_count = 1 + request.count - _select_valid_confirmations(history, trials).sum()
        attempt_count = ATTEMPTS_PER_CONFIRMATION * (1 + request.count) - len(trials)
        queued_count = match_codes(queued_codes, row[None]).sum()
        missing_counts.append(min(missing_count, attempt_count) - queued_count)
    # The configuration with fewer confirmations goes first, so an early end leaves equal counts.
    rows = np.nonzero(np.arange(request.count + 1)[::-1, None] < missing_counts)[1]
    count = int(min(limits.step_count, limits.precision / limits.confirmation_precision))
    steps = _build_confirmations(history, codes[rows[:count]])
    result = None
    if Outcome.OPEN not in results.outcomes[:, -1]:
        result = recommend_finalist(spec, history, model, np.asarray(is_repeated.any(axis=0)))
    return Advice(steps, rows[:0], result or limits.recommendation, request.end_reason)


def _select_valid_confirmations(history: History, trials: IntArray) -> BoolArray:
    """Return which of the confirmations `trials` are open or have a usable release."""
    is_noisy = select_noisy_confirmations(history.results, abs(history.score_span))[trials]
    return np.asarray((history.results.outcomes[trials, -1] != Outcome.ABANDONED) & ~is_noisy)


def _build_confirmations(history: History, codes: FloatArray) -> Steps:
    rungs, flags = np.full(len(codes), history.rung_count - 1), np.ones(len(codes), dtype=np.bool_)
    return Steps(np.full(len(codes), NEW_TRIAL), rungs, codes, flags, flags)


def _bound_scores_by_releases(history: History) -> FloatArray:
    """Return a lower bound of each trial's true score, from its latest release alone.

    The bounds hold for all trials at once (Bonferroni), and give the worst score to the sites that
    a partial cohort lacks.
    """
    results, weights = history.results, history.results.population.weights
    trials = np.flatnonzero((history.release_counts > 0) & ~history.has_failed.any(axis=1))
    rungs = history.release_counts[trials] - 1
    margins = ndtri(QUANTILES[0] / max(len(trials), 1)) * history.noise_sds[trials, rungs]
    shares = results.unpack_cohorts(trials, rungs) @ weights / weights.sum()
    shares[results.is_complete[trials, rungs]] = 1
    bounds = np.zeros(len(history.codes))
    bounds[trials] = (history.scores[trials, rungs] + margins - RELEASE_MARGIN) * shares
    return bounds
