"""The poll of `studies/` runs in threads, so a move can fall between any two of its calls."""

import itertools
from pathlib import Path

import pytest

from tests.site.test_kept_models import SOURCE, confirm_trial


@pytest.mark.parametrize("absent_call_count", [1, 100])
async def test_a_poll_during_a_move_raises_no_alarm_and_creates_no_store(
    open_backend, monkeypatch, tmp_path, absent_call_count
):
    monkeypatch.chdir(tmp_path)
    driver = await open_backend(SOURCE)
    await confirm_trial(driver, 1)
    await driver.wait_until_reconciled()
    models, volume = driver.backend.models, tmp_path / "volume"
    root, call_indices = models._store.root, itertools.count()

    def move_before_call(function):
        def call_function(path, *arguments, **keywords):
            if path == root:
                index = next(call_indices)
                if index == first_index:
                    root.rename(volume)
                elif index == first_index + absent_call_count:
                    volume.rename(root)
            return function(path, *arguments, **keywords)

        return call_function

    for first_index in range(4):  # noqa: B007 (`call_function` reads it)
        call_indices = itertools.count()
        async with models._store_lock:
            with monkeypatch.context() as patch:
                for name in ("stat", "iterdir"):
                    patch.setattr(Path, name, move_before_call(getattr(Path, name)))
                await models._open_store(is_needed=False)
            if volume.exists():
                assert not root.exists()
                volume.rename(root)
        assert driver.alarms == []
