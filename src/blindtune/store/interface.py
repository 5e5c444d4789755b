"""The replicated log that the coordinator's state is a fold over."""

from collections.abc import Callable, Coroutine, Sequence
from typing import NamedTuple, Protocol, TypeAlias

from blindtune.clock_reading import ClockReading
from blindtune.schema.errors import BlindtuneError

RequestHandler: TypeAlias = Callable[[bytes], Coroutine[None, None, bytes]]


class LogEntry(NamedTuple):
    """A committed entry. Indices start at 1 and have no gaps."""

    index: int  # type: ignore[assignment]  # shadows tuple.index
    payload: bytes
    entry_hash: bytes


class Leadership(NamedTuple):
    """A leader term, and the index of the last entry that earlier terms committed."""

    term: int
    last_index: int


class LeadershipLostError(BlindtuneError):
    """The term has ended. Any prefix of the append that raised this may have committed."""


class StorageError(BlindtuneError):
    """A fatal failure of the store, such as a full disk. The replica must exit."""


class DamagedLogError(StorageError):
    """The content of the local log file is damaged. Another replica's copy can repair it."""


class LogStore(Protocol):
    """A hash-chained log with one fenced writer. Every method may raise StorageError."""

    async def open(self) -> None:
        """Open the local files and start background work. Does not wait for other replicas."""

    async def close(self) -> None:
        """End this replica's term and release all resources. Idempotent."""

    async def read_entries(self, after_index: int) -> list[LogEntry]:
        """Wait for committed entries above `after_index` and return a bounded page of them.

        Cancellation-safe. Keeps waiting through an outage.
        """

    async def acquire_leadership(self) -> Leadership:
        """Wait until this replica leads a new term. Cancellation-safe.

        Ends the term that this replica leads at the time of the call, if any.
        """

    async def may_be_rolled_back(self, term: int) -> bool:
        """Return whether too few disks are verified to rule out that the whole log is an old copy.

        If so, the first append of `term` must record that, because the disks then count as
        verified again.
        """

    async def resign_leadership(self) -> None:
        """End this replica's term, so that another replica can lead without a timeout."""

    async def wait_leadership_lost(self, term: int) -> None:
        """Return once this replica no longer leads `term`."""

    async def confirm_leadership(self, term: int) -> None:
        """Raise LeadershipLostError unless `term` was the latest term at some time in this call."""

    async def append(self, term: int, first_index: int, payloads: Sequence[bytes]) -> None:
        """Durably append `payloads` at `first_index`, which must follow the last entry.

        Raises LeadershipLostError if `term` has ended or `first_index` is not the next index.
        This replica then no longer leads `term`. Concurrent calls run in call order.
        """

    def get_head(self) -> tuple[int, bytes]:
        """Return the index and the hash of the last committed entry that this replica has."""

    def get_verified_index(self) -> int | None:
        """Return an index that every read must include, or None while the disk may be old."""

    def get_leader_name(self) -> str | None:
        """Return the name of the replica believed to lead. A hint, never a guarantee."""

    def set_applied_index(self, index: int) -> None:
        """Report the caller's state, or -1 during its reload. One that lags wins no election."""

    def set_priority(self, priority: int, is_stale: bool) -> None:
        """Set this replica's priority, initially 0. Elections prefer a higher one."""

    def is_outranked(self) -> bool:
        """Return whether a replica with a higher priority appears able to lead.

        At priority 0, a stale one does not count: that replica may have lost its sites too.
        """

    def list_responsive_peers(self) -> list[str]:
        """Return the names of the other replicas whose event loops have run recently."""

    def get_peer_clocks(self) -> dict[str, ClockReading]:
        """Return what the clocks of each responsive replica show now, by its name."""

    def set_request_handler(self, handler: RequestHandler) -> None:
        """Answer the other replicas' `call_peer` with `handler`, on the caller's event loop."""

    async def call_peer(self, name: str, request: bytes) -> bytes:
        """Return its answer. Raises ConnectionError if it fails, or stops being responsive."""

    def describe_problem(self) -> str | None:
        """Return why this replica cannot lead, or does not count towards the majority."""
