"""Decides which replica runs each study's search. Advice needs no consensus.

The followers share the searches equally, so their fitted models survive the leader. The leader runs
only the share of a follower that is absent or starved of CPU time, and the searches that it had as
a follower. No follower is sent a trial again that it has acknowledged.
"""

import asyncio
import dataclasses
import logging
import math
import time
from collections import Counter

from blindtune.coordinator.effects import ProposalRequest, ProposalResult
from blindtune.coordinator.runtime.proposal_pool import ProposalPool
from blindtune.coordinator.runtime.search_service import fetch_advice, fetch_log_indices
from blindtune.store.interface import LogStore

logger = logging.getLogger(__name__)

# The leader hands over one search at a time, and serves it while the follower fits its model.
TRANSFER_INTERVAL_SECONDS = 0.25
WARM_UP_SECONDS = 2.0
# A follower's exclusion doubles with each failure that follows within `MAX_RETRY_SECONDS`.
RETRY_SECONDS, MAX_RETRY_SECONDS = 5.0, 80.0
# A follower loses its searches if its workers are this many times slower than the leader's.
MAX_SLOWDOWN_RATIO = 4.0
_DISCOVERY_TIMEOUT_SECONDS = 0.3


def _omit_known_trials(request: ProposalRequest, log_index: int) -> ProposalRequest:
    """Return a request with a setup for a follower that has the trials at `log_index`."""
    is_changed = request.changed_rows["changed_index"] > log_index
    return dataclasses.replace(
        request,
        base_log_index=log_index,
        changed_numbers=request.changed_numbers[is_changed],
        changed_rows={name: rows[is_changed] for name, rows in request.changed_rows.items()},
    )


class SearchRouter:
    """Lives for one term. A replica name of None stands for the leader itself."""

    def __init__(self, store: LogStore, pool: ProposalPool, follower_count: int) -> None:
        self._store = store
        self._pool = pool
        self._follower_count = follower_count
        self.replica_names: dict[int, str | None] = dict.fromkeys(pool.log_indices)
        self._transfers: dict[int, tuple[str, asyncio.Task[None]]] = {}
        self._transfer_time = 0.0
        self._setup_study_index: int | None = None
        self._retry_times: dict[str, float] = {}
        self._retry_seconds: dict[str, float] = {}
        # By replica name and study index, the log index of the trials that the follower has.
        self._follower_indices: dict[tuple[str, int], int] = {}
        self._discovery = asyncio.create_task(self._discover_searches())

    async def _discover_searches(self) -> None:
        """Keep each study on the replica that answered its latest request."""
        latest_indices = dict(self._pool.log_indices)

        async def query_peer(name: str) -> None:
            async with asyncio.timeout(_DISCOVERY_TIMEOUT_SECONDS):
                log_indices = await fetch_log_indices(self._store, name)
            for study_index, log_index in log_indices.items():
                self._follower_indices[name, study_index] = log_index
                if log_index > latest_indices.get(study_index, 0):
                    latest_indices[study_index], self.replica_names[study_index] = log_index, name

        queries = map(query_peer, self._store.list_responsive_peers())
        await asyncio.gather(*queries, return_exceptions=True)

    async def answer_request(self, request: ProposalRequest) -> ProposalResult:
        """Return the result. One without advice makes the driver send a request with a setup."""
        await asyncio.shield(self._discovery)
        study_index, names = request.study_index, self.replica_names
        for ended_index in names.keys() - request.active_study_indices:
            del names[ended_index]
        if study_index not in names:
            names[study_index] = self._select_follower(request)
        if name := names[study_index]:
            result = await self._call_follower(name, request)
            if self._find_problem(result):
                names[study_index] = None
            return ProposalResult(study_index, None) if result.error else result
        is_due = time.monotonic() >= self._transfer_time or study_index == self._setup_study_index
        if is_due and study_index not in self._transfers:
            self._transfer_time = time.monotonic() + TRANSFER_INTERVAL_SECONDS
            self._setup_study_index, name = None, self._select_follower(request)
            if name and not request.setup:
                self._setup_study_index = study_index
                return ProposalResult(study_index, None)
            if name:
                task = asyncio.create_task(self._transfer_search(name, request))
                self._transfers[study_index] = name, task
        return await self._pool.answer_request(request)

    def _select_follower(self, request: ProposalRequest) -> str | None:
        """Return the usable follower with the fewest searches, unless it has its share."""
        counts = Counter(self.replica_names.values())
        counts.update(name for name, _ in self._transfers.values())
        names = [
            name
            for name in self._store.list_responsive_peers()
            if counts[name] < math.ceil(len(request.active_study_indices) / self._follower_count)
            and time.monotonic() >= self._retry_times.get(name, 0.0)
        ]
        return min(names, key=counts.__getitem__, default=None)

    def _find_problem(self, result: ProposalResult) -> str | None:
        if result.slowdown > MAX_SLOWDOWN_RATIO * self._pool.compute_slowdown():
            return f"its searches take {result.slowdown:.0f} times their CPU time"
        return result.error

    async def _call_follower(self, name: str, request: ProposalRequest) -> ProposalResult:
        key, indices = (name, request.study_index), self._follower_indices
        if request.setup and key in indices:
            request = _omit_known_trials(request, indices[key])
        result = await fetch_advice(self._store, name, request)
        if result.advice:
            indices[key] = request.log_index
        elif request.setup and not result.error:
            indices.pop(key, None)
        if problem := self._find_problem(result):
            self._exclude_follower(name, problem)
        return result

    def _exclude_follower(self, name: str, problem: str) -> None:
        now, retry_time = time.monotonic(), self._retry_times.get(name, -math.inf)
        if now >= retry_time:
            is_repeated = now < retry_time + MAX_RETRY_SECONDS
            seconds = 2 * self._retry_seconds[name] if is_repeated else RETRY_SECONDS
            self._retry_seconds[name] = seconds = min(seconds, MAX_RETRY_SECONDS)
            self._retry_times[name] = now + seconds
            logger.warning("moving searches away from replica %r: %s", name, problem)

    async def _transfer_search(self, name: str, request: ProposalRequest) -> None:
        try:
            result = await self._call_follower(name, request)
            if result.advice and not self._find_problem(result):
                await asyncio.sleep(WARM_UP_SECONDS)
                self.replica_names[request.study_index] = name
        except Exception:
            logger.exception("cannot transfer a search to replica %r", name)
        del self._transfers[request.study_index]

    def close(self) -> None:
        """Cancel the background work."""
        self._discovery.cancel()
        for _, task in self._transfers.values():
            task.cancel()
