from contextlib import closing

import pytest

from blindtune.store.interface import DamagedLogError
from blindtune.store.log_file import LogFile
from blindtune.store.synced_head import SyncedIndexFile, get_head_path, require_last_entries


def test_the_next_write_recreates_a_deleted_file(tmp_path):
    path = tmp_path / "log.sqlite"
    with closing(SyncedIndexFile(path)) as file, closing(LogFile(path, is_writable=True)) as log:
        get_head_path(path).unlink()
        file.write_index(2)
        with pytest.raises(DamagedLogError, match="had 2 entries"):
            require_last_entries(log)
