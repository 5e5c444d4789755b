"""One confirmation describes a trained model, and repeats describe its settings."""

from blindtune.coordinator.api.notices import describe_result
from blindtune.coordinator.api.results import capture_recommendations
from tests.studies.support import ScriptedCampaign

BASELINE = {"x": 1.0, "y": 0.5}


def complete_study(**fields):
    campaign = ScriptedCampaign()
    defaults = {"trial_count": 6, "sampler": "random", "baseline": BASELINE}
    study = campaign.create_study(**defaults | fields)
    campaign.run_to_end()
    return campaign, study


def get_summary(campaign, study):
    history = study.progress.recommendations[-1:]
    return describe_result(study, *capture_recommendations(study, campaign.state.roster, history)())


def test_summary_says_that_one_confirmation_describes_one_trained_model():
    assert "any gain describe that trained model alone" in get_summary(*complete_study())
