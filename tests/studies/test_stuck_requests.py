"""An accepted request of an external sampler, or a comparison, runs or is reported as failed."""

from blindtune.coordinator.api.request_handlers import build_request_view
from blindtune.coordinator.leader.commands import ExtendStudy
from blindtune.coordinator.leader.requesting import FinishSearch, RequestEvaluation
from blindtune.coordinator.studies.decisions import prune_trials
from blindtune.coordinator.studies.model_driver import LOST_FILE_SECONDS
from blindtune.coordinator.studies.requested import tabulate_requests
from blindtune.schema.study import EndReason
from tests.shared_models.campaign import JointCampaign
from tests.studies.support import ScriptedCampaign


def request_evaluation(campaign, x, epochs):
    return campaign.execute_command(RequestEvaluation("study", {"x": x, "y": 0.5}, epochs))


def get_request_state(study, index, rung):
    return build_request_view(study, tabulate_requests(study), index, rung).state


def test_a_requested_promotion_outlasts_advice_that_prunes_its_trial():
    campaign = ScriptedCampaign()
    study = campaign.create_study(sampler="external", trial_count=60)
    for index in range(13):
        request_evaluation(campaign, 0.2 + index / 100, 1)
    campaign.run_steps(20)
    request_evaluation(campaign, 1.0, 1)
    campaign.run_steps(1)
    campaign.now += 3
    (driver,) = campaign.drivers.list_drivers(campaign.now)
    driver.advance_study(driver.count_demand(), None, campaign.now)
    (request,) = campaign.outbox.collect_effects().proposal_requests
    result = campaign.answer_request(request)
    index = study.trials.enqueued_index[result.advice.pruned_trials[0]]
    request_evaluation(campaign, study.enqueued_codes[index, 0], 3)
    campaign.drivers.list_drivers(campaign.now)
    campaign.drivers.add_result(result)

    campaign.run_steps(5)

    assert get_request_state(study, index, 1) == "released"


def abandon_attempts(campaign, count):
    for _ in range(count):
        campaign.open_evaluations()
        campaign.abandon_evaluations()


def test_only_an_extension_lets_a_repeated_request_try_again():
    campaign = ScriptedCampaign()
    study = campaign.create_study(sampler="external")
    for trial_count in (40, 50):
        assert request_evaluation(campaign, 0.3, 1)
        abandon_attempts(campaign, 2)
        assert get_request_state(study, 0, 0) == "pending"
        abandon_attempts(campaign, 1)
        assert request_evaluation(campaign, 0.3, 1) is None
        campaign.execute_command(ExtendStudy("study", trial_count))
        campaign.run_steps(3)
        assert get_request_state(study, 0, 0) == "abandoned"
    request_evaluation(campaign, 0.3, 1)
    campaign.run_steps(3)
    assert get_request_state(study, 0, 0) == "released"


def test_a_request_for_more_epochs_has_its_own_attempts():
    campaign = ScriptedCampaign()
    study = campaign.create_study(sampler="external")
    request_evaluation(campaign, 0.3, 1)
    abandon_attempts(campaign, 2)
    campaign.run_steps(2)
    request_evaluation(campaign, 0.3, 3)
    abandon_attempts(campaign, 1)
    campaign.run_steps(4)
    assert get_request_state(study, 0, 1) == "released"


def test_the_replacement_of_a_pruned_trial_stays_within_trial_count():
    campaign = ScriptedCampaign()
    study = campaign.create_study(sampler="external", trial_count=1)
    request_evaluation(campaign, 0.3, 3)
    campaign.run_steps(1)
    prune_trials(campaign.outbox, campaign.state.waiting.evaluation_ids.copy(), campaign.now)
    campaign.run_to_end()
    assert study.progress.finished_count == 1
    assert get_request_state(study, 0, 1) == "cancelled"


def test_a_failed_job_at_a_promotion_does_not_blame_the_sites_checkpoints():
    campaign = JointCampaign()
    study = campaign.create_joint_study(sampler="external", trial_count=3, allow_high_noise=True)
    request_evaluation(campaign, 0.3, 3)
    campaign.execute_command(FinishSearch("study"))
    campaign.run_worker(has_failed=lambda job: job.epochs == 3)
    assert study.progress.end_reason == EndReason.FINISHED


def test_a_comparison_whose_files_are_lost_ends_and_returns_its_share():
    campaign = JointCampaign()
    study = campaign.create_comparison()
    study.lost_digests = set(campaign.list_files())
    campaign.run_steps(3)
    campaign.now += LOST_FILE_SECONDS
    campaign.run_steps(3)
    assert (study.progress.end_reason, study.reserved_fraction) == (EndReason.MODELS_LOST, 0)
