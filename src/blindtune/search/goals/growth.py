"""How a measurement, such as the latency of boosted trees, changes in proportion to its value.

The search's models expect a rung to repeat the differences of the previous one, and the steps to
shrink. They therefore get the lower rungs in the scale of the last.
See journal/bugs/results/growing-measurement.md.
"""

import numpy as np
from scipy.special import boxcox

from blindtune.schema.arrays import FloatArray
from blindtune.search.history import History

# From one rung to the next, a value changes by the ratio of their epochs to a power in this range.
POWER_RANGE = -0.4, 1.0
# The threshold of the sign test in `_measure_ratios`, in standard deviations.
SIGN_TEST_SDS = 3.0
# The candidates for p in `_extrapolate_level`. The first one wins a tie.
CURVE_POWERS = np.linspace(1, -1, 9)


def estimate_growth_factors(history: History, rung_epochs: tuple[int, ...]) -> FloatArray:
    """Return, by rung, the ratio of a trial's value at the last rung to its value at that one."""
    epochs, levels = np.array(rung_epochs, np.float64), [1.0]
    for rung, ratio in enumerate(_measure_ratios(history), 1):
        if np.isnan(ratio):
            ratio = _extrapolate_level(epochs[: rung + 1], np.array(levels)) / levels[-1]
        limits = np.power(epochs[rung] / epochs[rung - 1], POWER_RANGE)
        levels.append(levels[-1] * np.clip(ratio, *limits))
    return np.asarray(levels[-1] / np.array(levels))


def _measure_ratios(history: History) -> FloatArray:
    """Return the ratio of each higher rung to the previous one, or NaN without a measurement.

    One extreme group can change some trials' values as much. So only releases that have awaited
    the same sites are compared, and all their changes together must pass a sign test.
    """
    results = history.results
    values = np.where(history.is_precise & ~history.has_diverged, results.means, np.nan)
    is_pair = ~np.isnan(np.diff(values)) & ~np.diff(results.is_complete)
    signs = np.sign(np.diff(values)[is_pair])
    is_pair &= abs(signs.sum()) > SIGN_TEST_SDS * np.sqrt(len(signs))
    lower, higher, variances = (
        part.sum(axis=0, where=is_pair)
        for part in (values[:, :-1], values[:, 1:], results.noise_sds[:, 1:] ** 2)
    )
    # A sum within its noise would give any ratio.
    floors = np.where(is_pair.any(axis=0), np.sqrt(variances), np.nan)
    return np.asarray(np.maximum(higher, floors) / np.maximum(lower, floors))


def _extrapolate_level(epochs: FloatArray, levels: FloatArray) -> float:
    """Return a + b epochs^p at the last of `epochs`, from up to three `levels` of the others."""
    if len(levels) < 2:
        return float(levels[0])
    steps, changes = np.diff(boxcox(epochs[-4:], CURVE_POWERS[:, None])), np.diff(levels[-3:])
    predictions = changes[-1] * (steps / steps[:, [-2]])
    return float(levels[-1] + predictions[np.abs(predictions[:, 0] - changes[0]).argmin(), -1])
