"""Computes a trainer's version. Sites compare versions, so no release may change this encoding."""

from __future__ import annotations

import hashlib
import json
import os
import re
import sys
from pathlib import Path
from typing import Any

from .code_files import CodeFinder
from .code_interpreters import find_interpreter
from .code_locations import CodeCopy, find_code_copy
from .code_references import has_default_import_path, has_empty_import_entry
from .startup.sitecustomize import compute_code_digest
from .trial_number import may_read_trial_number

VERSION_LENGTH = 16
# `CodeFinder` recurses along chains of imports.
_RECURSION_LIMIT = 20_000


def scan_code(request: dict[str, Any]) -> dict[str, Any]:
    """Return the fields of a `CodeSnapshot`. Raises OSError.

    `request` has the fields of each `TrainerPolicy` of a dataset, the name of the one to scan, and
    the agent's data directory.
    """
    trainers, trainer = request["trainers"], request["trainers"][request["name"]]
    copies = {
        name: find_code_copy(item, trainers[item["previous_version_of"]])
        for name, item in trainers.items()
        if item["previous_version_of"]
    }
    copy = copies.pop(request["name"], None)
    other_copies = {item.directory for item in copies.values() if item and item != copy}
    finder = CodeFinder(copy, [Path(request["data_directory"]).resolve(), *other_copies])
    module_name, _, function_name = (trainer["function"] or "").partition(":")
    if module_name:
        finder.add_function(module_name, trainer["code_directory"])
    else:
        finder.add_command(trainer["command"])
    finder.add_patterns(trainer["code_files"])
    omitted_paths = finder.launcher_paths | {
        path for pattern in trainer["site_files"] for path in finder.expand_pattern(pattern)
    }
    digests = {
        path: compute_code_digest(content)
        for path, content in finder.contents.items()
        if path not in omitted_paths
    }
    replacements = _list_replacements(finder, copy) if copy and finder.uses_original_paths else {}
    interpreter = None
    if trainer["command"]:
        directories = [Path.cwd(), *(path.parent for path in finder.entry_paths)]
        interpreter = find_interpreter(finder.program_words, trainer["command"][0], directories)
    # The policy can run a file under any name, whereas other files are found by theirs.
    names = {path: "" if path in finder.entry_paths else path.name for path in digests}
    files = {(names[path], digests[path]) for path in digests}
    arguments = finder.arguments
    arguments = [re.sub(r"(?<![\w.])/[^\s:,]*", "/", argument) for argument in arguments]
    # Versions that need no such field stay those of earlier releases.
    fields = [*finder.entry_names, *_list_ambiguous_digests(names, digests)]
    encoded = json.dumps([function_name, sorted(files), arguments, *fields]).encode()
    texts = [" ".join(trainer["command"]).encode(), *finder.contents.values()]
    return {
        "version": hashlib.sha256(encoded).hexdigest()[:VERSION_LENGTH],
        "digests": {str(path): digest for path, digest in digests.items()},
        "may_read_trial_number": may_read_trial_number(finder, trainer["command"], function_name),
        "statuses": {str(path): status for path, status in finder.statuses.items()},
        "omitted_paths": list(map(str, omitted_paths)),
        "import_paths": list(map(str, finder.import_paths)),
        "has_default_import_path": any(map(has_default_import_path, texts)),
        "has_empty_import_entry": any(map(has_empty_import_entry, texts)),
        "replacements": replacements,
        "interpreter": interpreter and str(interpreter),
    }


def _list_ambiguous_digests(names: dict[Path, str], digests: dict[Path, str]) -> list[list[str]]:
    """Return the digests of files with one name, if their set leaves open which has which.

    Modules with distinct contents are exempt, since nearly every package has such `__init__.py`.
    Other modules count without an order, since their roots can have any names. The remaining files
    are in the order of their nearest directories below the common one.
    """
    groups: dict[str, list[Path]] = {}
    for path in digests:
        groups.setdefault(names[path], []).append(path)
    ambiguous_groups = []
    for name, paths in sorted(groups.items()):
        root = os.path.commonpath(paths)
        keys = {path: path.relative_to(root).parts[::-1] for path in paths}
        group = [digests[path] for path in sorted(keys, key=keys.__getitem__)]
        nonempty = [digest for digest in group if digest != compute_code_digest(b"")]
        is_module = not name or name.endswith(".py")
        is_exempt = is_module and len(set(nonempty)) == len(nonempty)
        if len(set(group)) > 1 and not is_exempt:
            ambiguous_groups.append(sorted(group) if is_module else group)
    return ambiguous_groups


def _list_replacements(finder: CodeFinder, copy: CodeCopy) -> dict[str, str | None]:
    """Return the argument of `update_version_directory`, and watch its source directories."""
    replacements: dict[Path, str | None] = dict.fromkeys(finder.superseded_paths)
    for path in finder.contents:
        if path.is_relative_to(copy.directory):
            replacements[copy.get_original_path(path)] = str(path)
    for path in replacements:
        for directory in filter(copy.is_original, path.parents):
            finder.watch_path(directory)
    return {str(path): target for path, target in replacements.items()}


def print_snapshot() -> None:
    """Read the request from standard input, and print one line of JSON."""
    sys.setrecursionlimit(_RECURSION_LIMIT)
    try:
        fields = scan_code(json.load(sys.stdin))
    except OSError as error:
        fields = {"error": str(error)}
    print("\n" + json.dumps(fields))
