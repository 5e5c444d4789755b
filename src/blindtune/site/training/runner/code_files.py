"""Finds the files of a trainer's code from their text, without running any of them.

A file is code if the policy names it, or if another code file imports or names it. Installed
libraries are not code, unless the trainer itself is an installed package.
"""

from __future__ import annotations

import importlib.machinery
import importlib.util
import os
import re
import shutil
import sys
from collections.abc import Iterable, Sequence
from pathlib import Path

from . import code_references

_MODULE_SUFFIXES = (*importlib.machinery.EXTENSION_SUFFIXES, ".py", ".pyc")
_SHELL_SUFFIXES = frozenset({".sh", ".bash", ".sbatch", ".slurm"})
_SCRIPT_SUFFIXES = _SHELL_SUFFIXES | {".py", ".ipynb", ".r", ".jl", ".m", ".pl", ".js", ".lua"}
_STANDARD_LIBRARY = Path(os.__file__).parent
_SYSTEM_DIRECTORIES = frozenset(
    map(Path, ["/bin", "/etc/profile.d", "/usr/bin", "/usr/lib", "/usr/local/bin", "/usr/share"])
)
# An edit of `sys.path` can start at this many of the directories above its file.
_ANCESTOR_COUNT = 3


def read_file_status(path: str | Path) -> list[int] | None:
    """Return values that every write to `path`, and every replacement of it, changes."""
    try:
        status = Path(path).stat()
    except OSError:
        return None
    return [status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns]


class CodeFinder:
    """Collects a trainer's files. Relative paths start at the working directory.

    Attributes:
        contents: By path, in the order of discovery.
        entry_paths: The files that the policy's `function` or `command` names.
        launcher_paths: Shell scripts that only start what the command names too, as through Slurm.
        statuses: Of each file and each searched directory, from before it was read.
    """

    def __init__(self) -> None:
        self.contents: dict[Path, bytes] = {}
        self.entry_paths: set[Path] = set()
        self.launcher_paths: set[Path] = set()
        self.statuses: dict[Path, list[int] | None] = {}
        self._working_directory = Path.cwd()
        self._added_roots: list[Path] = []
        self._own_packages: set[str] = set()

    def add_function(self, module_name: str, code_directory: str) -> None:
        self._own_packages.add(module_name.partition(".")[0])
        roots = [Path(code_directory).absolute(), self._working_directory]
        self.entry_paths.update(self._add_module(module_name, roots)[-1:])

    def add_command(self, command: Sequence[str]) -> None:
        references, directory = code_references.parse_command(command), self._working_directory
        self._add_references(references, directory, [directory], skips_shell_scripts=True)
        trainer_paths = set(self.contents)
        self.entry_paths.update(self._add_references(references, directory, [directory]))
        if trainer_paths:
            self.launcher_paths = set(
                filter(_is_shell_script, self.contents.keys() - trainer_paths)
            )
        if self.contents:
            return
        if not references.modules and (program := shutil.which(command[0])):
            with Path(program).open("rb") as file:
                content = b"#!" + file.read() if file.read(2) == b"#!" else b""
            if content and not code_references.has_python_interpreter(content):
                self.entry_paths.add(self._add_file(Path(program), [directory]))
            # An installer generates the text of a console script, so only its imports count.
            references = code_references.parse_python(content)
        self._own_packages.update(name.partition(".")[0] for name in references.modules)
        self._add_references(references, directory, [directory])

    def add_patterns(self, patterns: Iterable[str], code_directory: str) -> None:
        roots = [Path(code_directory).absolute(), self._working_directory]
        for pattern in patterns:
            for path in self.expand_pattern(pattern):
                self.launcher_paths.discard(self._add_file(path, roots))

    def expand_pattern(self, pattern: str) -> list[Path]:
        """Return the files that match `pattern`, and those below the directories that do."""
        anchor = Path(pattern).anchor
        directory, parts = self._working_directory / anchor, Path(pattern).parts[bool(anchor) :]
        for count in range(len(parts)):
            for parent in directory.glob("/".join(parts[:count])) if count else [directory]:
                self._watch_path(parent)
        matches = list(directory.glob("/".join(parts))) if parts else [directory]
        matches += [path for match in matches if match.is_dir() for path in match.rglob("*")]
        matches = [path for path in matches if "__pycache__" not in path.parts]
        for path in filter(Path.is_dir, matches):
            self._watch_path(path)
        return sorted(map(_normalize_path, filter(Path.is_file, matches)))

    def _watch_path(self, path: Path) -> None:
        if path not in self.statuses:
            self.statuses[path] = read_file_status(path)

    def _add_file(self, path: Path, roots: list[Path]) -> Path:
        """Add `path` and what it refers to. `roots` precede the interpreter's import path."""
        if (path := _normalize_path(path)) not in self.contents:
            self._watch_path(path)
            self.contents[path] = content = path.read_bytes()
            if path.suffix == ".py" or code_references.has_python_interpreter(content):
                self._add_references(code_references.parse_python(content), path.parent, roots)
            elif b"\0" not in content and (
                path.suffix.lower() in _SCRIPT_SUFFIXES or content.startswith(b"#!")
            ):
                self._add_references(code_references.parse_script(content), path.parent, roots)
        return path

    def _add_references(
        self,
        references: code_references.References,
        directory: Path,
        roots: list[Path],
        skips_shell_scripts: bool = False,
    ) -> list[Path]:
        """Return the scripts that `references`, from a file in `directory`, name."""
        bases = [directory, self._working_directory]
        ancestors = [directory, *directory.parents][:_ANCESTOR_COUNT]
        named_directories = [
            _normalize_path(base / word)
            for word in references.directory_words
            for base in (*ancestors, self._working_directory)
            if os.path.isdir(base / word)  # noqa: PTH112  It accepts every string.
        ]
        self._added_roots += [p for p in named_directories if p not in self._added_roots]
        scripts = [
            self._add_file(path, [path.parent, *roots])
            for word in references.file_words
            if (path := self._find_script(word, bases + named_directories))
            and not (skips_shell_scripts and _is_shell_script(path))
        ]
        for name in references.modules:
            relative_name = name.lstrip(".")
            if level := len(name) - len(relative_name):
                package = _normalize_path(directory.joinpath(*[".."] * (level - 1)))
                self._add_submodules(relative_name.split("."), [package], roots)
            else:
                self._add_module(name, roots)
        return scripts

    def _find_script(self, word: str, bases: list[Path]) -> Path | None:
        """The start of `word` can be a variable, so ever shorter ends of it are tried."""
        parts = Path(os.path.expanduser(os.path.expandvars(word))).parts  # noqa: PTH111
        has_suffix = Path(word).suffix.lower() in _SCRIPT_SUFFIXES
        is_program = len(parts) > 1 or word.startswith("./")
        for index in range(len(parts) if has_suffix or is_program else 0):
            for path in (_normalize_path(base.joinpath(*parts[index:])) for base in bases):
                if has_suffix:
                    self._watch_path(path.parent)
                is_local = os.path.isfile(path) and not self._is_installed(path)  # noqa: PTH113
                if is_local and (has_suffix or self._is_local_program(path)):
                    return path
        return None

    def _is_local_program(self, path: Path) -> bool:
        """Data files are executable on some file systems, so the content has to be too."""
        if self._working_directory not in path.parents or not os.access(path, os.X_OK):
            return False
        with path.open("rb") as file:
            return file.read(4).startswith((b"#!", b"\x7fELF"))

    def _add_module(self, name: str, roots: list[Path]) -> list[Path]:
        """Add the files that `import name` runs, and return them with the innermost last."""
        top_name, *names = name.split(".")
        if top_name in sys.builtin_module_names:
            return []
        paths = []
        for directories in (self._added_roots, [*roots, *map(Path, sys.path)]):
            path, locations = self._find_module(top_name, directories)
            if not path and directories is not self._added_roots:
                path, locations = _find_editable_module(top_name) or (path, locations)
            if path is None:
                locations = [item for item in locations if self._is_own(top_name, item)]
            elif self._is_own(top_name, path):
                paths.append(self._add_file(path, roots))
            else:
                continue
            paths += self._add_submodules(names, locations, roots)
        return paths

    def _add_submodules(
        self, names: list[str], locations: list[Path], roots: list[Path]
    ) -> list[Path]:
        """Follow `names` from a package's `locations`. A name of `*` stands for every module."""
        paths = []
        for name in names:
            if name == "*":
                for location in locations:
                    self._watch_path(location)
                    modules = [*location.glob("*.py"), *location.glob("*/__init__.py")]
                    paths += [self._add_file(path, roots) for path in sorted(modules)]
                break
            path, locations = self._find_module(name, locations)
            paths += [self._add_file(path, roots)] if path else []
        return paths

    def _find_module(self, name: str, directories: list[Path]) -> tuple[Path | None, list[Path]]:
        """Return the module's file, if any, and the directories of its submodules."""
        namespaces = []
        for directory in directories:
            self._watch_path(directory)
            for stem, locations in ((f"{name}/__init__", [directory / name]), (name, [])):
                for path in (directory / f"{stem}{suffix}" for suffix in _MODULE_SUFFIXES):
                    if os.path.isfile(path):  # noqa: PTH113
                        return path, locations
            namespaces += [directory / name] if os.path.isdir(directory / name) else []  # noqa: PTH112
        return None, namespaces

    def _is_own(self, top_name: str, path: Path) -> bool:
        if _STANDARD_LIBRARY in path.parents and "site-packages" not in path.parts:
            return False
        return top_name in self._own_packages or not self._is_installed(path)

    def _is_installed(self, path: Path) -> bool:
        for directory in _normalize_path(path).parents:
            if directory == self._working_directory:
                return False
            if (
                directory.name in ("site-packages", "dist-packages")
                or directory in _SYSTEM_DIRECTORIES
                or any((directory / name).exists() for name in ("pyvenv.cfg", "conda-meta"))
                or (str(directory) in sys.path and any(directory.glob("*.dist-info")))
            ):
                return True
        return False


def _is_shell_script(path: Path) -> bool:
    with path.open("rb") as file:
        has_shell = re.match(rb"#!.*[/ ](ba|da|k|z)?sh\b", file.readline(256))
    return path.suffix.lower() in _SHELL_SUFFIXES or has_shell is not None


def _find_editable_module(name: str) -> tuple[Path, list[Path]] | None:
    """`pip install --editable` can register a finder instead of extending `sys.path`."""
    spec = importlib.util.find_spec(name) if name not in sys.modules else None
    if spec is None or not spec.origin or not Path(spec.origin).is_file():
        return None
    return Path(spec.origin), list(map(Path, spec.submodule_search_locations or ()))


def _normalize_path(path: Path) -> Path:
    """Keep symbolic links, so that a status follows a link whose target changes."""
    return Path(os.path.abspath(path))  # noqa: PTH100
