"""Known cases in which a study's result omits a comparison that the documents promise."""

import pytest

from blindtune.coordinator.leader.commands import ConfirmStudy, ExtendStudy
from tests.studies.test_final_result import LINE, RUNG_EPOCHS, create_campaign, get_recommended_x


def mark_known_issue(value, reason):
    marks = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.param(value, marks=marks)


@pytest.mark.parametrize(
    "max_epochs", [108, mark_known_issue(100, "the only confirmation is a candidate's")]
)
def test_a_better_baseline_wins_with_a_small_max_epochs(max_epochs):
    campaign = create_campaign(lambda x, rungs: 0.7 + 0.25 * (x == 0.125))
    study = campaign.create_study(
        search_space=LINE,
        baseline={"x": 0.125},
        trial_count=20,
        rung_epochs=RUNG_EPOCHS,
        max_epochs=max_epochs,
        total_noise=0.01,
    )
    campaign.run_to_end()
    assert get_recommended_x(study) == 0.125


@pytest.mark.parametrize(
    "is_extended", [False, mark_known_issue(True, "an extension replaces the repeat request")]
)
def test_repeated_settings_come_first_after_an_extension(is_extended):
    campaign = create_campaign(lambda x, rungs: 0.8 + 0.02 * x)
    study = campaign.create_study(
        search_space={"x": {"type": "int", "low": 0, "high": 1}},
        trial_count=1,
        enqueued=({"x": 0},),
        total_noise=0.01,
    )
    campaign.run_to_end()
    campaign.execute_command(ConfirmStudy("study", 6))
    campaign.run_to_end()
    if is_extended:
        campaign.execute_command(ExtendStudy("study", 2))
        campaign.run_to_end()
    assert get_recommended_x(study) == 0
