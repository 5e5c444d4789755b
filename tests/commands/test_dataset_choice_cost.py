"""The leader's step must not examine every site once per dataset for one creation."""

from types import SimpleNamespace
from unittest import mock

import pytest

from blindtune.coordinator.leader import study_creation
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol.messages import DatasetProfile, SiteProfile
from blindtune.protocol.roster import build_roster
from tests.api.campaign import build_spec

SITE_COUNT, DATASET_COUNT = 8, 16
WITHOUT_DATASET = pytest.param(
    None,
    marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="the cost is the sites times the datasets"
    ),
)


@pytest.mark.parametrize("dataset_name", ["d0", WITHOUT_DATASET])
def test_choosing_a_dataset_examines_each_site_a_few_times(dataset_name):
    indices, names = range(SITE_COUNT), [f"d{index}" for index in range(DATASET_COUNT)]
    roster = build_roster(
        "test",
        [f"site-{index}" for index in indices],
        [index.to_bytes(2) * 16 for index in indices],
        dataset_members=dict.fromkeys(names, indices),
    )
    budget = SiteBudget(0.2, 2000, 0.01)
    datasets = {name: DatasetProfile(budget, trainers={name: ()}) for name in names}
    state = SimpleNamespace(roster=roster, profiles=[SiteProfile(budget, 1, datasets)] * SITE_COUNT)
    spec = build_spec(trainer="d0", dataset=dataset_name)

    with mock.patch.object(
        study_creation, "_find_refusal", wraps=study_creation._find_refusal
    ) as find_refusal:
        dataset, *_ = study_creation.choose_dataset(state, spec)

    assert dataset.name == "d0"
    assert find_refusal.call_count <= 2 * SITE_COUNT
