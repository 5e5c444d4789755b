"""Frees etcd's space: compaction of its history, and recovery from a NOSPACE alarm.

Both need the root role in an external etcd with authentication. Without it the store keeps
running, and etcd's own auto-compaction or its administrator must free the space.
"""

import logging
from contextlib import suppress

from blindtune.store.etcd.client import EtcdClient, EtcdPermissionError, EtcdRequestError
from blindtune.store.etcd.messages import (
    ALARM,
    ALARM_DEACTIVATE,
    ALARM_NOSPACE,
    COMPACT,
    DEFRAGMENT,
)

logger = logging.getLogger(__name__)

_MAINTENANCE_TIMEOUT_SECONDS = 60.0


class SpaceReclaimer:
    """Methods may raise EtcdRequestError, and are safe to repeat on any replica."""

    def __init__(self, client: EtcdClient) -> None:
        self._client = client
        self._has_reported_denial = False

    async def compact_history(self, revision: int) -> None:
        """Free the pages of the values that were overwritten or deleted before `revision`."""
        try:
            await self._client.send_request(COMPACT, revision=revision)
        except EtcdPermissionError as error:
            self._report_denial(error)

    async def clear_alarms(self, revision: int) -> None:
        """Compact, shrink each member's database file below its quota, and accept writes again."""
        try:
            # Each step fails if another replica has done it, or if its member is down.
            with suppress(EtcdRequestError):
                await self._client.send_request(
                    COMPACT, _MAINTENANCE_TIMEOUT_SECONDS, revision=revision, physical=True
                )
            for endpoint in self._client.endpoints:
                if endpoint.raft_term is not None:
                    with suppress(EtcdRequestError):
                        await endpoint.send_request(
                            DEFRAGMENT, DEFRAGMENT.request_class(), _MAINTENANCE_TIMEOUT_SECONDS
                        )
            for alarm in (await self._client.send_request(ALARM)).alarms:
                if alarm.alarm == ALARM_NOSPACE:
                    await self._client.send_request(
                        ALARM, action=ALARM_DEACTIVATE, member_id=alarm.member_id, alarm=alarm.alarm
                    )
        except EtcdPermissionError as error:
            self._report_denial(error)

    def _report_denial(self, error: EtcdPermissionError) -> None:
        if not self._has_reported_denial:
            self._has_reported_denial = True
            logger.warning(
                "This etcd user may not compact (%s). Run etcd with --auto-compaction-retention=5m",
                error,
            )
