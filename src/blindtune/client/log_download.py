"""Assembly of a log file from the pages that replicas serve."""

import asyncio
import tempfile
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from blindtune.schema.api import LogPage
from blindtune.schema.errors import InputError
from blindtune.schema.files import sync_path
from blindtune.store.interface import LogEntry
from blindtune.store.log_file import LogFile


async def write_log_file(path: Path, read_page: Callable[[int], Awaitable[LogPage]]) -> int:
    """Write all entries that were committed at the time of the call, and return their count.

    Entries are stored as received. The audit verifies the hash chain and names a broken entry.
    """
    if path.exists():
        raise InputError(f"output path {path} already exists; it must name a new file")
    try:
        directory = tempfile.TemporaryDirectory(dir=path.parent, prefix=".blindtune-")
    except OSError as error:
        raise InputError(f"cannot write {path}: {error.strerror}") from error
    run_in_executor = asyncio.get_running_loop().run_in_executor
    # An SQLite connection must stay on the thread that opened it.
    with directory, ThreadPoolExecutor(1) as executor:
        temporary_path = Path(directory.name) / "log.sqlite"
        file = await run_in_executor(executor, lambda: LogFile(temporary_path, is_writable=True))
        try:
            entry_count = 0
            page = await read_page(entry_count)
            last_index = page.log_index
            while page.entries:
                entries = [LogEntry(*entry) for entry in page.entries]
                await run_in_executor(executor, file.insert_entries, entries)
                entry_count = entries[-1].index
                if entry_count >= last_index:
                    break
                page = await read_page(entry_count)
            await run_in_executor(executor, file.merge_write_ahead_log)
        finally:
            await run_in_executor(executor, file.close)
        temporary_path.chmod(0o600)  # The log has every site's profile.
        temporary_path.rename(path)
        await run_in_executor(executor, sync_path, path.parent)
    return entry_count
