"""A dataset runs a limited number of studies at once."""

import pytest

from blindtune.coordinator.leader.commands import SetStudyState
from blindtune.coordinator.studies import drivers
from blindtune.schema.study import StudyState
from tests.support.stepped_campaign import SteppedCampaign


@pytest.mark.parametrize(
    "is_busy",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="a paused study keeps its driver while it is busy, so it is not queued",
            ),
        ),
    ],
)
def test_a_resumed_study_respects_the_limit_of_running_studies(is_busy, monkeypatch):
    monkeypatch.setattr(drivers, "_BASE_ACTIVE_STUDY_COUNT", 1)
    campaign = SteppedCampaign()
    for name in ("first", "second"):
        campaign.create_study(name, trial_count=1000)
    first, second = (study.progress for study in campaign.state.studies)
    campaign.run_until(lambda: first.open_count, is_training=False)
    campaign.execute_command(SetStudyState("first", StudyState.PAUSED))
    campaign.run_until(lambda: second.open_count, is_training=False)
    if not is_busy:
        campaign.run_until(lambda: not (first.open_count or first.is_result_pending))
        campaign.run_steps(5)
    campaign.execute_command(SetStudyState("first", StudyState.RUNNING))
    campaign.run_steps(5, is_training=False)
    assert (first.is_queued, second.is_queued) == (True, False)
