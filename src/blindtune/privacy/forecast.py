"""Predicts a campaign's noise and spending before it starts.

It assumes that every site takes part in every evaluation, that every promotion quota is filled,
that no trial is abandoned, and that the studies progress at the same relative rate.
"""

import bisect
import math
from collections.abc import Callable, Mapping, Sequence

import msgspec
import numpy as np

from blindtune.privacy.fallback import FALLBACK_NOISE_FACTOR, compute_fallback_variances
from blindtune.privacy.planner import (
    SiteBudget,
    compute_site_weights,
    compute_unit_costs,
    is_usable_budget,
    plan_study,
)
from blindtune.schema.errors import InputError
from blindtune.schema.study import StudySpec

MAX_TRIAL_COUNT = 1_000_000


class CohortSize(msgspec.Struct, frozen=True):
    """A usual cohort's sites, and the survivor floor to which their noise is calibrated."""

    site_count: int
    floor: int


class CohortForecast(msgspec.Struct, frozen=True):
    """The usual cohorts of a roster.

    Attributes:
        regular: None if the groups whose members all have a budget do not reach K.
        tolerated_absence_count: With more absent sites, a release can be a fallback.
    """

    minimum_cohort_size: int
    colluder_count: int
    regular: CohortSize | None
    fallback: CohortSize
    tolerated_absence_count: int


class RungForecast(msgspec.Struct, frozen=True):
    """Noise is a standard deviation, as a fraction of the score range.

    Attributes:
        mean_noise: Of a regular release, or of a fallback release if there are no others.
    """

    epochs: int
    evaluation_count: int
    total_noise: float
    mean_noise: float
    fallback_mean_noise: float


class StudyForecast(msgspec.Struct, frozen=True):
    """One or more studies that need the same noise.

    Attributes:
        affordable_trial_count: The most trials, up to `MAX_TRIAL_COUNT`, for which the study's
            share keeps each rung's mean noise within the target or at the sites' floor. None with
            a fixed `total_noise`.
    """

    names: list[str]
    trial_count: int
    budget_fraction: float
    affordable_trial_count: int | None
    rungs: list[RungForecast]


class SiteForecast(msgspec.Struct, frozen=True):
    """One site's spending.

    Attributes:
        required_fraction: The cost of the studies that it accepts over its budget; None without
            a budget.
        declined_study_count: The studies that it declines for their noise or for lack of a budget.
    """

    name: str
    validation_records: int
    required_fraction: float | None
    declined_study_count: int


class CampaignForecast(msgspec.Struct, frozen=True):
    """`sites` starts with those that run out first. A warning means that a study cannot finish."""

    cohorts: CohortForecast
    target_noise: float
    studies: list[StudyForecast]
    sites: list[SiteForecast]
    warnings: list[str]


class CampaignForecaster:
    """Applies the coordinator's planner to a list of studies."""

    def __init__(
        self,
        budgets: Mapping[str, SiteBudget],
        cohorts: CohortForecast,
        count_evaluations: Callable[[StudySpec], list[int]],
        scale: int,
    ) -> None:
        self._names = list(budgets)
        self._budgets = list(budgets.values())
        self._is_usable = np.array([is_usable_budget(budget) for budget in self._budgets])
        self._cohorts = cohorts
        self._minimum_cohort_size = cohorts.minimum_cohort_size
        self._count_evaluations = count_evaluations
        self._scale = scale

    def forecast_campaign(
        self, specs: Sequence[StudySpec], target_noise: float
    ) -> CampaignForecast:
        """Return the forecast. Raise InputError if the coordinator would refuse a study."""
        planned_fraction = sum(spec.budget_fraction for spec in specs if spec.total_noise is None)
        if planned_fraction > 1 + 1e-9:
            raise InputError(
                f"the studies' budget_fraction values sum to {planned_fraction:g}; the limit is 1"
            )
        similar_specs: dict[tuple[object, ...], list[StudySpec]] = {}
        for spec in specs:
            terms = (spec.rung_epochs, spec.budget_fraction, spec.total_noise, spec.record_cap)
            similar_specs.setdefault(
                (*self._count_evaluations(spec), spec.concurrent_trials, *terms), []
            ).append(spec)

        floors = np.array([budget.minimum_total_noise for budget in self._budgets])
        rho_budgets = np.where(self._is_usable, [b.rho_budget for b in self._budgets], np.inf)
        required_fractions = np.zeros(len(floors))
        declined_counts = np.zeros(len(floors), np.int64)
        studies, acceptances = [], []
        for group in similar_specs.values():
            study = self._forecast_study(group, target_noise)
            accepts = self._is_usable & (floors <= min(rung.total_noise for rung in study.rungs))
            precision = sum(rung.evaluation_count / rung.total_noise**2 for rung in study.rungs)
            costs = precision * compute_unit_costs(self._budgets, group[0].record_cap, self._scale)
            required_fractions += len(group) * accepts * costs / rho_budgets
            declined_counts += len(group) * ~accepts
            studies.append(study)
            acceptances.append(accepts)

        sites = [
            SiteForecast(
                self._names[index],
                self._budgets[index].validation_records,
                float(required_fractions[index]) if self._is_usable[index] else None,
                int(declined_counts[index]),
            )
            for index in np.lexsort((-required_fractions, -declined_counts))
        ]
        warnings = [
            warning
            for study, accepts in zip(studies, acceptances, strict=True)
            if (warning := self._describe_shortfall(study, sorted(required_fractions[accepts])))
        ]
        return CampaignForecast(self._cohorts, target_noise, studies, sites, warnings)

    def _forecast_study(self, specs: Sequence[StudySpec], target_noise: float) -> StudyForecast:
        def compute_largest_noise(trial_count: int) -> float:
            resized = msgspec.structs.replace(spec, trial_count=trial_count, enqueued=())
            rungs = self._forecast_rungs(resized)
            return max((r.mean_noise for r in rungs if r.total_noise not in floors), default=0.0)

        floors = {budget.minimum_total_noise for budget in self._budgets}
        spec, affordable_count = specs[0], None
        if spec.total_noise is None:
            trial_counts = range(1, MAX_TRIAL_COUNT + 1)
            affordable_count = bisect.bisect(trial_counts, target_noise, key=compute_largest_noise)
        return StudyForecast(
            [spec.name for spec in specs],
            spec.trial_count,
            spec.budget_fraction,
            affordable_count,
            self._forecast_rungs(spec),
        )

    def _forecast_rungs(self, spec: StudySpec) -> list[RungForecast]:
        counts = self._count_evaluations(spec)
        plan = plan_study(
            spec, self._budgets, np.arange(len(self._budgets)), self._minimum_cohort_size
        )
        weights = compute_site_weights(self._budgets, spec.record_cap)
        regular, fallback = self._cohorts.regular, self._cohorts.fallback
        offset_variance = compute_fallback_variances(weights**2, 1).mean() / fallback.site_count

        def compute_mean_noise(noise: float, cohort: CohortSize, variance: float = 0.0) -> float:
            variance += noise**2 / cohort.site_count / (cohort.floor - self._cohorts.colluder_count)
            return math.sqrt(variance) / float(weights.mean())

        rungs = []
        for epochs, count, noise in zip(spec.rung_epochs, counts, plan.total_noise, strict=True):
            fallback_noise = compute_mean_noise(
                FALLBACK_NOISE_FACTOR * noise, fallback, offset_variance
            )
            mean_noise = compute_mean_noise(noise, regular) if regular else fallback_noise
            rungs.append(RungForecast(epochs, count, noise, mean_noise, fallback_noise))
        return rungs

    def _describe_shortfall(self, study: StudyForecast, fractions: Sequence[float]) -> str | None:
        """`fractions` are the sorted required fractions of the sites that accept `study`."""
        name, minimum = study.names[0], self._minimum_cohort_size
        if len(fractions) < minimum:
            return f"{len(fractions)} sites accept study {name!r}, fewer than K = {minimum}"
        if fractions[minimum - 1] > 1:
            return (
                f"study {name!r} has fewer than K = {minimum} sites with budget after "
                f"{1 / fractions[minimum - 1]:.1%} of its evaluations"
            )
        return None
