"""In-memory stand-ins for a site's ledger file, the replicated log and the trace files."""

import random
from collections import defaultdict
from collections.abc import Iterator, Sequence

from blindtune.protocol.messages import CoordinatorMessage, decode_coordinator_message
from blindtune.simulation.trace.events import TraceEvent
from blindtune.site.ledger.entries import (
    LedgerEntry,
    RoundSecretsStored,
    decode_entry,
    encode_entry,
)
from blindtune.site.ledger.state import LedgerState


class LedgerDisk:
    """Atomic transactions. A durable one also syncs all earlier ones, as SQLite's WAL does.

    As in `Ledger`, the rounds' secrets are synced apart from the entries, and after them.
    """

    def __init__(self, rng: random.Random) -> None:
        self._rng = rng
        self._transactions: list[list[bytes]] = []
        self._synced_count = 0
        self._copies: list[list[list[bytes]]] = []
        self._secret_versions: list[dict[int, bytes]] = [{}]

    def append_entries(self, entries: Sequence[LedgerEntry], is_durable: bool) -> None:
        logged = [entry for entry in entries if not isinstance(entry, RoundSecretsStored)]
        self._transactions.append(list(map(encode_entry, logged)))
        if is_durable:
            self._synced_count = len(self._transactions)

    def save_secrets(self, secrets: dict[int, bytes]) -> None:
        if secrets != self._secret_versions[-1]:
            self._secret_versions.append(dict(secrets))

    def read_entries(self) -> Iterator[LedgerEntry]:
        return (decode_entry(payload) for payloads in self._transactions for payload in payloads)

    def restore_state(self) -> LedgerState:
        """Fold the entries through a checkpoint at a random transaction, and sync them."""
        self._synced_count = len(self._transactions)
        state, checkpoint_index = LedgerState(), self._rng.randint(0, self._synced_count)
        for index, payloads in enumerate(self._transactions, 1):
            for payload in payloads:
                state.apply_entry(decode_entry(payload))
            if index == checkpoint_index:
                checkpoint, state = encode_entry(state.create_checkpoint()), LedgerState()
                state.apply_entry(decode_entry(checkpoint))
        state.rounds.secrets = dict(self._secret_versions[-1]) if state.position.index else {}
        return state

    def lose_unsynced_writes(self) -> None:
        count = len(self._transactions)
        del self._transactions[self._rng.randint(min(self._synced_count, count), count) :]

    def roll_back(self) -> None:
        """Install a copy from any earlier time, also from before an earlier rollback or wipe.

        The secrets are those of the present, or of another earlier time.
        """
        self._copies.append(self._transactions)
        copy = self._rng.choice(self._copies)
        self._transactions = copy[: self._rng.randint(0, len(copy))]
        if self._rng.random() < 0.5:
            self.save_secrets(self._rng.choice(self._secret_versions))

    def wipe(self) -> None:
        self._copies.append(self._transactions)
        self._transactions = []
        self.save_secrets({})


class VirtualLog:
    """The contract of `LogStore`: an append is fenced by the term and the next index."""

    def __init__(self) -> None:
        self.term = 0
        self.payloads: list[bytes] = []

    def append_payload(self, term: int, index: int, payload: bytes) -> bool:
        """Return whether the payload was committed."""
        if (term, index) != (self.term, len(self.payloads) + 1):
            return False
        self.payloads.append(payload)
        return True


class MemoryTraces:
    """A `TraceSource` over the sinks of `create_sink`."""

    def __init__(self) -> None:
        self.events: defaultdict[int, list[TraceEvent]] = defaultdict(list)
        self.payloads: dict[bytes, bytes] = {}

    def create_sink(self, site_index: int) -> "MemorySink":
        return MemorySink(self, site_index)

    def read_events(self, site_index: int) -> list[TraceEvent]:
        return self.events[site_index]

    def load_message(self, digest: bytes) -> CoordinatorMessage:
        return decode_coordinator_message(self.payloads[digest])


class MemorySink:
    """One site's `TraceSink`."""

    def __init__(self, traces: MemoryTraces, site_index: int) -> None:
        self._traces = traces
        self._site_index = site_index

    def append_events(self, trace_events: Sequence[TraceEvent]) -> None:
        self._traces.events[self._site_index] += trace_events

    def store_message(self, digest: bytes, payload: bytes) -> None:
        self._traces.payloads[digest] = payload
