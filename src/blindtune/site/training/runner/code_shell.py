"""Finds the programs to which a shell script passes its arguments."""

from __future__ import annotations

import re
from collections.abc import Callable, Iterator

from .code_references import remove_comments

ALL_ARGUMENTS = re.compile(r"(?<!\S)\$\{?[@*]")
ASSIGNMENT = re.compile(r"(?s)([A-Za-z_]\w*)\+?=(.*)")

_FUNCTION = re.compile(
    r"(?ms)^(?:function +|(?=[\w-]+ *\(\)))([\w-]+) *(?:\(\))?\s*(\{(?:[^\n]*\} *$|.*?^\}))"
)
_SUBSTITUTION = re.compile(r"\$\(\([^()]*\)\)|\$\(([^()]*)\)|`([^`\n]*)`")
# Quotes end with their line, so that an apostrophe in a here-document hides no later command.
_TOKEN = re.compile(
    r"""((?:"(?:\\.|[^"\\\n])*"|'[^'\n]*'|\\.|=\([^()]*\)|[<>]&|&>|[^\s;&|()])+)|[;&|()\n]"""
)
_KEYWORD = re.compile(r"[!{}]|if|then|elif|else|while|until|do")
_VARIABLE = re.compile(r"\$(\w+)|\$\{(\w+)(?:\[[@*]\])?(?::?[-=]([^{}]*))?\}")
# They print, test or store their arguments.
_NON_EXECUTING_COMMAND = re.compile(
    r"echo|printf|logger|:|\[\[?|test|case|for|export|local|declare|readonly"
)


def list_argument_receivers(script: bytes, find_program: Callable[[list[str]], str]) -> list[str]:
    """Return the program of each command that gets `"$@"`, which can be `$@` itself.

    `find_program` returns the first word of a command that does not belong to a launcher.
    """
    text = remove_comments(script).replace("\\\n", " ")
    values: dict[str, list[str]] = {}
    for words in _split_commands(text):
        for match in filter(None, map(ASSIGNMENT.fullmatch, words)):
            values.setdefault(match[1], []).extend(match[2].strip("()").split())
    function_receivers: dict[str, list[str]] = {}

    def list_receivers(body: str) -> Iterator[str]:
        for words in _split_commands(body):
            while words and (_KEYWORD.fullmatch(words[0]) or ASSIGNMENT.fullmatch(words[0])):
                del words[0]
            expanded = _expand_variables(words, values)
            if not any(map(ALL_ARGUMENTS.search, expanded)):
                continue
            if (receivers := function_receivers.get(expanded[0])) is not None:
                for name in receivers:
                    yield find_program(expanded[1:]) if ALL_ARGUMENTS.match(name) else name
            elif not _NON_EXECUTING_COMMAND.fullmatch(expanded[0]):
                yield find_program(expanded)

    for name, body in _FUNCTION.findall(text):  # Its `$@` has the arguments of its call.
        function_receivers[name] = list(list_receivers(body))
    return list(list_receivers(_FUNCTION.sub("", text)))


def _split_commands(text: str) -> list[list[str]]:
    """Return the words of each command, without quotes. A substitution becomes a variable."""
    substitutions = []
    while match := _SUBSTITUTION.search(text):
        substitutions.append(match[1] or match[2] or "")
        text = text.replace(match[0], "${_}")
    commands: list[list[str]] = [[]]
    for word in _TOKEN.findall("\n".join([text, *substitutions])):
        if word:
            commands[-1].append(re.sub(r"[\"']", "", word))
        else:
            commands.append([])
    return commands


def _expand_variables(words: list[str], values: dict[str, list[str]]) -> list[str]:
    """Replace a variable by the words of all its values, unless it is an option's plain value."""
    expanded: list[str] = []
    for word in words:
        items = [word]
        if match := _VARIABLE.fullmatch(word):
            name, default_words = match[1] or match[2], (match[3] or "").split()
            if name in values or default_words:
                items = [*values.get(name, ()), *default_words]
        is_value = bool(expanded and re.fullmatch(r"--?\w[\w-]*", expanded[-1]))
        expanded += [word] if is_value and not any(map(ALL_ARGUMENTS.search, items)) else items
    return expanded
