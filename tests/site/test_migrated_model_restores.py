"""Models of 0.3.0, which have no digests, are copied or restored around the upgrade."""

import shutil
from pathlib import Path

import numpy as np
import pytest

from blindtune.cli import site as site_commands
from blindtune.protocol.trial_table import convert_trial_ids
from blindtune.schema.errors import InputError
from blindtune.site.ledger.entries import ScoresStored
from blindtune.site.ledger.store import create_ledger_owner, open_ledger
from blindtune.site.training import study_store
from blindtune.site.training.model_migration import complete_migrated_records
from blindtune.site.training.study_store import StudyStore
from tests.site.test_kept_models import FORMAT_3_SAMPLE, SOURCE, export_model, list_calls
from tests.support.waiting import wait_until


@pytest.fixture
def store(monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)
    return StudyStore(shutil.copytree(FORMAT_3_SAMPLE, Path("data")))


@pytest.fixture
def model_path(store):
    (summary,) = (item for item in store.summarize_studies() if item.name == "ended")
    return Path(summary.model_path, "model")


@pytest.fixture
def upgrade_store(store, site_kit):
    async def upgrade_with(*entries):
        async with open_ledger(Path("data"), create_ledger_owner(site_kit.roster, 0)) as ledger:
            for entry in entries:
                await ledger.append_entries([entry], True)
        complete_migrated_records(store, Path("data/ledger.sqlite"))
        for model in (model for record in store.list_records() for model in record.models):
            store.add_content_digest(model)

    return upgrade_with


def end_after_repeat(store, repeat_number):
    (record,) = store.list_records("ended")
    store.end_study(record.study_id, record.winner, [record.winner.trial_number, repeat_number])
    store.delete_discarded_models(record.study_id)


@pytest.mark.parametrize("copied_size", [None, 0, 10])
async def test_a_model_that_is_incomplete_at_the_upgrade_is_exported_once_it_is_complete(
    store, model_path, upgrade_store, capsys, copied_size
):
    model = model_path.read_text()
    model_path.unlink()
    if copied_size is not None:
        model_path.write_text(model[:copied_size])
    await upgrade_store()

    model_path.write_text(model)

    assert store.release_damaged_winner(store.list_records("ended")[0].study_id, True) is None
    site_commands.export_model("ended", Path("output"), Path("data"))
    assert Path("output/checkpoint/model").read_text() == model
    assert "cannot be verified" in capsys.readouterr().err


@pytest.fixture
async def replaced_model(store, model_path, open_backend):
    """Return a model that was missing at the upgrade, once the site has trained it again."""
    model = model_path.read_text()
    shutil.rmtree(model_path.parent)
    await open_backend(SOURCE)
    await wait_until(lambda: store.list_records("ended")[0].find_winning_model())
    model_path.parent.mkdir()
    return model


async def test_a_partly_restored_model_does_not_replace_a_retrained_one(model_path, replaced_model):
    model_path.write_text(replaced_model[:10])
    StudyStore(Path("data")).export_model("ended", Path("output"))
    assert Path("output/checkpoint/model").read_text() in list_calls()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="format 3 has no digest")
async def test_a_restored_model_of_format_3_replaces_a_retrained_one(model_path, replaced_model):
    model_path.write_text(replaced_model)
    assert export_model("ended") == replaced_model


async def test_a_backup_from_before_the_upgrade_restores_no_diverged_model(store, upgrade_store):
    evaluation_ids = np.array([convert_trial_ids(1, 1) * 8 + 2])
    await upgrade_store(ScoresStored(evaluation_ids, np.array([np.nan])))
    end_after_repeat(store, 5)

    shutil.copytree(FORMAT_3_SAMPLE / "studies", "data/studies", dirs_exist_ok=True)

    with pytest.raises(InputError, match="diverged at this site"):
        export_model("ended")


async def test_a_diverged_model_is_withheld_after_an_end_that_preceded_its_mount(
    store, upgrade_store
):
    (record,) = store.list_records("ended")
    shutil.rmtree("data/studies")
    evaluation_ids = np.array([convert_trial_ids(1, 1) * 8 + 2])
    await upgrade_store(ScoresStored(evaluation_ids, np.array([np.nan])))
    store.end_study(record.study_id, record.winner, ())

    shutil.copytree(FORMAT_3_SAMPLE / "studies", "data/studies", dirs_exist_ok=True)
    complete_migrated_records(store, Path("data/ledger.sqlite"))

    with pytest.raises(InputError, match="diverged at this site"):
        export_model("ended")


@pytest.mark.parametrize("is_backup_upgraded", [False, True])
async def test_a_restored_record_does_not_delete_a_model_that_was_empty(
    store, model_path, upgrade_store, is_backup_upgraded
):
    model, record_path = model_path.read_text(), model_path.parents[1] / "study.json"
    backups = [record_path.read_bytes()]
    model_path.unlink()
    await upgrade_store()
    backups.append(record_path.read_bytes())
    if is_backup_upgraded:
        model_path.write_text(model)
    end_after_repeat(store, 5)

    model_path.write_text(model)
    record_path.write_bytes(backups[is_backup_upgraded])
    end_after_repeat(store, 6)

    assert export_model("ended") == model


def test_a_model_that_changes_during_its_hash_gets_no_digest(store, model_path, monkeypatch):
    compute_digest = study_store.compute_content_digest

    def truncate_and_hash(directory):
        model_path.write_text("0")
        return compute_digest(directory)

    monkeypatch.setattr(study_store, "compute_content_digest", truncate_and_hash)
    store.add_content_digest(store.list_records("ended")[0].find_winning_model())
    assert model_path.read_text() == "0"
    assert not store.list_records("ended")[0].find_winning_model().content_digest


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="its digests stay partial")
async def test_a_model_that_was_completed_after_the_upgrade_is_verified(
    store, model_path, upgrade_store
):
    model = model_path.read_text()
    model_path.write_text(model[:10])
    await upgrade_store()
    model_path.write_text(model)
    await upgrade_store()

    model_path.write_text(model[:10])

    with pytest.raises(InputError, match="is damaged"):
        store.export_model("ended", Path("output"))
