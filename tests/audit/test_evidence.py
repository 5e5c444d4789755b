import sqlite3
from contextlib import closing

import numpy as np
import pytest

from blindtune.audit.evidence import collect_evidence
from blindtune.protocol.messages import NO_IDS, LogPosition, Update
from blindtune.site.ledger.entries import UpdateReceived, encode_entry
from blindtune.site.ledger.file import LedgerFile, LedgerOwner

HASHES = [bytes([index]) * 32 for index in range(5)]


def encode_update(*position):
    outcomes, codes = np.zeros(0, np.uint8), np.zeros(0)
    update = Update(LogPosition(*position), 0, [], NO_IDS, outcomes, NO_IDS, NO_IDS, codes, [])
    return encode_entry(UpdateReceived(update))


@pytest.mark.parametrize(("last_version", "expected_indices"), [(2, [1, 4]), (1, [1, 3, 4])])
def test_only_a_new_roster_excuses_a_replaced_history(tmp_path, last_version, expected_indices):
    payloads = [
        encode_update(1, HASHES[1], 1),
        encode_update(3, b"\xff" * 32, 1),
        encode_update(4, HASHES[4], last_version),
    ]
    with LedgerFile(tmp_path / "ledger", LedgerOwner("consortium", "alder", 0, bytes(32))) as file:
        file.append_entries(payloads, is_durable=False)
        evidence = collect_evidence(file, HASHES)
    assert [position.index for position, _ in evidence.updates] == expected_indices
    assert evidence.discarded_count == 3 - len(expected_indices)


def test_downloaded_log_needs_no_write_ahead_log(campaign):
    """SQLite cannot open a file in WAL mode from a read-only directory."""
    with closing(sqlite3.connect(campaign.log_path)) as connection:
        assert connection.execute("PRAGMA journal_mode").fetchone() == ("delete",)
