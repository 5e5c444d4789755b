"""The request and response types of the HTTP API, shared by the coordinator and the client.

Times are Unix times in seconds. Scores are in the units of the study's `score_range`.
"""

import enum
import math
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from blindtune.schema.comparisons import Comparison
from blindtune.schema.errors import BlindtuneError, InputError
from blindtune.schema.evaluations import Evaluation
from blindtune.schema.life_cycle import Acceptance, StudyPhase
from blindtune.schema.shared_models import ModelReference
from blindtune.schema.study import (
    MAX_REPEAT_COUNT,
    MAX_TOTAL_NOISE,
    MIN_REPEAT_COUNT,
    EndReason,
    Estimate,
    GainVerdict,
    PositiveFloat,
    PositiveInt,
    ProvisionalReason,
    ResultStatus,
    StudySpec,
    StudyState,
)

API_PREFIX = "/api/v1"
ALLOW_STALE_HEADER = "Blindtune-Allow-Stale"
MAX_REQUEST_BYTES = 256 * 1024
MAX_ENQUEUED_PER_REQUEST = 1000
# Squares and quotients of smaller values overflow.
MIN_POSITIVE_VALUE = 1e-12


class AuthenticationError(BlindtuneError):
    """The bearer token is missing or unknown."""


class AuthorizationError(BlindtuneError):
    """The user's role does not permit the request, or the user does not own the study."""


class NotFoundError(BlindtuneError):
    """The study or resource does not exist."""


class StudyConflictError(BlindtuneError):
    """The request contradicts a study's existing definition or state."""


class RevisionConflictError(StudyConflictError):
    """The study's `revision` is not the request's `expected_revision`."""


class InternalError(BlindtuneError):
    """The request has met a defect of the coordinator. A retry would meet it again."""


class UnavailableError(BlindtuneError):
    """No replica can serve the request now. Every request is safe to retry."""


# A replica answers an error with the first status of its type.
ERROR_TYPES_BY_STATUS: dict[int, type[BlindtuneError]] = {
    400: InputError,
    401: AuthenticationError,
    403: AuthorizationError,
    404: NotFoundError,
    412: RevisionConflictError,
    409: StudyConflictError,
    500: InternalError,
    503: UnavailableError,
    413: InputError,
    429: UnavailableError,
}


class ErrorResponse(msgspec.Struct, frozen=True):
    """The body of every response with a status of 400 or above."""

    error: str


class CreateRequest(StudySpec, frozen=True, kw_only=True):
    """The definition of a new study. Logged definitions can exceed these bounds."""

    seconds_per_epoch: Annotated[float, Meta(ge=MIN_POSITIVE_VALUE, le=1e9)] = 60.0
    budget_fraction: Annotated[float, Meta(ge=MIN_POSITIVE_VALUE, le=1)] = 0.1
    total_noise: Annotated[float, Meta(ge=MIN_POSITIVE_VALUE, le=MAX_TOTAL_NOISE)] | None = None
    enqueued: Annotated[tuple[dict[str, Any], ...], Meta(max_length=MAX_ENQUEUED_PER_REQUEST)] = ()

    def create_spec(self) -> StudySpec:
        return StudySpec(**msgspec.structs.asdict(self))


def _require_finite_seconds(max_seconds: float | None) -> None:
    """JSON would turn infinity and NaN into null, which keeps the limit."""
    if isinstance(max_seconds, float) and not math.isfinite(max_seconds):
        raise InputError(f"max_seconds = {max_seconds} must be finite")


class EnqueueRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Configurations to run before further proposals, and any higher limits that they need."""

    params: Annotated[list[dict[str, Any]], Meta(min_length=1, max_length=MAX_ENQUEUED_PER_REQUEST)]
    trial_count: Annotated[int, Meta(ge=1, le=1_000_000)] | None = None
    max_seconds: PositiveFloat | None = None
    max_epochs: PositiveInt | None = None

    def __post_init__(self) -> None:
        _require_finite_seconds(self.max_seconds)


class ExtendRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A study's new limits, counted from its creation. An omitted limit stays."""

    trial_count: Annotated[int, Meta(ge=1, le=1_000_000)] | None = None
    max_seconds: PositiveFloat | None = None
    max_epochs: PositiveInt | None = None

    def __post_init__(self) -> None:
        if self.trial_count is None and self.max_seconds is None and self.max_epochs is None:
            raise InputError("give at least one of trial_count, max_seconds and max_epochs")
        _require_finite_seconds(self.max_seconds)


class ConfirmRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """How often the result and the baseline train again, in total. Rivals train as needed."""

    repeats: Annotated[int, Meta(ge=MIN_REPEAT_COUNT, le=MAX_REPEAT_COUNT)]
    max_seconds: PositiveFloat | None = None
    max_epochs: PositiveInt | None = None

    def __post_init__(self) -> None:
        _require_finite_seconds(self.max_seconds)


class ConstraintResult(msgspec.Struct, frozen=True):
    """The probability that the recommended settings meet a constraint on `metric`."""

    constraint: str
    metric: str
    probability: float


class ParetoTrial(msgspec.Struct, frozen=True, kw_only=True):
    """A trial's estimated objectives at the last rung. It has trained for `epochs`."""

    trial: int
    params: dict[str, Any]
    epochs: int
    score: Estimate
    second_objective: Estimate
    feasibility: float


class ParetoFront(msgspec.Struct, frozen=True):
    """The best trade-offs of the score against `metric`, best score first."""

    metric: str
    direction: Literal["maximize", "minimize"]
    trials: list[ParetoTrial]


class RecommendedTrial(msgspec.Struct, frozen=True, kw_only=True):
    """A study's best configuration at `time`, with a 90% interval of its true score.

    Attributes:
        trial: It can be a confirmation. `original_trial` is the first that released `params`.
        estimate: The mean over the sites and over training seeds. `model_score` is the score of
            the models that the sites export. A joint study's latest one is that of its `model`.
        reasons: Why `status` is provisional. Null in a result of a release before 0.5.0.
        acceptance: Who has adopted the provisional result.
        confirmation_count: The fresh trials that have measured it.
        missing_sites: Those with little or no weight in these trials. `failed_sites`,
            `late_sites`, `offline_sites`, `declining_sites` and `down_weighted_sites` have them by
            cause.
        rival_trial: The trial that the reason `unresolved_rival` refers to.
        gain: The improvement of `gain_trial` over the baseline, positive when better.
        gain_trial: `original_trial` or, if that is the baseline, the best other trial.
        metrics: Those of the constraints, the second objective and `reported_metrics`. The other
            side of the comparison has `baseline_metrics` or else `gain_trial_metrics`.
        feasibility: The probability that it meets all `constraints`, or null without any.
        pareto_front: Only in the latest recommendation of a study with a `second_objective`.
    """

    time: float
    trial: int
    params: dict[str, Any]
    estimate: float
    lower_bound: float
    upper_bound: float
    confirmation_count: int = 0
    missing_sites: list[str] = []
    is_baseline: bool = False
    gain: Estimate | None = None
    metrics: dict[str, Estimate] = {}
    baseline_metrics: dict[str, Estimate] = {}
    original_trial: int | None = None
    status: ResultStatus = ResultStatus.PROVISIONAL
    reasons: tuple[ProvisionalReason, ...] | None = None
    acceptance: Acceptance | None = None
    model_score: Estimate | None = None
    rival_trial: int | None = None
    gain_trial: int | None = None
    gain_verdict: GainVerdict | None = None
    gain_trial_metrics: dict[str, Estimate] = {}
    failed_sites: list[str] = []
    late_sites: list[str] = []
    offline_sites: list[str] = []
    declining_sites: list[str] = []
    down_weighted_sites: list[str] = []
    constraints: list[ConstraintResult] = []
    feasibility: float | None = None
    pareto_front: ParetoFront | None = None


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
    waiting_count: int = 0
    stopped_count: int = 0


class WaitReason(enum.StrEnum):
    """What a study waits for. Its `notice` has the details."""

    OTHER_STUDIES = "other_studies"
    SLOTS = "slots"
    SITES = "sites"
    TRAINER = "trainer"
    BUDGET = "budget"
    SEARCH = "search"
    NEW_ROSTER = "new_roster"
    REQUESTS = "requests"
    WORKERS = "workers"
    MODELS = "models"


class Study(msgspec.Struct, frozen=True, kw_only=True):
    """A study's definition and progress.

    `progress` is the released fraction of the planned epochs, or the elapsed one of `max_seconds`
    if that is larger. After `confirm`, it is that of the repeats. It is 1 only if `completed`.
    `finished_trial_count` counts pruned, stopped and completed trials, up to `spec.trial_count`,
    or a comparison's scored models.
    `notice` says why the study waits or ended early, and `result_summary` how certain the
    recommendation is. A waiting trial has a release, and is not yet promoted or pruned.
    `revision` counts the accepted requests to change the study's state, limits or result.
    The study has been queued, paused or ended since `stopped_time`, and before that for
    `stopped_seconds` in total. With shared models, `model` is the recommendation's file, and
    `pending_job_count` jobs wait for a worker's result.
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
    result_summary: str = ""
    owner: str | None = None
    dataset: str | None = None
    trainer_version: str | None = None
    waiting_trial_count: int = 0
    expected_end_time: float | None = None
    end_reason: EndReason | None = None
    progress: float = 0.0
    revision: int = 0
    phase: StudyPhase | None = None
    wait_reason: WaitReason | None = None
    stopped_time: float | None = None
    stopped_seconds: float = 0.0
    model: ModelReference | None = None
    pending_job_count: int = 0
    comparison: Comparison | None = None

    @property
    def is_final(self) -> bool:
        """Whether the study has ended, and its result has used all releases."""
        return self.state.is_terminal and self.phase != StudyPhase.CANCELLING


class ReplicaStatus(msgspec.Struct, frozen=True, kw_only=True):
    """The campaign as one replica sees it.

    `fallback_release_count` counts the releases that split a group. `slot_utilization` is the mean
    of the sites' values. `problem` says why the replica is not ready.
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
    waiting_trial_count: int = 0
    slot_utilization: float | None = None
    problem: str | None = None
    replica_urls: dict[str, str] = {}
    connected_counts_by_dataset: dict[str, int] = {}
    roster_warnings: list[str] = []

    def list_stalled_datasets(self) -> list[str]:
        """Return the datasets with fewer connected sites than `minimum_cohort_size`."""
        counts = self.connected_counts_by_dataset
        return [name for name, count in counts.items() if count < self.minimum_cohort_size]


class ReplicaHealth(msgspec.Struct, frozen=True, kw_only=True):
    """One replica's status, or the reason why it did not answer."""

    name: str
    address: str
    status: ReplicaStatus | None
    error: str | None


class SiteDataset(msgspec.Struct, frozen=True):
    """A site's group and budgets in one dataset.

    `group` is the lowest site index in the site's group, or null while the site is on standby.
    The fractions are the log's mirror of the site's ledger, which is the authority. They are null
    until the site has declared the dataset. That of an exposure budget of 0 is null too.
    """

    name: str
    group: int | None
    budget_fraction_spent: float | None = None
    exposure_fraction_spent: float | None = None


class SiteStatus(msgspec.Struct, frozen=True, kw_only=True):
    """One site's participation. It holds nothing that depends on the site's scores.

    A site that is revoked, or on standby while groups remain, is not active.
    `group` is its first in `datasets`, and the spent fractions are the largest of `datasets`.
    `slot_utilization` is the busy fraction of its training slots, which only the leader knows.
    `fault` says why the site is excluded from all rounds until its agent restarts.
    """

    index: int
    name: str
    group: int | None
    is_active: bool
    is_connected: bool
    release_count: int
    budget_fraction_spent: float | None
    exposure_fraction_spent: float | None
    slot_utilization: float | None
    region: str | None
    allowed_studies: tuple[str, ...] | None
    datasets: list[SiteDataset]
    fault: str | None = None


class VersionOffer(msgspec.Struct, frozen=True):
    """The sites at which a digest of code is a trainer's current version, or a previous one."""

    version: str
    current_sites: list[str]
    previous_sites: list[str]


class TrainerOffer(msgspec.Struct, frozen=True, kw_only=True):
    """The sites of a dataset that do and do not offer a trainer, and the metrics that all offer."""

    dataset: str
    trainer: str
    metrics: list[str]
    sites: list[str]
    missing_sites: list[str]
    versions: list[VersionOffer] = []


class LogPosition(msgspec.Struct, frozen=True):
    """The index of the last committed log entry."""

    log_index: int


class LogPage(msgspec.Struct, frozen=True):
    """Consecutive log entries as (index, payload, entry hash), and the last committed index."""

    entries: list[tuple[int, bytes, bytes]]
    log_index: int


class SettingAnalysis(msgspec.Struct, frozen=True, kw_only=True):
    """A setting's share of the main effects, with its 90% interval. It is 0 unless significant.

    `ticks` has (unit coordinate, value) pairs for the setting's axis.
    """

    name: str
    importance: float
    lower_bound: float = 0.0
    upper_bound: float = 1.0
    ticks: list[tuple[float, Any]]


class TrialCurve(msgspec.Struct, frozen=True, kw_only=True):
    """A trial's released means by rung, and its unit coordinates (null where inactive).

    `metrics` has the tracked metrics of its last release.
    """

    trial: int
    params: dict[str, Any]
    coordinates: list[float | None]
    means: list[float]
    is_recommended: bool
    metrics: dict[str, float] = {}


class StudyAnalysis(msgspec.Struct, frozen=True, kw_only=True):
    """The data of a study's charts, in a size that does not grow with the study.

    `trials` holds the best trials and a sample of the others, best first. `recommendations` and
    `final_releases`, the (time, mean) pairs of the last rung, are samples too. `final_noise_sd` is
    the median standard deviation of those means' privacy noise. `explained_variance` is null while
    there are too few releases to estimate the settings' effects. `baseline_params` has the baseline
    in the form of a trial's `params`.
    """

    study: Study
    released_trial_count: int
    final_noise_sd: float | None
    explained_variance: float | None
    settings: list[SettingAnalysis]
    trials: list[TrialCurve]
    recommendations: list[RecommendedTrial]
    final_releases: list[tuple[float, float]]
    confirmations: list[Evaluation]
    baseline_params: dict[str, Any] | None = None
