"""An outage of a trainer blocks no settings, and gives no evaluation an uncharged attempt."""

import pytest

from blindtune.site.training import trainer_health
from blindtune.site.training.failure_regions import Observation, Region
from tests.site.backend_driver import FAILURE, INTERRUPTION
from tests.support.waiting import wait_until

SETTINGS = {"x": {"type": "float", "low": 0, "high": 1}}
BEHAVIOR = {"type": "categorical", "choices": ["succeed"]}


@pytest.mark.parametrize("blocking_x", [0.75, 0.8125])
async def test_outage_that_ends_during_a_diagnosis_does_not_widen_its_region(
    open_backend, tmp_path, blocking_x
):
    """The probe of `blocking_x` waits until the outage has been detected in the other slot."""
    source = f"""
        import time
        from pathlib import Path
        def train(params, study_name, **_):
            is_probe = not study_name and params["x"] == {blocking_x}
            if is_probe and not Path("recovered").exists():
                while not Path("reported").exists():
                    time.sleep(0.01)
                Path("outage").touch()
                while not Path("recovered").exists():
                    time.sleep(0.01)
                raise OSError
            assert Path("recovered").exists() or not Path("outage").exists()
            assert not 0.7 < params["x"] < 0.8
            return 0.5
    """
    driver = await open_backend(source, settings=SETTINGS, training_slots=2)
    assert await driver.train_trial({"x": 0.75}) == FAILURE
    (tmp_path / "reported").touch()  # An earlier outage would interrupt that evaluation's retry.
    await wait_until((tmp_path / "outage").exists)
    assert await driver.train_trial({"x": 0.2}, trial_id=1) == INTERRUPTION
    (tmp_path / "recovered").touch()
    await driver.wait_for_checks()
    assert driver.health.list_problems() == ["not served with x > 0.6875 and x < 0.8125"]


async def test_failure_limit_is_enforced_during_a_suspension(open_backend):
    health = (await open_backend()).health
    health.error = "outage"
    for _ in range(200):
        health.count_failure()
    health.error = None
    assert health.list_blocked_regions() == [Region()]


async def test_retry_waits_for_the_end_of_an_outage(open_backend, tmp_path):
    """As after a restart, the back end does not know of the outage."""
    driver = await open_backend("""
        from pathlib import Path
        def train(study_name, **_):
            if study_name:
                Path("retried").touch()
            assert not Path("outage").exists()
            return 0.5
    """)
    (tmp_path / "outage").touch()
    assert await driver.train_trial(is_retry=True) == INTERRUPTION
    assert not (tmp_path / "retried").exists()
    assert driver.charged_failures == driver.failed_retries == []


@pytest.mark.parametrize("is_affordable", [False, True])
async def test_crash_that_causes_an_outage_has_one_retry_and_one_charged_retry(
    open_backend, tmp_path, monkeypatch, is_affordable
):
    monkeypatch.setattr(trainer_health, "MIN_SUSPENSION_SECONDS", 0.02)
    driver = await open_backend("""
        from pathlib import Path
        def train(study_name, **_):
            if study_name:
                Path(f"crash-{len(list(Path().glob('crash-*')))}").touch()
                Path("outage").touch()
            assert not Path("outage").exists()
            return 0.5
    """)
    driver.is_retry_affordable = is_affordable
    for attempt in range(1 + is_affordable):
        assert await driver.train_trial(is_retry=attempt > 0) == INTERRUPTION
        await driver.wait_for_checks()
        (tmp_path / "outage").unlink()
        await wait_until(lambda: not driver.health.error)
    assert await driver.train_trial(is_retry=True) == FAILURE
    assert len(list(tmp_path.glob("crash-*"))) == 2 + is_affordable
    assert (len(driver.charged_failures), len(driver.failed_retries)) == (1, 1 + is_affordable)


async def test_crash_that_causes_an_outage_blocks_its_region(open_backend, monkeypatch):
    monkeypatch.setattr(trainer_health, "MIN_SUSPENSION_SECONDS", 0.02)
    source = """
        from pathlib import Path
        def train(params, **_):
            for path in Path().glob("fault-*"):
                path.unlink()
                raise OSError
            if 0.7 < params["x"] < 0.8:
                for index in range(8):
                    Path(f"fault-{index}").touch()
                raise OSError
            return 0.5
    """
    monkeypatch.setattr(trainer_health, "MAX_SUSPENSION_SECONDS", 0.02)
    driver = await open_backend(source, settings=SETTINGS)
    for is_retry in (False, True, True):
        await driver.train_trial({"x": 0.75}, is_retry=is_retry)
        await driver.wait_for_checks()
        await wait_until(lambda: not driver.health.error)
    assert driver.health.list_problems() == ["not served with x > 0.6875 and x < 0.8125"]
    assert "fails its health check after each training of {'x': 0.75}" in driver.alarms[-1]


async def test_crash_that_causes_an_outage_fails_no_trial_of_another_slot(
    open_backend, tmp_path, monkeypatch
):
    """Until the last attempts, the crash awaits both other trials, and then breaks their device."""
    monkeypatch.setattr(trainer_health, "MIN_SUSPENSION_SECONDS", 0.02)
    monkeypatch.setattr(trainer_health, "MAX_SUSPENSION_SECONDS", 0.02)
    source = """
        import time
        from pathlib import Path
        def train(params, study_name, **_):
            if study_name:
                Path(f"running-{params['x']}").touch()
                deadline = time.monotonic() + (0.5 if Path("last").exists() else 60)
                while time.monotonic() < deadline and not Path("outage").exists():
                    if params["x"] > 0.7 and len(list(Path().glob("running-*"))) == 3:
                        break
                    time.sleep(0.01)
                if params["x"] > 0.7:
                    Path("outage").touch()
                Path(f"running-{params['x']}").unlink()
            assert not Path("outage").exists()
            return 0.5
    """
    driver = await open_backend(source, settings=SETTINGS, training_slots=3)

    async def run_attempts(is_retry):
        ids = [
            driver.start_trial({"x": x}, trial_id, is_retry=is_retry)
            for trial_id, x in enumerate((0.2, 0.4, 0.8))
        ]
        await wait_until(lambda: driver.results.keys() >= set(ids))
        await driver.wait_for_checks()
        (tmp_path / "outage").unlink()
        await wait_until(lambda: not driver.health.error)
        return [driver.results[evaluation_id] for evaluation_id in ids]

    for is_retry in (False, True):
        assert await run_attempts(is_retry) == [INTERRUPTION] * 3
    (tmp_path / "last").touch()
    assert await run_attempts(is_retry=True) == [0.5, 0.5, FAILURE]
    assert driver.health.list_problems() == ["not served with x > 0.75 and x < 0.8125"]


async def test_a_thirteenth_crash_blocks_the_trainer(open_backend):
    health = (await open_backend(settings=SETTINGS | {"behavior": BEHAVIOR})).health
    for index in range(13):
        assert not health.blocks_all_settings()
        health.block_crash(Observation({"x": (index + 0.5) / 16, "behavior": "succeed"}, 1, 3))
        assert index == 12 or not health.is_blocked({"x": 0.01, "behavior": "succeed"}, 1)
        assert health.is_blocked({"x": 0.01, "behavior": "succeed"}, 3)
    assert health.blocks_all_settings()


@pytest.mark.parametrize(
    "outage_count",
    [
        2,
        pytest.param(
            3, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="as a crash")
        ),
    ],
)
async def test_evaluation_outlasts_an_outage_in_each_attempt(
    open_backend, tmp_path, monkeypatch, outage_count
):
    monkeypatch.setattr(trainer_health, "MIN_SUSPENSION_SECONDS", 0.02)
    driver = await open_backend("""
        from pathlib import Path
        def train(study_name, **_):
            if study_name and Path("next-outage").exists():
                Path("next-outage").rename("outage")
            assert not Path("outage").exists()
            return 0.5
    """)
    for attempt in range(outage_count):
        (tmp_path / "next-outage").touch()
        assert await driver.train_trial(is_retry=attempt > 0) == INTERRUPTION
        await driver.wait_for_checks()
        (tmp_path / "outage").unlink()
        await wait_until(lambda: not driver.health.error)
    assert await driver.train_trial(is_retry=True) == 0.5
