import cProfile
import pstats
import tomllib

import numpy as np
import optuna
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from blindtune.protocol.codec import encode_struct
from blindtune.schema.errors import InputError
from blindtune.schema.space import SearchSpace

DEFINITIONS = {
    "decay": {"type": "float", "low": 0.1, "high": 0.7, "step": 0.1, "when": {"depth": [2, 3]}},
    "rate": {"type": "float", "low": 1e-5, "high": 0.1, "log": True},
    "optimizer": {"type": "categorical", "choices": ["sgd", "adam"]},
    "depth": {"type": "int", "low": 1, "high": 3, "when": {"optimizer": ["sgd"]}},
    "mixed": {"type": "categorical", "choices": [True, 1, 0.5, "none"]},
}
EDGE_POINTS = np.array([[-0.1], [0.0], [1e-12], [0.5], [1 - 1e-12], [1.0], [1.1]])


def decode_points(definition, points):
    space = SearchSpace({"x": definition})
    codes = space.convert_from_unit(points)
    assert space.validate_codes(codes).all()
    params = space.decode_params(codes)
    np.testing.assert_array_equal(space.encode_params(params), codes)
    return [configuration["x"] for configuration in params]


@settings(deadline=None)
@given(st.integers(1, 10**9), st.integers(0, 10**9), st.booleans())
def test_integers_stay_within_their_bounds(low, width, is_log):
    definition = {"type": "int", "low": low, "high": low + width, "log": is_log}
    for value in decode_points(definition, EDGE_POINTS):
        assert type(value) is int
        assert low <= value <= low + width


@settings(deadline=None)
@given(st.floats(1e-40, 1e20), st.floats(0, 1e20), st.booleans())
def test_floats_stay_within_their_bounds(low, width, is_log):
    definition = {"type": "float", "low": low, "high": low + width, "log": is_log}
    assert all(low <= value <= low + width for value in decode_points(definition, EDGE_POINTS))


@pytest.mark.parametrize(
    ("definition", "expected"),
    [
        ({"type": "int", "low": 1, "high": 4, "log": True}, {1, 2, 3, 4}),
        ({"type": "int", "low": -3, "high": 8, "step": 4}, {-3, 1, 5}),
        ({"type": "float", "low": 0.1, "high": 0.4, "step": 0.1}, {0.1, 0.2, 0.3, 0.4}),
        ({"type": "float", "low": 0, "high": 1, "step": 0.3}, {0.0, 0.3, 0.6, 0.9}),
        ({"type": "float", "low": 0.1, "high": 0.1}, {0.1}),
        ({"type": "float", "low": 0, "high": 2.5, "step": 5 / 6}, {0.0, 5 / 6, 5 / 3, 2.5}),
    ],
)
def test_discrete_settings_take_exactly_their_values(definition, expected):
    assert set(decode_points(definition, np.linspace(0, 1, 200)[:, None])) == expected


@pytest.mark.parametrize(
    "bounds",
    [
        {"low": 0, "high": 0.8},
        {"low": -3, "high": 1},
        {"low": 0.9, "high": 0.999},
        {"low": 1e-7, "high": 0.1, "log": True},
        {"low": 0.9, "high": 0.999, "log": True},
    ],
)
@pytest.mark.parametrize(("float_count", "resolution"), [(1, 2**-20), (3, 2**-16), (8, 2**-10)])
def test_sampled_floats_have_the_stated_resolution(bounds, float_count, resolution):
    space = SearchSpace({f"x{index}": {"type": "float"} | bounds for index in range(float_count)})
    points = np.random.default_rng(0).random((2000, float_count))
    codes = space.convert_from_unit(points)
    assert space.validate_codes(codes).all()
    assert np.abs(space.convert_to_unit(codes) - points).max() <= resolution / 2
    if float_count == 8:
        assert len(encode_struct(codes.ravel())) < 2 * codes.size


def test_sampled_codes_round_trip_and_fit_float32():
    space = SearchSpace(DEFINITIONS)
    codes = space.sample_codes(np.random.default_rng(0), 300)
    params = space.decode_params(codes)
    np.testing.assert_array_equal(codes.astype(np.float32), codes)
    np.testing.assert_array_equal(space.encode_params(params), codes)
    assert {repr(row["mixed"]) for row in params} == {"True", "1", "0.5", "'none'"}
    columns = space.decode_columns(codes)
    for index, row in enumerate(params):
        assert ("depth" in row) == (row["optimizer"] == "sgd")
        assert ("decay" in row) == (row.get("depth") in (2, 3))
        assert all(columns[name][index] == value for name, value in row.items())
        assert np.isnan(columns["decay"][index]) == ("decay" not in row)


@pytest.mark.parametrize(
    ("column", "code"), [(0, 0.5), (0, np.nan), (1, 0.2), (1, np.inf), (2, 1), (3, 1), (4, -1)]
)
def test_invalid_codes_are_detected(column, code):
    codes = np.array([[2, 0.01, 0, 2, 3]] * 2)
    codes[1, column] = code
    assert SearchSpace(DEFINITIONS).validate_codes(codes).tolist() == [True, False]


@pytest.mark.parametrize(
    ("definition", "message"),
    [
        ({"type": "real"}, "x.type = 'real'"),
        ({"type": "float", "low": 2, "high": 1}, "x.low = 2.0 must not exceed"),
        ({"type": "float", "low": 0, "high": float("nan")}, "x.high = nan"),
        ({"type": "float", "low": "0", "high": 1}, "x.low = '0'"),
        ({"type": "float", "low": 0, "high": 1, "log": True}, "x.low = 0.0 must be positive"),
        ({"type": "float", "low": 0, "high": 1, "step": 0}, "x.step = 0.0"),
        ({"type": "float", "low": 1, "high": 2, "step": 0.5, "log": True}, "x.step = 0.5"),
        ({"type": "float", "low": 0, "high": 1, "lg": True}, "unknown key 'lg'"),
        ({"type": "int", "low": 0.5, "high": 2}, "x.low = 0.5 must be an integer"),
        ({"type": "categorical", "choices": []}, r"x.choices = \[\]"),
        ({"type": "categorical", "choices": ["a", "a"]}, "duplicates"),
        ({"type": "categorical", "choices": [[np.nan]]}, r"contains \[nan\]"),
        ({"type": "int", "low": 0, "high": 1, "when": {"y": [1]}}, "x.when names 'y'"),
        ({"type": "int", "low": 0, "high": 1, "when": {"x": [5]}}, "x = 5 must be an integer in"),
        ({"type": "int", "low": 0, "high": 1, "when": {"x": [1]}}, "cycle"),
    ],
)
def test_invalid_definition_names_the_key_and_value(definition, message):
    with pytest.raises(InputError, match=message):
        SearchSpace({"x": definition})


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"rate": 0.5}, r"rate = 0.5 must be a number in \[1e-05, 0.1\]"),
        ({"optimizer": "Adam"}, "optimizer = 'Adam' must be one of"),
        ({"optimizer": "sgd"}, "must set depth"),
        ({"depth": 1}, "must omit depth"),
        ({"optimizer": "sgd", "depth": 2, "decay": 0.25}, "multiple of step = 0.1"),
        ({"momentum": 1}, "unknown setting 'momentum'"),
    ],
)
def test_invalid_configuration_names_the_setting(changes, message):
    with pytest.raises(InputError, match=message):
        SearchSpace(DEFINITIONS).encode_params(
            [{"rate": 0.01, "optimizer": "adam", "mixed": 1} | changes]
        )


def test_high_is_the_last_value_on_a_step():
    (setting,) = SearchSpace({"x": {"type": "int", "low": 32, "high": 500, "step": 32}}).settings
    assert setting.high == 480
    assert setting.encode_value(setting.high) == 14


@pytest.mark.parametrize("step", [0.3, None])
@pytest.mark.parametrize("zero", [0.0, -0.0])
def test_zero_is_never_negative(step, zero):
    space = SearchSpace({"x": {"type": "float", "low": -0.9, "high": 0.9, "step": step}})
    assert repr(space.decode_params(space.encode_params([{"x": zero}]))) == "[{'x': 0.0}]"


@pytest.mark.parametrize(
    ("choices", "expected"),
    [
        ([[64], [64, 32], []], [[64], [64, 32], []]),
        ([(3, 3), (5, 5)], [[3, 3], [5, 5]]),
        ([None, "balanced", {"a": [1]}], [None, "balanced", {"a": [1]}]),
        ([True, 1, 1.0, "1"], [True, 1, 1.0, "1"]),
        (np.array([16, 32]), [16, 32]),
        (range(2), [0, 1]),
        ([np.float32(0.5), np.True_, np.str_("a")], [0.5, True, "a"]),
    ],
)
def test_choices_keep_their_values_and_types(choices, expected):
    space = SearchSpace({"x": {"type": "categorical", "choices": choices}})
    params = space.decode_params(space.encode_params([{"x": choice} for choice in choices]))
    assert repr([row["x"] for row in params]) == repr(expected)


def test_unquoted_dotted_names_are_joined():
    document = tomllib.loads("""
        space.optimizer.type = { type = "categorical", choices = ["sgd", "adam"] }
        space.optimizer.sgd.lag = { type = "int", low = 0, high = 9, when.optimizer.type = ["sgd"] }
        trial = { optimizer.type = "sgd", optimizer.sgd.lag = 3 }
    """)
    space = SearchSpace(document["space"])
    assert space.decode_params(space.encode_params([document["trial"]])) == [
        {"optimizer.type": "sgd", "optimizer.sgd.lag": 3}
    ]
    with pytest.raises(InputError, match="occurs twice"):
        space.encode_params([document["trial"] | {"optimizer.type": "adam"}])


def test_optuna_distributions_are_definitions():
    distributions = {
        "rate": optuna.distributions.FloatDistribution(1e-4, 1, log=True),
        "dropout": optuna.distributions.FloatDistribution(0, 0.5, step=0.1),
        "width": optuna.distributions.IntDistribution(8, 64, log=True),
        "weights": optuna.distributions.CategoricalDistribution([None, "balanced"]),
    }
    space = SearchSpace(distributions)
    assert [setting.is_log for setting in space.settings] == [True, False, True, False]
    for params in space.decode_params(space.sample_codes(np.random.default_rng(0), 50)):
        optuna.trial.create_trial(value=0, params=params, distributions=distributions)


def test_omitted_settings_are_sampled_reproducibly_and_activate_the_given_ones():
    space, partial = SearchSpace(DEFINITIONS), [{"decay": 0.3}] * 20 + [{}] * 20
    codes = space.complete_params(partial)
    assert space.validate_codes(codes).all()
    np.testing.assert_array_equal(space.complete_params(partial), codes)
    params = space.decode_params(codes)
    assert len({row["rate"] for row in params}) == 40
    assert {(row["decay"], row["depth"]) for row in params[:20]} == {(0.3, 2), (0.3, 3)}
    with pytest.raises(InputError, match="must omit decay"):
        space.complete_params([{"decay": 0.3, "optimizer": "adam"}])


def test_work_per_value_does_not_grow_with_the_number_of_choices():
    def count_calls(choice_count):
        space = SearchSpace({"x": {"type": "categorical", "choices": list(range(choice_count))}})
        with cProfile.Profile() as profile:
            space.encode_params([{"x": choice_count - 1}] * 1000)
        return pstats.Stats(profile).total_calls

    assert count_calls(256) < 2 * count_calls(2)
