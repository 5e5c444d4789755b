"""A study that pins a version gets no score and no checkpoint from other code."""

import os

import pytest
from msgspec.structs import replace

from blindtune.site.training import trainer_code
from tests.site.backend_driver import INTERRUPTION
from tests.support.waiting import wait_until

SOURCE = """
    import os, time
    {import_statement}
    def wait_while_exists(name):
        while os.path.exists(name):
            open(name + "-reached", "w").close()
            time.sleep(0.01)
    def train(checkpoint_directory, **_):
        wait_while_exists("before-import")
        import scoring
        wait_while_exists("after-import")
        with (checkpoint_directory / "scores").open("a+") as file:
            print(scoring.SCORE, file=file)
            file.seek(0)
            return min(map(float, file))
"""


@pytest.fixture(autouse=True)
def disable_polling(monkeypatch):
    monkeypatch.setattr(trainer_code, "POLL_INTERVAL_SECONDS", 3600)
    monkeypatch.delenv("PYTHONDONTWRITEBYTECODE", raising=False)


def write_score(directory, score):
    """The size and the mtime stay the same, so Python's bytecode cache misses the edit."""
    (directory / "scoring.py").write_text(f"SCORE = {score}")
    os.utime(directory / "scoring.py", (1e9, 1e9))


@pytest.fixture
def open_pinned(open_backend, tmp_path):
    async def open_with(preload=False):
        write_score(tmp_path, 0.8)
        source = SOURCE.format(import_statement="import scoring" if preload else "")
        driver = await open_backend(source, preload=preload)
        pin_current_version(driver)
        return driver

    return open_with


def pin_current_version(driver):
    version = driver.backend.code.get_version(driver.health.trainer_id)
    driver.terms = replace(driver.terms, trainer_version=version)


async def start_held_rung(driver, directory):
    assert await driver.train_trial() == 0.8
    for name in ("before-import", "after-import"):
        (directory / name).touch()
    evaluation_id = driver.start_trial(rung=1)
    await wait_until((directory / "before-import-reached").exists)
    return evaluation_id


@pytest.mark.parametrize("preload", [False, True])
async def test_each_study_gets_only_its_own_version(open_pinned, tmp_path, preload):
    driver = await open_pinned(preload)
    first_terms = driver.terms
    assert await driver.train_trial() == 0.8

    write_score(tmp_path, 0.2)
    assert await driver.train_trial(rung=1) == INTERRUPTION
    assert driver.backend.find_entry(first_terms) is None
    pin_current_version(driver)
    await wait_until(lambda: not driver.health.error)
    assert await driver.train_trial(trial_id=1) == 0.2

    write_score(tmp_path, 0.8)
    assert await driver.train_trial(trial_id=2) == INTERRUPTION
    driver.terms = first_terms
    await wait_until(lambda: not driver.health.error)
    assert await driver.train_trial(rung=1) == 0.8
    assert not driver.charged_failures


@pytest.mark.parametrize("score", [0.2, "1/0"])
async def test_an_edit_during_a_training_leaves_no_trace(open_pinned, tmp_path, score):
    driver = await open_pinned()
    evaluation_id = await start_held_rung(driver, tmp_path)

    write_score(tmp_path, score)
    for name in ("before-import", "after-import"):
        (tmp_path / name).unlink()
    await wait_until(lambda: evaluation_id in driver.results)

    assert driver.results[evaluation_id] == INTERRUPTION
    assert not driver.charged_failures
    write_score(tmp_path, 0.8)
    await driver.backend.code.refresh_snapshots()
    await wait_until(lambda: not driver.health.error)
    assert await driver.train_trial(rung=2) == 0.8


async def test_an_edit_that_is_reverted_during_a_training_repeats_it(open_pinned, tmp_path):
    driver = await open_pinned()
    evaluation_id = await start_held_rung(driver, tmp_path)

    write_score(tmp_path, 0.25)
    (tmp_path / "before-import").unlink()
    await wait_until((tmp_path / "after-import-reached").exists)
    write_score(tmp_path, 0.8)
    (tmp_path / "after-import").unlink()
    await wait_until(lambda: evaluation_id in driver.results)

    assert driver.results[evaluation_id] == 0.8


async def test_a_study_without_a_pin_runs_the_current_code(open_pinned, tmp_path):
    driver = await open_pinned(preload=True)
    driver.terms = replace(driver.terms, trainer_version=None)
    assert await driver.train_trial() == 0.8
    write_score(tmp_path, 0.2)
    assert await driver.train_trial(rung=1) == INTERRUPTION
    await wait_until(lambda: not driver.health.error)
    assert await driver.train_trial(rung=1) == 0.2
