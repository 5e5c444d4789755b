"""The importance of settings without an effect, in a search that has narrowed all settings."""

import numpy as np
import pytest

from blindtune.coordinator.api.importance import compute_importances

SLOPES = np.array([8.0, 5, 3, 2, 1, 1, 1, 1, 0, 0, 0, 0])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bins miss a part of large effects")
def test_a_converged_search_rarely_gives_a_share_to_a_setting_without_an_effect():
    false_count, widths = 0, np.geomspace(0.3, 0.03, 560)[:, None]
    for rng in map(np.random.default_rng, range(60)):
        coordinates = rng.random((600, 12))
        coordinates[40:] = rng.normal(np.where(SLOPES > 0, 0.7, rng.random(12)), widths).clip(0, 1)
        scores = rng.normal(-((coordinates - 0.7) ** 2) @ SLOPES, 0.02)
        shares = compute_importances(coordinates, np.zeros(12, int), scores).shares
        false_count += shares[SLOPES == 0].any()
    assert false_count <= 6
