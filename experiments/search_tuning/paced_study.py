"""One study of the reference campaign, with its offers paced as in the campaign."""

import numpy as np

from blindtune.search.advice import NEW_TRIAL, Steps
from experiments.search_tuning.rate_limited_driver import (
    LOOP_SECONDS,
    ROUND_INTERVAL_SECONDS,
    RateLimitedStudy,
)

# This share of the first trials trains to the second rung without awaiting the first one's release.
# The product cannot do that: see journal/decisions/search-time-to-target.md.
AHEAD_SHARE, AHEAD_TRIAL_COUNT = 0.0, 350
# With a value, `PrefetchingStudy` runs: "half" of the planned evaluations' steps are advised ahead,
# or all committed ones' while those are at most this fraction of the releases.
PREFETCH_RULE = None


class PacedStudy(RateLimitedStudy):
    """Offers are paced as in the campaign, and releases have no queue.

    It reports no dropouts to the result rule, so it stops before the first confirmation.
    """

    def run_until(self, end_time):
        self.ahead_trials, self.token_count = set(), 20.0
        while self.now < end_time:
            rate = min(45 + 8 * self.now, 95)
            self.token_count = min(self.token_count + ROUND_INTERVAL_SECONDS * rate, 110)
            free_count = self.spec.concurrent_trials - np.isfinite(self.due_times).sum()
            paced_count = int(self.token_count / (1 + self.get_ahead_share()))
            self.follow_advice(max(min(free_count, paced_count), 0))
            if np.isinf(self.due_times).all() or self.columns["is_confirmation"].any():
                break
            self.now += ROUND_INTERVAL_SECONDS
            if np.isfinite(self.due_times).sum() >= self.spec.concurrent_trials:
                self.now = max(self.now, self.due_times.min())
            if len(due := np.flatnonzero(self.due_times <= self.now)):
                self.release_evaluations(due)
                self.continue_trials(np.intersect1d(due, list(self.ahead_trials)).astype(int))
        return self

    def get_ahead_share(self):
        return AHEAD_SHARE * (self.trial_count < AHEAD_TRIAL_COUNT)

    def continue_trials(self, trials):
        """Their second rung was offered with the first, so it costs only its training."""
        flags = np.zeros(len(trials), np.bool_)
        codes = self.columns["codes"][trials]
        super().open_steps(Steps(trials, np.ones_like(trials), codes, flags, flags))
        self.due_times[trials] -= LOOP_SECONDS + ROUND_INTERVAL_SECONDS / 2
        self.ahead_trials -= set(trials.tolist())

    def open_steps(self, steps):
        is_ahead = self.rng.random((steps.trials == NEW_TRIAL).sum()) < self.get_ahead_share()
        self.ahead_trials |= set((self.trial_count + np.flatnonzero(is_ahead)).tolist())
        self.token_count -= len(steps) + is_ahead.sum()
        super().open_steps(steps)
