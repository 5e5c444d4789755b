"""Classifies paths: installed libraries, editors' files, and the copy of a previous version."""

from __future__ import annotations

import os
import re
from pathlib import Path
from typing import Any, NamedTuple

from .code_references import parse_command

_SYSTEM_DIRECTORIES = frozenset(
    map(Path, ["/bin", "/etc/profile.d", "/usr/bin", "/usr/lib", "/usr/local/bin", "/usr/share"])
)
# What an installer fills in a virtual or conda environment. Other directories there are the user's.
_ENVIRONMENT_DIRECTORIES = frozenset(
    {"bin", "condabin", "etc", "include", "lib", "lib64", "libexec", "pkgs", "share"}
)
# Other hidden files count, since they can be configuration.
_INCIDENTAL_NAME = re.compile(
    r"__pycache__|__MACOSX|(?i:thumbs\.db|desktop\.ini)|@eaDir|4913|#.*#|~\$.*|.*~"
    r"|.*\.(bak|orig|rej|save(\.\d+)?|tmp|swp|kate-swp|crswap)|.*___jb_\w+|.*:Zone\.Identifier"
    r"|\.(ipynb_checkpoints|virtual_documents|DS_Store|AppleDouble|directory|git|hg|svn|idea|vs"
    r"|vscode|history|spyproject|ropeproject|Rhistory|Rproj\.user|netrwhist|\w+_cache|.*\.s[vw][a-z]"
    r"|(_|#|~lock\.|nfs|fuse_hidden|goutputstream-|Trash-|subl).*)"
)


def normalize_path(path: str | Path) -> Path:
    """Keep symbolic links, so that a status follows a link whose target changes."""
    return Path(os.path.abspath(path))  # noqa: PTH100


def is_incidental(name: str) -> bool:
    """Return whether an editor, a tool or an operating system leaves files of this name."""
    return _INCIDENTAL_NAME.fullmatch(name) is not None


def is_installed(path: Path, own_directories: list[Path], import_path: list[str] | None) -> bool:
    """With `import_path` = None, any directory can be on the import path."""
    path = normalize_path(path)
    for child, directory in zip([path, *path.parents], path.parents):  # noqa: B905  Python 3.9.
        if directory.name in ("site-packages", "dist-packages"):
            return True
        if directory in own_directories:
            return False
        is_environment = any((directory / name).exists() for name in ("pyvenv.cfg", "conda-meta"))
        is_searched = import_path is None or str(directory) in import_path
        if (
            directory in _SYSTEM_DIRECTORIES
            or (is_environment and child.name in _ENVIRONMENT_DIRECTORIES)
            or (is_searched and any(directory.glob("*.dist-info")))
        ):
            return True
    return False


class CodeCopy(NamedTuple):
    """`directory` has a previous version's copy of the code in `original_directory`."""

    original_directory: Path
    directory: Path

    def is_original(self, path: Path) -> bool:
        is_copy = path.is_relative_to(self.directory)
        return path.is_relative_to(self.original_directory) and not is_copy

    def get_copy_path(self, path: Path) -> Path:
        return self.directory / path.relative_to(self.original_directory)

    def get_original_path(self, path: Path) -> Path:
        return self.original_directory / path.relative_to(self.directory)


def find_code_copy(previous: dict[str, Any], current: dict[str, Any]) -> CodeCopy | None:
    """Compare the paths in the fields of two `TrainerPolicy`, and remove their common end."""
    pairs = [(current["code_directory"], previous["code_directory"])]
    words, current_words = (
        parse_command(item["command"]).file_words for item in (previous, current)
    )
    for path in (Path(word) for word in words if word not in current_words):
        if os.path.isfile(path) and not is_installed(path, [Path.cwd()], []):  # noqa: PTH113
            pairs += [(word, path) for word in current_words if Path(word).name == path.name]
    for pair in pairs:
        original, copy = map(normalize_path, pair)
        while original != copy and original.name == copy.name:
            original, copy = original.parent, copy.parent
        if not original.is_relative_to(copy):
            return CodeCopy(original, copy)
    return None
