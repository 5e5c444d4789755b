"""Both sites of a group with few records replace their keys during a weighted study."""

import contextlib
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.protocol.plan_values import compute_usual_weights
from blindtune.site.core.budgets import SiteBudgets
from tests.lying_coordinator.sites import create_roster
from tests.support.stepped_campaign import RECORD_COUNT, Agent, SteppedCampaign, compute_rho

SMALL_RECORD_COUNT = 40
TRIAL_COUNT = 20


def start_weighted_study(dataset_names=()):
    campaign = SteppedCampaign(4, 3, dataset_names)
    for agent in campaign.sites[2:]:
        campaign.restart_agent(agent, record_count=SMALL_RECORD_COUNT)
    campaign.run_steps(3)
    campaign.create_study(
        trial_count=TRIAL_COUNT, concurrent_trials=2, record_cap=RECORD_COUNT, allow_high_noise=True
    )
    campaign.run_until(lambda: campaign.state.release_count >= 2)
    return campaign


def replace_small_site_keys(campaign):
    indices = [campaign.roster.site_count, campaign.roster.site_count + 1]
    larger, campaign.keys = create_roster(indices[-1] + 1, 3, 0)
    campaign.change_roster(
        revoked_indices=[index - 2 for index in indices],
        added_keys={f"site-{2 + index % 2}": larger.sites[index].identity_key for index in indices},
    )
    for index in indices:
        campaign.connect_agent(Agent(campaign, index, SMALL_RECORD_COUNT))
    campaign.run_steps(3)


@pytest.mark.parametrize("dataset_names", [(), ("default", "other")])
@pytest.mark.parametrize("replacement_count", [1, 2])
def test_a_group_with_new_keys_keeps_its_weight(dataset_names, replacement_count, tmp_path):
    campaign = start_weighted_study(dataset_names)
    for _ in range(replacement_count):
        replace_small_site_keys(campaign)
    weights = campaign.state.studies[0].population.weights
    assert weights[np.nonzero(weights)].tolist() == [1, 1, 0.4, 0.4]
    campaign.run_to_end()
    assert campaign.state.studies[0].progress.finished_count == TRIAL_COUNT
    agent = campaign.agents[campaign.roster.site_count - 1]
    assert agent.spent_rho == pytest.approx(campaign.state.release_count * compute_rho(), rel=1e-4)
    assert campaign.run_audit(agent, tmp_path).findings == []


def test_a_key_that_an_earlier_release_replaced_keeps_the_weight_of_its_logged_totals():
    replace_small_site_keys(campaign := start_weighted_study())
    (dataset,) = replace(campaign.roster, format_version=1, predecessors=()).datasets
    assert compute_usual_weights(campaign.state.studies[0].terms, dataset)[4:].tolist() == [1, 1]


@pytest.mark.parametrize("has_restored_charges", [True, False])
def test_an_audit_with_a_new_ledger_covers_the_former_key(has_restored_charges, tmp_path):
    (campaign := start_weighted_study()).run_to_end()
    concealment = mock.patch.object(SiteBudgets, "restore_charges")
    with contextlib.nullcontext() if has_restored_charges else concealment:
        replace_small_site_keys(campaign)

    report = campaign.run_audit(campaign.agents[5], tmp_path)

    assert report.site_release_count == campaign.state.release_count
    assert report.log_rho == pytest.approx(campaign.sites[3].spent_rho)
    assert [item.check for item in report.findings] == ([] if has_restored_charges else ["P2"])
