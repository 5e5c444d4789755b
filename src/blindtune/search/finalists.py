"""Chooses the configurations that a study confirms, and when."""

import numpy as np
from scipy.special import ndtri

from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.schema.study import Outcome, Recommendation
from blindtune.search.advice import Steps
from blindtune.search.confirmation import COVERAGE, select_noisy_confirmations
from blindtune.search.history import History
from blindtune.search.ranking import Ranking

# A study makes at most this many attempts per planned confirmation, so that it always ends.
ATTEMPTS_PER_CONFIRMATION = 3
# Confirmations start while the unreleased steps have up to this share of the search's epochs.
OVERLAP_EPOCH_SHARE = 0.15
# A challenger that cannot be confirmed must beat the result by this fraction of the score range.
UNCONFIRMED_LEAD = 0.05


class Finalists:
    """The state of a study's `planned_count` confirmations, the baseline's included.

    Confirmations before the latest other trial do not count, so an extended study confirms anew.

    Attributes:
        missing_count: The planned confirmations that are still to be started.
        is_settled: At least one has started, and no planned one is queued or open.
        may_challenge: None is queued or open, and an attempt is left for a further one.
        is_challenged: There are more than planned.
    """

    def __init__(self, history: History, queued: Steps, planned_count: int) -> None:
        self._history = history
        first_trial = np.flatnonzero(~history.results.is_confirmation).max(initial=-1) + 1
        trials = np.arange(first_trial, len(history.codes))
        outcomes = history.results.outcomes[trials, -1]
        queued_codes = queued.codes[queued.is_confirmation]
        is_noisy = select_noisy_confirmations(history.results, abs(history.score_span))[trials]
        valid_codes = history.codes[trials[(outcomes != Outcome.ABANDONED) & ~is_noisy]]
        failed_codes = history.codes[trials[history.has_failed[trials, -1]]]
        self._used_keys = {row.tobytes() for row in (*valid_codes, *failed_codes, *queued_codes)}
        attempt_count = ATTEMPTS_PER_CONFIRMATION * planned_count - len(trials)
        count = min(planned_count - len(valid_codes), attempt_count) - len(queued_codes)
        self.missing_count = max(count, 0)
        is_pending = len(queued_codes) > 0 or Outcome.OPEN in outcomes
        self.is_challenged = len(valid_codes) + len(queued_codes) > planned_count
        self.is_settled = len(trials) > 0 and (self.is_challenged or not is_pending)
        self.may_challenge = attempt_count > 0 and not is_pending
        self._queued_rungs = queued.rungs[~queued.is_confirmation]

    def is_search_ending(self, new_rungs: IntArray, rung_epochs: tuple[int, ...]) -> bool:
        """Return whether the unreleased steps, `new_rungs` included, are too few to wait for.

        Last-rung promotions always are, because they take about as long as a confirmation.
        """
        history = self._history
        open_rungs = history.release_counts[history.open_trials]
        rungs = np.r_[open_rungs, self._queued_rungs, new_rungs]
        pending_epochs = np.diff(rung_epochs, prepend=0)[rungs].sum()
        released_epochs = np.r_[0, rung_epochs][history.release_counts].sum()
        is_minor = pending_epochs <= OVERLAP_EPOCH_SHARE * (pending_epochs + released_epochs)
        return bool((rungs >= max(1 if is_minor else history.rung_count - 1, 1)).all())

    def select_codes(self, ranking: Ranking, others: FloatArray, count: int) -> FloatArray:
        """Return up to `count` codes: the leader, `others`, then the likeliest to beat it."""
        improvements = ranking.forecast.compute_improvements(ranking.incumbent)
        rows = np.r_[0, np.argsort(-improvements, kind="stable")]
        codes = self._history.codes[ranking.trials[rows[ranking.forecast.risks[rows] < 1]]]
        candidates = {row.tobytes(): row for row in (*codes[:1], *others, *codes[1:])}
        unused = [row for key, row in candidates.items() if key not in self._used_keys]
        return np.vstack([codes[:0], *unused[:count]])

    def find_challenger(self, winner: Recommendation, is_confirmable: bool) -> int | None:
        """Return the unconfirmed trial whose latest release beats `winner` by most, if any does.

        The model has no say, because it chose the winner. A release's bound holds for all trials
        at once (Bonferroni), and gives the worst score to the sites that a partial cohort lacks.
        """
        history, results = self._history, self._history.results
        bounds = np.array([winner.lower_bound, winner.upper_bound])
        threshold = ((bounds - history.worst_score) / history.score_span).max()
        threshold += 0.0 if is_confirmable else UNCONFIRMED_LEAD
        trials = np.flatnonzero((history.release_counts > 0) & ~history.has_failed.any(axis=1))
        rungs = history.release_counts[trials] - 1
        margin = ndtri((1 - COVERAGE) / 2 / max(len(trials), 1))
        scores = history.scores[trials, rungs] + margin * history.noise_sds[trials, rungs]
        trials, rungs, scores = (each[scores > threshold] for each in (trials, rungs, scores))
        weights = results.population.weights
        shares = results.unpack_cohorts(trials, rungs) @ weights / weights.sum()
        is_better = results.is_complete[trials, rungs] | (scores * shares > threshold)
        for trial in trials[is_better][np.argsort(-scores[is_better], kind="stable")].tolist():
            if history.codes[trial].tobytes() not in self._used_keys:
                return int(trial)
        return None
