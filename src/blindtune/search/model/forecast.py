"""What a model predicts about trials, and the interface that the search needs from a model."""

from typing import NamedTuple, Protocol

import numpy as np
from scipy.special import ndtr

from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.search.history import History

# Below this standard score, the expected improvement would underflow.
_MIN_STANDARD_SCORE = -30.0


class Forecast(NamedTuple):
    """Normal distributions of all-site, last-rung scores, on the model's own increasing scale.

    Attributes:
        information: The fraction of the variance that the trial's next release would explain.
        risks: The probability that the trial fails or diverges before it completes.
    """

    means: FloatArray
    sds: FloatArray
    information: FloatArray
    risks: FloatArray

    def compute_improvements(self, incumbent: float) -> FloatArray:
        """Return the expected improvements over `incumbent` (Jones et al., 1998)."""
        gaps = np.maximum((self.means - incumbent) / self.sds, _MIN_STANDARD_SCORE)
        densities = np.exp(-0.5 * gaps**2) / np.sqrt(2 * np.pi)
        return np.asarray((1 - self.risks) * self.sds * (gaps * ndtr(gaps) + densities))


class TrialModel(Protocol):
    """Predicts the trials that have started."""

    def update_model(self, history: History) -> None:
        """Catch up with `history`, which has a release and extends the previous one."""

    def forecast_trials(self, trials: IntArray) -> Forecast: ...

    def convert_to_scores(self, values: FloatArray) -> FloatArray:
        """Map values on the scale of a `Forecast` to those of `History.scores`."""
