"""The sites enforce the reservation of a limited study with `total_noise`."""

import pytest

from blindtune.coordinator.leader.commands import ConfirmStudy, ExtendStudy, SetStudyState
from blindtune.coordinator.studies.holdings import Holdings
from blindtune.protocol.messages import SpendingReport
from blindtune.schema.api import StudyConflictError
from blindtune.schema.study import EndReason, StudyState
from tests.studies.test_holdings import FIXED_NOISE, PLANNED, create_study, run_study, set_quota
from tests.support.stepped_campaign import RECORD_COUNT, SteppedCampaign, compute_rho


def start_trials(campaign):
    """Each of the 8 evaluations costs 0.01."""
    fields = {"trial_count": 8, "concurrent_trials": 8, "sampler": "random"}
    study = create_study(campaign, **fields | FIXED_NOISE)
    campaign.run_until(lambda: len(campaign.sites[0].running) == 8, is_training=False)
    return study


def fail_trainings(campaign, step_count=0):
    """`step_count` steps of the leader separate the first failure from that of the retry."""
    for agent in campaign.sites:
        agent.fail_attempts()
    campaign.run_steps(step_count, is_training=False)
    for agent in campaign.sites:
        agent.fail_retries()


@pytest.mark.parametrize("step_count", [0, 3])
def test_attempts_after_a_trainer_outage_stay_within_the_quota(step_count):
    campaign = SteppedCampaign()
    set_quota(campaign, 0.1)
    start_trials(campaign)
    fail_trainings(campaign, step_count)
    run_study(campaign)
    assert campaign.sites[0].spent_rho <= 0.1


@pytest.mark.parametrize("has_failover", [False, True])
def test_attempts_stay_within_a_quota_that_follows_the_creation(has_failover):
    campaign = SteppedCampaign()
    start_trials(campaign)
    set_quota(campaign, 0.105)
    if has_failover:
        campaign.elect_leader()
    campaign.run_steps(4, is_training=False)
    fail_trainings(campaign, 3)
    run_study(campaign)
    assert 0.08 < campaign.sites[0].spent_rho <= 0.105


def test_attempts_leave_the_share_of_another_user():
    campaign = SteppedCampaign()
    start_trials(campaign)
    create_study(campaign, "bob", budget_fraction=0.895, sampler="external", **PLANNED)
    campaign.run_steps(2, is_training=False)
    fail_trainings(campaign, 3)
    run_study(campaign)
    assert 0.08 < campaign.sites[0].spent_rho <= 0.105


def test_a_free_quota_pays_for_the_last_attempts():
    campaign = SteppedCampaign()
    set_quota(campaign, 0.5)
    study = start_trials(campaign)
    fail_trainings(campaign, 3)
    run_study(campaign)
    assert campaign.sites[0].retry_rho == pytest.approx(8 * compute_rho())
    assert study.progress.end_reason == EndReason.TRIAL_COUNT
    assert not study.trials.has_failed.any()


@pytest.mark.parametrize("is_connected", [False, True])
def test_a_share_ends_with_the_study_that_it_has_protected(is_connected):
    campaign = SteppedCampaign()
    study = start_trials(campaign)
    create_study(campaign, "bob", budget_fraction=0.895, sampler="external", **PLANNED)
    campaign.run_steps(2, is_training=False)
    agents = [] if is_connected else campaign.sites
    for agent in agents:
        campaign.disconnect_site(agent.index)
    campaign.execute_command(SetStudyState("bob", StudyState.CANCELLED))
    for agent in agents:
        campaign.connect_agent(agent)
    campaign.run_steps(6, is_training=False)
    fail_trainings(campaign)
    run_study(campaign)
    assert campaign.sites[0].retry_rho == pytest.approx(8 * compute_rho())
    assert study.progress.end_reason == EndReason.TRIAL_COUNT


def reconnect_site(campaign, agent):
    campaign.disconnect_site(agent.index)
    campaign.connect_agent(agent)


def test_a_paused_study_keeps_its_share_in_a_sync():
    campaign = SteppedCampaign()
    set_quota(campaign, 0.1)
    start_trials(campaign)
    campaign.execute_command(SetStudyState("ada", StudyState.PAUSED))
    for agent in campaign.sites:
        reconnect_site(campaign, agent)
    campaign.run_steps(4, is_training=False)
    assert len(campaign.sites[0].running) == 8
    fail_trainings(campaign, 3)
    campaign.run_steps(20)
    assert 0.08 < campaign.sites[0].spent_rho <= 0.1


def test_a_provisional_share_follows_a_sync_before_any_retry():
    """The `Sync` of a site that has not reported since the restore omits that share."""
    campaign = SteppedCampaign()
    fields = {"trial_count": 4, "budget_fraction": 0.1, "sampler": "random"}
    create_study(campaign, **fields | PLANNED)
    run_study(campaign)
    campaign.disconnect_site((agent := campaign.sites[0]).index)
    campaign.restore_log(list(campaign.payloads))
    campaign.run_steps(10)
    campaign.execute_command(ExtendStudy("ada", 8))
    assert (study := campaign.state.studies[0]).progress.is_share_provisional
    campaign.restart_agent(agent)
    campaign.run_until(lambda: agent.running, is_training=False)
    campaign.run_steps(3, is_training=False)
    assert agent.core._budgets.shares._fractions == {0: study.spec.budget_fraction}


def test_a_cut_site_spends_no_margin_that_another_study_has_taken():
    campaign = SteppedCampaign()
    set_quota(campaign, 0.5)
    start_trials(campaign)
    campaign.disconnect_site((agent := campaign.sites[0]).index)
    create_study(campaign, "ada-2", budget_fraction=0.395, sampler="external", **PLANNED)
    agent.fail_attempts()
    agent.fail_retries()
    assert 0.08 < agent.spent_rho <= 0.105


def test_an_extension_without_a_limit_ends_the_share():
    campaign = SteppedCampaign()
    set_quota(campaign, 0.1)
    study = start_trials(campaign)
    run_study(campaign)
    set_quota(campaign, 1.0)
    campaign.execute_command(ExtendStudy("ada", 24))
    run_study(campaign)
    assert (study.progress.end_reason, study.progress.finished_count) == (EndReason.TRIAL_COUNT, 24)


def test_the_report_of_a_failure_has_its_study_s_charges():
    """The evaluation can close before the report arrives."""
    campaign = SteppedCampaign()
    create_study(campaign, trial_count=1, sampler="random", **FIXED_NOISE)
    campaign.run_until(lambda: campaign.sites[0].running, is_training=False)
    (agent := campaign.sites[0]).fail_attempts()
    (report,) = (item for item in agent.collect_messages() if isinstance(item, SpendingReport))
    assert report.study_rho == {0: pytest.approx(agent.spent_rho)}


def reserve_free_budget(campaign):
    """Return the fraction that a study of another user reserves. It opens no evaluation."""
    state = campaign.state
    fraction = Holdings(state, state.roster.datasets[0]).compute_unclaimed_fraction()
    create_study(campaign, "bob", budget_fraction=fraction, sampler="external", **PLANNED)
    return fraction


def charge_retries(agents):
    for agent in agents:
        agent.fail_attempts()
        agent.fail_retries()


def test_a_reservation_that_follows_one_site_s_retries_leaves_another_share():
    """The reservation rises to the highest charges once the other study limits it."""
    campaign = SteppedCampaign()
    start_trials(campaign)
    charge_retries(campaign.sites[:1])
    campaign.run_steps(3, is_training=False)
    fraction = reserve_free_budget(campaign)
    campaign.run_steps(3, is_training=False)
    charge_retries(campaign.sites[1:])
    run_study(campaign)
    assert max(agent.spent_rho for agent in campaign.sites[1:]) + fraction <= 1 + 1e-6


def test_repeats_within_one_site_s_retries_leave_another_share():
    """Their share is below what that site has spent, but above what the others have."""
    campaign = SteppedCampaign()
    create_study(campaign, "eve", trial_count=20, sampler="random", **FIXED_NOISE)
    run_study(campaign, "eve")
    fields = {"trial_count": 8, "concurrent_trials": 8, "sampler": "random"}
    create_study(campaign, budget_fraction=0.5, **fields | PLANNED)
    campaign.run_until(lambda: len(campaign.sites[0].running) == 8, is_training=False)
    charge_retries(campaign.sites[:1])
    run_study(campaign)
    reserve_free_budget(campaign)
    with pytest.raises(StudyConflictError, match=r"= 0\.0\d+ is more than the 0 that other"):
        campaign.execute_command(ConfirmStudy("ada", 2))


def test_the_limits_of_several_studies_leave_a_planned_share_at_each_site():
    """A large site reserves little for each, so both could spend what is free there."""
    campaign = SteppedCampaign()
    campaign.restart_agent(campaign.sites[0], record_count=2 * RECORD_COUNT)
    campaign.run_steps(3)
    fields = {"trial_count": 8, "sampler": "external"} | FIXED_NOISE
    studies = [create_study(campaign, name, **fields) for name in ("ada", "eve")]
    create_study(campaign, "bob", budget_fraction=0.5, sampler="external", **PLANNED)
    holdings = Holdings(campaign.state, campaign.state.roster.datasets[0])
    assert sum(map(holdings.compute_site_limits, studies)) == pytest.approx([0.5] * 6)
