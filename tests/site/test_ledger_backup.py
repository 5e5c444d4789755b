"""A ledger's backup opens on a read-only mount, and beside the WAL of a killed agent."""

import shutil
import sqlite3
import subprocess
import sys
import tempfile
from contextlib import closing
from pathlib import Path

import pytest

from blindtune.site.ledger.file import LedgerFile, LedgerOwner

# Permissions do not bind root, so the reader gives up that user.
READER_SOURCE = """
import os, pathlib, sys
from blindtune.site.ledger.file import LedgerFile
if os.getuid() == 0:
    os.setuid(65534)
with LedgerFile(pathlib.Path(sys.argv[1])) as file:
    print(*file.read_entries())
"""


@pytest.mark.parametrize("has_wal", [False, True])
def test_backup_opens_in_a_read_only_directory(tmp_path, has_wal):
    path = tmp_path / "ledger.sqlite"
    with (
        tempfile.TemporaryDirectory() as directory,
        LedgerFile(path, LedgerOwner("consortium", "site", 0, bytes(32))) as file,
    ):
        file.append_entries([b"entry"], is_durable=True)
        if not has_wal:
            file.close()
        for source in [path, *tmp_path.glob("*-wal")]:
            Path(shutil.copy(source, directory)).chmod(0o444)
        Path(directory).chmod(0o555)
        command = [sys.executable, "-c", READER_SOURCE, f"{directory}/{path.name}"]
        assert subprocess.check_output(command, text=True) == "b'entry'\n"


@pytest.mark.parametrize("uses_vacuum", [False, True])
@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("checkpointed_count", [3, 300])
def test_a_killed_agents_wal_applies_only_to_its_own_ledger(
    tmp_path, is_restored, checkpointed_count, uses_vacuum
):
    owner, path = LedgerOwner("consortium", "site", 0, bytes(32)), tmp_path / "ledger.sqlite"
    payloads = [b"%01000d" % index for index in range(checkpointed_count + 40)]
    (directory := tmp_path / "killed").mkdir()
    with LedgerFile(path, owner) as file, closing(sqlite3.connect(path)) as connection:
        file.append_entries(payloads[:10], is_durable=True)
        if uses_vacuum:
            connection.execute("VACUUM INTO ?", [str(tmp_path / "backup")])
        else:
            with closing(sqlite3.connect(tmp_path / "backup")) as backup:
                connection.backup(backup)
        file.append_entries(payloads[10:-10], is_durable=True)
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        file.append_entries(payloads[-10:], is_durable=True)
        for source in tmp_path.glob("ledger.sqlite*"):
            shutil.copy(source, directory)
    if is_restored:
        shutil.copy(tmp_path / "backup", directory / path.name)

    with LedgerFile(directory / path.name, owner) as file:
        assert list(file.read_entries()) == (payloads[:10] if is_restored else payloads)
    assert (directory / "ledger.sqlite-wal.foreign").exists() == is_restored
