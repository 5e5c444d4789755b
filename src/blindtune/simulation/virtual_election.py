"""Elections and resignations, with the timeouts of the etcd store and the production policy."""

import math
import random
from collections.abc import Sequence
from typing import Generic, Protocol, TypeVar

from blindtune.coordinator.leader.core import LeaderCore
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.simulation.virtual_loop import VirtualLoop
from blindtune.store.etcd.election import FAILURE_TIMEOUT_SECONDS, HEARTBEAT_INTERVAL_SECONDS

# If the lost replica's etcd member led too, etcd first elects another.
_ETCD_ELECTION_SECONDS = (0.5, 1.0)


class Candidate(Protocol):
    """A replica. It has a `core` while it believes that it leads."""

    core: LeaderCore | None

    @property
    def is_voting(self) -> bool: ...

    def load_state(self) -> CampaignState: ...

    def compute_priority(self, state: CampaignState) -> int: ...

    def resign_if_due(self, is_outranked: bool) -> bool: ...

    def start_term(self) -> None: ...

    def end_term(self, core: LeaderCore | None) -> None: ...


class TermStore(Protocol):
    term: int


CandidateType = TypeVar("CandidateType", bound=Candidate)


class VirtualElection(Generic[CandidateType]):
    """Call `update_leadership` once. It repeats at the interval of the heartbeats.

    Attributes:
        majority_outages: The intervals in which no majority of the replicas was available.
    """

    def __init__(
        self,
        loop: VirtualLoop,
        log: TermStore,
        replicas: Sequence[CandidateType],
        rng: random.Random,
    ) -> None:
        self.majority_outages: list[tuple[float, float]] = []
        self._loop = loop
        self._log = log
        self._replicas = replicas
        self._rng = rng
        self._election_time = loop.now

    def find_leader(self) -> CandidateType | None:
        """Return the replica that leads the current term, and that the others reach."""
        for replica in self._replicas:
            if replica.core and replica.core.term == self._log.term and replica.is_voting:
                return replica
        return None

    def update_leadership(self, repeats: bool = True) -> None:
        """Let an outranked leader resign, and elect one if the last has timed out."""
        now, leader, rng = self._loop.now, self.find_leader(), self._rng
        interval = HEARTBEAT_INTERVAL_SECONDS
        if repeats:
            self._loop.call_later(interval, self.update_leadership)
        voters = [replica for replica in self._replicas if replica.is_voting]
        if 2 * len(voters) <= len(self._replicas):
            self.majority_outages.append((now - interval, now + interval))
            self._election_time = math.inf
            if leader:
                leader.end_term(leader.core)
        elif leader and leader.core:
            priorities = {
                replica: replica.compute_priority(leader.core.state) for replica in voters
            }
            if leader.resign_if_due(priorities[leader] < max(priorities.values())):
                self._election_time = now
        elif self._election_time == math.inf:
            has_led_etcd = rng.random() < 1 / len(self._replicas)
            delay = FAILURE_TIMEOUT_SECONDS + has_led_etcd * rng.uniform(*_ETCD_ELECTION_SECONDS)
            self._election_time = now + delay * (len(self._replicas) > 1)
        elif now >= self._election_time:
            self._log.term += 1
            self._election_time, state = math.inf, voters[0].load_state()
            rng.shuffle(voters)
            max(voters, key=lambda replica: replica.compute_priority(state)).start_term()
