"""One setting of a search space: its definition, and the conversion of its values to codes."""

import math
from collections.abc import Hashable, Mapping
from dataclasses import dataclass, replace
from decimal import Decimal
from functools import cached_property
from reprlib import repr as abbreviate
from typing import Any, TypeAlias

import numpy as np

from blindtune.schema.arrays import AnyArray, FloatArray
from blindtune.schema.errors import InputError

MAX_CHOICE_COUNT = 256
MAX_TEXT_LENGTH = 200
MAX_MESSAGE_LENGTH = 1000
MAX_FLOAT_BOUND = 1e30
MAX_INTEGER_BOUND = 10**15
MAX_STEP_COUNT = 10**9
# The fraction of a step by which a value may miss it, as 1.0 misses 3 * 0.3333333.
STEP_TOLERANCE = 1e-6

_NUMBER_TYPES = (int, float, np.integer, np.floating)
_NUMERIC_KEYS = ("type", "low", "high", "log", "step", "when")
_CATEGORICAL_KEYS = ("type", "choices", "when")


def round_near_integer(value: Any) -> Any:
    """Return a float that is an integer but for rounding errors as an int, or else `value`."""
    is_float = isinstance(value, float | np.floating) and math.isfinite(value)
    return round(value) if is_float and abs(value - round(value)) <= STEP_TOLERANCE else value


@dataclass(frozen=True)
class NumericSetting:
    """A float or an integer in [low, high].

    With a `step`, its code is the index of the step, and `high` is the last value on a step.
    """

    name: str
    is_integer: bool
    low: float
    high: float
    is_log: bool
    step: float | None
    decimal_digits: int
    code_bounds: tuple[float, float]

    @property
    def is_discrete(self) -> bool:
        return self.is_integer or self.step is not None

    def undo_rounding(self, value: Any) -> Any:
        """A sampler's arithmetic can put a value just beyond a bound, or beside an integer."""
        if self.is_integer or not _is_number(value):
            return round_near_integer(value)
        bound = min(max(value, self.low), self.high)
        tolerance = STEP_TOLERANCE * (abs(bound) if self.is_log else self.high - self.low)
        return bound if bound - tolerance <= value <= bound + tolerance else value

    def encode_value(self, value: Any) -> float:
        """Return the code of `value`, or raise `InputError`."""
        kind = "an integer" if self.is_integer else "a number"
        tolerance = 0.0 if self.is_integer else STEP_TOLERANCE * (self.step or 0.0)
        if (
            not _is_number(value)
            or not self.low - tolerance <= value <= self.high + tolerance
            or (self.is_integer and value != int(value))
        ):
            raise InputError(
                f"{self.name} = {abbreviate(value)} must be {kind} in [{self.low}, {self.high}]"
            )
        if self.step is None:
            return float(value) + 0.0
        position = float(value - self.low) / self.step
        if (
            abs(position - round(position)) > STEP_TOLERANCE
            or round(position) > self.code_bounds[1]
        ):
            raise InputError(
                f"{self.name} = {value} must be {self.low} plus a multiple of step = {self.step}"
            )
        return float(round(position))

    def decode_column(self, codes: FloatArray) -> AnyArray:
        """Return the values of `codes`, none of which is NaN."""
        values = codes
        if self.step is not None:
            values = np.round(self.low + codes * self.step, self.decimal_digits)
            values = np.minimum(np.maximum(values, self.low), self.high)
        # Adding 0.0 turns -0.0 into 0.0.
        return values.astype(np.int64) if self.is_integer else values + 0.0


@dataclass(frozen=True, eq=False)
class CategoricalSetting:
    """One of several JSON values. Its code is the index of the choice."""

    name: str
    choices: AnyArray
    is_discrete = True
    is_log = False

    @property
    def code_bounds(self) -> tuple[float, float]:
        return 0, len(self.choices) - 1

    def encode_value(self, value: Any) -> float:
        """Return the code of `value`, or raise `InputError`. 1 matches 1.0 unless both exist."""
        index = self._indices_by_key.get(_get_choice_key(value))
        if index is None and _is_number(value):
            index = self._indices_by_number.get(value)
        if index is None:
            choices = str(self.choices.tolist())[:MAX_MESSAGE_LENGTH]
            raise InputError(f"{self.name} = {abbreviate(value)} must be one of {choices}")
        return float(index)

    def list_choice_keys(self) -> list[Hashable]:
        """Return keys that are equal only for choices of the same value and type."""
        return list(self._indices_by_key)

    @cached_property
    def _indices_by_key(self) -> dict[Hashable, int]:
        return {_get_choice_key(value): index for index, value in enumerate(self.choices.tolist())}

    @cached_property
    def _indices_by_number(self) -> dict[float, int]:
        choices = enumerate(self.choices.tolist())
        return {value: index for index, value in choices if _is_number(value)}

    def decode_column(self, codes: FloatArray) -> AnyArray:
        """Return the values of `codes`, none of which is NaN."""
        return self.choices[codes.astype(np.intp)]


Setting: TypeAlias = NumericSetting | CategoricalSetting


def parse_setting(name: str, definition: Mapping[str, Any]) -> Setting:
    """Validate one entry of `search_space`, except for the contents of its `when` key."""
    if not isinstance(name, str) or not name.strip() or len(name) > MAX_TEXT_LENGTH:
        raise InputError(
            f"search_space key {abbreviate(name)} must have 1 to {MAX_TEXT_LENGTH} characters"
        )
    path = f"search_space.{name}"
    if not isinstance(definition, Mapping):
        raise InputError(f"{path} = {abbreviate(definition)} must be a table with a type")
    kind = definition.get("type")
    if kind not in ("float", "int", "categorical"):
        raise InputError(
            f"{path}.type = {abbreviate(kind)} must be 'float', 'int' or 'categorical'"
        )
    valid_keys = _CATEGORICAL_KEYS if kind == "categorical" else _NUMERIC_KEYS
    for key in definition:
        if key not in valid_keys:
            raise InputError(
                f"{path} has the unknown key {abbreviate(key)}; "
                f"type '{kind}' accepts {', '.join(valid_keys)}"
            )
    if kind == "categorical":
        return CategoricalSetting(name, _parse_choices(path, definition.get("choices")))
    return _parse_numeric_setting(name, path, definition)


def _parse_choices(path: str, choices: Any) -> AnyArray:
    if not isinstance(choices, list | tuple) or not 1 <= len(choices) <= MAX_CHOICE_COUNT:
        raise InputError(
            f"{path}.choices = {abbreviate(choices)} must be a list of "
            f"1 to {MAX_CHOICE_COUNT} values"
        )
    for choice in choices:
        if not _is_valid_choice(choice):
            raise InputError(
                f"{path}.choices contains {abbreviate(choice)}; a choice must be None, a boolean, "
                f"a finite number, or a string, list or table of at most {MAX_TEXT_LENGTH} "
                "characters without NUL"
            )
    if len(set(map(_get_choice_key, choices))) < len(choices):
        raise InputError(f"{path}.choices = {abbreviate(choices)} must not contain duplicates")
    if len(set(map(type, choices))) == 1 and isinstance(choices[0], str | int | float):
        return np.array(choices)
    return np.fromiter(choices, dtype=object)


def _is_valid_choice(choice: Any) -> bool:
    if isinstance(choice, str):
        return len(choice) <= MAX_TEXT_LENGTH and "\0" not in choice
    if isinstance(choice, int | float):
        return abs(choice) <= (MAX_INTEGER_BOUND if isinstance(choice, int) else MAX_FLOAT_BOUND)
    if isinstance(choice, list | dict):
        items = [*choice, *choice.values()] if isinstance(choice, dict) else choice
        return all(map(_is_valid_choice, items)) and len(repr(choice)) <= MAX_TEXT_LENGTH
    return choice is None


def _get_choice_key(value: Any) -> Hashable:
    """Return a key that tells `True`, `1` and `1.0` apart, and ignores the order of a table."""
    if isinstance(value, dict):
        return frozenset((key, _get_choice_key(item)) for key, item in value.items())
    return tuple(map(_get_choice_key, value)) if isinstance(value, list) else repr(value)


def _parse_numeric_setting(name: str, path: str, definition: Mapping[str, Any]) -> NumericSetting:
    is_integer = definition["type"] == "int"
    low = _parse_number(f"{path}.low", definition.get("low"), is_integer)
    high = _parse_number(f"{path}.high", definition.get("high"), is_integer)
    is_log, step = definition.get("log", False), definition.get("step")
    if low > high:
        raise InputError(f"{path}.low = {low} must not exceed high = {high}")
    if not isinstance(is_log, bool):
        raise InputError(f"{path}.log = {abbreviate(is_log)} must be true or false")
    if is_log and low <= 0:
        raise InputError(f"{path}.low = {low} must be positive when log = true")
    if step is not None:
        step = _parse_number(f"{path}.step", step, is_integer)
    if step is None or (is_integer and step == 1):
        return NumericSetting(name, is_integer, low, high, is_log, None, 0, (low, high))
    if is_log:
        raise InputError(f"{path}.step = {step} cannot be combined with log = true")
    if step < 1 / MAX_FLOAT_BOUND or (high - low) / step > MAX_STEP_COUNT:
        raise InputError(
            f"{path}.step = {step} must be positive and divide [{low}, {high}] "
            f"into at most {MAX_STEP_COUNT} steps"
        )
    # Decimal arithmetic keeps 0.1 + 2 * 0.1 equal to the 0.3 that the user wrote.
    decimal_low, decimal_high, decimal_step = (Decimal(str(value)) for value in (low, high, step))
    tolerance = Decimal(0 if is_integer else STEP_TOLERANCE)
    last_index = math.floor((decimal_high - decimal_low) / decimal_step + tolerance)
    digits = max(-int(value.as_tuple().exponent) for value in (decimal_low, decimal_step))
    digits = min(max(digits, 0), 60)
    setting = NumericSetting(name, is_integer, low, high, False, step, digits, (0, last_index))
    return replace(setting, high=setting.decode_column(np.array([float(last_index)])).item())


def _parse_number(path: str, value: Any, is_integer: bool) -> float:
    bound = MAX_INTEGER_BOUND if is_integer else MAX_FLOAT_BOUND
    if not _is_number(value) or not abs(value) <= bound or (is_integer and value != int(value)):
        kind = "an integer" if is_integer else "a number"
        raise InputError(f"{path} = {abbreviate(value)} must be {kind} in [-{bound:g}, {bound:g}]")
    return int(value) if is_integer else float(value)


def _is_number(value: Any) -> bool:
    return isinstance(value, _NUMBER_TYPES) and not isinstance(value, bool)
