"""Finds the trainer's own command behind launchers, such as `srun` or the Slurm example."""

from __future__ import annotations

import contextlib
import importlib.metadata
import os
import re
import shlex
import shutil
from collections.abc import Callable, Sequence
from pathlib import Path

from . import code_references
from .code_shell import ALL_ARGUMENTS, ASSIGNMENT, list_argument_receivers

PROGRAM_SUFFIXES = (".py", ".ipynb", ".sh", ".bash", ".sbatch", ".slurm")
# Programs that start the command or the script which their arguments name.
_LAUNCHER = re.compile(
    r"exec|command|env|nice|ionice|chrt|nohup|setsid|stdbuf|time|timeout|flock|taskset|numactl|sudo"
    r"|xvfb-run|s(run|batch|alloc)|[qb]sub|(ap|js|mpi|horovod|torch)run|mpiexec|deepspeed|papermill"
    r"|conda|(micro)?mamba|uv|poetry|pipenv|pdm|hatch|pixi|accelerate|fabric|coverage|jupyter"
    r"|ipython3?|eval|setpriv|prlimit|\$\{?(CONDA|MAMBA)_EXE\}?"
)
_LAUNCHER_WITHOUT_OPERANDS = re.compile(r"exec|command|eval|nohup|setsid|time|--")
_LAUNCHER_MODULE = re.compile(
    r"(torch\.distributed|accelerate|deepspeed|horovod|mpi4py|papermill|nbconvert|jupyter|IPython"
    r"|coverage|debugpy)(\..*)?"
)
_PYTHON = re.compile(r"python[\d.]*")
_SHELL = re.compile(r"(ba|da|k|z)?sh")
# A compute node can have them although the agent's host does not.
_RUNTIME = re.compile(r"Rscript|julia|docker|podman|nerdctl|apptainer|singularity|shifter|enroot")
# An option, an assignment, a subcommand, a number or a duration.
_LAUNCHER_ARGUMENT = re.compile(r"-.*|\w+=.*|run|launch|execute|nbconvert|[\d.,:-]+[smhd]?|0x\w+")
_SHELL_SETUP = re.compile(
    r"(\s*(\.|source|cd|export|set|module|(conda|(micro)?mamba) +activate) [^;&|\n]*(&&|;|\n))*"
)
_EXPORT_OPTIONS = ("--export", "--env", "-env", "-v", "-x")
_IMAGE_DIGEST = re.compile(r"(?<=@)sha256:\w+")
_IMAGE_OPTION = re.compile(r"--(container|image|container-image)(=.*)?")
# Their programs have names such as `test` and `batch`, which are common values of options too.
_SYSTEM_DIRECTORIES = frozenset(map(Path, ["/bin", "/sbin", "/usr/bin", "/usr/sbin"]))


def is_launcher_module(name: str) -> bool:
    return _LAUNCHER_MODULE.fullmatch(name) is not None


def find_program(word: str, directories: Sequence[Path] = ()) -> Path | None:
    """Return the executable file that `word` names. `directories` precede `PATH`."""
    name = shutil.which(word, path=os.pathsep.join([*map(str, directories), *os.get_exec_path()]))
    return Path(name) if name else None


def read_script(path: Path) -> bytes:
    """Return the content of a file with a `#!` line, and no bytes of any other."""
    with path.open("rb") as file:
        return b"#!" + file.read() if file.read(2) == b"#!" else b""


def _is_executable_script(word: str) -> bool:
    path = find_program(os.path.join(".", word))  # noqa: PTH118  `Path` would drop the dot.
    return path is not None and bool(read_script(path))


def _runs_other_code(word: str) -> bool:
    return any(name.fullmatch(Path(word).name) for name in (_LAUNCHER, _PYTHON, _SHELL, _RUNTIME))


def is_program(word: str, directories: Sequence[Path]) -> bool:
    """Return whether `word` can start a command, and is unlikely to be another's argument."""
    if _runs_other_code(word):
        return True
    if word.endswith(PROGRAM_SUFFIXES):
        return os.path.isfile(word)  # noqa: PTH113  It accepts every string.
    if (path := find_program(word, directories)) is None:
        return False
    is_common_name = path.parent in _SYSTEM_DIRECTORIES and "/" not in word
    return not is_common_name or code_references.has_python_interpreter(read_script(path))


def expand_inline_shell(command: Sequence[str]) -> Sequence[str]:
    """Replace `sh -c TEXT` by `exec ASSIGNMENTS COMMAND`, if TEXT is one command after a setup."""
    for index, word in enumerate(command[:-2]):
        if _SHELL.fullmatch(Path(word).name) and re.fullmatch(r"-\w*c", command[index + 1]):
            text = _SHELL_SETUP.sub("", command[index + 2], count=1).strip()
            if text and index + 3 == len(command) and not re.search(r"[;&|\n`(]", text):
                with contextlib.suppress(ValueError):
                    setup = command[index + 2].rpartition(text)[0]
                    setup_words = shlex.split(re.sub(r"&&|;", " ", setup))
                    assignments = filter(ASSIGNMENT.fullmatch, setup_words)
                    return [*command[:index], "exec", *assignments, *shlex.split(text)]
    return command


def find_command_start(
    words: Sequence[str], directories: Sequence[Path], is_launcher_script: Callable[[str], bool]
) -> int:
    """Return the index of the first word that is neither a launcher nor a launcher's argument.

    A `-m` is such a word. If there is none, the result is the index of the last launcher.
    """
    start = 0
    while start + 1 < len(words):
        name, index = Path(words[start]).name, start + 1
        if _PYTHON.fullmatch(name) and is_launcher_module(get_started_module(words[start:]) or ""):
            index = words.index("-m", start) + 2
        elif _SHELL.fullmatch(name):
            index = next((i for i in range(index, len(words)) if words[i][:1] != "-"), start)
            if not is_launcher_script(words[index]):
                break
            index += 1
        elif not (_LAUNCHER.fullmatch(name) or is_launcher_script(words[start])):
            break
        while index < len(words) and _is_launcher_argument(words, index, directories):
            if _IMAGE_OPTION.fullmatch(words[index]):  # The image identifies the trainer.
                return start
            index += 1
        if index == len(words):
            break
        # A script cannot execute such a word, so it passes it to a program of its own.
        is_script = not (_LAUNCHER.fullmatch(name) or _PYTHON.fullmatch(name))
        is_source = words[index].endswith(".py") and not _is_executable_script(words[index])
        if is_script and (is_source or words[index].startswith("-")):
            break
        start = index
    return start


def _is_launcher_argument(words: Sequence[str], index: int, directories: Sequence[Path]) -> bool:
    word, previous_word = words[index], words[index - 1]
    if word in ("-m", "--module"):  # Slurm's `-m` has a distribution as its value.
        return (
            re.match(r"(block|cyclic|plane|arbitrary)\b", " ".join(words[index + 1 :])) is not None
        )
    if _LAUNCHER_ARGUMENT.fullmatch(word) or previous_word in ("-n", "--name", "-J", "--job-name"):
        return True
    if ALL_ARGUMENTS.search(word) or is_program(word, directories):
        return False
    if word.startswith("$") and not _LAUNCHER_WITHOUT_OPERANDS.fullmatch(previous_word):
        return Path(word).parent.name != "bin"  # As in `srun $OPTIONS` or `flock $HOME/lock`.
    is_value = previous_word.startswith("-") and "=" not in previous_word and previous_word != "--"
    is_remote_directory = word.startswith("/") and Path(word).parent.name != "bin"
    return is_value or is_remote_directory or os.path.isdir(word)  # noqa: PTH112


def get_started_module(words: Sequence[str]) -> str | None:
    """Return the module of `python -m module`, or that of a launcher's `-m module`."""
    index = int(_PYTHON.fullmatch(Path(words[0]).name) is not None)
    while index + 1 < len(words) and words[index].startswith("-") and words[index] != "-c":
        if words[index] in ("-m", "--module"):
            return words[index + 1]
        index += 2 if words[index] in ("-W", "-X") else 1
    return None


def starts_arguments(script: bytes, directories: Sequence[Path]) -> bool:
    """Return whether a shell script executes its arguments, and passes them to no other program."""

    def find_own_program(command: list[str]) -> str:
        words = expand_inline_shell(["exec", *command])
        program = words[find_command_start(words, directories, lambda word: False)]
        is_nested = " " in program and len(program) < len(script)
        return "$@" if is_nested and starts_arguments(program.encode(), directories) else program

    programs = list_argument_receivers(script.replace(b"--wrap=", b"--wrap "), find_own_program)
    return bool(programs) and all(map(ALL_ARGUMENTS.match, programs))


def selects_image(script: bytes) -> bool:
    directives = re.findall(r"(?m)^#SBATCH\b.*", script.decode(errors="replace"))
    text = code_references.remove_comments(script)
    return bool(list_images(" ".join(directives).split(), [text]))


def list_images(launcher_words: Sequence[str], own_words: Sequence[str]) -> list[str]:
    """Return the digests in a command, and the images that its launchers select by another name."""
    names = [
        option[2][1:] if option[2] else next_word
        for word, next_word in zip(launcher_words, [*launcher_words[1:], ""])  # noqa: B905
        if (option := _IMAGE_OPTION.fullmatch(word))
    ]
    digests = _IMAGE_DIGEST.findall(" ".join([*launcher_words, *own_words]))
    return [*(name for name in names if not _IMAGE_DIGEST.search(name)), *digests]


def list_identifying_words(launcher_words: Sequence[str], own_words: Sequence[str]) -> list[str]:
    """Return what selects the code of a command without files: variables, program and arguments."""
    assignments = _list_assignments(launcher_words)
    program, *arguments = own_words
    if program.startswith("-"):
        return [*assignments, *own_words]
    is_exempt = _runs_other_code(program) or _IMAGE_DIGEST.search(" ".join(arguments))
    return [*assignments, *([] if is_exempt else [Path(program).name]), *arguments]


def _list_assignments(launcher_words: Sequence[str]) -> list[str]:
    """Return the variables that launchers set. Other options have such values too, as `-l a=1`."""
    assignments, launcher, previous_word = [], "", ""
    for word in launcher_words:
        option, value = previous_word if "=" not in previous_word else "", word
        if word.startswith("--"):
            option, _, value = word.partition("=")
        if option in _EXPORT_OPTIONS:
            value = re.sub(r"^(\w+, *)*", "", value)
        is_exported = option in _EXPORT_OPTIONS or (launcher in ("env", "sudo") and value == word)
        if ASSIGNMENT.fullmatch(value) and (is_exported or not option.startswith("-")):
            assignments.append(value)
        if _LAUNCHER.fullmatch(Path(word).name) or word.endswith(PROGRAM_SUFFIXES):
            launcher = Path(word).name
        previous_word = word
    return assignments


def sources_file(script: bytes, name: str) -> bool:
    pattern = rf"(?m)(?:^|[\s;&|])(?:\.|source)[ \t][^;&|\n]*{re.escape(name)}"
    return re.search(pattern, code_references.remove_comments(script)) is not None


def list_trainer_modules(words: Sequence[str], directories: Sequence[Path]) -> list[str]:
    """Return what `-m` or a console script starts. `words` have no launcher before them."""
    # An unknown launcher can precede the interpreter.
    starts = [0, *(index for index, word in enumerate(words) if _PYTHON.fullmatch(Path(word).name))]
    if name := next(filter(None, (get_started_module(words[index:]) for index in starts)), None):
        is_trainer = re.fullmatch(r"\w+(\.\w+)*", name) and not is_launcher_module(name)
        return [name, f"{name}.__main__"] if is_trainer else []
    program = find_program(words[0], directories)
    if program is None or _LAUNCHER.fullmatch(program.name):
        return []
    content = read_script(program)
    if not (
        code_references.has_python_interpreter(content)
        and code_references.is_console_script(content)
    ):
        return []
    return [name for name in code_references.parse_python(content).modules if "." in name]


def has_sibling_entry_point(name: str) -> bool:
    """Return whether `name` is one of several console scripts' functions in one module."""
    names = {
        f"{item.module}.{item.attr}"
        for distribution in importlib.metadata.distributions()
        for item in distribution.entry_points
        if item.group == "console_scripts" and item.module == name.rpartition(".")[0]
    }
    return name in names and len(names) > 1
