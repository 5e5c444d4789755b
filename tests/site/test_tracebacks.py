"""What of a failed training's output can leave a site."""

import inspect
import io
import json
import subprocess
import sys

import pytest

from blindtune.protocol.messages.tracebacks import MAX_TRACEBACK_COUNT, MAX_TRACEBACK_LENGTH
from blindtune.schema.errors import InputError
from blindtune.site import traceback_sharing
from blindtune.site.training.failure_output import KEPT_OUTPUT_COUNT, keep_output
from blindtune.site.training.training import TrainerId, Training


def get_record(records, patient):
    return records[patient]


CAUSE = "the trainer exited with code 1"
LINE_NUMBER = inspect.getsourcelines(get_record)[1] + 1
FRAME = f'  File "{__file__}", line {LINE_NUMBER}, in get_record\n    return records[patient]\n'
OUTPUT = (
    f"Traceback (most recent call last):\n{FRAME}OSError: handled 0.81\n"
    "val_accuracy=0.8312\nTraceback (most recent call last):\n"
    '  File "/opt/blindtune/site/training/runner/child.py", line 74\n    return function(\n'
    f"{FRAME}             ~~~~~~~^^^^^^^^^\n    0.8313\nloss 0.8314\n"
    "KeyError: 'patient 4711'\u202e\nAUC: 0.8315\n"
)


def fail_training(directory, output=OUTPUT, trial_number=3, study_name="study", cause=CAUSE):
    (path := directory / "output").write_text(output)
    training = Training(
        trainer_id=TrainerId("default", "model"),
        params={"x": trial_number},
        epochs=9,
        study_name=study_name,
        trial_number=trial_number,
    )
    keep_output(directory, path, training, cause, [__file__, str(directory / "train.py")])


def list_texts(directory, includes_messages=False):
    items = traceback_sharing.list_tracebacks(directory, includes_messages)
    return [item.traceback.text for item in items]


def test_a_traceback_has_only_frames_and_the_exception_type(tmp_path):
    fail_training(tmp_path)

    expected = f"{CAUSE}\nTraceback (most recent call last):\n{FRAME}KeyError"
    assert list_texts(tmp_path) == [expected]
    assert list_texts(tmp_path, includes_messages=True) == [f"{expected}: 'patient 4711'\\u202e"]


@pytest.mark.parametrize("prefix", ["[rank0]: ", "[default1]:[rank1]: ", "0: "])
def test_a_launcher_s_prefix_hides_no_frame(tmp_path, prefix):
    fail_training(tmp_path, "".join(prefix + line for line in OUTPUT.splitlines(keepends=True)))

    assert list_texts(tmp_path) == [f"{CAUSE}\nTraceback (most recent call last):\n{FRAME}KeyError"]


def test_other_output_is_never_offered(tmp_path):
    fail_training(tmp_path, "val_accuracy=0.83\nAUC: 0.84\nKilled\n")
    for trial_number in range(2 * KEPT_OUTPUT_COUNT):  # The probes of its diagnosis.
        fail_training(tmp_path, trial_number=trial_number, study_name="")

    assert list_texts(tmp_path, includes_messages=True) == [CAUSE]


def test_a_long_traceback_keeps_its_innermost_frames(tmp_path):
    last_frame = f'  File "{__file__}", line 1, in <module>\n'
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


@pytest.mark.parametrize(
    ("statement", "expected_type"),
    [
        ("ast.literal_eval(name + ' (')", "SyntaxError"),
        ("eval(compile('1 / 0', name + '.py', 'eval'))", "ZeroDivisionError"),
        ("runpy.run_path(os.path.abspath('records.txt'))", "NameError"),
        ("raise struct.error('bad record of\\n' + name)", "struct.error"),
        ("raise type(name, (Exception,), {})(name)", "an exception of unconfirmed type"),
        ("raise type('ParseError', (Exception,), {'__module__': name})(name)", "ParseError"),
        ("raise bad_record('of\\n' + name)", "bad_record"),
        ("error = ValueError(); error.add_note(name); raise error", "ValueError"),
        ("json.loads(name)", "json.decoder.JSONDecodeError"),
    ],
)
def test_a_traceback_of_python_quotes_no_record(tmp_path, statement, expected_type):
    (tmp_path / "records.txt").write_text("Virtanen")
    (tmp_path / "train.py").write_text(
        "import ast, json, os, runpy, struct\nclass bad_record(Exception): ...\n"
        f"name = open('records.txt').read()\n{statement}\n"
    )
    process = subprocess.run([sys.executable, "train.py"], cwd=tmp_path, capture_output=True)
    assert b"Virtanen" in process.stderr or "json" in statement
    fail_training(tmp_path, process.stderr.decode())

    (text,) = list_texts(tmp_path)
    assert "Virtanen" not in text
    assert f"line 4, in <module>\n    {statement}\n" in text
    assert text.endswith(f"\n{expected_type}")


@pytest.mark.parametrize(
    "lines",
    [
        f'  File "{__file__}", line 1, in <module>\n    Smith\nKeyError',
        f'  File "{__file__}", line 1, in Smith\nKeyError',
        f"{FRAME}Smith\nKeyError",
        FRAME + "Smith" + "son.nii.error",
        f"{FRAME}KeyError: Traceback (most recent call last):\n"
        '  File "/Smith.py", line 1, in <module>\n    Smith\nSmith: 1',
    ],
)
def test_output_in_the_form_of_a_traceback_is_omitted(tmp_path, lines):
    fail_training(tmp_path, f"Traceback (most recent call last):\n{lines}")
    assert "Smith" not in list_texts(tmp_path)[0]


def test_a_cause_that_describes_the_data_counts_as_a_message(tmp_path):
    fail_training(tmp_path, "", cause="Permission denied: 'checkpoint/Virtanen.npy'")
    assert "Virtanen" not in list_texts(tmp_path)[0]
    assert "Virtanen" in list_texts(tmp_path, includes_messages=True)[0]


def test_a_failure_that_0_5_0_stored_quotes_no_record(tmp_path):
    fail_training(tmp_path)
    (path,) = (tmp_path / "tracebacks").iterdir()
    expected, failure = list_texts(tmp_path, includes_messages=True), json.loads(path.read_text())
    del failure["code_lines"]
    path.write_text(json.dumps(failure))
    assert list_texts(tmp_path, includes_messages=True) == expected
    failure["lines"][-1:-1] = ['  File "<unknown>", line 1', "    Virtanen ("]
    path.write_text(json.dumps(failure))
    assert list_texts(tmp_path) == [f"{CAUSE}\nTraceback (most recent call last):\nKeyError"]


def test_a_frame_s_path_quotes_no_record(tmp_path):
    (path := tmp_path / "Virtanen/header.py").parent.mkdir()
    path.write_text("1 / 0")
    process = subprocess.run([sys.executable, path], capture_output=True, text=True)
    fail_training(tmp_path, process.stderr)
    assert "Virtanen" not in list_texts(tmp_path)[0]


@pytest.mark.parametrize(
    "name", ["Virtanen.py", "header.py", "Virtanen/link.py", "Virtanen/../train.py"]
)
def test_a_file_of_a_record_adds_nothing_to_a_traceback(tmp_path, name):
    (tmp_path / "Virtanen").mkdir()
    (tmp_path / "Virtanen/link.py").symlink_to(tmp_path / "train.py")
    for file_name in ("Virtanen.py", "header.py"):
        (tmp_path / file_name).write_text("class Virtanen(Exception): ...\nraise Virtanen")
    (tmp_path / "train.py").write_text(
        "import json, runpy, sys\n"
        "json.loads('') if __name__ != '__main__' else runpy.run_path(sys.argv[1])\n"
    )
    command = [sys.executable, tmp_path / "train.py", tmp_path / name]
    fail_training(tmp_path, subprocess.run(command, capture_output=True, text=True).stderr)

    (text,) = list_texts(tmp_path)
    assert "Virtanen" not in text and "runpy.run_path(sys.argv[1])" in text
    assert ("json/decoder.py" in text) == ("/" in name)
    assert "Virtanen" in list_texts(tmp_path, includes_messages=True)[0]
