"""Decides which optional arguments a trainer's function gets, also through its wrappers."""

from __future__ import annotations

import functools
import inspect
from collections.abc import Callable
from typing import Any

OPTIONAL_ARGUMENTS = ("study_name", "trial_number", "seed")
# A function that names these is taken for the one to which a wrapper forwards its arguments.
_DISTINCTIVE_ARGUMENTS = frozenset({"completed_epochs", "checkpoint_directory"})
_MAX_WRAPPER_DEPTH = 8


def list_optional_arguments(function: Callable[..., Any]) -> list[str]:
    """Return all of them, unless `function` or a function that it wraps would refuse one."""
    names = _find_accepted_names(function, _MAX_WRAPPER_DEPTH, is_called=True)
    return [name for name in OPTIONAL_ARGUMENTS if names is None or name in names]


def _find_accepted_names(function: Any, depth: int, is_called: bool) -> set[str] | None:
    """Return None if nothing is known to restrict them. `is_called`: it does get the arguments."""
    try:
        parameters = inspect.signature(function, follow_wrapped=False).parameters
    except (TypeError, ValueError):  # A wrapper in C, such as `functools.cache`.
        parameters = inspect.signature(lambda **_: None).parameters
    names = set(parameters)
    if all(item.kind != item.VAR_KEYWORD for item in parameters.values()):
        return names if is_called or names >= _DISTINCTIVE_ARGUMENTS else None
    # A wrapper can also take an argument out of its `**kwargs`.
    names.update(getattr(getattr(function, "__code__", None), "co_consts", ()))
    is_declared = hasattr(function, "__wrapped__")
    for inner in [function.__wrapped__] if is_declared else _list_referenced_callables(function):
        inner_names = (
            _find_accepted_names(inner, depth - 1, is_called and is_declared) if depth else None
        )
        if inner_names is not None:
            return names | inner_names
    return None


def _list_referenced_callables(function: Any) -> list[Any]:
    """Return those in a function's closure and globals, or in a callable object's attributes."""
    if isinstance(function, functools.partial):
        values = [*function.args, *function.keywords.values(), function.func]
    elif inspect.isfunction(function):
        variables = inspect.getclosurevars(function)
        values = [*variables.nonlocals.values(), *variables.globals.values()]
    else:
        values = list(getattr(getattr(function, "__self__", function), "__dict__", {}).values())
    return [value for value in values if callable(value) and not inspect.isclass(value)]
