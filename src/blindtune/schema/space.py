"""Search spaces: validation, and conversion between parameters, codes and unit coordinates.

A *code* is one float64 per setting: the value of a float or an integer, the index of a step or of
a choice, or NaN for an inactive conditional setting. Codes are what the log and the links carry.
*Unit coordinates* map each setting to [0, 1], so that a uniform point is a uniform (or
log-uniform) configuration.
"""

import graphlib
import hashlib
import itertools
import math
from collections import Counter
from collections.abc import Mapping, Sequence
from functools import cached_property, lru_cache
from reprlib import repr as abbreviate
from typing import Any

import numpy as np

from blindtune.schema.arrays import AnyArray, BoolArray, FloatArray, IntArray
from blindtune.schema.definitions import convert_to_builtins, flatten_names, normalize_definitions
from blindtune.schema.errors import InputError
from blindtune.schema.settings import (
    MAX_CHOICE_COUNT,
    CategoricalSetting,
    NumericSetting,
    parse_setting,
)

MAX_SETTING_COUNT = 64
# Settings are most of a site's download, so a sampled float keeps only enough mantissa bits for
# 2**10 values in its range, and for 2**48 combinations of the unconditional floats.
_SETTING_BITS, _CONFIGURATION_BITS = 10, 48
_FLOAT32_BITS = 24


class SearchSpace:
    """An ordered set of settings.

    A definition is `{"type": "float" | "int", "low", "high", "log"?, "step"?}` or
    `{"type": "categorical", "choices"}`. With `"when": {parent: [values]}`, the setting is active
    only where every listed parent is active and has one of its listed values. An Optuna
    distribution is a definition too.

    Attributes:
        choice_counts: Per setting, the number of choices of a category, or 0 for a number.
    """

    def __init__(self, definitions: Mapping[str, Any]) -> None:
        definitions = normalize_definitions(definitions)
        if not 1 <= len(definitions) <= MAX_SETTING_COUNT:
            raise InputError(
                f"search_space has {len(definitions)} settings; "
                f"it must have 1 to {MAX_SETTING_COUNT}"
            )
        self.names = tuple(definitions)
        self.settings = tuple(parse_setting(*item) for item in definitions.items())
        self._conditions = self._parse_conditions(definitions)
        self._digest = hashlib.sha256(ascii(definitions).encode()).digest()
        self.choice_counts = np.array(
            [len(s.choices) if isinstance(s, CategoricalSetting) else 0 for s in self.settings]
        )
        self.is_discrete = np.array([setting.is_discrete for setting in self.settings])
        self._is_log = np.array([setting.is_log for setting in self.settings])
        bounds = np.array([setting.code_bounds for setting in self.settings], dtype=np.float64)
        self._low, self._high = bounds.T
        margin = 0.5 * self.is_discrete
        self._origin = self._apply_log(self._low - margin)
        width = self._apply_log(self._high + margin) - self._origin
        self._width = np.where(width > 0, width, 1.0)
        # Rounding to float32 is allowed where it leaves at least about 10,000 distinct values.
        magnitudes = np.abs(bounds)
        self._allows_float32 = (self._high - self._low > 1e-3 * magnitudes.max(axis=1)) & (
            np.where(self._is_log, self._low, magnitudes.max(axis=1)) > 1e-30
        )
        self._mantissa_bits = self._count_mantissa_bits(magnitudes.max(axis=1))

    @cached_property
    def condition_codes(self) -> dict[int, dict[int, frozenset[float]]]:
        """The `when` conditions as {child: {parent: codes}}, parents before children."""
        return {
            child: {parent: frozenset(codes.tolist()) for parent, codes in condition.items()}
            for child, condition in self._conditions.items()
        }

    def collect_required_codes(self, index: int) -> dict[int, frozenset[float]]:
        """Return, by the index of each ancestor, its codes wherever a setting is active."""
        required: dict[int, frozenset[float]] = {}
        for child, condition in reversed(self.condition_codes.items()):
            if child == index or child in required:
                for parent, codes in condition.items():
                    required[parent] = required[parent] & codes if parent in required else codes
        return required

    def collect_requirements(self, index: int) -> dict[int, FloatArray]:
        """Return `collect_required_codes` as sorted arrays."""
        required = self.collect_required_codes(index)
        return {parent: np.array(sorted(codes), np.float64) for parent, codes in required.items()}

    def encode_params(self, params: Sequence[Mapping[str, Any]]) -> FloatArray:
        """Return codes of shape (configurations, settings). Exactly the active settings are set."""
        codes = self._encode_given_values(params)
        self._require_active_settings(codes)
        return codes

    def complete_params(self, params: Sequence[Mapping[str, Any]], seed: int = 0) -> FloatArray:
        """Return the codes of configurations whose omitted settings get uniform values.

        The result depends only on the arguments, so a repeated request gives the same codes.
        It is cached, since every copy and every decoding of a study validates `enqueued` again.
        """
        params = list(map(convert_to_builtins, params))
        key = hashlib.sha256(ascii((self._digest, params, seed)).encode()).digest()
        if not (entry := _get_cache_entry(key)):
            entry.append(self._complete_params(params, seed))
        return entry[0].copy()

    def _complete_params(self, params: Sequence[Mapping[str, Any]], seed: int) -> FloatArray:
        given = self._encode_given_values(params)
        is_given = ~np.isnan(given)
        points = _derive_unit_points(given, seed)
        codes = np.where(is_given, given, self._round_points(points))
        self._activate_given_settings(codes, is_given, points)
        codes[~self._compute_active_mask(codes) & ~is_given] = np.nan
        self._require_active_settings(codes)
        return codes

    def decode_params(self, codes: FloatArray) -> list[dict[str, Any]]:
        """Return one dictionary of plain Python values per row, without inactive settings."""
        is_inactive = np.isnan(codes)
        filled = np.where(is_inactive, self._low, codes)
        columns = [
            setting.decode_column(column).tolist()
            for setting, column in zip(self.settings, filled.T, strict=True)
        ]
        params = [dict(zip(self.names, row, strict=True)) for row in zip(*columns, strict=True)]
        for row, column in np.argwhere(is_inactive).tolist():
            del params[row][self.names[column]]
        return params

    def decode_columns(self, codes: FloatArray) -> dict[str, AnyArray]:
        """Return one array of values per setting.

        A conditional number is a float array with NaN where it is inactive. A conditional category
        is an object array with None where it is inactive.
        """
        columns = {}
        for index, column in enumerate(np.array(codes.T, dtype=np.float64, order="C")):
            setting = self.settings[index]
            if index in self._conditions:
                is_active = ~np.isnan(column)
                values = np.full(len(column), None if self.choice_counts[index] else np.nan)
                values[is_active] = setting.decode_column(column[is_active])
            else:
                values = setting.decode_column(column)
            columns[setting.name] = values
        return columns

    def validate_codes(self, codes: FloatArray) -> BoolArray:
        """Return whether each row satisfies the bounds, steps and conditions."""
        if codes.shape[1] != len(self.names):
            return np.zeros(len(codes), dtype=np.bool_)
        is_valid = (codes >= self._low) & (codes <= self._high)
        is_valid &= (codes == np.rint(codes)) | ~self.is_discrete
        if self._conditions:
            is_valid = np.where(self._compute_active_mask(codes), is_valid, np.isnan(codes))
        return np.asarray(is_valid.all(axis=1))

    def sample_codes(self, rng: np.random.Generator, count: int) -> FloatArray:
        """Return `count` independent uniform (or log-uniform) configurations."""
        return self.convert_from_unit(rng.random((count, len(self.names))))

    def convert_to_unit(self, codes: FloatArray) -> FloatArray:
        """Return unit coordinates. Inactive settings stay NaN."""
        return (self._apply_log(codes) - self._origin) / self._width

    def convert_from_unit(self, points: FloatArray) -> FloatArray:
        """Return the nearest valid codes of finite points, rounded to float32 where possible."""
        codes = self._round_points(points)
        if self._conditions:
            codes[~self._compute_active_mask(codes)] = np.nan
        return codes

    def _round_points(self, points: FloatArray) -> FloatArray:
        """Return a code for every setting, whether or not it is active."""
        codes = self._origin + np.clip(points, 0.0, 1.0) * self._width
        codes[:, self._is_log] = np.exp(codes[:, self._is_log])
        codes[:, self.is_discrete] = np.rint(codes[:, self.is_discrete])
        codes = np.clip(codes, self._low, self._high)
        mantissas, exponents = np.frexp(codes)
        bits = self._mantissa_bits
        shortened = np.ldexp(np.rint(np.ldexp(mantissas, bits)), exponents - bits)
        is_interior = (points > 0) & (points < 1)
        shortened = np.where(is_interior, np.clip(shortened, self._low, self._high), codes)
        rounded = shortened.astype(np.float32)
        for is_outside, limit in ((rounded < self._low, np.inf), (rounded > self._high, -np.inf)):
            rounded[is_outside] = np.nextafter(rounded[is_outside], np.float32(limit))
        # Adding 0.0 turns -0.0 into 0.0, so that equal configurations have equal bytes.
        return np.asarray(np.where(self._allows_float32, rounded, codes) + 0.0)

    def count_grid_points(self) -> float:
        """Return an upper bound on the number of configurations: infinite with a float range."""
        sizes = np.where(self.is_discrete, self._high - self._low + 1, math.inf)
        return float(math.prod(np.where(self._low == self._high, 1.0, sizes).tolist()))

    def enumerate_codes(self) -> FloatArray:
        """Return `count_grid_points()` rows, which must be finite. Conditions cause repeats."""
        axes = [
            low + np.arange(high - low + 1) for low, high in zip(self._low, self._high, strict=True)
        ]
        codes = np.array(list(itertools.product(*axes)))
        codes[~self._compute_active_mask(codes)] = np.nan
        return codes

    def _count_mantissa_bits(self, magnitudes: FloatArray) -> IntArray:
        """Return the precision of each setting's sampled values. 53 bits round nothing."""
        is_float = self._allows_float32 & ~self.is_discrete
        float_count = np.delete(is_float, list(self._conditions)).sum()
        range_bits = max(_SETTING_BITS, _CONFIGURATION_BITS / max(float_count, 1))
        scales = np.where(self._is_log | ~is_float, 1.0, magnitudes)
        bits = np.ceil(1 + range_bits + np.log2(scales) - np.log2(self._width)).astype(np.int64)
        return np.where(is_float & (bits < _FLOAT32_BITS), bits, 53)

    def _encode_given_values(self, params: Sequence[Mapping[str, Any]]) -> FloatArray:
        columns = {name: column for column, name in enumerate(self.names)}
        codes = np.full((len(params), len(columns)), np.nan)
        for row, configuration in enumerate(map(convert_to_builtins, params)):
            for name, value in flatten_names(configuration, lambda key, _: key in columns).items():
                if name not in columns:
                    raise InputError(
                        f"configuration {row} sets the unknown setting {abbreviate(name)}; "
                        f"the search space has {', '.join(self.names)}"
                    )
                if isinstance(setting := self.settings[columns[name]], NumericSetting):
                    codes[row, columns[name]] = setting.encode_value(setting.undo_rounding(value))
                else:
                    codes[row, columns[name]] = setting.encode_value(value)
        return codes

    def _require_active_settings(self, codes: FloatArray) -> None:
        is_active = self._compute_active_mask(codes)
        for row, column in np.argwhere(is_active & np.isnan(codes)):
            raise InputError(f"configuration {row} must set {self.names[column]}")
        for row, column in np.argwhere(~is_active & ~np.isnan(codes)):
            raise InputError(
                f"configuration {row} must omit {self.names[column]}: its `when` condition is false"
            )

    def _activate_given_settings(
        self, codes: FloatArray, is_given: BoolArray, points: FloatArray
    ) -> None:
        """Set each omitted ancestor of a given setting to a value that activates it, in place."""
        is_required = is_given.copy()
        allowed_by_parent: dict[int, dict[int, FloatArray]] = {}
        for child, requirements in reversed(self._conditions.items()):
            for parent, allowed_codes in requirements.items():
                is_required[:, parent] |= is_required[:, child]
                allowed_by_parent.setdefault(parent, {})[child] = allowed_codes
        for parent, children in allowed_by_parent.items():
            rows = np.flatnonzero(is_required[:, parent] & ~is_given[:, parent])
            if len(rows):
                applies = is_required[rows][:, [*children]]
                selected = _select_common_codes([*children.values()], applies, points[rows, parent])
                codes[rows, parent] = np.where(np.isnan(selected), codes[rows, parent], selected)

    def _apply_log(self, codes: FloatArray) -> FloatArray:
        scaled = np.array(codes, dtype=np.float64)
        scaled[..., self._is_log] = np.log(scaled[..., self._is_log])
        return scaled

    def _compute_active_mask(self, codes: FloatArray) -> BoolArray:
        is_active = np.ones(codes.shape, dtype=np.bool_)
        for child, requirements in self._conditions.items():
            for parent, allowed_codes in requirements.items():
                positions = allowed_codes.searchsorted(codes[:, parent])
                has_allowed_value = allowed_codes.take(positions, mode="clip") == codes[:, parent]
                is_active[:, child] &= is_active[:, parent] & has_allowed_value
        return is_active

    def _parse_conditions(
        self, definitions: Mapping[str, Mapping[str, Any]]
    ) -> dict[int, dict[int, FloatArray]]:
        """Return {child: {parent: sorted codes}} by setting index, parents before children."""
        conditions = {
            index: self._parse_condition(f"search_space.{name}.when", definition["when"])
            for index, (name, definition) in enumerate(definitions.items())
            if definition.get("when") is not None
        }
        try:
            order = list(graphlib.TopologicalSorter(conditions).static_order())
        except graphlib.CycleError as error:
            cycle = " -> ".join(self.names[index] for index in error.args[1])
            raise InputError(f"search_space has a cycle of `when` conditions: {cycle}") from None
        return {index: conditions[index] for index in order if index in conditions}

    def _parse_condition(self, path: str, condition: Any) -> dict[int, FloatArray]:
        if not isinstance(condition, Mapping) or not condition:
            raise InputError(
                f"{path} = {abbreviate(condition)} must map a setting's name to a list of values"
            )
        requirements = {}
        for name, values in condition.items():
            if name not in self.names or not self.settings[self.names.index(name)].is_discrete:
                raise InputError(
                    f"{path} names {abbreviate(name)}, which must be a categorical, integer or "
                    "stepped setting of the search space"
                )
            if not isinstance(values, list | tuple) or not 1 <= len(values) <= MAX_CHOICE_COUNT:
                raise InputError(
                    f"{path}.{name} = {abbreviate(values)} must be a list of "
                    f"1 to {MAX_CHOICE_COUNT} values"
                )
            parent = self.names.index(name)
            try:
                codes = [self.settings[parent].encode_value(value) for value in values]
            except InputError as error:
                raise InputError(f"{path}: {error}") from None
            requirements[parent] = np.sort(codes)
        return requirements


@lru_cache(maxsize=64)
def _get_cache_entry(digest: bytes) -> list[FloatArray]:
    """Return the list that holds the codes with `digest`. The cache keeps no configuration."""
    return []


def _select_common_codes(
    code_lists: list[FloatArray], applies: BoolArray, points: FloatArray
) -> FloatArray:
    """Return, per row, the quantile `points` of the codes in all lists that apply to it, or NaN."""
    values = np.unique(np.concatenate(code_lists))
    is_excluded = np.ones((len(code_lists), len(values)), np.float32)
    for index, codes in enumerate(code_lists):
        is_excluded[index, values.searchsorted(codes)] = 0
    selected, first_indices = np.full(len(points), np.nan), applies.argmax(axis=1)
    for index in np.unique(first_indices):  # One list bounds the number of candidates.
        rows, columns = np.flatnonzero(first_indices == index), is_excluded[index] == 0
        is_common = applies[rows] @ is_excluded[:, columns] == 0
        counts = np.count_nonzero(is_common, axis=1)
        offsets = np.cumsum(counts) - counts + (points[rows] * counts).astype(np.int64)
        positions = np.flatnonzero(is_common)[offsets[counts > 0]] % is_common.shape[1]
        selected[rows[counts > 0]] = values[columns][positions]
    return selected


def _derive_unit_points(codes: FloatArray, seed: int) -> FloatArray:
    """Return a pseudorandom point per row, from its values and the count of equal earlier rows."""
    points = np.empty(codes.shape)
    counts: Counter[bytes] = Counter()
    for index, row in enumerate(codes):
        key = row.tobytes()
        counts[key] += 1
        digest = hashlib.shake_128(f"{seed} {counts[key]} ".encode() + key).digest(4 * row.size)
        points[index] = np.frombuffer(digest, "<u4") / 2**32
    return points
