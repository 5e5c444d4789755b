"""The model that a study's view names has a release, and the replicas keep its file."""

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.coordinator.api.views import _compute_view
from blindtune.coordinator.leader.commands import ExtendStudy, SetStudyState
from blindtune.coordinator.state.jobs import RESULT_RETENTION_SECONDS
from blindtune.coordinator.state.notifications import _describe_study_end
from blindtune.coordinator.state.shared_models import find_result_job
from blindtune.protocol import records
from blindtune.schema.study import Outcome, Recommendation, StudyState
from tests.shared_models.campaign import BUDGET, JointCampaign, create_model, create_profile


def check_result_file(campaign, study):
    if (result := study.recommendation) is None:
        return
    rung = np.flatnonzero(~np.isnan(study.trials.means[result.trial]))[-1]
    params = study.space.decode_params(study.trials.codes[[result.trial]])[0]
    expected = create_model(params, study.spec.rung_epochs[rung])
    assert find_result_job(study).model == expected
    assert expected.digest in campaign.list_files()


@pytest.mark.parametrize("seed", range(12))
def test_the_recommended_file_outlasts_outages_and_commands(seed):
    campaign, rng = JointCampaign(), np.random.default_rng(seed)
    study = campaign.create_joint_study(trial_count=20, rung_epochs=(1, 3, 9), seed=seed)

    def abandon_and_check():
        if len(ids := campaign.state.evaluations.evaluation_ids) and rng.random() < 0.2:
            campaign.log_event(records.EvaluationsClosed(ids[:1], Outcome.ABANDONED))
        check_result_file(campaign, study)

    campaign.run_worker(int(rng.integers(6, 16)), check_state=abandon_and_check)
    campaign.execute_command(SetStudyState("study", StudyState.CANCELLED))
    campaign.run_steps(3)
    campaign.now += RESULT_RETENTION_SECONDS - 100
    assert study.recommendation
    check_result_file(campaign, study)
    campaign.now += 200
    assert not campaign.list_files()


def test_the_recommended_file_outlasts_a_cancelled_extension():
    campaign = JointCampaign()
    study = campaign.create_joint_study(trial_count=20, rung_epochs=(1, 3, 9), max_seconds=1000)
    campaign.run_worker(5)
    campaign.now += 1000
    campaign.run_steps(10)
    assert study.progress.is_final and not study.recommendation.confirmation_count
    campaign.execute_command(ExtendStudy("study", max_seconds=5000))
    campaign.run_steps(5)
    check_result_file(campaign, study)
    campaign.execute_command(SetStudyState("study", StudyState.CANCELLED))
    campaign.run_steps(3)
    check_result_file(campaign, study)


def test_the_result_has_the_score_of_a_file_of_a_lower_rung():
    campaign = JointCampaign(create_profile(budget=replace(BUDGET, minimum_total_noise=0.0)))
    study = campaign.create_joint_study(rung_epochs=(1, 9), total_noise=0.01, metric="accuracy")
    campaign.run_worker(2)
    means = study.trials.means[0]
    assert np.isnan(means).tolist() == [False, True]
    forecast = Recommendation(0, float(means[0]) + 0.07, 0.0, 1.0, reasons=("too_few_releases",))
    campaign.log_event(records.RecommendationChanged(0, forecast))
    campaign.log_event(records.StudyStateChanged(0, StudyState.CANCELLED))

    view = _compute_view(campaign.state, study, None, campaign.now)
    best = view.recommendation
    assert best.estimate == pytest.approx(means[0], abs=1e-3)
    assert means[0] - 0.01 < best.lower_bound < means[0] < best.upper_bound < means[0] + 0.01
    assert "The recommended file has 1 of 9 epochs." in view.result_summary
    assert _describe_study_end(study, 0.0).details["estimate"] == best.estimate
