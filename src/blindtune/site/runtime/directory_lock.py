"""Admits one agent to a data directory. The kernel releases the lock when a process dies."""

import asyncio
import contextlib
import fcntl
from collections.abc import AsyncIterator
from pathlib import Path
from typing import IO

from blindtune.schema.files import create_private_directory
from blindtune.site.ledger.file import LedgerError

LOCK_FILE_NAME = "agent.lock"
# `is_directory_locked` holds the lock for an instant, so a starting agent retries.
LOCK_ATTEMPT_COUNT = 20
LOCK_RETRY_SECONDS = 0.05


@contextlib.asynccontextmanager
async def lock_directory(data_directory: Path) -> AsyncIterator[None]:
    """Create `data_directory` if needed, and hold its lock."""
    try:
        create_private_directory(data_directory)
        file = (data_directory / LOCK_FILE_NAME).open("ab")
    except OSError as error:
        raise LedgerError(f"cannot write to {data_directory}: {error.strerror}") from error
    with file:
        for _ in range(LOCK_ATTEMPT_COUNT):
            if _try_lock(file, fcntl.LOCK_EX):
                yield
                return
            await asyncio.sleep(LOCK_RETRY_SECONDS)
    raise LedgerError(f"another site agent is using the data directory {data_directory}")


def is_directory_locked(data_directory: Path) -> bool:
    try:
        with (data_directory / LOCK_FILE_NAME).open("rb") as file:
            return not _try_lock(file, fcntl.LOCK_SH)
    except FileNotFoundError:
        return False


def _try_lock(file: IO[bytes], mode: int) -> bool:
    try:
        fcntl.flock(file, mode | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
