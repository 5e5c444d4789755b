import numpy as np

from blindtune.coordinator.effects import ProposalResult
from blindtune.coordinator.leader.commands import EnqueueTrials, SetStudyState
from blindtune.coordinator.runtime.proposal_worker import ProposalWorker
from blindtune.schema.study import StudyState
from tests.studies.support import SPACE, ScriptedCampaign


def test_a_restarted_worker_gets_the_warm_start_and_all_trials_again():
    campaign = ScriptedCampaign()
    campaign.create_study("source", trial_count=10)
    campaign.run_to_end()
    study = campaign.create_study(warm_start="source", search_space=SPACE | {"z": SPACE["x"]})
    campaign.run_steps(4)
    campaign.answer_request, campaign.requests = ProposalWorker().answer_request, []
    trial_count = len(study.trials)
    campaign.run_to_end()
    [request] = [request for request in campaign.requests if request.setup]
    assert [spec.name for spec, _ in request.setup.sources] == ["source"]
    assert len(request.changed_numbers) >= trial_count > 0


def test_a_failing_search_is_reported_and_retried_with_a_delay():
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=5)
    campaign.answer_request = lambda request: ProposalResult(request.study_index, None, "fault")
    campaign.run_steps(30)
    assert study.search_error == "fault"
    assert 2 <= len(campaign.requests) <= 15
    campaign.answer_request = ProposalWorker().answer_request
    campaign.run_to_end()
    assert (study.search_error, study.progress.finished_count) == (None, 5)


def create_small_studies(campaign, study_count):
    fields = {"trial_count": 1, "rung_epochs": (1,), "total_noise": 1.0, "sampler": "random"}
    for index in range(study_count):
        campaign.create_study(f"study-{index}", **fields)


def test_only_the_active_studies_are_driven_and_the_others_follow():
    campaign = ScriptedCampaign()
    create_small_studies(campaign, 74)
    assert len(campaign.drivers.list_drivers(campaign.now)) == 64
    campaign.run_to_end()


def test_a_larger_roster_runs_more_studies_at_once():
    campaign = ScriptedCampaign(site_count=280)
    create_small_studies(campaign, 74)
    assert len(campaign.drivers.list_drivers(campaign.now)) == 70


def test_a_paused_study_opens_nothing_and_resumes_its_waiting_trials():
    campaign = ScriptedCampaign()
    study = campaign.create_study()
    campaign.run_steps(3)
    campaign.execute_command(SetStudyState("study", StudyState.PAUSED))
    assigned_epochs = study.progress.assigned_epochs
    campaign.run_steps(10)
    assert study.progress.assigned_epochs == assigned_epochs
    assert study.progress.waiting_count
    campaign.execute_command(SetStudyState("study", StudyState.RUNNING))
    campaign.run_to_end()
    assert study.progress.finished_count == 30


def test_enqueued_configurations_run_exactly_once():
    campaign = ScriptedCampaign()
    study = campaign.create_study(enqueued=({"x": 0.125},))
    campaign.run_steps(3)
    campaign.execute_command(EnqueueTrials("study", [{"x": 0.875, "y": 0.5}]))
    campaign.run_to_end()
    values = study.trials.codes[~study.trials.is_confirmation, 0]
    assert values[0] == 0.125
    assert np.count_nonzero(values == 0.875) == 1
