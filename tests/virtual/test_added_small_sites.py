"""Four sites join four others during a study, and K rises from 3 to 6."""

import pytest

from blindtune.coordinator.api.notices import list_notices
from tests.lying_coordinator.sites import create_roster
from tests.support.stepped_campaign import RECORD_COUNT, Agent, SteppedCampaign
from tests.virtual.test_spending import PLANNED

TRIAL_COUNT = 30
SMALL_RECORD_COUNT = 40


def run_study_with_added_sites(record_count, record_cap, **fields):
    campaign = SteppedCampaign(4, 3)
    campaign.create_study(
        trial_count=TRIAL_COUNT, budget_fraction=0.3, record_cap=record_cap, **PLANNED | fields
    )
    campaign.run_until(lambda: campaign.state.release_count >= 4)
    larger, campaign.keys = create_roster(8, 6, 0)
    added_keys = {site.name: site.identity_key for site in larger.sites[4:]}
    campaign.change_roster(added_keys=added_keys, minimum_cohort_size=6)
    for index in range(4, 8):
        campaign.connect_agent(Agent(campaign, index, record_count))
    campaign.run_to_end()
    return campaign


@pytest.mark.parametrize(
    ("record_count", "record_cap"),
    [
        (RECORD_COUNT, None),
        (RECORD_COUNT, RECORD_COUNT),
        (SMALL_RECORD_COUNT, RECORD_COUNT),
    ],
)
def test_a_study_finishes_after_smaller_sites_have_raised_k(record_count, record_cap):
    (study,) = run_study_with_added_sites(record_count, record_cap).state.studies
    assert study.progress.finished_count == TRIAL_COUNT


@pytest.mark.parametrize(("record_count", "is_complete"), [(40, False), (70, True), (90, True)])
def test_a_study_confirms_its_result_within_the_share_of_smaller_sites(record_count, is_complete):
    campaign = run_study_with_added_sites(record_count, None, rung_epochs=(1, 3, 9))
    (study,) = campaign.state.studies
    assert study.recommendation.confirmation_count
    assert campaign.state.spent_rho["default"].max() <= study.spec.budget_fraction
    assert (study.progress.state == "completed") == is_complete
    notice = " ".join(list_notices(study))
    assert ("fewer than K = 6 sites" in notice) != is_complete


def test_smaller_sites_have_the_weight_of_their_records_and_keep_the_share():
    campaign = run_study_with_added_sites(SMALL_RECORD_COUNT, RECORD_COUNT)
    (study,) = campaign.state.studies
    assert study.recommendation.confirmation_count and study.progress.state == "completed"
    assert study.population.weights.tolist() == [1.0] * 4 + [0.4] * 4
    spent_rho = [agent.spent_rho for _, agent in sorted(campaign.agents.items())]
    assert 0 < min(spent_rho) <= max(spent_rho) <= study.spec.budget_fraction
    assert campaign.state.spent_rho["default"] == pytest.approx(spent_rho)
