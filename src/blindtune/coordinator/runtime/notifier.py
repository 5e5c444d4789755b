"""Sends the log's notifications to the operator's webhook, while this replica leads.

The log records each delivery, so the next leader sends what is left, and can repeat the last one.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Iterator

from blindtune.concurrency import run_until_first_exit
from blindtune.coordinator.api.context import ReplicaInterface
from blindtune.coordinator.api.waiting import find_wait
from blindtune.coordinator.leader.commands import AppendEvent
from blindtune.deployment.webhook import Webhook, WebhookDispatcher, WebhookEvent
from blindtune.protocol.records import NotificationsEnded, StudyStalled
from blindtune.schema.api import UnavailableError, WaitReason

POLL_INTERVAL_SECONDS = 0.5
STALL_CHECKS_PER_TIMEOUT = 20
# A study that waits for slots, other studies, its researcher or a running job has no fault.
_STALL_REASONS = (
    WaitReason.SITES,
    WaitReason.TRAINER,
    WaitReason.BUDGET,
    WaitReason.SEARCH,
    WaitReason.NEW_ROSTER,
    WaitReason.MODELS,
)

logger = logging.getLogger(__name__)


class Notifier:
    """Runs beside the leader's steps, and holds the state only to read it."""

    def __init__(self, replica: ReplicaInterface, webhook: Webhook) -> None:
        self._replica = replica
        self._webhook = webhook
        self._dispatcher = WebhookDispatcher(webhook)
        # By study index and release count, when the study was first seen to wait.
        self._wait_start_times: dict[tuple[int, int], float] = {}

    async def run(self) -> None:
        """Serve until cancelled."""
        await run_until_first_exit(self._repeat_deliveries(), self._repeat_stall_checks())

    async def _repeat_deliveries(self) -> None:
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            if self._replica.is_leader:
                with _confine_errors():
                    await self._deliver_notifications()

    async def _repeat_stall_checks(self) -> None:
        seconds = self._webhook.stall_seconds / STALL_CHECKS_PER_TIMEOUT
        while True:
            await asyncio.sleep(max(seconds, POLL_INTERVAL_SECONDS))
            if not self._replica.is_leader:
                self._wait_start_times.clear()
                continue
            with _confine_errors():
                for event in await self._find_stalls():
                    await self._replica.execute_command(AppendEvent(event))

    async def _deliver_notifications(self) -> None:
        data, events, log_indices = {"consortium": self._replica.kit.roster.consortium}, [], {}
        async with self._replica.read_state() as state:  # Its exit waits for their commit.
            for log_index, item in state.notifications.pending.items():
                unix_time = state.wall_clock.convert_time(item.time)
                events.append(
                    WebhookEvent(
                        item.event_id, item.type, unix_time, item.text, data | item.details
                    )
                )
                log_indices[item.event_id] = log_index
        for event in self._dispatcher.select_due_events(events):
            if self._replica.is_leader and await self._dispatcher.try_delivery(event):
                record = NotificationsEnded([log_indices[event.event_id]])
                await self._replica.execute_command(AppendEvent(record))

    async def _find_stalls(self) -> list[StudyStalled]:
        """A study stalls again only after a further release."""
        now, start_times, events = time.monotonic(), {}, []
        async with self._replica.read_state() as state:
            for study in state.running_studies.values():
                key = study.index, study.progress.release_count
                wait = find_wait(self._replica, state, study)
                is_reported = state.notifications.stalled_release_counts.get(key[0]) == key[1]
                reasons = _STALL_REASONS + (WaitReason.WORKERS,) * (not study.has_worker)
                if wait and wait.reason in reasons and not is_reported:
                    start_times[key] = self._wait_start_times.get(key, now)
                    if now - start_times[key] >= self._webhook.stall_seconds:
                        events.append(
                            StudyStalled(study.index, wait.reason.value, wait.logged_notice)
                        )
        self._wait_start_times = start_times
        return events


@contextlib.contextmanager
def _confine_errors() -> Iterator[None]:
    """No defect of a notification may stop the replica."""
    try:
        yield
    except UnavailableError:
        pass  # The term has ended.
    except Exception:
        logger.exception("cannot process the webhook's events")
