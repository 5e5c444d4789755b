"""Finds the new configurations that are most worth starting."""

import numpy as np

from blindtune.schema.arrays import FloatArray
from blindtune.schema.space import SearchSpace
from blindtune.search.model.forecast import Forecast
from blindtune.search.model.surrogate import Surrogate
from blindtune.search.mutation import SAMPLE_SIZE, redraw_points, sample_neighbors

# Each generation has this many parents, and as many candidates that are drawn at random.
PARENT_COUNT = 16
GENERATION_COUNT = 2
# The expected improvement is multiplied by `Forecast.information` to this power.
INFORMATION_POWER = 0.4
# The factor of the standard deviations in a proposal's expected improvement.
EXPLORATION_FACTOR = 1.3
# This share of the batches are jumps: they redraw a random part of a good configuration's settings.
JUMP_BATCH_FRACTION = 0.2
# The factor of the standard deviations in a jump's expected improvement or upper bound.
JUMP_SDS = 6.0
# A setting at a bound lowers the logarithm of a gain by this much, over the number of trials.
BOUND_PENALTY = 40.0
# The penalty is this power of the distance from the center, so it spares the inner two thirds.
BOUND_POWER = 6
# A setting has no penalty if one of this many best trials has it at a bound.
BOUND_EVIDENCE_COUNT = 5


def compute_gains(forecast: Forecast, incumbent: float) -> FloatArray:
    """Return what each next release is worth: the augmented expected improvement.

    As in Huang et al. (2006), a release counts as far as it reveals the last rung's score.
    """
    improvements = forecast.compute_improvements(incumbent)
    return np.asarray(improvements * forecast.information**INFORMATION_POWER)


def search_candidates(
    space: SearchSpace,
    surrogate: Surrogate,
    ranked_codes: FloatArray,
    count: int,
    rng: np.random.Generator,
) -> FloatArray:
    """Return candidates, of which the first `count` form a diverse batch.

    An evolution raises their expected improvement over the best of the first `ranked_codes`.
    """
    is_jump = rng.random() < JUMP_BATCH_FRACTION
    exploration = JUMP_SDS if is_jump else EXPLORATION_FACTOR
    size = SAMPLE_SIZE + 4 * count
    parents = ranked_codes[:PARENT_COUNT]
    forecast = surrogate.forecast_codes(parents)
    best = forecast.compute_values().argmax()
    incumbent = forecast.means[best]
    surrogate.set_reference(parents[best])
    codes, improvements = parents[[best]], np.zeros(1)
    for _ in range(GENERATION_COUNT):
        points = sample_neighbors(space, rng.choice(parents, size), rng)
        rates = is_jump * rng.random((size, 1))
        rates[:PARENT_COUNT] = 1.0
        children = space.convert_from_unit(redraw_points(space, points, rates, rng))
        gains = _compute_feasible_improvements(
            surrogate.forecast_codes(children), incumbent, exploration
        )
        gains *= weigh_bounds(space, children, ranked_codes) ** (not is_jump)
        codes, improvements = np.vstack([codes, children]), np.r_[improvements, gains]
        rows = np.argsort(-improvements)[: size // 2]
        codes, improvements = codes[rows], improvements[rows]
        parents = codes[:PARENT_COUNT]
    weights = weigh_bounds(space, codes, ranked_codes) ** (not is_jump)
    batch = _select_batch(surrogate, codes, weights, incumbent, count, exploration)
    return np.vstack([batch, codes])


def _compute_feasible_improvements(
    forecast: Forecast, incumbent: float, exploration: float
) -> FloatArray:
    """Exclude likely failures. As a factor alone, no risk outweighs the others' Gaussian tails.

    The limit falls with `exploration`, because a failing region never becomes less uncertain.
    """
    is_excluded = forecast.risks > 0.9 / exploration
    return np.where(is_excluded, 0, forecast.compute_improvements(incumbent, exploration))


def weigh_bounds(space: SearchSpace, codes: FloatArray, ranked_codes: FloatArray) -> FloatArray:
    """Return a prior weight of each of `codes`, which is lower near the numeric settings' bounds.

    A Gaussian process is least certain at the bounds, and would spend most trials there. The prior
    fades with the trials (Hvarfner et al., 2022), and for settings whose best values are bounds.
    """
    rows = np.vstack([codes, ranked_codes[:BOUND_EVIDENCE_COUNT]])
    offsets = np.nan_to_num(2 * space.convert_to_unit(rows)[:, space.choice_counts == 0] - 1)
    closeness, best_closeness = np.vsplit(offsets**BOUND_POWER, [len(codes)])
    penalties = np.maximum(1 - best_closeness.sum(axis=0), 0.0)
    return np.asarray(np.exp(-BOUND_PENALTY / len(ranked_codes) * closeness @ penalties))


def _select_batch(
    surrogate: Surrogate,
    codes: FloatArray,
    weights: FloatArray,
    incumbent: float,
    count: int,
    exploration: float,
) -> FloatArray:
    """Pick greedily, as if each pick scored as predicted (Ginsbourger et al., 2010).

    The criterion is the augmented expected improvement of Huang et al. (2006).
    """
    forecast = surrogate.forecast_codes(codes)
    covariance = surrogate.predict_joint_covariance(codes)
    variances = forecast.relative_sds**2
    floors = 1e-6 * variances + 1e-9 * variances.max()
    weights = weights * forecast.information**INFORMATION_POWER
    factor = np.zeros((count, len(codes)))
    rows = []
    for index in range(count):
        forecast = forecast._replace(relative_sds=np.sqrt(variances))
        row = (weights * _compute_feasible_improvements(forecast, incumbent, exploration)).argmax()
        rows.append(row)
        weights[row] = 0.0
        column = (covariance[row] - factor[:, row] @ factor) / forecast.relative_sds[row]
        factor[index] = np.clip(column, -forecast.relative_sds, forecast.relative_sds)
        variances = np.maximum(variances - factor[index] ** 2, floors)
    return codes[rows]
