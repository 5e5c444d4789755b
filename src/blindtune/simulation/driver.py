"""Acts as the researcher: submits a scenario's studies through the client and collects results."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, TypeVar

from blindtune.client import AsyncClient
from blindtune.schema.api import NotFoundError, StudyConflictError, UnavailableError
from blindtune.schema.errors import BlindtuneError
from blindtune.schema.evaluations import EvaluationColumns
from blindtune.schema.life_cycle import StudyPhase
from blindtune.simulation.campaign import SimulatedStudy
from blindtune.simulation.campaign_record import CampaignRecord
from blindtune.simulation.clock import CampaignClock
from blindtune.simulation.layout import USER_NAME, RunLayout
from blindtune.simulation.progress import ProgressDisplay
from blindtune.simulation.scenario import Scenario
from blindtune.simulation.scenario_faults import CancelStudy

logger = logging.getLogger(__name__)

T = TypeVar("T")

POLL_INTERVAL_SECONDS = 0.5
# A listing costs the leader time for each study, so large campaigns are polled less often.
POLL_SECONDS_PER_STUDY = 0.02
STARTUP_TIMEOUT_SECONDS = 300.0
COLLECTION_TIMEOUT_SECONDS = 60.0


def create_polling_client(layout: RunLayout) -> AsyncClient:
    """Return a client that gives up quickly, since a paused replica never answers."""
    kit_directory = layout.get_kit_directory("users", USER_NAME)
    return AsyncClient(kit_directory, timeout_seconds=5.0, attempt_timeout_seconds=2.0)


async def retry_request(request: Callable[..., Awaitable[T]], *arguments: Any) -> T:
    """Repeat an idempotent request until the coordinator serves it."""
    while True:
        with contextlib.suppress(UnavailableError):
            return await request(*arguments)


class CampaignDriver:
    """Call `wait_for_sites`, `run_studies` and `collect_results`, in that order."""

    def __init__(
        self,
        scenario: Scenario,
        studies: Sequence[SimulatedStudy],
        layout: RunLayout,
        client: AsyncClient,
        clock: CampaignClock,
        display: ProgressDisplay,
    ) -> None:
        self._scenario = scenario
        self._studies = studies
        self._layout = layout
        self._client = client
        self._clock = clock
        self._display = display
        self._end_time = 0.0

    async def wait_for_leader(self) -> None:
        try:
            async with asyncio.timeout(STARTUP_TIMEOUT_SECONDS):
                await retry_request(self._client.get_status)
        except TimeoutError as error:
            raise BlindtuneError(
                f"no replica became the leader within {STARTUP_TIMEOUT_SECONDS:g} s; "
                f"see the logs in {self._layout.log_directory}"
            ) from error

    async def wait_for_sites(self) -> None:
        """Wait until all online sites have connected, and start the campaign's clock."""
        site_count, connected_count = len(self._scenario.list_online_sites()), 0
        try:
            async with asyncio.timeout(STARTUP_TIMEOUT_SECONDS):
                while connected_count < site_count:
                    await asyncio.sleep(0.1)
                    status = await retry_request(self._client.get_status)
                    connected_count = status.connected_site_count
                    self._display.show_startup(connected_count, site_count)
        except TimeoutError as error:
            raise BlindtuneError(
                f"{connected_count} of {site_count} sites connected within "
                f"{STARTUP_TIMEOUT_SECONDS:g} s; see the logs in {self._layout.log_directory}"
            ) from error
        self._clock.start_campaign()

    async def run_studies(self) -> None:
        """Return when every study is terminal, or at the scenario's time limit."""
        cancellations = [fault for fault in self._scenario.faults if isinstance(fault, CancelStudy)]
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(self._cancel_study(fault)) for fault in cancellations]
            tasks.append(group.create_task(self._submit_studies()))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._scenario.time_limit_seconds):
                    await self._watch_studies()
            self._end_time = time.time()
            for task in tasks:
                task.cancel()

    async def _submit_studies(self) -> None:
        for study in sorted(self._studies, key=lambda study: study.arrival_seconds):
            await self._clock.sleep_until(study.arrival_seconds)
            await retry_request(self._client.create_study, study.spec)

    async def _cancel_study(self, fault: CancelStudy) -> None:
        """Cancel a study as soon as it exists. One that has ended stays as it is."""
        await self._clock.sleep_until(fault.at_seconds)
        logger.info("%.1f s: %s: %r", self._clock.get_elapsed_seconds(), fault.kind, fault.study)
        with contextlib.suppress(StudyConflictError):
            while True:
                try:
                    await retry_request(self._client.cancel_study, fault.study)
                    return
                except NotFoundError:
                    await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _watch_studies(self) -> None:
        unfinished_names = {study.spec.name for study in self._studies}
        while unfinished_names:
            await asyncio.sleep(POLL_INTERVAL_SECONDS + POLL_SECONDS_PER_STUDY * len(self._studies))
            try:
                status, studies = await self._client.get_status(), await self._client.list_studies()
            except UnavailableError:
                self._display.show_outage(self._clock.get_elapsed_seconds())
                continue
            self._display.show_campaign(self._clock.get_elapsed_seconds(), status, studies)
            unfinished_names -= {
                study.name
                for study in studies
                if study.state.is_terminal and study.phase != StudyPhase.CANCELLING
            }

    async def collect_results(self) -> tuple[CampaignRecord, list[EvaluationColumns]]:
        """Download the studies of the scenario that exist, in the scenario's order."""
        async with AsyncClient(
            self._layout.get_kit_directory("users", USER_NAME),
            timeout_seconds=COLLECTION_TIMEOUT_SECONDS,
        ) as client:
            studies_by_name = {study.name: study for study in await client.list_studies()}
            names = [
                study.spec.name for study in self._studies if study.spec.name in studies_by_name
            ]
            record = CampaignRecord(
                start_time=self._clock.start_time,
                end_time=self._end_time,
                studies=[studies_by_name[name] for name in names],
                recommendations=[await client.list_recommendations(name) for name in names],
            )
            return record, [await client.download_evaluations(name) for name in names]
