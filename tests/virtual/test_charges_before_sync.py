"""P2: a restored log regains the sites' charges while its prunes still defer their `Sync`."""

import pytest

from blindtune.coordinator.leader.study_creation import create_study
from blindtune.protocol import messages
from blindtune.site.ledger import entries
from tests.deterministic.scenario import build_study_spec
from tests.support.stepped_campaign import SteppedCampaign
from tests.virtual.test_restored_log import STUDY


def restore_waiting_trials(campaign):
    campaign.create_study(**STUDY)
    campaign.run_until(lambda: len(campaign.state.waiting))
    backup = list(campaign.payloads)
    campaign.create_study("lost", trial_count=2)
    campaign.run_to_end()
    exposure = entries.ExposureRestored(messages.ExposureStatement({"default": 0.25}))
    campaign.sites[0].payloads.append(entries.encode_entry(exposure))
    campaign.restore_log(backup)


@pytest.mark.parametrize("has_failover", [False, True])
def test_a_ledger_that_is_lost_during_the_lease_wait_regains_its_charges(has_failover, tmp_path):
    campaign = SteppedCampaign()
    restore_waiting_trials(campaign)
    agent = campaign.sites[0]
    expected_rho, expected_study_rho = agent.spent_rho, agent.core.ledger.study_rho[0]
    expected_exposure = agent.core.ledger.exposure_units
    campaign.run_steps(3)
    assert not agent.core.is_synchronized

    campaign.restart_agent(agent, payloads=[])
    if has_failover:
        campaign.elect_leader()
    campaign.run_until(lambda: agent.core.is_synchronized)

    assert agent.spent_rho == pytest.approx(expected_rho)
    assert agent.core.ledger.exposure_units == expected_exposure
    assert campaign.state.rho.study_rho[0][0] == pytest.approx(expected_study_rho)
    campaign.run_to_end()
    expected_spending = [site.spent_rho for site in campaign.sites]
    assert campaign.state.rho.spent["default"] == pytest.approx(expected_spending)
    assert campaign.run_audit(campaign.sites[1], tmp_path).findings == []


def test_a_deferred_hello_is_logged_once_and_charges_no_study_with_a_reused_index():
    campaign = SteppedCampaign()
    restore_waiting_trials(campaign)
    agent = campaign.sites[0]
    campaign.disconnect_site(0)
    # Only a leader of format 5 accepts this study before the sites have reported their charges.
    event = create_study(SteppedCampaign().state, build_study_spec("lost", trial_count=2), None, 1)
    campaign.leader.log_events([event], campaign.now)
    campaign.run_steps(1, is_training=False)
    campaign.connect_agent(agent)
    campaign.run_steps(3)
    entry_count = len(campaign.payloads)
    campaign.run_steps(10)

    assert not agent.core.is_synchronized and len(campaign.payloads) == entry_count
    assert campaign.state.rho.spent["default"][0] == pytest.approx(agent.spent_rho)
    assert list(campaign.state.rho.study_rho) == [0]


def test_a_failover_does_not_restart_the_lease_wait_of_a_restore():
    campaign = SteppedCampaign()
    restore_waiting_trials(campaign)
    start_time = campaign.now
    campaign.run_until(lambda: campaign.now > start_time + 10)
    campaign.elect_leader()
    campaign.run_until(lambda: len(campaign.state.evaluations))
    assert campaign.now - start_time < 20
