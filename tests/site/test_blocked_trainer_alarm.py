"""An agent can stop after it has blocked a trainer, and before it has stored the alarm."""

from blindtune.site.training.trainer_health import clear_blocked_regions

SOURCE = "def train(**_): return 0.5"


async def test_each_start_raises_an_alarm_while_a_trainer_is_blocked(open_backend, tmp_path):
    await (await open_backend(SOURCE)).backend.close()
    (path,) = (tmp_path / "data/trainer-health").glob("*.json")
    path.write_text("damaged")
    for _ in range(2):
        driver = await open_backend(SOURCE)
        assert ["site clear-alarms" in alarm for alarm in driver.alarms] == [True]
        await driver.backend.close()

    clear_blocked_regions(tmp_path / "data")

    assert (await open_backend(SOURCE)).alarms == []
