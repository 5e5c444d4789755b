"""Rebuilds a stopped store's damaged log file from its intact pages and the other archives."""

import asyncio
import logging
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, suppress
from pathlib import Path

from blindtune.schema.errors import BlindtuneError
from blindtune.schema.files import sync_path
from blindtune.store.archive import read_intact_entries, read_last_index, read_term
from blindtune.store.config import LOG_FILE_NAME, StoreConfig
from blindtune.store.etcd.channels import TlsIdentity
from blindtune.store.etcd.peers import (
    Peer,
    create_peers,
    fetch_next_page,
    fetch_statuses,
    start_archive_server,
)
from blindtune.store.etcd.tail import Head
from blindtune.store.interface import LogEntry, StorageError
from blindtune.store.local_log import LocalLog, lock_log_file
from blindtune.store.log_file import TERM_COUNTER, continues_chain

logger = logging.getLogger(__name__)

DAMAGED_DIRECTORY_NAME = "damaged-log"
RECOVERY_HINT = (
    'If all copies are damaged, a backup can supply it: see "Recover a damaged entry" in '
    "docs/how-to-operate.md."
)
_REPAIR_DIRECTORY_NAME = "repaired-log"
_RETRY_INTERVAL_SECONDS = 2.0


async def repair_log(config: StoreConfig) -> None:
    """Wait until other replicas have supplied each damaged entry. The old file is kept."""
    directory = config.data_directory / _REPAIR_DIRECTORY_NAME
    identity = TlsIdentity.load_files(config.ca_path, config.certificate_path, config.key_path)
    with lock_log_file(config.log_path):
        shutil.rmtree(directory, ignore_errors=True)
        async with AsyncExitStack() as resources:
            peers, target = create_peers(config, identity), LocalLog(directory / LOG_FILE_NAME)
            for peer in peers:
                resources.push_async_callback(peer.channel.close, None)
            resources.push_async_callback(target.close)
            await target.open()
            # The executor's exit waits for its reads, so none has the file open at the rename.
            executor = resources.enter_context(ThreadPoolExecutor(1))

            async def read_page(after_index: int, entry_limit: int) -> list[LogEntry]:
                return await asyncio.get_running_loop().run_in_executor(
                    executor, read_intact_entries, config.log_path, after_index, entry_limit
                )

            server = await start_archive_server(config, identity, read_page)
            resources.push_async_callback(server.stop, None)
            await _copy_entries(config.log_path, peers, target)
        try:
            await asyncio.to_thread(_replace_log_file, config.log_path, target.path)
        except OSError as error:
            raise StorageError(f"Cannot replace {config.log_path}: {error}") from error


async def _copy_entries(path: Path, peers: list[Peer], target: LocalLog) -> None:
    last_index = term = 0
    with suppress(BlindtuneError):
        last_index = await asyncio.to_thread(read_last_index, path)
        term = await asyncio.to_thread(read_term, path)
    while True:
        statuses = await fetch_statuses(peers)
        while page := await find_next_page(
            path, peers, Head(target.last_index, target.last_hash), last_index
        ):
            await target.insert_entries(page)
        # Without a known end or another copy, a restored cluster could start a shorter log.
        has_other_copy = any(status.archive_head.index for status in statuses)
        if (has_other_copy or (last_index and term)) and target.last_index >= max(last_index, 1):
            terms = [term, *(status.term for status in statuses)]
            return await target.write_counter(TERM_COUNTER, max(terms))
        logger.warning(
            "Waiting for another replica's log to repair entry %d of %s. %s",
            *(target.last_index + 1, path, RECOVERY_HINT),
        )
        await asyncio.sleep(_RETRY_INTERVAL_SECONDS)


async def find_next_page(
    path: Path, peers: list[Peer], head: Head, last_index: int
) -> list[LogEntry]:
    """Return entries that continue `head`, from the log file at `path` or else from `peers`."""
    page = await asyncio.to_thread(read_intact_entries, path, head.index)
    if page and continues_chain(head.index, head.entry_hash, page):
        return page
    if (page := await fetch_next_page(peers, head)) or head.index >= last_index:
        return page
    for peer in peers:
        if peer.status is None:  # It can be in a repair too.
            page = await peer.fetch_entries(head.index)
            if page and continues_chain(head.index, head.entry_hash, page):
                return page
    return []


def _replace_log_file(path: Path, repaired_path: Path) -> None:
    directory = path.with_name(DAMAGED_DIRECTORY_NAME)
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(mode=0o700)
    for name in (f"{path.name}-shm", f"{path.name}-wal", path.name):
        with suppress(FileNotFoundError):
            path.with_name(name).rename(directory / name)
    sync_path(path.parent)  # The new file must never meet the old write-ahead log.
    repaired_path.rename(path)
    sync_path(path.parent)
    shutil.rmtree(repaired_path.parent)
