"""An outage abandons every confirmation but the baseline's. That is no evidence against them."""

import pytest

from blindtune.coordinator.leader.commands import ConfirmStudy
from blindtune.schema.study import ProvisionalReason, ResultStatus
from tests.studies.test_final_result import LINE, create_campaign, get_recommended_x

BASELINE_X, OPTIMUM_X = 0.25, 0.75


def run_study_with_outage():
    campaign = create_campaign(lambda x, rungs: 0.85 - 0.8 * (x - OPTIMUM_X) ** 2)
    fields = {"trial_count": 20, "total_noise": 0.02, "sampler": "random", "seed": 0}
    study = campaign.create_study(search_space=LINE, baseline={"x": BASELINE_X}, **fields)
    while not study.progress.state.is_terminal:
        campaign.open_evaluations()
        evaluations = campaign.state.evaluations
        is_candidate = evaluations.codes[:, 0] != BASELINE_X
        campaign.abandon_evaluations(evaluations.is_confirmation & is_candidate)
        campaign.release_evaluations()
    return campaign, study


def test_the_result_is_provisional_until_a_request_confirms_the_optimum():
    campaign, study = run_study_with_outage()
    assert ProvisionalReason.TOO_FEW_RELEASES in study.recommendation.reasons

    campaign.execute_command(ConfirmStudy("study", 1))
    campaign.run_to_end()
    assert study.recommendation.status == ResultStatus.CONFIRMED
    assert get_recommended_x(study) == pytest.approx(OPTIMUM_X, abs=0.1)


def test_an_outage_that_abandons_all_other_confirmations_does_not_favor_the_baseline():
    _, study = run_study_with_outage()
    assert not study.recommendation.is_baseline
