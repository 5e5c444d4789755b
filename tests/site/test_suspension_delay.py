"""The intervals of a suspended trainer's health checks."""

from blindtune.backoff import increase_delay
from blindtune.site.training import trainer_health
from tests.support.waiting import wait_until

TIME_SCALE = 2**16


async def test_a_suspension_lasts_five_seconds_at_first_and_up_to_an_hour(
    open_backend, tmp_path, monkeypatch
):
    delays = []

    def record_delay(delay_seconds, *bounds):
        delays.append(increase_delay(delay_seconds * TIME_SCALE, *bounds))
        return delays[-1] / TIME_SCALE

    monkeypatch.setattr(trainer_health, "increase_delay", record_delay)
    driver = await open_backend("""
        from pathlib import Path
        def train(**_):
            assert not Path("outage").exists()
            return 0.5
    """)
    (tmp_path / "outage").touch()
    await driver.train_trial()
    await wait_until(lambda: len(delays) >= 12, timeout_seconds=180)
    assert delays[:12] == [*(5 * 2**index for index in range(10)), 3600, 3600]
