"""Leader election: a compare-and-swap of the `leader` key, guided by a failure detector.

No timeout here affects safety, which comes from the comparisons in each append.
"""

import asyncio
import logging
import math
import secrets
import time
from collections.abc import Callable
from contextlib import suppress

from blindtune.store.change_signal import ChangeSignal
from blindtune.store.etcd.client import EtcdRequestError
from blindtune.store.etcd.committed_log import CommittedLog
from blindtune.store.etcd.peers import Peer, ReplicaStatus
from blindtune.store.etcd.replay import ReplayProgress
from blindtune.store.etcd.tail import EtcdTail, LeaderRecord, TailState
from blindtune.store.interface import Leadership

logger = logging.getLogger(__name__)

HEARTBEAT_INTERVAL_SECONDS = 0.2
# A leader that is silent for this long, both in etcd and on its archive port, is replaced.
FAILURE_TIMEOUT_SECONDS = 0.6
# A leader that cannot write to etcd, or whose caller's event loop is blocked, for this long ends
# its term, and is replaced even if it still responds on its archive port.
STALL_TIMEOUT_SECONDS = 5.0
_HEARTBEAT_TIMEOUT_SECONDS = 2.0
# A replica that lacks more entries than this is catching up, not following.
REPLAY_ENTRY_COUNT = 200
# A replica leaves a vacant term for this long to the replicas with a higher priority.
_PRIORITY_DELAY_SECONDS = 3.0


class Election:
    """This replica's view of the leadership, and its own term.

    Attributes:
        own_record: The record of the term that this replica leads, if any.
        caller_time: The `time.monotonic()` at which the caller's event loop last ran.
        priority, is_priority_stale: The values of `LogStore.set_priority`.
    """

    def __init__(
        self,
        name: str,
        tail: EtcdTail,
        log: CommittedLog,
        peers: list[Peer],
        signal: ChangeSignal,
        describe_conflict: Callable[[], str | None],
    ) -> None:
        self._name = name
        self._tail = tail
        self._log = log
        self._peers = {peer.name: peer for peer in peers}
        self._signal = signal
        self._describe_conflict = describe_conflict
        self.replay = ReplayProgress()
        self._session = secrets.token_bytes(16)
        self._state: TailState | None = None
        self._observation_count = 0
        self._heartbeat_time = 0.0
        self._confirmation_time = 0.0
        self._write_time = 0.0
        self.own_record: LeaderRecord | None = None
        self.caller_time = time.monotonic()
        self.priority = 0
        self.is_priority_stale = False

    @property
    def leading_term(self) -> int | None:
        record = self.own_record
        return None if record is None else record.term

    def get_leader_name(self) -> str | None:
        """May be called from any thread."""
        if self.own_record is not None:
            return self._name
        state = self._state
        is_recent = not self._has_stalled(self._heartbeat_time)
        return (
            state.leader.name if state and is_recent and state.leader.name != self._name else None
        )

    def is_outranked(self, includes_stale: bool = True) -> bool:
        """May be called from any thread."""
        statuses = self._get_recent_statuses()
        unreached_names = self._peers.keys() - statuses.keys()
        return any(
            (status.priority > self.priority and (includes_stale or not status.is_priority_stale))
            or any(status.peer_priorities.get(name, 0) > self.priority for name in unreached_names)
            for status in statuses.values()
        )

    def get_peer_priorities(self) -> dict[str, int]:
        """Return `ReplicaStatus.peer_priorities`."""
        statuses = self._get_recent_statuses().items()
        return {name: status.priority for name, status in statuses if not status.is_priority_stale}

    def _get_recent_statuses(self) -> dict[str, ReplicaStatus]:
        expiry_time = time.monotonic() - FAILURE_TIMEOUT_SECONDS
        return {
            name: status
            for name, peer in self._peers.items()
            if (status := peer.status) and peer.status_time > expiry_time
        }

    def is_heartbeat_late(self) -> bool:
        """Return whether this follower should look for the leader more often."""
        return (
            not self.own_record
            and time.monotonic() - self._heartbeat_time > FAILURE_TIMEOUT_SECONDS / 2
        )

    def may_be_stale(self, state: TailState) -> bool:
        """Return whether `state` precedes the observed one, or has long had no heartbeat."""
        if self._state is None:
            return False
        timeout = _HEARTBEAT_TIMEOUT_SECONDS + self._tail.extra_seconds
        is_silent = time.monotonic() - self._heartbeat_time > timeout
        return state.version < self._state.version or (state == self._state and is_silent)

    def count_missing_entries(self) -> int:
        """Return how far this replica's log is behind etcd's, as last observed."""
        state = self._state
        return max(state.head.index - self._log.head.index, 0) if state else 0

    def describe_problem(self) -> str | None:
        """Return why this replica is no candidate. May be called from any thread."""
        if problem := self._describe_fault():
            return problem
        if (missing_count := self.count_missing_entries()) > REPLAY_ENTRY_COUNT:
            return f"its log lacks the last {missing_count} entries"
        if self.replay.is_replaying and not self.own_record:
            applied_count = max(self.replay.applied_index or 0, 0)
            return f"it has replayed {applied_count} of {self._log.head.index} log entries"
        return None

    def _describe_fault(self) -> str | None:
        """Return why this replica must not continue a term."""
        if time.monotonic() - self.caller_time > STALL_TIMEOUT_SECONDS:
            return "the event loop is blocked"
        return self._log.archive.describe_stall() or self._describe_conflict()

    def observe_state(self, state: TailState) -> None:
        if self._state is not None and state.version < self._state.version:
            return  # A read from a member that lags.
        previous = self._state
        if (
            not previous
            or state.version > previous.version
            or state.head.index > previous.head.index
        ):
            self._heartbeat_time = time.monotonic()
        peer = self._peers.get(state.leader.name or "")
        if peer and peer.status and peer.status.leading_term == state.leader.term:
            self._confirmation_time = peer.status_time
        self._state = state
        self._observation_count += 1
        self.replay.observe_head(state.head.index, time.monotonic())
        self._log.record_term(state.leader.term)
        self._signal.notify_waiters()

    async def acquire_leadership(self) -> Leadership:
        self.end_term("a new term was requested")
        vacant_since = math.inf
        while True:
            state = await self._wait_for_observation()
            # Only a replica that has applied the whole log is a candidate, so it can lead at once.
            if (
                state.head != self._log.head
                or self.describe_problem()
                or not self._is_vacant(state)
            ):
                vacant_since = math.inf
                continue
            vacant_since = min(vacant_since, time.monotonic())
            if self.is_outranked() and time.monotonic() < vacant_since + _PRIORITY_DELAY_SECONDS:
                continue
            record = LeaderRecord(state.leader.term + 1, self._name, self._session)
            with suppress(EtcdRequestError):
                if await self._tail.claim_term(state, record):
                    logger.info("Replica %s leads term %d", self._name, record.term)
                    self.own_record = record
                    self.record_write()
                    self._log.record_term(record.term)
                    return Leadership(record.term, state.head.index)

    def record_write(self) -> None:
        self._write_time = time.monotonic()

    def end_term(self, reason: str, record: LeaderRecord | None = None) -> None:
        """Stop leading. If `record` is given, do so only if it is still this replica's term."""
        if self.own_record is not None and record in (None, self.own_record):
            logger.info("Replica %s ends term %d: %s", self._name, self.own_record.term, reason)
            self.own_record = None
            self._signal.notify_waiters()

    async def resign_term(self, timeout: float, reason: str = "it resigned") -> None:
        """Stop leading, and let the others take over without their failure timeout."""
        if record := self.own_record:
            self.end_term(reason)
            with suppress(EtcdRequestError):
                await self._tail.replace_leader(record, LeaderRecord(record.term), timeout)

    async def send_heartbeats(self) -> None:
        """Send heartbeats whenever this replica leads. Runs until it is cancelled."""
        while True:
            await asyncio.sleep(HEARTBEAT_INTERVAL_SECONDS)
            if (record := self.own_record) is None:
                continue
            if fault := self._describe_fault():
                await self.resign_term(_HEARTBEAT_TIMEOUT_SECONDS, fault)
            elif self._has_stalled(self._write_time):
                self.end_term("etcd has no quorum or is unreachable")
            else:
                with suppress(EtcdRequestError):
                    if await self._tail.replace_leader(record, record, _HEARTBEAT_TIMEOUT_SECONDS):
                        self.record_write()
                    else:
                        self.end_term("another replica leads", record)

    async def _wait_for_observation(self) -> TailState:
        count = self._observation_count
        await self._signal.wait_until(lambda: self._observation_count > count)
        assert self._state is not None
        return self._state

    def _is_vacant(self, state: TailState) -> bool:
        if state.leader.name is None or state.leader.session == self._session:
            return True
        silence_seconds = time.monotonic() - max(self._heartbeat_time, self._confirmation_time)
        return silence_seconds > FAILURE_TIMEOUT_SECONDS or self._has_stalled(self._heartbeat_time)

    def _has_stalled(self, write_time: float) -> bool:
        return time.monotonic() - write_time > STALL_TIMEOUT_SECONDS + self._tail.extra_seconds
