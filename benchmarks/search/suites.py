"""The conditions under which methods are compared."""

from itertools import product
from typing import Any, NamedTuple

LEARNING_CURVE_FAMILIES = ("network", "lcbench", "interior")


class Suite(NamedTuple):
    """Families of problems, and the `RunSettings` fields of each condition."""

    families: tuple[str, ...]
    conditions: list[dict[str, Any]]


def _define_conditions(sizes: list[tuple[int, int]], **values: list[Any]) -> list[dict[str, Any]]:
    """Return the product of `sizes`, as trial count and open trials, with each field's values."""
    return [
        {"trial_count": trial_count, "concurrent_trials": open_count}
        | dict(zip(values, combination, strict=True))
        for (trial_count, open_count), *combination in product(sizes, *values.values())
    ]


SUITES = {
    "peers": Suite(LEARNING_CURVE_FAMILIES, _define_conditions([(100, 4)], first_rung=[0, 1])),
    "small": Suite(
        LEARNING_CURVE_FAMILIES, _define_conditions(list(product((300, 100), (8, 4, 1))))
    ),
    "large": Suite(LEARNING_CURVE_FAMILIES, _define_conditions([(5000, 400)])),
    "noisy": Suite(
        LEARNING_CURVE_FAMILIES, _define_conditions([(300, 8), (100, 4)], site_count=[12])
    ),
    "skewed": Suite(("slow", "synthetic"), _define_conditions([(300, 8), (100, 4)])),
    "coverage": Suite(
        ("slow", "synthetic"),
        _define_conditions(
            [(5000, 400), (300, 24), (30, 8)],
            site_count=[240, 71, 12],
            training_slots=[2, 0],
            dropout_probability=[0.05],
        ),
    ),
    "waiting": Suite(
        ("slow", "synthetic"),
        _define_conditions(
            [(5000, 400), (300, 24), (30, 8)], site_count=[240, 71, 12], training_slots=[2, 0]
        ),
    ),
    "offline": Suite(
        ("synthetic",),
        _define_conditions(
            [(100, 8)], site_count=[24, 12, 8], offline_count=[0, 1, 2], dropout_probability=[0.05]
        ),
    ),
}
