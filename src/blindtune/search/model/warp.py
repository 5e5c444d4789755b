"""The monotone map from one rung's scores to the values that its Gaussian process fits.

Often poor configurations differ far more than good ones, which are the ones to tell apart. The
logarithm of the distance to a ceiling above the best score makes both differences similar in size.
Where poor scores instead level off, as accuracy does near chance, the map is convex: the logarithm
of the distance to a floor below them.
"""

import numpy as np

from blindtune.schema.arrays import FloatArray

# The ceiling's distance from the best score, in multiples of its noise and lead over the median.
MARGIN_FACTOR = 6.0
# A convex map is linear below this quantile of the scores, and its floor is this many times as far
# from the best score as that quantile.
LINEAR_QUANTILE, FLOOR_FACTOR = 0.05, 2.0
# A higher rung has only promoted trials, so it keeps this part of `lower`'s margin and spread.
RUNG_SPREAD_RATIO = 0.7
_MIN_SPREAD = 1e-15
_MAX_LOGARITHM = 100.0


class ScoreWarp:
    """Maps the best of `scores` to 0, with a slope of 1 there.

    Attributes:
        spread: The standard deviation of the warped `scores`, or more. It scales the priors.
    """

    def __init__(
        self,
        scores: FloatArray,
        noise_sds: FloatArray,
        lower: "ScoreWarp | None" = None,
        is_convex: bool = False,
    ) -> None:
        """`is_convex` must equal that of `lower`."""
        self._best: float = scores.max()
        noise_sd = noise_sds[scores.argmax()]
        # The margin is the ceiling's or the floor's score, less the best one.
        self._margin: float
        if is_convex:
            gap = self._best - np.quantile(scores, LINEAR_QUANTILE) + noise_sd
            self._max_gap: float = max(gap, lower._max_gap if lower else _MIN_SPREAD)
            self._margin = -FLOOR_FACTOR * self._max_gap
        else:
            margin = MARGIN_FACTOR * (self._best - np.median(scores) + noise_sd)
            self._margin = max(margin, RUNG_SPREAD_RATIO * lower._margin if lower else _MIN_SPREAD)
            self._max_gap = np.inf
        if lower:
            self._best = max(self._best, lower._best)
        noise = (noise_sds * self.compute_slopes(scores)) ** 2
        spread = float(np.sqrt(max(self.warp_scores(scores).var(), noise.mean())))
        self.spread: float = max(spread, RUNG_SPREAD_RATIO * lower.spread if lower else _MIN_SPREAD)

    def warp_scores(self, scores: FloatArray) -> FloatArray:
        """Return warped values. The map is linear above the best fitted score."""
        gaps = self._best - scores
        curved_gaps = gaps.clip(0.0, self._max_gap)
        ratios = curved_gaps / self._margin
        return np.asarray(-self._margin * np.log1p(ratios) - (gaps - curved_gaps) / (1 + ratios))

    def unwarp_values(self, values: FloatArray) -> FloatArray:
        max_logarithm = min(np.log1p(self._max_gap / self._margin), _MAX_LOGARITHM)
        logarithms = -values / self._margin
        curved = logarithms.clip(min(max_logarithm, 0.0), max(max_logarithm, 0.0))
        ratios = np.expm1(curved) + (logarithms - curved) * np.exp(curved)
        return np.asarray(self._best - self._margin * ratios)

    def compute_slopes(self, scores: FloatArray) -> FloatArray:
        """Return the derivative of `warp_scores`."""
        ratios = (self._best - scores).clip(0.0, self._max_gap) / self._margin
        return np.asarray(1 / (1 + ratios))

    def compute_loss(self, scores: FloatArray, means: FloatArray, inverse: FloatArray) -> float:
        """Return the negative log likelihood of `scores`, up to a constant (Box and Cox, 1964).

        Args:
            means: Of the warped scores, in spreads.
            inverse: Their inverse covariance, up to a factor.
        """
        residuals = self.warp_scores(scores) / self.spread - means
        log_variance = np.log(max(float(residuals @ inverse @ residuals), _MIN_SPREAD))
        log_slopes = np.log(self.compute_slopes(scores) / self.spread)
        return float((log_variance / 2 - log_slopes).sum())
