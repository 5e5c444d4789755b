"""One study of the reference campaign, whose steps pass through the leader's queue."""

import dataclasses

import numpy as np

from blindtune.search.advice import NEW_TRIAL, Steps
from experiments.search_tuning import paced_study
from experiments.search_tuning.rate_limited_driver import LOOP_SECONDS, RateLimitedStudy

INTERVAL_SECONDS, PATH_SECONDS = 0.53, 2.6
# From a plan, and from a commit, to the release.
PLAN_SECONDS, COMMIT_SECONDS = 1.5, 0.6


class PrefetchingStudy(RateLimitedStudy):
    """`paced_study.PREFETCH_RULE` chooses the steps that are advised before a slot is free."""

    def run_until(self, end_time):
        self.queue = Steps.create_empty(len(self.space.names))
        while self.now < end_time and not self.columns["is_confirmation"].any():
            self.follow_advice(max(self.count_free_slots() + self.count_prefetched_steps(), 0))
            self.now += INTERVAL_SECONDS
            if len(due := np.flatnonzero(self.due_times <= self.now)):
                self.release_evaluations(due)
            self.open_queued_steps()
        return self

    def count_free_slots(self):
        """Return those that no queued step will take."""
        return self.spec.concurrent_trials - np.isfinite(self.due_times).sum() - len(self.queue)

    def count_prefetched_steps(self):
        rule = paced_study.PREFETCH_RULE
        if rule == "half":
            return (self.due_times <= self.now + PLAN_SECONDS).sum() // 2
        count = (self.due_times <= self.now + COMMIT_SECONDS).sum()
        return count * (count <= rule * self.release_count)

    def build_limits(self, step_count):
        limits, start_count = super().build_limits(step_count), sum(self.queue.trials == NEW_TRIAL)
        trial_count = limits.trial_count - start_count
        return dataclasses.replace(limits, queued=self.queue, trial_count=trial_count)

    def open_steps(self, steps):
        self.queue += steps

    def open_queued_steps(self):
        count, was_open = self.count_free_slots() + len(self.queue), np.isfinite(self.due_times)
        super().open_steps(self.queue[:count])
        self.due_times[np.isfinite(self.due_times) > was_open] += PATH_SECONDS - LOOP_SECONDS
        self.queue = self.queue[count:]
