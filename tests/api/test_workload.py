"""`POST /workload` describes what planned studies would meet, and changes nothing."""

import pytest

from blindtune.schema.errors import InputError
from tests.api.campaign import build_spec
from tests.api.names import MARKUP_NAME, SITE_NAMES


def test_workload_lists_the_sites_and_the_other_running_studies(cluster, campaign, client):
    client.create_study(build_spec("replaced"))
    cluster.site_timing.relative_epoch_times[1] = 2.0
    entry_count = len(cluster.entries)
    workload = client.get_workload([build_spec("new"), build_spec("replaced")])

    assert [site.name for site in workload.sites] == list(SITE_NAMES)
    assert [site.relative_epoch_time for site in workload.sites[:2]] == [None, 2.0]
    assert workload.minimum_cohort_size == cluster.roster.minimum_cohort_size
    studies = [(study.spec.name, study.is_planned) for study in workload.studies]
    assert studies == [(MARKUP_NAME, False), ("new", True), ("replaced", True)]
    assert workload.studies[0].spec.trial_count < client.get_study(MARKUP_NAME).spec.trial_count
    assert len(cluster.entries) == entry_count


def test_paused_study_does_not_compete(campaign, client):
    client.pause_study(MARKUP_NAME)
    names = [study.spec.name for study in client.get_workload([build_spec("new")]).studies]
    assert names == ["new"]


@pytest.mark.parametrize(
    ("specs", "message"),
    [
        ([], "length >= 1"),
        ([build_spec("twice")] * 2, "2 studies have name = 'twice'"),
        ([build_spec("new", dataset="missing")], "dataset is 'missing'"),
    ],
)
def test_invalid_request_names_its_cause(campaign, client, specs, message):
    with pytest.raises(InputError, match=message):
        client.get_workload(specs)
