import pytest

from blindtune.site.ledger.file import LedgerError
from blindtune.site.runtime import directory_lock
from blindtune.site.runtime.directory_lock import is_directory_locked, lock_directory
from blindtune.store.interface import StorageError
from blindtune.store.local_log import lock_log_file


async def test_a_deleted_lock_file_admits_no_second_agent(tmp_path, monkeypatch):
    monkeypatch.setattr(directory_lock, "LOCK_RETRY_SECONDS", 0)
    async with lock_directory(tmp_path):
        (tmp_path / "agent.lock").unlink()
        assert is_directory_locked(tmp_path)
        with pytest.raises(LedgerError, match="another site agent"):
            async with lock_directory(tmp_path):
                pass
    assert not is_directory_locked(tmp_path)


def test_a_deleted_lock_file_admits_no_second_replica(tmp_path):
    with lock_log_file(tmp_path / "log.sqlite"):
        (tmp_path / "log.lock").unlink()
        with pytest.raises(StorageError, match="Another process"):
            lock_log_file(tmp_path / "log.sqlite")
