"""Decides from a trainer's text whether it may derive one seed for all sites from `trial_number`.

Libraries and containers are not scanned, so the absence of that name proves nothing by itself.
See journal/decisions/common-seed.md.
"""

from __future__ import annotations

import ast
import re
from collections.abc import Sequence

from .code_files import CodeFinder

# The name of the argument, and the end of that of the environment variable.
_TRIAL_NUMBER = re.compile(rb"trial_number|TRIAL_NUMBER")


def may_read_trial_number(finder: CodeFinder, command: Sequence[str], function_name: str) -> bool:
    """If this is False, the trainer does not get the number. A command always gets it."""
    if command or any(map(_TRIAL_NUMBER.search, finder.contents.values())):
        return True
    sources = (finder.contents[path] for path in finder.entry_paths)
    return not any(_has_explicit_arguments(source, function_name) for source in sources)


def _has_explicit_arguments(source: bytes, function_name: str) -> bool:
    """Return whether `source` defines the function without a decorator or a use of `**kwargs`."""
    try:
        module = ast.parse(source)
    except (SyntaxError, ValueError):
        return False
    functions = {item.name: item for item in module.body if isinstance(item, ast.FunctionDef)}
    if (function := functions.get(function_name)) is None or function.decorator_list:
        return False
    statements = [item for item in module.body if not isinstance(item, ast.FunctionDef)]
    if any(function_name in _collect_names(item, ast.Store) for item in statements):
        return False
    kwargs = function.args.kwarg
    return kwargs is None or kwargs.arg not in _collect_names(function, ast.Load)


def _collect_names(tree: ast.AST, context: type[ast.expr_context]) -> set[str]:
    names = (node for node in ast.walk(tree) if isinstance(node, ast.Name))
    return {node.id for node in names if isinstance(node.ctx, context)}
