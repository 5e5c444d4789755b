"""The monotone map from scores to the values that the Gaussian process fits.

Poor configurations differ far more than good ones, which are the ones to tell apart. The logarithm
of the distance to a ceiling above the best score makes both differences similar in size.
"""

import numpy as np

from blindtune.schema.arrays import FloatArray

# The ceiling's distance from the best score: this fraction of the best score's lead over the
# median, plus this many standard deviations of the noise.
MARGIN_FRACTION = 0.2
MARGIN_NOISE_SDS = 6.0
_MIN_SPREAD = 1e-15


class ScoreWarp:
    """Fitted to `scores`, whose warped values then have mean 0 and variance 1."""

    def __init__(self, scores: FloatArray, noise_sds: FloatArray) -> None:
        self._best = scores.max()
        lead = self._best - np.median(scores)
        self._margin = MARGIN_FRACTION * lead + MARGIN_NOISE_SDS * noise_sds[scores.argmax()]
        self._margin += _MIN_SPREAD
        self._center, self._scale = 0.0, 1.0
        values = self.warp_scores(scores)
        noise = (noise_sds * self.compute_slopes(scores)) ** 2
        self._center, self._scale = values.mean(), np.sqrt(max(values.var(), noise.mean())) or 1.0

    def warp_scores(self, scores: FloatArray) -> FloatArray:
        """Return warped values. The map is linear above the best fitted score."""
        gaps = (self._best - scores) / self._margin
        values = -np.log1p(np.maximum(gaps, 0.0)) - np.minimum(gaps, 0.0)
        return np.asarray((values - self._center) / self._scale)

    def unwarp_values(self, values: FloatArray) -> FloatArray:
        logarithms = -(values * self._scale + self._center)
        gaps = np.expm1(np.maximum(logarithms, 0.0)) + np.minimum(logarithms, 0.0)
        return np.asarray(self._best - self._margin * gaps)

    def compute_slopes(self, scores: FloatArray) -> FloatArray:
        """Return the derivative of `warp_scores`."""
        return np.asarray(1 / (self._scale * (self._margin + np.maximum(self._best - scores, 0.0))))
