import pytest

from blindtune.privacy.planner import SiteBudget
from blindtune.protocol.messages import DatasetProfile
from blindtune.protocol.trainer_limits import TrainerLimits
from blindtune.protocol.trainer_versions import choose_version, find_entry
from blindtune.schema.errors import InputError
from blindtune.schema.study import StudySpec


def create_dataset(current_version, previous_version=None, offered_names=("model", "old")):
    limits = {
        "old": TrainerLimits({}, (), (0, 1), 9, "model", previous_version),
        "model": TrainerLimits({}, (), (0, 1), 9, None, current_version),
    }
    trainers = dict.fromkeys(offered_names, ())
    return DatasetProfile(SiteBudget(1.0, 100, 0.2), trainers=trainers, trainer_limits=limits)


@pytest.mark.parametrize(
    ("sites", "expected_version"),
    [
        ([("a",), ("a",), ("a",), ("b",)], "a"),
        ([("a",), ("a",), ("b", "a"), ("b", "a")], "a"),
        ([("a",), ("b", "a"), ("b", "a"), ("b", "a")], "b"),
        ([("a",), (None,), (None,), (None,)], "a"),
        ([(None,)] * 4, None),
    ],
)
def test_a_study_pins_the_most_common_version_that_enough_sites_offer(sites, expected_version):
    datasets = [create_dataset(*versions) for versions in sites]
    assert choose_version(datasets, "model", 3) == expected_version


def test_a_tie_between_usable_versions_is_refused():
    with pytest.raises(InputError, match="set trainer_version"):
        choose_version([create_dataset(version) for version in "aabb"], "model", 2)


def test_the_current_entry_precedes_a_previous_one_unless_it_is_not_offered():
    assert find_entry(create_dataset("a", "a"), "model", "a") == "model"
    assert find_entry(create_dataset("a", "a", ["old"]), "model", "a") == "old"
    assert find_entry(create_dataset("b", "a"), "model", None) == "model"
    assert find_entry(create_dataset("b", "a"), "model", "c") is None


def test_a_spec_accepts_a_version_as_typed_and_refuses_other_text():
    fields = {
        "name": "a",
        "trainer": "b",
        "search_space": {"x": {"type": "int", "low": 0, "high": 1}},
    }
    assert (
        StudySpec(**fields, trainer_version=" 0123456789ABCDEF").trainer_version
        == "0123456789abcdef"
    )
    with pytest.raises(InputError, match="trainer_version = 'latest'"):
        StudySpec(**fields, trainer_version="latest")
