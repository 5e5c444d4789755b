import pytest
from msgspec.structs import replace

from blindtune.protocol.messages import DatasetProfile
from blindtune.schema.errors import InputError
from tests.studies.support import PROFILE, ScriptedCampaign

OFFER = DatasetProfile(PROFILE.budget, trainers={"net": (), "classifier": ("accuracy",)})


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"trainer": "other"}, "8 do not offer trainer 'other'"),
        ({"name": "other"}, "8 do not have 'other' in allowed_studies"),
        ({"trainer": "classifier"}, "8 need a metric"),
        ({"trainer": "classifier", "metric": "brier"}, "8 do not offer metric 'brier'"),
        ({"dataset": "other"}, "other"),
        ({"budget_fraction": 1e-6}, "allow_high_noise"),
    ],
)
def test_creation_refuses_a_study_that_cannot_give_a_result(fields, message):
    profile = replace(PROFILE, named_datasets={"default": OFFER}, allowed_studies=("study*",))
    campaign = ScriptedCampaign(profile)
    with pytest.raises(InputError, match=message):
        campaign.create_study(**fields)
    assert campaign.create_study(budget_fraction=1e-6, allow_high_noise=True)
