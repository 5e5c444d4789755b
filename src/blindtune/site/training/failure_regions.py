"""Generalizes a failed training to the region of the settings that a site stops serving."""

import json
import math
from bisect import bisect_left
from collections.abc import Awaitable, Callable, Mapping, Sequence
from functools import partial
from typing import Any, TypeAlias, TypeGuard

import msgspec
from msgspec.structs import replace

MAX_PROBED_CHOICES = 4

Params: TypeAlias = dict[str, Any]
FailureTest: TypeAlias = Callable[[Params], Awaitable[bool]]


class Observation(msgspec.Struct, frozen=True):
    """One training, from `completed_epochs` to `epochs`."""

    params: Params
    completed_epochs: int
    epochs: int
    seconds: float = 0.0


class Region(msgspec.Struct, frozen=True):
    """The trainings of at least `min_epochs` whose settings meet every condition.

    Attributes:
        values: The value of each categorical setting.
        exact_values: Its `get_choice_key` instead, if another choice is equal, as 1 and 1.0 are.
        intervals: The exclusive bounds of each numeric setting. None stands for no bound.
        omitted: Settings that the study leaves to the trainer's defaults.
        excludes_resumed: Only calls from epoch 0 fail, as when a confirmation exceeds the timeout.
    """

    min_epochs: int = 1
    values: Params = {}
    intervals: dict[str, tuple[float | None, float | None]] = {}
    omitted: tuple[str, ...] = ()
    excludes_resumed: bool = False
    exact_values: dict[str, str] = {}

    def contains_training(self, params: Params, epochs: int, is_resumed: bool = False) -> bool:
        return (
            epochs >= self.min_epochs
            and not (is_resumed and self.excludes_resumed)
            and params.keys().isdisjoint(self.omitted)
            and all(name in params and params[name] == self.values[name] for name in self.values)
            and all(
                name in params and get_choice_key(params[name]) == key
                for name, key in self.exact_values.items()
            )
            and all(
                is_number(value := params.get(name))
                and (low is None or low < value)
                and (high is None or value < high)
                for name, (low, high) in self.intervals.items()
            )
        )

    def __str__(self) -> str:
        conditions = [f"{name} = {value!r}" for name, value in self.values.items()]
        conditions += [f"{name} = {key}" for name, key in self.exact_values.items()]
        for name, bounds in self.intervals.items():
            conditions += [
                f"{name} {operator} {bound:g}"
                for operator, bound in zip("><", bounds, strict=True)
                if bound is not None
            ] or [f"any {name}"]
        conditions += [f"no {name}" for name in self.omitted]
        if self.min_epochs > 1:
            conditions.append(f"epochs >= {self.min_epochs}")
        if self.excludes_resumed:
            conditions.append("completed_epochs = 0")
        return " and ".join(conditions) or "any settings"


def compute_distance(first: Params, second: Params) -> float:
    """Return the sum of the settings' relative differences, each between 0 and 1."""
    pairs = [(first.get(name), second.get(name)) for name in first | second]
    return math.fsum(
        abs(left - right) / (abs(left) + abs(right)) if is_number(left) and is_number(right) else 1
        for left, right in pairs
        if left != right
    )


def shares_probe_interval(
    first: Params, second: Params, probe_values: Mapping[str, Sequence[Any]]
) -> bool:
    """Return whether some numeric setting has two values that no probe value separates."""
    return any(
        bisect_left(values, first[name]) == bisect_left(values, second[name])
        for name, values in probe_values.items()
        if name in first.keys() & second.keys()
        and first[name] != second[name]
        and all(map(is_number, values))
    )


async def locate_region(
    failure: Observation,
    successes: Sequence[Observation],
    probe_values: Mapping[str, Sequence[Any]],
    reproduces_failure: FailureTest,
) -> Region:
    """Return the region around `failure` in the settings that cause it. `successes` is not empty.

    Each setting in turn takes values from the nearest successes and from `probe_values`, and is a
    cause if a training then succeeds. A numeric cause is blocked up to the nearest of those values
    that work, so that no later training can locate the boundary more precisely.
    """
    comparable = [item for item in successes if item.epochs >= failure.epochs] or successes
    params, causes = failure.params, []
    working = sorted((item.params for item in comparable), key=partial(compute_distance, params))
    # Omitted settings are added first, so that a conditional one is never missing.
    for name in sorted(params | working[0], key=params.__contains__):
        for probe in _list_probes(params, name, working, probe_values[name]):
            if not await reproduces_failure(probe):
                causes.append(name)
                working.append(probe)
                break
        else:
            # This also removes the first of two independent causes, so that the second shows.
            params = params | {name: working[0].get(name, params.get(name))}
    region = _widen_region(replace(failure, params=params), causes, working, probe_values)
    for name, (low, high) in region.intervals.items():
        find_bound = partial(_find_bound, params, name, probe_values[name], reproduces_failure)
        bounds = await find_bound(low, direction=-1), await find_bound(high, direction=1)
        region = replace(region, intervals=region.intervals | {name: bounds})
    # The failure of a long training says nothing against the shorter ones that have worked.
    working_epochs = [
        item.epochs
        for item in successes
        if item.epochs < failure.epochs and region.contains_training(item.params, item.epochs)
    ]
    return replace(region, min_epochs=max([failure.completed_epochs, *working_epochs]) + 1)


def find_grid_cell(failure: Observation, probe_values: Mapping[str, Sequence[Any]]) -> Region:
    """Return the region around `failure` up to the nearest `probe_values`, without any probe."""
    values, intervals = {}, {}
    exact_values = _select_exact_values(failure.params, probe_values)
    for name, value in failure.params.items():
        if name in exact_values:
            continue
        if is_number(value) and all(map(is_number, grid := probe_values[name])):
            low = max((item for item in grid if item < value), default=None)
            intervals[name] = low, min((item for item in grid if item > value), default=None)
        else:
            values[name] = value
    return Region(failure.completed_epochs + 1, values, intervals, exact_values=exact_values)


def _select_exact_values(
    params: Params, probe_values: Mapping[str, Sequence[Any]]
) -> dict[str, str]:
    return {
        name: get_choice_key(value)
        for name, value in params.items()
        if list(probe_values[name]).count(value) > 1
    }


def _list_probes(
    params: Params, name: str, working: Sequence[Params], probe_values: Sequence[Any]
) -> list[Params]:
    """Return copies of `params` with other values of one setting."""
    values = [item[name] for item in working if name in item]
    if is_number(params.get(name)) and list(probe_values).count(params[name]) < 2:
        nearest = [value for value in values if value != params[name]][:1]
        values = [*nearest, probe_values[0], probe_values[-1]]
    else:
        values += probe_values
    distinct = {repr(value): params | {name: value} for value in values}.values()
    return [probe for probe in distinct if not is_same_choice(probe, params)][
        : MAX_PROBED_CHOICES if name in params else 1
    ]


async def _find_bound(
    params: Params,
    name: str,
    probe_values: Sequence[Any],
    reproduces_failure: FailureTest,
    bound: float | None,
    direction: int,
) -> float | None:
    """Bisect the `probe_values` between a failure and `bound`. Return the nearest that works."""
    limit = math.inf if bound is None else direction * bound
    values = [
        value
        for value in probe_values
        if is_number(value) and direction * params[name] < direction * value < limit
    ]
    values.sort(key=lambda value: direction * value)
    while values:
        index = len(values) - 1 if bound is None else len(values) // 2
        if await reproduces_failure(params | {name: values[index]}):
            values = values[index + 1 :]
        else:
            bound, values = values[index], values[:index]
    return bound


def _widen_region(
    failure: Observation,
    causes: list[str],
    working: Sequence[Params],
    probe_values: Mapping[str, Sequence[Any]],
) -> Region:
    params = failure.params
    values = {name: params[name] for name in causes if name in params}
    exact_values = _select_exact_values(values, probe_values)
    values = {name: value for name, value in values.items() if name not in exact_values}
    numbers = {name: value for name, value in values.items() if is_number(value)}
    region = Region(
        min_epochs=failure.completed_epochs + 1,
        values={name: value for name, value in values.items() if name not in numbers},
        intervals={
            name: (math.nextafter(value, -math.inf), math.nextafter(value, math.inf))
            for name, value in numbers.items()
        },
        omitted=tuple(name for name in causes if name not in params),
        exact_values=exact_values,
    )
    for name, value in numbers.items():
        unbounded = replace(region, intervals=region.intervals | {name: (None, None)})
        limits = [
            item[name] for item in working if unbounded.contains_training(item, failure.epochs)
        ]
        low = max((limit for limit in limits if limit < value), default=None)
        high = min((limit for limit in limits if limit > value), default=None)
        region = replace(region, intervals=region.intervals | {name: (low, high)})
    return region


def is_number(value: Any) -> TypeGuard[float]:
    return isinstance(value, int | float) and not isinstance(value, bool)


def get_choice_key(value: Any) -> str:
    """The choices 1, 1.0 and True differ, although Python calls them equal."""
    return json.dumps(value, sort_keys=True)


def is_same_choice(first: Any, second: Any) -> bool:
    """It also compares whole configurations."""
    return bool(first == second) and get_choice_key(first) == get_choice_key(second)
