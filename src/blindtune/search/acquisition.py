"""Finds the new configurations that are most worth starting."""

import numpy as np

from blindtune.schema.arrays import FloatArray
from blindtune.schema.space import SearchSpace
from blindtune.search.model.surrogate import Surrogate
from blindtune.search.mutation import mutate_codes

GENERATION_COUNT = 3
# Each generation has this many candidates, plus this many per requested proposal.
BASE_CANDIDATE_COUNT = 100
CANDIDATES_PER_PROPOSAL = 4
# One in this many candidates becomes a parent, and one in this many is drawn uniformly.
SELECTION_RATIO = 8
INFORMATION_POWER = 0.5
EXPLORATION = 1.0


def propose_codes(
    space: SearchSpace,
    surrogate: Surrogate,
    parents: FloatArray,
    incumbent: float,
    count: int,
    rng: np.random.Generator,
) -> FloatArray:
    """Return candidates, of which the first `count` form a diverse batch.

    An evolution from `parents` raises the candidates' expected improvement over `incumbent`.
    """
    size = BASE_CANDIDATE_COUNT + CANDIDATES_PER_PROPOSAL * count
    codes, improvements = parents[:0], np.zeros(0)
    for _ in range(GENERATION_COUNT):
        children = mutate_codes(space, rng.choice(parents, size), rng)
        children[: size // SELECTION_RATIO] = space.sample_codes(rng, size // SELECTION_RATIO)
        codes = np.vstack([codes, children])
        forecast = surrogate.screen_codes(children)
        forecast = forecast._replace(sds=forecast.sds * EXPLORATION)
        improvements = np.r_[improvements, forecast.compute_improvements(incumbent)]
        rows = np.argsort(-improvements)[: size // 2]
        codes, improvements = codes[rows], improvements[rows]
        parents = codes[: size // SELECTION_RATIO]
    return np.vstack([_select_batch(surrogate, codes, incumbent, count), codes])


def _select_batch(
    surrogate: Surrogate, codes: FloatArray, incumbent: float, count: int
) -> FloatArray:
    """Pick greedily, as if each pick scored as predicted (Ginsbourger et al., 2010).

    The criterion is the augmented expected improvement of Huang et al. (2006).
    """
    forecast = surrogate.forecast_codes(codes)
    covariance = surrogate.predict_joint_covariance(codes)
    variances = forecast.sds**2
    floors = 1e-6 * variances
    weights = forecast.information**INFORMATION_POWER
    factor = np.zeros((count, len(codes)))
    rows = []
    for index in range(count):
        sds = np.sqrt(variances) * EXPLORATION
        row = (weights * forecast._replace(sds=sds).compute_improvements(incumbent)).argmax()
        rows.append(row)
        weights[row] = 0.0
        factor[index] = (covariance[row] - factor[:, row] @ factor) / np.sqrt(variances[row])
        variances = np.maximum(variances - factor[index] ** 2, floors)
    return codes[rows]
