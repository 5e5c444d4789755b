"""A flipped bit in a trainer's health record or in the status file is harmless or detected."""

from blindtune.site.runtime import status
from blindtune.site.training.trainer_health import TrainerHealth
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
    initial = TrainerHealth(*arguments)._record
    TrainerHealth(*arguments).count_failure()
    intact = TrainerHealth(*arguments)._record
    assert (intact.failure_count, alarms) == (1, [])

    for flip in iterate_bit_flips(*tmp_path.glob("trainer-health/*.json")):
        alarms.clear()
        (health := TrainerHealth(*arguments)).report_damaged_record()
        assert health._record == (initial if alarms else intact), flip


def test_no_flipped_bit_in_the_status_file_changes_a_budget_or_stops_the_agent(tmp_path):
    status.write_activity(tmp_path, intact := status.Activity(rho_budget=0.5, notices=["text"]))
    assert status._read_activity(tmp_path) == intact

    for flip in iterate_bit_flips(tmp_path / status.STATUS_FILE_NAME):
        status.reset_activity(tmp_path)
        assert status._read_activity(tmp_path) in (intact, status.Activity()), flip
