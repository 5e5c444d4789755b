import resource
import shutil
import sqlite3
from contextlib import closing

import pytest

from blindtune.crypto.hash_chain import GENESIS_HASH
from blindtune.schema.errors import InputError
from blindtune.store.archive import (
    back_up_log,
    iterate_log_entries,
    read_intact_entries,
    restore_log,
)
from blindtune.store.interface import DamagedLogError, StorageError
from blindtune.store.local_log import LocalLog
from blindtune.store.log_file import LogFile, chain_payloads
from blindtune.store.sqlite_store import SqliteLogStore
from blindtune.store.synced_head import SyncedIndexFile

ENTRIES = chain_payloads(GENESIS_HASH, 1, [b"%d" % number for number in range(1200)])


@pytest.fixture
def log_path(tmp_path):
    path = tmp_path / "log with ?#% characters.sqlite"
    with closing(LogFile(path, is_writable=True)) as log_file:
        log_file.insert_entries(ENTRIES)
    return path


def execute_statement(path, statement):
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute(statement)


def test_backup_is_one_private_file_with_all_entries(log_path, tmp_path):
    backup_path = tmp_path / "backups" / "log.sqlite"
    assert back_up_log(log_path, backup_path) == len(ENTRIES)
    assert list(iterate_log_entries(backup_path)) == ENTRIES
    assert list(iterate_log_entries(backup_path, after_index=700)) == ENTRIES[700:]
    assert list(backup_path.parent.iterdir()) == [backup_path]
    assert backup_path.stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize(
    ("statement", "broken_index"),
    [
        ("UPDATE entries SET payload = x'00' WHERE entry_index = 600", 600),
        ("DELETE FROM entries WHERE entry_index = 600", 601),
    ],
)
def test_altered_log_is_not_restored(log_path, tmp_path, statement, broken_index):
    execute_statement(log_path, statement)
    with pytest.raises(StorageError, match=f"breaks at index {broken_index}"):
        restore_log(log_path, tmp_path / "data")
    assert not (tmp_path / "data" / "log.sqlite").exists()


def test_existing_data_is_never_overwritten(log_path, tmp_path):
    restore_log(log_path, tmp_path / "data")
    with pytest.raises(InputError, match="already contains log"):
        restore_log(log_path, tmp_path / "data")
    with pytest.raises(InputError, match="already exists"):
        back_up_log(tmp_path / "data", log_path)
    (tmp_path / "member" / "etcd").mkdir(parents=True)
    with pytest.raises(InputError, match="already contains etcd"):
        restore_log(log_path, tmp_path / "member")


@pytest.mark.parametrize("is_writable", [False, True])
@pytest.mark.parametrize(
    ("statement", "message"),
    [
        ("PRAGMA user_version = 2", "format version 2"),
        ("PRAGMA application_id = 0", "not a blindtune log"),
    ],
)
def test_unknown_format_is_refused(log_path, statement, message, is_writable):
    execute_statement(log_path, statement)
    with pytest.raises(StorageError, match=message):
        LogFile(log_path, is_writable=is_writable)


def test_missing_or_unreadable_file_is_named(tmp_path):
    with pytest.raises(InputError, match=r"log\.sqlite does not exist"):
        list(iterate_log_entries(tmp_path))
    (tmp_path / "log.sqlite").write_text("text " * 1000)
    with pytest.raises(StorageError, match=r"log\.sqlite: file is not a database"):
        list(iterate_log_entries(tmp_path))


@pytest.mark.parametrize("byte_count", [1, 100, 5000, 16000, 16384, 20000])
@pytest.mark.parametrize("is_zeroed", [False, True])
def test_a_backup_without_its_end_is_refused(log_path, tmp_path, byte_count, is_zeroed):
    back_up_log(log_path, backup_path := tmp_path / "backup.sqlite")
    backup_path.write_bytes(backup_path.read_bytes()[:-byte_count] + bytes(byte_count * is_zeroed))

    with pytest.raises(StorageError):
        restore_log(backup_path, tmp_path / "data")
    with pytest.raises(StorageError):
        back_up_log(backup_path, tmp_path / "copy.sqlite")
    assert not (tmp_path / "data" / "log.sqlite").exists()


def test_a_log_whose_last_page_has_no_content_does_not_read_as_empty(log_path):
    log_path.write_bytes(log_path.read_bytes()[:-16000])

    with pytest.raises(StorageError):
        list(iterate_log_entries(log_path))


def test_a_backup_whose_last_page_counts_too_few_entries_is_refused(log_path, tmp_path):
    content = bytearray(log_path.read_bytes())
    content[-16384 + 4] -= 1  # The low byte of the page's cell count.
    log_path.write_bytes(content)

    with pytest.raises(StorageError, match="damaged"):
        restore_log(log_path, tmp_path / "data")


def test_an_empty_log_is_not_restored(tmp_path):
    LogFile(path := tmp_path / "empty.sqlite", is_writable=True).close()

    with pytest.raises(InputError, match="no entries"):
        restore_log(path, tmp_path / "data")
    assert not (tmp_path / "data" / "log.sqlite").exists()


@pytest.mark.parametrize("damage", ["cell count", "cell count of 0.3.0", "write-ahead log", "file"])
async def test_a_single_replica_refuses_a_log_that_has_lost_its_last_entries(tmp_path, damage):
    path, directory = tmp_path / "running" / "log.sqlite", tmp_path / "damaged"
    store = SqliteLogStore(path, "r0")
    await store.open()
    term, _ = await store.acquire_leadership()
    for index in (1, 2, 3):
        await store.append(term, index, [b"entry %d" % index])
    if damage != "write-ahead log":
        await store.close()
    shutil.copytree(path.parent, directory, ignore=shutil.ignore_patterns("*-shm"))
    await store.close()
    path = directory / path.name
    if damage == "write-ahead log":
        wal_path = directory / "log.sqlite-wal"
        wal_path.write_bytes(wal_path.read_bytes().replace(b"entry 3", b"Entry 3"))
    elif damage == "file":
        path.unlink()
    else:
        with path.open("r+b") as file:
            file.seek(16384 + 4)  # The low byte of the cell count of `entries`.
            file.write(b"\x02")
    if damage.endswith("0.3.0"):
        path.with_suffix(".head").unlink(missing_ok=True)

    with pytest.raises((DamagedLogError, InputError)):
        back_up_log(directory, tmp_path / "backup.sqlite")
    store = SqliteLogStore(path, "r0")
    with pytest.raises(DamagedLogError):
        await store.open()
    await store.close()


async def test_a_restore_replaces_the_synced_index_of_the_lost_log(log_path, tmp_path):
    path = tmp_path / "replica" / "log.sqlite"
    path.parent.mkdir()
    with closing(SyncedIndexFile(path)) as file:
        file.write_index(len(ENTRIES) + 10)
    restore_log(log_path, path.parent)
    store = SqliteLogStore(path, "r0")
    await store.open()
    assert store.get_head()[0] == len(ENTRIES)
    await store.close()


def test_an_intact_backup_beside_the_log_is_restored(log_path, tmp_path):
    with closing(SyncedIndexFile(tmp_path / "log.sqlite")) as file:
        file.write_index(len(ENTRIES) + 10)
    back_up_log(log_path, tmp_path / "log.bak")
    assert restore_log(tmp_path / "log.bak", tmp_path / "data") == len(ENTRIES)


def test_damage_outside_the_entries_prevents_no_backup_or_restore(log_path, tmp_path):
    content = bytearray(log_path.read_bytes())
    content[39] ^= 1  # The header's count of free pages.
    log_path.write_bytes(content)
    assert back_up_log(log_path, tmp_path / "backup.sqlite") == len(ENTRIES)
    assert restore_log(log_path, tmp_path / "data") == len(ENTRIES)


def test_the_entries_before_lost_ones_are_restored_on_request(log_path, tmp_path):
    content = bytearray(log_path.read_bytes())
    content[-16384 + 4] -= 1
    log_path.write_bytes(content)
    assert restore_log(log_path, tmp_path / "data", allow_lost_entries=True) == len(ENTRIES) - 1


@pytest.mark.parametrize("damage", ["last entry", "zeroed page", "truncated page"])
def test_the_entries_before_a_damaged_end_are_restored_on_request(log_path, tmp_path, damage):
    content = log_path.read_bytes()
    if damage == "last entry":
        log_path.write_bytes(content.replace(ENTRIES[-1].entry_hash, bytes(32)))
    else:
        log_path.write_bytes(content[:-16384] + bytes(16384 * (damage == "zeroed page")))
    content = log_path.read_bytes()
    expected_entries = [entry for entry in ENTRIES if entry.entry_hash in content]

    restore_log(log_path, tmp_path / "data", allow_lost_entries=True)
    assert list(iterate_log_entries(tmp_path / "data")) == expected_entries


@pytest.mark.parametrize("index", [2, 3])
def test_a_damaged_hash_makes_no_entry_unusable(log_path, tmp_path, index):
    execute_statement(
        log_path, f"UPDATE entries SET entry_hash = x'00' WHERE entry_index = {index}"
    )
    for entry in ENTRIES[:5]:
        assert read_intact_entries(log_path, entry.index - 1)[0] == entry
    restore_log(log_path, tmp_path / "data", allow_lost_entries=True)
    assert list(iterate_log_entries(tmp_path / "data")) == ENTRIES


async def test_an_archive_of_etcd_is_not_backed_up_until_it_has_its_lost_entries_again(tmp_path):
    path = tmp_path / "log.sqlite"

    async def insert_entries(entries, is_only_copy=False):
        log = LocalLog(path, is_only_copy=is_only_copy)
        await log.open()
        await log.insert_entries(entries)
        await log.close()

    await insert_entries(ENTRIES[:1], is_only_copy=True)
    await insert_entries(ENTRIES[1:4])
    execute_statement(path, "DELETE FROM entries WHERE entry_index > 2")
    for entry in ENTRIES[2:4]:
        with pytest.raises(DamagedLogError, match="had 4 entries"):
            back_up_log(path, tmp_path / "backup.sqlite")
        await insert_entries([entry])
    assert back_up_log(path, tmp_path / "backup.sqlite") == 4


async def test_an_append_needs_no_free_file_descriptor(tmp_path):
    store, limits = (
        SqliteLogStore(tmp_path / "log.sqlite", "r0"),
        resource.getrlimit(resource.RLIMIT_NOFILE),
    )
    await store.open()
    term, _ = await store.acquire_leadership()
    await store.append(term, 1, [b"a"])
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
    try:
        await store.append(term, 2, [b"b"])
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        await store.close()
