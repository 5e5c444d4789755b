"""`log backup` and `log restore` copy the models that the log needs, or name the missing ones."""

import errno
import hashlib
import shutil
from contextlib import closing

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import save
from typer.testing import CliRunner

from blindtune.cli.main import app
from blindtune.coordinator.leader.commands import CreateStudy
from blindtune.crypto.hash_chain import GENESIS_HASH
from blindtune.crypto.model_signatures import sign_model
from blindtune.schema.shared_models import ModelReference
from blindtune.store.log_file import LogFile, chain_payloads
from tests.shared_models.campaign import KEY, JointCampaign, create_comparison_spec

CONTENTS = [save({"weights": np.full(4, value, np.float32)}) for value in (0, 1)]
FILES = {hashlib.sha256(content).hexdigest(): content for content in CONTENTS}


@pytest.fixture
def directory(tmp_path):
    """A data directory whose log has a running comparison of `FILES`."""
    (directory := tmp_path / "data").joinpath("models").mkdir(parents=True)
    models, campaign = {}, JointCampaign()
    for label, (digest, content) in zip("ab", FILES.items(), strict=True):
        models[label] = sign_model(ModelReference(digest, len(content)), "joint", KEY)
        (directory / "models" / digest).write_bytes(content)
    campaign.execute_command(CreateStudy(replace(create_comparison_spec(), compared_models=models)))
    with closing(LogFile(directory / "log.sqlite", is_writable=True)) as log:
        log.insert_entries(chain_payloads(GENESIS_HASH, 1, campaign.outbox.effects.payloads))
    return directory


def run_log_command(*arguments):
    return CliRunner().invoke(app, ["log", *map(str, arguments)])


@pytest.mark.parametrize("name", ["log.sqlite", ""])
def test_a_restore_from_a_data_directory_copies_its_models(directory, tmp_path, name):
    result = run_log_command("restore", directory / name, tmp_path / "new", "--allow-lost-entries")
    assert result.exit_code == 0
    assert {path.name: path.read_bytes() for path in (tmp_path / "new/models").iterdir()} == FILES


def test_a_restore_names_the_models_that_the_backup_lacks(directory, tmp_path):
    assert run_log_command("backup", directory, tmp_path / "backup").exit_code == 0
    shutil.rmtree(tmp_path / "backup.models")
    result = run_log_command("restore", tmp_path / "backup", tmp_path / "new")
    assert result.exit_code == 1
    assert all(digest in result.stdout for digest in FILES)


def test_a_backup_names_the_models_that_its_replica_has_yet_to_copy(directory, tmp_path):
    missing_digest, present_digest = FILES
    (directory / "models" / missing_digest).unlink()
    result = run_log_command("backup", directory, tmp_path / "backup")
    assert result.exit_code == 1
    assert missing_digest in result.stdout and present_digest not in result.stdout


def test_a_backup_whose_disk_fills_says_how_to_complete_it(directory, tmp_path, monkeypatch):
    def fail_copy(source, target):
        raise OSError(errno.ENOSPC, "No space left on device")

    with monkeypatch.context() as patch:
        patch.setattr(shutil, "copy", fail_copy)
        result = run_log_command("backup", directory, tmp_path / "backup")
    assert result.exit_code == 1
    assert "No space left" in result.stdout
    assert f"copy the files of {directory / 'models'} to {tmp_path}/backup.models" in result.stdout

    shutil.copytree(directory / "models", tmp_path / "backup.models", dirs_exist_ok=True)
    assert run_log_command("restore", tmp_path / "backup", tmp_path / "new").exit_code == 0
