"""A flipped bit in a trainer's health record or in the status file is harmless or detected."""

from msgspec.structs import replace

from blindtune.site.runtime import status
from blindtune.site.training.failure_regions import Region
from blindtune.site.training.trainer_health import TrainerHealth, clear_blocked_regions
from blindtune.site.training.training import TrainerId
from tests.site.builders import create_policy


def iterate_bit_flips(path):
    content = path.read_bytes()
    for index, byte in enumerate(content):
        for mask in (1, 128):
            path.write_bytes(content[:index] + bytes([byte ^ mask]) + content[index + 1 :])
            yield index, mask


def test_no_flipped_bit_changes_a_health_record_without_an_alarm(tmp_path):
    policy, alarms = create_policy(tmp_path, function="trainer:train"), []
    trainer_id = TrainerId(dataset=next(iter(policy.get_datasets())), name="model")
    arguments = trainer_id, policy, tmp_path, alarms.append
    blocked = replace(TrainerHealth(*arguments)._record, regions=[Region()])
    TrainerHealth(*arguments).count_failure()
    intact = TrainerHealth(*arguments)._record
    assert (intact.failure_count, alarms) == (1, [])

    for flip in iterate_bit_flips(*tmp_path.glob("trainer-health/*.json")):
        alarms.clear()
        (health := TrainerHealth(*arguments)).report_damaged_record()
        assert health._record == (blocked if alarms else intact), flip


def test_no_flipped_bit_in_the_status_file_changes_a_budget_or_stops_the_agent(tmp_path):
    status.write_activity(tmp_path, intact := status.Activity(process_id=5, notices=["text"]))
    assert status._read_activity(tmp_path) == intact

    for flip in iterate_bit_flips(tmp_path / status.STATUS_FILE_NAME):
        status.reset_activity(tmp_path)
        assert status._read_activity(tmp_path) in (intact, status.Activity()), flip


async def test_a_damaged_health_record_blocks_the_trainer_until_it_is_cleared(
    open_backend, tmp_path
):
    await (await open_backend()).backend.close()
    clear_blocked_regions(tmp_path / "data")  # It precedes the alarm, so it must not apply.
    (path,) = tmp_path.glob("data/trainer-health/*.json")
    path.write_bytes(path.read_bytes()[:-1])

    for _ in range(2):
        driver = await open_backend()
        assert driver.health.is_blocked({"behavior": "succeed"}, epochs=1)
        await driver.backend.close()

    clear_blocked_regions(tmp_path / "data")
    assert await (await open_backend()).train_trial() == 0.01
