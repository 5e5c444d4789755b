"""Why sites gave a study no score, as far as the coordinator knows."""

import enum
from typing import Any

import msgspec


class FailureCause(enum.StrEnum):
    """What the messages of a site already show. The values are stored in logs.

    A site does not say how its trainer failed, because that can depend on its records.
    """

    TRAINER_FAILURE = "trainer_failure"
    UNFINISHED = "unfinished"
    TRAINER_SUSPENDED = "trainer_suspended"
    TRAINER_VERSION = "trainer_version"
    POLICY = "policy"
    BUDGET = "budget"

    @property
    def concerns_settings(self) -> bool:
        """Otherwise it concerns the whole study, and is recorded only once per site."""
        return self in (FailureCause.TRAINER_FAILURE, FailureCause.UNFINISHED)

    @property
    def description(self) -> str:
        return _DESCRIPTIONS[self]


_DESCRIPTIONS = {
    FailureCause.TRAINER_FAILURE: (
        "The trainer crashed, timed out or gave no valid score, or the site has blocked these "
        "settings after such failures."
    ),
    FailureCause.UNFINISHED: (
        "The site was still training when the evaluation was abandoned. Check seconds_per_epoch."
    ),
    FailureCause.TRAINER_SUSPENDED: (
        "The trainer failed its health check, or the site had blocked all of its settings or could "
        "not store shared models."
    ),
    FailureCause.TRAINER_VERSION: "The site did not run the trainer version that the study pins.",
    FailureCause.POLICY: "The site's policy did not allow the study.",
    FailureCause.BUDGET: "The site's privacy budget, or the study's share of it, was spent.",
}


class CauseSummary(msgspec.Struct, frozen=True, kw_only=True):
    """`site_counts` has, by site, the evaluations with the cause: 1 if it concerns the study."""

    cause: FailureCause
    description: str
    site_counts: dict[str, int]


class FailedEvaluation(msgspec.Struct, frozen=True, kw_only=True):
    """The sites at which one rung of a trial had the same cause."""

    trial: int
    epochs: int
    cause: FailureCause
    sites: list[str]
    params: dict[str, Any]


class SiteTraceback(msgspec.Struct, frozen=True, kw_only=True):
    """The output of a failed training, which the site's administrator has approved."""

    site: str
    trial: int
    epochs: int
    text: str


class StudyFailures(msgspec.Struct, frozen=True, kw_only=True):
    """A study's failures and declines.

    Attributes:
        evaluations: The latest of `evaluation_count`, the latest first.
        tracebacks: Those of the connected sites. Only the study's owner and operators get them.
    """

    causes: list[CauseSummary]
    evaluation_count: int
    evaluations: list[FailedEvaluation]
    tracebacks: list[SiteTraceback]
