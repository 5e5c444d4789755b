"""Each user's limits on the sites' privacy budgets and on study priorities."""

import math
from typing import Annotated

import msgspec
from msgspec import Meta

from blindtune.schema.errors import InputError
from blindtune.schema.study import StudyState

MAX_PRIORITY = 100.0
# A study at this priority leaves a quarter of the slots to one at the default priority.
SHARED_MAX_PRIORITY = 3.0


class Quota(msgspec.Struct, frozen=True):
    """The default values limit nothing.

    Attributes:
        budget_fraction: The most that a user's studies may hold of each dataset's budgets.
        max_priority: The highest `priority` of a user's new study. Below 100, it also limits the
            sum over the user's studies that compete for a dataset's slots.
    """

    budget_fraction: float = 1.0
    max_priority: float = MAX_PRIORITY


def compute_equal_quota(researcher_count: int) -> Quota:
    """Return the default of a new consortium. A sole researcher has no limits."""
    return Quota(1 / researcher_count, SHARED_MAX_PRIORITY) if researcher_count > 1 else Quota()


class QuotaOverride(msgspec.Struct, frozen=True):
    """The limits that an operator has set. None keeps the default."""

    budget_fraction: float | None = None
    max_priority: float | None = None

    def apply_to(self, quota: Quota) -> Quota:
        return Quota(
            quota.budget_fraction if self.budget_fraction is None else self.budget_fraction,
            quota.max_priority if self.max_priority is None else self.max_priority,
        )


class QuotaRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A change of `user`'s quota or, without one, of the default. An omitted limit stays.

    `reset` first removes the limits that were set before.
    """

    user: Annotated[str, Meta(min_length=1, max_length=200)] | None = None
    budget_fraction: Annotated[float, Meta(ge=0, le=1)] | None = None
    max_priority: Annotated[float, Meta(ge=0.01, le=MAX_PRIORITY)] | None = None
    reset: bool = False

    def __post_init__(self) -> None:
        if self.budget_fraction is None and self.max_priority is None and not self.reset:
            raise InputError("give at least one of budget_fraction and max_priority")
        for name in ("budget_fraction", "max_priority"):  # JSON would turn these into null.
            if isinstance(value := getattr(self, name), float) and not math.isfinite(value):
                raise InputError(f"{name} = {value} must be finite")


class StudyHolding(msgspec.Struct, frozen=True):
    """The fraction of the budgets that a study has reserved or, once it has ended, has spent."""

    name: str
    dataset: str
    state: StudyState
    budget_fraction: float


class UserQuota(msgspec.Struct, frozen=True, kw_only=True):
    """`held_fractions` has, by dataset, what counts towards `quota.budget_fraction`."""

    user: str
    quota: Quota
    is_default: bool
    held_fractions: dict[str, float]
    studies: list[StudyHolding]


class QuotaList(msgspec.Struct, frozen=True, kw_only=True):
    """The users who may create studies or own any. `revision` counts the operators' changes."""

    default: Quota
    users: list[UserQuota]
    revision: int
