"""Shares and holdings follow a site that declares its costs while evaluations are open."""

import pytest

from tests.studies.test_holdings import PLANNED, create_study, get_held_fraction, set_quota
from tests.studies.test_reservations import start_trials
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
