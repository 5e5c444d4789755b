"""The monotone map from one rung's scores to the values that its Gaussian process fits.

Poor configurations differ far more than good ones, which are the ones to tell apart. The logarithm
of the distance to a ceiling above the best score makes both differences similar in size.
"""

import numpy as np

from blindtune.schema.arrays import FloatArray

# The ceiling's distance from the best score, in multiples of its noise and lead over the median.
MARGIN_FACTOR = 6.0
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
        self, scores: FloatArray, noise_sds: FloatArray, lower: "ScoreWarp | None" = None
    ) -> None:
        self._best: float = scores.max()
        lead = self._best - np.median(scores)
        margin = MARGIN_FACTOR * (lead + noise_sds[scores.argmax()])
        self._margin: float = max(
            margin, RUNG_SPREAD_RATIO * lower._margin if lower else _MIN_SPREAD
        )
        if lower:
            self._best = max(self._best, lower._best)
        noise = (noise_sds * self.compute_slopes(scores)) ** 2
        spread = float(np.sqrt(max(self.warp_scores(scores).var(), noise.mean())))
        self.spread: float = max(spread, RUNG_SPREAD_RATIO * lower.spread if lower else _MIN_SPREAD)

    def warp_scores(self, scores: FloatArray) -> FloatArray:
        """Return warped values. The map is linear above the best fitted score."""
        gaps = (self._best - scores) / self._margin
        values = -np.log1p(np.maximum(gaps, 0.0)) - np.minimum(gaps, 0.0)
        return np.asarray(values * self._margin)

    def unwarp_values(self, values: FloatArray) -> FloatArray:
        logarithms = np.minimum(-values / self._margin, _MAX_LOGARITHM)
        gaps = np.expm1(np.maximum(logarithms, 0.0)) + np.minimum(logarithms, 0.0)
        return np.asarray(self._best - self._margin * gaps)

    def compute_slopes(self, scores: FloatArray) -> FloatArray:
        """Return the derivative of `warp_scores`."""
        gaps = np.maximum(self._best - scores, 0.0) / self._margin
        return np.asarray(1 / (1 + gaps))
