"""A study's results in the form that the search uses."""

from functools import cached_property

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.study import Outcome, StudySpec
from blindtune.search.results import StudyResults

# A release has diverged if it is within this many standard deviations of the worst score.
DIVERGENCE_SDS = 3.0
# A release is precise if it has at most this multiple of the first rung's lowest noise.
MAX_NOISE_RATIO = 8.0


class History:
    """Confirmations count as trials without releases, so that they stay independent of the model.

    Attributes:
        scores: Shape (trials, rungs): means from 0, the worst of the range, to 1, or NaN.
        release_counts: Per trial. A trial's releases are those of its first rungs.
    """

    def __init__(self, spec: StudySpec, results: StudyResults) -> None:
        self.results, self.codes = results, results.codes
        self.rung_count = len(spec.rung_epochs)
        self.worst_score, best_score = spec.score_range[
            :: 1 if spec.direction == "maximize" else -1
        ]
        self.score_span = best_score - self.worst_score
        self.scores: FloatArray = (results.means - self.worst_score) / self.score_span
        self.scores[results.is_confirmation] = np.nan
        self.noise_sds: FloatArray = results.noise_sds / abs(self.score_span)
        self.has_failed = results.has_failed
        self.release_counts: IntArray = ~np.isnan(self.scores) @ np.ones(self.rung_count, np.int64)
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
    def has_diverged(self) -> BoolArray:
        """Marks the releases at the worst score, where their rung's others are clearly better.

        A first rung at chance level can be within the noise of the worst score, and still end well.
        """
        cutoffs = DIVERGENCE_SDS * self.noise_sds
        is_worst = self.scores <= cutoffs
        if not is_worst.any():
            return is_worst
        others = [
            scores[scores > low] for scores, low in zip(self.scores.T, cutoffs.T, strict=True)
        ]
        medians = np.maximum.accumulate([np.median(row) if len(row) else 0.0 for row in others])
        return np.asarray(is_worst & (3 * cutoffs < medians))

    @cached_property
    def population_shares(self) -> FloatArray:
        """Each group's share of the weight in the true score."""
        return np.asarray(self._group_weights.sum(axis=0) / self._group_weights.sum())

    def compute_cohort_shares(self, trials: IntArray, rungs: IntArray) -> FloatArray:
        """Return each group's share of the weight in these releases, along a new last axis."""
        members = self.results.unpack_cohorts(trials, rungs)
        weights = members.reshape(-1, members.shape[-1]) @ self._group_weights
        is_split = weights < (1 - 1e-9) * self._group_weights.sum(axis=0)
        weights *= np.where(is_split, self.results.split_weights[trials, rungs].reshape(-1, 1), 1)
        weights /= weights.sum(axis=1, keepdims=True)
        return np.asarray(weights.reshape(*members.shape[:-1], weights.shape[1]))

    @cached_property
    def _group_weights(self) -> FloatArray:
        """Shape (sites, groups): each site's weight in its own group, and otherwise 0."""
        groups = self.results.population.group_indices[:, None]
        is_member = groups == np.arange(groups.max() + 1)
        return np.asarray(is_member * self.results.population.weights[:, None])
