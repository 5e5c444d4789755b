"""One study among many on 240 sites, in virtual time, independent of the product's scheduler.

Groups of four sites of similar speed drop out at random. Releases share a limited rate, and come
in rounds. The noise and the cohorts' sizes are those of a measured campaign of 40 studies.
"""

import time

import numpy as np

from blindtune.schema.space import SearchSpace
from blindtune.schema.study import Outcome, StudySpec
from blindtune.search.advice import NEW_TRIAL, SearchLimits, Steps
from blindtune.search.results import Population, StudyResults
from blindtune.search.search import Search
from blindtune.simulation.objectives import compute_site_scores

SITE_COUNT, GROUP_SIZE = 240, 4
GROUP_DROPOUT_PROBABILITY = 0.14
PARTIAL_QUANTILE = 0.88
ROUND_INTERVAL_SECONDS = 0.75
# From an advice to the start of training, and from its end to the release, without a queue.
LOOP_SECONDS = 3.0
RELEASES_PER_SECOND = 62
NOISE_SDS = np.array([0.0032, 0.0024, 0.0019, 0.0015])


class RateLimitedStudy:
    def __init__(self, objective, noise_factor=1.0, **fields):
        self.objective, self.noise_sds = objective, noise_factor * NOISE_SDS
        self.spec = spec = StudySpec(
            name="study",
            trainer="trainer",
            search_space=objective.search_space,
            direction=objective.direction,
            **fields,
        )
        self.space, self.search = SearchSpace(spec.search_space), Search(spec)
        self.rng = np.random.default_rng([spec.seed, 2])
        self.groups = objective.site_costs.argsort().argsort() // GROUP_SIZE
        self.group_costs = np.sort(objective.site_costs)[GROUP_SIZE - 1 :: GROUP_SIZE]
        shape = (spec.trial_count + 50, 4)
        self.columns = {
            "codes": np.zeros((shape[0], len(self.space.names))),
            "means": np.full(shape, np.nan),
            "noise_sds": np.full(shape, np.nan),
            "outcomes": np.zeros(shape, np.uint8),
            "cohorts": np.zeros((*shape, SITE_COUNT // 8), np.uint8),
            "split_weights": np.ones(shape),
            "is_complete": np.zeros(shape, np.bool_),
            "has_failed": np.zeros(shape, np.bool_),
            "is_confirmation": np.zeros(shape[0], np.bool_),
        }
        self.due_times, self.open_rungs = np.full(shape[0], np.inf), np.zeros(shape[0], int)
        self.now = self.trial_count = self.epochs = self.release_count = 0
        self.advice_seconds, self.refit_seconds, self.recommendations = [], [], []

        self.newer_limits = {}

    def get_results(self):
        columns = {name: column[: self.trial_count] for name, column in self.columns.items()}
        return StudyResults(**columns, population=Population(np.ones(SITE_COUNT), self.groups))

    def run_until(self, end_time):
        while self.now < end_time:
            self.follow_advice(self.spec.concurrent_trials - np.isfinite(self.due_times).sum())
            if np.isinf(self.due_times).all():
                break
            self.now = max(self.now + ROUND_INTERVAL_SECONDS, self.due_times.min())
            due = np.flatnonzero(self.due_times <= self.now)
            due = due[self.due_times[due].argsort()]
            self.release_evaluations(due[: round(RELEASES_PER_SECOND * ROUND_INTERVAL_SECONDS)])
        return self

    def build_limits(self, step_count):
        no_steps = Steps.create_empty(len(self.space.names))
        started_count = self.trial_count - self.columns["is_confirmation"].sum()
        return SearchLimits(
            step_count=int(step_count),
            queued=no_steps,
            enqueued=no_steps.codes,
            trial_count=int(self.spec.trial_count - started_count),
            precision=np.inf,
            rung_precisions=self.noise_sds**-2,
            confirmation_precision=self.noise_sds[-1] ** -2,
            epochs=(self.spec.max_epochs or np.inf) - self.epochs,
            **self.newer_limits,
        )

    def follow_advice(self, step_count):
        """Commit d339344's search has `advise`, and no separate refit."""
        compute_advice = getattr(self.search, "compute_advice", None) or self.search.advise
        arguments, start = (self.get_results(), self.build_limits(step_count)), time.perf_counter()
        advice = compute_advice(*arguments)
        self.advice_seconds.append(time.perf_counter() - start)
        while hasattr(self.search, "run_deferred_step"):
            start = time.perf_counter()
            has_worked = self.search.run_deferred_step()
            self.refit_seconds.append(time.perf_counter() - start)
            if not has_worked:
                break
        if advice.recommendation is not None:
            self.recommendations.append((self.now, self.release_count, advice.recommendation.trial))
        if hasattr(SearchLimits, "recommendation"):
            self.newer_limits["recommendation"] = advice.recommendation
        pruned = advice.pruned_trials
        self.columns["outcomes"][pruned, self.open_rungs[pruned]] = Outcome.PRUNED
        self.open_steps(advice.steps)

    def open_steps(self, steps):
        if not len(steps):
            return
        columns, trials, rungs = self.columns, steps.trials.copy(), steps.rungs
        is_new = trials == NEW_TRIAL
        trials[is_new] = self.trial_count + np.arange(is_new.sum())
        self.trial_count += int(is_new.sum())
        columns["codes"][trials] = steps.codes
        columns["is_confirmation"][trials] = steps.is_confirmation
        columns["outcomes"][trials[~is_new], rungs[~is_new] - 1] = Outcome.PROMOTED
        columns["outcomes"][trials, rungs] = Outcome.OPEN
        columns["is_complete"][trials, rungs] = steps.is_complete
        rung_epochs = np.r_[0, self.spec.rung_epochs]
        epochs = rung_epochs[rungs + 1] - ~is_new * rung_epochs[rungs]
        self.epochs += epochs.sum()
        costs = self.objective.compute_epoch_costs(0, self.space.decode_columns(steps.codes))
        costs = costs / self.objective.site_costs[0] * epochs * self.spec.seconds_per_epoch
        seconds = np.outer(costs, self.group_costs)
        is_member = self.rng.random(seconds.shape) > GROUP_DROPOUT_PROBABILITY
        closing_seconds = np.where(
            steps.is_complete,
            (seconds * is_member).max(axis=1),
            costs * np.quantile(self.group_costs, PARTIAL_QUANTILE),
        )
        is_member &= seconds <= closing_seconds[:, None] + ROUND_INTERVAL_SECONDS / 2
        columns["cohorts"][trials, rungs] = np.packbits(
            is_member[:, self.groups], axis=1, bitorder="little"
        )
        self.due_times[trials] = self.now + LOOP_SECONDS + closing_seconds
        self.open_rungs[trials] = rungs

    def release_evaluations(self, trials):
        columns, rungs = self.columns, self.open_rungs[trials]
        self.due_times[trials], self.release_count = np.inf, self.release_count + len(trials)
        members = self.get_results().unpack_cohorts(trials, rungs)
        scores = self.compute_site_scores(trials, np.array(self.spec.rung_epochs)[rungs])
        means = (scores * members).sum(axis=1) / members.sum(axis=1)
        columns["means"][trials, rungs] = self.rng.normal(means, self.noise_sds[rungs])
        columns["noise_sds"][trials, rungs] = self.noise_sds[rungs]
        columns["outcomes"][trials, rungs] = np.where(rungs < 3, Outcome.WAITING, Outcome.COMPLETED)

    def compute_site_scores(self, trials, epochs):
        params = self.space.decode_columns(self.columns["codes"][trials])
        return compute_site_scores(self.objective, SITE_COUNT, params, epochs)


class PreviousStudy(RateLimitedStudy):
    """Runs commit cf0e848's search, which `experiments/previous_search/extract.sh` provides."""

    def __init__(self, objective, noise_factor=1.0, **fields):
        from previous_blindtune.schema.study import StudySpec as PreviousSpec
        from previous_blindtune.search.proposer import Proposer
        from scipy.special import ndtri

        super().__init__(objective, noise_factor, **fields)
        names = [
            "name",
            "trainer",
            "search_space",
            "direction",
            "trial_count",
            "concurrent_trials",
            "seed",
        ]
        self.previous_spec = PreviousSpec(**{name: getattr(self.spec, name) for name in names})
        self.proposer, self.forecasts = Proposer(self.previous_spec), None
        self.slowness = ndtri((objective.site_costs.argsort().argsort() + 0.5) / SITE_COUNT)
        self.cohort_slowness = np.zeros(self.columns["means"].shape)

    def follow_advice(self, step_count):
        from previous_blindtune.search.results import StudyResults as PreviousResults
        from previous_blindtune.search.scheduler import count_startable_trials, decide_promotions

        start, spec, current = time.perf_counter(), self.previous_spec, self.get_results()
        trials, rungs = np.nonzero(current.outcomes == Outcome.WAITING)
        members = current.unpack_cohorts(trials, rungs)
        self.cohort_slowness[trials, rungs] = members @ self.slowness / members.sum(axis=1)
        current.outcomes[trials, rungs] = Outcome.OPEN
        arrays = current.codes, current.means, current.noise_sds, current.outcomes
        results = PreviousResults(*arrays, self.forecasts, self.cohort_slowness[: self.trial_count])
        is_promoted = np.zeros(len(trials), np.bool_)
        for rung in np.unique(rungs):
            rows = rungs == rung
            is_promoted[rows] = decide_promotions(spec, results, rung, trials[rows])
        current.outcomes[trials, rungs] = np.where(is_promoted, Outcome.PROMOTED, Outcome.PRUNED)
        trials, rungs = trials[is_promoted], rungs[is_promoted] + 1
        open_count = spec.concurrent_trials - step_count + len(trials)
        count = count_startable_trials(spec, results, open_count)
        count = int(min(count, spec.trial_count - self.trial_count))
        codes = self.proposer.propose_trials(results, count, current.codes[:0])
        self.forecasts = self.proposer.forecast_scores(results)
        if recommendation := self.proposer.recommend_trial(results):
            self.recommendations.append((self.now, self.release_count, recommendation.trial))
        self.advice_seconds.append(time.perf_counter() - start)
        flags = np.zeros(len(trials) + count, np.bool_)
        codes = np.vstack([current.codes[trials], codes])
        trials, rungs = np.r_[trials, np.full(count, NEW_TRIAL)], np.r_[rungs, np.zeros(count, int)]
        self.open_steps(Steps(trials, rungs, codes, flags, flags))
