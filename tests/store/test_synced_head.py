import os
import sqlite3
from contextlib import closing

import pytest

from blindtune.store.interface import DamagedLogError
from blindtune.store.log_file import LogFile
from blindtune.store.sqlite_store import SqliteLogStore
from blindtune.store.synced_head import SyncedIndexFile, get_head_path, require_last_entries


def test_the_next_write_recreates_a_deleted_file(tmp_path):
    path = tmp_path / "log.sqlite"
    with closing(SyncedIndexFile(path)) as file, closing(LogFile(path, is_writable=True)) as log:
        get_head_path(path).unlink()
        file.write_index(2)
        with pytest.raises(DamagedLogError, match="had 2 entries"):
            require_last_entries(log)


async def test_a_single_replica_syncs_the_file_before_it_acknowledges(tmp_path, monkeypatch):
    """Otherwise a power cut leaves an old file, which hides damage to the last entries."""
    head_path, synced_contents, sync_file = tmp_path / "log.head", [b""], os.fdatasync

    def record_sync(descriptor):
        sync_file(descriptor)
        if os.path.samestat(os.fstat(descriptor), head_path.stat()):
            synced_contents.append(head_path.read_bytes())

    monkeypatch.setattr(os, "fdatasync", record_sync)
    store = SqliteLogStore(tmp_path / "log.sqlite", "replica")
    await store.open()
    term, _ = await store.acquire_leadership()
    await store.append(term, 1, [b"a", b"b"])
    head_path.write_bytes(synced_contents[-1])
    await store.close()
    with closing(sqlite3.connect(tmp_path / "log.sqlite")) as connection, connection:
        connection.execute("DELETE FROM entries WHERE entry_index = 2")
    with pytest.raises(DamagedLogError, match="had 2 entries"):
        await SqliteLogStore(tmp_path / "log.sqlite", "replica").open()
