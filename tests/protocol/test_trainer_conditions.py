"""A study gives a trainer a conditional setting only where the policy's condition holds."""

import pytest

from blindtune.protocol.trainer_limits import TrainerLimits
from blindtune.schema.errors import InputError
from tests.deterministic.scenario import build_study_spec


def create_choices(*choices, **when):
    return {"type": "categorical", "choices": list(choices)} | ({"when": when} if when else {})


SETTINGS = {
    "optimizer": create_choices("adam", "sgd", "lars"),
    "momentum": create_choices(0.0, 0.9, optimizer=["sgd", "lars"]),
    "nesterov": create_choices(True, False, momentum=[0.9]),
    "layers": {"type": "int", "low": 1, "high": 10**12},
    "width": create_choices(8, 16, layers=[1, 2]),
}


def check_space(space):
    space = {name: definition or SETTINGS[name] for name, definition in space.items()}
    TrainerLimits(SETTINGS, (), (0.0, 1.0), 9).check_terms(build_study_spec(search_space=space))


@pytest.mark.parametrize(
    "space",
    [
        SETTINGS,
        {"optimizer": None},
        {
            "layers": create_choices(1, 2),
            "optimizer": create_choices("sgd", layers=[1]),
            "momentum": create_choices(0.9, layers=[1]),
        },
        {"optimizer": create_choices("lars", "sgd"), "momentum": create_choices(0.9)},
        {"momentum": create_choices(0.9, optimizer=["sgd"]), "optimizer": None, "nesterov": None},
        {"layers": {"type": "int", "low": 1, "high": 2}, "width": create_choices(8)},
    ],
)
def test_a_space_that_implies_the_conditions_is_accepted(space):
    check_space(space)


@pytest.mark.parametrize(
    "space",
    [
        {"optimizer": None, "momentum": create_choices(0.9)},
        {"optimizer": None, "momentum": create_choices(0.9, optimizer=["sgd", "adam"])},
        {"momentum": create_choices(0.9)},
        {
            "optimizer": None,
            "momentum": create_choices(0.9, optimizer=["sgd"]),
            "nesterov": create_choices(True),
        },
        {"layers": None, "width": create_choices(8)},
        {
            "layers": create_choices(1, 2),
            "optimizer": create_choices("sgd", layers=[1]),
            "momentum": create_choices(0.9),
        },
    ],
)
def test_a_setting_that_can_be_active_outside_its_condition_is_refused(space):
    with pytest.raises(InputError, match=f"allows {list(space)[-1]} only when"):
        check_space(space)
