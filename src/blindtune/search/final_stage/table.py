"""The candidate table: all that the result rule knows about a study."""

import enum
from dataclasses import dataclass

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray, UInt8Array
from blindtune.search.final_stage.coverage import Cohorts, SiteDifferences
from blindtune.search.final_stage.preferences import CandidatePreferences
from blindtune.search.goals.table import GoalTable
from blindtune.search.results import Population


class SiteStatus(enum.IntEnum):
    """How a training ended at a site. Of several trainings, the lowest value counts."""

    FINISHED = 0
    FAILED = 1
    LATE = 2
    OFFLINE = 3
    SKIPPED = 4  # It was connected, and the release did not await it.


@dataclass(frozen=True)
class Trainings:
    """One row per training through the last rung: a confirmation, or a release of the search.

    Attributes:
        next_trials: The first trial that started after its release.
        is_pending: It is open.
        is_partial: It awaits only K sites.
        is_attempt: It is a confirmation of the latest request, for every site or without a release.
        is_counted: It is a confirmation with a release of the present sites and ordinary noise.
        has_failed: It has no release because too many sites failed or were late, not offline.
        scores: NaN without a release, or if that is pure noise, like `noise_sds`.
        cohort_sds: A further error, for a release of the search that lacks the slow sites.
        periods: 0 for the present sites. Otherwise, equal for equal rosters.
        period_shifts: What the search expects that period to add to a score.
        cohorts: Zeros without a release.
        site_statuses: Shape (trainings, sites): `SiteStatus` values. `OFFLINE` without a plan.
    """

    candidates: IntArray
    trials: IntArray
    next_trials: IntArray
    is_confirmation: BoolArray
    is_pending: BoolArray
    is_partial: BoolArray
    is_attempt: BoolArray
    is_counted: BoolArray
    has_failed: BoolArray
    scores: FloatArray
    noise_sds: FloatArray
    cohort_sds: FloatArray
    periods: IntArray
    period_shifts: FloatArray
    cohorts: Cohorts
    site_statuses: UInt8Array

    @property
    def is_released(self) -> BoolArray:
        return ~np.isnan(self.scores)

    @property
    def is_confirmed(self) -> BoolArray:
        return self.is_confirmation & self.is_released


@dataclass(frozen=True)
class CandidateTable:
    """One row per configuration. Scores are higher when better, from 0 to `max_score`.

    Their unit is the score range, or twice the magnitude of the study's scores if that is less.

    Attributes:
        trials: The search's trial of the configuration, or -1 for a baseline without one.
        correlations: Shape (candidates, candidates): the similarity of their settings.
        forecasts: The search's differences between them, at the level that lower rungs predict.
        own_sds: A further error of a forecast that its own last rung has lowered.
        forecast_risks: The search's probability that the training fails or diverges.
        early_rungs: The latest released rung below the last, or -1.
        early_periods: That release's, as in `Trainings`.
        early_finishes: Shape (candidates, sites): that release has the site.
        early_absences: Likewise, that rung waited for the site and lacks it.
        early_failures: Likewise, the site's trainer failed in the search's trial.
        has_offset: By group: enough releases have it, and enough lack it, to know its offset.
        preferences: None unless the search has rarely had some groups.
        seed_count: The independent training seeds of a release at every site.
        goals: The tracked metrics of a study with constraints or a second objective.
    """

    codes: FloatArray
    trials: IntArray
    is_baseline: BoolArray
    correlations: FloatArray
    forecasts: FloatArray
    forecast_sds: FloatArray
    own_sds: FloatArray
    forecast_risks: FloatArray
    early_rungs: IntArray
    early_periods: IntArray
    early_finishes: BoolArray
    early_absences: BoolArray
    early_failures: BoolArray
    trainings: Trainings
    population: Population
    differences: SiteDifferences
    has_offset: BoolArray
    preferences: CandidatePreferences | None
    max_score: float
    seed_count: float
    goals: GoalTable | None = None

    def sum_trainings(self, values: BoolArray | FloatArray) -> FloatArray:
        """Sum `values`, which has a row per training, by candidate."""
        indicators = np.arange(len(self.codes))[:, None] == self.trainings.candidates
        return np.asarray(indicators.astype(np.float64) @ values)
