"""Sends a site's alarms to its administrator's own webhook. The coordinator never gets them."""

import asyncio
import contextlib
import logging
from pathlib import Path

import msgspec

from blindtune.deployment.webhook import Webhook, WebhookDispatcher, WebhookEvent
from blindtune.schema.errors import BlindtuneError
from blindtune.site.ledger.file import LedgerFile
from blindtune.site.runtime.agent import SiteAgent
from blindtune.site.runtime.status import get_ledger_path
from blindtune.site.training.checksums import read_json_file, write_json_file
from blindtune.site.training.directories import compute_path_key

POLL_INTERVAL_SECONDS = 2.0
DELIVERED_FILE_NAME = "delivered-alarms.json"

logger = logging.getLogger(__name__)


class DeliveredAlarms(msgspec.Struct):
    event_ids: set[str] = set()


async def deliver_alarms(agent: SiteAgent, webhook: Webhook) -> None:
    """Send each alarm once, however often it repeats, until `site clear-alarms` removes it."""
    await agent.has_opened_ledger.wait()
    dispatcher, path = WebhookDispatcher(webhook), agent.data_directory / DELIVERED_FILE_NAME
    delivered = DeliveredAlarms()
    with contextlib.suppress(OSError, BlindtuneError):  # The alarms are then sent again.
        delivered = await asyncio.to_thread(read_json_file, path, DeliveredAlarms)
    while True:
        try:
            events = await asyncio.to_thread(_read_events, agent.data_directory)
            delivered.event_ids &= {event.event_id for event in events}
            for event in dispatcher.select_due_events(events):
                if event.event_id in delivered.event_ids:
                    continue
                if await dispatcher.try_delivery(event):
                    delivered.event_ids.add(event.event_id)
                    await asyncio.to_thread(write_json_file, path, delivered)
        except (OSError, BlindtuneError) as error:
            logger.warning("cannot process the webhook's alarms: %s", error)
        await asyncio.sleep(POLL_INTERVAL_SECONDS)


def _read_events(data_directory: Path) -> list[WebhookEvent]:
    with LedgerFile(get_ledger_path(data_directory)) as file:
        name, alarms = file.owner.site_name, file.read_alarms()
        return [
            WebhookEvent(
                compute_path_key(name, alarm.message, alarm.first_time),
                "alarm",
                alarm.first_time,
                f"Alarm at site {name!r}: {alarm.message}",
                {"consortium": file.owner.consortium, "alarm": "site_alarm", "site": name},
            )
            for alarm in alarms
        ]
