"""Untrusted weights that exhaust a resource on one record cost that record's block only."""

import numpy as np
import pytest

from blindtune.site.shared_models import resource_guard
from tests.shared_models.support import (
    HONEST_WEIGHTS,
    create_request,
    create_scorer,
    create_site,
    replace_block_waits,
)

HOSTILE_WEIGHTS = HONEST_WEIGHTS | {"output": np.array([1.0, 2.0])}
# It would exhaust the resource after 20 s.
HOOK = (
    "import time; is_hostile = weights['output'][1] > 1 and 0 in indices; "
    "is_hostile and (open('used', 'w').close(), time.sleep(20), open('exhausted', 'w').close())"
)


@pytest.mark.parametrize("probe_name", ["_measure_free_memory", "_measure_free_space"])
async def test_one_record_exhausts_no_resource(tmp_path, monkeypatch, probe_name):
    def measure_free_bytes(*_):
        return resource_guard.RESERVED_BYTES - 1 if usage_path.exists() else 2**40

    def raise_alarm(message):
        alarms.append(message)
        usage_path.unlink()  # The block's processes have ended.

    alarms, usage_path = [], tmp_path / "used"
    replace_block_waits(monkeypatch)
    monkeypatch.setattr(resource_guard, probe_name, measure_free_bytes)
    scorer = create_scorer(tmp_path, create_site(tmp_path, hook=HOOK), raise_alarm)
    await scorer.check_template()

    (score,) = await scorer.score_untrusted(create_request(HOSTILE_WEIGHTS))

    assert not (tmp_path / "exhausted").exists() and 0.6 < score < 0.8
    assert len(alarms) == 1 and "below the reserve" in alarms[0]
