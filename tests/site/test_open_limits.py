"""Bugs that a site cannot detect, or that privacy requires. Each has a known issue."""

import shutil
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from blindtune.site.training.model_export import SiteStudies
from blindtune.site.training.model_store import ModelStore
from tests.site.test_kept_models import (
    SOURCE,
    confirm_trial,
    end_study,
    list_calls,
    wait_for_model,
)
from tests.site.test_trainer_digest import write_files

NAN_SOURCE = """
    import numpy as np
    def train(epochs, checkpoint_directory, **_):
        (checkpoint_directory / "epochs").write_text(str(epochs))
        predictions = np.ones(100)
        predictions[: 10 * (epochs == 1)] = np.nan
        return dict(predictions=predictions, labels=np.ones(100))
"""


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture(autouse=True)
def change_directory(monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)


@expect_failure("one number does not show how it was computed")
@pytest.mark.parametrize(
    ("result", "fields"),
    [
        ("max(records)", {}),
        ("dict(predictions=records[:1] * 100, labels=[1] * 100)", {"metrics": ("accuracy",)}),
    ],
    ids=["maximum", "repeated record"],
)
async def test_one_record_moves_a_score_by_at_most_its_charge(open_backend, result, fields):
    source = f"""
        def train(**_):
            records = [float(open("record").read())] + [0.0] * 99
            return {result}
    """
    Path("record").write_text("0")
    driver = await open_backend(source, **fields)
    driver.terms = replace(driver.terms, metric="accuracy" if fields else None)
    score = await driver.train_trial()
    Path("record").write_text("1")
    assert abs(await driver.train_trial(trial_id=1) - score) <= 1 / 100


@expect_failure("an isolated interpreter does not log what it executes")
async def test_a_version_covers_what_an_isolated_interpreter_loads(open_backend, tmp_path):
    script = "import runpy; runpy.run_path(open('config').read())"
    model = "import os; open(os.environ['BLINDTUNE_SCORE_FILE'], 'w').write('0.5')"
    write_files(tmp_path, {"train.py": script, "config": "model.py", "model.py": model})
    driver = await open_backend(command=(sys.executable, "-I", "train.py"))
    snapshot = await driver.backend.code.refresh_snapshot(driver.health.trainer_id)
    assert str(tmp_path / "model.py") in snapshot.digests or not driver.health.is_offered


async def train_after_nan_predictions(open_backend):
    driver = await open_backend(NAN_SOURCE, metrics=("accuracy",))
    driver.terms = replace(driver.terms, metric="accuracy")
    if not driver.health.is_offered:
        pytest.fail(driver.health.error)
    return driver, await driver.train_trial(rung=1)


@expect_failure("one record would decide between this score and the worst")
async def test_nan_predictions_change_no_later_rung(open_backend):
    assert (await train_after_nan_predictions(open_backend))[1] == 1


async def test_the_status_explains_a_score_that_nan_predictions_limit(open_backend):
    driver, _ = await train_after_nan_predictions(open_backend)
    assert "some of a trial's predictions were NaN" in driver.health.list_problems()[0]


@pytest.mark.parametrize("name", [".keep", "NOT_MOUNTED", "old/a"])
def test_a_mount_point_with_other_content_is_not_the_store(tmp_path, name):
    write_files(tmp_path / "studies", {name: ""})
    assert ModelStore(tmp_path).is_unmounted()


async def test_a_new_site_does_not_write_to_an_empty_mount_point(open_backend):
    Path("data/studies").mkdir(parents=True)
    await open_backend(SOURCE)
    assert not any(Path("data/studies").iterdir())


async def test_a_volume_that_is_mounted_before_the_first_model_gets_it(open_backend):
    Path("data/studies").mkdir(parents=True)
    driver = await open_backend(SOURCE)
    await driver.train_trial()
    await driver.backend.close()
    driver = await open_backend(SOURCE)
    await driver.wait_until_reconciled()
    Path("data/studies").rename("mount-point")
    Path("data/studies").mkdir()
    model = await confirm_trial(driver, 1)
    end_study(driver, 1)
    assert (await wait_for_model(), driver.alarms) == (model, [])
    assert not any(Path("mount-point").iterdir()) and not ModelStore(Path("data")).is_unclaimed()


@pytest.mark.parametrize(
    "requires_same_model", [False, pytest.param(True, marks=expect_failure("the mount hides it"))]
)
async def test_a_volume_that_is_mounted_after_the_first_model_gets_the_winner(
    open_backend, requires_same_model
):
    Path("data/studies").mkdir(parents=True)
    driver = await open_backend(SOURCE)
    model = await confirm_trial(driver, 1)
    await driver.backend.close()
    Path("data/studies").rename("mount-point")
    Path("data/studies/lost+found").mkdir(parents=True)
    end_study(await open_backend(SOURCE), 1)
    assert await wait_for_model() == (model if requires_same_model else list_calls()[-1])


@pytest.mark.parametrize("target", ["data/studies", "volume/models"])
async def test_a_new_site_uses_an_empty_mounted_volume(open_backend, monkeypatch, target):
    for name in ("data", target):
        Path(name).mkdir(parents=True)
    if not (root := Path("data/studies")).exists():
        root.symlink_to(Path(target).resolve())
    monkeypatch.setattr(
        "blindtune.site.training.model_store._get_device",
        lambda path: int(path.resolve() == Path(target).resolve()),
    )
    await open_backend(SOURCE)
    assert not ModelStore(Path("data")).is_unmounted()


async def test_a_winner_outlasts_the_loss_of_the_table_and_the_ledger(open_backend):
    driver = await open_backend(SOURCE)
    await confirm_trial(driver, 1)
    end_study(driver, 1)
    await driver.wait_until_reconciled()
    await driver.backend.close()
    shutil.rmtree("data/study-table")
    await open_backend(SOURCE)
    assert [
        item.model_path is not None for item in SiteStudies(Path("data")).summarize_studies()
    ] == [True]
