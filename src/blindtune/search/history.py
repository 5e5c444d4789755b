"""A study's results in the form that the search uses."""

from functools import cached_property

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.study import Outcome, StudySpec
from blindtune.search.model.offsets import regress_group_offsets
from blindtune.search.results import StudyResults

# A release has diverged if it is within this many standard deviations of the worst score.
DIVERGENCE_SDS = 3.0
# A release is precise if it has at most this multiple of the first rung's lowest noise.
MAX_NOISE_RATIO = 8.0
# The largest standard deviation of any distribution of scores, as a fraction of the range.
MAX_SCORE_SD = 0.5
# The cohorts' effect is estimated from this many of the latest first rungs.
MAX_REGRESSION_COUNT = 256


def find_latest_rungs(scores: FloatArray) -> IntArray:
    """Return, per row of `scores`, the last column that is not NaN, or -1."""
    rungs = np.full(len(scores), -1)
    for rung, column in enumerate(scores.T):
        rungs[~np.isnan(column)] = rung
    return rungs


class History:
    """Confirmations count as trials without releases, so that they stay independent of the model.

    Attributes:
        scores: Shape (trials, rungs): means from 0, the worst of the range, to 1, or NaN.
        all_scores: The same, with the confirmations.
        release_counts: Per trial. A trial's releases are those of its first rungs.
    """

    def __init__(self, spec: StudySpec, results: StudyResults) -> None:
        self.results, self.codes = results, results.codes
        self.rung_count = len(spec.rung_epochs)
        self.worst_score, best_score = spec.score_range[
            :: 1 if spec.direction == "maximize" else -1
        ]
        self.score_span = best_score - self.worst_score
        self.all_scores: FloatArray = (results.means - self.worst_score) / self.score_span
        self.scores = self.all_scores.copy()
        self.scores[results.is_confirmation] = np.nan
        self.noise_sds: FloatArray = results.noise_sds / abs(self.score_span)
        self.has_failed = results.has_failed
        self.release_counts: IntArray = ~np.isnan(self.scores) @ np.ones(self.rung_count, np.int64)
        self.released_epochs = int(np.r_[0, spec.rung_epochs][self.release_counts].sum())
        open_trials = self.find_trials(Outcome.OPEN)
        self.open_trials = open_trials[~results.is_confirmation[open_trials]]

    def find_trials(self, outcome: Outcome) -> IntArray:
        """Return the trials that have an evaluation with `outcome`."""
        return np.flatnonzero(self.results.outcomes == outcome.value) // self.rung_count

    @cached_property
    def is_precise(self) -> BoolArray:
        """Marks the releases that may set a scale. An outage can give one any noise and mean."""
        lowest_noise = np.fmin.reduce(
            self.noise_sds[~self.results.is_confirmation, 0], initial=np.inf
        )
        return np.asarray(
            ~np.isnan(self.scores) & (self.noise_sds <= MAX_NOISE_RATIO * lowest_noise)
        )

    @cached_property
    def is_pure_noise(self) -> BoolArray:
        """Marks the releases that pass a test about as often as its level, whatever the score."""
        return self.results.select_outage_releases(MAX_SCORE_SD * abs(self.score_span))

    @cached_property
    def has_diverged(self) -> BoolArray:
        """Marks the releases at the worst score, where their rung's others are clearly better.

        A first rung at chance level can be within the noise of the worst score, and still end well.
        A divergence lasts, so a better release at a later rung disproves it.
        """
        cutoffs = DIVERGENCE_SDS * self.noise_sds
        is_worst = (self.scores <= cutoffs) & ~self.is_pure_noise
        if not is_worst.any():
            return is_worst
        is_other = (self.scores > cutoffs) & ~self.is_pure_noise
        others = [scores[mask] for scores, mask in zip(self.scores.T, is_other.T, strict=True)]
        medians = np.maximum.accumulate([np.median(row) if len(row) else 0.0 for row in others])
        has_recovered = np.logical_or.accumulate((self.scores > 2 * cutoffs)[:, ::-1], axis=1)
        return np.asarray(is_worst & (3 * cutoffs < medians) & ~has_recovered[:, ::-1])

    @cached_property
    def score_unit(self) -> float:
        """Twice the magnitude of the scores as a fraction of the range, at most 1."""
        is_used = self.is_precise & ~self.has_diverged
        is_used = is_used if is_used.any() else self.is_precise
        scores = np.where(self.is_pure_noise, np.nan, self.all_scores)
        is_used = is_used | (scores == np.fmax.reduce(scores, axis=None))
        magnitudes = np.abs(self.results.means[is_used]) + 3 * self.results.noise_sds[is_used]
        return float(np.clip(2 * magnitudes.max(initial=0) / abs(self.score_span), 1e-12, 1))

    def estimate_group_offsets(self) -> FloatArray:
        """Return each group's score minus the true score, from first rungs at random settings."""
        trials = np.flatnonzero(self.is_precise[:, 0] & ~self.has_diverged[:, 0])
        trials = trials[-MAX_REGRESSION_COUNT:]
        shares = self.compute_cohort_shares(trials, np.zeros_like(trials))
        # Each period has its own level, so only the differences within one count.
        values, periods = np.c_[self.scores[trials, 0], shares], self.release_periods[trials, 0]
        for period in np.unique(periods):
            values[periods == period] -= values[periods == period].mean(axis=0)
        offsets = regress_group_offsets(values[:, 1:], values[:, 0])
        return np.asarray(offsets - offsets @ self.population_shares)

    @cached_property
    def release_periods(self) -> IntArray:
        """Shape (trials, rungs). A change of the sites shifts every score, and starts a period."""
        if self.results.population_indices is None:
            return np.zeros(self.scores.shape, np.int64)
        return self.results.population_indices

    @cached_property
    def periods(self) -> IntArray:
        """Per trial, the period of its latest release, or 0."""
        return np.asarray(self.release_periods.max(axis=1))

    def select_period_leaders(
        self, trials: IntArray, count: int, rung: int | None = None
    ) -> BoolArray:
        """Marks the first `count` of `trials` in each period of `rung`, by default their latest."""
        periods = self.periods[trials] if rung is None else self.release_periods[trials, rung]
        is_selected = np.zeros(len(trials), np.bool_)
        for period in np.unique(periods):
            is_selected[np.flatnonzero(periods == period)[:count]] = True
        return is_selected

    @cached_property
    def population_shares(self) -> FloatArray:
        """Each group's share of the weight in the true score."""
        return np.asarray(self._active_weights / self._active_weights.sum())

    def compute_cohort_shares(self, trials: IntArray, rungs: IntArray) -> FloatArray:
        """Return each group's share of the weight in these releases, along a new last axis."""
        members = self.results.unpack_cohorts(trials, rungs)
        weights = members.reshape(-1, members.shape[-1]) @ self._group_weights
        is_split = weights < (1 - 1e-9) * self._active_weights
        weights *= np.where(is_split, self.results.split_weights[trials, rungs].reshape(-1, 1), 1)
        weights /= weights.sum(axis=1, keepdims=True)
        return np.asarray(weights.reshape(*members.shape[:-1], weights.shape[1]))

    @cached_property
    def _active_weights(self) -> FloatArray:
        return np.asarray((self.results.population.weights > 0) @ self._group_weights)

    @cached_property
    def _group_weights(self) -> FloatArray:
        """Shape (sites, groups): each site's weight in its own group, and otherwise 0.

        The sites outside the population form a further group, since earlier releases can have them.
        """
        population = self.results.population
        weights, groups = population.weights, population.extended_groups[:, None]
        weights = np.where(weights > 0, weights, weights[weights > 0].mean())
        return np.asarray((groups == np.arange(groups.max() + 1)) * weights[:, None])
