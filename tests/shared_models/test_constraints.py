"""Constraints and a second objective in a joint study."""

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.coordinator.api.views import _compute_view
from blindtune.protocol import records
from blindtune.schema.study import Estimate, GoalResult, Recommendation, StudyState
from tests.shared_models.campaign import BUDGET, JointCampaign, create_profile
from tests.studies.test_goals import LatencyCampaign


class TrackedCampaign(JointCampaign):
    """The tracked accuracy is x / 2, plus 0.2 for each rung above the first."""

    confirmation_delay_ms = seed_sd = 0
    rung_delay_ms = 40
    compute_delays = LatencyCampaign.compute_delays
    release_evaluations = LatencyCampaign.release_evaluations

    def __init__(self):
        super().__init__(create_profile(budget=replace(BUDGET, minimum_total_noise=0.0)))
        self._rng, self._seed_effects = np.random.default_rng(0), np.zeros(1000)


@pytest.mark.parametrize(
    "goal", [{"constraints": ("accuracy >= 0.3",)}, {"second_objective": "maximize accuracy"}]
)
def test_a_joint_study_with_a_tracked_metric_completes(goal):
    campaign = TrackedCampaign()
    study = campaign.create_joint_study(rung_epochs=(1, 9), total_noise=0.02, **goal)
    campaign.run_worker()

    assert study.progress.state == StudyState.COMPLETED
    best = _compute_view(campaign.state, study, None, campaign.now).recommendation
    x = study.trials.codes[study.recommendation.trial, 0]
    assert best.metrics["accuracy"].estimate == pytest.approx(x / 2 + 0.2, abs=0.02)


@pytest.mark.parametrize(
    ("constraint", "is_met"), [("accuracy >= 0.55", False), ("accuracy >= 0.0001", True)]
)
def test_the_result_has_the_constraints_of_a_file_of_a_lower_rung(constraint, is_met):
    campaign = TrackedCampaign()
    study = campaign.create_joint_study(
        rung_epochs=(1, 9), total_noise=0.02, constraints=(constraint,)
    )
    campaign.run_worker(2)
    means = study.trials.tracked_means[0, :, 0]
    assert np.isnan(means).tolist() == [False, True]
    goals = GoalResult((Estimate(0.7, 0.6, 0.8),), (0.97,), 0.97)
    forecast = Recommendation(0, 0.8, 0.0, 1.0, reasons=("too_few_releases",), goals=goals)
    campaign.log_event(records.RecommendationChanged(0, forecast))
    campaign.log_event(records.StudyStateChanged(0, StudyState.CANCELLED))

    best = _compute_view(campaign.state, study, None, campaign.now).recommendation
    assert best.metrics["accuracy"].estimate == pytest.approx(means[0], abs=1e-3)
    assert best.feasibility == best.constraints[0].probability
    assert best.feasibility == pytest.approx(float(is_met), abs=1e-3)
    assert ("closest settings" in campaign.get_notice(study)) != is_met
