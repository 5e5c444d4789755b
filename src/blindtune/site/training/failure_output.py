"""Keeps the output of a site's last failed trainings, and extracts what may be shared of it."""

import contextlib
import os
import re
import shutil
import time
from pathlib import Path

import msgspec

from blindtune.protocol.messages.tracebacks import MAX_TRACEBACK_LENGTH, Traceback
from blindtune.site.training.training import Training

OUTPUT_DIRECTORY_NAME, FAILURE_DIRECTORY_NAME = "failed-trainings", "tracebacks"
KEPT_OUTPUT_COUNT = 20

_MAX_READ_BYTES = 2**16
_MAX_LINE_LENGTH = 400
_RUNNER_DIRECTORY = "/blindtune/site/training/runner/"
_HEADING = "Traceback (most recent call last):"
_FRAME = re.compile(r'  File ".*", line \d+(, in \S+)?')
_EXCEPTION = re.compile(r"((?:\w+\.)*[A-Z_]\w*)(: .*|)")


class Failure(msgspec.Struct, frozen=True):
    """A study's failed training.

    Attributes:
        cause: The agent's, which never quotes the trainer's output.
        lines: The trainer's frames in the last Python traceback, and then the exception's type.
        message: The first line of the exception's message, after its colon.
    """

    training: Training
    unix_time: float
    cause: str
    lines: list[str]
    message: str

    def create_traceback(self, includes_message: bool) -> Traceback:
        """An exception's message can quote a record, so it needs `includes_message`."""
        lines = [self.cause, *self.lines]
        lines[-1] += self.message * includes_message
        lines = list(map(_escape_line, lines))
        while len(text := "\n".join(lines)) > MAX_TRACEBACK_LENGTH:
            del lines[2]  # The outermost frames say least.
        training = self.training
        return Traceback(*training.study_id, training.trial_number, training.epochs, text)


def get_output_path(data_directory: Path, training: Training) -> Path:
    name = f"{training.configuration_key}-{training.epochs}.log"
    return data_directory / OUTPUT_DIRECTORY_NAME / name


def keep_output(data_directory: Path, output_file: Path, training: Training, cause: str) -> Path:
    """Return the output's new path. It can contain scores, so it is not logged.

    A study's failure is also kept apart, since the probes that diagnose it displace its output.
    """
    path = get_output_path(data_directory, training)
    with contextlib.suppress(OSError):
        _delete_oldest_files(path.parent)
        shutil.move(output_file, path)
    with contextlib.suppress(OSError):
        if training.study_name:
            _delete_oldest_files(directory := data_directory / FAILURE_DIRECTORY_NAME)
            failure = Failure(training, time.time(), cause, *_extract_traceback(path))
            name = f"{training.trial_key}-{training.epochs}.json"
            (directory / name).write_bytes(msgspec.json.encode(failure))
    return path


def _delete_oldest_files(directory: Path) -> None:
    """Make room for one more file."""
    directory.mkdir(mode=0o700, exist_ok=True)
    paths = sorted(directory.iterdir(), key=lambda path: -path.stat().st_mtime)
    for path in paths[KEPT_OUTPUT_COUNT - 1 :]:
        path.unlink()


def read_failures(data_directory: Path) -> list[Failure]:
    """Return the latest first."""
    failures = []
    for path in (data_directory / FAILURE_DIRECTORY_NAME).glob("*.json"):
        # The agent may be replacing it.
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
            failures.append(msgspec.json.decode(path.read_bytes(), type=Failure))
    return sorted(failures, key=lambda failure: -failure.unix_time)


def _extract_traceback(output_path: Path) -> tuple[list[str], str]:
    """Return `Failure.lines` and `.message`. Other output is omitted: trainers print scores.

    Another thread can print between the lines, so each must have the form of its position.
    """
    output = ""
    with contextlib.suppress(FileNotFoundError), output_path.open("rb") as file:
        file.seek(max(file.seek(0, os.SEEK_END) - _MAX_READ_BYTES, 0))
        output = file.read().decode(errors="replace")
    _, heading, traceback = output.rpartition(_HEADING)
    lines, has_frame, follows_own_frame = [heading], False, False
    for line in traceback.splitlines() if heading else ():
        is_frame = bool(_FRAME.fullmatch(line))
        is_own_frame = is_frame and _RUNNER_DIRECTORY not in line
        if is_own_frame or (follows_own_frame and line.startswith("    ")):
            lines.append(line)
        elif has_frame and (exception := _EXCEPTION.fullmatch(line)):
            return [*lines, exception[1]], exception[2]
        has_frame, follows_own_frame = has_frame or is_frame, is_own_frame
    return lines if has_frame else [], ""


def _escape_line(line: str) -> str:
    """The administrator must see every character that is sent."""
    return "".join(c if c.isprintable() else ascii(c)[1:-1] for c in line)[:_MAX_LINE_LENGTH]
