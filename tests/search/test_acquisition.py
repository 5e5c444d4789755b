"""The prior weights of proposals."""

import numpy as np

from blindtune.schema.space import SearchSpace
from blindtune.search.acquisition import weigh_bounds

UNIT = {"type": "float", "low": 0.0, "high": 1.0}
SPACE = SearchSpace({"x": UNIT, "y": UNIT, "z": {"type": "categorical", "choices": ["a", "b"]}})


def compute_weights(best_x: float, trial_count: int) -> np.ndarray:
    """Return the weights of an interior point, one with `x` at a bound, and one with `y` at one."""
    codes = SPACE.encode_params(
        [{"x": x, "y": y, "z": "b"} for x, y in [(0.3, 0.7), (1.0, 0.5), (0.5, 0.0)]]
    )
    ranked_codes = SPACE.encode_params([{"x": best_x, "y": 0.5, "z": "a"}] * trial_count)
    return weigh_bounds(SPACE, codes, ranked_codes)


def test_bounds_are_avoided_early_in_a_study() -> None:
    interior, *at_bounds = compute_weights(best_x=0.5, trial_count=30)
    assert interior > 0.95
    assert max(at_bounds) < 0.3
    assert compute_weights(best_x=0.5, trial_count=300).min() > 0.8


def test_bound_of_the_best_trials_is_not_avoided() -> None:
    _, x_at_bound, y_at_bound = compute_weights(best_x=1.0, trial_count=30)
    assert x_at_bound == 1.0
    assert y_at_bound < 0.3
