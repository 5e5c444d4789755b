"""The coordinator refuses a model that fits no site's template, before anything is spent."""

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import save_file

from blindtune.client.model_transfer import describe_model_file
from blindtune.coordinator.leader.commands import CreateStudy
from blindtune.coordinator.leader.jobs import FinishJob
from blindtune.schema.errors import InputError
from blindtune.schema.jobs import JobResult
from blindtune.site.training.subprocess_backend import SubprocessBackend
from tests.shared_models.campaign import (
    JointCampaign,
    create_comparison_spec,
    create_model,
    create_profile,
)
from tests.shared_models.support import HONEST_WEIGHTS, create_site

LAYOUT, OTHER_LAYOUT = "a" * 16, "b" * 16
EXPECTED_ERROR = "have a template of trainer 'joint' with other tensor names, shapes or types"


async def test_site_declares_the_layout_that_a_fitting_file_has(tmp_path):
    policy = create_site(tmp_path)
    backend = SubprocessBackend(policy, tmp_path, tmp_path / "data", print)
    await backend.open(None)
    dataset = backend.add_versions("default", policy.describe_datasets()["default"])
    await backend.close()
    layouts = []
    for output in (np.zeros(2), np.zeros(3)):
        save_file(HONEST_WEIGHTS | {"output": output}, tmp_path / "model", {"note": "text"})
        layouts.append(describe_model_file(tmp_path / "model").layout)
    limits = dataset.trainer_limits["joint"]
    assert limits.version and layouts[0] == limits.shared_models.layout != layouts[1]


def test_comparison_with_another_layout_is_refused():
    campaign, spec = JointCampaign(create_profile(layout=LAYOUT)), create_comparison_spec()

    def create_study(layout):
        models = {key: replace(item, layout=layout) for key, item in spec.compared_models.items()}
        campaign.execute_command(CreateStudy(replace(spec, compared_models=models)))

    with pytest.raises(InputError, match=EXPECTED_ERROR):
        create_study(OTHER_LAYOUT)
    create_study(LAYOUT)
    assert len(campaign.state.studies) == 1


def test_job_stays_pending_after_a_model_with_another_layout():
    campaign = JointCampaign(create_profile(layout=LAYOUT))
    campaign.replace_profile(0, create_profile(layout=OTHER_LAYOUT))
    study = campaign.create_joint_study()
    campaign.request_advice()
    index = campaign.lease_job().index

    def attach_model(layout):
        result = JobResult(index, replace(create_model(), layout=layout))
        campaign.execute_command(FinishJob("study", result))

    with pytest.raises(InputError, match=EXPECTED_ERROR):
        attach_model(OTHER_LAYOUT)
    attach_model(LAYOUT)
    assert study.jobs.jobs[index].model.layout == LAYOUT
