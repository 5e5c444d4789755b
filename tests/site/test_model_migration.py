"""The models of 0.3.0, which have no digests, open whole. Some are copied around the upgrade."""

import contextlib
import itertools
import json
import shutil
import tarfile
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.cli import site as site_commands
from blindtune.protocol.messages import NO_BYTES, NO_IDS, LogPosition, Update
from blindtune.protocol.trial_table import convert_trial_ids
from blindtune.schema.errors import InputError
from blindtune.schema.study import ResultStatus
from blindtune.site.ledger.entries import ScoresStored, UpdateReceived
from blindtune.site.ledger.store import create_ledger_owner, open_ledger
from blindtune.site.training import model_store
from blindtune.site.training.model_export import SiteStudies
from blindtune.site.training.model_migration import migrate_studies
from blindtune.site.training.study_table import StudyTable
from blindtune.site.training.training import LogTime, create_training
from tests.site.builders import create_terms
from tests.site.crashing_disk import Crash, CrashingDisk
from tests.site.test_kept_models import SOURCE, end_study, export_model, list_calls

FORMAT_3_SAMPLE = Path(__file__).parents[1] / "stored_formats/version_3/site"
MODELS = json.loads((FORMAT_3_SAMPLE / "models.json").read_text())
# The sample's confirmations share one trial id.
CONFIRMATION_ID = convert_trial_ids(1, 1) * 8 + 2


@pytest.fixture(autouse=True)
def copy_sample(monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)
    shutil.copytree(FORMAT_3_SAMPLE, "data")


def find_model_file(study_name="ended"):
    summaries = SiteStudies(Path("data")).summarize_studies()
    return Path(next(item.model_path for item in summaries if item.name == study_name), "model")


@pytest.fixture
def run_agent(open_backend):
    """Start the agent, deliver an end with each of `repeat_numbers`, and stop once it is idle."""

    async def run(*repeat_numbers, **fields):
        driver = await open_backend(SOURCE, **fields)
        driver.terms = replace(driver.terms, name="ended")
        for number in repeat_numbers:
            driver.end_study("succeed", 1, 1, [1, number])
        await driver.wait_until_reconciled()
        await driver.backend.close()
        return driver

    return run


@pytest.fixture
def write_ledger(site_kit):
    async def write_entries(*entries):
        async with open_ledger(Path("data"), create_ledger_owner(site_kit.roster, 0)) as ledger:
            await ledger.append_entries(entries, True)

    return write_entries


def create_opening(terms, trial_id):
    trials = np.array([trial_id * 8]), np.array([0]), np.zeros(1)
    position, numbers = LogPosition(1, bytes(32), 1), np.array([1])
    return UpdateReceived(
        Update(
            position, trial_id + 1, [terms], NO_IDS, NO_BYTES, *trials, [], trial_numbers=numbers
        )
    )


def create_score(score):
    return ScoresStored(np.array([CONFIRMATION_ID]), np.array([score]))


async def test_models_and_blocked_settings_survive_the_upgrade(open_backend):
    assert [export_model(name) for name in ("ended", "late")] == [MODELS["ended"], MODELS["late"]]
    counts = [row.training_count for row in SiteStudies(Path("data")).rows]

    driver = await open_backend(SOURCE)

    assert [row.training_count for row in SiteStudies(Path("data")).rows] == counts == [3, 3, 2, 3]
    assert driver.health.list_problems() == ["not served with behavior = 'raise'"]
    for name in ("ended", "late", "running"):  # A lost ledger repeats every end.
        driver.terms = replace(driver.terms, name=name)
        end_study(driver, 1)
        await driver.wait_until_reconciled()
        assert export_model(name) == MODELS[name]
    assert [export_model("pending")] == list_calls()
    assert len(list(Path("data/studies").glob("*/*/"))) == 4
    assert not list(Path("data/studies").glob("*/study.json"))


async def test_the_upgrade_takes_seeds_and_divergences_from_the_ledger(write_ledger, run_agent):
    trial_id, terms = convert_trial_ids(7, 1), create_terms(name="pending")
    await write_ledger(create_score(np.nan), create_opening(terms, trial_id))

    await run_agent()

    with pytest.raises(InputError, match="diverged at this site"):
        export_model("ended")
    expected_seed = create_training(terms, {}, 9, 1, True, trial_id).derive_seed(b"")
    assert json.loads(export_model("pending"))[1] == expected_seed


def test_a_damaged_ledger_does_not_prevent_an_export(run_cli):
    Path("data/ledger.sqlite").write_text("damaged" * 100)
    run_cli("site", "export-model", "ended", "output", "--data-directory=data")
    assert json.loads(Path("output/checkpoint/model").read_text())[-1] == "ended"


@pytest.mark.parametrize("has_started", [False, True])
@pytest.mark.parametrize("state", ["saved", "empty", "missing"])
@pytest.mark.parametrize(
    ("study_name", "doubt"),
    [
        ("ended", "had the worst possible score"),
        ("ended", "has no score"),
        ("late", "has no score"),
    ],
)
async def test_a_model_that_may_have_diverged_gets_a_warning_unless_it_is_empty(
    write_ledger, run_agent, capsys, study_name, doubt, state, has_started
):
    path, terms = find_model_file(study_name), create_terms(name="ended", metric="sensitivity@0.9")
    for other_path in set(Path("data/studies").iterdir()) - {Path("data/studies", path.parts[-3])}:
        shutil.rmtree(other_path)
    entries = create_opening(terms, CONFIRMATION_ID // 8), create_score(0.0)
    await write_ledger(*entries[: 2 * ("worst" in doubt)])
    if state == "empty":
        path.unlink()
    elif state == "missing":
        path.parent.rename("backup")
    if has_started:
        await run_agent(max_epochs=3)
    if state == "missing":
        Path("backup").rename(path.parent)

    if state == "empty":
        with pytest.raises(InputError, match="diverged at this site"):
            site_commands.export_model(study_name, Path("output"), Path("data"))
    else:
        site_commands.export_model(study_name, Path("output"), Path("data"))
        assert Path("output/checkpoint/model").read_text() == MODELS[study_name]
        assert doubt in capsys.readouterr().err


@pytest.mark.parametrize("damage", ["truncated", "overwritten", "deleted before the upgrade"])
async def test_a_damaged_model_is_trained_again(run_agent, damage):
    path = find_model_file()
    if damage == "deleted before the upgrade":
        shutil.rmtree(path.parent)
    else:
        await run_agent()
        assert export_model("ended") == MODELS["ended"]
        path.write_bytes(bytes(len(MODELS["ended"]) * (damage == "overwritten")))
    with pytest.raises(InputError, match="is damaged"):
        export_model("ended")

    driver = await run_agent(4)

    assert "was deleted or changed" in str(driver.alarms)
    assert (replacement := export_model("ended")) in list_calls()
    path.parent.mkdir(exist_ok=True)
    path.write_text(MODELS["ended"][:10])
    await run_agent(5)
    assert export_model("ended") == replacement
    path.write_text(MODELS["ended"])
    has_digest = damage != "deleted before the upgrade"
    assert export_model("ended") == (MODELS["ended"] if has_digest else replacement)


@pytest.mark.parametrize("copied_size", [None, 0, 10])
async def test_a_model_that_is_completed_after_the_upgrade_is_exported_and_then_verified(
    write_ledger, run_agent, capsys, copied_size
):
    await write_ledger()
    (path := find_model_file()).unlink()
    if copied_size is not None:
        path.write_text(MODELS["ended"][:copied_size])
    await run_agent(5)

    path.write_text(MODELS["ended"])

    site_commands.export_model("ended", Path("output"), Path("data"))
    assert Path("output/checkpoint/model").read_text() == MODELS["ended"]
    assert "cannot be verified" in capsys.readouterr().err
    shutil.copytree(FORMAT_3_SAMPLE, "data", dirs_exist_ok=True)
    await run_agent(6)
    assert export_model("ended") == MODELS["ended"]
    path.write_text(MODELS["ended"][:10])
    with pytest.raises(InputError, match="is damaged"):
        export_model("ended")


@pytest.mark.parametrize("is_mounted_late", [False, True])
async def test_records_from_before_the_upgrade_restore_no_diverged_model(
    write_ledger, run_agent, is_mounted_late
):
    if is_mounted_late:
        shutil.rmtree("data/studies")
    await write_ledger(create_score(np.nan))
    await run_agent(5, max_epochs=3)

    shutil.copytree(FORMAT_3_SAMPLE / "studies", "data/studies", dirs_exist_ok=True)

    for _ in range(2):
        with pytest.raises(InputError, match="diverged at this site"):
            export_model("ended")
        await run_agent()


async def test_records_from_before_the_upgrade_restore_no_former_winner(open_backend, run_agent):
    driver = await open_backend(SOURCE)
    driver.terms = replace(driver.terms, name="ended")
    end_study(driver, 5)
    await driver.wait_until_reconciled()
    await driver.backend.close()
    model = export_model("ended")

    shutil.copytree(FORMAT_3_SAMPLE / "studies", "data/studies", dirs_exist_ok=True)

    assert export_model("ended") == model != MODELS["ended"]
    await run_agent()
    assert export_model("ended") == model


async def test_an_end_before_a_late_mount_deletes_the_losing_models(open_backend, run_agent):
    losing_path = find_model_file()
    Path("data/studies").rename("unmounted")
    driver = await open_backend(SOURCE)
    driver.terms = replace(driver.terms, name="ended")
    driver.end_study("succeed", 5, 5, result_status=ResultStatus.CONFIRMED)
    await driver.wait_until_reconciled()
    model = export_model("ended")

    Path("data/studies").rename("mount-point")
    shutil.copytree("mount-point", "unmounted", dirs_exist_ok=True)
    Path("unmounted").rename("data/studies")
    driver.advance_log()
    driver.end_study("succeed", 5, 5, previous_winner_number=5)
    await driver.wait_until_reconciled()

    assert not losing_path.exists()
    assert export_model("ended") == model


async def test_a_damaged_record_raises_an_alarm_and_is_converted_once_it_is_restored(run_agent):
    path = find_model_file().parents[1] / "study.json"
    path.write_bytes((content := path.read_bytes())[:20])
    assert "study.json is damaged" in str((await run_agent()).alarms)
    with pytest.raises(InputError, match=r"study\.json is damaged"):
        export_model("ended")

    path.write_bytes(content)

    assert "is damaged" not in str((await run_agent()).alarms)
    assert export_model("ended") == MODELS["ended"]


@pytest.mark.parametrize("format_version", [3, 4])
def test_a_crash_at_any_write_of_the_conversion_changes_no_study(monkeypatch, format_version):
    def read_studies(data):
        studies = SiteStudies(data)
        return [
            (row, sorted(studies.read_models(row.study_id), key=lambda model: model.name))
            for row in studies.rows
        ]

    if format_version == 4:
        shutil.rmtree("data")
        with tarfile.open(FORMAT_3_SAMPLE.parents[1] / "version_4/training.tar.xz") as archive:
            archive.extractall(filter="data")
    disk, expected = CrashingDisk(monkeypatch), read_studies(Path("data"))
    for write_count in itertools.count():
        data = shutil.copytree("data", Path(str(write_count)))
        arguments = data, StudyTable(data), model_store.ModelStore(data), LogTime(1, 0)
        disk.remaining_count, disk.has_crashed = write_count, False
        with contextlib.suppress(Crash):
            migrate_studies(*arguments)
        disk.remaining_count = None
        assert read_studies(data) == expected
        migrate_studies(*arguments)
        assert read_studies(data) == expected
        assert not [*data.glob("*-ends"), *data.glob("studies/*/study.json")]
        if not disk.has_crashed:
            break
    assert write_count > 20


def test_a_model_that_changes_during_its_hash_gets_no_digest(monkeypatch):
    path, compute_digest = find_model_file(), model_store.compute_content_digest

    def truncate_and_hash(directory):
        path.write_text("0")
        return compute_digest(directory)

    monkeypatch.setattr(model_store, "compute_content_digest", truncate_and_hash)
    studies = SiteStudies(Path("data"))
    (model,) = studies.read_models(studies.rows[0].study_id)
    assert studies.store.add_missing_digests(model).content_digest is None
    assert path.read_text() == "0"


async def test_an_earlier_result_and_its_hashed_model_get_their_warnings(run_agent):
    await run_agent()
    warnings = SiteStudies(Path("data")).export_model("ended", Path("output")).list_warnings()
    assert "is provisional" in warnings[0] and "cannot be verified" in warnings[1]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="format 3 has no digest")
def test_a_model_of_format_3_that_was_damaged_before_the_upgrade_is_not_exported():
    for path in Path("data/studies").glob("*/*/model"):
        path.write_bytes(bytes(path.stat().st_size))
    with pytest.raises(InputError, match="is damaged"):
        SiteStudies(Path("data")).export_model("ended", Path("output"))
