"""Lists the modules and paths that a Python file, a script or a command refers to."""

from __future__ import annotations

import ast
import contextlib
import json
import os
import re
from collections.abc import Sequence
from typing import NamedTuple

_WORD = re.compile(r"[\w.~/+@${}-]{1,255}")
_MODULE_NAME = re.compile(r"\.*\w+(\.\w+)*")
# A `cd` at the start of a command substitution only computes a path.
_DIRECTORY_CHANGE = re.compile(
    r"(?<!\$\()(?<!\$\( )(?<![`\w./-])(?:cd|pushd)(?:\s+-[-LP])*\s+([^;&|>\n]+)"
)
# The target of a redirection or of `tee`, or the last argument of a copy without `-t`.
_SHELL_OUTPUT = re.compile(
    r"(?m)((?<![-=])>[ \t]*|(?:^(?<!\\\n)|[;&|(])[ \t]*(?:(?:then|else|do)[ \t]+)?"
    r"(?:tee(?: -a)? +|(?:cp|mv|rsync)(?: +(?!-\w*t\b|--target)[^\s;&|<>]+)+ +))"
    r"[^\s;&|<>]+\.py[\"']?(?=[ \t]*(?:$|[;&|)]|\d?[<>]))"
)
_IMPORT_OR_STRING = re.compile(
    rb"\b(?:from +[\w.]+ +)?import +(?:\([^)]*\)|(?:[\w.*, ]|\\\r?\n)+)|\"[^\"\n]*\"|'[^'\n]*'"
)
_DEFAULT_IMPORT_PATH = re.compile(
    rb"\$\{PYTHONPATH:?[-=][\"']*[^\"'}]|\bsetdefault\(\s*[\"']PYTHONPATH\b"
)
_IMPORT_PATH_VALUE = re.compile(
    r"\$PYTHONPATH\b|\$\{PYTHONPATH(:?-)?\}|os\.(environ\.get|getenv)\(PYTHONPATH, *\)"
)
_CONSOLE_SCRIPT_LINE = re.compile(
    rb"|#.*|(import|from) [^;]*|if __name__ ==.*:|((el)?if )?sys\.argv\[0\].*"
    rb"|sys\.exit\([\w.]+\(\)\)"
)
_IMPORT_FUNCTIONS = ("import_module", "__import__")
_COPY_FUNCTIONS = ("copy", "copy2", "copyfile")
_PATH_FUNCTIONS = ("join", "joinpath", "Path")


class References(NamedTuple):
    """Candidates, most of which name nothing on the disk.

    Attributes:
        modules: Absolute or relative names. A last component of `*` stands for every module.
        directory_words: Those that can extend the import path, or become the working directory.
        started_modules: Those of `modules` that another interpreter finds in the working directory.
    """

    modules: list[str]
    file_words: list[str]
    directory_words: list[str]
    started_modules: Sequence[str] = ()


class DirectoryChange(NamedTuple):
    """A shell's `cd` to `path`, which starts at `base`: "working", "script" or "unknown"."""

    base: str
    path: str


def has_python_interpreter(content: bytes) -> bool:
    return re.match(rb"#!.*python", content) is not None


def is_console_script(content: bytes) -> bool:
    """Return whether an installer can have generated it, to call a function that it imports."""
    lines = map(bytes.strip, content.splitlines())
    return b"\n# EASY-INSTALL-" in content or all(map(_CONSOLE_SCRIPT_LINE.fullmatch, lines))


def has_default_import_path(content: bytes) -> bool:
    return _DEFAULT_IMPORT_PATH.search(content) is not None


def has_empty_import_entry(content: bytes) -> bool:
    """Return whether it joins `PYTHONPATH` and a separator, without testing for an empty value."""
    if b"PYTHONPATH" not in content:
        return False
    text = re.sub(r"[\"']", "", remove_comments(content)).replace("os.pathsep", ":")
    text = _IMPORT_PATH_VALUE.sub("\0", text).replace("PYTHONPATH+=", "PYTHONPATH=\0")
    has_test = re.search(r"\$\{PYTHONPATH:?\+|-[nz] +\0", text)
    return not has_test and bool(re.search(r"PYTHONPATH\]? *=.*(\0[{} +]*:|:[{} +]*\0)", text))


def parse_command(command: Sequence[str]) -> References:
    modules, words, directory_words, _ = parse_script("\n".join(command).encode())
    for option, argument in zip(command, command[1:]):  # noqa: B905, RUF007  Python 3.9.
        if option == "-c":
            modules += parse_python(argument.encode()).modules
    return References(modules, [*command, *words], directory_words, modules)


def parse_script(content: bytes) -> References:
    text = _SHELL_OUTPUT.sub(r"\1", remove_comments(content))
    modules = re.findall(r"(?<!\S)(?:-m|--module)\s+[\"']?([A-Za-z_]\w*(?:\.\w+)*)", text)
    quoted_words = re.findall(r"[\"']([^\"'\n\0]{1,255})[\"']", text)
    directories = re.findall(r"(?:\bcd\s+|\bpushd\s+|PYTHONPATH=)(\S+)", text)
    directory_words = _WORD.findall(" ".join(directories))
    # The start of an import path's entry can be a variable or a command substitution.
    for entries in re.findall(r"PYTHONPATH=((?:\$\([^)\n]*\)|\S)+)", text):
        directory_words += re.findall(r"(?:\$\w+|[)}])\"?/([\w./-]+)", entries)
    modules = [name + suffix for name in modules for suffix in ("", ".__main__")]
    return References(
        modules,
        _WORD.findall(text) + quoted_words,
        directory_words + [word.rpartition("/")[2] for word in directory_words],
        modules,
    )


def remove_comments(content: bytes) -> str:
    return re.sub(r"(?m)(^|\s)#.*", "", content.decode(errors="replace"))


def list_directory_changes(content: bytes) -> list[DirectoryChange]:
    changes = []
    for argument in _DIRECTORY_CHANGE.findall(remove_comments(content)):
        text = re.sub(r"[\"']", "", os.path.expandvars(argument)).strip()
        if match := re.fullmatch(r".*(?:[)}`]|\$\w+)/*(.*)|-()", text):
            base = "script" if names_own_directory(text.encode()) else "unknown"
            changes.append(DirectoryChange(base, match[1] or "."))
        else:
            changes.append(DirectoryChange("working", os.path.expanduser(text)))  # noqa: PTH111
    return changes


def list_initial_words(content: bytes) -> list[str]:
    """Return the `file_words` that precede a shell script's first unconditional `cd`."""
    return parse_script(re.split(rb"(?m)^cd\s", content, maxsplit=1)[0]).file_words


def names_own_directory(content: bytes) -> bool:
    return re.search(rb"\bdirname\b|\bBASH_SOURCE\b|\$\{0%", content) is not None


def parse_python(content: bytes) -> References:
    # A container's interpreter can accept syntax that this one does not.
    nodes = _list_nodes(content) or [
        node
        for match in _IMPORT_OR_STRING.finditer(content)
        for node in _list_nodes(match[0], True)
    ]
    modules = [name for node in nodes for name in _list_imported_modules(node)]
    outputs = {
        item for node in nodes for path in _list_output_paths(node) for item in ast.walk(path)
    }
    nodes = [node for node in nodes if node not in outputs]
    docstrings = {node.value for node in nodes if isinstance(node, ast.Expr)}
    strings = [
        node.value
        for node in nodes
        if isinstance(node, ast.Constant) and isinstance(node.value, str) and node not in docstrings
    ]
    strings = [text for text in strings if len(text) < 256 and text.isprintable()]
    # The arguments of a subprocess, such as `"-m", "tools.fit"`, are adjacent in `strings`.
    started_modules = parse_script("\n".join(strings).encode()).modules
    words = [word for text in strings for word in (text, *_WORD.findall(text))]
    paths = [path for path in map(_get_path, nodes) if "/" in path and path.isprintable()]
    words += paths
    edits_import_path = re.search(rb"\bsys\.path\b|\baddsitedir\b", content)
    constant_ends = [path.rpartition("*/")[2] for path in paths]
    directory_words = [*strings, ".", *constant_ends] if edits_import_path else []
    return References(modules + started_modules, words, directory_words, started_modules)


def parse_notebook(content: bytes) -> References:
    """Return the modules that its code cells import, and the words of its whole text."""
    references = parse_script(content)
    with contextlib.suppress(ValueError, LookupError, TypeError):
        for cell in json.loads(content)["cells"]:
            if cell["cell_type"] == "code":
                modules = (
                    references.modules + parse_python("".join(cell["source"]).encode()).modules
                )
                references = references._replace(modules=modules)
    return references


def _list_nodes(content: bytes, is_fragment: bool = False) -> list[ast.AST]:
    """Return no nodes after a syntax error. A fragment's string is no docstring."""
    try:
        nodes = list(ast.walk(ast.parse(content)))
    except (SyntaxError, ValueError):
        return []
    return [node for node in nodes if not (is_fragment and isinstance(node, ast.Expr))]


def _list_imported_modules(node: ast.AST) -> list[str]:
    if isinstance(node, ast.Import):
        return [alias.name for alias in node.names]
    if isinstance(node, ast.ImportFrom):
        prefix = "." * node.level + (f"{node.module}." if node.module else "")
        return [prefix + alias.name for alias in node.names]
    if not isinstance(node, ast.Call) or not node.args:
        return []
    if _get_function_name(node) not in _IMPORT_FUNCTIONS:
        return []
    name = _get_text(node.args[0])
    if name.startswith("."):
        packages = [*node.args[1:2], *(keyword.value for keyword in node.keywords)]
        package = _get_text(packages[0]) if packages else "*"
        name = name if "*" in package else package + name
    if _MODULE_NAME.fullmatch(name):
        return [name]
    # The name is computed, so it can be any module of the package that its constant start names.
    package, dot, _ = name.partition("*")[0].rpartition(".")
    return [f"{package}.*" if dot else ".*"]


def _list_output_paths(node: ast.AST) -> list[ast.expr]:
    """Return the expression of the path that a call overwrites, such as a copy's destination."""
    if not isinstance(node, ast.Call):
        return []
    name, owner = _get_function_name(node), getattr(node.func, "value", None)
    keywords = {keyword.arg: keyword.value for keyword in node.keywords}
    if name in _COPY_FUNCTIONS:
        return [keywords["dst"]] if "dst" in keywords else node.args[1:2]
    if name == "dump" and len(node.args) == 1:  # A method of a configuration, as in MMEngine.
        return node.args if _get_path(node.args[0]).endswith(".py") else []
    if name == "open":
        arguments = [owner, *node.args] if owner else node.args
        modes = [keywords["mode"]] if "mode" in keywords else arguments[1:2]
        return arguments[:1] if modes and re.fullmatch(r"w[bt+]*", _get_text(modes[0])) else []
    return [owner] if owner and name in ("write_text", "write_bytes") else []


def _get_path(node: ast.AST) -> str:
    """Return the path that `/`, `join` or `Path` builds, with `*` for each computed part."""
    if isinstance(node, ast.BinOp) and isinstance(node.op, ast.Div):
        return f"{_get_path(node.left)}/{_get_path(node.right)}"
    if isinstance(node, ast.Call) and _get_function_name(node) in _PATH_FUNCTIONS:
        return "/".join(map(_get_path, node.args))
    return node.value if isinstance(node, ast.Constant) and isinstance(node.value, str) else "*"


def _get_function_name(node: ast.Call) -> str:
    return str(getattr(node.func, "attr", getattr(node.func, "id", "")))


def _get_text(node: ast.AST) -> str:
    """Return the value of a string expression, with `*` for each part that is computed."""
    if isinstance(node, ast.Constant):
        return re.sub(r"\{.*?\}|%s", "*", str(node.value))
    if isinstance(node, ast.JoinedStr):
        return "".join(map(_get_text, node.values))
    if isinstance(node, ast.BinOp):
        return _get_text(node.left) + _get_text(node.right)
    return "*"
