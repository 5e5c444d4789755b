"""A training inherits no outdated directory from the runner that forks it."""

import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from blindtune.site.training import trainer_health
from tests.site.backend_driver import INTERRUPTION, BackendDriver
from tests.site.builders import create_policy
from tests.support.waiting import wait_until


@pytest.mark.parametrize("is_relative", [False, True])
async def test_a_training_runs_in_the_directory_that_replaced_the_policys(
    tmp_path, monkeypatch, exit_stack, is_relative
):
    for name, score in (("site", "0.25"), ("new", "0.75")):
        (tmp_path / name).mkdir()
        (tmp_path / name / "records").write_text(score)
        (tmp_path / name / "trainer.py").write_text("def train(**_): return open('records').read()")
    monkeypatch.chdir(directory := tmp_path / "site")
    policy = create_policy(directory, function="trainer:train")
    driver = BackendDriver(policy, Path() if is_relative else directory)
    await driver.backend.open(driver)
    exit_stack.push_async_callback(driver.backend.close)

    directory.rename(tmp_path / "old")
    (tmp_path / "new").rename(directory)

    assert await driver.train_trial(trial_id=1) == 0.75


async def test_a_suspension_ends_once_a_missing_import_directory_exists(
    open_backend, tmp_path, monkeypatch
):
    monkeypatch.setattr(trainer_health, "MIN_SUSPENSION_SECONDS", 0.02)
    (directory := tmp_path / "libraries").mkdir()
    (directory / "library.py").write_text("def train(**_): return 0.5")
    fields = {"function": "library:train", "environment": {"PYTHONPATH": str(directory)}}
    await (await open_backend(**fields)).backend.close()
    directory.rename(tmp_path / "unmounted")
    driver = await open_backend(**fields)
    assert await driver.train_trial() == INTERRUPTION

    (tmp_path / "unmounted").rename(directory)

    await wait_until(lambda: not driver.health.error)
    assert await driver.train_trial(is_retry=True) == 0.5


async def test_a_preloaded_module_is_imported_again_after_an_invalid_result(
    open_backend, tmp_path, monkeypatch
):
    monkeypatch.setattr(trainer_health, "MIN_SUSPENSION_SECONDS", 0.02)
    source = """
        LABELS = [1] * int(open("record-count").read())
        def train(**_):
            return dict(predictions=LABELS, labels=LABELS)
    """
    for record_count in ("100", "50"):
        (tmp_path / "record-count").write_text(record_count)
        driver = await open_backend(source, metrics=("accuracy",), preload=True)
        if record_count == "100":
            await driver.backend.close()
    driver.terms = replace(driver.terms, metric="accuracy")
    assert await driver.train_trial() == INTERRUPTION
    (tmp_path / "record-count").write_text("100")
    await wait_until(lambda: not driver.health.error)
    assert await driver.train_trial(is_retry=True) == 1


async def test_the_import_in_a_new_runner_does_not_time_out_a_finished_training(
    open_backend, tmp_path
):
    source = """
        import os, time
        if os.getpid() == os.getsid(0) and os.path.exists("slow-import"):  # Only in the runner.
            time.sleep(3.5)
            os.remove("slow-import")
        def train(**_):
            return 0.5
    """
    await (await open_backend(source, preload=True)).backend.close()
    (tmp_path / "slow-import").touch()
    driver = await open_backend(source, preload=True, timeout_seconds=3)
    assert await driver.train_trial() == 0.5
    assert not (tmp_path / "slow-import").exists()
    assert not list(tmp_path.glob("data/failed-trainings/*"))


async def test_a_module_whose_import_starts_a_thread_pool_is_not_preloaded(open_backend):
    source = """
        from concurrent.futures import ThreadPoolExecutor
        POOL = ThreadPoolExecutor(1)
        POOL.submit(float).result()
        def train(**_):
            return POOL.submit(float, 0.5).result()
    """
    driver = await open_backend(source, preload=True, timeout_seconds=10)
    assert await driver.train_trial() == 0.5
    assert not driver.charged_failures


@pytest.mark.parametrize("field", ["python", "code_directory"])
async def test_a_changed_interpreter_or_code_directory_resumes_no_checkpoint(
    open_backend, tmp_path, field
):
    source = """
        def train(checkpoint_directory, completed_epochs, **_):
            with (checkpoint_directory / "model").open("a") as file:
                file.write("x")
            print(completed_epochs, file=open("calls", "a"), flush=True)
            return 0.5
    """
    await (driver := await open_backend(source)).train_trial()
    await driver.backend.close()
    driver = await open_backend(source, **{field: sys.executable if field == "python" else "v2"})
    (tmp_path / "calls").unlink()
    await driver.train_trial(rung=1)
    assert (tmp_path / "calls").read_text().split() == ["0", "1"]
