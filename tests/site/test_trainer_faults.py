"""What real trainers do to their process, their checkpoint and their output."""

import os
import shutil
import signal
from pathlib import Path

import numpy as np
import pytest

from blindtune.site.training import training_slot
from tests.site.backend_driver import FAILURE
from tests.site.builders import is_process_running, read_trainer_events
from tests.support.waiting import wait_until


async def test_absolute_paths_in_a_checkpoint_stay_valid(open_backend):
    driver = await open_backend("""
        from pathlib import Path
        def train(params, epochs, completed_epochs, checkpoint_directory):
            index = checkpoint_directory / "latest"
            has_resumed = index.exists() and Path(index.read_text()).exists()
            (checkpoint_directory / f"model-{epochs}").touch()
            index.write_text(str((checkpoint_directory / f"model-{epochs}").resolve()))
            return has_resumed
    """)
    assert [await driver.train_trial(rung=rung) for rung in range(3)] == [0, 1, 1]


async def test_threads_exit_handlers_and_open_files_finish_before_the_commit(open_backend):
    driver = await open_backend("""
        import atexit, threading
        open_files = []
        def train(params, epochs, completed_epochs, checkpoint_directory):
            saved_text = "".join(path.read_text() for path in checkpoint_directory.iterdir())
            threading.Timer(0.1, (checkpoint_directory / "a").write_text, ["a"]).start()
            atexit.register((checkpoint_directory / "b").write_text, "b")
            open_files.append(open(checkpoint_directory / "c", "w"))
            open_files[0].write("c")
            return len(saved_text) / 10
    """)
    assert [await driver.train_trial(rung=rung) for rung in range(2)] == [0, 0.3]


@pytest.mark.parametrize(
    ("setup", "distinct_count"),
    [
        ("generator = numpy.random", 4),
        ("generator = numpy.random.default_rng()", 4),
        ("generator = random.Random()", 4),
        ("generator = numpy.random; generator.seed(0)", 1),
    ],
)
async def test_only_seeded_random_streams_repeat(open_backend, setup, distinct_count):
    source = f"""
        import random, numpy.random
        {setup}
        def train(**_):
            return generator.random()
    """
    driver = await open_backend(source, environment={"OMP_NUM_THREADS": "1"})
    assert len({await driver.train_trial(trial_id=index) for index in range(4)}) == distinct_count


async def test_thread_pool_and_open_file_of_the_import_work_in_every_training(open_backend):
    source = """
        from concurrent.futures import ThreadPoolExecutor
        pool, file = ThreadPoolExecutor(1), open(__file__)
        pool.submit(int).result()
        def train(**_):
            return bool(pool.submit(file.read).result(timeout=5))
    """
    driver = await open_backend(source)
    assert [await driver.train_trial(rung=rung) for rung in range(2)] == [1, 1]


@pytest.mark.parametrize(("setup", "expected"), [("", 1), ("os.environ['THREADS'] = '1'", 0)])
async def test_libraries_are_preloaded_unless_the_module_configures_them(
    open_backend, setup, expected
):
    source = f"""
        import os, sys
        is_preloaded = "numpy" in sys.modules
        {setup}
        import numpy
        def train(**_):
            return is_preloaded
    """
    driver = await open_backend(source, environment={"OMP_NUM_THREADS": "1"})
    assert await driver.train_trial() == expected


@pytest.mark.parametrize(("setup", "expected"), [("", 1), ("os.environ['THREADS'] = '1'", 0)])
async def test_modules_that_a_training_imports_are_preloaded_too(
    open_backend, tmp_path, setup, expected
):
    (tmp_path / "torch").mkdir()
    (tmp_path / "torch/__init__.py").write_text("import random as default_generator")
    for name in ("_dynamo", "_inductor"):
        (tmp_path / f"torch/{name}.py").touch()
    driver = await open_backend(f"""
        import os, sys, torch
        def train(**_):
            preloaded_count = len(sys.modules.keys() & ["torch._dynamo", "torch._inductor"])
            {setup}
            import torch._dynamo, torch._inductor
            return preloaded_count
    """)
    assert await driver.train_trial() == expected


async def test_variable_that_is_set_only_around_an_import_prevents_preloading(open_backend):
    driver = await open_backend("""
        import os, sys
        is_preloaded = "numpy" in sys.modules
        os.environ["THREADS"] = "2"
        import numpy
        del os.environ["THREADS"]
        def train(**_):
            return is_preloaded
    """)
    assert await driver.train_trial() == 0


async def test_variable_of_only_some_settings_precedes_an_import_in_the_function(open_backend):
    driver = await open_backend("""
        import os, sys
        def train(params, **_):
            if params["behavior"] == "hang":
                os.environ["THREADS"] = "2"
            is_preloaded = "numpy" in sys.modules
            import numpy
            return is_preloaded
    """)
    assert await driver.train_trial("hang") == 0


async def test_every_new_directory_above_a_checkpoint_or_model_is_synced(
    open_backend, tmp_path, monkeypatch
):
    synced_paths = set()
    monkeypatch.setattr(
        os,
        "fsync",
        lambda descriptor: synced_paths.add(Path(f"/proc/self/fd/{descriptor}").resolve()),
    )
    driver = await open_backend()
    await driver.train_trial()
    await driver.train_trial(trial_id=1, rung=2, is_confirmation=True)
    checkpoint, _, model = sorted((tmp_path / "data").rglob("epochs"))
    assert {*checkpoint.parents[1:5], *model.parents[1:5]} <= synced_paths


async def test_pruning_sends_sigterm_and_then_kills_every_descendant(open_backend, tmp_path):
    source = """
        import pathlib, signal, subprocess, sys, time
        WORKER = "trap '' TERM; echo $$ >pid.tmp; mv pid.tmp pid; exec sleep 30"
        def cancel_job(*_):
            time.sleep(0.1)
            pathlib.Path("job-cancelled").touch()
            sys.exit()
        def train(params, **_):
            if params["behavior"] == "hang":
                signal.signal(signal.SIGTERM, cancel_job)
                subprocess.run(["setsid", "--fork", "sh", "-c", WORKER])
                time.sleep(30)
            return 0.5
    """
    driver = await open_backend(source, stop_grace_seconds=2)
    driver.start_trial("hang")
    await wait_until((tmp_path / "pid").exists)
    driver.backend.end_trials(np.array([0]))
    await driver.train_trial(trial_id=1)
    assert (tmp_path / "job-cancelled").exists()
    assert not is_process_running(int((tmp_path / "pid").read_text()))
    assert 0 not in driver.results


async def test_killed_runner_leaves_no_training_behind(open_backend, tmp_path):
    driver = await open_backend()
    driver.start_trial("hang")
    await wait_until(lambda: read_trainer_events(tmp_path))
    pids = read_trainer_events(tmp_path)[0]["pids"]
    os.kill(os.getsid(pids[0]), signal.SIGKILL)
    await wait_until(lambda: not any(map(is_process_running, pids)))


async def test_only_the_tail_of_the_output_reaches_the_disk(open_backend, tmp_path):
    driver = await open_backend("""
        def train(params, **_):
            if params["behavior"] == "raise":
                print("x" * 20_000_000)
                raise ValueError("last line")
            return 0.5
    """)
    assert await driver.train_trial("raise") == FAILURE
    (path,) = (tmp_path / "data/failed-trainings").iterdir()
    assert path.stat().st_size <= 2**16
    assert path.read_text().endswith("ValueError: last line\n")


@pytest.mark.parametrize(
    ("setup", "expression", "is_preloaded"),
    [
        ("file = open('records', 'rb'); file.read(1)", "len(file.read()) == 99_999", True),
        ("file = open('log', 'a')", "file.write('x')", True),
        ("file = open('cache', 'w+')", "not file.read() and file.write('x')", False),
        (
            "reader, writer = os.pipe(); os.write(writer, b'1' + b'0' * 9)",
            "os.read(reader, 1)",
            False,
        ),
        ("import multiprocessing; lock = multiprocessing.Lock()", "lock.acquire(False)", False),
        ("directory = tempfile.TemporaryDirectory()", "os.path.exists(directory.name)", False),
    ],
)
async def test_preloaded_trainings_share_no_file_state(
    open_backend, tmp_path, setup, expression, is_preloaded
):
    (tmp_path / "records").write_bytes(bytes(100_000))
    source = f"""
        import os, tempfile
        {setup}
        IMPORT_PID = os.getpid()
        def train(study_name, **_):
            assert not study_name or (IMPORT_PID != os.getpid()) == {is_preloaded}
            return {expression}
    """
    driver = await open_backend(source, preload=True)
    assert [await driver.train_trial(rung=rung) for rung in range(3)] == [1, 1, 1]


async def test_score_file_of_three_bytes_is_a_failed_training(open_backend):
    script = """[ -n "$BLINDTUNE_STUDY_NAME" ] && mkdir failed && score='PK\\003'
        printf "${score:-0.5}" >"$BLINDTUNE_SCORE_FILE" """
    driver = await open_backend(command=("sh", "-c", script))
    assert (await driver.train_trial(), len(driver.charged_failures)) == (0.5, 1)


async def test_unexpected_error_is_a_failed_training_and_is_not_quoted(
    open_backend, monkeypatch, caplog
):
    read_scores, is_failing = training_slot.read_scores, [True, False, True]

    def raise_error(*arguments):
        """Fail both attempts. An error in the check between them would be an outage."""
        if is_failing and is_failing.pop():
            raise MemoryError("0.731592")
        return read_scores(*arguments)

    driver = await open_backend()
    monkeypatch.setattr(training_slot, "read_scores", raise_error)
    assert await driver.train_trial() == FAILURE
    assert "MemoryError" in caplog.text and "0.731592" not in caplog.text


async def test_stopped_worker_raises_an_alarm(open_backend):
    driver = await open_backend()
    driver.health.record_scores = None
    driver.start_trial()
    await wait_until(lambda: driver.alarms)
    assert "a training worker has stopped" in driver.alarms[0]


@pytest.mark.parametrize("name", ["scratch", "checkpoints"])
async def test_deleted_working_directory_fails_no_training(open_backend, tmp_path, name):
    driver = await open_backend()
    await driver.train_trial()
    shutil.rmtree((tmp_path / "data" / name).rename(tmp_path / name), ignore_errors=True)
    assert (await driver.train_trial(rung=1), driver.charged_failures) == (0.03, [])


async def test_checkpoint_that_is_deleted_during_its_training_is_not_committed(open_backend):
    driver = await open_backend("""
        import os, shutil
        def train(epochs, completed_epochs, checkpoint_directory, study_name, **_):
            for epoch in range(completed_epochs, epochs):
                if study_name and epoch == 2 and not os.path.exists("deleted"):
                    os.mkdir("deleted")
                    shutil.rmtree("data/checkpoints")
                (checkpoint_directory / str(epoch)).mkdir(parents=True)
            return len(os.listdir(checkpoint_directory)) / 10
    """)
    assert [await driver.train_trial(rung=rung) for rung in (1, 2)] == [0.3, 0.9]


async def test_read_only_directory_is_deleted_and_does_not_fail_the_retry(
    open_backend, tmp_path, monkeypatch
):
    unlink = os.unlink

    def unlink_without_privileges(path, *, dir_fd=None):
        if not os.stat(Path(path).parent if dir_fd is None else dir_fd).st_mode & 0o200:  # noqa: PTH116
            raise PermissionError
        unlink(path, dir_fd=dir_fd)

    monkeypatch.setattr(os, "unlink", unlink_without_privileges)
    driver = await open_backend("""
        import os
        def train(completed_epochs, checkpoint_directory, study_name, **_):
            if not completed_epochs:
                (directory := checkpoint_directory / "backbone").mkdir()
                (directory / "weights").touch()
                (directory / "latest").symlink_to(directory / "weights")
                directory.chmod(0o555)
            if study_name and not os.path.exists("failed"):
                os.mkdir("failed")
                raise ConnectionError
            return 0.5
    """)
    assert await driver.train_trial(rung=1) == 0.5
    driver.backend.end_trials(np.array([0]))
    directories = [tmp_path / "data/checkpoints", tmp_path / "data/scratch"]
    await wait_until(lambda: not any(list(directory.iterdir()) for directory in directories))
