"""A ledger's backup opens where its reader cannot write, as on a read-only mount."""

import shutil
import subprocess
import sys
import tempfile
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
