"""Log files that SQLite opens, although they are unusable."""

from contextlib import closing

import pytest

from blindtune.crypto.hash_chain import GENESIS_HASH
from blindtune.store.interface import DamagedLogError
from blindtune.store.log_file import LogFile, chain_payloads

WRITE_VERSION_OFFSET = 18


@pytest.fixture
def path(tmp_path):
    LogFile(tmp_path / "log.sqlite", is_writable=True).close()
    return tmp_path / "log.sqlite"


@pytest.mark.parametrize("is_in_schema", [False, True])
def test_a_changed_bit_in_the_first_page_counts_as_damage(path, is_in_schema):
    content = bytearray(path.read_bytes())
    content[content.index(b"INTEGER PRIMARY") if is_in_schema else WRITE_VERSION_OFFSET] ^= 1
    path.write_bytes(content)
    with pytest.raises(DamagedLogError), closing(LogFile(path, is_writable=True)) as file:
        file.insert_entries(chain_payloads(GENESIS_HASH, 1, [b"a"]))


def test_an_empty_log_is_no_backup(path, run_cli):
    assert "is empty" in run_cli("log", "backup", path.parent, "backup", expected_exit_code=2)
    assert not path.with_name("backup").exists()
