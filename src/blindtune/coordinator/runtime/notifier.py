"""Sends the log's notifications to the operator's webhook, while this replica leads.

The log records each delivery, so the next leader sends what is left, and can repeat the last one.
"""

import asyncio
import contextlib
import logging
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
        seconds, is_first_check = self._webhook.stall_seconds / STALL_CHECKS_PER_TIMEOUT, True
        while True:
            await asyncio.sleep(max(seconds, POLL_INTERVAL_SECONDS))
            if is_leader := self._replica.is_leader:
                with _confine_errors():
                    for event in await self._find_stalls(is_first_check):
                        await self._replica.execute_command(AppendEvent(event))
            is_first_check = not is_leader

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

    async def _find_stalls(self, is_first_check: bool = False) -> list[StudyStalled]:
        """A study stalls again only after a further release.

        At its first check, a leader may not know yet why a study waits, so that check ends no wait.
        """
        events = []
        async with self._replica.read_state() as state:
            starts = state.notifications.wait_starts
            ended_indices = set() if is_first_check else set(starts)
            for study in state.running_studies.values():
                index, count = study.index, study.progress.release_count
                wait = find_wait(self._replica, state, study)
                is_reported = state.notifications.stalled_release_counts.get(index) == count
                reasons = _STALL_REASONS + (WaitReason.WORKERS,) * (not study.has_worker)
                if not wait or wait.reason not in reasons or is_reported:
                    continue
                ended_indices.discard(index)
                start_count, start_time = starts.get(index, (-1, 0.0))
                seconds = self._replica.get_time() - start_time if start_count == count else 0.0
                if seconds >= self._webhook.stall_seconds:
                    events.append(StudyStalled(index, wait.reason.value, wait.logged_notice))
                elif start_count != count:
                    events.append(StudyStalled(index, "", "", "started"))
        return events + [StudyStalled(index, "", "", "ended") for index in sorted(ended_indices)]


@contextlib.contextmanager
def _confine_errors() -> Iterator[None]:
    """No defect of a notification may stop the replica."""
    try:
        yield
    except UnavailableError:
        pass  # The term has ended.
    except Exception:
        logger.exception("cannot process the webhook's events")
