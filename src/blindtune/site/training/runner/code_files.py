"""Finds the files of a trainer's code from their text, without running any of them.

A file is code if the policy names it, or if another code file imports or names it. Installed
libraries are not code, unless the trainer itself is an installed package.
"""

from __future__ import annotations

import importlib.machinery
import importlib.util
import os
import re
import sys
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from . import code_commands, code_references
from .code_interpreters import (
    find_interpreter,
    list_assigned_directories,
    list_environment_interpreters,
)
from .code_locations import CodeCopy, is_incidental, is_installed, normalize_path

_MODULE_SUFFIXES = (*importlib.machinery.EXTENSION_SUFFIXES, ".py", ".pyc")
_SHELL_SUFFIXES = frozenset({".sh", ".bash", ".sbatch", ".slurm"})
_SCRIPT_SUFFIXES = _SHELL_SUFFIXES | {".py", ".ipynb", ".r", ".jl", ".m", ".pl", ".js", ".lua"}
_STANDARD_LIBRARY = Path(os.__file__).parent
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
        entry_names: The modules and functions that a command starts, if its files have others too.
        arguments: Those that identify a command without files, such as a container image's tag.
        launcher_paths: Shell scripts that start their arguments and no other code, as for Slurm.
        statuses: Of each file and each searched directory, from before it was read.
        program_words: Those that can name the interpreter of a command.
        import_paths: The copy's counterparts of the interpreter's import path, which precede it.
        superseded_paths: Files that match a pattern, but belong to a later version than the copy.
        uses_original_paths: The copy's code, or the policy, names a copied file by its first path.
    """

    def __init__(self, copy: CodeCopy | None, excluded_directories: list[Path]) -> None:
        """A pattern matches in `excluded_directories` only if it starts with their path."""
        self.contents: dict[Path, bytes] = {}
        self.entry_paths: set[Path] = set()
        self.entry_names: list[str] = []
        self.arguments: list[str] = []
        self.launcher_paths: set[Path] = set()
        self.statuses: dict[Path, list[int] | None] = {}
        self.program_words: list[str] = []
        self.superseded_paths: set[Path] = set()
        self._copy, self._excluded_directories = copy, excluded_directories
        self._working_directory = Path.cwd()
        self._own_directories = [self._working_directory]
        # Those that the scripts which lead to the current file can have changed to.
        self._current_directories = [self._working_directory]
        self._added_roots: list[Path] = []
        # The file that is being scanned, and what each file refers to. None is the policy.
        self._source: Path | None = None
        self._references: dict[Path | None, set[Path]] = {}
        self._own_packages: set[str] = set()
        roots = [path for path in map(Path, sys.path) if not self._is_installed(path / "*")]
        self.import_paths = [item for path in roots if (item := self._find_copy(path)) != path]
        self.uses_original_paths = False

    def add_function(self, module_name: str, code_directory: str) -> None:
        self._own_packages.add(module_name.partition(".")[0])
        self._own_directories.insert(0, normalize_path(code_directory))
        self.entry_paths.update(self._add_module(module_name, self._own_directories)[-1:])

    def add_command(self, command: Sequence[str]) -> None:
        """Behind launchers, a command has the files and the arguments that it has without them."""
        directory, script = self._working_directory, "\n".join(command).encode()
        references = code_references.parse_command(command)
        self.program_words += references.file_words
        # A script that the policy names is no library, even in a system directory.
        self._own_directories += [
            normalize_path(word).parent
            for word in command
            if word.endswith(".py") and os.path.isfile(word)  # noqa: PTH113
        ]
        self._add_references(references, directory, [directory], script, skips_shell_scripts=True)
        trainer_paths = set(self.contents)
        scripts = self._add_references(references, directory, [directory], script)
        self.entry_paths.update(scripts)
        texts = [" ".join(command).encode(), *filter(None, map(self.contents.get, scripts))]
        self.program_words[:0] = map(str, list_environment_interpreters(texts))
        interpreter = find_interpreter(self.program_words, "", [directory])
        directories = [
            *list_assigned_directories(command),
            *filter(None, [interpreter and interpreter.parent]),
        ]
        launchers = self._find_launchers(scripts, trainer_paths, directories)

        def is_launcher_script(word: str) -> bool:
            return self._find_copy(normalize_path(word)) in launchers or self._is_launcher_program(
                word
            )

        words = code_commands.expand_inline_shell(command)
        located_words = list(map(self._locate_program, words))
        start = code_commands.find_command_start(located_words, directories, is_launcher_script)
        paths = [self._find_copy(normalize_path(word)) for word in words]
        last_index = max((i for i, path in enumerate(paths) if path in launchers), default=None)
        program, directories = located_words[start], directories if start else []
        # Another word behind a launcher can be a program on a compute node, or an image.
        is_known = program.startswith("-") or code_commands.is_program(program, directories)
        omitted_scripts = launchers.intersection(paths[:start] if is_known else ())
        own_paths = set(trainer_paths)
        for path in set(scripts) - omitted_scripts:
            self._collect_references(path, own_paths)
        self.launcher_paths = set(self.contents) - own_paths
        self._add_installed_trainer(
            located_words[start:], directories, has_local_files=bool(own_paths)
        )
        if self.contents.keys() <= self.launcher_paths:
            own_command = (words[:start], words[start:]) if is_known else ((), command)
            self.arguments = code_commands.list_identifying_words(*own_command)
        elif launchers - omitted_scripts and last_index is not None and not trainer_paths:
            self.arguments = list(words[last_index + 1 :])
        # An image runs its own files, even if the host has some with the same names.
        end, text = max(start, last_index or 0), " ".join(self.arguments)
        images = code_commands.list_images(words[:end], words[end:])
        self.arguments += [image for image in dict.fromkeys(images) if image not in text]

    def _locate_program(self, word: str) -> str:
        """Return the path of a previous version's copy, if `word` can start one, or else `word`."""
        path = normalize_path(word)
        is_path = "/" in word or word.endswith(code_commands.PROGRAM_SUFFIXES)
        if is_path and (copy_path := self._find_copy(path)) != path and copy_path.is_file():
            return word if word.startswith("/") else os.path.relpath(copy_path)
        return word

    def _find_launchers(
        self, scripts: list[Path], trainer_paths: set[Path], directories: list[Path]
    ) -> set[Path]:
        """Return the shell scripts that start their arguments, and no other code."""
        launchers = set()
        for path in set(scripts) - trainer_paths:
            paths = self._collect_references(path, set(trainer_paths)) - trainer_paths
            texts = [self.contents[item] for item in paths]
            sourced = {
                item
                for item in paths - {path}
                if any(code_commands.sources_file(text, item.name) for text in texts)
            }
            is_plain = all(map(_is_shell_script, paths)) and not any(
                map(code_commands.selects_image, texts)
            )
            if is_plain and all(
                code_commands.starts_arguments(self.contents[item], directories)
                for item in paths - sourced
            ):
                launchers.add(path)
        return launchers

    def _is_launcher_program(self, word: str) -> bool:
        """Return whether `word` names a shell script on `PATH` that starts its arguments."""
        path = code_commands.find_program(word)
        if path is None or normalize_path(path) in self.contents or not _is_shell_script(path):
            return False
        script = path.read_bytes()
        return code_commands.starts_arguments(script, []) and not code_commands.selects_image(
            script
        )

    def _add_installed_trainer(
        self, words: Sequence[str], directories: list[Path], has_local_files: bool
    ) -> None:
        """Add the module or the program that starts `words`, with its own package."""
        directory = self._working_directory
        modules = code_commands.list_trainer_modules(words, directories)
        references, roots = code_references.parse_command(words), [directory]
        program = code_commands.find_program(words[0], directories)
        self.program_words += map(str, filter(None, [program and program.absolute()]))
        if has_local_files:
            references = code_references.References(modules, [], [], modules)
        if program and (content := code_commands.read_script(program := normalize_path(program))):
            if is_python := code_references.has_python_interpreter(content):
                roots = [*_list_script_directories(program), directory]
            # An installer generates the text of a console script, so only its imports count.
            if is_python and code_references.is_console_script(content):
                self.program_words[:0] = _list_interpreter_words(content)
                if modules:
                    references = code_references.parse_python(content)
            elif not has_local_files and not references.modules:
                self.entry_paths.add(self._add_file(program, roots))
                if not self._is_installed(program):
                    return
                references = code_references.parse_python(content)
        names = [name for name in references.modules if not code_commands.is_launcher_module(name)]
        self._own_packages.update(name.partition(".")[0] for name in names)
        self._add_references(references._replace(modules=names), directory, roots)
        self._identify_entry_modules(modules, roots)

    def _identify_entry_modules(self, names: list[str], roots: list[Path]) -> None:
        """Add those of `names` to `entry_names` whose files another entry point has too."""
        for name in names:
            for path in self._add_module(name, roots)[-1:]:
                is_imported = any(
                    path in paths
                    for source, paths in self._references.items()
                    if source not in (None, path)
                )
                is_run = path.stem != "__init__" or f"{name}.__main__" not in names
                if (
                    is_imported and is_run and not name.endswith(".__main__")
                ) or code_commands.has_sibling_entry_point(name):
                    self.entry_names.append(name)

    def _collect_references(self, path: Path, paths: set[Path]) -> set[Path]:
        """Add `path` and all that it refers to, directly or not, to `paths`, and return those."""
        if path not in paths:
            paths.add(path)
            for reference in self._references.get(path, ()):
                self._collect_references(reference, paths)
        return paths

    def add_patterns(self, patterns: Iterable[str]) -> None:
        for pattern in patterns:
            if not (paths := self.expand_pattern(pattern)):
                raise FileNotFoundError(
                    f"the pattern {pattern!r} of code_files matches no file; it starts at "
                    f"{self._working_directory}, and `~`, variables and braces are not expanded"
                )
            if (copy := self._copy) and any(path.is_relative_to(copy.directory) for path in paths):
                self.superseded_paths.update(filter(copy.is_original, paths))
                paths = [path for path in paths if not copy.is_original(path)]
                self.uses_original_paths = True
            for path in paths:
                self.launcher_paths.discard(self._add_file(path, self._own_directories))

    def expand_pattern(self, pattern: str) -> list[Path]:
        """Return the files that match `pattern`, and those below the directories that do.

        A previous version's pattern also applies to its copy.
        """
        patterns = [self._working_directory / pattern]
        if self._copy and self._copy.is_original(normalize_path(pattern)):
            patterns.append(self._copy.get_copy_path(normalize_path(pattern)))
        return sorted({path for item in patterns for path in self._match_files(item)})

    def _match_files(self, pattern: Path) -> list[Path]:
        is_relative = pattern.is_relative_to(self._working_directory)
        directory = self._working_directory if is_relative else Path(pattern.anchor)
        parts = pattern.relative_to(directory).parts
        excluded = [
            path
            for path in self._excluded_directories
            if not normalize_path(pattern).is_relative_to(path)
        ]

        def is_included(path: Path) -> bool:
            names = (name for name in path.relative_to(directory).parts if name not in parts)
            return not any(map(normalize_path(path).is_relative_to, excluded)) and not any(
                map(is_incidental, names)
            )

        def walk_tree(path: Path, ancestors: frozenset[Path] = frozenset()) -> Iterator[Path]:
            """Unlike `**` of `Path.glob`, it follows links, and alike in every Python."""
            if not path.is_dir():
                yield path
            elif (target := path.resolve()) not in ancestors and target not in excluded:
                yield path
                for child in filter(is_included, path.glob("*")):
                    yield from walk_tree(child, ancestors | {target})

        matches = [directory]
        for part in parts if parts[-1:] == ("**",) else [*parts, "**"]:
            directories = list(filter(Path.is_dir, matches))
            for path in directories:
                self.watch_path(path)
            if part == "**":
                matches = [path for match in matches for path in walk_tree(match)]
            else:
                matches = [path for parent in directories for path in parent.glob(part)]
            matches = list(filter(is_included, dict.fromkeys(matches)))
        for path in filter(Path.is_dir, matches):
            self.watch_path(path)
        return list(map(normalize_path, filter(Path.is_file, matches)))

    def watch_path(self, path: Path) -> None:
        if path not in self.statuses:
            self.statuses[path] = read_file_status(path)

    def _find_copy(self, path: Path) -> Path:
        """Return the previous version's counterpart of `path`, or else `path`."""
        if self._copy is None or not self._copy.is_original(path := normalize_path(path)):
            return path
        self.watch_path((copy_path := self._copy.get_copy_path(path)).parent)
        return copy_path if os.path.exists(copy_path) else path  # noqa: PTH110

    def _relocate_path(self, path: Path) -> Path:
        """Like `_find_copy`, for a path at which the training must then find the copy."""
        copy_path = self._find_copy(path := normalize_path(path))
        self.uses_original_paths |= copy_path != path
        return copy_path

    def _add_file(self, path: Path, roots: list[Path]) -> Path:
        """Add `path` and what it refers to. `roots` precede the interpreter's import path."""
        path, source = normalize_path(path), self._source
        self._references.setdefault(source, set()).add(path)
        if path not in self.contents:
            self._source = path
            self.watch_path(path)
            self.contents[path] = content = path.read_bytes()
            if content.startswith(b"#!"):
                self.program_words += _list_interpreter_words(content)
            if path.suffix == ".py" or code_references.has_python_interpreter(content):
                self._add_references(code_references.parse_python(content), path, roots)
            elif path.suffix == ".ipynb":
                self._add_references(code_references.parse_notebook(content), path, roots)
            elif b"\0" not in content and (
                path.suffix.lower() in _SCRIPT_SUFFIXES or content.startswith(b"#!")
            ):
                references = code_references.parse_script(content)
                script = content if _is_shell_script(path) else None
                self.program_words += references.file_words if script else []
                self._add_references(references, path, roots, script)
            self._source = source
        return path

    def _add_references(
        self,
        references: code_references.References,
        source: Path,
        roots: list[Path],
        shell_script: bytes | None = None,
        skips_shell_scripts: bool = False,
    ) -> list[Path]:
        """Return the scripts that `references` name. A command's `source` is its directory."""
        own_directories = [source] if source.is_dir() else _list_script_directories(source)
        directory, initial_directories = own_directories[-1], self._current_directories
        ancestors = [directory, *directory.parents][:_ANCESTOR_COUNT]
        named_directories = [
            self._relocate_path(base / word)
            for word in references.directory_words
            for base in (*ancestors, self._working_directory)
            if os.path.isdir(self._find_copy(base / word))  # noqa: PTH112  It accepts every string.
        ]
        later_directories = self._follow_directory_changes(shell_script or b"", own_directories)
        for path in (*named_directories, *later_directories):
            self._added_roots += [path] * (path not in self._added_roots)
        initial_words = code_references.list_initial_words(shell_script or b"")
        fallbacks = [*own_directories, self._working_directory, *named_directories]
        scripts = []
        for word in references.file_words:
            is_initial = word in initial_words or not later_directories
            current = [*initial_directories * is_initial, *later_directories]
            # Only a shell shows where a path starts. Otherwise the version covers each candidate.
            bases = computed_bases = [*own_directories, *current]
            if shell_script is not None:
                bases = current
                if code_references.names_own_directory(shell_script):
                    computed_bases = own_directories
            self._current_directories = current
            scripts += [
                self._add_file(path, [*_list_script_directories(path), *roots])
                for path in self._find_scripts(word, bases, computed_bases, fallbacks)
                if not (skips_shell_scripts and _is_shell_script(path))
            ]
        self._current_directories = [*initial_directories, *later_directories]
        for name in references.modules:
            relative_name = name.lstrip(".")
            if level := len(name) - len(relative_name):
                package = normalize_path(directory.joinpath(*[".."] * (level - 1)))
                self._add_submodules(relative_name.split("."), [package], roots)
            elif name in references.started_modules:
                self._add_module(name, [*(later_directories or initial_directories), *roots])
            else:
                self._add_module(name, roots)
        self._current_directories = initial_directories
        return scripts

    def _follow_directory_changes(self, script: bytes, own_directories: list[Path]) -> list[Path]:
        """Return each directory that a shell script can change to."""
        directories: list[Path] = []
        for base, name in code_references.list_directory_changes(script):
            bases = [] if base == "script" else [*self._current_directories, *directories]
            bases += [] if base == "working" else own_directories
            paths = (self._relocate_path(item / name) for item in bases)
            directories = list(dict.fromkeys([*directories, *filter(os.path.isdir, paths)]))
        return directories

    def _find_scripts(
        self, word: str, bases: list[Path], computed_bases: list[Path], fallbacks: list[Path]
    ) -> list[Path]:
        """Return the files that `word` names from `bases`, or else the first from `fallbacks`.

        Its start can be a variable, so ever shorter ends of it are tried from `computed_bases`.
        """
        parts = Path(os.path.expanduser(os.path.expandvars(word))).parts  # noqa: PTH111
        has_suffix = Path(word).suffix.lower() in _SCRIPT_SUFFIXES
        is_program = len(parts) > 1 or word.startswith("./")

        def list_matches(name: Path, directories: list[Path]) -> list[Path]:
            matches = []
            for path in (normalize_path(directory / name) for directory in directories):
                if has_suffix:
                    self.watch_path(path.parent)
                target = path if name.is_absolute() else self._find_copy(path)
                is_local = os.path.isfile(target) and not self._is_installed(target)  # noqa: PTH113
                if is_local and (has_suffix or self._is_local_program(target)):
                    self.uses_original_paths |= target != path
                    matches.append(target)
            return matches

        for index in range(len(parts) if has_suffix or is_program else 0):
            name = Path(*parts[index:])
            paths = list_matches(name, computed_bases if index else bases)
            if paths := paths or list_matches(name, fallbacks)[:1]:
                return paths
        return []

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
        for directories in (self._added_roots, [*roots, *self.import_paths, *map(Path, sys.path)]):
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
                for location in map(self._relocate_path, locations):
                    self.watch_path(location)
                    modules = sorted([*location.glob("*.py"), *location.glob("*/__init__.py")])
                    paths += [
                        self._add_file(p, roots) for p in modules if not is_incidental(p.name)
                    ]
                break
            path, locations = self._find_module(name, locations)
            paths += [self._add_file(path, roots)] if path else []
        return paths

    def _find_module(self, name: str, directories: list[Path]) -> tuple[Path | None, list[Path]]:
        """Return the module's file, if any, and the directories of its submodules."""
        namespaces = []
        for directory in directories:
            self.watch_path(directory)
            for stem, locations in ((f"{name}/__init__", [directory / name]), (name, [])):
                for path in (directory / f"{stem}{suffix}" for suffix in _MODULE_SUFFIXES):
                    if os.path.isfile(self._find_copy(path)):  # noqa: PTH113
                        return path if self._is_installed(path) else self._relocate_path(
                            path
                        ), locations
            if os.path.isdir(self._find_copy(directory / name)):  # noqa: PTH112
                namespaces.append(directory / name)
        return None, namespaces

    def _is_own(self, top_name: str, path: Path) -> bool:
        if _STANDARD_LIBRARY in path.parents and "site-packages" not in path.parts:
            return False
        return top_name in self._own_packages or not self._is_installed(path)

    def _is_installed(self, path: Path) -> bool:
        return is_installed(path, self._own_directories, sys.path)


def _list_script_directories(path: Path) -> list[Path]:
    """Python imports from the directory of a link's target. That of `path` itself is the last."""
    return [path.resolve().parent] * path.is_symlink() + [path.parent]


def _list_interpreter_words(script: bytes) -> list[str]:
    return os.fsdecode(script[2:256].partition(b"\n")[0]).split()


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
