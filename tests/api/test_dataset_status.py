"""K applies to each dataset, and every input spells a dataset's name by one rule."""

import unicodedata

import pytest

from blindtune.coordinator.api.context import ApiContext
from blindtune.coordinator.api.metrics import get_metrics
from blindtune.deployment.site_list import load_site_list
from blindtune.site.policy import DatasetPolicy, SitePolicy
from tests.api.cluster import MockCluster
from tests.protocol.test_roster import create_roster


@pytest.fixture
def cluster(tmp_path):
    members = {"ct": range(8), "mri": range(4, 8)}
    groups = [0] * 4 + [1] * 4
    options = {"dataset_members": members, "groups": groups, "minimum_cohort_size": 4}
    with MockCluster(tmp_path / "consortium", list("abcdefgh"), **options) as cluster:
        cluster.connected_mask[7] = False
        yield cluster


def test_status_reports_a_dataset_with_too_few_sites(cluster, run_cli):
    arguments = ("status", "--kit", cluster.kits["viewer"].directory)
    assert "dataset 'mri'" in run_cli(*arguments, expected_exit_code=1)
    cluster.connected_mask[:] = [False] * 4 + [True] * 4
    assert "No trial" not in run_cli(*arguments)


async def test_the_metric_counts_the_dataset_with_the_fewest_sites(cluster):
    metrics = await get_metrics(ApiContext(cluster.replicas[-1], None, None, ""))
    assert b"\nblindtune_connected_sites 3.0\n" in metrics


@pytest.mark.parametrize("name", ["Gefäße", "µCT", unicodedata.normalize("NFD", "Röntgen")])
def test_the_site_list_the_policy_and_a_study_agree_on_a_dataset(tmp_path, name):
    path = tmp_path / "sites.csv"
    path.write_bytes(("name,datasets\n" + "".join(f"{site},{name}\n" for site in "abcd")).encode())
    roster = create_roster(4, dataset_members=load_site_list(path).get_dataset_members())
    datasets = {
        name: DatasetPolicy(epsilon=3, validation_records=100),
        "other": DatasetPolicy(shares_budget_with=name, validation_records=100),
    }

    SitePolicy(datasets=datasets).check_roster(roster)

    assert roster.get_dataset(name) == roster.datasets[0]
