"""How a site calls its trainer on a shared model."""

import asyncio
import sys

import numpy as np
import pytest
from msgspec.structs import replace
from sklearn.metrics import roc_auc_score

from blindtune.metrics.blocks import BLOCK_COUNT, split_records
from blindtune.site.runtime.preflight import check_scorer
from blindtune.site.training.failure_output import read_failures
from blindtune.site.training.trainer_process import (
    TrainingCancelledError,
    TrainingError,
)
from tests.shared_models.support import (
    HONEST_WEIGHTS,
    RECORD_COUNT,
    TRAINER_ID,
    create_request,
    create_scorer,
    create_site,
    replace_block_waits,
)
from tests.support.waiting import wait_until

BLOCKS = split_records(RECORD_COUNT)


def compute_auc(directory, indices=slice(None)):
    records = np.load(directory / "records.npz")
    return roc_auc_score(records["labels"][indices], records["features"][indices, 0])


def test_blocks_partition_the_records_evenly():
    assert np.sort(np.concatenate(BLOCKS)).tolist() == list(range(RECORD_COUNT))
    assert len(BLOCKS) == BLOCK_COUNT and set(map(len, BLOCKS)) == {62, 63}


async def test_trusted_model_has_the_exact_score(tmp_path):
    hook = "assert open('/proc/self/oom_score_adj').read() == '1000\\n'"
    scorer = create_scorer(tmp_path, create_site(tmp_path, hook=hook))
    scores = await scorer.score_trusted(create_request(HONEST_WEIGHTS))
    assert scores.values == pytest.approx([compute_auc(tmp_path)])


async def test_command_gets_an_archive_that_the_agent_wrote(tmp_path):
    policy = create_site(tmp_path)
    (tmp_path / "score.py").write_text(
        "import json, os, numpy, network\n"
        "weights = numpy.load(os.environ['BLINDTUNE_WEIGHTS_FILE'])\n"
        "assert sorted(weights) == ['file', 'hidden', 'output']\n"
        "indices = json.load(open(os.environ['BLINDTUNE_INDICES_FILE']))\n"
        "numpy.savez(os.environ['BLINDTUNE_SCORE_FILE'], **network.predict(weights, indices))\n"
    )
    trainer = replace(policy.trainers["joint"], function=None, command=(sys.executable, "score.py"))
    scorer = create_scorer(tmp_path, replace(policy, trainers={"joint": trainer}))
    scores = await scorer.score_trusted(create_request(HONEST_WEIGHTS | {"file": np.ones(1)}))
    assert scores.values == pytest.approx([compute_auc(tmp_path)])


async def test_failures_of_an_untrusted_model_affect_only_their_blocks(tmp_path, monkeypatch):
    """Each of four records breaks the call in another way. The last one outlasts its block."""
    statements = [
        "raise ValueError('patient 7')",
        "__import__('os').killpg(__import__('os').getppid(), 9)",
        "outputs = outputs[:3]",
        "open('hangs', 'w'); __import__('time').sleep(1000)",
    ]
    hook = "\n    ".join(
        f"if {block[0]} in indices: {text}" for block, text in zip(BLOCKS, statements, strict=False)
    )

    async def wait_for_block(block):
        await wait_until(lambda: block.done() or (tmp_path / "hangs").exists())
        (tmp_path / "hangs").unlink(missing_ok=True)

    requested_seconds, alarms = replace_block_waits(monkeypatch, wait_for_block), []
    scorer = create_scorer(tmp_path, create_site(tmp_path, hook=hook), alarms.append)

    values = await scorer.score_untrusted(create_request(HONEST_WEIGHTS))

    expected = sum(compute_auc(tmp_path, block) for block in BLOCKS[4:]) / BLOCK_COUNT
    assert values == pytest.approx([expected])
    assert requested_seconds == [100.0] * BLOCK_COUNT
    assert len(alarms) == 4 and "patient 7" not in str(alarms)
    assert read_failures(tmp_path / "data") == []


@pytest.mark.parametrize("has_lease", [True, False])
async def test_untrusted_model_stops_only_at_the_end_of_a_block(tmp_path, monkeypatch, has_lease):
    has_ended = asyncio.Event()

    async def wait_for_block(block):
        await asyncio.wait([block])
        await asyncio.sleep(0.05)
        has_ended.set()

    replace_block_waits(monkeypatch, wait_for_block)
    request = create_request(HONEST_WEIGHTS, may_start=lambda: has_lease)
    request.cancellation.set()
    with pytest.raises(TrainingCancelledError):
        await create_scorer(tmp_path, create_site(tmp_path)).score_untrusted(request)
    assert has_ended.is_set()


async def test_lapsed_lease_costs_whole_periods_and_repeats_no_block(tmp_path, monkeypatch):
    """The lease lapses before the third block, and then while that block's interpreter starts."""
    answers = iter([True] * 6 + [False] + [True, False] + [True, True, False])
    requested_seconds, alarms = replace_block_waits(monkeypatch), []
    policy = create_site(tmp_path, hook="print(indices[0], file=open('calls', 'a'), flush=True)")
    request = create_request(HONEST_WEIGHTS, may_start=lambda: next(answers, True))

    values = await create_scorer(tmp_path, policy, alarms.append).score_untrusted(request)

    assert values == pytest.approx([np.mean([compute_auc(tmp_path, block) for block in BLOCKS])])
    assert (tmp_path / "calls").read_text().split() == [str(block[0]) for block in BLOCKS]
    assert requested_seconds == [100.0] * (BLOCK_COUNT + 3) and not alarms


async def test_trainer_that_ignores_indices_is_suspended(tmp_path):
    hook = "outputs, labels = records['features'][:, 0], records['labels']"
    scorer = create_scorer(tmp_path, create_site(tmp_path, hook=hook))
    with pytest.raises(TrainingError, match="returned 1000 predictions"):
        await scorer.check_template()
    assert "cannot score the template" in scorer.error


async def test_preflight_scores_the_template_and_states_the_risk(tmp_path):
    policy = create_site(tmp_path)
    results = [item async for item in check_scorer(policy, TRAINER_ID, tmp_path, tmp_path)]
    assert [result.level for result in results] == ["ok", "ok", "warning"]
    assert "in 1700 s" in results[2].detail

    (tmp_path / "template.safetensors").write_text("text")
    (result,) = [item async for item in check_scorer(policy, TRAINER_ID, tmp_path, tmp_path)]
    assert result.level == "failure" and "not a safetensors file" in result.detail
