"""A study's results in the form that the search uses."""

from functools import cached_property
from typing import NamedTuple

import numpy as np

from blindtune.privacy.planner import MAX_USEFUL_NOISE
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.study import Outcome, StudySpec
from blindtune.search.confirmation import MIN_COLLAPSE, match_codes, select_pure_noise
from blindtune.search.coverage import (
    MIN_MEASURED_WEIGHT,
    bound_cohort_effects,
    regress_group_offsets,
)
from blindtune.search.results import StudyResults

# A release has diverged if it is within this many standard deviations of the worst score.
DIVERGENCE_SDS = 3.0
# A release is precise if it has at most this multiple of the first rung's lowest noise.
MAX_NOISE_RATIO = 8.0
MIN_OFFSET_RELEASE_COUNT = 3
# Besides `MIN_COLLAPSE`, a collapse loses this fraction of the lead over this quantile of the
# first rung.
COLLAPSE_LEAD_FRACTION, POOR_QUANTILE = 0.5, 0.05
# Scores at chance level differ by noise, and by up to this fraction of the largest loss.
CHANCE_TOLERANCE = 0.1
# The cohorts' effect is estimated from this many of the latest first rungs.
MAX_REGRESSION_COUNT = 256


class _ReleaseBounds(NamedTuple):
    """Some releases, and lower bounds of their scores. A missing release has NaN."""

    trials: IntArray
    rungs: IntArray
    scores: FloatArray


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
        return select_pure_noise(self.results, abs(self.score_span))

    @cached_property
    def informative_scores(self) -> FloatArray:
        """`all_scores`, with NaN for pure noise."""
        return np.where(self.is_pure_noise, np.nan, self.all_scores)

    @cached_property
    def usable_scores(self) -> FloatArray:
        """`scores`, with NaN for the releases that are too noisy to stand for a trial's score."""
        is_usable = (self.is_precise | (self.noise_sds <= MAX_USEFUL_NOISE)) & ~self.is_pure_noise
        return np.where(is_usable, self.scores, np.nan)

    @cached_property
    def usable_rungs(self) -> IntArray:
        """Per trial, the latest rung of `usable_scores`, or -1."""
        return find_latest_rungs(self.usable_scores)

    @cached_property
    def has_diverged(self) -> BoolArray:
        """Marks the releases at the worst score, where their rung's others are clearly better.

        A first rung at chance level can be within the noise of the worst score, and still end well.
        A confirmation needs less evidence, since its configuration was among the best.
        """
        cutoffs = DIVERGENCE_SDS * self.noise_sds
        is_worst = self.informative_scores <= cutoffs
        if not is_worst.any():
            return is_worst
        is_other = (self.scores > cutoffs) & ~self.is_pure_noise
        others = [scores[mask] for scores, mask in zip(self.scores.T, is_other.T, strict=True)]
        medians = np.maximum.accumulate([np.median(row) if len(row) else 0.0 for row in others])
        factors = np.where(self.results.is_confirmation, 2, 3)[:, None]
        return np.asarray(is_worst & (factors * cutoffs < medians))

    @cached_property
    def has_collapsed(self) -> BoolArray:
        """Marks the trials whose last rung diverged, or lost most of the lead of its lower rungs.

        A diverged model can score at chance level, which is not the worst score of the range. Once
        that level is known, a smaller loss that ends there is a collapse too.
        """
        has_collapsed = self._has_fallen | self.has_diverged[:, -1]
        if (self._has_fallen & self._is_lowest).any():
            has_collapsed |= self._is_lowest & self._exceeds_cohort_effect
        return np.asarray(has_collapsed)

    @cached_property
    def _has_fallen(self) -> BoolArray:
        if not (self._losses > 0).any():
            return np.zeros(len(self.codes), np.bool_)
        scores = np.array([self._poor_score, np.nanmax(self._earlier_bounds.scores)])
        magnitude = min(np.abs(scores + self.worst_score / self.score_span).max(), 1)
        limits = np.maximum(COLLAPSE_LEAD_FRACTION * self._leads, MIN_COLLAPSE * magnitude)
        has_fallen = np.asarray(self._losses > limits)
        return has_fallen & self._exceeds_cohort_effect if has_fallen.any() else has_fallen

    @cached_property
    def _is_lowest(self) -> BoolArray:
        """Marks the last rungs that are not clearly above any other, divergences aside."""
        scores = np.where(self.has_diverged[:, -1], np.nan, self.informative_scores[:, -1])
        margins = DIVERGENCE_SDS * self.noise_sds[:, -1]
        lowest_score = np.fmin.reduce(scores + margins, initial=np.inf)
        return np.asarray(scores - margins <= lowest_score + self._chance_tolerance)

    @cached_property
    def _chance_tolerance(self) -> float:
        losses = self._losses[self._has_fallen & ~self.has_diverged[:, -1]]
        return float(CHANCE_TOLERANCE * losses.max(initial=0))

    @cached_property
    def _poor_score(self) -> float:
        scores = self.scores[self._first_rung_trials, 0]
        return float(np.quantile(scores, POOR_QUANTILE)) if len(scores) else 0.0

    @cached_property
    def _first_rung_trials(self) -> IntArray:
        return np.flatnonzero(self.is_precise[:, 0] & ~self.has_diverged[:, 0])

    @cached_property
    def _leads(self) -> FloatArray:
        return self._earlier_bounds.scores - self._poor_score

    @cached_property
    def _losses(self) -> FloatArray:
        """Per trial, a lower bound of its last rung's loss, or 0."""
        last_scores = self.informative_scores[:, -1] + DIVERGENCE_SDS * self.noise_sds[:, -1]
        return np.asarray(np.fmax(self._earlier_bounds.scores - last_scores, 0))

    @cached_property
    def _exceeds_cohort_effect(self) -> BoolArray:
        """Marks the losses that the difference between their releases' cohorts cannot explain."""
        earlier, trials = self._earlier_bounds, np.flatnonzero(self._losses)
        effects = np.zeros(len(self.codes))
        effects[trials] = self.bound_cohort_leads(
            earlier.trials[trials], earlier.rungs[trials], trials
        )
        return np.asarray(self._losses > effects)

    def bound_cohort_leads(
        self, trials: IntArray, rungs: IntArray, other_trials: IntArray
    ) -> FloatArray:
        """Return the most that its cohort adds to each release's lead over another's last rung."""
        differences = self.compute_cohort_shares(trials, rungs)
        differences -= self.compute_cohort_shares(other_trials, np.full_like(other_trials, -1))
        return bound_cohort_effects(differences, *self._collect_regression_data())

    def estimate_group_offsets(self) -> FloatArray:
        """Return each group's score minus the true score, from first rungs at random settings."""
        offsets = regress_group_offsets(*self._collect_regression_data())
        return np.asarray(offsets - offsets @ self.population_shares)

    def _collect_regression_data(self) -> tuple[FloatArray, FloatArray]:
        """Return the groups' shares in the latest first rungs, and their scores."""
        trials = self._first_rung_trials[-MAX_REGRESSION_COUNT:]
        return self.compute_cohort_shares(trials, np.zeros_like(trials)), self.scores[trials, 0]

    @cached_property
    def _earlier_bounds(self) -> _ReleaseBounds:
        """Per trial, its configuration's best release before its last rung."""
        trials, is_confirmation = np.arange(len(self.codes)), self.results.is_confirmation
        if is_confirmation.any():
            trials[is_confirmation] = self.find_original_trials(self.codes[is_confirmation])
        bounds = (self.scores - DIVERGENCE_SDS * self.noise_sds)[trials]
        bounds[~is_confirmation, -1] = bounds[self.is_pure_noise[trials]] = np.nan
        rungs = np.where(np.isnan(bounds), -np.inf, bounds).argmax(axis=1)
        return _ReleaseBounds(trials, rungs, bounds[np.arange(len(trials)), rungs])

    @cached_property
    def is_refuted(self) -> BoolArray:
        """Marks the trials whose configuration diverged in each of its released confirmations."""
        is_confirmed = self.results.is_confirmation & ~np.isnan(self.results.means[:, -1])
        if not (has_diverged := is_confirmed & self.has_diverged[:, -1]).any():
            return np.asarray(has_diverged)
        has_succeeded = match_codes(self.codes, self.codes[is_confirmed & ~has_diverged])
        return match_codes(self.codes, self.codes[has_diverged]) & ~has_succeeded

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

    @cached_property
    def period_count(self) -> int:
        """The number of periods in which a trial has its latest release."""
        return len(np.unique(self.periods[self.release_counts > 0]))

    def select_period_leaders(
        self, trials: IntArray, count: int, rung: int | None = None
    ) -> BoolArray:
        """Marks the first `count` of `trials` in each period of `rung`, by default their latest."""
        periods = self.periods[trials] if rung is None else self.release_periods[trials, rung]
        is_selected = np.zeros(len(trials), np.bool_)
        for period in np.unique(periods):
            is_selected[np.flatnonzero(periods == period)[:count]] = True
        return is_selected

    def find_original_trials(self, codes: FloatArray) -> IntArray:
        """Return, per row of `codes`, the trial of that configuration with the most releases."""
        return np.array([self._trials_by_code[row.tobytes()] for row in codes], np.int64)

    @cached_property
    def _trials_by_code(self) -> dict[bytes, int]:
        order = np.argsort(self.release_counts).tolist()
        return {self.codes[trial].tobytes(): trial for trial in order}

    @cached_property
    def has_known_offset(self) -> BoolArray:
        """Marks the groups that enough releases have, and enough lack, to measure their offset."""
        shares = self.compute_cohort_shares(*np.nonzero(self.is_precise))
        counts = (shares >= MIN_MEASURED_WEIGHT * self.population_shares).sum(axis=0)
        return np.asarray(np.minimum(counts, len(shares) - counts) >= MIN_OFFSET_RELEASE_COUNT)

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
        weights, groups = self.results.population.weights, self.results.population.group_indices
        groups = np.where(weights > 0, groups, groups.max() + 1)[:, None]
        weights = np.where(weights > 0, weights, weights[weights > 0].mean())
        return np.asarray((groups == np.arange(groups.max() + 1)) * weights[:, None])
