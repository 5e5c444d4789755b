"""Computes a trainer's version. Sites compare versions, so no release may change this encoding."""

from __future__ import annotations

import hashlib
import json
import re
import sys
from typing import Any

from .code_files import CodeFinder
from .trial_number import may_read_trial_number

VERSION_LENGTH = 16
# `CodeFinder` recurses along chains of imports.
_RECURSION_LIMIT = 20_000


def scan_code(trainer: dict[str, Any]) -> dict[str, Any]:
    """Return the fields of a `CodeSnapshot` for those of a `TrainerPolicy`. Raises OSError."""
    finder = CodeFinder()
    module_name, _, function_name = (trainer["function"] or "").partition(":")
    if module_name:
        finder.add_function(module_name, trainer["code_directory"])
    else:
        finder.add_command(trainer["command"])
    finder.add_patterns(trainer["code_files"], trainer["code_directory"])
    omitted_paths = finder.launcher_paths | {
        path for pattern in trainer["site_files"] for path in finder.expand_pattern(pattern)
    }
    digests = {
        path: hashlib.sha256(_normalize_content(content)).hexdigest()
        for path, content in finder.contents.items()
        if path not in omitted_paths
    }
    # The policy can run a file under any name, whereas other files are found by theirs.
    files = {("" if path in finder.entry_paths else path.name, digests[path]) for path in digests}
    # Without any file, only the arguments identify the code, such as a container image's tag.
    arguments = [] if finder.contents else trainer["command"][1:]
    arguments = [re.sub(r"(?<![\w.])/[^\s:,]*", "/", argument) for argument in arguments]
    encoded = json.dumps([function_name, sorted(files), arguments]).encode()
    return {
        "version": hashlib.sha256(encoded).hexdigest()[:VERSION_LENGTH],
        "digests": {str(path): digest for path, digest in digests.items()},
        "may_read_trial_number": may_read_trial_number(finder, trainer["command"], function_name),
        "statuses": {str(path): status for path, status in finder.statuses.items()},
    }


def _normalize_content(content: bytes) -> bytes:
    """Remove a text's byte order mark, line endings and interpreter path."""
    if b"\0" in content:
        return content
    lines = content.removeprefix(b"\xef\xbb\xbf").splitlines()
    return b"\n".join(lines[content.startswith(b"#!") :]).rstrip(b"\n")


def print_snapshot() -> None:
    """Read the trainer's fields from standard input, and print one line of JSON."""
    sys.setrecursionlimit(_RECURSION_LIMIT)
    try:
        fields = scan_code(json.load(sys.stdin))
    except OSError as error:
        fields = {"error": str(error)}
    print("\n" + json.dumps(fields))
