import pytest
from msgspec.structs import replace

from blindtune.coordinator.api.version_views import lacks_sites_with_version
from blindtune.protocol.messages import DatasetProfile
from blindtune.protocol.trainer_limits import TrainerLimits
from tests.studies.support import PROFILE, ScriptedCampaign

PINNED_VERSION = "0123456789abcdef"


@pytest.mark.parametrize("trainers", [{"net": ()}, {}], ids=["offered", "failed its check"])
@pytest.mark.parametrize("version", [PINNED_VERSION, "fedcba9876543210"])
def test_a_study_waits_for_its_version_while_the_sites_have_other_code(trainers, version):
    campaign = ScriptedCampaign()
    study = campaign.create_study(total_noise=0.5, trainer_version=PINNED_VERSION)
    limits = {"net": TrainerLimits({}, (), (0.0, 1.0), 27, version=version)}
    offer = DatasetProfile(PROFILE.budget, trainers=trainers, trainer_limits=limits)
    campaign.state.profiles[:] = [replace(PROFILE, named_datasets={"default": offer})] * 8
    assert lacks_sites_with_version(campaign.state, study) == (version != PINNED_VERSION)
