"""The working directory of a previous version that names its code by relative paths.

In the policy's directory, `python train.py` or `open("config.yaml")` would get the new version's
file. This directory has a link to each entry of the policy's, except that the code's links lead to
the copy. See journal/decisions/trainer-versions.md.
"""

import contextlib
import os
from collections.abc import Mapping
from pathlib import Path

from blindtune.schema.files import create_private_directory

DIRECTORY_NAME = "previous-versions"
# A relative path can leave the working directory by this many levels.
_ANCESTOR_COUNT = 2


def update_version_directory(
    root: Path, working_directory: Path, replacements: Mapping[str, str | None]
) -> Path:
    """Return the counterpart of `working_directory` below `root`. Raises OSError.

    `replacements` has the copy of each original path, or None if the previous version lacks it.
    """
    working_directory = working_directory.resolve()
    source = [working_directory, *working_directory.parents][: _ANCESTOR_COUNT + 1][-1]
    targets = {Path(path): target for path, target in replacements.items()}
    directories = {working_directory, *working_directory.parents}
    directories.update(*(path.parents for path in targets))
    create_private_directory(root)
    _mirror_directory(source, root, targets, directories)
    return root / working_directory.relative_to(source)


def _mirror_directory(
    source: Path, mirror: Path, targets: Mapping[Path, str | None], directories: set[Path]
) -> None:
    """Create `directories`, and link all else. What a trainer has written to `mirror` stays."""
    paths = {path for path in (*targets, *directories) if path.parent == source != path}
    with contextlib.suppress(FileNotFoundError, NotADirectoryError, PermissionError):
        paths.update(source.iterdir())
    links = {path.name: targets.get(path, str(path)) for path in paths - directories}
    links.pop("__pycache__", None)  # It has the new version's bytecode.
    for path in mirror.iterdir():
        is_outdated = path.is_symlink() and str(path.readlink()) != links.get(path.name)
        if is_outdated or (source / path.name in targets and not path.is_symlink()):
            path.unlink()
    for name, target in links.items():
        if target and not os.path.lexists(mirror / name):
            (mirror / name).symlink_to(target)
    for path in paths & directories:
        (mirror / path.name).mkdir(exist_ok=True)
        _mirror_directory(path, mirror / path.name, targets, directories)
