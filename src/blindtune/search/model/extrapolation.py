"""The model of the `random` sampler. It ignores the settings, and costs almost nothing."""

import numpy as np

from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.search.history import History, find_latest_rungs
from blindtune.search.model.features import FeatureEncoder
from blindtune.search.model.forecast import Forecast, TrialModel
from blindtune.search.model.likelihood import MEDIAN_OFFSET_VARIANCE
from blindtune.search.model.periods import estimate_period_shifts
from blindtune.search.model.preferences import PreferenceFitter, Preferences


class Extrapolation:
    """Adds the mean gain of the remaining rungs to a trial's latest score.

    Args:
        encoder: With one, scores are corrected for the periods' levels or, if there is only one
            period, for the groups that their cohorts lack.
        source: A model of the same first rungs, whose `preferences` then need no second fit.

    Attributes:
        last_gain: The mean gain at the highest released rung less its standard error, or 0.
    """

    def __init__(
        self, encoder: FeatureEncoder | None = None, source: TrialModel | None = None
    ) -> None:
        self._encoder = encoder
        self._preference_fitter = PreferenceFitter(encoder) if encoder and not source else None
        self.preferences: Preferences | None = source.preferences if source else None

    def update_model(self, history: History) -> None:
        self._history = history
        self.group_offsets: FloatArray = np.zeros(len(history.population_shares))
        self.group_sds: FloatArray = self.group_offsets + np.sqrt(MEDIAN_OFFSET_VARIANCE)
        self.period_shifts: FloatArray = np.zeros(history.scores.shape)
        self._scores = np.where(history.is_precise, history.scores, np.nan)
        if self._encoder is not None:
            self._remove_site_effects(history, self._encoder)
        gains = np.diff(self._scores, axis=1)
        gains[np.diff(history.release_periods, axis=1) != 0] = np.nan
        counts = np.count_nonzero(~np.isnan(gains), axis=0)
        means = np.nansum(gains, axis=0) / np.maximum(counts, 1)
        squares = np.nansum((gains - means) ** 2, axis=0)
        lower_bounds = means - np.sqrt(squares) / np.maximum(counts, 1)
        self.last_gain = float(np.r_[0, lower_bounds[counts > 0]][-1])
        # The first rung's variance counts as one observation of each gain's variance.
        squares += np.nanvar(self._scores[:, 0])
        is_remaining = np.triu(np.ones((history.rung_count, len(counts))))
        self._gains = is_remaining @ means
        self._variances = is_remaining @ (squares / (counts + 1))

    def _remove_site_effects(self, history: History, encoder: FeatureEncoder) -> None:
        if len(np.unique(history.release_periods[history.is_precise[:, 0], 0])) > 1:
            self.period_shifts = estimate_period_shifts(
                history, encoder.encode_codes(history.codes)
            )
            self._scores -= self.period_shifts
        if self._preference_fitter is not None:
            self.preferences = self._preference_fitter.fit_preferences(history)
        if self.preferences is not None and self.preferences.is_corrected:
            trials, rungs = np.nonzero(history.is_precise)
            self._scores[trials, rungs] -= self.preferences.compute_effects(
                history.codes[trials], history.compute_cohort_shares(trials, rungs)
            )
        if (offsets := history.estimate_group_offsets()).any():
            self.group_sds = np.hypot(self.group_sds, offsets / 2)
            releases, effects = np.nonzero(history.is_precise), np.full(self._scores.shape, np.nan)
            effects[releases] = history.compute_cohort_shares(*releases) @ offsets
            self._scores -= effects
            # A period's shift already has the mean effect of its first rungs' cohorts.
            periods = np.where(history.is_precise[:, 0], history.release_periods[:, 0], -1)
            levels = {key: effects[periods == key, 0].mean() for key in set(periods) - {-1}}
            for period, level in levels.items():
                self._scores[history.release_periods == period] += level - levels[max(levels)]

    def set_reference(self, code: FloatArray) -> None:
        """Do nothing, because trials are independent."""

    def forecast_trials(self, trials: IntArray) -> Forecast:
        history = self._history
        release_counts = history.release_counts[trials]
        precise_rungs = find_latest_rungs(self._scores[trials])
        rungs = np.where(precise_rungs >= 0, precise_rungs, release_counts - 1)
        sds = np.sqrt(history.noise_sds[trials, rungs] ** 2 + self._variances[rungs])
        # A trial without a release can have any score of the range, and is expected to be average.
        average = float(np.nanmean(self._scores[:, 0]))
        scores = np.nan_to_num(self._scores[trials, rungs], nan=average)
        sds = np.maximum(np.nan_to_num(sds, nan=0.5), 1e-12)
        return Forecast(
            scores + self._gains[np.maximum(rungs, 0)],
            sds,
            sds,
            1 / np.maximum(history.rung_count - release_counts, 1),
            np.zeros(len(trials)),
        )

    def convert_to_scores(self, values: FloatArray) -> FloatArray:
        return values
