"""A sampler's floating-point arithmetic does not make a valid configuration invalid."""

import math

import numpy as np
import pytest

from blindtune.schema.errors import InputError
from blindtune.schema.settings import round_near_integer
from blindtune.schema.space import SearchSpace

SPACES = {
    "log": {"type": "float", "low": 1e-5, "high": 0.1, "log": True},
    "linear": {"type": "float", "low": 0.0, "high": 0.3},
    "int": {"type": "int", "low": 3, "high": 27},
}


def encode_value(kind, value):
    return SearchSpace({"x": SPACES[kind]}).encode_params([{"x": value}]).item()


@pytest.mark.parametrize(
    ("kind", "value", "expected"),
    [
        ("log", math.exp(math.log(0.1)), 0.1),
        ("log", np.float32(0.1), 0.1),
        ("log", math.nextafter(1e-5, 0), 1e-5),
        ("linear", 0.1 + 0.2, 0.3),
        ("linear", -1e-17, 0.0),
        ("linear", 0.2999999999, 0.2999999999),
        ("int", math.nextafter(3, 0), 3),
    ],
)
def test_a_rounded_value_has_the_code_of_the_exact_one(kind, value, expected):
    assert encode_value(kind, value) == encode_value(kind, expected) == expected


@pytest.mark.parametrize(
    ("kind", "value"),
    [("log", 0.99e-5), ("log", 0.1001), ("linear", math.nan), ("linear", 10**400), ("int", 3.01)],
)
def test_any_other_value_is_refused(kind, value):
    with pytest.raises(InputError, match="must be"):
        encode_value(kind, value)


def test_only_a_whole_float_becomes_an_integer():
    values = list(map(round_near_integer, [3.0, 27 * 3.0**-2, 2.5, None]))
    assert repr(values) == "[3, 3, 2.5, None]"
