"""The leader's step must not examine every site once per dataset for one creation."""

from types import SimpleNamespace
from unittest import mock

import pytest

from blindtune.coordinator.leader import study_creation
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol.messages import DatasetProfile, SiteProfile
from blindtune.protocol.roster import build_roster
from blindtune.protocol.trainer_limits import TrainerLimits
from blindtune.schema.errors import InputError
from tests.api.campaign import build_spec

SITE_COUNT, DATASET_COUNT = 8, 16
BUDGET = SiteBudget(0.2, 2000, 0.01)


def build_state(create_profile=lambda name: DatasetProfile(BUDGET, trainers={name: ()})):
    indices, names = range(SITE_COUNT), [f"d{index}" for index in range(DATASET_COUNT)]
    roster = build_roster(
        "test",
        [f"site-{index}" for index in indices],
        [index.to_bytes(2) * 16 for index in indices],
        dataset_members=dict.fromkeys(names, indices),
    )
    profile = SiteProfile(BUDGET, 1, {name: create_profile(name) for name in names})
    return SimpleNamespace(roster=roster, profiles=[profile] * SITE_COUNT)


@pytest.fixture
def find_refusal():
    with mock.patch.object(
        study_creation, "_find_refusal", wraps=study_creation._find_refusal
    ) as find_refusal:
        yield find_refusal


@pytest.mark.parametrize("dataset_name", ["d0", None])
def test_choosing_a_dataset_examines_each_site_a_few_times(dataset_name, find_refusal):
    spec = build_spec(trainer="d0", dataset=dataset_name)
    dataset, *_ = study_creation.choose_dataset(build_state(), spec)
    assert dataset.name == "d0"
    assert find_refusal.call_count <= 2 * SITE_COUNT


def test_an_unknown_trainer_examines_a_few_datasets_and_counts_the_others(find_refusal):
    with pytest.raises(InputError, match=r"8 do not offer trainer 'other'.*in 8 more datasets"):
        study_creation.choose_dataset(build_state(), build_spec(trainer="other"))
    assert find_refusal.call_count == study_creation.MAX_EXAMINED_DATASET_COUNT * SITE_COUNT


def test_a_trainer_of_many_datasets_needs_a_dataset(find_refusal):
    state = build_state(lambda name: DatasetProfile(BUDGET, trainers={"shared": ()}))
    with pytest.raises(InputError, match="offer trainer 'shared'; set dataset to one"):
        study_creation.choose_dataset(state, build_spec(trainer="shared"))
    assert find_refusal.call_count == 0


def test_a_dataset_with_only_a_previous_version_and_absent_sites_is_found():
    spec = build_spec(trainer="new-d12", trainer_version=None)

    def create_profile(name):
        limits = TrainerLimits(
            settings=spec.search_space,
            metrics=(),
            score_range=(0, 1),
            max_epochs=99,
            version="a" * 16,
            previous_version_of=f"new-{name}",
        )
        return DatasetProfile(BUDGET, trainers={name: ()}, trainer_limits={name: limits})

    state = build_state(create_profile)
    state.profiles[:2] = None, None
    dataset, version, refusals = study_creation.choose_dataset(state, spec)
    assert (dataset.name, version, refusals) == ("d12", "a" * 16, {})
