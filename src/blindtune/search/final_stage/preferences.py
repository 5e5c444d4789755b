"""What the preferences of the rarely measured groups can add to the candidates' forecasts.

There are three hypotheses: no preference, the one that the first rungs have measured, and a *late*
one, which only longer trainings have. See journal/decisions/group-preferences.md.
"""

from dataclasses import dataclass

import numpy as np

from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.search.model.preferences import Preferences

# The odds of a late preference, and its deviations: over the space, and of its constant part.
LATE_ODDS, LATE_SD, LATE_OFFSET_SD = 0.1, 0.3, 0.2
# Slow sites often have other data. Groups that are rare through an outage have this fraction of
# those odds of a preference.
OUTAGE_ODDS_FACTOR = 0.02
# The last rung can contradict what the first has shown. A less likely late preference is omitted.
MIN_PROBABILITY = 0.01


@dataclass(frozen=True)
class CandidatePreferences:
    """The rare groups' preferences among the candidates.

    Attributes:
        forecast_shares: By candidate, each group's share of the releases behind its forecast.
        offline_fraction: Of the rare groups' weight, in any confirmation.
        has_late_rungs: The study has more than one rung.
        unit: The table's, as a fraction of the score range.
    """

    fit: Preferences
    codes: FloatArray
    forecast_shares: FloatArray
    offline_fraction: float
    has_late_rungs: bool
    unit: float

    def compute_probabilities(self) -> FloatArray:
        """Return those of the hypotheses, before the last rung's releases."""
        probability, factor = self.fit.probability, OUTAGE_ODDS_FACTOR**self.offline_fraction
        weights = np.array([1 - probability, factor * probability])
        weights = (weights / weights.sum()).clip(MIN_PROBABILITY)
        if self.has_late_rungs and factor * LATE_ODDS >= MIN_PROBABILITY:
            weights = np.r_[weights, factor * LATE_ODDS]
        return np.asarray(weights / weights.sum())

    def compute_effects(
        self, candidates: IntArray, imbalances: FloatArray
    ) -> tuple[FloatArray, FloatArray]:
        """Return by how much means with these `Cohorts.compute_imbalances` exceed their forecasts.

        The first array has their expectations by hypothesis. The second has two covariances: of
        the measured preference, and of the late one.
        """
        fit, codes, forecast_shares = (
            self.fit,
            self.codes[candidates],
            self.forecast_shares[candidates],
        )
        shares = fit.population_shares + imbalances
        design = fit.build_design(codes, shares - forecast_shares)
        means = np.outer([0, 1, fit.probability], design @ fit.means)
        means = (means + fit.compute_effects(codes, forecast_shares)) / self.unit
        measured = design @ fit.factor / self.unit
        late = np.column_stack(
            [
                LATE_SD * fit.build_prior_loadings(codes, shares),
                LATE_OFFSET_SD * shares @ fit.group_sets[:, 0],
            ]
        )
        return means, np.array([measured @ measured.T, late @ late.T])
