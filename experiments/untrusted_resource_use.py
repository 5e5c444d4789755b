"""How much one record makes untrusted weights use, with and without `ResourceGuard`.

Run `python -m experiments.untrusted_resource_use`. The reserve is set 256 MiB below what is free.
See journal/decisions/record-side-channels.md.
"""

import asyncio
import tempfile
from pathlib import Path

import numpy as np

from tests.shared_models.support import HONEST_WEIGHTS, create_request, create_scorer, create_site

HEADROOM_BYTES, STEP_MEBIBYTES, STEP_COUNT = 2**28, 16, 64
STEP_BYTES = STEP_MEBIBYTES * 2**20
STATEMENTS = {
    "memory": f"np.ones({STEP_BYTES}, np.uint8)",
    "disk": f"np.ones({STEP_BYTES}, np.uint8).tofile(f'part-{{index}}')",
}


async def measure_use(directory: Path, statement: str, has_guard: bool) -> str:
    hook = (
        f"[({statement}, open('steps', 'a').write('.')) for index in "
        f"range({STEP_COUNT} * int(weights['output'][1] > 1 and 0 in indices))]"
    )
    alarms: list[str] = []
    policy = create_site(directory, hook=hook, block_seconds=6.0)
    scorer = create_scorer(directory, policy, alarms.append)
    await scorer.check_template()
    guard = scorer._guard
    scorer._blocks = [block for block in scorer._blocks if 0 in block]
    for name, measure_free_bytes in guard._probes.items():
        guard._reserves[name] = (measure_free_bytes() - HEADROOM_BYTES) * has_guard
    weights = HONEST_WEIGHTS | {"output": np.array([1.0, 2.0])}
    await scorer.score_untrusted(create_request(weights))
    return f"{len((directory / 'steps').read_text()) * STEP_MEBIBYTES} MiB, {len(alarms)} alarms"


if __name__ == "__main__":
    for resource, statement in STATEMENTS.items():
        for has_guard in (False, True, True, True):
            with tempfile.TemporaryDirectory() as name:
                result = asyncio.run(measure_use(Path(name), statement, has_guard))
                print(f"{resource}, guard {has_guard}: {result}", flush=True)
