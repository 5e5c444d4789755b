"""One real campaign, whose log and ledgers the audit tests copy and alter."""

import asyncio
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import pytest

from blindtune.client import AsyncClient
from blindtune.deployment.kits import load_site_kit
from blindtune.deployment.provisioning import provision_consortium
from blindtune.privacy.planner import SiteBudget
from blindtune.schema.study import StudySpec, StudyState
from blindtune.simulation.cluster.replicas import reserve_addresses
from blindtune.site.core.effects import SiteRules
from blindtune.site.runtime.agent import SiteAgent
from tests.support.waiting import wait_until

OFFLINE_SITE = "aspen"
STUDY = StudySpec(
    name="study",
    trainer="trainer",
    search_space={"rate": {"type": "float", "low": 0.0, "high": 1.0}},
    trial_count=30,
    concurrent_trials=10,
    rung_epochs=(1, 3),
    seconds_per_epoch=0.01,
    deadline_base_seconds=120,
    total_noise=0.25,
    sampler="random",
)


@dataclass
class Campaign:
    log_path: Path
    data_directory: Path

    def get_site_log_path(self, site_name):
        return self.log_path.with_name(f"{site_name}.sqlite")


class InstantBackend:
    async def open(self, sink):
        self.sink = sink

    async def close(self):
        pass

    def start_trainings(self, batch):
        self.sink.report_results(batch.evaluation_ids, batch.codes[:, 0])

    def cancel_evaluations(self, evaluation_ids):
        pass

    def end_trials(self, trial_ids):
        pass


async def run_study(consortium, directory):
    rules = SiteRules(SiteBudget(1.0, 1000, 0.2), 0, lambda terms: None)
    agents = [
        SiteAgent(load_site_kit(kit), directory / kit.name, rules, InstantBackend())
        for kit in consortium.site_kit_directories
        if kit.name != OFFLINE_SITE
    ]
    tasks = [asyncio.create_task(agent.run()) for agent in agents]
    await wait_until(lambda: all(a.has_started.is_set() and a.core.is_synchronized for a in agents))
    async with AsyncClient(consortium.user_kit_directories["researcher"]) as client:
        await client.create_study(STUDY)
        while (await client.get_study(STUDY.name)).state != StudyState.COMPLETED:
            await asyncio.sleep(0.05)
        await wait_until(lambda: not len(agents[0].ledger.state.trials))
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
        await client.download_log(directory / "log.sqlite")


@pytest.fixture(scope="session")
def replica_addresses():
    with reserve_addresses(1) as addresses:
        yield addresses


@pytest.fixture(scope="session")
def campaign(tmp_path_factory, replica_addresses):
    return run_campaign(tmp_path_factory.mktemp("campaign"), replica_addresses)


def run_campaign(directory, replica_addresses, python_arguments=("-m", "blindtune")):
    """Exactly K sites run, and the audited site lacks the other member of its group."""
    consortium = provision_consortium(
        directory / "consortium",
        ["alder", OFFLINE_SITE, "birch", "cedar"],
        replica_addresses,
        minimum_cohort_size=3,
        group_size=2,
    )
    kit = consortium.replica_kit_directories[replica_addresses[0].name]
    command = [sys.executable, *python_arguments, "coordinator", kit]
    with subprocess.Popen([*command, "--data-directory", directory / "replica"]) as replica:
        try:
            asyncio.run(run_study(consortium, directory))
            export = [sys.executable, "-m", "blindtune", "export-log"]
            export += ["--kit", consortium.user_kit_directories["researcher"]]
            for name in ("alder", "birch"):
                subprocess.run([*export, directory / f"{name}.sqlite", "--site", name], check=True)
        finally:
            replica.terminate()
    return Campaign(directory / "log.sqlite", directory / "alder")
