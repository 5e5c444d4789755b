"""Twelve agent processes and a replica process, of which some change their trainer's code."""

import asyncio
import contextlib
import subprocess
import sys

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.client import AsyncClient
from blindtune.deployment.provisioning import provision_consortium
from blindtune.schema.api import UnavailableError
from blindtune.schema.errors import InputError
from blindtune.schema.study import StudySpec, StudyState
from blindtune.simulation.cluster.replicas import reserve_addresses
from blindtune.site.runtime.status import read_status
from tests.support.waiting import wait_until

SITE_NAMES = [f"site-{index:02}" for index in range(12)]
EDITING_SITES = SITE_NAMES[:3]
# A study's second rung waits while the file `hold` exists.
TRAINER = """
import os, time
def train(params, epochs, completed_epochs, checkpoint_directory, study_name):
    while study_name and completed_epochs and os.path.exists("hold"):
        open("is-held", "w").close()
        time.sleep(0.05)
    import scoring
    (checkpoint_directory / "model").write_text(str(epochs))
    return scoring.SCORE
"""
ENTRY = """
function = "trainer:train"
settings.x = { type = "float", low = 0.0, high = 1.0 }
"""
POLICY = f"""
epsilon = 1e9
minimum_total_noise = 0.0
validation_records = 100000
[trainers.model]{ENTRY}"""
PREVIOUS_ENTRY = f"""
[trainers.model-1]
previous_version_of = "model"
code_directory = "v1"{ENTRY}"""
SPEC = StudySpec(
    name="first",
    trainer="model",
    search_space={"x": {"type": "float", "low": 0.0, "high": 1.0}},
    trial_count=4,
    rung_epochs=(1, 2, 3),
    seconds_per_epoch=20,
    total_noise=0.001,
    sampler="random",
)


def write_code(directory, score):
    directory.mkdir(exist_ok=True)
    (directory / "trainer.py").write_text(TRAINER)
    write_score(directory, score)


def write_score(directory, score):
    (directory / "scoring.new").write_text(f"SCORE = {score}\n")
    (directory / "scoring.new").replace(directory / "scoring.py")


class Deployment:
    def __init__(self, directory, stack):
        self.directory, self._stack, self._processes = directory, stack, {}
        (address,) = stack.enter_context(reserve_addresses(1))
        groups = [index // 4 for index in range(12)]
        kits = provision_consortium(directory / "consortium", SITE_NAMES, [address], groups=groups)
        self.user_kit = kits.user_kit_directories["researcher"]
        self._site_kits = dict(zip(SITE_NAMES, kits.site_kit_directories, strict=True))
        replica_kit = kits.replica_kit_directories[address.name]
        self._start_process("replica", "coordinator", replica_kit, "--proposal-workers=1")
        for name in SITE_NAMES:
            write_code(directory / name, 0.8)

    def _start_process(self, name, *arguments):
        command = [sys.executable, "-m", "blindtune", *arguments]
        command += ["--data-directory", self.directory / name / "data"]
        with (self.directory / f"{name}.log").open("ab") as log:
            process = self._processes[name] = subprocess.Popen(command, stdout=log, stderr=log)
        self._stack.enter_context(process)
        self._stack.callback(process.terminate)

    def restart_site(self, name, policy):
        if process := self._processes.get(name):
            process.terminate()
            process.wait()
        (path := self.directory / name / "policy.toml").write_text(policy)
        self._start_process(name, "site", "run", self._site_kits[name], "--policy", path)

    async def start_held_study(self, client, spec):
        for name in SITE_NAMES:
            (self.directory / name / "hold").touch()
        study = await client.create_study(spec)
        await wait_until(lambda: len(list(self.directory.glob("*/is-held"))) >= 8)
        return study

    def release_trainings(self):
        for name in SITE_NAMES:
            (self.directory / name / "hold").unlink()


@pytest.fixture
async def running(tmp_path):
    with contextlib.ExitStack() as stack:
        deployment = Deployment(tmp_path, stack)
        for name in SITE_NAMES:
            deployment.restart_site(name, POLICY)
        async with AsyncClient(deployment.user_kit) as client:
            await wait_for_versions(client, [(12, 0)])
            yield deployment, client
    assert [path for path in tmp_path.glob("*.log") if "Traceback" in path.read_text()] == []


async def wait_for_versions(client, expected_counts):
    """Return the versions once each has the expected counts of current and previous sites."""
    async with asyncio.timeout(120):
        while True:
            versions = [
                item for offer in (await client.list_offers())[:1] for item in offer.versions
            ]
            counts = [(len(item.current_sites), len(item.previous_sites)) for item in versions]
            if counts == expected_counts:
                return [item.version for item in versions]
            await asyncio.sleep(0.1)


async def finish_study(client, name, expected_score):
    """Return the evaluations, after checking that every release has only `expected_score`."""
    async with asyncio.timeout(180):
        assert (await client.wait_for_study(name, 0.2)).state == StudyState.COMPLETED
    evaluations = await client.download_evaluations(name)
    is_released = ~np.isnan(evaluations.means)
    assert is_released[evaluations.rungs == 2].any()
    assert evaluations.means[is_released] == pytest.approx(expected_score, abs=0.005)
    return evaluations


async def test_no_score_of_three_sites_that_edit_their_trainer_is_released(running):
    deployment, client = running
    study = await deployment.start_held_study(client, SPEC)
    for name in EDITING_SITES:
        write_score(deployment.directory / name, 0.2)
    deployment.release_trainings()

    evaluations = await finish_study(client, SPEC.name, 0.8)

    assert not (evaluations.cohorts[evaluations.rungs == 2, 0] & 0b111).any()
    pinned_version, edited_version = await wait_for_versions(client, [(9, 0), (3, 0)])
    assert study.trainer_version == pinned_version
    command = [sys.executable, "-m", "blindtune", "status", "--kit", deployment.user_kit]
    rows = subprocess.run(command, capture_output=True, text=True).stdout.splitlines()
    assert any(pinned_version in row and "9 / 12" in row for row in rows)
    assert any(edited_version in row and "3 / 12" in row for row in rows)
    for name in SITE_NAMES:
        status = read_status(deployment.directory / name / "data")
        has_alarm = any("scoring.py" in alarm.message for alarm in status.alarms)
        assert has_alarm == (name in EDITING_SITES)
        assert status.trainings["failed"] == 0
    with pytest.raises(InputError, match=f"9 do not run version {edited_version}"):
        await client.create_study(replace(SPEC, name="edited", trainer_version=edited_version))


async def test_a_new_version_is_rolled_out_while_an_older_study_finishes(running):
    deployment, client = running
    old_study = await deployment.start_held_study(client, SPEC)
    for name in SITE_NAMES:
        write_score(deployment.directory / name, 0.6)
    async with asyncio.timeout(60):
        while "Waiting for sites that run" not in (
            (await client.get_study(SPEC.name)).notice or ""
        ):
            await asyncio.sleep(0.1)
    for name in SITE_NAMES:
        write_code(deployment.directory / name / "v1", 0.8)
        deployment.restart_site(name, POLICY + PREVIOUS_ENTRY)
    versions = await wait_for_versions(client, [(12, 0), (0, 12)])
    new_study = await client.create_study(replace(SPEC, name="second"))
    deployment.release_trainings()

    assert [new_study.trainer_version, old_study.trainer_version] == versions
    await finish_study(client, "first", 0.8)
    await finish_study(client, "second", 0.6)


async def test_a_study_that_precedes_every_site_pins_a_version(tmp_path):
    with contextlib.ExitStack() as stack:
        deployment = Deployment(tmp_path, stack)
        async with AsyncClient(deployment.user_kit) as client:
            await client.list_studies()
            async with AsyncClient(deployment.user_kit, timeout_seconds=5) as early_client:
                with pytest.raises(UnavailableError, match="no site has declared a version"):
                    await early_client.create_study(SPEC)
            deployment.restart_site(SITE_NAMES[0], POLICY)
            (version,) = await wait_for_versions(client, [(1, 0)])
            await client.create_study(SPEC)
            assert (await client.get_study(SPEC.name)).trainer_version == version
