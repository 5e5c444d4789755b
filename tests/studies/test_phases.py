"""The life cycle's table decides which commands a study takes, and what they lead to."""

import pytest

from blindtune.coordinator.leader.commands import (
    AcceptResult,
    ConfirmStudy,
    EnqueueTrials,
    ExtendStudy,
    SetStudyState,
)
from blindtune.coordinator.runtime.snapshot import capture_snapshot, restore_snapshot
from blindtune.protocol import records
from blindtune.schema.api import StudyConflictError
from blindtune.schema.study import StudyState
from tests.studies.support import ScriptedCampaign

COMMANDS = {
    "pause": SetStudyState("study", StudyState.PAUSED),
    "resume": SetStudyState("study", StudyState.RUNNING),
    "cancel": SetStudyState("study", StudyState.CANCELLED),
    "extend": ExtendStudy("study", 40),
    "enqueue": EnqueueTrials("study", [{"x": 0.125, "y": 0.5}]),
    "confirm": ConfirmStudy("study", 5),
    "accept": AcceptResult("study", "alice"),
}
# The phase after each of `COMMANDS`, or "-" for a refusal.
EXPECTED_PHASES = {
    "queued": "pausing queued cancelling queued queued - -",
    "searching": "pausing searching cancelling searching searching - -",
    "final_stage": "pausing final_stage cancelling searching searching - -",
    "pausing": "pausing searching cancelling pausing pausing - -",
    "paused": "paused searching cancelling paused paused - -",
    "cancelling": "- - cancelling - - - -",
    "cancelled": "- - cancelled - - - cancelled",
    "ended": "- - - searching searching final_stage ended",
}


def create_study_in_phase(phase):
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=12, sampler="random")
    campaign.run_steps(2)
    if phase == "queued":
        campaign.log_event(records.StudyQueued(0, True))
    elif phase == "final_stage":
        campaign.log_event(records.FinalStageStarted(0))
    elif phase == "ended":
        campaign.run_to_end()
    elif phase != "searching":
        campaign.execute_command(COMMANDS["pause" if phase.startswith("paus") else "cancel"])
        campaign.run_steps(3 * phase.endswith("ed"))
    assert study.progress.phase == phase
    return campaign, study


@pytest.mark.parametrize("phase", EXPECTED_PHASES)
@pytest.mark.parametrize("name", COMMANDS)
def test_each_command_in_each_phase(phase, name):
    campaign, study = create_study_in_phase(phase)
    expected = dict(zip(COMMANDS, EXPECTED_PHASES[phase].split(), strict=True))[name]
    if expected == "-":
        with pytest.raises(StudyConflictError, match=r"'study' (is|was|has)"):
            campaign.execute_command(COMMANDS[name])
        expected = phase
    else:
        campaign.execute_command(COMMANDS[name])
    assert study.progress.phase == expected
    assert restore_snapshot(capture_snapshot(campaign.state)).studies[0].progress.phase == expected


@pytest.mark.parametrize("phase", EXPECTED_PHASES)
def test_the_running_time_advances_only_while_the_study_may_train(phase):
    campaign, study = create_study_in_phase(phase)
    before, after = (study.progress.get_running_seconds(campaign.now + step) for step in (0, 50))
    assert after - before == 50 * (phase in ("searching", "final_stage"))


def test_the_fold_refuses_a_record_that_the_phase_does_not_permit():
    campaign, _ = create_study_in_phase("cancelled")
    with pytest.raises(records.LogFormatError, match="'cancelled' has no trigger 'resume'"):
        campaign.state.apply_payload(
            records.encode_record(campaign.now, records.StudyStateChanged(0, StudyState.RUNNING))
        )


def test_a_study_that_runs_again_does_not_count_its_time_as_ended_as_a_wait():
    campaign, study = create_study_in_phase("ended")
    campaign.now += 1000
    campaign.execute_command(COMMANDS["extend"])
    assert campaign.get_notice(study) is None

    campaign.now += 11
    campaign.execute_command(COMMANDS["enqueue"])
    assert campaign.get_notice(study) == "Waiting for the search to choose the next trials."
