"""Chooses the configurations that a study confirms."""

import numpy as np

from blindtune.schema.arrays import FloatArray
from blindtune.schema.study import Outcome
from blindtune.search.advice import Steps
from blindtune.search.history import History
from blindtune.search.ranking import Ranking

# A study makes at most this many attempts per planned confirmation, so that it always ends.
ATTEMPTS_PER_CONFIRMATION = 3


class Finalists:
    """The state of a study's `planned_count` confirmations, the baseline's included.

    Confirmations before the latest other trial do not count, so an extended study confirms anew.

    Attributes:
        missing_count: The confirmations that are still to be started.
        is_settled: At least one has started, and none is queued or open.
    """

    def __init__(self, history: History, queued: Steps, planned_count: int) -> None:
        self._history = history
        first_trial = np.flatnonzero(~history.results.is_confirmation).max(initial=-1) + 1
        trials = np.arange(first_trial, len(history.codes))
        outcomes = history.results.outcomes[trials, -1]
        queued_codes = queued.codes[queued.is_confirmation]
        valid_codes = history.codes[trials[outcomes != Outcome.ABANDONED]]
        failed_codes = history.codes[trials[history.has_failed[trials, -1]]]
        self._used_keys = {row.tobytes() for row in (*valid_codes, *failed_codes, *queued_codes)}
        attempt_count = ATTEMPTS_PER_CONFIRMATION * planned_count - len(trials)
        count = min(planned_count - len(valid_codes), attempt_count) - len(queued_codes)
        self.missing_count = max(count, 0)
        is_pending = len(queued_codes) > 0 or Outcome.OPEN in outcomes
        self.is_settled = len(trials) > 0 and not is_pending

    def select_codes(self, ranking: Ranking, others: FloatArray, count: int) -> FloatArray:
        """Return up to `count` codes: the leader, `others`, then the likeliest to beat it."""
        improvements = ranking.forecast.compute_improvements(ranking.incumbent)
        rows = np.r_[0, np.argsort(-improvements, kind="stable")]
        codes = self._history.codes[ranking.trials[rows[ranking.forecast.risks[rows] < 1]]]
        candidates = {row.tobytes(): row for row in (*codes[:1], *others, *codes[1:])}
        unused = [row for key, row in candidates.items() if key not in self._used_keys]
        return np.vstack([codes[:0], *unused[:count]])
