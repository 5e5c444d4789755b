import asyncio
import threading

import numpy as np
import pytest

from blindtune.protocol.messages import NO_BYTES, NO_FLOATS, NO_IDS, LogPosition, Update
from blindtune.site.ledger import entries, secret_files
from blindtune.site.ledger.file import LedgerFile, LedgerOwner
from blindtune.site.ledger.store import open_ledger

OWNER = LedgerOwner("consortium", "alder", 0, bytes(32))
SECRETS = np.random.default_rng(0).bytes(20_000)


def create_update(ended_round_ids=()):
    position = LogPosition(1, bytes(32), 1)
    fields = [], NO_IDS, NO_BYTES, NO_IDS, NO_IDS, NO_FLOATS, list(ended_round_ids)
    return entries.UpdateReceived(Update(position, 0, *fields))


def restart_and_append(directory, *new_entries):
    """Return the secrets that the ledger holds afterwards."""

    async def run_ledger():
        async with open_ledger(directory, OWNER) as ledger:
            for entry in new_entries:
                ledger.state.apply_entry(entry)
                await ledger.append_entries([entry], is_durable=True)
            return ledger.state.rounds.secrets

    return asyncio.run(run_ledger())


def find_files_with_secrets(directory):
    paths = (path for path in directory.rglob("*") if path.is_file())
    return [path for path in paths if SECRETS[-32:-16] in path.read_bytes()]


@pytest.fixture
def secret_path(tmp_path):
    restart_and_append(tmp_path, create_update(), entries.RoundSecretsStored(7, SECRETS))
    (path,) = find_files_with_secrets(tmp_path)
    return path


@pytest.mark.parametrize("ending", [create_update([7]), entries.RoundsEnded([7])])
def test_secrets_survive_a_restart_and_not_their_round(tmp_path, secret_path, ending):
    assert secret_path.stat().st_mode & 0o077 == 0
    assert restart_and_append(tmp_path) == {7: SECRETS}
    before = secret_path.stat()
    assert restart_and_append(tmp_path, ending) == {}
    assert find_files_with_secrets(tmp_path) == []
    assert secret_path.stat().st_ino == before.st_ino
    assert secret_path.read_bytes() == bytes(before.st_size)


def test_later_rounds_reuse_the_files(tmp_path, secret_path):
    pairs = [(entries.RoundSecretsStored(i, b"secrets"), create_update([i])) for i in range(8, 30)]
    assert restart_and_append(tmp_path, *sum(pairs, ())) == {7: SECRETS}
    assert len(list(secret_path.parent.iterdir())) == 2


def test_incomplete_file_is_erased(tmp_path, secret_path):
    secret_path.write_bytes(secret_path.read_bytes()[:-1])
    assert restart_and_append(tmp_path) == {}
    assert find_files_with_secrets(tmp_path) == []


def test_secrets_without_their_ledger_are_erased(tmp_path, secret_path):
    (tmp_path / "ledger.sqlite").unlink()
    assert restart_and_append(tmp_path) == {}
    assert not any(secret_path.read_bytes())


async def test_a_backlog_of_rounds_costs_one_concurrent_sync_per_file(tmp_path, monkeypatch):
    """Each sync returns only once those of the ledger and of all five files have begun."""

    async def replace_rounds(ended_ids, new_ids):
        batch = [create_update(ended_ids), *(entries.RoundSecretsStored(i, b"s") for i in new_ids)]
        for entry in batch:
            ledger.state.apply_entry(entry)
        await ledger.append_entries(batch, is_durable=True)

    async with open_ledger(tmp_path, OWNER) as ledger:
        await replace_rounds([], range(1, 6))
        barrier, arrivals = threading.Barrier(6, timeout=20), []
        for owner, name in (secret_files, "_sync_data"), (LedgerFile, "append_entries"):
            monkeypatch.setattr(owner, name, lambda *_, **__: arrivals.append(barrier.wait()))
        await replace_rounds(range(1, 6), range(6, 10))
        monkeypatch.undo()

    assert len(arrivals) == 6
    stored = secret_files.SecretFiles(tmp_path / secret_files.SECRETS_DIRECTORY_NAME)
    assert stored.load_secrets() == dict.fromkeys(range(6, 10), b"s")
