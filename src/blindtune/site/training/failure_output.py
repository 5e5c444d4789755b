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

OUTPUT_DIRECTORY_NAME, DESCRIPTION_DIRECTORY_NAME = "failed-trainings", "failure-causes"
KEPT_OUTPUT_COUNT = 20

_MAX_READ_BYTES = 2**20
_MAX_LINE_LENGTH = 400
_HEADING = "Traceback (most recent call last):"
_FRAME = re.compile(r'  File ".*", line \d+(, in \S+)?')
_EXCEPTION = re.compile(r"((?:\w+\.)*[A-Z_]\w*)(: .*|)")


class FailureDescription(msgspec.Struct, frozen=True):
    """`cause` is the agent's, which never quotes the trainer's output."""

    training: Training
    cause: str
    unix_time: float


def keep_output(data_directory: Path, output_file: Path, training: Training, cause: str) -> Path:
    """Return the output's new path. It can contain scores, so it is not logged."""
    name = f"{training.configuration_key}-{training.epochs}"
    path = data_directory / OUTPUT_DIRECTORY_NAME / f"{name}.log"
    descriptions = data_directory / DESCRIPTION_DIRECTORY_NAME
    with contextlib.suppress(OSError):
        for directory in (path.parent, descriptions):
            directory.mkdir(mode=0o700, exist_ok=True)
        paths = sorted(path.parent.iterdir(), key=lambda path: -path.stat().st_mtime)
        for old_path in [*paths[KEPT_OUTPUT_COUNT - 1 :], path]:
            (descriptions / old_path.stem).unlink(missing_ok=True)
            old_path.unlink(missing_ok=True)
        shutil.move(output_file, path)
        description = FailureDescription(training, cause, time.time())
        (descriptions / name).write_bytes(msgspec.json.encode(description))
    return path


def read_failures(data_directory: Path) -> list[tuple[FailureDescription, Path]]:
    """Return the failures of studies with the paths of their output, the latest first."""
    failures = []
    for path in (data_directory / DESCRIPTION_DIRECTORY_NAME).glob("*"):
        # The agent may be replacing it.
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
            description = msgspec.json.decode(path.read_bytes(), type=FailureDescription)
            if description.training.study_name:
                output_path = data_directory / OUTPUT_DIRECTORY_NAME / f"{path.name}.log"
                failures.append((description, output_path))
    return sorted(failures, key=lambda failure: -failure[0].unix_time)


def create_traceback(
    description: FailureDescription, output_path: Path, includes_message: bool
) -> Traceback:
    """Return the cause, and the frames and exception type of the output's last Python traceback.

    Other output is never included, because trainers print their scores. An exception's message
    can quote a record, so it needs `includes_message`.
    """
    output = ""
    with contextlib.suppress(FileNotFoundError), output_path.open("rb") as file:
        file.seek(max(file.seek(0, os.SEEK_END) - _MAX_READ_BYTES, 0))
        output = file.read().decode(errors="replace")
    cause, *lines = map(
        _escape_line, [description.cause, *_extract_lines(output, includes_message)]
    )
    while len(text := "\n".join([cause, *lines])) > MAX_TRACEBACK_LENGTH:
        del lines[1]  # The outermost frames say least.
    training = description.training
    return Traceback(
        training.study_name,
        training.study_creation_id,
        training.trial_number,
        training.epochs,
        text,
    )


def _extract_lines(output: str, includes_message: bool) -> list[str]:
    """Another thread can print between the lines, so each must have the form of its position."""
    _, heading, traceback = output.rpartition(_HEADING)
    lines, follows_frame = [heading], False
    for line in traceback.splitlines() if heading else ():
        is_frame = bool(_FRAME.fullmatch(line))
        if is_frame or (follows_frame and line.startswith("    ")):
            lines.append(line)
        elif len(lines) > 1 and (exception := _EXCEPTION.fullmatch(line)):
            return [*lines, line if includes_message else exception[1]]
        follows_frame = is_frame
    return lines if len(lines) > 1 else []


def _escape_line(line: str) -> str:
    """The administrator must see every character that is sent."""
    return "".join(c if c.isprintable() else ascii(c)[1:-1] for c in line)[:_MAX_LINE_LENGTH]
