"""What a block leaves behind must not change another block, or one record moves several."""

import tempfile

import pytest

from blindtune.metrics.blocks import BLOCK_COUNT
from tests.shared_models.support import (
    HONEST_WEIGHTS,
    create_request,
    create_scorer,
    create_site,
    replace_block_waits,
)
from tests.shared_models.test_scorer import BLOCKS, compute_auc


async def test_the_temporary_files_of_a_killed_block_fail_no_other_block(tmp_path, monkeypatch):
    """The file stands for a full disk."""
    (temporary_directory := tmp_path / "temporary").mkdir()
    monkeypatch.setenv("TMPDIR", str(temporary_directory))
    monkeypatch.setattr(tempfile, "tempdir", None)
    replace_block_waits(monkeypatch)
    hook = (
        "import os, pathlib, tempfile; "
        f"assert not any(pathlib.Path('{temporary_directory}').rglob('*.full')); "
        f"{BLOCKS[0][0]} in indices and (tempfile.mkstemp('.full'), os.kill(os.getpid(), 9))"
    )
    alarms, directory = [], tmp_path / "site"
    scorer = create_scorer(directory, create_site(directory, hook=hook), alarms.append)

    values = await scorer.score_untrusted(create_request(HONEST_WEIGHTS))

    expected = sum(compute_auc(directory, block) for block in BLOCKS[1:]) / BLOCK_COUNT
    assert values == pytest.approx([expected]) and len(alarms) == 1
    assert not any(temporary_directory.iterdir())
