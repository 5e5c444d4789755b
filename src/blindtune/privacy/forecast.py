"""Predicts a campaign's noise and spending before it starts.

It assumes that every site takes part in every evaluation, that the rungs have their nominal counts,
that no trial is abandoned, and that the studies progress at the same relative rate.
"""

import bisect
import math
from collections.abc import Iterator, Mapping, Sequence
from statistics import NormalDist
from typing import NamedTuple

import msgspec
import numpy as np

from blindtune.crypto.fixed_point import SCALE
from blindtune.metrics.catalog import count_effective_records
from blindtune.metrics.weights import compute_lowest_weight, equalize_weights
from blindtune.privacy.accounting import compute_evaluation_rho
from blindtune.privacy.cohort_forecast import CohortForecast, forecast_cohorts
from blindtune.privacy.exposure import (
    UNTRUSTED_MODEL_FACTOR,
    UNTRUSTED_MODEL_RESERVE,
    compute_floor_factor,
)
from blindtune.privacy.planner import (
    DistrustingBudget,
    SiteBudget,
    StudyPlan,
    compute_evaluation_counts,
    count_confirmations,
    count_planned_values,
    count_regular_sites,
    find_noise_problems,
    is_usable_budget,
    plan_study,
)
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.errors import InputError
from blindtune.schema.goals import REQUIRED_PROBABILITY
from blindtune.schema.quotas import Quota
from blindtune.schema.study import StudySpec

MAX_TRIAL_COUNT = 1_000_000

# Half the 90% interval of the difference of two means, in standard deviations of one mean.
_MARGIN_FACTOR = NormalDist().inv_cdf(REQUIRED_PROBABILITY)
_GAIN_INTERVAL_FACTOR = NormalDist().inv_cdf(0.95) * math.sqrt(2)


class Campaign(NamedTuple):
    """The sites of one dataset, with `budgets` by name, and the studies that they will serve."""

    budgets: Mapping[str, SiteBudget]
    exposure_budget: float
    groups: IntArray
    minimum_cohort_size: int
    colluder_count: int
    specs: Sequence[StudySpec]


class RungForecast(msgspec.Struct, frozen=True, kw_only=True):
    """Noise is a standard deviation, as a fraction of the score range.

    Attributes:
        is_at_floor: The sites' `minimum_total_noise` sets the noise, so more budget gains nothing.
        lowest_mean_noise: Of the largest cohort.
        mean_noise: Of the smallest cohort of whole groups.
        split_mean_noise: Of a release that splits a group.
        split_release_count: So many of those spend half of the smallest exposure budget. Their
            noise grows from then on, or earlier if the studies could need more.
    """

    epochs: int
    evaluation_count: int
    total_noise: float
    is_at_floor: bool
    lowest_mean_noise: float
    mean_noise: float
    split_mean_noise: float
    split_release_count: int


class UntrustedForecast(msgspec.Struct, frozen=True):
    """A last rung's noise, and each site's exposure charge, if no site trusts the shared models."""

    lowest_mean_noise: float
    mean_noise: float
    exposure_charge: float


class StudyForecast(msgspec.Struct, frozen=True):
    """One or more studies that need the same noise.

    Attributes:
        affordable_trial_count: The most trials, up to `MAX_TRIAL_COUNT`, for which the study's
            share keeps each rung's mean noise within the target or at the sites' floor. None with
            a fixed `total_noise`.
        reported_noise: Of each reported metric, in one confirmation by the largest cohort.
        min_detectable_gain: In the score's units. With one confirmation each of the winner and the
            baseline, privacy noise alone makes the 90% interval of a lower gain include 0.
        tracked_noise: The same as `reported_noise` for each tracked metric, in its own units.
        constraint_margins: One confirmation alone shows a constraint to hold if its release is
            better than the bound by this much.
        untrusted: With shared models, the other values assume that every site trusts them.
        lowest_weight: Of a site in the study's means, relative to the highest.
    """

    names: list[str]
    trial_count: int
    budget_fraction: float
    affordable_trial_count: int | None
    rungs: list[RungForecast]
    reported_noise: dict[str, float]
    min_detectable_gain: float
    tracked_noise: dict[str, float] = {}
    constraint_margins: dict[str, float] = {}
    untrusted: UntrustedForecast | None = None
    lowest_weight: float = 1.0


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
    """`sites` starts with those that run out first. A warning means that a study cannot finish.

    `required_quota` is the lowest with which one user can create all the studies at once.
    """

    minimum_cohort_size: int
    exposure_budget: float
    cohorts: CohortForecast
    target_noise: float
    studies: list[StudyForecast]
    sites: list[SiteForecast]
    warnings: list[str]
    required_quota: Quota


def forecast_tracked_metrics(
    spec: StudySpec, tracked_noise: Sequence[Sequence[float]], noise_ratio: float
) -> tuple[dict[str, float], dict[str, float]]:
    """Return `StudyForecast.tracked_noise` and `constraint_margins` for a cohort's ratio."""
    noise_by_label, margins = {}, {}
    for metric, rung_noise in zip(spec.tracked_metrics, tracked_noise, strict=True):
        low, high = metric.score_range
        noise = noise_by_label[metric.label] = noise_ratio * rung_noise[-1] * (high - low)
        if metric.threshold is not None:
            margins[metric.describe_constraint()] = _MARGIN_FACTOR * noise
    return noise_by_label, margins


class CampaignForecaster:
    """Applies the coordinator's planner to a list of studies."""

    def __init__(self, campaign: Campaign) -> None:
        self._campaign = campaign
        self._names = list(campaign.budgets)
        self._budgets = list(campaign.budgets.values())
        self._floors = np.array([budget.minimum_total_noise for budget in self._budgets])
        self._is_usable = np.array([is_usable_budget(budget) for budget in self._budgets])

    def forecast_campaign(self, target_noise: float) -> CampaignForecast:
        """Return the forecast. Raise InputError if the studies' shares exceed the budgets."""
        campaign, specs = self._campaign, self._campaign.specs
        planned_fraction = sum(spec.budget_fraction for spec in specs if spec.total_noise is None)
        if planned_fraction > 1 + 1e-9:
            raise InputError(
                f"the studies' budget_fraction values sum to {planned_fraction:g}; the limit is 1"
            )
        similar_specs: dict[tuple[object, ...], list[StudySpec]] = {}
        for spec in specs:
            similar_specs.setdefault(_get_planned_fields(spec), []).append(spec)

        rho_budgets = np.where(self._is_usable, [b.rho_budget for b in self._budgets], np.inf)
        required_fractions = np.zeros(len(rho_budgets))
        declined_counts = np.zeros(len(rho_budgets), np.int64)
        studies, acceptances, held_fraction = [], [], planned_fraction
        for group in similar_specs.values():
            study = self._forecast_study(group, target_noise)
            accepts = self._select_accepting_sites(group[0], self._plan_noise(group[0])[0])
            costs = self._compute_costs(group[0])
            required_fractions += len(group) * accepts * costs / rho_budgets
            if group[0].total_noise is not None:
                fractions = np.sort((costs / rho_budgets)[self._is_usable])
                count = count_regular_sites(len(fractions), campaign.minimum_cohort_size)
                held_fraction += len(group) * float(fractions[:count].max(initial=0))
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
            for group, accepts in zip(similar_specs.values(), acceptances, strict=True)
            for warning in self._list_warnings(group[0], sorted(required_fractions[accepts]))
        ]
        return CampaignForecast(
            campaign.minimum_cohort_size,
            campaign.exposure_budget,
            self._forecast_cohorts(
                np.ones(len(rho_budgets)), self._is_usable & (declined_counts == 0)
            ),
            target_noise,
            studies,
            sites,
            warnings,
            Quota(min(held_fraction, 1.0), max(spec.priority for spec in specs)),
        )

    def _forecast_study(self, specs: Sequence[StudySpec], target_noise: float) -> StudyForecast:
        def compute_largest_noise(trial_count: int) -> float:
            resized = msgspec.structs.replace(spec, trial_count=trial_count, enqueued=())
            rungs = self._forecast_rungs(resized)
            return max((r.mean_noise for r in rungs if not r.is_at_floor), default=0.0)

        spec, affordable_count = specs[0], None
        if spec.total_noise is None:
            trial_counts = range(1, MAX_TRIAL_COUNT + 1)
            affordable_count = bisect.bisect(trial_counts, target_noise, key=compute_largest_noise)
        (plan, weights), rungs = self._plan_noise(spec), self._forecast_rungs(spec)
        ratio = rungs[-1].lowest_mean_noise / rungs[-1].total_noise
        reported_noise = zip(spec.reported_metrics, plan.reported_noise, strict=True)
        low, high = spec.score_range
        return StudyForecast(
            [spec.name for spec in specs],
            spec.trial_count,
            spec.budget_fraction,
            affordable_count,
            rungs,
            {name: ratio * noise for name, noise in reported_noise},
            _GAIN_INTERVAL_FACTOR * rungs[-1].lowest_mean_noise * (high - low),
            *forecast_tracked_metrics(spec, plan.tracked_noise, ratio),
            self._forecast_untrusted(spec) if spec.shared_models else None,
            compute_lowest_weight(weights),
        )

    def _forecast_untrusted(self, spec: StudySpec) -> UntrustedForecast:
        campaign, is_serving = self._campaign, self._select_serving_sites(spec)
        exposure = spec.budget_fraction * (1 - UNTRUSTED_MODEL_RESERVE) * campaign.exposure_budget
        budgets = [
            item and DistrustingBudget(**msgspec.structs.asdict(item), available_exposure=exposure)
            for item in self._list_serving_budgets(spec)
        ]
        plan = plan_study(spec, budgets, campaign.groups, campaign.minimum_cohort_size)
        weights = equalize_weights(plan.site_weights, campaign.groups, is_serving)
        cohorts, noise = self._forecast_cohorts(weights, is_serving), plan.total_noise[-1]
        precision = count_planned_values(spec) @ np.power(plan.total_noise, -2.0)
        return UntrustedForecast(
            noise * cohorts.largest.noise_ratio,
            noise * cohorts.smallest.noise_ratio,
            UNTRUSTED_MODEL_FACTOR * plan.precision_factor * float(precision),
        )

    def _forecast_cohorts(self, weights: FloatArray, is_serving: BoolArray) -> CohortForecast:
        campaign = self._campaign
        return forecast_cohorts(
            campaign.groups,
            weights,
            is_serving,
            campaign.minimum_cohort_size,
            campaign.colluder_count,
        )

    def _select_serving_sites(self, spec: StudySpec) -> BoolArray:
        metrics = spec.released_metrics
        counts = [[count_effective_records(m, budget) for m in metrics] for budget in self._budgets]
        return np.asarray(self._is_usable & np.all(counts, axis=1))

    def _select_accepting_sites(self, spec: StudySpec, plan: StudyPlan) -> BoolArray:
        floors = self._floors * compute_floor_factor(spec)
        return np.asarray(self._select_serving_sites(spec) & (floors <= min(plan.total_noise)))

    def _list_serving_budgets(self, spec: StudySpec) -> list[SiteBudget | None]:
        sites = zip(self._budgets, self._select_serving_sites(spec), strict=True)
        return [budget if is_serving else None for budget, is_serving in sites]

    def _plan_noise(self, spec: StudySpec) -> tuple[StudyPlan, FloatArray]:
        """Return the coordinator's plan, and each site's weight."""
        groups, budgets = self._campaign.groups, self._list_serving_budgets(spec)
        plan = plan_study(spec, budgets, groups, self._campaign.minimum_cohort_size)
        return plan, equalize_weights(plan.site_weights, groups, np.ones(len(groups), np.bool_))

    def _forecast_rungs(self, spec: StudySpec) -> list[RungForecast]:
        plan, weights = self._plan_noise(spec)
        cohorts = self._forecast_cohorts(weights, self._select_accepting_sites(spec, plan))
        half_exposure = self._campaign.exposure_budget / 2
        return [
            RungForecast(
                epochs=epochs,
                evaluation_count=count,
                total_noise=noise,
                is_at_floor=spec.total_noise is None
                and bool(np.isclose(noise, self._floors * compute_floor_factor(spec)).any()),
                lowest_mean_noise=noise * cohorts.largest.noise_ratio,
                mean_noise=noise * cohorts.smallest.noise_ratio,
                split_mean_noise=noise * cohorts.split.noise_ratio,
                split_release_count=round(
                    half_exposure * (noise / cohorts.split.split_weight) ** 2
                ),
            )
            for epochs, count, noise in zip(
                spec.rung_epochs, _count_evaluations(spec), plan.total_noise, strict=True
            )
        ]

    def _compute_costs(self, spec: StudySpec) -> FloatArray:
        """Return each site's rho for all of the study's evaluations."""
        plan, weights = self._plan_noise(spec)
        precisions = [(spec.metric, _count_evaluations(spec) @ np.array(plan.total_noise) ** -2.0)]
        for tracked, rung_noise in zip(spec.tracked_metrics, plan.tracked_noise, strict=True):
            precisions.append((tracked.name, _count_evaluations(spec) @ np.array(rung_noise) ** -2))
        for name, noise in zip(spec.reported_metrics, plan.reported_noise, strict=True):
            precisions.append((name, count_confirmations(spec) / noise**2))
        costs = np.zeros(len(weights))
        for index, budget in enumerate(self._budgets):
            for metric, precision in precisions:
                record_count = max(count_effective_records(metric, budget), 1)
                costs[index] += precision * compute_evaluation_rho(
                    1, record_count, weights[index], SCALE
                )
        return costs

    def _list_warnings(self, spec: StudySpec, fractions: Sequence[float]) -> Iterator[str]:
        """`fractions` are the sorted required fractions of the sites that accept the study."""
        name, minimum = spec.name, self._campaign.minimum_cohort_size
        if len(fractions) < minimum:
            yield f"{len(fractions)} sites accept study {name!r}, fewer than K = {minimum}"
            return
        if fractions[minimum - 1] > 1:
            yield (
                f"study {name!r} has fewer than K = {minimum} sites with budget after "
                f"{1 / fractions[minimum - 1]:.1%} of its evaluations"
            )
        budgets, is_serving = self._list_serving_budgets(spec), self._select_serving_sites(spec)
        for problem in find_noise_problems(
            spec, budgets, self._campaign.groups, minimum, is_serving
        ):
            yield f"study {name!r} needs allow_high_noise: {problem}"


def _count_evaluations(spec: StudySpec) -> list[int]:
    *counts, last_count = compute_evaluation_counts(spec)
    return [*counts, last_count + count_confirmations(spec)]


def _get_planned_fields(spec: StudySpec) -> tuple[object, ...]:
    """Return a key that is equal for studies with the same forecast."""
    counts = (
        *_count_evaluations(spec),
        spec.concurrent_trials,
        spec.rung_epochs,
        spec.sampler == "external",
        spec.shared_models is None,
    )
    noise = (spec.budget_fraction, spec.total_noise, spec.record_cap, spec.allow_high_noise)
    return counts, noise, spec.metric, spec.reported_metrics, spec.score_range, spec.tracked_metrics
