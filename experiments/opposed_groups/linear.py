"""Slow groups prefer x = 1 and the others x = 0. The mean over all sites rises by about 0.1."""

import numpy as np


class L1:
    """The first `slow_group_count` groups each have a site that is 10 times slower."""

    direction, slow_group_count = "maximize", 1

    def __init__(self, site_count, seed):
        self.search_space = {"x": {"type": "float", "low": 0.0, "high": 1.0}}
        slow_count = 4 * self.slow_group_count + site_count % 4
        is_slow = np.arange(site_count) < slow_count
        slope = (0.105 * site_count + 0.12 * (site_count - slow_count)) / slow_count
        self._slopes, self._offsets = np.where(is_slow, slope, -0.12), np.where(is_slow, 0.02, 0.6)
        self._costs = np.where(is_slow, 1.25, 1.0)
        self._costs[site_count % 4 : slow_count : 4] = 10

    def compute_scores(self, site_index, params, epochs):
        return (self._offsets[site_index] + self._slopes[site_index] * params["x"]).clip(0, 1)

    def compute_epoch_costs(self, site_index, params):
        return np.full(len(params["x"]), self._costs[site_index])


class L2(L1):
    slow_group_count = 2


class L3(L1):
    slow_group_count = 3
