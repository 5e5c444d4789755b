"""Commands leave a result as it is if the sites no longer serve its study."""

import pytest
from msgspec.structs import replace

from blindtune.coordinator.leader.commands import (
    ConfirmStudy,
    EnqueueTrials,
    ExtendStudy,
    SetStudyState,
)
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import messages, records
from blindtune.schema.api import StudyConflictError
from blindtune.schema.study import Outcome, ResultStatus, StudyState
from tests.studies.support import PROFILE, SITE_COUNT, ScriptedCampaign

DECLINING_PROFILES = {
    "minimum_total_noise = 5": messages.SiteProfile(SiteBudget(0.185, 2000, 5.0), 0),
    "allowed_studies": replace(PROFILE, allowed_studies=("other",)),
}


def run_confirmed_study():
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=4, common_seed=False)
    campaign.run_to_end()
    assert study.recommendation.status == ResultStatus.CONFIRMED
    return campaign, study


def replace_profiles(campaign, profile, count):
    sessions = campaign.state.sessions[:count]
    campaign.log_event(records.SitesJoined(list(range(count)), sessions, [profile] * count))


@pytest.mark.parametrize("cause", DECLINING_PROFILES)
@pytest.mark.parametrize(
    "command",
    [
        ConfirmStudy("study", 2),
        ExtendStudy("study", 8),
        EnqueueTrials("study", [{"x": 0.5, "y": 0.5}]),
    ],
)
def test_a_command_is_refused_unless_k_sites_still_serve_the_study(command, cause):
    campaign, study = run_confirmed_study()
    spare_count = SITE_COUNT - campaign.state.roster.minimum_cohort_size
    replace_profiles(campaign, DECLINING_PROFILES[cause], spare_count + 1)
    with pytest.raises(StudyConflictError, match=cause):
        campaign.execute_command(command)
    assert study.progress.state == StudyState.COMPLETED
    replace_profiles(campaign, PROFILE, 1)
    assert campaign.execute_command(command)


def test_repeats_that_no_site_has_tried_leave_the_result_confirmed():
    campaign, study = run_confirmed_study()
    campaign.execute_command(ConfirmStudy("study", 2))
    while not study.progress.open_count:
        campaign.open_evaluations()
    ids = campaign.state.evaluations.evaluation_ids.copy()
    campaign.log_event(records.EvaluationsClosed(ids, Outcome.CANCELLED))
    campaign.execute_command(SetStudyState("study", StudyState.CANCELLED))
    campaign.run_steps(5)
    assert study.progress.is_final and study.recommendation.status == ResultStatus.CONFIRMED


def test_confirm_is_refused_if_one_declining_site_splits_the_only_group():
    campaign = ScriptedCampaign(site_count=4)
    campaign.create_study(trial_count=4, total_noise=0.2, allow_high_noise=True)
    campaign.run_to_end()
    replace_profiles(campaign, DECLINING_PROFILES["allowed_studies"], 1)
    with pytest.raises(StudyConflictError, match="allowed_studies"):
        campaign.execute_command(ConfirmStudy("study", 2))
