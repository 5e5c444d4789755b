"""Shares and holdings follow a site that declares its costs while evaluations are open."""

import contextlib

import pytest

from blindtune.schema.api import StudyConflictError
from tests.lying_coordinator.sites import create_roster
from tests.studies.test_holdings import (
    FIXED_NOISE,
    PLANNED,
    create_study,
    get_held_fraction,
    run_study,
    set_quota,
)
from tests.studies.test_reservations import fail_trainings, reserve_free_budget, start_trials
from tests.support.stepped_campaign import SteppedCampaign


def lower_budgets(campaign, site_count, rho_budget):
    for agent in campaign.sites[:site_count]:
        campaign.restart_agent(agent, rho_budget=rho_budget)
        campaign.run_steps(4, is_training=False)


@pytest.mark.parametrize("site_count", [1, 2])
def test_a_site_with_a_smaller_budget_gets_a_share_for_its_costs(site_count):
    """The 8 evaluations cost it 0.32. The second such site becomes the unit of the reservation."""
    campaign = SteppedCampaign()
    set_quota(campaign, 0.5)
    start_trials(campaign)
    lower_budgets(campaign, site_count, 0.25)
    assert [len(agent.running) for agent in campaign.sites] == [8] * 6


def start_planned_trials(campaign):
    fields = {"trial_count": 8, "concurrent_trials": 8, "sampler": "random"}
    create_study(campaign, "bob", budget_fraction=0.3, **fields | PLANNED)
    campaign.run_until(lambda: len(campaign.sites[5].running) >= 8, is_training=False)


def test_a_planned_study_holds_no_evaluation_that_its_sites_decline():
    campaign = SteppedCampaign()
    start_planned_trials(campaign)
    lower_budgets(campaign, 2, 0.25)
    assert get_held_fraction(campaign, "bob") == pytest.approx(0.3)
    create_study(campaign, budget_fraction=0.7, sampler="external", **PLANNED)


def change_costliest_site(campaign, change):
    agent = campaign.sites[0]
    if change in ("key", "absent key"):
        campaign.replace_site_key(agent)
    attributes = {"budget": {"rho_budget": 0.49}, "records": {"record_count": 99}}
    attributes["no budget"] = {"rho_budget": 0.0}
    if change == "standby":
        campaign.change_roster(revoked_indices=[1])
        assert campaign.roster.datasets[0].standby_sites == (0,)
    elif change != "absent key":
        campaign.restart_agent(agent, **attributes.get(change, {}))
    campaign.run_steps(5, is_training=False)


def create_campaign_with_costliest_site(group_size=2):
    campaign = SteppedCampaign(group_size=group_size)
    campaign.restart_agent(campaign.sites[0], rho_budget=0.5)
    campaign.run_steps(3)
    set_quota(campaign, 0.3)
    return campaign


@pytest.mark.parametrize("fields", [PLANNED, FIXED_NOISE], ids=["planned", "total_noise"])
@pytest.mark.parametrize(
    "change", ["key", "absent key", "budget", "records", "no budget", "standby"]
)
def test_an_ended_study_holds_its_charges_after_a_change_at_the_costliest_site(change, fields):
    campaign = create_campaign_with_costliest_site()
    create_study(campaign, trial_count=5, budget_fraction=0.3, **fields)
    run_study(campaign)
    expected_fraction = campaign.sites[0].spent_rho / 0.5
    assert get_held_fraction(campaign) == pytest.approx(expected_fraction)
    change_costliest_site(campaign, change)
    assert get_held_fraction(campaign) == pytest.approx(expected_fraction, rel=1e-3)


@pytest.mark.parametrize("site_indices", [[0], [1], range(6)], ids=["same", "other", "all"])
def test_more_records_do_not_let_a_lower_budget_raise_a_holding(site_indices):
    campaign = SteppedCampaign()
    create_study(campaign, trial_count=5, **FIXED_NOISE)
    run_study(campaign)
    expected_fraction = get_held_fraction(campaign)
    for index in site_indices:
        campaign.restart_agent(campaign.sites[index], record_count=500)
    lower_budgets(campaign, 1, 0.1)
    assert get_held_fraction(campaign) == pytest.approx(expected_fraction)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a revoked site counts for no study")
def test_a_site_that_returns_after_its_revocation_keeps_the_quota():
    campaign = create_campaign_with_costliest_site(group_size=1)
    create_study(campaign, trial_count=5, budget_fraction=0.3, **PLANNED)
    run_study(campaign)
    campaign.change_roster(revoked_indices=[0])
    campaign.run_steps(5)
    with contextlib.suppress(StudyConflictError):
        create_study(campaign, "ada-2", budget_fraction=0.18, sampler="external", **PLANNED)
    larger, campaign.keys = create_roster(7, 4, 0)
    campaign.change_roster(added_keys={"site-0": larger.sites[6].identity_key})
    campaign.restart_agent(campaign.sites[0], index=6)
    campaign.run_steps(5)
    assert get_held_fraction(campaign) <= 0.3


@pytest.mark.parametrize("change", ["key", "budget"])
def test_total_noise_keeps_the_quota_after_a_change_at_the_costliest_site(change):
    """Its 12 trials cost that site 0.24, and their failures would cost it as much again."""
    campaign = create_campaign_with_costliest_site()
    fields = {"trial_count": 12, "concurrent_trials": 12, "sampler": "random"}
    create_study(campaign, **fields | FIXED_NOISE)
    change_costliest_site(campaign, change)
    campaign.run_until(lambda: len(campaign.sites[0].running) == 12, is_training=False)
    fail_trainings(campaign, 3)
    run_study(campaign)
    assert 0.24 < campaign.sites[0].spent_rho / 0.5 <= 0.3 * 1.001
    assert get_held_fraction(campaign) == pytest.approx(campaign.sites[0].spent_rho / 0.5, rel=1e-3)


def test_evaluations_that_a_new_roster_charges_again_leave_another_share():
    campaign = SteppedCampaign()
    campaign.restart_agent(campaign.sites[0], rho_budget=0.5)
    campaign.run_steps(3)
    start_trials(campaign)
    fraction = reserve_free_budget(campaign)
    campaign.run_until(lambda: campaign.state.evaluations.round_id.any())
    campaign.change_roster()
    run_study(campaign)
    assert max(agent.spent_rho for agent in campaign.sites[1:]) + fraction <= 1 + 1e-6
