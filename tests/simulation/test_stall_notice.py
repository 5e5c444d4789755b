"""A study that waits for missing sites says so, at every replica."""

import asyncio
from pathlib import Path

import aiohttp

from blindtune.deployment.kits import load_user_kit
from blindtune.schema.api import ALLOW_STALE_HEADER, API_PREFIX
from blindtune.simulation.layout import USER_NAME, RunLayout
from tests.simulation.simulation_support import COMMAND
from tests.support.waiting import wait_until

SCENARIO_PATH = Path(__file__).parents[2] / "scenarios/faults/rolling_restart.toml"


async def fetch_first_notice(kit, replica):
    headers = {"Authorization": f"Bearer {kit.token}", ALLOW_STALE_HEADER: "true"}
    url, ssl_context = f"{replica.api_url}{API_PREFIX}/studies/chest", kit.create_ssl_context()
    async with asyncio.timeout(120), aiohttp.ClientSession(headers=headers) as session:
        while True:
            async with session.get(url, ssl=ssl_context) as response:
                if response.ok:
                    return (await response.json())["notice"]
            await asyncio.sleep(0.2)


async def test_every_replica_names_the_sites_that_a_study_waits_for(tmp_path):
    path, layout = tmp_path / "scenario.toml", RunLayout(tmp_path / "output")
    path.write_text(SCENARIO_PATH.read_text().replace("replica_count = 1", "replica_count = 3"))
    process = await asyncio.create_subprocess_exec(
        *COMMAND, "simulate", path, "--output-directory", layout.output_directory
    )
    try:
        await wait_until(layout.trace_directory.exists)
        kit = load_user_kit(layout.get_kit_directory("users", USER_NAME))
        for replica in kit.replicas:
            notice = await fetch_first_notice(kit, replica)
            assert str(notice).startswith("Waiting for site-8, site-9, site-10"), (
                replica.name,
                notice,
            )
    finally:
        process.terminate()
        await process.wait()
