"""Admits one agent to a data directory. The kernel releases the lock when a process dies."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from pathlib import Path

from blindtune.locking import acquire_directory_lock
from blindtune.schema.files import create_private_directory
from blindtune.site.ledger.file import LedgerError

LOCK_FILE_NAME = "agent.lock"
# `is_directory_locked` holds the lock for an instant, so a starting agent retries.
LOCK_ATTEMPT_COUNT = 20
LOCK_RETRY_SECONDS = 0.05


@contextlib.asynccontextmanager
async def lock_directory(data_directory: Path) -> AsyncIterator[None]:
    """Create `data_directory` if needed, and hold its lock."""
    for _ in range(LOCK_ATTEMPT_COUNT):
        try:
            create_private_directory(data_directory)
            lock = acquire_directory_lock(data_directory / LOCK_FILE_NAME)
        except BlockingIOError:
            await asyncio.sleep(LOCK_RETRY_SECONDS)
            continue
        except OSError as error:
            raise LedgerError(f"cannot write to {data_directory}: {error.strerror}") from error
        with lock:
            yield
        return
    raise LedgerError(f"another site agent is using the data directory {data_directory}")


def is_directory_locked(data_directory: Path) -> bool:
    try:
        acquire_directory_lock(data_directory / LOCK_FILE_NAME, is_exclusive=False).close()
    except BlockingIOError:
        return True
    return False
