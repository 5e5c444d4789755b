"""A site's ledger: its state in memory, kept in step with its file."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path

from blindtune.protocol.roster import Roster
from blindtune.site.ledger.entries import (
    Checkpoint,
    LedgerEntry,
    RoundSecretsStored,
    ScoresStored,
    decode_entry,
    encode_entry,
)
from blindtune.site.ledger.file import LEDGER_FILE_NAME, LedgerFile, LedgerOwner
from blindtune.site.ledger.secret_files import SECRETS_DIRECTORY_NAME, SecretFiles
from blindtune.site.ledger.state import LedgerState
from blindtune.site.runtime.directory_lock import lock_directory

# A restart replays at most about this many entries after the checkpoint.
CHECKPOINT_INTERVAL_ENTRIES = 2000
# Entries that need no sync, and follow each other more quickly than this, wait for the next write.
UNSYNCED_WRITE_INTERVAL_SECONDS = 2.0
_MAX_CONCURRENT_SYNC_COUNT = 16


def create_ledger_owner(roster: Roster, site_index: int) -> LedgerOwner:
    site = roster.sites[site_index]
    return LedgerOwner(roster.consortium, site.name, site_index, site.identity_key)


def restore_ledger_state(file: LedgerFile) -> tuple[LedgerState, int]:
    """Return the state, and the number of entries that followed the checkpoint."""
    state, replayed_count = LedgerState(), 0
    checkpoint_index, checkpoint = file.read_checkpoint()
    entry = decode_entry(checkpoint) if checkpoint else None
    if isinstance(entry, Checkpoint) and entry.late_trial_limits is not None:
        state.apply_entry(entry)
    else:
        checkpoint_index = 0
    for payload in file.read_entries(checkpoint_index):
        state.apply_entry(decode_entry(payload))
        replayed_count += 1
    return state, replayed_count


class Ledger:
    """Writes in threads of its own, so that a slow disk never stalls the event loop."""

    def __init__(
        self, file: LedgerFile, executor: ThreadPoolExecutor, secret_executor: ThreadPoolExecutor
    ) -> None:
        self._file = file
        self._executor, self._secret_executor = executor, secret_executor
        self.state, self._entries_since_checkpoint = restore_ledger_state(file)
        # A killed agent can leave entries that only the page cache holds. They are now acted on.
        file.append_entries([], is_durable=True)
        self._secret_files = SecretFiles(file.path.with_name(SECRETS_DIRECTORY_NAME))
        secrets = self._secret_files.load_secrets()
        # A new ledger has no record of what the site did in those rounds.
        self.state.rounds.secrets = secrets if self.state.position.index else {}
        self._secret_files.save_secrets(self.state.rounds.secrets)
        self._has_unsynced_entries = False
        self._deferred_entries: list[LedgerEntry] = []
        self._next_unsynced_write_time = 0.0

    async def append_entries(self, entries: Sequence[LedgerEntry], is_durable: bool) -> None:
        """Persist `entries`, which must be all that `state` has applied since the last call.

        All files are synced concurrently. Otherwise a slow disk's backlog of rounds would make
        each call longer, and so keep growing. The caller sends nothing before all have ended.
        """
        logged = [entry for entry in entries if not isinstance(entry, RoundSecretsStored)]
        if len(logged) < len(entries):
            is_durable = not all(isinstance(entry, ScoresStored) for entry in logged)
        self._deferred_entries += logged
        loop, writes = asyncio.get_running_loop(), []
        if self._is_append_due(is_durable):
            writes.append(loop.run_in_executor(self._executor, self._prepare_append(is_durable)))
        for write in self._secret_files.prepare_writes(self.state.rounds.secrets):
            writes.append(loop.run_in_executor(self._secret_executor, write))
        if writes:
            await (asyncio.gather(*writes) if len(writes) > 1 else writes[0])

    def _is_append_due(self, is_durable: bool) -> bool:
        if is_durable:
            return bool(self._deferred_entries) or self._has_unsynced_entries
        return bool(self._deferred_entries) and time.monotonic() >= self._next_unsynced_write_time

    def _prepare_append(self, is_durable: bool) -> Callable[[], None]:
        payloads = [encode_entry(entry) for entry in self._deferred_entries]
        self._deferred_entries = []
        checkpoint = None
        self._entries_since_checkpoint += len(payloads)
        if self._entries_since_checkpoint >= CHECKPOINT_INTERVAL_ENTRIES:
            checkpoint = encode_entry(self.state.create_checkpoint())
            self._entries_since_checkpoint = 0
        self._has_unsynced_entries = not is_durable
        if not is_durable:
            self._next_unsynced_write_time = time.monotonic() + UNSYNCED_WRITE_INTERVAL_SECONDS
        return partial(self._file.append_entries, payloads, checkpoint, is_durable=is_durable)

    def record_alarms(self, messages: Sequence[str], is_durable: bool = True) -> Future[None]:
        """Start the write. It precedes those of later calls, also of `append_entries`."""
        return self._executor.submit(self._file.record_alarms, messages, is_durable)


@contextlib.asynccontextmanager
async def open_ledger(
    data_directory: Path, owner: LedgerOwner, on_locked: Callable[[Path], None] = lambda path: None
) -> AsyncIterator[Ledger]:
    """Lock `data_directory`, pass it to `on_locked`, and restore or create its ledger."""
    async with lock_directory(data_directory):
        on_locked(data_directory)
        with (
            LedgerFile(data_directory / LEDGER_FILE_NAME, owner) as file,
            ThreadPoolExecutor(1, "ledger") as executor,
            ThreadPoolExecutor(_MAX_CONCURRENT_SYNC_COUNT, "secrets") as secret_executor,
        ):
            yield Ledger(file, executor, secret_executor)
