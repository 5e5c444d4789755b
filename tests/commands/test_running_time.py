"""A study's running time advances only while it could run."""

import pytest

from blindtune.coordinator.api.waiting import _find_idle_wait
from blindtune.coordinator.effects import ProposalResult
from blindtune.coordinator.runtime.proposal_worker import ProposalWorker
from blindtune.schema.study import EndReason
from tests.commands.campaign import SITE_COUNT, ArchivingCampaign
from tests.shared_models.campaign import SOURCE
from tests.studies.support import ScriptedCampaign

JOINT = {"trainer": "joint", "metric": "accuracy", "shared_models": SOURCE}


def suspend_trainers(campaign, is_outage, monkeypatch):
    for agent in campaign.sites[:3]:
        agent.is_suspended = is_outage


def break_search(campaign, is_outage, monkeypatch):
    monkeypatch.undo()
    if is_outage:
        result = ProposalResult(0, None, "the process has died")
        monkeypatch.setattr(ProposalWorker, "answer_request", lambda *_: result)


@pytest.mark.parametrize("set_outage", [suspend_trainers, break_search])
def test_an_outage_does_not_use_max_seconds(set_outage, tmp_path, monkeypatch):
    campaign = ArchivingCampaign([1000] * SITE_COUNT, tmp_path)
    campaign.run_steps(4)
    campaign.create_study(trial_count=8, concurrent_trials=2, max_seconds=30)
    campaign.run_until(lambda: campaign.state.release_count)
    set_outage(campaign, True, monkeypatch)
    campaign.run_steps(200)
    set_outage(campaign, False, monkeypatch)
    campaign.run_to_end()
    (study,) = campaign.state.studies
    assert study.progress.end_reason == EndReason.TRIAL_COUNT
    assert study.recommendation.confirmation_count


def test_max_seconds_ends_a_joint_study_without_a_worker(tmp_path):
    campaign = ArchivingCampaign([1000] * SITE_COUNT, tmp_path)
    campaign.has_worker = False
    campaign.run_steps(4)
    campaign.create_study(max_seconds=10, **JOINT)
    campaign.run_to_end()
    assert campaign.state.studies[0].progress.end_reason == EndReason.MAX_SECONDS


def test_a_study_that_awaits_its_search_is_not_said_to_await_slots(tmp_path, monkeypatch):
    campaign = ArchivingCampaign([1000] * SITE_COUNT, tmp_path)
    campaign.run_steps(4)
    campaign.create_study("training")
    campaign.run_steps(10, is_training=False)
    monkeypatch.setattr(campaign.leader, "handle_proposals", lambda result: None)
    campaign.create_study("idle")
    campaign.run_steps(60, is_training=False)
    wait = _find_idle_wait(campaign.state, campaign.state.studies[1], campaign.now)
    assert wait.reason == "search"


def test_a_study_ends_although_its_advice_takes_over_a_percent_of_max_seconds():
    campaign = ScriptedCampaign()  # Its advice arrives after a second.
    study = campaign.create_study(trial_count=4, max_seconds=80, sampler="random")
    campaign.run_to_end()
    assert study.progress.get_running_seconds(campaign.now) < 40
