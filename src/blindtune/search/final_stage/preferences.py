"""What the preferences of the rarely measured groups can add to the candidates' forecasts.

There are three hypotheses: no preference, the one that the first rungs have measured, and a *late*
one, which only longer trainings have. See journal/decisions/group-preferences.md.
"""

from dataclasses import dataclass

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.search.history import MAX_REGRESSION_COUNT, History
from blindtune.search.model.features import FeatureEncoder
from blindtune.search.model.preferences import MIN_RARE_SHARE, Preferences, compute_terms

# The odds of a late preference if the first rungs have rare groups too, and otherwise.
LATE_ODDS = 0.1, 0.05
# Its deviations: over the space, and of its constant part.
LATE_SD, LATE_OFFSET_SD = 0.3, 0.2
# A higher rung has few releases, so a group is rare there below this fraction of a typical one's.
LATE_RARE_FRACTION = 0.5
# Slow sites often have other data. Groups that are rare through an outage have this fraction of
# those odds of a preference.
OUTAGE_ODDS_FACTOR = 0.02
# The last rung can contradict what the first has shown. A less likely late preference is omitted.
MIN_PROBABILITY = 0.01


@dataclass(frozen=True)
class CandidatePreferences:
    """The rare groups' preferences among the candidates.

    Attributes:
        fit: That of the first rungs, if they have rare groups.
        probabilities: Of the hypotheses, before the last rung's releases.
        forecast_shares: By candidate, each group's share of the releases behind its forecast.
        is_rare: By group, at any rung.
        late_loadings: By candidate, the covariance factors of those groups' late preference.
        unit: The table's, as a fraction of the score range.
    """

    fit: Preferences | None
    probabilities: FloatArray
    codes: FloatArray
    population_shares: FloatArray
    forecast_shares: FloatArray
    is_rare: BoolArray
    late_loadings: FloatArray
    unit: float

    def compute_effects(
        self, candidates: IntArray, imbalances: FloatArray
    ) -> tuple[FloatArray, FloatArray]:
        """Return by how much means with these `Cohorts.compute_imbalances` exceed their forecasts.

        The first array has their expectations by hypothesis. The second has two covariances: of
        the measured preference, and of the late one.
        """
        shares = self.population_shares + imbalances
        late = (shares @ self.is_rare)[:, None] * self.late_loadings[candidates]
        means, measured = np.zeros((3, len(candidates))), 0 * late
        if (fit := self.fit) is not None:
            codes, forecast_shares = self.codes[candidates], self.forecast_shares[candidates]
            design = fit.build_design(codes, shares - forecast_shares)
            means = np.outer([0, 1, fit.probability], design @ fit.means)
            means = (means + fit.compute_effects(codes, forecast_shares)) / self.unit
            measured = design @ fit.factor / self.unit
        return means, np.array([measured @ measured.T, late @ late.T])


def tabulate_preferences(
    fit: Preferences | None,
    history: History,
    encoder: FeatureEncoder,
    codes: FloatArray,
    own_shares: FloatArray | None,
    is_offline: BoolArray,
) -> CandidatePreferences | None:
    """Return None if too few groups are rare at any rung.

    Args:
        own_shares: Replace the typical cohort for the first candidates' forecasts.
        is_offline: By site, in any confirmation.
    """
    population, population_shares = history.results.population, history.population_shares
    is_rare = _select_late_groups(history) | (fit is not None and fit.group_sets[:, 0])
    weights = population.shares * is_rare[population.extended_groups]
    if fit is None and weights.sum() < MIN_RARE_SHARE:
        return None
    offline_fraction = population.expand_to_groups(is_offline) @ weights / weights.sum()
    factor, probability = OUTAGE_ODDS_FACTOR**offline_fraction, fit.probability if fit else 0.0
    odds = np.array([1 - probability, factor * probability])
    odds = (odds / odds.sum()).clip(MIN_PROBABILITY * (fit is not None))
    late_odds = factor * LATE_ODDS[fit is None] * (history.rung_count > 1)
    odds = np.r_[odds, late_odds * (late_odds >= MIN_PROBABILITY)]

    shares = np.tile(fit.typical_shares if fit else population_shares, (len(codes), 1))
    if own_shares is not None:
        shares[: len(own_shares)] = own_shares
    terms = compute_terms(encoder, encoder.encode_codes(codes))
    terms *= LATE_SD / np.sqrt(encoder.feature_settings.max() + 1)
    loadings = np.column_stack([terms, np.full(len(codes), LATE_OFFSET_SD)])
    layout = codes, population_shares, shares, is_rare, loadings
    return CandidatePreferences(fit, odds / odds.sum(), *layout, history.score_unit)


def _select_late_groups(history: History) -> BoolArray:
    """Return the groups that the search has measured, but rarely at some higher rung."""
    shares, counts = history.population_shares, []
    for rung in range(history.rung_count):
        trials = np.flatnonzero(history.is_precise[:, rung])[-MAX_REGRESSION_COUNT:]
        cohort_shares = history.compute_cohort_shares(trials, np.full(len(trials), rung))
        counts.append((cohort_shares > shares / 2).sum(axis=0))
    table = np.array(counts)
    limits = LATE_RARE_FRACTION * np.quantile(table[:, shares > 0], 0.75, axis=1, keepdims=True)
    is_rare = ((table < limits) & (limits > 1))[1:].any(axis=0)
    return np.asarray(is_rare & table.any(axis=0) & (shares > 0))
