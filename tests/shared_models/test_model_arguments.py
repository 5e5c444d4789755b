"""The check of a template and the scoring of a model call the trainer in one way."""

import math

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import load_file, save_file

from blindtune.schema.errors import InputError
from blindtune.site.policy import SitePolicy
from blindtune.site.training.trainer_process import TrainingError
from tests.shared_models.support import (
    HONEST_WEIGHTS,
    create_request,
    create_scorer,
    create_site,
    replace_block_waits,
)

RECORD_ORDER = "open('orders', 'a').write(','.join(weights) + '\\n')"


async def test_tensors_have_the_order_of_the_template(tmp_path, monkeypatch):
    replace_block_waits(monkeypatch)
    scorer = create_scorer(tmp_path, create_site(tmp_path, hook=RECORD_ORDER))
    weights = HONEST_WEIGHTS | {"a": np.ones(1, np.int8), "z": np.ones((), np.float64)}
    save_file(weights, tmp_path / "template.safetensors")
    await scorer.check_template()
    request = create_request(dict(reversed(weights.items())))
    await scorer.score_trusted(request)
    await scorer.score_untrusted(request)
    expected = ",".join(load_file(tmp_path / "template.safetensors"))
    assert set((tmp_path / "orders").read_text().split()) == {expected}


async def test_empty_tensors_have_one_order(tmp_path):
    scorer = create_scorer(tmp_path, create_site(tmp_path, hook=RECORD_ORDER))
    weights = HONEST_WEIGHTS | {f"empty{index}": np.ones((0, index)) for index in range(6)}
    save_file(weights, tmp_path / "template.safetensors")
    await scorer.check_template()
    assert set((tmp_path / "orders").read_text().split()) == {",".join(sorted(weights))}


async def test_names_that_an_archive_confuses_are_refused(tmp_path):
    scorer = create_scorer(tmp_path, create_site(tmp_path))
    save_file(HONEST_WEIGHTS | {"output.npy": np.zeros(2)}, tmp_path / "template.safetensors")
    with pytest.raises(TrainingError, match="cannot identify tensor 'output'"):
        await scorer.check_template()


def test_one_declared_record_is_refused(tmp_path):
    policy = create_site(tmp_path, accept_untrusted=False, trusted_digests=("0" * 64,))
    trainers = {"joint": replace(policy.trainers["joint"], metrics=("accuracy",))}
    with pytest.raises(InputError, match="validation_records = 1; set that to the number"):
        SitePolicy(epsilon=3, validation_records=1, trainers=trainers)


async def test_invalid_labels_fail_the_check(tmp_path):
    scorer = create_scorer(tmp_path, create_site(tmp_path, hook="labels = 2 * labels - 1"))
    with pytest.raises(TrainingError, match="labels are not class indices"):
        await scorer.check_template()
    assert scorer.error


async def test_floating_point_error_is_a_hidden_divergence(tmp_path):
    scorer = create_scorer(tmp_path, create_site(tmp_path, hook="raise FloatingPointError"))
    assert math.isnan((await scorer.score_trusted(create_request(HONEST_WEIGHTS))).values[0])


async def test_function_starts_a_further_rank(tmp_path):
    hook = (
        "import os, subprocess, sys; rank = os.environ.get('RANK', '0'); "
        "open('rank' + rank, 'w').write(f'{list(weights)} {len(indices)}'); rank == '0' and "
        "subprocess.run([sys.executable, *sys.argv], env=os.environ | {'RANK': '1'}, check=True)"
    )
    scorer = create_scorer(tmp_path, create_site(tmp_path, hook=hook))
    await scorer.score_trusted(create_request(HONEST_WEIGHTS))
    assert (tmp_path / "rank1").read_text() == (tmp_path / "rank0").read_text()


async def test_invalid_predictions_of_a_later_model_show_in_the_status(tmp_path):
    hook = "labels = labels + 2 * (weights['output'][0] == 2)"
    scorer = create_scorer(tmp_path, create_site(tmp_path, hook=hook))
    await scorer.check_template()
    assert scorer.warning is None
    await scorer.score_trusted(create_request(HONEST_WEIGHTS | {"output": np.full(2, 2.0)}))
    assert "labels are not class indices" in scorer.warning
