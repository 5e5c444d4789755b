"""An acknowledged request is carried out, or the notice names it and a repetition runs it."""

import numpy as np
import pytest

from blindtune.coordinator.leader.commands import (
    ConfirmStudy,
    EnqueueTrials,
    ExtendStudy,
    SetStudyState,
)
from blindtune.protocol.records import EvaluationsClosed
from blindtune.protocol.trial_table import get_rungs
from blindtune.schema.study import EndReason, Outcome, StudyState
from tests.studies.support import SPACE, ScriptedCampaign
from tests.studies.test_drivers import create_small_studies
from tests.studies.test_repeats import complete_study

VALUES = [0.125, 0.25, 0.375]
PARAMS = [{"x": value, "y": 0.5} for value in VALUES]


def list_released_values(study):
    return study.trials.codes[~np.isnan(study.trials.means[:, 0]), 0].tolist()


@pytest.mark.parametrize("is_queued", [False, True])
def test_enqueued_configurations_precede_earlier_advice(is_queued):
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=4)
    campaign.request_advice()
    if is_queued:
        campaign.drivers.list_drivers(campaign.now)
    campaign.execute_command(EnqueueTrials("study", PARAMS))
    campaign.open_queued_steps()
    campaign.run_to_end()
    assert list_released_values(study)[:3] == VALUES


@pytest.mark.parametrize("limit", [{"trial_count": 2}, {"max_epochs": 2}])
def test_a_lowered_limit_holds_for_earlier_advice(limit):
    campaign = ScriptedCampaign()
    study = campaign.create_study()
    campaign.request_advice()
    campaign.execute_command(ExtendStudy("study", **limit))
    campaign.run_to_end()
    assert 0 < study.progress.started_count <= 2


def test_enqueued_configurations_outlast_an_outage():
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=4, enqueued=tuple(PARAMS))
    campaign.open_evaluations()
    campaign.abandon_evaluations()
    campaign.run_to_end()
    assert list_released_values(study)[:3] == VALUES
    assert campaign.get_notice(study) is None


def test_a_failed_configuration_is_named_and_runs_after_an_extension():
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=4, enqueued=tuple(PARAMS))
    campaign.run_to_end(lambda trials: trials.codes[:, 0] == 0.25)
    assert '(1): {"x":0.25,"y":0.5}' in campaign.get_notice(study)
    campaign.execute_command(ExtendStudy("study", 6))
    campaign.run_to_end()
    assert list_released_values(study).count(0.25) == 1
    assert campaign.get_notice(study) is None


def test_repeats_wait_for_slots_within_a_raised_max_seconds():
    campaign, study = complete_study(trial_count=60, max_seconds=12, seconds_per_epoch=0.01)
    campaign.execute_command(ConfirmStudy("study", 2, max_seconds=100))
    for _ in range(60):
        campaign.open_evaluations(step_limit=0)
    campaign.run_to_end()
    assert study.recommendation.confirmation_count == 3


def test_repeats_outlast_an_outage_that_costs_their_budget():
    campaign, study = complete_study(baseline=None, concurrent_trials=8)
    campaign.execute_command(ConfirmStudy("study", 6))
    campaign.open_evaluations()
    campaign.abandon_evaluations(is_planned=True)
    campaign.run_to_end()
    assert study.recommendation.confirmation_count == 7


def test_missing_repeats_are_named_and_the_same_request_runs_them():
    campaign, study = complete_study()
    campaign.execute_command(ConfirmStudy("study", 2))
    campaign.run_to_end(lambda trials: trials.is_confirmation)
    assert campaign.execute_command(ConfirmStudy("study", 2))
    campaign.run_to_end()
    assert study.recommendation.confirmation_count == 3
    assert not campaign.execute_command(ConfirmStudy("study", 2))


@pytest.mark.parametrize("repeat_count", range(2, 8))
def test_repeats_of_an_unconfirmed_study_confirm_its_baseline_as_often(repeat_count):
    campaign, study = complete_study(max_seconds=3, budget_fraction=0.07)
    assert not study.trials.is_confirmation.any()
    campaign.execute_command(ConfirmStudy("study", repeat_count, max_seconds=100))
    campaign.run_to_end()
    is_baseline = study.trials.codes[study.trials.is_confirmation, 0] == 1
    assert is_baseline.sum() == study.recommendation.confirmation_count == 1 + repeat_count


@pytest.mark.parametrize("has_failover", [False, True])
def test_a_queued_study_has_a_notice_and_keeps_its_max_seconds(has_failover):
    campaign = ScriptedCampaign()
    create_small_studies(campaign, 64)
    study = campaign.create_study(trial_count=3, max_seconds=30)
    campaign.request_advice()
    campaign.now += 100
    if has_failover:
        campaign.replace_leader()
    assert "Waiting for another study to end" in campaign.get_notice(study)
    campaign.run_to_end()
    assert study.progress.finished_count == 3


@pytest.mark.parametrize("trial_count", [60, 70])
def test_an_extension_continues_a_study_whose_trainers_have_recovered(trial_count):
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=60, sampler="random")
    campaign.run_steps(3)
    campaign.run_to_end(lambda trials: slice(None))
    assert study.progress.state == StudyState.INSUFFICIENT_SITES
    campaign.execute_command(ExtendStudy("study", trial_count))
    campaign.run_to_end()
    assert (study.progress.state, study.progress.finished_count) == ("completed", trial_count)


@pytest.mark.parametrize("state", [StudyState.RUNNING, StudyState.PAUSED])
def test_max_seconds_can_be_raised_after_the_last_trial_has_started(state):
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=4, max_seconds=20)
    campaign.open_evaluations()
    campaign.execute_command(SetStudyState("study", state))
    assert study.progress.started_count == 4
    campaign.execute_command(ExtendStudy("study", max_seconds=200))
    assert study.spec.max_seconds == 200


def test_abandoned_confirmations_repeat_no_trial():
    campaign = ScriptedCampaign()
    space = {"x": {"type": "categorical", "choices": list("abc")}}
    study = campaign.create_study(search_space=space, trial_count=8)
    while not study.progress.state.is_terminal:
        campaign.open_evaluations()
        campaign.abandon_evaluations(campaign.state.evaluations.is_confirmation)
        campaign.release_evaluations()
    assert study.progress.end_reason == EndReason.SPACE_EXHAUSTED
    assert (study.progress.started_count, study.trials.is_confirmation.sum()) == (3, 5)
    assert "The result is provisional" in campaign.get_notice(study)


def test_a_plateau_counts_from_the_trials_that_were_really_concurrent():
    campaign = ScriptedCampaign()
    campaign.compute_scores = lambda codes: np.where(codes[:, 0] == 0.125, 0.9, 0.4)
    fields = {"rung_epochs": (1,), "sampler": "random", "total_noise": 0.01}
    study = campaign.create_study(
        trial_count=150, concurrent_trials=400, plateau_trials=10, enqueued=PARAMS[:1], **fields
    )
    campaign.demand_limit = 4
    campaign.run_to_end()
    assert study.progress.end_reason == EndReason.PLATEAU
    assert 14 <= study.progress.started_count <= 20


def test_an_enqueued_parent_gets_its_omitted_conditional_setting():
    space = SPACE | {
        "optimizer": {"type": "categorical", "choices": ["adam", "sgd"]},
        "momentum": SPACE["x"] | {"when": {"optimizer": ["sgd"]}},
    }
    campaign = ScriptedCampaign()
    study = campaign.create_study(search_space=space)
    params = [{"x": index / 20, "optimizer": "sgd"} for index in range(20)]
    campaign.execute_command(EnqueueTrials("study", params))
    assert np.isfinite(study.enqueued_codes).sum() == 20 * len(space)


def test_an_extension_to_the_same_total_continues_a_study_that_spent_its_budget():
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=6, sampler="random")
    while not study.progress.state.is_terminal:
        campaign.open_evaluations()
        campaign.abandon_evaluations(is_planned=True)
    assert study.progress.end_reason == EndReason.STUDY_BUDGET
    campaign.execute_command(ExtendStudy("study", 6))
    campaign.run_to_end()
    assert (study.progress.state, study.progress.finished_count) == ("completed", 6)
    assert not campaign.execute_command(ExtendStudy("study", 6))


def enqueue_first_proposal(campaign, study):
    campaign.execute_command(
        EnqueueTrials("study", study.space.decode_params(study.trials.codes[:1]))
    )


@pytest.mark.parametrize("trial_count", [4, 12])
@pytest.mark.parametrize("is_released", [False, True])
def test_an_enqueued_configuration_that_the_search_has_tried_runs_once(trial_count, is_released):
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=trial_count, sampler="random")
    campaign.open_evaluations()
    if is_released:
        campaign.release_evaluations()
    enqueue_first_proposal(campaign, study)
    campaign.run_to_end()
    values = list_released_values(study)
    assert len(set(values)) == len(values) == trial_count
    assert campaign.get_notice(study) is None


@pytest.mark.parametrize("is_enqueued_first", [False, True])
def test_an_enqueued_configuration_runs_next_if_its_proposal_is_abandoned(is_enqueued_first):
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=4, sampler="random")
    campaign.open_evaluations()
    if is_enqueued_first:
        enqueue_first_proposal(campaign, study)
    campaign.abandon_evaluations()
    if not is_enqueued_first:
        enqueue_first_proposal(campaign, study)
    campaign.run_to_end()
    assert list_released_values(study)[0] == study.trials.codes[0, 0]


@pytest.mark.parametrize("is_released", [False, True])
def test_the_notice_names_a_cancelled_proposal_only_without_a_release(is_released):
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=9, sampler="random")
    campaign.open_evaluations()
    index = 0
    if is_released:
        while not (is_promoted := study.trials.outcomes[:, 0] == Outcome.PROMOTED).any():
            campaign.release_evaluations()
            campaign.open_evaluations()
        index = is_promoted.argmax()
    params = study.space.decode_params(study.trials.codes[[index]])
    campaign.execute_command(EnqueueTrials("study", params))
    campaign.execute_command(SetStudyState("study", StudyState.CANCELLED))
    open_ids = campaign.state.evaluations.evaluation_ids.copy()
    campaign.log_event(EvaluationsClosed(open_ids, Outcome.CANCELLED))
    campaign.run_to_end()
    assert study.trials.outcomes[index, int(is_released)] == Outcome.CANCELLED
    assert ("without a release" in (campaign.get_notice(study) or "")) != is_released


@pytest.mark.parametrize("rung", [0, 1])
def test_a_study_whose_enqueued_trials_are_abandoned_does_not_complete(rung):
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=12, rung_epochs=(1, 3))
    campaign.run_to_end()
    command = EnqueueTrials("study", [{"x": 0.3, "y": 0.5}])
    campaign.execute_command(command)
    while not study.progress.state.is_terminal:
        campaign.open_evaluations()
        trials = campaign.state.evaluations
        is_lost = ~trials.is_confirmation & (get_rungs(trials.evaluation_ids) == rung)
        campaign.abandon_evaluations(is_lost)
        campaign.release_evaluations()
    assert (study.progress.state, study.progress.finished_count) == ("insufficient_sites", 12)
    assert study.progress.end_reason == EndReason.ABANDONED_TRIALS
    assert '(1): {"x":0.3,"y":0.5}. Enqueue them again' in campaign.get_notice(study)

    campaign.execute_command(command)
    campaign.run_to_end()
    assert (study.progress.state, study.progress.finished_count) == ("completed", 13)
