"""Converts the forms in which users write a search space to plain JSON values."""

import sys
from collections.abc import Callable, Mapping
from reprlib import repr as abbreviate
from typing import Any

import numpy as np

from blindtune.schema.errors import InputError

MAX_NESTING_DEPTH = 16

_SCALAR_TYPES = frozenset([bool, int, float, str, type(None)])
_TYPES_BY_OPTUNA_CLASS = {
    "FloatDistribution": "float",
    "IntDistribution": "int",
    "CategoricalDistribution": "categorical",
}


def normalize_definitions(definitions: Mapping[str, Any]) -> dict[str, Any]:
    """Return `definitions` without Optuna distributions, NumPy values and nested names."""
    if not isinstance(definitions, Mapping):
        raise InputError(f"search_space = {abbreviate(definitions)} must be a table of settings")
    flattened = flatten_names(convert_to_builtins(definitions), _is_definition)
    for definition in flattened.values():
        if isinstance(definition, dict) and isinstance(definition.get("when"), dict):
            definition["when"] = flatten_names(definition["when"], lambda name, table: False)
    return flattened


def flatten_names(
    table: Mapping[str, Any], is_value: Callable[[str, dict[str, Any]], bool], prefix: str = ""
) -> dict[str, Any]:
    """Turn `{a: {b: x}}`, which is how TOML reads the unquoted key `a.b`, into `{"a.b": x}`.

    A nested table stays whole if `is_value(name, table)` is true.
    """
    flattened: dict[str, Any] = {}
    for key, value in table.items():
        name = prefix + key
        entries = {name: value}
        if isinstance(value, dict) and value and not is_value(name, value):
            entries = flatten_names(value, is_value, f"{name}.")
        if duplicates := [entry for entry in entries if entry in flattened]:
            raise InputError(f"the setting {abbreviate(duplicates[0])} occurs twice")
        flattened |= entries
    return flattened


def convert_to_builtins(value: Any, depth: int = 0) -> Any:
    """Return a copy of `value` as JSON would carry it. Unknown types are left to validation."""
    if type(value) is int and not -(2**63) <= value < 2**64 and abs(value) <= sys.float_info.max:
        return float(value)  # MessagePack has no such integer, and only a float setting admits it.
    if type(value) in _SCALAR_TYPES:
        return value
    if depth > MAX_NESTING_DEPTH:
        raise InputError(f"{abbreviate(value)} is nested deeper than {MAX_NESTING_DEPTH} levels")
    if type(value) is dict and _is_flat_table(value):  # As are most configurations.
        return dict(value)
    if isinstance(value, np.generic | np.ndarray):
        return convert_to_builtins(value.tolist(), depth + 1)
    if isinstance(value, list | tuple | range):
        return [convert_to_builtins(item, depth + 1) for item in value]
    if isinstance(value, Mapping):
        for key in value:
            if not isinstance(key, str):
                raise InputError(f"the key {abbreviate(key)} must be a string")
        return {str(key): convert_to_builtins(item, depth + 1) for key, item in value.items()}
    for base in type(value).__mro__:
        if base.__module__ == "optuna.distributions" and base.__name__ in _TYPES_BY_OPTUNA_CLASS:
            definition = _convert_distribution(value, _TYPES_BY_OPTUNA_CLASS[base.__name__])
            return convert_to_builtins(definition, depth + 1)
    return value


def _is_flat_table(table: dict[Any, Any]) -> bool:
    """Return whether `convert_to_builtins` changes no key and no value."""
    types = set(map(type, table.values()))
    if not (types <= _SCALAR_TYPES and set(map(type, table)) <= {str}):
        return False
    return int not in types or all(abs(x) < 2**63 for x in table.values() if type(x) is int)


def _convert_distribution(distribution: Any, kind: str) -> dict[str, Any]:
    keys = ["choices"] if kind == "categorical" else ["low", "high", "log", "step"]
    values = {key: getattr(distribution, key) for key in keys}
    return {"type": kind} | {key: value for key, value in values.items() if value is not None}


def _is_definition(name: str, table: dict[str, Any]) -> bool:
    return not all(isinstance(value, dict) for value in table.values())
