"""Proposal rules for small studies that lost.

journal/decisions/search-promotion-index.md has the figures.
"""

import numpy as np

from blindtune.search.mutation import sample_neighbors


def sample_thompson_codes(space, surrogate, ranked_codes, count, rng):
    """Replaces `search_candidates`: each code is the best of 300 under one posterior draw."""
    ranks = np.minimum(rng.geometric(0.2, 300) - 1, len(ranked_codes) - 1)
    codes = space.convert_from_unit(sample_neighbors(space, ranked_codes[ranks], rng))
    surrogate.set_reference(ranked_codes[0])
    values = surrogate.forecast_codes(codes).compute_values()
    covariance = surrogate.predict_joint_covariance(codes)
    covariance += 1e-5 * covariance.diagonal().max() * np.eye(len(codes))
    errors = np.linalg.cholesky(covariance) @ rng.normal(size=(len(codes), count))
    return codes[(values[:, None] + errors).argmax(axis=0)]


def weigh_by_density(space, codes, ranked_codes):
    """Multiplies `weigh_bounds`: a tempered density of the best trials per setting, as in TPE."""
    best_codes = ranked_codes[: max(6, len(ranked_codes) // 10)]
    offsets = space.convert_to_unit(codes)[:, None] - space.convert_to_unit(best_codes)
    kernels = np.where(space.choice_counts > 0, offsets == 0, np.exp(-0.5 * (offsets / 0.2) ** 2))
    return np.sqrt(0.25 + np.nan_to_num(kernels).mean(axis=1)).prod(axis=1)
