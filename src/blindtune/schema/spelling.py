"""Checks the keys and enumerated values of user input. msgspec's errors omit the valid ones."""

import difflib
import functools
import reprlib
import unicodedata
from collections.abc import Callable, Mapping, Sequence
from typing import Any

from msgspec import inspect

from blindtune.schema.errors import InputError

_get_type_info: Callable[[Any], inspect.Type] = functools.cache(inspect.type_info)


def normalize_label(label: object) -> str:
    """Return the form in which the names of datasets, groups and regions are compared."""
    return " ".join(unicodedata.normalize("NFKC", str(label)).casefold().split())


def normalize_spelling(mapping: Mapping[str, Any], struct_type: type[Any]) -> Any:
    """Return a copy of `mapping` whose enumerated values have their canonical letter case.

    Raises InputError for an unknown key or enumerated value. Other errors are left to msgspec.
    """
    return _normalize_value(mapping, _get_type_info(struct_type), "")


def _normalize_value(value: Any, type_info: inspect.Type, location: str) -> Any:
    match type_info:
        case inspect.LiteralType(values=choices) if isinstance(value, type(choices[0])):
            return _match_choice(value, choices, location)
        case inspect.ListType() | inspect.VarTupleType() if isinstance(value, list):
            return [
                _normalize_value(item, type_info.item_type, f"{location}[{index}]")
                for index, item in enumerate(value)
            ]
        case inspect.StructType() if isinstance(value, Mapping):
            return _normalize_table(value, type_info, location)
        case inspect.UnionType(types=members) if isinstance(value, Mapping):
            structs = [member for member in members if isinstance(member, inspect.StructType)]
            if structs and (tag_field := structs[0].tag_field) and tag_field in value:
                by_tag = {struct.tag: struct for struct in structs}
                tag = _match_choice(value[tag_field], list(by_tag), f"{location}.{tag_field}")
                return _normalize_table({**value, tag_field: tag}, by_tag[tag], location)
    return value


def _normalize_table(
    table: Mapping[str, Any], struct: inspect.StructType, location: str
) -> dict[str, Any]:
    field_types = {field.encode_name: field.type for field in struct.fields}
    normalized = dict(table)
    for key, value in table.items():
        key_location = f"{location}.{key}" if location else key
        if key in field_types:
            normalized[key] = _normalize_value(value, field_types[key], key_location)
        elif struct.forbid_unknown_fields and key != struct.tag_field:
            similar_keys = difflib.get_close_matches(key[:100].lower(), field_types, n=1)
            advice = f"the valid keys are {', '.join(field_types)}"
            if similar_keys:
                advice = f"did you mean `{similar_keys[0]}`?"
            prefix = f"{location}: " if location else ""
            raise InputError(f"{prefix}unknown field `{key[:100]}`; {advice}")
    return normalized


def _match_choice(value: Any, choices: Sequence[Any], location: str) -> Any:
    folded_value = value.strip().lower() if isinstance(value, str) else value
    for candidate in (value, folded_value):
        if candidate in choices:
            return candidate
    raise InputError(
        f"{location} = {reprlib.repr(value)} must be one of {', '.join(map(repr, choices))}"
    )
