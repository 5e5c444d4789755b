"""Replica processes and site agents on this machine, for `rehearse` and `sandbox`."""

import asyncio
import contextlib
import sys
from collections.abc import AsyncIterator
from pathlib import Path
from typing import NamedTuple

from blindtune.client import AsyncClient
from blindtune.concurrency import run_until_first_exit
from blindtune.deployment.kit_export import Consortium
from blindtune.schema.api import Study
from blindtune.schema.errors import BlindtuneError, InputError
from blindtune.site.runtime.agent import SiteAgent
from blindtune.site.training.study_table import StudyTable
from blindtune.site.training.subprocess_backend import SubprocessBackend
from blindtune.store.etcd import launcher

USER_NAME = "researcher"
POLL_INTERVAL_SECONDS = 0.2
TIMEOUT_SECONDS = 120.0


class LocalSite(NamedTuple):
    agent: SiteAgent
    backend: SubprocessBackend

    async def wait_for_trainers(self) -> None:
        """Raise InputError if a trainer fails its first health check."""
        await self.agent.has_started.wait()
        for trainer_id, health in self.backend.health.items():
            if not health.is_offered:
                raise InputError(
                    f"trainer {trainer_id.name!r} fails its health check {health.error}"
                )
        for trainer_id, scorer in self.backend.scorers.items():
            if scorer.error:
                raise InputError(f"trainer {trainer_id.name!r} {scorer.error}")

    async def wait_for_model(self, study: Study) -> None:
        """A site that has missed the winner's confirmation trains it only after the study's end."""
        table = StudyTable(self.agent.data_directory)

        def has_result() -> bool:
            rows, _ = table.read_rows()
            return any(row.result and row.study_id.name == study.name for row in rows)

        is_member = self.agent.kit.roster.get_dataset(study.dataset or "").active_mask[
            self.agent.kit.site_index
        ]
        while is_member and (
            (study.recommendation and not has_result()) or self.backend.models.is_busy()
        ):
            await asyncio.sleep(POLL_INTERVAL_SECONDS)


def create_client(consortium: Consortium) -> AsyncClient:
    return AsyncClient(consortium.user_kit_directories[USER_NAME], timeout_seconds=TIMEOUT_SECONDS)


async def wait_for_connections(client: AsyncClient) -> None:
    while not all(site.is_connected or not site.is_active for site in await client.list_sites()):
        await asyncio.sleep(POLL_INTERVAL_SECONDS)


@contextlib.asynccontextmanager
async def start_replicas(
    consortium: Consortium, data_directory: Path, log_path: Path
) -> AsyncIterator[list[asyncio.subprocess.Process]]:
    """Yield the processes once one leads. Each has a directory of its name in `data_directory`."""
    processes = []
    try:
        with log_path.open("ab") as log_file:
            for name, kit_directory in consortium.replica_kit_directories.items():
                process = await asyncio.create_subprocess_exec(
                    *launcher.wrap_command(sys.executable, "-P", "-m", "blindtune"),
                    *("coordinator", kit_directory),
                    *("--data-directory", data_directory / name, "--proposal-workers", "1"),
                    stderr=log_file,
                )
                processes.append(process)
        async with create_client(consortium) as client:
            await run_until_first_exit(
                client.list_sites(), *(raise_on_exit([item], log_path) for item in processes)
            )
        yield processes
    finally:
        for process in processes:
            with contextlib.suppress(ProcessLookupError):
                process.terminate()
        for process in processes:
            await process.wait()


async def raise_on_exit(processes: list[asyncio.subprocess.Process], log_path: Path) -> None:
    """Raise `BlindtuneError` once all `processes` have exited."""
    *_, exit_code = [await process.wait() for process in processes]
    last_line = log_path.read_text(errors="replace").rstrip().rpartition("\n")[2]
    raise BlindtuneError(
        f"the coordinator exited with code {exit_code}: {last_line.removeprefix('error: ')}"
    )
