"""What a model predicts about trials, and the interface that the search needs from a model."""

from typing import NamedTuple, Protocol

import numpy as np
from scipy.special import ndtr

from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.search.history import History
from blindtune.search.model.preferences import Preferences

# What a failure loses, on the scale of a forecast.
FAILURE_LOSS = 3.0
# Below this standard score, the expected improvement would underflow.
_MIN_STANDARD_SCORE = -30.0


class Forecast(NamedTuple):
    """Normal distributions of all-site, last-rung scores, on the model's own increasing scale.

    Attributes:
        relative_sds: Of the difference to the reference configuration.
        information: The fraction of that variance that the trial's next release would explain.
        risks: The probability that the trial fails or diverges before it completes.
    """

    means: FloatArray
    sds: FloatArray
    relative_sds: FloatArray
    information: FloatArray
    risks: FloatArray

    def compute_values(self, failure_loss: float = FAILURE_LOSS) -> FloatArray:
        """Return the means, less the expected loss from failures."""
        return self.means - failure_loss * self.risks

    def compute_improvements(self, incumbent: float, exploration: float = 1.0) -> FloatArray:
        """Return the expected improvements over `incumbent` (Jones et al., 1998).

        `exploration` multiplies the standard deviations.
        """
        sds = exploration * self.relative_sds
        gaps = np.maximum((self.compute_values() - incumbent) / sds, _MIN_STANDARD_SCORE)
        densities = np.exp(-0.5 * gaps**2) / np.sqrt(2 * np.pi)
        return np.asarray((1 - self.risks) * sds * (gaps * ndtr(gaps) + densities))


class TrialModel(Protocol):
    """Predicts the trials that have started.

    Attributes:
        group_offsets: Each group's expected score minus the true score, as in `History.scores`.
        group_sds: Their standard deviations.
        preferences: How those differences depend on the settings, if some groups are rare.
    """

    group_offsets: FloatArray
    group_sds: FloatArray
    preferences: Preferences | None

    def update_model(self, history: History) -> None:
        """Catch up with `history`, which has a release and extends the previous one."""

    def set_reference(self, code: FloatArray) -> None:
        """Make forecasts relative to the configuration `code`."""

    def forecast_trials(self, trials: IntArray) -> Forecast: ...

    def convert_to_scores(self, values: FloatArray) -> FloatArray:
        """Map values on the scale of a `Forecast` to those of `History.scores`."""
