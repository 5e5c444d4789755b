import re

import pytest
from msgspec.structs import replace

from blindtune.protocol.messages import DatasetProfile
from blindtune.schema.api import StudyConflictError, UnavailableError
from blindtune.schema.errors import InputError
from blindtune.site.policy import SitePolicy
from blindtune.site.trainer_policy import TrainerPolicy
from blindtune.site.training.trainer_code import TrainerCode
from tests.studies.support import PROFILE, SPACE, ScriptedCampaign

OFFER = DatasetProfile(
    replace(PROFILE.budget, positive_records=20, negative_records=80),
    trainers={"net": (), "classifier": ("accuracy", "log_loss", "sensitivity")},
)
CLASSIFIER = {"trainer": "classifier", "metric": "accuracy"}


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"trainer": "other"}, "8 do not offer trainer 'other'"),
        ({"name": "other"}, "8 do not have 'other' in allowed_studies"),
        ({"trainer": "classifier"}, "8 need a metric"),
        ({"trainer": "classifier", "metric": "brier"}, "8 do not offer metric 'brier'"),
        ({"dataset": "other"}, "other"),
        ({"budget_fraction": 1e-6}, "allow_high_noise"),
        ({"record_cap": 10**6}, "record_cap = 1000000 raises the lowest noise"),
        (CLASSIFIER | {"reported_metrics": ("sensitivity",)}, "metric 'sensitivity' would have"),
        (CLASSIFIER | {"metric": "log_loss@1.6e-322"}, "width must be at least 1e-12"),
        (CLASSIFIER | {"reported_metrics": ("log_loss@1.6e-322",)}, "width must be at least"),
        ({"score_range": (1e11, 1e11 + 1)}, "score_range spans"),
    ],
)
def test_creation_refuses_a_study_that_cannot_give_a_result(fields, message):
    profile = replace(PROFILE, named_datasets={"default": OFFER}, allowed_studies=("study*",))
    campaign = ScriptedCampaign(profile)
    with pytest.raises(InputError, match=message):
        campaign.create_study(**fields, trainer_version="any")
    assert campaign.create_study(budget_fraction=1e-6, allow_high_noise=True, trainer_version="any")


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"search_space": {"rate": {"type": "float", "low": 0, "high": 2}}}, "rate = 2.*bounds"),
        ({"search_space": {"depth": {"type": "int", "low": 0, "high": 1}}}, "setting 'depth'"),
        ({"rung_epochs": (1, 101)}, "max_epochs = 100"),
        ({"score_range": (0, 2)}, "must equal the trainer's score_range"),
    ],
)
def test_creation_names_what_exceeds_the_policies(fields, message):
    settings = {"rate": {"type": "float", "low": 0, "high": 1}}
    trainer = TrainerPolicy(command=("train",), environment={"TOKEN": "secret"}, settings=settings)
    policy = SitePolicy(epsilon=3, validation_records=2000, trainers={"net": trainer})
    profile = replace(PROFILE, named_datasets=policy.describe_datasets())
    assert "secret" not in repr(profile)
    campaign = ScriptedCampaign(profile)
    valid_fields = {"search_space": settings, "trainer_version": "any"}
    with pytest.raises(InputError, match=f"8 decline it because .*{message}"):
        campaign.create_study(**valid_fields | fields)
    assert campaign.create_study(**valid_fields)


def test_a_study_that_is_created_again_on_the_same_log_has_other_terms():
    lost, restored = ScriptedCampaign(), ScriptedCampaign()
    restored.now += 1
    assert lost.create_study().terms.creation_id != restored.create_study().terms.creation_id
    assert lost.state.catalog.digests != restored.state.catalog.digests


@pytest.mark.parametrize(
    "profile", [None, replace(PROFILE, named_datasets={"default": OFFER})], ids=["absent", "0.4.0"]
)
def test_creation_waits_for_a_trainer_version_to_pin(profile):
    campaign = ScriptedCampaign()
    campaign.state.profiles[:] = [profile] * 8
    with pytest.raises(UnavailableError, match="no site has declared a version of trainer 'net'"):
        campaign.create_study(total_noise=0.5)
    study = campaign.create_study(total_noise=0.5, trainer_version="0123456789abcdef")
    assert study.terms.trainer_version == "0123456789abcdef"


def test_record_cap_needs_the_record_counts_even_with_total_noise():
    campaign = ScriptedCampaign()
    campaign.state.profiles[:] = [None] * 8
    with pytest.raises(UnavailableError, match="0 sites have connected"):
        campaign.create_study(total_noise=0.2, record_cap=1000)


@pytest.mark.parametrize("used_fraction", [1e-5, 3e-9, 1 / 3])
def test_a_refusal_names_a_budget_fraction_that_is_accepted(used_fraction):
    campaign = ScriptedCampaign()
    campaign.create_study("first", budget_fraction=used_fraction, allow_high_noise=True)
    with pytest.raises(StudyConflictError) as refusal:
        campaign.create_study(budget_fraction=1)
    (text,) = re.findall(r"budget_fraction = 1 is more than the (\S+) that", str(refusal.value))
    assert campaign.create_study(budget_fraction=float(text))


@pytest.mark.parametrize(
    ("code", "fields", "expected"),
    [
        ("def run(seed): ...", {}, False),
        ("def run(): torch.manual_seed(0)", {}, False),
        ("def run(trial_number): ...", {}, True),
        ("def run(**kwargs): library.fit(**kwargs)", {}, True),
        ("def run(trial_number): ...", {"common_seed": False}, False),
        ("def run(seed): ...", {"common_seed": True}, True),
        ("def run(seed): ...", {"trainer_version": "any"}, True),
    ],
)
async def test_the_search_learns_whether_the_sites_may_share_a_seed(
    tmp_path, code, fields, expected
):
    (tmp_path / "train.py").write_text(code)
    trainer = TrainerPolicy(function="train:run", settings=SPACE)
    policy = SitePolicy(epsilon=3, validation_records=2000, trainers={"net": trainer})
    await (trainer_code := TrainerCode(policy, tmp_path, tmp_path / "data")).refresh_snapshots()
    dataset = trainer_code.add_versions("default", policy.describe_datasets()["default"])
    campaign = ScriptedCampaign(replace(PROFILE, named_datasets={"default": dataset}))
    campaign.create_study(**fields)
    campaign.request_advice()
    assert campaign.requests[0].setup.spec.common_seed is expected
