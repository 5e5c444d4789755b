"""Chooses the configurations that a study confirms, and when."""

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.study import Outcome, Recommendation, RepeatRequest, StudySpec
from blindtune.search.absent_sites import find_rivals, select_absent_sites, select_measured_sites
from blindtune.search.advice import NEW_TRIAL, Advice, SearchLimits, Steps
from blindtune.search.budget import (
    OVERLAP_SHARE,
    Budget,
    count_overlapping_trials,
    needs_baseline_trial,
    plan_confirmations,
)
from blindtune.search.confirmation import (
    MIN_COLLAPSE,
    encode_baseline,
    list_candidates,
    match_codes,
    match_cohorts,
    select_mismatched_confirmations,
    select_noisy_confirmations,
    select_outdated_confirmations,
)
from blindtune.search.coverage import select_finished_sites
from blindtune.search.failed_sites import (
    find_first_failure,
    find_successes,
    select_failed_sites,
    select_later_trials,
    select_persistent_sites,
    select_settings_dependent_sites,
)
from blindtune.search.final_result import (
    RELEASE_MARGIN,
    bound_scores_by_releases,
    compute_best_bound,
    compute_measured_bound,
    find_stable_trial,
    list_confirmed_codes,
    recommend_result,
)
from blindtune.search.former_result import compute_baseline_leads
from blindtune.search.history import History
from blindtune.search.model.extrapolation import Extrapolation
from blindtune.search.model.forecast import TrialModel
from blindtune.search.ranking import LOWER_BOUND_SDS, Ranking, select_failed
from blindtune.search.recommendation import (
    MAX_DIVERGED_SCORE,
    bound_mean_score,
    predict_prior,
    recommend_challenger,
    recommend_finalist,
)
from blindtune.search.results import StudyResults, select_attempts
from blindtune.search.stability import select_unverified

# A study makes at most this many attempts per planned confirmation, so that it always ends.
ATTEMPTS_PER_CONFIRMATION = 3
# It makes this many more while every last rung has collapsed, and so it has no usable result.
COLLAPSE_ATTEMPT_COUNT = 2
# The best trials of at most this many periods are confirmed.
MAX_PERIOD_COUNT = 4
# The replacement of repeated settings gets as many confirmations as they did, up to this limit.
MAX_REPLACEMENT_COUNT = 7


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
    winner. Only `find_current_confirmations` count, so an extended study confirms anew. A candidate
    that fails or diverges is replaced by another.

    Attributes:
        missing_count: The planned confirmations that are still to be started.
    """

    def __init__(self, spec: StudySpec, history: History, limits: SearchLimits) -> None:
        self._spec, self._history, self._limits = spec, history, limits
        self._baseline = encode_baseline(spec)
        is_confirmation = history.results.is_confirmation
        trials = find_current_confirmations(spec, is_confirmation, limits.is_extended)
        is_valid = select_valid_confirmations(spec, history.results)
        is_valid &= ~select_mismatched_confirmations(spec, history.results) | history.has_collapsed
        # Confirmations from before an extension are compared too.
        has_baseline = match_codes(history.codes[is_valid], self._baseline).any()
        has_only_candidates = (is_valid & ~history.has_collapsed).any() and not has_baseline
        trials = trials[is_valid[trials] | (trials >= limits.first_attempt_trial)]
        trials = trials[select_attempts(history.results.outcomes[trials])]
        queued_codes = limits.queued.codes[limits.queued.is_confirmation]
        codes, is_queued = (
            np.vstack([history.codes[trials], queued_codes]),
            np.ones(len(queued_codes), np.bool_),
        )
        is_baseline = match_codes(codes, self._baseline)
        is_valid = np.r_[is_valid[trials], is_queued]
        self._used_codes = codes[is_valid | np.r_[history.has_failed[trials, -1], is_queued]]
        is_valid &= is_baseline | np.r_[~history.has_collapsed[trials], is_queued]

        baseline_count = len(self._baseline) * (plan_confirmations(spec) > 0)
        # Only confirmations can compare the trials from before and after a change of the sites.
        extra_count = min(history.period_count, MAX_PERIOD_COUNT) * (history.period_count > 1)
        planned_count = plan_confirmations(spec, extra_count)
        candidate_count = planned_count - baseline_count * (planned_count > 1)
        self._baseline_count = max(min(_count_remaining(baseline_count, is_valid[is_baseline])), 0)
        missing_count, attempt_count = _count_remaining(candidate_count, is_valid[~is_baseline])
        is_released = ~np.isnan(history.all_scores[:, -1])
        if is_released.any() and history.has_collapsed[is_released].all():
            attempt_count += COLLAPSE_ATTEMPT_COUNT
        self._candidate_count = max(min(missing_count, attempt_count), 0)
        self._has_candidate = missing_count < candidate_count or has_only_candidates
        self._has_unplanned_baseline = False
        if needs_baseline_trial(spec):
            has_failed = match_codes(history.codes[history.has_failed.any(axis=1)], self._baseline)
            is_needed = not (has_baseline or has_failed.any())
            self._has_unplanned_baseline = is_needed and self._baseline_count > 0
            self._baseline_count = 0
        self.missing_count = self._baseline_count + self._candidate_count
        is_pending = len(queued_codes) > 0 or Outcome.OPEN in history.results.outcomes[trials, -1]
        self._is_settled = len(trials) > 0 and not is_pending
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
    ) -> tuple[Steps, Recommendation | None]:
        """Return the search's `steps` with the confirmations that are due, and the result."""
        spec, history, limits = self._spec, self._history, self._limits
        count = min(budget.confirmation_count, limits.step_count - len(steps))
        is_ending = self._is_search_ending(steps.rungs)
        if count and (is_ending or self.count_early_confirmations(budget, ranking)):
            steps += _build_confirmations(history, self._select_codes(ranking, count))
        result = recommend_result(spec, history, model, ranking, limits.recommendation)
        is_final = self._is_settled and is_ending and not len(steps)
        if not is_final:
            return steps, result
        budget = Budget(spec, history.results, limits, confirmation_count=1)
        is_confirmable = budget.confirmation_count > 0 and limits.time_fraction < 1
        if result is None:
            codes = self._select_divergence_checks()[: min(is_confirmable, limits.step_count)]
            return _build_confirmations(history, codes), None
        winner = result if result.confirmation_count else recommend_finalist(spec, history, model)
        if winner is None:
            return steps, result
        trial = None
        if self._may_challenge:
            trial = self._find_challenger(winner, model, ranking, is_confirmable)
        if trial is None and is_confirmable and result is winner:
            trial = self._find_failure_check(winner, ranking)
        if trial is None and is_confirmable and result is winner:
            if winner.is_baseline:
                trial = self._find_outage_check(winner)
            else:
                trial = self._find_absence_check(winner, ranking)
        if trial is not None:
            if is_confirmable:
                steps = _build_confirmations(history, history.codes[[trial]][: limits.step_count])
            elif spec.baseline is None and result is winner:  # A gain needs a confirmation.
                result = recommend_challenger(spec, history, model, trial, result)
        elif is_confirmable and self._has_unplanned_baseline:
            steps = _build_confirmations(history, self._baseline[: limits.step_count])
        return steps, result

    def _select_divergence_checks(self) -> FloatArray:
        """Return the codes to repeat because they may have a low score rather than a divergence."""
        history, results = self._history, self._history.results
        attempted_codes = history.codes[results.select_confirmation_attempts()]
        trials = []
        for row in list_candidates(self._spec, results):
            lower_bound, upper_bound = bound_mean_score(history, row)
            is_ambiguous = lower_bound > 0 and upper_bound > MAX_DIVERGED_SCORE
            attempt_count = match_codes(attempted_codes, history.codes[row]).sum()
            if is_ambiguous and attempt_count < ATTEMPTS_PER_CONFIRMATION:
                trials.append(row[0])
        return history.codes[trials]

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
        if self._has_unplanned_baseline and self._prefers_baseline(ranking):
            return self._baseline[:count]
        improvements = ranking.forecast.compute_improvements(ranking.incumbent_mean)
        rows = np.r_[
            0,
            _find_period_leaders(self._history, ranking),
            np.argsort(-improvements, kind="stable"),
        ]
        codes = self._history.codes[ranking.trials[rows[ranking.forecast.risks[rows] < 1]]]
        # The model does not see confirmations, and so no collapse of one before an extension.
        results = self._history.results
        has_collapsed = self._history.has_collapsed & select_valid_confirmations(
            self._spec, results
        )
        excluded_codes = np.vstack([self._used_codes, self._baseline, results.codes[has_collapsed]])
        codes = codes[~match_codes(codes, excluded_codes)]
        selected = list({row.tobytes(): row for row in codes}.values())[: self._candidate_count]
        is_baseline_first = self._has_candidate or not selected
        is_baseline_first = is_baseline_first or self._expects_baseline_lead(ranking, selected[0])
        selected.insert(int(not is_baseline_first), self._baseline[: self._baseline_count])
        return np.vstack(selected)[:count]

    def _prefers_baseline(self, ranking: Ranking) -> bool:
        """Return whether the only planned confirmation is the baseline's.

        It is if its trial ranks first, or if it has none and the best trial has its last rung.
        It also is if the baseline won at the former sites, and is expected to win again.
        """
        history, best_trial = self._history, ranking.trials[0]
        if self._expects_baseline_lead(ranking, history.codes[best_trial]):
            return True
        is_baseline = match_codes(history.codes, self._baseline)
        if history.release_counts[is_baseline].any():
            return bool(is_baseline[best_trial])
        return bool(history.release_counts[best_trial] == history.rung_count)

    def _expects_baseline_lead(self, ranking: Ranking, code: FloatArray) -> bool:
        """Return whether the baseline led the former candidates by more than `code` does."""
        codes, leads = compute_baseline_leads(self._spec, self._history)
        if not len(codes):
            return False
        scores = ranking.scores[self._history.find_original_trials(np.vstack([code, codes]))]
        return bool((scores[1:] + leads >= scores[0]).all())

    def _find_failure_check(self, winner: Recommendation, ranking: Ranking) -> int | None:
        """Return the next trial to confirm if `winner` or a higher candidate has failed sites.

        These confirmations obtain the evidence that `select_failing_candidates` requires. Those of
        a candidate with a single failure are first, since they also count for the others.
        """
        history, results = self._history, self._history.results
        candidates = list_candidates(self._spec, results, ~history.is_refuted)
        candidates.sort(key=lambda row: -history.all_scores[row, -1].mean())
        count = next(
            (index + 1 for index, row in enumerate(candidates) if winner.trial in row), None
        )
        leaders = [row for row in candidates[:count] if select_failed_sites(results, row).any()]
        for trials in sorted(
            leaders, key=lambda row: bool(select_persistent_sites(results, row).any())
        ):
            trial = self._find_candidate_check(trials, candidates, winner, ranking)
            if trial is not None:
                return trial
        return None

    def _find_candidate_check(
        self, trials: IntArray, candidates: list[IntArray], winner: Recommendation, ranking: Ranking
    ) -> int | None:
        """Return the next trial to confirm for the candidate whose `trials` have failed sites.

        The order is the candidate, since a failure can be transient, a rival that those sites
        trained, and the candidate again. The first is omitted if exactly two are affordable, or the
        sites have failed some settings twice.
        """
        results = self._history.results
        has_failed = select_failed_sites(results, trials)
        trial, failure = int(trials[0]), find_first_failure(results, trials, has_failed)
        is_repeated = self._has_later_attempt(trial, failure)
        rival = self._find_trained_trial(has_failed, min(results.failed_sites), ranking)
        if select_settings_dependent_sites(results, candidates)[has_failed].any():
            return rival if is_repeated else trial

        successes = [find_successes(results, row, has_failed) for row in candidates]
        for row in successes:
            later_trials = row[select_later_trials(results, row, failure)]
            if len(later_trials) and not self._has_later_attempt(trial, later_trials[0]):
                return trial
            if rival is None and len(row) and not self._has_later_attempt(row[0], failure):
                rival = int(row[0])
        affordable_count = Budget(self._spec, results, self._limits, 3).confirmation_count
        is_persistent = any(
            select_persistent_sites(results, row)[has_failed].any() for row in candidates
        )
        is_rival_first = is_repeated or is_persistent or affordable_count == 2
        if rival is not None and is_rival_first and affordable_count > 1:
            return rival
        if not is_repeated:
            return trial
        # A repeat gives `winner` the candidate's cohort if the sites now fail at all settings.
        return None if self._has_later_attempt(winner.trial, failure) else winner.trial

    def _has_later_attempt(self, trial: int, confirmation: int) -> bool:
        """Return whether a confirmation of `trial` opened after the release of `confirmation`."""
        results = self._history.results
        attempts = np.flatnonzero(results.select_confirmation_attempts())
        attempts = attempts[select_later_trials(results, attempts, confirmation)]
        return bool(match_codes(results.codes[[trial]], results.codes[attempts])[0])

    def _find_outage_check(self, winner: Recommendation) -> int | None:
        """Return the next trial to confirm if the baseline `winner` trails at unequal cohorts.

        The configuration with more sites gets one attempt, and then the other. The first equalizes
        the cohorts if the outage continues, and the second if it has ended.
        """
        spec, history, results = self._spec, self._history, self._history.results
        candidates = list_candidates(spec, results, ~history.is_refuted)
        baseline_trials = next((row for row in candidates if winner.trial in row), None)
        if baseline_trials is None:
            return None
        scores = history.all_scores[:, -1]
        is_finished = select_finished_sites(results, baseline_trials)
        leaders = [
            row
            for row in candidates
            if scores[row].mean() > scores[baseline_trials].mean()
            and (select_finished_sites(results, row) != is_finished).any()
            and not select_failed_sites(results, row).any()
            and not match_cohorts(results, (row, baseline_trials)).any()
        ]
        if not leaders:
            return None
        pair = max(leaders, key=lambda row: scores[row[0]]), baseline_trials
        smaller_cohort_trial, larger_cohort_trial = (
            int(row[0])
            for row in sorted(pair, key=lambda row: select_finished_sites(results, row).sum())
        )
        trials = find_current_confirmations(spec, results.is_confirmation, self._limits.is_extended)
        trials = trials[select_attempts(results.outcomes[trials])]
        smaller_cohort_attempts, larger_cohort_attempts = (
            trials[match_codes(history.codes[trials], history.codes[[trial]])]
            for trial in (smaller_cohort_trial, larger_cohort_trial)
        )
        # First attempts are concurrent, so their indices do not give the order of their releases.
        last_repeat = larger_cohort_attempts[1:].max(initial=-1)
        if last_repeat < smaller_cohort_trial:
            return larger_cohort_trial
        return None if (smaller_cohort_attempts > last_repeat).any() else smaller_cohort_trial

    def _find_absence_check(self, winner: Recommendation, ranking: Ranking) -> int | None:
        """Return the next trial to confirm if `winner` has absent sites. Each gets one attempt.

        The first is the best trial that those sites trained. If they finish it, `winner` follows.
        """
        spec, history, results = self._spec, self._history, self._history.results
        is_candidate = ~match_codes(history.codes, self._baseline) & ~history.is_refuted
        candidates = list_candidates(spec, results, is_candidate)
        trials = next((row for row in candidates if winner.trial in row), None)
        if trials is None or not (is_absent := select_absent_sites(results, trials)).any():
            return None
        if rivals := find_rivals(results, candidates, trials):
            attempts = np.flatnonzero(results.select_confirmation_attempts())
            attempts = attempts[attempts > max(rivals.values())]
            is_repeated = match_codes(history.codes[attempts], history.codes[trials]).any()
            return None if is_repeated else winner.trial
        is_affordable = Budget(spec, results, self._limits, 2).confirmation_count == 2
        return self._find_trained_trial(is_absent, trials[0], ranking) if is_affordable else None

    def _find_trained_trial(
        self, sites: BoolArray, first_trial: int, ranking: Ranking
    ) -> int | None:
        """Return the best trial that `sites` trained, unless one followed `first_trial`."""
        history = self._history
        is_candidate = ~match_codes(history.codes, self._baseline) & ~history.is_refuted
        others = np.flatnonzero(
            is_candidate & _select_trained(history, sites) & ~select_failed(history)
        )
        attempts = np.flatnonzero(history.results.select_confirmation_attempts())
        attempts = attempts[attempts >= max(self._limits.first_attempt_trial, first_trial + 1)]
        is_attempted = match_codes(history.codes[attempts], history.codes[others]).any()
        failed_codes = history.codes[list(history.results.failed_sites)]
        others = others[~match_codes(history.codes[others], failed_codes)]
        if is_attempted or history.is_refuted[attempts].any() or not len(others):
            return None
        return int(others[ranking.scores[others].argmax()])

    def _find_challenger(
        self, winner: Recommendation, model: TrialModel, ranking: Ranking, is_confirmable: bool
    ) -> int | None:
        """Return the unconfirmed trial that exceeds the interval of `winner` by most, if any does.

        Either its forecast or its own release suffices, because the model can be what failed. A
        forecast needs a standard deviation more if it spans several rungs, or cannot be confirmed.
        A release that can be confirmed need not exceed the allowance for missing sites.
        """
        history, forecast = self._history, ranking.forecast
        needs_margin = history.release_counts[ranking.trials] < history.rung_count - 1
        needs_margin |= not is_confirmable
        expected = model.convert_to_scores(forecast.means - needs_margin * forecast.sds)
        # A small shortfall of the winner is a bias of every forecast, and a larger one is its own.
        (winner_forecast,) = predict_prior(history, model, history.codes[[winner.trial]]).means
        shortfall = (winner_forecast - winner.estimate) / history.score_span
        expected = expected - np.clip(shortfall, 0, RELEASE_MARGIN / 2)
        challenged_trial = winner.trial if is_confirmable else None
        scores = bound_scores_by_releases(self._spec, history, challenged_trial)
        is_better = scores.clip(max=1) > compute_measured_bound(history, winner)
        is_better &= is_confirmable and bool(winner.missing_site_indices)
        np.maximum.at(scores, ranking.trials, (1 - forecast.risks) * expected)
        # A small collapse can be the overfitting of all settings, which no lower rung shows.
        may_be_common = history.has_collapsed[winner.trial] and shortfall <= MIN_COLLAPSE
        is_unverified = may_be_common & np.isnan(history.usable_scores[:, -1])
        is_unverified |= history.usable_rungs < 0
        is_eligible = is_confirmable | ~(is_unverified | select_unverified(history))
        failed_trials = np.array(list(history.results.failed_sites), np.int64)
        if (has_failed := select_failed_sites(history.results, failed_trials)).any():
            is_trained = _select_trained(history, has_failed)
            is_eligible &= is_trained | (is_confirmable or not is_trained.any())
        is_better |= scores.clip(max=1) > compute_best_bound(history, winner)
        trials = np.flatnonzero(is_eligible & is_better)
        used_codes = np.vstack([self._used_codes, list_confirmed_codes(self._spec, history)])
        trials = trials[~match_codes(history.codes[trials], used_codes)]
        return int(trials[scores[trials].argmax()]) if len(trials) else None


def plan_repeats(
    spec: StudySpec,
    history: History,
    model: TrialModel,
    ranking: Ranking,
    limits: SearchLimits,
    request: RepeatRequest,
) -> Advice:
    """Confirm the requested configuration and the baseline again, and then any replacement."""
    results = history.results
    codes, missing_counts = count_missing_repeats(spec, results, request)
    attempts = results.codes[_find_request_attempts(results, limits)]
    for index, row in enumerate(codes[:, None]):
        attempt_count = ATTEMPTS_PER_CONFIRMATION * (1 + request.count)
        attempt_count -= int(match_codes(attempts, row).sum())
        queued_count = match_codes(limits.queued.codes, row).sum()
        missing_counts[index] = min(missing_counts[index], attempt_count) - queued_count
    if len(codes) > 1 and _has_failed_sites(results, codes[:1]):
        # `select_failing_candidates` requires a failure that follows the baseline's success.
        is_open = results.outcomes[:, -1] == Outcome.OPEN.value
        pending_codes = np.vstack([limits.queued.codes, results.codes[is_open]])
        missing_counts[0] -= missing_counts[1] > 0 or match_codes(pending_codes, codes[1:]).any()
    # The configuration with fewer confirmations goes first, so an early end leaves equal counts.
    rows = np.nonzero(np.arange(request.count + 1)[::-1, None] < missing_counts)[1]
    count = int(min(limits.step_count, limits.precision / limits.confirmation_precision))
    steps = _build_confirmations(history, codes[rows[:count]])
    is_repeated = match_codes(history.codes, codes)
    result = recommend_result(spec, history, model, ranking, limits.recommendation, is_repeated)
    is_pending = len(rows) or len(limits.queued) or Outcome.OPEN in results.outcomes[:, -1]
    if result and result.confirmation_count and not is_pending:
        codes = _select_replacement_codes(spec, history, ranking, limits, request, result)
        steps = _build_confirmations(history, codes[: limits.step_count])
    return Advice(steps, rows[:0], result, request.end_reason)


def _has_failed_sites(results: StudyResults, codes: FloatArray) -> bool:
    trials = np.flatnonzero(results.is_confirmation & match_codes(results.codes, codes))
    return bool(select_failed_sites(results, trials).any())


def count_replacement_confirmations(request: RepeatRequest) -> int:
    """Return how many confirmations a replacement of the repeated settings gets."""
    return min(1 + request.count, MAX_REPLACEMENT_COUNT)


def _find_request_attempts(results: StudyResults, limits: SearchLimits) -> IntArray:
    """Return the trials that count as attempts of the latest repeat request."""
    trials = np.flatnonzero(select_attempts(results.outcomes))
    return trials[trials >= limits.first_attempt_trial]


def _select_replacement_codes(
    spec: StudySpec,
    history: History,
    ranking: Ranking,
    limits: SearchLimits,
    request: RepeatRequest,
    result: Recommendation,
) -> FloatArray:
    """Return a row per confirmation that the replacement of the repeated settings lacks.

    A request has at most one replacement. It was not requested, so all its repeats must fit within
    the study's limits. Its first runs alone, and a failure or a divergence ends them.
    """
    results = history.results
    requested_codes, _ = count_missing_repeats(spec, results, request)
    attempts = _find_request_attempts(results, limits)
    attempts = attempts[~match_codes(results.codes[attempts], requested_codes)]
    trial = int(attempts[0]) if len(attempts) else None
    for repeated_trial in (result.trial, request.trial):
        if trial is None:
            trial = find_stable_trial(spec, history, ranking, repeated_trial)
    if trial is None:
        trial = _find_failed_candidate(spec, history, ranking, limits)
    has_failed = (results.has_failed[:, -1] | history.is_refuted)[attempts].any()
    if trial is None or limits.time_fraction >= 1 or has_failed:
        return results.codes[:0]
    is_valid = select_valid_confirmations(spec, results)[attempts]
    count = max(min(_count_remaining(count_replacement_confirmations(request), is_valid)), 0)
    if Budget(spec, results, limits, count).confirmation_count < count:
        return results.codes[:0]
    return np.repeat(results.codes[[trial]], count if len(attempts) else 1, axis=0)


def _find_failed_candidate(
    spec: StudySpec, history: History, ranking: Ranking, limits: SearchLimits
) -> int | None:
    """Return the best candidate whose confirmations failed, if the first success is a repeat.

    The cause of the failures may then have been a fault of the trainers, which has passed.
    """
    results = history.results
    is_candidate = results.is_confirmation & ~match_codes(results.codes, encode_baseline(spec))
    is_released = is_candidate & ~np.isnan(results.means[:, -1])
    codes = results.codes[is_candidate & results.has_failed[:, -1]]
    trials = history.find_original_trials(codes[~match_codes(codes, results.codes[is_released])])
    if not len(trials) or not is_released.any() or is_released[: limits.first_attempt_trial].any():
        return None
    return int(trials[ranking.scores[trials].argmax()])


def count_missing_repeats(
    spec: StudySpec, results: StudyResults, request: RepeatRequest
) -> tuple[FloatArray, IntArray]:
    """Return the codes that `request` repeats, and how many valid confirmations each one lacks."""
    code, baseline = results.codes[[request.trial]], encode_baseline(spec)
    codes = np.vstack([code, baseline[~match_codes(baseline, code)]])
    valid_codes = results.codes[select_valid_confirmations(spec, results)]
    counts = np.array([match_codes(valid_codes, row).sum() for row in codes[:, None]])
    return codes, np.maximum(1 + request.count - counts, 0)


def select_valid_confirmations(spec: StudySpec, results: StudyResults) -> BoolArray:
    """Return, by trial, the confirmations that are open or have a usable release."""
    is_usable = ~np.isnan(results.means[:, -1]) & ~select_outdated_confirmations(results)
    is_usable &= ~select_noisy_confirmations(results, np.ptp(spec.score_range))
    is_open = results.outcomes[:, -1] == Outcome.OPEN.value
    return np.asarray(results.is_confirmation & (is_open | is_usable))


def _select_trained(history: History, sites: BoolArray) -> BoolArray:
    """Return the trials whose latest release has measured all `sites`."""
    is_trained = history.release_counts > 0
    trials = np.flatnonzero(is_trained)
    is_measured = select_measured_sites(history.results, trials, history.release_counts[trials] - 1)
    is_trained[trials] = is_measured[:, sites].all(axis=1)
    return is_trained


def _find_period_leaders(history: History, ranking: Ranking) -> IntArray:
    """Return the rows with each period's best releases, or none if the sites have not changed.

    The surrogate can attribute a trial's lead to its period's level.
    """
    if history.period_count == 1:
        return np.zeros(0, np.int64)
    model = Extrapolation()
    model.update_model(history)
    forecast = model.forecast_trials(ranking.trials)
    rows = np.argsort(LOWER_BOUND_SDS * forecast.sds - forecast.means, kind="stable")
    return np.sort(rows[history.select_period_leaders(ranking.trials[rows], 1)])


def _count_remaining(planned_count: int, is_valid: BoolArray) -> tuple[int, int]:
    """Return the confirmations and the attempts that are left, given each attempt's validity."""
    attempt_count = ATTEMPTS_PER_CONFIRMATION * planned_count - len(is_valid)
    return planned_count - int(is_valid.sum()), attempt_count


def _build_confirmations(history: History, codes: FloatArray) -> Steps:
    rungs, flags = np.full(len(codes), history.rung_count - 1), np.ones(len(codes), dtype=np.bool_)
    return Steps(np.full(len(codes), NEW_TRIAL), rungs, codes, flags, flags)
