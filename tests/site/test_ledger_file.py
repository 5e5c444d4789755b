import fcntl
import sqlite3
import subprocess
import sys
from contextlib import closing
from functools import partial

import pytest

from blindtune.site.ledger.file import MAX_ALARM_COUNT, LedgerError, LedgerFile, LedgerOwner

OWNER = LedgerOwner("consortium", "alder", 0, bytes(32))
WRITER_SCRIPT = """
import pathlib, sys
from blindtune.site.ledger.file import LedgerFile, LedgerOwner
file = LedgerFile(pathlib.Path(sys.argv[1]), LedgerOwner("consortium", "alder", 0, bytes(32)))
count = len(list(file.read_entries()))
while True:
    count += 2
    payloads = [b"%08d" % index * 2000 for index in (count - 1, count)]
    file.append_entries(payloads, b"%08d" % count * 9000, is_durable=True)
    print(count, flush=True)
"""


@pytest.fixture
def path(tmp_path):
    path = tmp_path / "ledger é?#.sqlite"
    with LedgerFile(path, OWNER) as file:
        file.append_entries([b"one", b"two"], b"checkpoint", is_durable=True)
        file.append_entries([b"three"], is_durable=False)
    return path


def execute_sql(path, statement):
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute(statement)


def test_checkpoint_keeps_the_entries_and_the_file_is_private(path):
    with LedgerFile(path) as file:
        assert file.read_checkpoint() == (2, b"checkpoint")
        assert list(file.read_entries()) == [b"one", b"two", b"three"]
        assert list(file.read_entries(2)) == [b"three"]
    assert path.stat().st_mode & 0o077 == 0


def test_kill_during_writes_and_checkpoints_loses_nothing_confirmed(tmp_path):
    path = tmp_path / "ledger.sqlite"
    for line_count in (1, 7, 30, 90):
        command = [sys.executable, "-c", WRITER_SCRIPT, path]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as writer:
            lines = [writer.stdout.readline() for _ in range(line_count)]
            writer.kill()
            confirmed_count = int([*lines, *writer.stdout][-1])
        with LedgerFile(path) as file:
            payloads, checkpoint = list(file.read_entries()), file.read_checkpoint()
        assert len(payloads) in (confirmed_count, confirmed_count + 2)
        assert payloads == [b"%08d" % index * 2000 for index in range(1, len(payloads) + 1)]
        assert checkpoint == (len(payloads), b"%08d" % len(payloads) * 9000)


@pytest.mark.parametrize(
    ("statement", "expected"),
    [
        ("PRAGMA user_version = 7", "format version 7"),
        ("PRAGMA application_id = 1", "not a blindtune site ledger"),
        ("UPDATE entries SET payload = x'00' WHERE entry_index = 2", "entry 2 is missing or corr"),
        ("DELETE FROM entries WHERE entry_index = 2", "entry 2 is missing or corrupt"),
    ],
)
def test_foreign_or_corrupt_ledger_is_refused(path, statement, expected):
    execute_sql(path, statement)
    with pytest.raises(LedgerError, match=expected), LedgerFile(path, OWNER) as file:
        list(file.read_entries())


def test_corrupt_checkpoint_falls_back_to_the_entries(path):
    execute_sql(path, "UPDATE checkpoint SET payload = x'00'")
    with LedgerFile(path) as file:
        assert file.read_checkpoint() == (0, None)


def test_flood_of_alarms_evicts_neither_the_first_nor_the_last(path):
    with LedgerFile(path, OWNER) as file:
        file.record_alarms(["first", "first"])
        file.record_alarms([f"alarm {index}" for index in range(3000)])
        counts = {alarm.message: alarm.repeat_count for alarm in file.read_alarms()}
    assert (len(counts), counts["first"], counts["alarm 2999"]) == (MAX_ALARM_COUNT, 2, 1)


def test_writers_are_excluded_until_the_commit_returns(path, monkeypatch):
    """SQLite runs its automatic WAL checkpoint inside COMMIT, after it releases its own lock."""
    is_locked_after_commit = []

    def is_write_locked():
        with path.with_name(f"{path.name}-lock").open("rb") as lock_file:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                return True
        return False

    class ObservedConnection(sqlite3.Connection):
        def __exit__(self, *exception):
            super().__exit__(*exception)
            is_locked_after_commit.append(is_write_locked())

    monkeypatch.setattr(sqlite3, "connect", partial(sqlite3.connect, factory=ObservedConnection))
    with LedgerFile(path, OWNER) as file:
        file.append_entries([b"four"], is_durable=False)
        file.record_alarms(["alarm"])
        file.clear_alarms()
        assert not is_write_locked()
    assert is_locked_after_commit == [True, True, True]


@pytest.mark.parametrize("entry_index", ["0", "3", "66", "NULL"])
def test_corrupt_checkpoint_index_skips_and_repeats_no_entry(path, entry_index):
    execute_sql(path, f"UPDATE checkpoint SET entry_index = {entry_index}")
    with LedgerFile(path) as file:
        assert file.read_checkpoint() == (0, None)
