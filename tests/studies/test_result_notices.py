"""A fault makes a result provisional, and the command in its notice completes the evidence."""

import re

import numpy as np
import pytest

from blindtune.coordinator.api.result_summary import describe_result
from blindtune.coordinator.api.results import capture_recommendations
from blindtune.coordinator.leader.commands import (
    AcceptResult,
    ConfirmStudy,
    ExtendStudy,
    SetStudyState,
)
from blindtune.protocol.records import EvaluationsClosed
from blindtune.protocol.trial_table import get_rungs
from blindtune.schema.study import Outcome, StudyState
from tests.studies.support import SPACE, ScriptedCampaign

BASELINE_X = 1.0
LIMITS = [{}, {"max_epochs": 60}, {"max_seconds": 12}]


def create_study(**fields):
    campaign = ScriptedCampaign()
    defaults = {"trial_count": 6, "total_noise": 0.01, "baseline": {"x": BASELINE_X}}
    return campaign, campaign.create_study(search_space={"x": SPACE["x"]}, **defaults | fields)


def run_with_outage(campaign, study, select_abandoned):
    while not study.progress.state.is_terminal:
        campaign.open_evaluations()
        evaluations = campaign.state.evaluations
        campaign.abandon_evaluations(evaluations.is_confirmation & select_abandoned(evaluations))
        campaign.release_evaluations()


def run_suggested_command(campaign, study):
    options = re.search(r"`blindtune study confirm study (.*?)`", campaign.get_notice(study))[1]
    values = {name: int(value) for name, value in re.findall(r"--(\S+) (\d+)", options)}
    limits = values.get("max-seconds"), values.get("max-epochs")
    assert campaign.execute_command(ConfirmStudy("study", values["repeats"], *limits))
    campaign.run_to_end()
    assert study.recommendation.status == "confirmed"
    assert "provisional" not in (campaign.get_notice(study) or "")


@pytest.mark.parametrize("limits", LIMITS, ids=str)
@pytest.mark.parametrize("is_baseline_lost", [False, True])
def test_an_outage_of_one_side_of_the_comparison(limits, is_baseline_lost):
    campaign, study = create_study(**limits)
    run_with_outage(
        campaign, study, lambda rows: (rows.codes[:, 0] == BASELINE_X) == is_baseline_lost
    )
    assert {"baseline_not_released", "too_few_releases"} & set(study.recommendation.reasons)
    run_suggested_command(campaign, study)
    assert study.recommendation.gain_verdict == "better"


@pytest.mark.parametrize("is_extended", [False, True])
def test_missing_repeats_stay_a_reason_until_they_have_run(is_extended):
    campaign, study = create_study()
    campaign.run_to_end()
    campaign.execute_command(ConfirmStudy("study", 6))
    run_with_outage(campaign, study, lambda rows: True)
    if is_extended:
        campaign.execute_command(ExtendStudy("study", 7))
        run_with_outage(campaign, study, lambda rows: True)
    assert "too_few_releases" in study.recommendation.reasons
    assert "--repeats 6" in campaign.get_notice(study)
    run_suggested_command(campaign, study)
    assert study.recommendation.confirmation_count >= 7


def test_better_trials_of_a_cancelled_extension_leave_no_confirmed_result():
    campaign, study = create_study(trial_count=2, enqueued=({"x": 0.9}, {"x": 0.95}))
    campaign.run_to_end()
    campaign.execute_command(ExtendStudy("study", 12))
    campaign.run_steps(2)
    campaign.execute_command(SetStudyState("study", StudyState.CANCELLED))
    if len(ids := campaign.state.evaluations.evaluation_ids.copy()):
        campaign.log_event(EvaluationsClosed(ids, Outcome.CANCELLED))
    campaign.run_to_end()

    notice = campaign.get_notice(study)
    assert "study accept study" in notice and "study confirm" not in notice
    campaign.execute_command(AcceptResult("study", "alice"))
    assert campaign.get_notice(study) is None


def test_a_result_at_chance_level_is_provisional():
    campaign, study = create_study(baseline=None, trial_count=20)
    campaign.compute_scores = lambda codes: np.where(
        get_rungs(campaign.state.evaluations.evaluation_ids) == 2, 0.5, 0.7 + 0.25 * codes[:, 0]
    )
    campaign.run_to_end()
    assert "low_score" in study.recommendation.reasons
    assert "study extend study --trial-count" in campaign.get_notice(study)


@pytest.mark.parametrize("lowest_weight", [1.0, 0.25])
def test_the_summary_discloses_unequal_weights(lowest_weight):
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=4)
    campaign.run_to_end()
    study.population.weights[:4] = lowest_weight
    (best,) = capture_recommendations(
        study, campaign.state.roster, study.read_recommendations()[-1:]
    )()
    assert ("weighted means" in describe_result(study, best, campaign.state.roster)) == (
        lowest_weight < 1
    )
