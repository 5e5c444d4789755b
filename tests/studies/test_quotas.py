"""Quotas for the requests that run an ended study again."""

import pytest

from blindtune.coordinator.leader.commands import ConfirmStudy, CreateStudy
from blindtune.coordinator.leader.enqueueing import EnqueueTrials
from blindtune.coordinator.leader.quotas import SetQuota
from blindtune.coordinator.studies.holdings import Holdings
from blindtune.schema.api import StudyConflictError
from blindtune.schema.quotas import QuotaRequest
from blindtune.schema.study import StudySpec, StudyState
from tests.studies.support import SPACE, ScriptedCampaign


@pytest.mark.parametrize("total_noise", [None, 0.05])
@pytest.mark.parametrize(
    "command", [ConfirmStudy("study", 20), EnqueueTrials("study", [{"x": 0.3, "y": 0.3}])]
)
def test_spent_budget_stays_held_and_further_trainings_need_quota(command, total_noise):
    def set_quota(fraction):
        campaign.execute_command(SetQuota(QuotaRequest("ada", fraction), "operator"))

    campaign = ScriptedCampaign()
    fields = {"trial_count": 6, "rung_epochs": (1, 3), "total_noise": total_noise}
    spec = StudySpec(name="study", trainer="net", search_space=SPACE, **fields)
    campaign.execute_command(CreateStudy(spec, "ada"))
    campaign.run_steps(60)
    (study,) = campaign.state.studies
    spent = Holdings(campaign.state, study.dataset).held_fractions[0]
    assert study.progress.state == StudyState.COMPLETED and spent > 0

    set_quota(spent)
    with pytest.raises(StudyConflictError, match=r"has 0 left of the quota .*completed study"):
        campaign.execute_command(command)
    set_quota(0.9)
    campaign.execute_command(command)

    assert study.progress.state == StudyState.RUNNING
    assert spent < Holdings(campaign.state, study.dataset).held_fractions[0] <= 0.9
