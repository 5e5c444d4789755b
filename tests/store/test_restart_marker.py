"""Only the directory that the previous process of this boot left counts as verified."""

import shutil

import pytest

from blindtune.store import restart_marker
from blindtune.store.sqlite_store import SqliteLogStore


async def run_term(directory, payloads=(b"entry",)):
    """Return whether the log counted as possibly rolled back."""
    store = SqliteLogStore(directory / "log.sqlite", "replica")
    await store.open()
    term, last_index = await store.acquire_leadership()
    may_be_rolled_back = await store.may_be_rolled_back(term)
    await store.append(term, last_index + 1, payloads)
    await store.close()
    return may_be_rolled_back


def replace_directory(copy, directory):
    shutil.rmtree(directory)
    copy.rename(directory)


def overwrite_files(copy, directory):
    shutil.copytree(copy, directory, dirs_exist_ok=True)


def overwrite_changed_files(copy, directory):
    shutil.copytree(copy, directory, dirs_exist_ok=True, ignore=shutil.ignore_patterns("*.lock"))


async def test_a_first_start_and_a_restart_are_verified(tmp_path):
    assert [await run_term(tmp_path) for _ in range(3)] == [False] * 3


@pytest.mark.parametrize("restore", [replace_directory, overwrite_files, overwrite_changed_files])
async def test_a_copy_is_unverified_until_a_term_has_appended(tmp_path, restore):
    await run_term(directory := tmp_path / "data")
    shutil.copytree(directory, tmp_path / "copy")
    await run_term(directory)
    restore(tmp_path / "copy", directory)
    assert await run_term(directory, payloads=())
    assert await run_term(directory)
    assert not await run_term(directory)


async def test_a_marker_of_an_earlier_boot_is_invalid(tmp_path, monkeypatch):
    await run_term(tmp_path)
    (tmp_path / "boot_id").write_text("another boot")
    monkeypatch.setattr(restart_marker, "_BOOT_ID_PATH", tmp_path / "boot_id")
    assert await run_term(tmp_path)


@pytest.mark.parametrize("is_writable", [False, True])
async def test_a_run_without_the_marker_invalidates_it(tmp_path, monkeypatch, is_writable):
    await run_term(directory := tmp_path / "data")
    shutil.copytree(directory, tmp_path / "copy")
    with monkeypatch.context() as patch:
        patch.setenv("RUNTIME_DIRECTORY", str(tmp_path if is_writable else tmp_path / "absent"))
        assert await run_term(directory)
    overwrite_changed_files(tmp_path / "copy", directory)
    assert await run_term(directory)
