"""Keeps the output of a site's last failed trainings, and extracts what may be shared of it."""

import contextlib
import os
import re
import shutil
import time
from collections.abc import Collection
from pathlib import Path

import msgspec

from blindtune.protocol.messages.tracebacks import MAX_TRACEBACK_LENGTH, Traceback
from blindtune.site.training.traceback_extraction import extract_traceback
from blindtune.site.training.training import Training

OUTPUT_DIRECTORY_NAME, FAILURE_DIRECTORY_NAME = "failed-trainings", "tracebacks"
KEPT_OUTPUT_COUNT = 20

_MAX_READ_BYTES = 2**16
_MAX_LINE_LENGTH = 400
# Any other cause can describe the trainer's result, or name a file of its checkpoint.
_EXIT_STATUS = re.compile(
    r"the trainer( exited with code \d+| was killed \([\w /-]*\)| exceeded timeout_seconds = \S+"
    r"|'s process ended)"
)
_OTHER_CAUSE = "the agent could not use the trainer's result, checkpoint or code"


class Failure(msgspec.Struct, frozen=True):
    """A study's failed training.

    Attributes:
        cause: The agent's, which never quotes the trainer's output.
        lines: The trainer's frames in the last Python traceback, and then the exception's type.
        message: The first line of the exception's message, after its colon.
        code_lines: `lines` as far as the trainer's version or a library has them. Any other file
            can belong to a record. None up to 0.5.0.
    """

    training: Training
    unix_time: float
    cause: str
    lines: list[str]
    message: str
    code_lines: list[str] | None = None

    def create_traceback(self, includes_message: bool) -> Traceback:
        """An exception's message can quote a record, so it needs `includes_message`."""
        lines, message = self.lines, self.message
        if not includes_message:
            lines = self.code_lines or extract_traceback("\n".join(lines), code_paths=())[0]
        shows_cause = includes_message or _EXIT_STATUS.fullmatch(self.cause)
        lines = [self.cause if shows_cause else _OTHER_CAUSE, *lines]
        lines[-1] += message * includes_message
        lines = list(map(_escape_line, lines))
        while len(text := "\n".join(lines)) > MAX_TRACEBACK_LENGTH:
            del lines[2]  # The outermost frames say least.
        training = self.training
        return Traceback(*training.study_id, training.trial_number, training.epochs, text)


def get_output_path(data_directory: Path, training: Training) -> Path:
    name = f"{training.configuration_key}-{training.epochs}.log"
    return data_directory / OUTPUT_DIRECTORY_NAME / name


def keep_output(
    data_directory: Path,
    output_file: Path,
    training: Training,
    cause: str,
    code_paths: Collection[str] = (),
) -> Path:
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
            lines, message = extract_traceback(output := _read_output_tail(path))
            code_lines, _ = extract_traceback(output, code_paths)
            failure = Failure(training, time.time(), cause, lines, message, code_lines)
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


def _read_output_tail(output_path: Path) -> str:
    with contextlib.suppress(FileNotFoundError), output_path.open("rb") as file:
        file.seek(max(file.seek(0, os.SEEK_END) - _MAX_READ_BYTES, 0))
        return "\n".join(file.read().decode(errors="replace").splitlines())
    return ""


def _escape_line(line: str) -> str:
    """The administrator must see every character that is sent."""
    return "".join(c if c.isprintable() else ascii(c)[1:-1] for c in line)[:_MAX_LINE_LENGTH]
