"""Records what a researcher's client gets back during a simulation, for `check_run.py`.

Usage: python experiments/promise_check/record_client.py OUTPUT_DIRECTORY
"""

import asyncio
import contextlib
import sys
import time
from pathlib import Path

from blindtune.client import AsyncClient
from blindtune.schema.api import UnavailableError


async def record_results(directory):
    """Download the first and the last study's evaluations every 2 s, until the campaign ends."""
    record_directory = Path(f"{directory}.client")
    while not (directory / "run/traces").exists():
        await asyncio.sleep(1)
    record_directory.mkdir()
    kit_directory = directory / "run/consortium/kits/users/researcher"
    async with AsyncClient(kit_directory, timeout_seconds=5, attempt_timeout_seconds=2) as client:
        while not (directory / "run/campaign").exists():
            with contextlib.suppress(UnavailableError):
                names = [study.name for study in await client.list_studies()]
                for name in {*names[:1], *names[-1:]}:
                    content = (await client.download_evaluations(name)).encode_npz()
                    (record_directory / f"{time.time():.2f}-{name}.npz").write_bytes(content)
            await asyncio.sleep(2)


asyncio.run(record_results(Path(sys.argv[1])))
