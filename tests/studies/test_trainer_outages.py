"""A study outlasts the failures that precede the suspension of its trainers."""

import pytest

from blindtune.protocol.trial_table import get_rungs
from blindtune.schema.study import StudyState
from tests.studies.support import ScriptedCampaign


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no end waits for a health check")
def test_a_study_outlasts_a_trainer_outage_at_its_first_promotions():
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=40, concurrent_trials=10, sampler="random")
    while not get_rungs(campaign.state.evaluations.evaluation_ids).any():
        campaign.release_evaluations()
        campaign.open_evaluations()
    campaign.run_steps(3, lambda trials: slice(None))
    campaign.run_to_end()
    assert (study.progress.state, study.progress.finished_count) == (StudyState.COMPLETED, 40)
