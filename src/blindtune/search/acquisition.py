"""Finds the new configurations that are most worth starting."""

import numpy as np

from blindtune.schema.arrays import FloatArray
from blindtune.schema.space import SearchSpace
from blindtune.search.model.forecast import Forecast
from blindtune.search.model.surrogate import Surrogate
from blindtune.search.mutation import sample_neighbors

# The first parents are this many of the best trials.
PARENT_COUNT = 16
GENERATION_COUNT = 2
# Each generation has this many candidates, plus this many per requested proposal.
BASE_CANDIDATE_COUNT = 100
CANDIDATES_PER_PROPOSAL = 4
# One in this many candidates becomes a parent, and one in this many is drawn uniformly.
SELECTION_RATIO = 8
# The expected improvement is multiplied by `Forecast.information` to this power.
INFORMATION_POWER = 0.4
# The factor of the standard deviations in the expected improvement.
EXPLORATION = 1.3
# A setting at a bound lowers the logarithm of a gain by this much, over the number of trials.
BOUND_PENALTY = 40.0
# The penalty is this power of the distance from the center, so it spares the inner two thirds.
BOUND_POWER = 6
# A setting has no penalty if one of this many best trials has it at a bound.
BOUND_EVIDENCE_COUNT = 5


def compute_gains(forecast: Forecast, incumbent: float, exploration: float = 1.0) -> FloatArray:
    """Return what each next release is worth: the augmented expected improvement.

    As in Huang et al. (2006), a release counts as far as it reveals the last rung's score.
    """
    improvements = forecast.compute_improvements(incumbent, exploration)
    return np.asarray(improvements * forecast.information**INFORMATION_POWER)


def search_candidates(
    space: SearchSpace,
    surrogate: Surrogate,
    ranked_codes: FloatArray,
    count: int,
    rng: np.random.Generator,
    exploration: float | None = None,
) -> FloatArray:
    """Return candidates, of which the first `count` form a diverse batch.

    An evolution raises their expected improvement over the best of the first `ranked_codes`.
    """
    exploration = exploration or EXPLORATION
    size = BASE_CANDIDATE_COUNT + CANDIDATES_PER_PROPOSAL * count
    parents = ranked_codes[:PARENT_COUNT]
    forecast = surrogate.forecast_codes(parents)
    best = forecast.compute_values().argmax()
    incumbent = forecast.means[best]
    surrogate.set_reference(parents[best])
    codes, improvements = parents[[best]], np.zeros(1)
    for _ in range(GENERATION_COUNT):
        points = sample_neighbors(space, rng.choice(parents, size), rng)
        rng.random(out=points[: size // SELECTION_RATIO])
        children = space.convert_from_unit(points)
        gains = _compute_feasible_improvements(
            surrogate.forecast_codes(children), incumbent, exploration
        )
        gains *= weigh_bounds(space, children, ranked_codes)
        codes, improvements = np.vstack([codes, children]), np.r_[improvements, gains]
        rows = np.argsort(-improvements)[: size // 2]
        codes, improvements = codes[rows], improvements[rows]
        parents = codes[: size // SELECTION_RATIO]
    weights = weigh_bounds(space, codes, ranked_codes)
    batch = _select_batch(surrogate, codes, weights, incumbent, count, exploration)
    return np.vstack([batch, codes])


def _compute_feasible_improvements(
    forecast: Forecast, incumbent: float, exploration: float
) -> FloatArray:
    """Exclude likely failures. As a factor alone, no risk outweighs the others' Gaussian tails."""
    return np.where(forecast.risks > 0.9, 0, forecast.compute_improvements(incumbent, exploration))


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
