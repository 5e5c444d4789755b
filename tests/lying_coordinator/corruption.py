"""Changes one field of a message to a wrong value of the same type."""

import enum
import math

import msgspec
import numpy as np

_INTEGERS = [-(2**63), -1, 0, 1, 7, 2**31, 2**32, 2**35, 10**12, 2**62, 2**63 - 1]
_FLOATS = [math.nan, math.inf, -math.inf, -1.0, 0.0, 5e-324, 1e-300, 1e4, 1e12, 1e308]
_ANY_VALUES = [None, True, "", "int", b"\0", [], [[]], {}, {"y": [{}]}, 2**64 - 1, math.nan]


def corrupt_value(value, rng, is_untyped=False):
    """`is_untyped` marks a value inside a search space, where the codec accepts any type."""
    if value is None or (is_untyped and rng.random() < 0.3):
        return rng.choice(_ANY_VALUES if is_untyped else [None, 1, 10**12, []])
    if isinstance(value, msgspec.Struct):
        return _corrupt_struct(value, rng)
    if isinstance(value, bool):
        return not value
    if isinstance(value, enum.Enum):
        return rng.choice(list(type(value)))
    if isinstance(value, int):
        wrong = rng.choice([value - 1, value + 1, rng.choice(_INTEGERS)])
        return min(max(wrong, -(2**63)), 2**64 - 1)
    if isinstance(value, float):
        return rng.choice(_FLOATS)
    if isinstance(value, str):
        return rng.choice(["", "\0", "categorical", "x" * 100])
    if isinstance(value, dict):
        key = rng.choice([*value, "step", "when"])
        if rng.random() < 0.2:
            return {name: item for name, item in value.items() if name != key}
        return value | {key: corrupt_value(value.get(key), rng, is_untyped=True)}
    if isinstance(value, bytes | memoryview):
        return _corrupt_array(np.frombuffer(value, np.uint8), rng).tobytes()
    if isinstance(value, np.ndarray):
        return _corrupt_array(value, rng)
    items = list(value) or [rng.choice(_INTEGERS)]
    if rng.random() < 0.2:
        return type(value)(rng.choice([items[1:], items * 2, items[::-1]]))
    index = rng.randrange(len(items))
    items[index] = corrupt_value(items[index], rng, is_untyped)
    return type(value)(items)


def _corrupt_struct(struct, rng):
    name = rng.choice(struct.__struct_fields__)
    try:
        return msgspec.structs.replace(struct, **{name: corrupt_value(getattr(struct, name), rng)})
    except (ValueError, IndexError):  # The codec refuses these before `__post_init__`, or in it.
        return struct


def _corrupt_array(array, rng):
    if len(array) and rng.random() < 0.4:
        reshaped = [array[:0], array[1:], array[::-1], np.tile(array, 2), np.zeros_like(array)]
        return rng.choice(reshaped)
    array = array.copy() if len(array) else np.zeros(1, array.dtype)
    index = rng.randrange(len(array))
    wrong = corrupt_value(array[index].item(), rng)
    if array.dtype.kind != "f":
        wrong = np.uint64(wrong % 2**64).astype(array.dtype)
    array[index] = wrong
    return array
