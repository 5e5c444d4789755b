"""Privacy accounting in zero-concentrated differential privacy (zCDP).

The unit of privacy is one validation record, replaced by another. Costs round up and budgets round
down. A site that stops before the sum of its costs exceeds its budget is a valid privacy filter
under adaptive choices (Feldman and Zrnic, "Individual Privacy Accounting via a Renyi Filter").
"""

import functools
import math
from collections.abc import Iterable

import numpy as np

from blindtune.metrics.catalog import parse_metric
from blindtune.schema.arrays import FloatArray
from blindtune.schema.errors import InputError

MAX_EPSILON = 1e9
MIN_RANGE_WIDTH = 1e-12
# As a fraction of the larger absolute bound.
MIN_RELATIVE_RANGE_WIDTH = 1e-3

_UNITS_PER_RHO = 2**80
_ROUNDING_MARGIN = 1e-12
# The charged floating-point error of the difference of two scores, as a fraction of their range:
# 32 rounding errors at `MIN_RELATIVE_RANGE_WIDTH`, and 32,768 for a range that includes 0.
_MAX_SCORE_ERROR = 2**-38


@functools.lru_cache(maxsize=1024)
def compute_rho_budget(epsilon: float, delta: float) -> float:
    """Return the largest rho for which rho-zCDP implies (`epsilon`, `delta`)-DP.

    This inverts Corollary 13 of Canonne, Kamath and Steinke (2020). Every Renyi order gives a valid
    bound, so an inexact optimum only lowers the budget. An `epsilon` of 0 permits no evaluation.
    """
    if not 0 <= epsilon <= MAX_EPSILON:
        raise InputError(f"epsilon = {epsilon} must be in [0, {MAX_EPSILON:g}]")
    if not 0 < delta < 1:
        raise InputError(f"delta = {delta} must be in (0, 1)")
    if epsilon == 0:
        return 0.0
    lower, upper = -20.0, 40.0
    for _ in range(4):
        exponents, spacing = np.linspace(lower, upper, 200, retstep=True)
        excess = np.exp(exponents)  # The Renyi order minus 1.
        penalty = (math.log(delta) + np.log1p(excess)) / excess + np.log1p(1 / excess)
        bounds = (epsilon + penalty) / (1 + excess)
        best_exponent = exponents[bounds.argmax()]
        lower, upper = best_exponent - spacing, best_exponent + spacing
    return max(0.0, float(bounds.max()) * (1 - 1e-9))


def compute_site_weight(validation_records: int, record_cap: int | None) -> float:
    """Return a site's weight in a total: 1, or its capped record count over `record_cap`."""
    return 1.0 if record_cap is None else min(validation_records, record_cap) / record_cap


def check_score_ranges(score_range: tuple[float, float], metrics: Iterable[str | None]) -> None:
    """Raise InputError if a study's scores could round by more than `compute_sensitivity` covers.

    Stored studies may have such a range, so this is not part of their schema.
    """
    ranges = {f"metric {name!r}": parse_metric(name).score_range for name in metrics if name}
    for subject, (low, high) in (ranges | {"score_range": score_range}).items():
        min_width = max(MIN_RANGE_WIDTH, MIN_RELATIVE_RANGE_WIDTH * max(abs(low), abs(high)))
        if high - low < min_width:
            raise InputError(
                f"{subject} spans {[low, high]}; its width must be at least {min_width:g}, or "
                "floating-point rounding would exceed the charged sensitivity"
            )


def compute_sensitivity(validation_records: int, weight: float, scale: int) -> int:
    """Return the most that one record changes an encoded score, including its rounding."""
    return math.floor(weight * scale * (1 / validation_records + _MAX_SCORE_ERROR)) + 1


def compute_evaluation_rho(
    total_noise: float, validation_records: int, weight: float, scale: int
) -> float:
    """Return the cost of one release whose honest sites together add at least `total_noise`.

    A sum of n discrete Gaussians is not a discrete Gaussian. That adds less than
    10 n exp(-pi**2 sigma**2) to rho (Kairouz, Liu and Steinke, "The Distributed Discrete Gaussian
    Mechanism", 2021), which is below 1e-63 for sigma >= 4 and n <= 4096. The smallest possible
    cost is above 1e-23, so the relative rounding margin covers it.
    """
    sensitivity = compute_sensitivity(validation_records, weight, scale)
    # Every site adds sigma >= 4, so a total never has less than one unit of noise.
    return (sensitivity / max(total_noise * scale, 1.0)) ** 2 / 2 * (1 + _ROUNDING_MARGIN)


def count_rho_units(costs: FloatArray) -> int:
    """Return the sum of `costs` in units of 2**-80, each rounded up, so that sums are exact."""
    if not len(costs):
        return 0
    costs = np.sort(costs)
    last_indices = [*(costs[1:] != costs[:-1]).nonzero()[0].tolist(), len(costs) - 1]
    units, previous_index = 0, -1
    for value, index in zip(costs[last_indices].tolist(), last_indices, strict=True):
        units += math.ceil(value * _UNITS_PER_RHO) * (index - previous_index)
        previous_index = index
    return units


def convert_budget_to_units(rho: float) -> int:
    """Return a budget in the units of `count_rho_units`, rounded down."""
    return math.floor(rho * _UNITS_PER_RHO)


def convert_units_to_amount(units: int) -> float:
    """Invert `convert_budget_to_units`, to the nearest float."""
    return units / _UNITS_PER_RHO
