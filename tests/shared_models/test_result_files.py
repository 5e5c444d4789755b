"""The model that a study's view names has a release, and the replicas keep its file."""

import numpy as np
import pytest

from blindtune.coordinator.leader.commands import ExtendStudy, SetStudyState
from blindtune.coordinator.state.jobs import RESULT_RETENTION_SECONDS
from blindtune.coordinator.state.shared_models import find_result_job
from blindtune.protocol import records
from blindtune.schema.study import Outcome, StudyState
from tests.shared_models.campaign import JointCampaign, create_model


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
