"""A revocation dissolves the only group of six sites."""

from types import SimpleNamespace

import numpy as np
import pytest

from blindtune.coordinator.api.waiting import find_wait
from blindtune.schema.study import EndReason, StudyState
from tests.lying_coordinator.sites import create_roster
from tests.support.stepped_campaign import Agent, SteppedCampaign

TRIAL_COUNT = 100


def revoke_site_during_study(**fields):
    campaign = SteppedCampaign(6, 4, group_size=4)
    campaign.create_study(trial_count=TRIAL_COUNT, rung_epochs=(1, 3, 9), **fields)
    campaign.run_until(lambda: campaign.state.release_count >= 4)
    campaign.change_roster(revoked_indices=[5])
    campaign.run_steps(200)
    return campaign


def test_studies_wait_until_new_sites_have_formed_a_group():
    campaign = revoke_site_during_study()
    release_count = campaign.state.release_count
    campaign.create_study("next", trial_count=10)
    campaign.elect_leader()
    campaign.run_steps(50)
    assert [study.progress.state for study in campaign.state.studies] == [StudyState.RUNNING] * 2
    assert campaign.state.release_count == release_count
    replica = SimpleNamespace(
        kit=campaign,
        get_connected_mask=lambda: np.ones(6, np.bool_),
        get_awaited_sites=lambda study: [],
    )
    for study in campaign.state.studies:
        assert "3 new sites" in find_wait(replica, campaign.state, study).notice

    larger, campaign.keys = create_roster(9, 6, 0)
    campaign.change_roster(added_keys={site.name: site.identity_key for site in larger.sites[6:]})
    for index in range(6, 9):
        campaign.connect_agent(Agent(campaign, index))
    campaign.run_to_end()

    for study in campaign.state.studies:
        assert study.progress.finished_count == study.spec.trial_count
        assert study.recommendation.confirmation_count


def test_max_seconds_ends_a_study_without_a_group():
    campaign = revoke_site_during_study(max_seconds=60, deadline_base_seconds=30.0)
    campaign.run_to_end()
    assert campaign.state.studies[0].progress.end_reason == EndReason.MAX_SECONDS


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/deployment/dissolved-last-group.md"
)
def test_a_study_finishes_without_a_group():
    campaign = revoke_site_during_study()
    campaign.run_steps(400)
    assert campaign.state.studies[0].progress.finished_count == TRIAL_COUNT
