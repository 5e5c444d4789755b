"""Describes a file's keys from its struct: the types and defaults, and the `Attributes:` texts."""

import inspect
import json
import re
import textwrap
from collections.abc import Iterator
from typing import Any, NamedTuple

import msgspec
from msgspec import inspect as types

LINE_WIDTH = 100
_SCALAR_NAMES = {types.StrType: "string", types.BoolType: "boolean", types.AnyType: "any value"}
# Larger upper bounds only keep the arithmetic finite.
_MAX_SHOWN_BOUND = 10**6


class Key(NamedTuple):
    """`owner` is the struct whose docstring has `description`, or None without a description."""

    name: str
    signature: str
    description: str
    owner: type | None


class Table(NamedTuple):
    """`header` is as in TOML, and empty for the top level."""

    header: str
    description: str
    keys: list[Key]


def list_tables(struct_type: type[msgspec.Struct]) -> list[Table]:
    """Return the top-level table and each nested one, depth first."""
    root = types.type_info(struct_type)
    assert isinstance(root, types.StructType)
    return list(_iterate_tables(root, "", is_array=False, visited=set()))


def format_tables(tables: list[Table], shows_defaults: bool = True) -> str:
    """Return the reference as text. An inherited key is described only in its first table."""
    lines: list[str] = []
    described: set[tuple[type | None, str]] = set()
    for table in tables:
        lines += ["", table.header, *_wrap_text(table.description, 0)]
        if names := [key.name for key in table.keys if (key.owner, key.name) in described]:
            lines += _wrap_text(f"As above: {', '.join(names)}.", 2)
        for key in table.keys:
            if key.name not in names:
                signature = key.signature if shows_defaults else key.signature.partition(";")[0]
                lines += _wrap_text(f"{key.name}: {signature}", 2) + _wrap_text(key.description, 6)
                described.add((key.owner, key.name))
    return "\n".join(lines).strip()


def _wrap_text(text: str, indent: int) -> list[str]:
    prefix = " " * indent
    return textwrap.wrap(
        text, LINE_WIDTH, initial_indent=prefix, subsequent_indent=prefix, break_on_hyphens=False
    )


def _iterate_tables(
    struct: types.StructType, path: str, is_array: bool, visited: set[type]
) -> Iterator[Table]:
    visited.add(struct.cls)
    header = f"[[{path}]]" if is_array else f"[{path}]" * bool(path)
    if struct.tag_field:
        header += f' with {struct.tag_field} = "{struct.tag}"'
    description = _parse_docstring(struct.cls)[0]
    yield Table(header, description, [_describe_key(struct.cls, field) for field in struct.fields])
    for field in struct.fields:
        field_path = f"{path}.{field.name}".lstrip(".")
        for nested, nested_path, is_nested_array in _find_structs(field.type, field_path, False):
            if nested.cls not in visited:
                yield from _iterate_tables(nested, nested_path, is_nested_array, visited)


def _find_structs(
    node: types.Type, path: str, is_array: bool
) -> Iterator[tuple[types.StructType, str, bool]]:
    match node:
        case types.StructType():
            yield node, path, is_array
        case types.UnionType():
            for member in node.types:
                yield from _find_structs(member, path, is_array)
        case types.CollectionType():
            yield from _find_structs(node.item_type, path, True)
        case types.DictType():
            yield from _find_structs(node.value_type, f"{path}.NAME", False)


def _parse_docstring(struct_type: type) -> tuple[str, dict[str, str]]:
    """Return the text before `Attributes:`, and each attribute's. Neither is inherited."""
    docstring = inspect.cleandoc(vars(struct_type).get("__doc__") or "")
    summary, _, attributes = docstring.partition("Attributes:\n")
    entries = re.findall(r"^    (\w+): (.*(?:\n {8}.*)*)", attributes, re.MULTILINE)
    return " ".join(summary.split()), {name: " ".join(text.split()) for name, text in entries}


def _describe_key(struct_type: type, field: types.Field) -> Key:
    signature = _describe_type(field.type)
    if field.required:
        signature += "; required"
    elif field.default_factory is msgspec.NODEFAULT and _is_shown_default(field.default):
        signature += f"; default {json.dumps(field.default)}"
    for owner in struct_type.__mro__:
        if description := _parse_docstring(owner)[1].get(field.name):
            return Key(field.name, signature, description, owner)
    return Key(field.name, signature, "", None)


def _is_shown_default(value: Any) -> bool:
    return value not in (None, ()) and not isinstance(value, msgspec.Struct)


def _describe_type(node: types.Type) -> str:
    match node:
        case types.IntType():
            return f"integer{_describe_bounds(node)}"
        case types.FloatType():
            return f"number{_describe_bounds(node)}"
        case types.LiteralType():
            return " or ".join(json.dumps(value) for value in node.values)
        case types.UnionType():
            members = (member for member in node.types if not isinstance(member, types.NoneType))
            return " or ".join(dict.fromkeys(map(_describe_type, members)))
        case types.TupleType():
            return f"list of {len(node.item_types)} numbers"
        case types.CollectionType():
            limit = f", at most {node.max_length:,}" if node.max_length else ""
            return f"list ({_describe_type(node.item_type)}){limit}"
        case types.DictType() | types.StructType():
            return "table"
    return _SCALAR_NAMES[type(node)]


def _describe_bounds(node: types.IntType | types.FloatType) -> str:
    bounds = {">": node.gt, ">=": node.ge, "<": node.lt, "<=": node.le}
    texts = [
        f" {operator} {bound:,.10g}"
        for operator, bound in bounds.items()
        if bound is not None and abs(bound) <= _MAX_SHOWN_BOUND
    ]
    return " and".join(texts)
