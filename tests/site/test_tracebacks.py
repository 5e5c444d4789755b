"""What of a failed training's output can leave a site."""

import io

import pytest

from blindtune.protocol.messages.tracebacks import MAX_TRACEBACK_COUNT, MAX_TRACEBACK_LENGTH
from blindtune.schema.errors import InputError
from blindtune.site import traceback_sharing
from blindtune.site.training.failure_output import KEPT_OUTPUT_COUNT, keep_output
from blindtune.site.training.training import TrainerId, Training

CAUSE = "the trainer exited with code 1"
FRAME = '  File "/code/trainer.py", line 7, in train\n    record = records[patient]\n'
OUTPUT = (
    f"Traceback (most recent call last):\n{FRAME}OSError: handled 0.81\n"
    "val_accuracy=0.8312\nTraceback (most recent call last):\n"
    '  File "/opt/blindtune/site/training/runner/child.py", line 74\n    return function(\n'
    f"{FRAME}             ~~~~~~~^^^^^^^^^\n    0.8313\nloss 0.8314\n"
    "KeyError: 'patient 4711'\u202e\nAUC: 0.8315\n"
)


def fail_training(directory, output=OUTPUT, trial_number=3, study_name="study"):
    (path := directory / "output").write_text(output)
    training = Training(
        trainer_id=TrainerId("default", "model"),
        params={"x": trial_number},
        epochs=9,
        study_name=study_name,
        trial_number=trial_number,
    )
    keep_output(directory, path, training, CAUSE)


def list_texts(directory, includes_messages=False):
    items = traceback_sharing.list_tracebacks(directory, includes_messages)
    return [item.traceback.text for item in items]


def test_a_traceback_has_only_frames_and_the_exception_type(tmp_path):
    fail_training(tmp_path)

    expected = f"{CAUSE}\nTraceback (most recent call last):\n{FRAME}KeyError"
    assert list_texts(tmp_path) == [expected]
    assert list_texts(tmp_path, includes_messages=True) == [f"{expected}: 'patient 4711'\\u202e"]


def test_other_output_is_never_offered(tmp_path):
    fail_training(tmp_path, "val_accuracy=0.83\nAUC: 0.84\nKilled\n")
    for trial_number in range(2 * KEPT_OUTPUT_COUNT):  # The probes of its diagnosis.
        fail_training(tmp_path, trial_number=trial_number, study_name="")

    assert list_texts(tmp_path, includes_messages=True) == [CAUSE]


def test_a_long_traceback_keeps_its_innermost_frames(tmp_path):
    last_frame = '  File "inner.py", line 1, in step\n'
    output = f"Traceback (most recent call last):\n{FRAME * 300}{last_frame}RecursionError"
    fail_training(tmp_path, output)

    (text,) = list_texts(tmp_path)
    assert len(text) <= MAX_TRACEBACK_LENGTH and text.endswith(f"{last_frame}RecursionError")


def test_only_an_approval_shares_and_only_the_text_that_was_shown(tmp_path, run_cli, monkeypatch):
    fail_training(tmp_path)
    fail_training(tmp_path, trial_number=4)
    item, other_item = traceback_sharing.list_tracebacks(tmp_path, includes_messages=False)
    option = ("--data-directory", tmp_path)

    for answer in ("\n", "n\n", ""):
        monkeypatch.setattr("sys.stdin", io.StringIO(answer))
        run_cli("site", "share-traceback", item.id, *option, expected_exit_code=1)
    assert traceback_sharing.read_shared_tracebacks(tmp_path) == {}
    monkeypatch.setattr("sys.stdin", io.StringIO("y\n"))
    assert "records[patient]" in run_cli("site", "share-traceback", item.id.upper(), *option)

    for trial_number in (3, 4):
        fail_training(tmp_path, OUTPUT.replace("KeyError", "IndexError"), trial_number)
    assert traceback_sharing.read_shared_tracebacks(tmp_path) == {item.id: item.traceback}
    arguments = ("site", "share-traceback", other_item.id, "--yes", *option)
    assert "no traceback with the id" in run_cli(*arguments, expected_exit_code=2)
    run_cli("site", "withdraw-traceback", item.id, *option)
    assert traceback_sharing.read_shared_tracebacks(tmp_path) == {}


def test_kept_and_shared_tracebacks_are_bounded(tmp_path):
    for trial_number in range(MAX_TRACEBACK_COUNT):
        fail_training(tmp_path, trial_number=trial_number)
    for item in traceback_sharing.list_tracebacks(tmp_path, includes_messages=False):
        traceback_sharing.share_traceback(tmp_path, item)
    fail_training(tmp_path, trial_number=100)

    assert len(list((tmp_path / "tracebacks").iterdir())) == KEPT_OUTPUT_COUNT
    items = traceback_sharing.list_tracebacks(tmp_path, includes_messages=False)
    with pytest.raises(InputError, match="which is the limit"):
        traceback_sharing.share_traceback(tmp_path, items[0])
