"""Chains the rungs' models by recursive co-kriging (Le Gratiet and Garnier, 2014).

A rung's inputs are the previous rung's mean, the trial's own deviation from it, and the gain
between the two previous rungs. The fitted coefficients measure how well the rungs agree.
"""

import numpy as np

from blindtune.schema.arrays import FloatArray
from blindtune.search.model.features import FeatureEncoder
from blindtune.search.model.kernel import Points
from blindtune.search.model.posterior import Prediction
from blindtune.search.model.rung_model import RungModel

# The prior standard deviation of the inputs' coefficients. Twice this applies to the deviation, and
# to the second rung's slope, because first-rung scores often predict little.
COEFFICIENT_SD = 0.25
# A gain is expected to continue only as far as the first two rungs agree: the prior mean of its
# coefficient is the second rung's slope less this offset, from 0 to the offset.
GAIN_SLOPE_OFFSET = 0.6


class RungChain:
    """`deviations` have shape (points, rungs): see `RungModel.estimate_deviations`."""

    def __init__(self, encoder: FeatureEncoder, rung_count: int) -> None:
        self.models = [RungModel(encoder, np.zeros((0, 2)), None)]
        for rung in range(1, rung_count):
            sds = COEFFICIENT_SD * np.array([1 + (rung == 1), 2, 1])
            priors = np.column_stack([[1, 1, 0], sds])[: rung + 1]
            self.models.append(RungModel(encoder, priors, self.models[-1]))

    def adapt_gain_prior(self, rung: int) -> None:
        """Call this after the lower rungs' `fit_releases`, and before that of `rung`."""
        if rung > 1 and self.models[rung - 1].is_rebuilt:
            mean = self.models[1].input_coefficients[0] - GAIN_SLOPE_OFFSET
            self.models[rung].prior_means[-1] = np.clip(mean, 0.0, GAIN_SLOPE_OFFSET)

    def predict_inputs(self, points: Points, deviations: FloatArray, rung: int) -> FloatArray:
        return _build_inputs(self.predict_rungs(points, deviations, 0, rung)[0], deviations)

    def predict_rungs(
        self, points: Points, deviations: FloatArray, full_count: int, rung_count: int | None = None
    ) -> tuple[list[FloatArray], list[Prediction]]:
        """Return the means of `rung_count` rungs, and the distributions of the first `full_count`.

        A distribution covers only what its rung adds, and costs twice as much as a mean.
        """
        means: list[FloatArray] = []
        predictions = []
        for rung, model in enumerate(self.models[:rung_count]):
            inputs = _build_inputs(means, deviations)
            if rung < full_count:
                predictions.append(model.predict_points(points, inputs))
                means.append(predictions[-1].means)
            else:
                means.append(model.predict_means(points, inputs))
        return means, predictions

    def compute_loadings(self) -> FloatArray:
        """Return shape (rungs, rungs): each rung's derivative by what each rung adds."""
        loadings = np.eye(len(self.models))
        for rung, model in enumerate(self.models[1:], 1):
            slope, _, *gain = model.input_coefficients
            loadings[rung] += slope * loadings[rung - 1]
            if gain:
                loadings[rung] += gain[0] * (loadings[rung - 1] - loadings[rung - 2])
        return loadings


def _build_inputs(lower_means: list[FloatArray], deviations: FloatArray) -> FloatArray:
    rung = len(lower_means)
    if rung == 0:
        return deviations[:, :0]
    columns = [lower_means[-1], deviations[:, rung - 1]]
    if rung > 1:
        columns.append(lower_means[-1] - lower_means[-2])
    return np.column_stack(columns)
