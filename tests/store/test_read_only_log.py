"""A stopped replica's log is read where its reader cannot write, as on a read-only mount."""

import subprocess
import sys
import tempfile
from contextlib import closing
from pathlib import Path

from blindtune.crypto.hash_chain import GENESIS_HASH
from blindtune.store.archive import iterate_log_entries
from blindtune.store.log_file import LogFile, chain_payloads

# Permissions do not bind root, so the reader gives up that user.
READER_SOURCE = """
import os, pathlib, sys
from blindtune.store.archive import back_up_log
if os.getuid() == 0:
    os.setuid(65534)
back_up_log(*map(pathlib.Path, sys.argv[1:]))
"""


def test_a_log_in_a_read_only_directory_is_backed_up():
    entries = chain_payloads(GENESIS_HASH, 1, [b"first", b"second"])
    with tempfile.TemporaryDirectory() as source, tempfile.TemporaryDirectory() as target:
        log_path, backup_path = Path(source, "log.sqlite"), Path(target, "backup.sqlite")
        with closing(LogFile(log_path, is_writable=True)) as log_file:
            log_file.insert_entries(entries)
        for path, mode in ((log_path, 0o444), (source, 0o555), (target, 0o777)):
            Path(path).chmod(mode)

        subprocess.run([sys.executable, "-c", READER_SOURCE, source, backup_path], check=True)

        assert list(iterate_log_entries(backup_path)) == entries
