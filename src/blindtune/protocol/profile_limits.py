"""Bounds on a site's profile, which the log keeps and each `study create` reads."""

import math
from collections.abc import Sequence
from typing import Any

from msgspec.structs import replace

from blindtune.privacy.planner import SiteBudget
from blindtune.protocol.codec import encode_struct
from blindtune.protocol.messages import SiteProfile
from blindtune.protocol.roster import Roster
from blindtune.schema.definitions import MAX_NESTING_DEPTH
from blindtune.schema.errors import InputError
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import MAX_TOTAL_NOISE

MAX_PROFILE_BYTES = 256 * 2**10
MAX_DATASET_COUNT = MAX_TRAINER_COUNT = 256
MAX_SETTING_VALUE_COUNT = 50_000
MAX_PATTERN_COUNT = 1000
MAX_PATTERN_CHARACTERS = 32_000
# `re` takes milliseconds to compile a character set that is not ASCII.
MAX_UNICODE_SET_CHARACTERS = 256
# `fnmatch` scans the rest of a pattern for each `[` that has no `]`.
MAX_UNCLOSED_BRACKET_COUNT = 8
_MAX_RECORD_COUNT = 10**12


def validate_profile(profile: SiteProfile) -> None:
    """Raise InputError if `profile` is invalid or exceeds a bound."""
    _validate_patterns(profile.allowed_studies or ())
    datasets = profile.datasets.values()
    _require_count("datasets", len(datasets), MAX_DATASET_COUNT)
    names = (dataset.trainer_limits.keys() | set(dataset.trainers or ()) for dataset in datasets)
    _require_count("trainers", sum(map(len, names)), MAX_TRAINER_COUNT)
    settings = [item.settings for dataset in datasets for item in dataset.trainer_limits.values()]
    validate_setting_values(settings, MAX_SETTING_VALUE_COUNT)
    _require_count("bytes in the public fields", len(encode_struct(profile)), MAX_PROFILE_BYTES)
    for definitions in filter(None, settings):  # A trainer of shared models has none.
        SearchSpace(definitions)
    for budget in (profile.budget, *(dataset.budget for dataset in datasets)):
        if budget and not _is_valid_budget(budget):
            raise InputError(f"the budget is invalid: {budget}")


def trim_logged_profile(profile: SiteProfile, roster: Roster) -> SiteProfile:
    """Return a profile of log formats 1 to 3, which had no bounds, within the bounds.

    An invalid one keeps only its budgets. The site itself still enforces the rest of its policy.
    """
    try:
        validate_profile(profile)
    except InputError:
        names = {dataset.name for dataset in roster.datasets}
        datasets = {
            name: replace(dataset, trainers=None, trainer_limits={})
            for name, dataset in profile.datasets.items()
            if name in names
        }
        has_budget = datasets and profile.budget and _is_valid_budget(profile.budget)
        budget = profile.budget if has_budget else None
        spent = {name: amount for name, amount in profile.spent_exposure.items() if name in names}
        return SiteProfile(budget, profile.training_slots, datasets, None, spent)
    return profile


def _require_count(description: str, count: int, limit: int) -> None:
    if count > limit:
        raise InputError(f"there are {count} {description}; the limit is {limit}")


def _validate_patterns(patterns: Sequence[str]) -> None:
    _require_count("patterns in allowed_studies", len(patterns), MAX_PATTERN_COUNT)
    _require_count("characters in allowed_studies", sum(map(len, patterns)), MAX_PATTERN_CHARACTERS)
    _require_count(
        "unclosed [ in one pattern of allowed_studies",
        max((pattern.rpartition("]")[2].count("[") for pattern in patterns), default=0),
        MAX_UNCLOSED_BRACKET_COUNT,
    )
    bracketed = (pattern.partition("[")[2].rpartition("]")[0] for pattern in patterns)
    _require_count(
        "characters in the non-ASCII [sets] of allowed_studies",
        sum(len(text) for text in bracketed if not text.isascii()),
        MAX_UNICODE_SET_CHARACTERS,
    )


def validate_setting_values(values: list[Any], max_count: int) -> None:
    """Bound the count, depth and types of decoded MessagePack values, without recursion."""
    count = 0
    for _ in range(MAX_NESTING_DEPTH + 2):
        count += len(values)
        _require_count("keys and values in the trainers' settings", count, max_count)
        parents, values = values, []
        for value in parents:
            if isinstance(value, dict):
                values += [*value, *value.values()]
            elif isinstance(value, list):
                values += value
            elif not isinstance(value, str | int | float | None):
                raise InputError(f"a trainer's settings contain a {type(value).__name__}")
    if values:
        raise InputError(f"a trainer's settings are nested deeper than {MAX_NESTING_DEPTH} levels")


def _is_valid_budget(budget: SiteBudget) -> bool:
    return (
        0 <= budget.rho_budget < math.inf
        and 1 <= budget.validation_records <= _MAX_RECORD_COUNT
        and 0 <= budget.minimum_total_noise <= MAX_TOTAL_NOISE
        and 0 <= budget.positive_records <= budget.validation_records
        and 0 <= budget.negative_records <= budget.validation_records
    )
