"""The request and response types of the HTTP API, shared by the coordinator and the client.

Times are Unix times in seconds. Scores are in the units of the study's `score_range`.
"""

from typing import Annotated, Any

import msgspec
from msgspec import Meta

from blindtune.schema.errors import BlindtuneError, InputError
from blindtune.schema.study import StudySpec, StudyState

API_PREFIX = "/api/v1"
ALLOW_STALE_HEADER = "Blindtune-Allow-Stale"
MAX_REQUEST_BYTES = 256 * 1024
MAX_ENQUEUED_PER_REQUEST = 1000


class AuthenticationError(BlindtuneError):
    """The bearer token is missing or unknown."""


class AuthorizationError(BlindtuneError):
    """The user's role does not permit the request."""


class NotFoundError(BlindtuneError):
    """The study or resource does not exist."""


class StudyConflictError(BlindtuneError):
    """The request contradicts a study's existing definition or state."""


class UnavailableError(BlindtuneError):
    """No replica can serve the request now. Every request is safe to retry."""


ERROR_TYPES_BY_STATUS: dict[int, type[BlindtuneError]] = {
    400: InputError,
    401: AuthenticationError,
    403: AuthorizationError,
    404: NotFoundError,
    409: StudyConflictError,
    413: InputError,
    429: UnavailableError,
    503: UnavailableError,
}


class ErrorResponse(msgspec.Struct, frozen=True):
    """The body of every response with a status of 400 or above."""

    error: str


class EnqueueRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Configurations to run before further proposals."""

    params: Annotated[list[dict[str, Any]], Meta(min_length=1, max_length=MAX_ENQUEUED_PER_REQUEST)]


class RecommendedTrial(msgspec.Struct, frozen=True, kw_only=True):
    """A study's best configuration at `time`, with a 90% interval of its true score."""

    time: float
    trial: int
    params: dict[str, Any]
    estimate: float
    lower_bound: float
    upper_bound: float


class RungSummary(msgspec.Struct, frozen=True, kw_only=True):
    """The evaluations of one rung, counted by outcome.

    `total_noise` is the guaranteed standard deviation of a total, as a fraction of the score range.
    """

    epochs: int
    total_noise: float
    open_count: int
    promoted_count: int
    pruned_count: int
    completed_count: int
    abandoned_count: int
    cancelled_count: int


class Study(msgspec.Struct, frozen=True, kw_only=True):
    """A study's definition and progress.

    `finished_trial_count` counts pruned and completed trials, and ends at `spec.trial_count`.
    `notice` says why the study makes no progress or ended early.
    """

    name: str
    state: StudyState
    spec: StudySpec
    created_time: float
    ended_time: float | None
    open_trial_count: int
    finished_trial_count: int
    rungs: list[RungSummary]
    recommendation: RecommendedTrial | None
    notice: str | None = None


class ReplicaStatus(msgspec.Struct, frozen=True, kw_only=True):
    """The campaign as one replica sees it.

    `fallback_release_count` counts the releases whose cohorts are not made of whole site groups.
    """

    consortium: str
    replica_name: str
    leader_name: str | None
    is_leader: bool
    time: float
    log_index: int
    site_count: int
    minimum_cohort_size: int
    connected_site_count: int
    study_count: int
    unfinished_study_count: int
    open_evaluation_count: int
    closed_evaluation_count: int
    release_count: int
    fallback_release_count: int
    problem: str | None = None


class ReplicaHealth(msgspec.Struct, frozen=True, kw_only=True):
    """One replica's status, or the reason why it did not answer."""

    name: str
    address: str
    status: ReplicaStatus | None
    error: str | None


class SiteStatus(msgspec.Struct, frozen=True, kw_only=True):
    """One site's participation. It holds nothing that depends on the site's scores.

    A site that is revoked, or on standby while groups remain, is not active.
    `budget_fraction_spent` is the log's mirror of the site's ledger, which is the authority. It is
    null until the site has declared its budget.
    """

    index: int
    name: str
    group: int
    is_active: bool
    is_connected: bool
    release_count: int
    budget_fraction_spent: float | None


class LogPosition(msgspec.Struct, frozen=True):
    """The index of the last committed log entry."""

    log_index: int


class LogPage(msgspec.Struct, frozen=True):
    """Consecutive log entries as (index, payload, entry hash), and the last committed index."""

    entries: list[tuple[int, bytes, bytes]]
    log_index: int


class SettingAnalysis(msgspec.Struct, frozen=True, kw_only=True):
    """A setting's share of the main effects, and (unit coordinate, value) pairs for its axis."""

    name: str
    importance: float
    ticks: list[tuple[float, Any]]


class TrialCurve(msgspec.Struct, frozen=True, kw_only=True):
    """A trial's released means by rung, and its unit coordinates (null where inactive)."""

    trial: int
    params: dict[str, Any]
    coordinates: list[float | None]
    means: list[float]


class StudyAnalysis(msgspec.Struct, frozen=True, kw_only=True):
    """The data of a study's charts, in a size that does not grow with the study.

    `trials` holds the best trials and a sample of the others, best first. `recommendations` and
    `final_releases`, the (time, mean) pairs of the last rung, are samples too. `final_noise_sd` is
    the median standard deviation of those means' privacy noise.
    """

    study: Study
    released_trial_count: int
    final_noise_sd: float | None
    explained_variance: float
    settings: list[SettingAnalysis]
    trials: list[TrialCurve]
    recommendations: list[RecommendedTrial]
    final_releases: list[tuple[float, float]]
