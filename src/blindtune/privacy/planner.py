"""Chooses a study's noise per rung from the sites' privacy budgets.

An evaluation with total noise T costs every site an amount proportional to 1 / T**2, its
*precision*. A site's *capacity* is the sum of the precisions that its share of the budget pays for.
The planner divides the smallest capacity among the rungs, so that small sites last to the end of
the study. It disregards outliers, which would multiply every other site's noise: they take part
until their budgets run out. journal/decisions/budget-planner.md has the measurements.
"""

import itertools
import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from blindtune.crypto.fixed_point import SCALE
from blindtune.metrics.blocks import BLOCK_COUNT
from blindtune.metrics.catalog import count_effective_records, parse_metric
from blindtune.metrics.weights import equalize_weights, plan_site_weights, round_weights
from blindtune.privacy.accounting import compute_evaluation_rho
from blindtune.privacy.effective_size import SAFE_WEIGHT_RATIO
from blindtune.privacy.exposure import UNTRUSTED_MODEL_FACTOR, compute_floor_factor
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.study import MAX_TOTAL_NOISE, StudySpec

# Format 1 logs state a study's budget in terms of these bounds, so they cannot change.
PROMOTION_RATE_BOUNDS = (1 / 4, 1 / 2)
# A rung's share of the budget is proportional to its evaluation count to this power.
RUNG_SHARE_EXPONENT = 0.5
# Trials that replace abandoned ones cost budget too. The plan covers this fraction of the trials,
# and at least this many outages that each abandon every open trial.
REPLACEMENT_FRACTION = 0.1
COVERED_OUTAGE_COUNT = 2
# An outlier needs this many times the noise that most sites need. Having fewer records than they
# have is not held against a site, up to `MAX_RECORD_RATIO` times fewer.
OUTLIER_NOISE_RATIO = 4.0
MAX_RECORD_RATIO = 8.0
# At the sites' noise floor a study cannot spend its share. Its tracked metrics get up to this much
# of the rest, and its reported metrics this much.
TRACKED_SURPLUS_FRACTION, REPORTED_SURPLUS_FRACTION = 0.5, 0.1
# A last-rung mean with more noise, as a fraction of the score range, cannot rank good trials.
MAX_USEFUL_NOISE = 0.1

ROUNDING_MARGIN = 1e-6
# Weighted record counts are rounded down, so equivalent weights can differ by this much noise.
_RECORD_CAP_TOLERANCE = 0.01


class SiteBudget(msgspec.Struct, frozen=True):
    """What a site declares to the coordinator.

    Attributes:
        rho_budget: The zCDP budget that all studies share.
        minimum_total_noise: The site declines a study with less noise on any total.
        positive_records: A public count for the metrics that need one, as is `negative_records`.
    """

    rho_budget: float
    validation_records: int
    minimum_total_noise: float
    positive_records: int = 0
    negative_records: int = 0


class DistrustingBudget(SiteBudget, frozen=True):
    """That of a site which scores a study's models in blocks, and pays exposure for each value.

    Attributes:
        available_exposure: What the study may spend.
    """

    available_exposure: float = math.inf


class StudyPlan(NamedTuple):
    """How a study spends its share of the budgets.

    Attributes:
        total_noise: The standard deviation of a total at each rung, as a fraction of the range.
        precision_budget: The sum of precisions that the share pays for. It is infinite when
            `StudySpec.total_noise` bypasses the planner.
        reported_noise: The same as `total_noise`, for each of `StudySpec.reported_metrics`.
        site_weights: By roster position, or empty for equal weights.
        outlier_indices: The sites that the plan disregards. Their spending can exceed the share.
        tracked_noise: The same as `total_noise`, for each of `StudySpec.tracked_metrics`.
        precision_factor: With those, an evaluation costs at most this many times its score.
        reported_precision: The most that the reported metrics of one confirmation cost.
    """

    total_noise: tuple[float, ...]
    precision_budget: float
    reported_noise: tuple[float, ...] = ()
    site_weights: tuple[float, ...] = ()
    outlier_indices: tuple[int, ...] = ()
    tracked_noise: tuple[tuple[float, ...], ...] = ()
    precision_factor: float = 1.0
    reported_precision: float = 0.0


def compute_evaluation_counts(spec: StudySpec) -> list[int]:
    """Return the evaluations per rung under successive halving. The search may depart from them.

    An external sampler may request every rung of every trial.
    """
    if spec.sampler == "external":
        return [spec.trial_count] * len(spec.rung_epochs)
    counts, (lowest, highest) = [spec.trial_count], PROMOTION_RATE_BOUNDS
    for epochs, next_epochs in itertools.pairwise(spec.rung_epochs):
        counts.append(math.ceil(counts[-1] * min(max(epochs / next_epochs, lowest), highest)))
    return counts


def count_confirmations(spec: StudySpec) -> int:
    """Return how many confirmations a study ends with, its baseline's included."""
    if spec.compared_models:
        return 0
    candidate_count = 1 if spec.trial_count < 100 else 2 if spec.trial_count < 1000 else 4
    return candidate_count + (spec.baseline is not None)


def count_planned_values(spec: StudySpec) -> FloatArray:
    """Return the released values per rung that a plan pays for."""
    counts = np.array(compute_evaluation_counts(spec), np.float64)
    if spec.compared_models:
        return counts
    counts[: len(counts) if spec.sampler == "external" else 1] += max(
        math.ceil(REPLACEMENT_FRACTION * spec.trial_count),
        COVERED_OUTAGE_COUNT * min(spec.concurrent_trials, spec.trial_count),
    )
    counts[-1] += count_confirmations(spec) * (1 + len(spec.reported_metrics))
    return counts


def plan_study(
    spec: StudySpec,
    budgets: Sequence[SiteBudget | None],
    group_indices: IntArray,
    minimum_cohort_size: int,
) -> StudyPlan:
    """Plan a study. `budgets` is by roster position, with None for a site that cannot serve it."""
    record_counts = _count_records(spec.metric, budgets)
    is_serving = record_counts > 0

    def compute_noise_ratio(metric: str) -> float:
        """With this multiple of the score's noise, the metric costs no site more than the score."""
        ratios = record_counts / np.maximum(_count_records(metric, budgets), 1)
        ratios[[isinstance(budget, DistrustingBudget) for budget in budgets]] = 1
        return float(ratios.max()) if is_serving.any() else 1.0

    # Costs are multiples of the score's. No metric has less noise, which keeps the sites' floor.
    full_costs = np.square([compute_noise_ratio(metric.name) for metric in spec.tracked_metrics])
    costs, score_counts = np.minimum(full_costs, 1), count_planned_values(spec)
    value_counts = (1 + costs.sum()) * score_counts

    def plan_with_weights(site_weights: tuple[float, ...]) -> StudyPlan:
        site_weights = tuple(max(weight, SAFE_WEIGHT_RATIO) for weight in site_weights)
        if spec.total_noise is not None:
            return StudyPlan(
                (spec.total_noise,) * len(spec.rung_epochs), math.inf, (), site_weights
            )
        # A site with weight w has the sensitivity of one with 1 / w times as many records.
        counts = record_counts / equalize_weights(site_weights, group_indices, is_serving)
        weighted = [
            budget and msgspec.structs.replace(budget, validation_records=int(count))
            for budget, count in zip(budgets, counts, strict=True)
        ]
        noise, capacity, outlier_indices = plan_rungs(
            weighted,
            value_counts,
            spec.budget_fraction,
            minimum_cohort_size,
            compute_floor_factor(spec),
        )
        return StudyPlan(tuple(noise.tolist()), capacity, (), site_weights, outlier_indices)

    if spec.record_cap is not None:
        ratios = np.where(is_serving, _count_records(None, budgets) / spec.record_cap, 1)
        capped = round_weights(ratios).tolist()
        plan = plan_with_weights(
            tuple(equalize_weights(capped, group_indices, is_serving).tolist())
        )
    else:
        plan = plan_with_weights(())
        needs_class_counts = spec.metric and parse_metric(spec.metric).needs_class_counts
        # A constraint bounds the mean with equal weights, and a site has one weight per study.
        if needs_class_counts and not spec.total_noise and not spec.constraints:
            floor = max([1 / SCALE, *(budget.minimum_total_noise for budget in budgets if budget)])
            max_gain = plan.total_noise[-1] / floor
            plan = plan_with_weights(plan_site_weights(record_counts, group_indices, max_gain))

    value_precision = plan.total_noise[-1] ** -2
    score_precision = float(score_counts @ np.power(plan.total_noise, -2.0))
    surplus = 0.0
    if spec.total_noise is None:
        surplus = max(plan.precision_budget - (1 + costs.sum()) * score_precision, 0.0)
    if count := np.count_nonzero(full_costs > 1):
        added_cost = TRACKED_SURPLUS_FRACTION * surplus / (count * score_precision)
        costs = np.minimum(full_costs, 1 + added_cost)
    if spec.reported_metrics and surplus:
        value_count = count_confirmations(spec) * len(spec.reported_metrics)
        value_precision = max(
            value_precision, float(REPORTED_SURPLUS_FRACTION * surplus / value_count)
        )

    def plan_reported_noise(metric: str) -> float:
        """With this noise, the value costs no site more than a last rung or `value_precision`."""
        noise = max(compute_noise_ratio(metric), 1) / math.sqrt(value_precision)
        return min(max(noise, plan.total_noise[-1]), MAX_TOTAL_NOISE)

    tracked_noise = np.outer(np.sqrt(full_costs / costs), plan.total_noise)
    reported_noise = tuple(map(plan_reported_noise, spec.reported_metrics))
    ratios = np.divide(list(map(compute_noise_ratio, spec.reported_metrics)), reported_noise)
    return plan._replace(
        reported_noise=reported_noise,
        reported_precision=float(np.minimum(ratios**2, value_precision).sum()),
        tracked_noise=tuple(map(tuple, tracked_noise.clip(max=MAX_TOTAL_NOISE).tolist())),
        precision_factor=1 + float(costs.sum()),
    )


def find_noise_problems(
    spec: StudySpec,
    budgets: Sequence[SiteBudget | None],
    group_indices: IntArray,
    minimum_cohort_size: int,
    may_serve: BoolArray,
) -> Iterator[str]:
    """Yield why the study needs `allow_high_noise`, even in a cohort of all that `may_serve`."""

    def compute_lowest_noise(spec: StudySpec) -> FloatArray:
        """Return the noise of a last-rung mean, and then that of each further metric."""
        plan = plan_study(spec, budgets, group_indices, minimum_cohort_size)
        weights = equalize_weights(plan.site_weights, group_indices, may_serve)[may_serve]
        last_noise = [noise[-1] for noise in (plan.total_noise, *plan.tracked_noise)]
        return np.asarray([*last_noise, *plan.reported_noise] / weights.sum())

    if spec.allow_high_noise:
        return
    noise, *extra_noise = compute_lowest_noise(spec)
    tracked = spec.tracked_metrics
    if spec.record_cap is not None:
        default_noise = compute_lowest_noise(msgspec.structs.replace(spec, record_cap=None))[0]
        if noise > default_noise * (1 + _RECORD_CAP_TOLERANCE):
            yield (
                f"record_cap = {spec.record_cap} raises the lowest noise of a last-rung mean from "
                f"{default_noise:.3g} to {noise:.3g} of score_range; omit record_cap"
            )
    if noise > MAX_USEFUL_NOISE and spec.total_noise is None:
        yield (
            f"a last-rung mean would have a noise of at least {noise:.2g} of score_range, and "
            f"above {MAX_USEFUL_NOISE} that hides the differences between trials; "
            + _list_remedies(spec, budgets)
        )
    for metric, noise in zip(tracked, extra_noise, strict=False):
        if noise > MAX_USEFUL_NOISE and spec.total_noise is None:
            yield (
                f"a last-rung mean of {metric.label!r} would have a noise of at least {noise:.2g} "
                f"of its range, above the limit of {MAX_USEFUL_NOISE}; lower trial_count, raise "
                "budget_fraction"
            )
    for name, noise in zip(spec.reported_metrics, extra_noise[len(tracked) :], strict=True):
        if noise > MAX_USEFUL_NOISE:
            yield (
                f"reported metric {name!r} would have a noise of at least {noise:.2g} of its "
                f"range, above the limit of {MAX_USEFUL_NOISE}; remove it from reported_metrics"
            )


def _list_remedies(spec: StudySpec, budgets: Sequence[SiteBudget | None]) -> str:
    remedies = ["lower trial_count"] * (not spec.compared_models) + ["raise budget_fraction"]
    if count := sum(isinstance(budget, DistrustingBudget) for budget in budgets):
        remedies.append(f"have the {count} sites that pay exposure trust the models")
    return ", ".join(remedies)


def _compute_capacity(budget: SiteBudget, budget_fraction: float) -> float:
    record_count, limit = budget.validation_records, math.inf
    if isinstance(budget, DistrustingBudget):
        record_count, limit = BLOCK_COUNT, budget.available_exposure / UNTRUSTED_MODEL_FACTOR
    rho = budget_fraction * (budget.rho_budget * (1 - ROUNDING_MARGIN))
    capacity = rho / compute_evaluation_rho(1, record_count, 1, SCALE)
    return max(min(capacity, limit * (1 - ROUNDING_MARGIN)), MAX_TOTAL_NOISE**-2)


def _count_records(metric: str | None, budgets: Sequence[SiteBudget | None]) -> IntArray:
    return np.array([count_effective_records(metric, site) if site else 0 for site in budgets])


def plan_rungs(
    budgets: Sequence[SiteBudget | None],
    counts: FloatArray,
    budget_fraction: float,
    minimum_cohort_size: int,
    floor_factor: float = 1.0,
) -> tuple[FloatArray, float, tuple[int, ...]]:
    """Return each rung's noise, the capacity of the site that sets it, and the outliers."""
    by_index = {
        index: item for index, item in enumerate(budgets) if item and is_usable_budget(item)
    }
    if not (usable := by_index.values()):
        return np.full(len(counts), MAX_TOTAL_NOISE), 0.0, ()
    capacities = np.array([_compute_capacity(budget, budget_fraction) for budget in usable])
    floors = floor_factor * np.array([budget.minimum_total_noise for budget in usable])
    is_included = ~_select_outliers(
        np.maximum(np.sqrt(counts.sum() / capacities), floors),
        np.array([budget.validation_records for budget in usable], np.float64),
        minimum_cohort_size,
    )
    capacity = float(capacities[is_included].min())
    noise = divide_capacity(capacity, counts, floors[is_included].max())
    outlier_indices = tuple(itertools.compress(by_index, ~is_included))
    return np.clip(noise, 1 / SCALE, MAX_TOTAL_NOISE), capacity, outlier_indices


def divide_capacity(capacity: float, counts: FloatArray, floor: float) -> FloatArray:
    """Return each rung's noise, at least `floor`, with `sum(counts / noise**2) <= capacity`.

    What a rung at the floor cannot spend goes to the other rungs.
    """
    noise = np.full(len(counts), floor, dtype=np.float64)
    remaining_shares = counts**RUNG_SHARE_EXPONENT
    for rung in np.argsort(counts / remaining_shares):
        rung_capacity = capacity * remaining_shares[rung] / remaining_shares.sum()
        noise[rung] = max(math.sqrt(counts[rung] / rung_capacity), floor)
        capacity -= counts[rung] / noise[rung] ** 2
        remaining_shares[rung] = 0
    return noise


def is_usable_budget(budget: SiteBudget) -> bool:
    """Return whether the site can accept any evaluation. Invalid declarations cannot."""
    return (
        0 < budget.rho_budget < 1e18
        and budget.validation_records >= 1
        and 0 <= budget.minimum_total_noise <= MAX_TOTAL_NOISE
    )


def count_regular_sites(site_count: int, minimum_cohort_size: int) -> int:
    """Return how many of the sites a plan must suit. The others may be outliers."""
    return min((site_count + minimum_cohort_size) // 2, site_count)


def _select_outliers(
    required_noise: FloatArray, record_counts: FloatArray, minimum_cohort_size: int
) -> BoolArray:
    """Return the sites to disregard: at most half of those beyond `minimum_cohort_size`."""
    rank = count_regular_sites(len(required_noise), minimum_cohort_size) - 1
    record_ratios = np.clip(np.sort(record_counts)[::-1][rank] / record_counts, 1, MAX_RECORD_RATIO)
    is_outlier: BoolArray = (
        required_noise > np.sort(required_noise)[rank] * OUTLIER_NOISE_RATIO * record_ratios
    )
    return is_outlier
