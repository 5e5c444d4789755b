"""The effective cohort size `sum(weights)**2 / sum(weights**2)`, which sites require to be K / 3.

Weights have the shape (cohorts, sites), with 0 outside a cohort. `floors` has each cohort's lowest
number of survivors. journal/decisions/effective-cohort-size.md has the design.
"""

import numpy as np

from blindtune.schema.arrays import FloatArray, IntArray

MIN_EFFECTIVE_FRACTION = 1 / 3
# Split weights are multiples of this, so that they compress well.
MIN_SPLIT_WEIGHT = 1 / 1024
# Any K weights whose lowest is at least this fraction of their highest have an effective size
# above K / 3. Kantorovich's inequality gives the limit 5 - sqrt(24) = 0.10102.
SAFE_WEIGHT_RATIO = 26 / 256


def compute_min_effective_sizes(weights: FloatArray, floors: IntArray) -> FloatArray:
    """Return each cohort's lowest effective size over all its subsets of `floors` or more members.

    Dropping the lowest weight lowers the size, so a minimal subset has exactly `floors` members.
    The size is quasi-concave in each weight, so that subset omits a contiguous range of the sorted
    weights. A cohort below its floor keeps all its members.
    """
    descending = np.sort(weights, axis=1)[:, ::-1]
    sizes = np.count_nonzero(weights, axis=1)[:, None]
    kept_counts = np.minimum(floors[:, None], sizes)
    starts = np.minimum(np.arange(kept_counts.max(initial=0) + 1), kept_counts)
    rows, ends = np.arange(len(weights))[:, None], starts + sizes - kept_counts

    def sum_subsets(values: FloatArray) -> FloatArray:
        prefixes, suffixes = np.zeros((2, len(values), values.shape[1] + 1))
        values.cumsum(axis=1, out=prefixes[:, 1:])
        values[:, ::-1].cumsum(axis=1, out=suffixes[:, -2::-1])
        return np.asarray(prefixes[rows, starts] + suffixes[rows, ends])

    squares = np.maximum(sum_subsets(descending**2), np.finfo(np.float64).tiny)
    return np.asarray((sum_subsets(descending) ** 2 / squares).min(axis=1))


def compute_min_split_weights(
    whole_weights: FloatArray, split_weights: FloatArray, floors: IntArray, minimum_cohort_size: int
) -> FloatArray:
    """Return the lowest factor on `split_weights` that sites accept, or 1 if there is no lower one.

    The accepted factors are an interval, which includes 1 for weights within `SAFE_WEIGHT_RATIO`.
    A cohort that may lose all its whole groups gets at least that ratio, since a lower factor
    would only raise the noise of its mean.
    """
    factors, step = np.ones(len(floors)), 0.5
    while step >= MIN_SPLIT_WEIGHT:
        weights = whole_weights + (factors - step)[:, None] * split_weights
        sizes = compute_min_effective_sizes(weights, floors)
        factors[sizes >= MIN_EFFECTIVE_FRACTION * minimum_cohort_size] -= step
        step /= 2
    may_lose_groups = np.count_nonzero(split_weights, axis=1) >= floors
    return np.asarray(np.maximum(factors, SAFE_WEIGHT_RATIO * may_lose_groups))
