"""Pausing, cancelling, extending and enqueueing lose neither results nor time."""

import itertools
import re

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.coordinator.leader.commands import EnqueueTrials, ExtendStudy, SetStudyState
from blindtune.coordinator.leader.study_creation import plan_extension
from blindtune.protocol import records
from blindtune.schema.api import StudyConflictError
from blindtune.schema.errors import InputError
from blindtune.schema.study import EndReason, Outcome, ResultStatus, StudyState
from tests.studies.support import ScriptedCampaign

CANCEL = SetStudyState("study", StudyState.CANCELLED)
ENQUEUE = EnqueueTrials("study", [{"x": 0.3125, "y": 0.5}])


def close_evaluations(campaign, outcome):
    if len(ids := campaign.state.evaluations.evaluation_ids.copy()):
        campaign.log_event(records.EvaluationsClosed(ids, outcome))


def cancel_study(campaign):
    """Return the `StudyEnd` that connected sites receive."""
    log_index = campaign.state.log_index
    campaign.execute_command(CANCEL)
    close_evaluations(campaign, Outcome.CANCELLED)
    while not (ends := campaign.state.list_study_ends(log_index)):
        campaign.request_advice()
    (end,) = ends
    campaign.run_to_end()
    return end


@pytest.mark.parametrize("step_count", [1, 3, 6])
def test_a_cancelled_extension_keeps_the_confirmed_result_and_its_gain(step_count):
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=12, baseline={"x": 1.0, "y": 0.5})
    campaign.run_to_end()
    result = study.recommendation
    assert result.confirmation_count and result.gain

    campaign.execute_command(ExtendStudy("study", 60))
    campaign.run_steps(step_count)
    assert study.recommendation.trial == result.trial
    end = cancel_study(campaign)

    assert (study.recommendation.status, end.winner_number) == (result.status, result.trial)
    assert study.recommendation.gain.estimate == pytest.approx(result.gain.estimate, abs=0.001)


def test_a_cancellation_at_any_step_names_the_final_recommendation_as_the_winner():
    winner_count = 0
    for step_count in range(1, 100):
        campaign = ScriptedCampaign()
        study = campaign.create_study(trial_count=12, sampler="random")
        campaign.run_steps(step_count)
        campaign.request_advice()
        if study.progress.state.is_terminal:
            break
        end, result = cancel_study(campaign), study.recommendation
        assert end.winner_number == (result and result.trial)
        if result:
            np.testing.assert_equal(end.winner_codes, study.trials.codes[result.trial])
            winner_count += 1
    assert winner_count >= 3


def test_paused_time_does_not_count_towards_max_seconds():
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=500, max_seconds=20, sampler="random", total_noise=1)
    for _ in range(2):
        campaign.run_steps(2)
        campaign.execute_command(SetStudyState("study", StudyState.PAUSED))
        campaign.run_steps(22)
        campaign.execute_command(SetStudyState("study", StudyState.RUNNING))
    campaign.run_steps(12)
    assert study.progress.state == StudyState.RUNNING
    assert not study.trials.is_confirmation.any()
    campaign.run_steps(12)
    assert study.progress.end_reason == EndReason.MAX_SECONDS


def test_the_time_between_an_end_and_an_extension_does_not_count_towards_max_seconds():
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=8, max_seconds=100, sampler="random")
    campaign.run_to_end()
    campaign.execute_command(ExtendStudy("study", 16))
    campaign.run_to_end()
    assert (study.progress.end_reason, study.progress.finished_count) == (EndReason.TRIAL_COUNT, 16)


@pytest.mark.parametrize("rung", [0, 1])
def test_an_abandoned_configuration_runs_once_more_when_it_is_enqueued_again(rung):
    campaign = ScriptedCampaign()
    study = campaign.create_study(sampler="random", enqueued=tuple(ENQUEUE.params))
    campaign.open_evaluations()
    while study.trials.outcomes[0, rung] != Outcome.OPEN:
        assert study.progress.state == StudyState.RUNNING
        campaign.release_evaluations()
        campaign.open_evaluations()
    assert not campaign.execute_command(ENQUEUE)
    close_evaluations(campaign, Outcome.ABANDONED)

    assert bool(campaign.execute_command(ENQUEUE)) == (rung > 0)  # Else it is still enqueued.
    assert not campaign.execute_command(ENQUEUE)
    campaign.run_to_end()

    is_enqueued = (study.trials.codes[:, 0] == 0.3125) & ~study.trials.is_confirmation
    assert np.isnan(study.trials.means[is_enqueued, rung]).tolist() == [True, False]


def test_enqueueing_after_max_seconds_is_refused():
    campaign = ScriptedCampaign()
    campaign.create_study(max_seconds=20)
    campaign.now += 21
    with pytest.raises(StudyConflictError, match="max_seconds = 20"):
        campaign.execute_command(ENQUEUE)


@pytest.mark.parametrize(
    ("limit", "expected_causes"),
    [
        ({"plateau_trials": 3}, set()),
        ({"max_epochs": 60}, {"max-epochs"}),
        ({"max_seconds": 10}, {"max-seconds"}),
    ],
)
def test_a_configuration_enqueued_at_any_step_runs_or_is_refused(limit, expected_causes):
    causes = set()
    for step_count in itertools.count():
        campaign = ScriptedCampaign()
        study = campaign.create_study(trial_count=60, sampler="random", **limit)
        campaign.run_steps(step_count)
        if study.progress.state.is_terminal:
            break
        try:
            campaign.execute_command(ENQUEUE)
        except StudyConflictError as error:
            causes.update(re.findall(r"--([\w-]+)", str(error)))
        else:
            campaign.now -= 0.99  # The next step follows the command at once.
            campaign.run_to_end()
            is_enqueued = study.trials.enqueued_index == 0
            assert np.isfinite(study.trials.means[is_enqueued, 0]).tolist() == [True], step_count
    assert causes == expected_causes


@pytest.mark.parametrize("rung_epochs", [(1, 3, 9), (2, 4), (5,)])
@pytest.mark.parametrize("max_epochs", [10, 20, 90])
def test_more_epochs_are_refused_exactly_if_they_cannot_change_the_result(rung_epochs, max_epochs):
    for limit in range(max_epochs + 1, max_epochs + 12):
        campaign = ScriptedCampaign()
        study = campaign.create_study(
            trial_count=90, max_epochs=max_epochs, rung_epochs=rung_epochs, sampler="random"
        )
        campaign.run_to_end()
        started_count, is_accepted = study.progress.started_count, True
        confirmation_count = study.trials.is_confirmation.sum()
        try:
            campaign.execute_command(ExtendStudy("study", max_epochs=limit))
        except InputError:
            is_accepted, spec = False, replace(study.spec, max_epochs=limit)
            campaign.log_event(plan_extension(campaign.state, study, spec))
        campaign.run_to_end()
        lacks_confirmation = 0 < confirmation_count == study.trials.is_confirmation.sum()
        lacks_confirmation &= not (
            is_accepted and study.recommendation.status == ResultStatus.CONFIRMED
        )
        has_new_trial = study.progress.started_count > started_count
        assert (has_new_trial and not lacks_confirmation) == is_accepted
    assert is_accepted


def test_more_seconds_that_would_run_nothing_are_refused_with_a_sufficient_limit():
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=90, max_seconds=1000, sampler="random")
    campaign.run_steps(3)
    campaign.now += 950
    campaign.run_to_end()
    started_count = study.progress.started_count
    with pytest.raises(InputError, match="max_seconds = 1050 leaves no room") as error:
        campaign.execute_command(ExtendStudy("study", max_seconds=1050))

    (limit,) = re.findall(r"at least (\d+)", str(error.value))
    campaign.execute_command(ExtendStudy("study", max_seconds=float(limit)))
    campaign.run_to_end()
    assert study.progress.started_count > started_count
