"""Finds the new configurations that are most worth starting."""

import numpy as np

from blindtune.schema.arrays import FloatArray
from blindtune.schema.space import SearchSpace
from blindtune.search.model.surrogate import Surrogate
from blindtune.search.mutation import sample_neighbors
from blindtune.search.regions import Region

GENERATION_COUNT = 2
# Each generation has this many candidates, plus this many per requested proposal.
BASE_CANDIDATE_COUNT = 100
CANDIDATES_PER_PROPOSAL = 4
# One in this many candidates becomes a parent, and one in this many is drawn uniformly.
SELECTION_RATIO = 8
INFORMATION_POWER = 0.5
EXPLORATION = 1.0


def propose_codes(
    region: Region,
    surrogate: Surrogate,
    parents: FloatArray,
    count: int,
    rng: np.random.Generator,
    greed: float = 1.0,
) -> FloatArray:
    """Return candidates in `region`, of which the first `count` form a diverse batch.

    An evolution raises the candidates' expected improvement over the best of `parents`.
    """
    size = BASE_CANDIDATE_COUNT + CANDIDATES_PER_PROPOSAL * count
    points = np.nan_to_num(region.space.convert_to_unit(parents), nan=0.5)
    parents = region._replace(excluded=parents[:0]).project_points(points)
    forecast = surrogate.screen_codes(parents)
    best = (forecast.means - 3 * forecast.risks).argmax()
    incumbent = forecast.means[best]
    surrogate.set_reference(parents[best])
    codes, improvements = parents[[best]], np.zeros(1)
    for _ in range(GENERATION_COUNT):
        points = sample_neighbors(region.space, rng.choice(parents, size), rng)
        rng.random(out=points[: size // SELECTION_RATIO])
        children = np.vstack([codes[:1], region.project_points(points)])
        codes = np.vstack([codes, children])
        forecast = surrogate.screen_codes(children)
        improvements = np.r_[improvements, forecast.compute_improvements(incumbent, greed * EXPLORATION)]
        rows = np.argsort(-improvements)[: size // 2]
        codes, improvements = codes[rows], improvements[rows]
        parents = codes[: size // SELECTION_RATIO]
    return np.vstack([_select_batch(surrogate, codes, incumbent, count, greed), codes])


def _select_batch(
    surrogate: Surrogate, codes: FloatArray, incumbent: float, count: int, greed: float
) -> FloatArray:
    """Pick greedily, as if each pick scored as predicted (Ginsbourger et al., 2010).

    The criterion is the augmented expected improvement of Huang et al. (2006).
    """
    forecast = surrogate.forecast_codes(codes)
    covariance = surrogate.predict_joint_covariance(codes)
    variances = forecast.relative_sds**2
    floors = 1e-6 * variances
    weights = forecast.information**INFORMATION_POWER
    factor = np.zeros((count, len(codes)))
    rows = []
    for index in range(count):
        sds = np.sqrt(variances) * EXPLORATION * greed
        row = (weights * forecast._replace(relative_sds=sds).compute_improvements(incumbent)).argmax()
        rows.append(row)
        weights[row] = 0.0
        factor[index] = (covariance[row] - factor[:, row] @ factor) / np.sqrt(variances[row])
        variances = np.maximum(variances - factor[index] ** 2, floors)
    return codes[rows]
