"""The agent stops between each two file operations of a training, and then continues the trial."""

import asyncio
import itertools
import os
import shutil
import subprocess
import threading

import pytest

from blindtune.site.training import checkpoints
from blindtune.site.training.checkpoints import compute_path_key
from blindtune.site.training.model_export import SiteStudies
from tests.site.backend_driver import BackendDriver
from tests.site.builders import create_policy
from tests.support.waiting import wait_until

FILE_COUNT = 6
# The score is 0 unless the checkpoint has every file, and each one has the completed epochs.
SCRIPT = f"""
    cd "$BLINDTUNE_CHECKPOINT_DIRECTORY"
    score=0.$BLINDTUNE_EPOCHS
    [ "$BLINDTUNE_COMPLETED_EPOCHS" -lt "$BLINDTUNE_EPOCHS" ] || score=0
    for name in {" ".join(f"part-{index}" for index in range(FILE_COUNT))}; do
        saved=0
        [ ! -e $name ] || read saved <$name
        [ "$saved" = "$BLINDTUNE_COMPLETED_EPOCHS" ] || score=0
        echo ${{score#*.}} >$name
    done
    echo $score >"$BLINDTUNE_SCORE_FILE"
"""
OPERATION_NAMES = ("mkdir", "rmdir", "rename", "replace", "unlink", "link", "utime", "fsync")
CONFIRMATION = {"trial_id": 1, "rung": 2, "is_confirmation": True}


@pytest.fixture
def open_site(exit_stack):
    async def open_in(directory):
        driver = BackendDriver(create_policy(directory, command=("sh", "-c", SCRIPT)), directory)
        await driver.backend.open(driver)
        exit_stack.push_async_callback(driver.backend.close)
        return driver

    return open_in


def observe_file_operations(monkeypatch, callback):
    """Call `callback` with the name and the arguments of each file operation, before it runs."""

    def wrap_operation(name, operation):
        def run_operation(*arguments, **keywords):
            callback(name, arguments)
            return operation(*arguments, **keywords)

        return run_operation

    for name in OPERATION_NAMES:
        monkeypatch.setattr(os, name, wrap_operation(name, getattr(os, name)))


def copy_site(source, destination):
    """Another process copies, so that the copy's own file operations are not observed."""
    subprocess.run(["cp", "-a", source, destination], stderr=subprocess.DEVNULL)


@pytest.mark.parametrize("loses_power", [False, True])
@pytest.mark.parametrize(
    "request_fields", [{"rung": 1}, CONFIRMATION], ids=["rung", "confirmation"]
)
async def test_a_kill_or_a_power_loss_leaves_only_whole_checkpoints(
    open_site, tmp_path, monkeypatch, request_fields, loses_power
):
    (site := tmp_path / "site").mkdir()
    images, synced_files, lock, is_recording = {}, set(), threading.Lock(), False

    def identify_file(status):
        return status.st_ino, status.st_mtime_ns

    def record_image(name, arguments):
        with lock:
            if is_recording:
                listing = subprocess.run(
                    ["find", "checkpoints", "studies", "study-table", "-printf", "%y %i %p\\n"],
                    cwd=site / "data",
                    capture_output=True,
                    text=True,
                ).stdout
                if listing not in images:
                    images[listing] = tmp_path / f"image-{len(images)}", set(synced_files)
                    copy_site(site, images[listing][0])
            if name == "fsync":
                synced_files.add(identify_file(os.fstat(arguments[0])))

    with monkeypatch.context() as patches:
        observe_file_operations(patches, record_image)
        driver = await open_site(site)
        assert await driver.train_trial() == 0.1
        is_recording = True
        await driver.train_trial(**request_fields)
        await driver.backend.close()
    with lock:
        is_recording = False
    assert len(images) > FILE_COUNT

    for index, (listing, (image, synced)) in enumerate(images.items()):
        for kind, inode, name in map(str.split, listing.splitlines()):
            is_file = kind == "f" and (path := image / "data" / name).exists()
            if loses_power and is_file and (int(inode), path.stat().st_mtime_ns) not in synced:
                path.write_bytes(b"")
        driver = await open_site(image)
        if request_fields == CONFIRMATION:
            assert await driver.train_trial(**CONFIRMATION) == 0.9, listing
            driver.end_study(trial_id=1)
            SiteStudies(image / "data").export_model("study", image / "model")
            parts = [path.read_text() for path in (image / "model/checkpoint").iterdir()]
            assert parts == ["9\n"] * FILE_COUNT, listing
        else:
            if index % 2 == loses_power:  # The interrupted rung is still open.
                assert await driver.train_trial(rung=1) == 0.3, listing
            assert await driver.train_trial(rung=2) == 0.9, listing
        await driver.backend.close()


async def test_a_shutdown_leaves_only_whole_checkpoints(open_site, tmp_path, monkeypatch):
    (template := tmp_path / "template").mkdir()
    driver, loop = await open_site(template), asyncio.get_running_loop()
    await driver.train_trial()
    await driver.backend.close()

    async def close_at_operation(site, operation_index):
        """Return False if the training has fewer operations."""
        driver, counter, closings = await open_site(site), itertools.count(), []

        def close_once():
            if not closings:
                closings.append(asyncio.create_task(driver.backend.close()))

        def start_closing(name, arguments):
            is_worker = threading.current_thread() is not threading.main_thread()
            if is_worker and "/scratch" not in str(arguments) and next(counter) == operation_index:
                loop.call_soon_threadsafe(close_once)
                # A shutdown that does not wait for this thread overtakes it here.
                threading.Event().wait(0.05)

        with monkeypatch.context() as patches:
            observe_file_operations(patches, start_closing)
            driver.start_trial(rung=1)
            await wait_until(lambda: closings or driver.results)
            close_once()
            await closings[0]
        return not driver.results

    for operation_index in itertools.count():
        copy_site(template, site := tmp_path / f"site-{operation_index}")
        is_interrupted = await close_at_operation(site, operation_index)
        driver = await open_site(site)
        assert await driver.train_trial(rung=2) == 0.9, operation_index
        await driver.backend.close()
        if not is_interrupted:
            break
    assert operation_index > 3 * FILE_COUNT


@pytest.mark.parametrize(
    "damage",
    [
        lambda path: path.unlink(),
        lambda path: path.write_text(""),
        lambda path: shutil.rmtree(path.parent),
        lambda path: [item.write_text("x") for item in path.parents[1].glob("manifest*")],
    ],
)
async def test_a_damaged_checkpoint_is_trained_again(open_site, tmp_path, damage):
    driver = await open_site(tmp_path)
    await driver.train_trial(rung=1)
    damage(*(tmp_path / "data/checkpoints").rglob("part-2"))
    assert await driver.train_trial(rung=2) == 0.9
    assert driver.charged_failures == []


async def test_a_checkpoint_with_a_flipped_bit_is_trained_again(open_site, tmp_path):
    driver = await open_site(tmp_path)
    await driver.train_trial(rung=1)
    (path,) = (tmp_path / "data/checkpoints").rglob("part-2")
    content = path.read_bytes()
    path.write_bytes(bytes([content[0] ^ 1]) + content[1:])
    assert await driver.train_trial(rung=2) == 0.9
    assert driver.charged_failures == []


async def test_a_checkpoint_without_a_manifest_is_trained_again(open_site, tmp_path):
    """Releases up to 0.3.0 can have left a partial checkpoint under a valid name."""
    path = tmp_path / "data/checkpoints/0/{}-1".format(
        compute_path_key("model", {"behavior": "succeed"})
    )
    path.mkdir(parents=True)
    (path / "part-0").write_text("1\n")
    assert await (await open_site(tmp_path)).train_trial(rung=1) == 0.3
    assert not path.exists()


async def test_a_checkpoint_with_a_flipped_bit_gets_one_call_per_rung(open_backend, tmp_path):
    driver = await open_backend("""
        def train(checkpoint_directory, completed_epochs, **_):
            (checkpoint_directory / "model").write_text("0")
            return completed_epochs / 10
    """)
    await driver.train_trial(rung=1)
    (path,) = (tmp_path / "data/checkpoints").rglob("model")
    path.write_text("1")
    assert await driver.train_trial(rung=2) == 0.3


async def test_a_checkpoint_that_never_stays_intact_restarts_its_trial_once(
    open_backend, monkeypatch
):
    driver = await open_backend("""
        def train(checkpoint_directory, completed_epochs, epochs, **_):
            (checkpoint_directory / "model").write_text("0")
            print(f"{completed_epochs}-{epochs}", file=open("calls", "a"), flush=True)
            return 0.5
    """)
    (calls_path := driver.backend._working_directory / "calls").unlink()
    monkeypatch.setattr(checkpoints, "_has_content", lambda directory, content: False)
    assert await driver.train_trial(rung=1) == 0.5
    assert (calls_path.read_text().split(), driver.charged_failures) == (["0-1", "0-1", "0-3"], [])
