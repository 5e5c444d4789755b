"""Newton steps on known functions."""

import numpy as np
import pytest

from blindtune.schema.space import SearchSpace
from blindtune.search.refinement import MAX_SETTING_COUNT, refine_code


def build_space(count: int) -> SearchSpace:
    unit = {"type": "float", "low": 0.0, "high": 1.0}
    return SearchSpace({f"x{index}": unit for index in range(count)})


@pytest.mark.parametrize("seed", range(4))
def test_refinement_follows_a_narrow_rotated_valley(seed: int) -> None:
    rng, space = np.random.default_rng(seed), build_space(10)
    transform = np.linalg.qr(rng.normal(size=(10, 10))).Q * np.geomspace(3.0, 0.5, 10)
    optimum, start = rng.uniform(0.35, 0.65, (2, 10))

    def compute_values(codes: np.ndarray) -> np.ndarray:
        return -np.square((codes - optimum) @ transform).sum(axis=-1)

    code = refine_code(space, compute_values, start, rng)
    assert compute_values(code) > 0.01 * compute_values(start)


def test_setting_at_its_bound_does_not_distort_the_other_steps() -> None:
    def compute_values(codes: np.ndarray) -> np.ndarray:
        return 3 * codes[:, 0] - 4 * (codes[:, 1] - 0.6 * codes[:, 0]) ** 2

    start, rng = np.array([1.0, 0.4]), np.random.default_rng(0)
    code = refine_code(build_space(2), compute_values, start, rng)
    assert code == pytest.approx([1.0, 0.6], abs=0.01)


def test_refinement_keeps_choices_and_inactive_settings() -> None:
    space = SearchSpace(
        {
            "optimizer": {"type": "categorical", "choices": ["sgd", "adam"]},
            "momentum": {"type": "float", "low": 0.0, "high": 1.0, "when": {"optimizer": ["sgd"]}},
            "width": {"type": "int", "low": 1, "high": 100},
            "constant": {"type": "int", "low": 2, "high": 2},
        }
    )
    (start,) = space.encode_params([{"optimizer": "adam", "width": 40, "constant": 2}])
    width_index = space.names.index("width")

    def compute_values(codes: np.ndarray) -> np.ndarray:
        assert space.validate_codes(codes).all()
        return -((codes[:, width_index] - 55.0) ** 2)

    code = refine_code(space, compute_values, start, np.random.default_rng(0))
    expected = space.encode_params([{"optimizer": "adam", "width": 55, "constant": 2}])[0]
    np.testing.assert_array_equal(code, expected)


@pytest.mark.parametrize("setting_count", [1, 3 * MAX_SETTING_COUNT])
def test_code_stays_on_a_constant_function_or_a_spike(setting_count: int) -> None:
    space, rng = build_space(setting_count), np.random.default_rng(0)
    start = np.full(setting_count, 0.5)
    for compute_values in (
        lambda codes: np.zeros(len(codes)),
        lambda codes: codes.mean(axis=1) + 2 * (codes == start).all(axis=1),
    ):
        np.testing.assert_array_equal(refine_code(space, compute_values, start, rng), start)
