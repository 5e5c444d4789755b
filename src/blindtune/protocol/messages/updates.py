"""The messages that carry the log to a site, and the site's reports on its assignments."""

import enum
import math
from typing import Annotated, Any

import msgspec
import numpy as np
from msgspec import Meta

from blindtune.privacy.exposure import MAX_EXPOSURE_BUDGET
from blindtune.protocol.deadlines import LEASE_SECONDS
from blindtune.protocol.messages.base import (
    MAX_OPEN_EVALUATIONS,
    MAX_REPORTED_METRIC_COUNT,
    MAX_RHO,
    NO_FLOATS,
    NO_IDS,
    CreationId,
    Digest,
    Exposure,
    Index,
    Message,
    Rho,
    RhoAccounts,
    SiteWeights,
    TotalNoise,
)
from blindtune.protocol.roster_datasets import DEFAULT_DATASET
from blindtune.schema.arrays import FloatArray, IntArray, UInt8Array
from blindtune.schema.shared_models import ModelReference, ModelSource
from blindtune.schema.study import (
    MAX_RUNG_COUNT,
    MAX_STUDY_COUNT,
    Name,
    PositiveInt,
    ProvisionalReason,
    ResultStatus,
    ScoreBound,
    TrainerVersion,
)

LogTime = Annotated[float, Meta(gt=0, le=1e11)]
LagDeciseconds = Annotated[int, Meta(ge=0, le=int(10 * LEASE_SECONDS))]


class DeclineReason(enum.IntEnum):
    """Why a site does not serve an evaluation.

    `BUDGET` is permanent. With `BUDGET_RESERVED`, refunds of open evaluations could still pay it,
    and the site then accepts it after all.
    `TRAINER_SUSPENDED` lasts until the site repeats that reason without any evaluation.
    `TRAINER_VERSION` lasts until its next `Hello`, which follows every change of a trainer's code.
    """

    POLICY = 2
    BUDGET = 3
    TRAINER_FAILURE = 4
    BUDGET_RESERVED = 5
    TRAINER_SUSPENDED = 6
    TRAINER_VERSION = 7


class LogPosition(msgspec.Struct, frozen=True, array_like=True):
    """A log entry, and the version of the roster in force at it."""

    index: Index
    entry_hash: Digest
    roster_version: Index


class StudyTerms(msgspec.Struct, frozen=True):
    """The part of a study that sites check, train and are charged by.

    Attributes:
        total_noise: Per rung, the guaranteed standard deviation of a total, as a fraction of the
            score range.
        record_cap: Only in studies of log format 1, whose weights could differ within a group.
        metric: The built-in metric that sites compute, or None for the trainer's own score.
        reported_metrics: The further values of a confirmation, with `reported_noise` as their
            `total_noise`.
        site_weights: By roster position. A group's members all use the lowest of their weights.
        creation_id: Distinguishes the study from one of the same name that a restore has lost.
            Empty for a study of log formats 1 to 3. From format 6 on, it includes an owner digest.
        weight_cap: The `record_cap` from which `site_weights` follow, from format 4 on.
        trainer_version: The digest of the only code that may train the study. None allows any.
        tracked_metrics: The further values of every evaluation. They precede `reported_metrics`.
        tracked_noise: For each of those, its `total_noise` per rung.
        shared_models: Each evaluation names a model file from this source, which the sites score.
    """

    index: Index
    name: Name
    trainer: Name
    search_space: dict[str, dict[str, Any]]
    maximize: bool
    score_range: tuple[ScoreBound, ScoreBound]
    rung_epochs: Annotated[tuple[PositiveInt, ...], Meta(min_length=1, max_length=MAX_RUNG_COUNT)]
    total_noise: tuple[TotalNoise, ...]
    record_cap: PositiveInt | None
    dataset: Name = DEFAULT_DATASET
    metric: Name | None = None
    reported_metrics: Annotated[tuple[Name, ...], Meta(max_length=MAX_REPORTED_METRIC_COUNT)] = ()
    reported_noise: tuple[TotalNoise, ...] = ()
    site_weights: SiteWeights = ()
    creation_id: CreationId = b""
    weight_cap: PositiveInt | None = None
    trainer_version: TrainerVersion | None = None
    tracked_metrics: Annotated[tuple[Name, ...], Meta(max_length=MAX_REPORTED_METRIC_COUNT)] = ()
    tracked_noise: tuple[tuple[TotalNoise, ...], ...] = ()
    shared_models: ModelSource | None = None

    @property
    def released_metrics(self) -> tuple[str | None, ...]:
        """The names of a confirmation's values, in their order. None is a trainer's own score."""
        return self.metric, *self.tracked_metrics, *self.reported_metrics

    def __post_init__(self) -> None:
        shape = len(self.tracked_metrics), len(self.rung_epochs)
        if (self.tracked_metrics or self.tracked_noise) and np.shape(self.tracked_noise) != shape:
            raise ValueError("tracked_noise must have a value per tracked metric and rung")
        if len(self.reported_noise) != len(self.reported_metrics):
            raise ValueError("reported_noise and reported_metrics must have equal lengths")
        if len(self.total_noise) != len(self.rung_epochs):
            raise ValueError("total_noise and rung_epochs must have equal lengths")
        if list(self.rung_epochs) != sorted(set(self.rung_epochs)):
            raise ValueError(f"rung_epochs = {self.rung_epochs} must be strictly increasing")
        if not self.score_range[0] < self.score_range[1]:
            raise ValueError(f"score_range = {self.score_range} must have low < high")


StudyList = Annotated[list[StudyTerms], Meta(max_length=MAX_STUDY_COUNT)]


class Assignment(msgspec.Struct, frozen=True, array_like=True, eq=False):
    """The sites that train some evaluations, which replace any earlier set.

    Attributes:
        deadline_time: On the leader's clock, once it runs. It only orders a site's queue.
    """

    evaluation_ids: IntArray
    sites: bytes
    deadline_time: float = math.inf


class StudyEnd(msgspec.Struct, frozen=True, eq=False):
    """A study has ended. `winner_number` is the trial whose checkpoint the sites keep.

    Attributes:
        winner_trial_id: Its stable id, which gives a site that trains it later the trial's seed.
        confirmation_numbers: The released confirmations of its settings. A site that lacks the
            winner's confirmed model keeps one of theirs.
        previous_winner_number: For an unfinished study after a log restore, the winner of its last
            logged end. A site withdraws any other winner.
        result_status: None without a winner. `result_reasons` say why it is provisional.
        is_result_accepted: A researcher has adopted the provisional result.
        baseline_codes: Empty without a baseline. The site only looks up its own scores of it.
    """

    study_index: Index
    winner_number: Index | None = None
    winner_codes: FloatArray = NO_FLOATS
    winner_trial_id: Index = 0
    is_winner_confirmed: bool = True
    confirmation_numbers: IntArray = NO_IDS
    previous_winner_number: Index | None = None
    result_status: ResultStatus | None = None
    result_reasons: tuple[ProvisionalReason, ...] = ()
    is_result_accepted: bool = False
    baseline_codes: FloatArray = NO_FLOATS


class ExposureStatement(msgspec.Struct, frozen=True, eq=False):
    """A site's exposure charges in the log: their sums by dataset, and the open evaluations'."""

    spent: dict[Name, Exposure] = {}
    evaluation_ids: IntArray = NO_IDS
    charges: FloatArray = NO_FLOATS

    def __post_init__(self) -> None:
        ids, charges = self.evaluation_ids, self.charges
        if len(ids) != len(charges) or (ids[1:] <= ids[:-1]).any():
            raise ValueError("evaluation_ids must increase, and have one of charges each")
        if not ((charges >= 0) & (charges <= MAX_EXPOSURE_BUDGET)).all():
            raise ValueError(f"charges must be in [0, {MAX_EXPOSURE_BUDGET:g}]")


class Update(Message, frozen=True):
    """The committed changes up to `position`.

    Attributes:
        trial_limit: Every started trial has a lower id.
        closed_ids: Evaluations that closed, with their `Outcome` in `outcomes`.
        opened_ids: Evaluations that opened, in increasing order: promotions, then new trials.
        study_indices: The study of each new trial.
        codes: The settings of the new trials, concatenated.
        hash_prefixes: The start of the hash of each of the last entries, up to `position`. With
            them, an audit names the exact entry at which a log was rewritten.
        waiting_ids: Released evaluations that wait for a decision, which then closes them.
        assignments: The changed ones. A `Sync` has all of these, and all `waiting_ids`.
        confirmation_ids: The confirmations among `opened_ids`.
        trial_numbers: Those of the new trials. A `Sync` has those of all trials, unless
            `Hello.has_trial_numbers`.
        models: By id, those of the opened evaluations of studies with shared models. One without a
            model waits for its decision, or its job has failed and it is about to close.
    """

    position: LogPosition
    trial_limit: Index
    studies: StudyList
    closed_ids: IntArray
    outcomes: UInt8Array
    opened_ids: IntArray
    study_indices: IntArray
    codes: FloatArray
    ended_round_ids: list[int]
    hash_prefixes: bytes = b""
    waiting_ids: IntArray = NO_IDS
    assignments: Annotated[list[Assignment], Meta(max_length=MAX_OPEN_EVALUATIONS)] = msgspec.field(
        default_factory=list
    )
    confirmation_ids: IntArray = NO_IDS
    study_ends: list[StudyEnd] = msgspec.field(default_factory=list)
    trial_numbers: IntArray = NO_IDS
    models: dict[Index, ModelReference] = msgspec.field(default_factory=dict)


class StudyShares(Message, frozen=True):
    """The part of one site's budget that each of these studies may spend, and what it has spent.

    It precedes the `Update` of a new or extended study. A study has no share at its outliers, nor
    if it sets `total_noise` and nothing limits it.

    Attributes:
        margins: The part of each of `fractions` that another study can take at any time. It pays
            for no further attempt, which the leader would learn of too late. Empty if all are 0.
    """

    study_indices: IntArray = NO_IDS
    fractions: FloatArray = NO_FLOATS
    spent_rho: FloatArray = NO_FLOATS
    margins: FloatArray = NO_FLOATS

    def __post_init__(self) -> None:
        if not len(self.study_indices) == len(self.fractions) == len(self.spent_rho):
            raise ValueError("study_indices, fractions and spent_rho must have equal lengths")
        if len(self.margins) not in (0, len(self.fractions)):
            raise ValueError("margins must be empty, or have the length of fractions")
        indices, amounts = self.study_indices, np.r_[self.fractions, self.spent_rho, self.margins]
        if len(indices) > MAX_STUDY_COUNT or ((indices < 0) | (indices >= MAX_STUDY_COUNT)).any():
            raise ValueError(f"study_indices must be at most {MAX_STUDY_COUNT} values below that")
        if not ((amounts >= 0) & (amounts <= MAX_RHO)).all():
            raise ValueError(f"fractions, spent_rho and margins must be in [0, {MAX_RHO:g}]")


class Sync(Message, frozen=True):
    """The answer to `Hello`.

    Attributes:
        update: Its `opened_ids` lists every open evaluation. All others are closed.
        site_entry_hash: The hash of the entry at `Hello.log_index`, empty if the log is shorter.
        charged_ids: Open evaluations whose cost under `Hello.profile` is in `rho_accounts`.
        locked_ids: Open evaluations whose round is committed.
        rho_accounts: The site's permanent charges in the log.
        hello_time: When `Hello` arrived, on the leader's clock.
        log_time: As in `Lease`.
        paid_rho: By open evaluation id, what `rho_accounts` paid for it at other record counts.
    """

    update: Update
    site_entry_hash: bytes
    charged_ids: IntArray
    locked_ids: IntArray
    active_round_ids: list[int]
    exposure: ExposureStatement = ExposureStatement()
    rho_accounts: RhoAccounts = msgspec.field(default_factory=dict)
    shares: StudyShares = StudyShares()
    hello_time: float = math.inf
    log_time: LogTime | None = None
    paid_rho: dict[Index, Rho] = msgspec.field(default_factory=dict)


class Ready(Message, frozen=True):
    """The site has a score for each of `evaluation_ids`, and its slots now train `running_ids`."""

    evaluation_ids: IntArray
    running_ids: IntArray = NO_IDS


class Defer(Message, frozen=True):
    """The site has just interrupted these queued trainings, or holds them for a suspension.

    Other sites should replace it in those evaluations, but it may still report them.
    """

    evaluation_ids: IntArray


class Barrier(Message, frozen=True):
    """Requests a `BarrierAnswer`, after the responses to all earlier messages."""

    barrier_index: Index
    evaluation_ids: IntArray


class BarrierAnswer(Message, frozen=True):
    """The site has answered every message before the barrier.

    Attributes:
        pending: A bitmap of the barrier's evaluations: those that the site may still report.
        log_time, lag_deciseconds: As in `Hello`.
    """

    barrier_index: Index
    pending: bytes
    requests_lease: bool = False
    log_time: LogTime | None = None
    lag_deciseconds: LagDeciseconds = 0


class Lease(Message, frozen=True):
    """Grants the request in the answer to a barrier. `Sync` does the same for `Hello`.

    Attributes:
        request_time: The request had arrived by then, on the leader's clock.
        log_time: The log's time at the grant, once that includes the time between the terms.
    """

    barrier_index: Index
    request_time: float = math.inf
    log_time: LogTime | None = None


class Decline(Message, frozen=True):
    """The site will not serve these evaluations."""

    evaluation_ids: IntArray
    reason: DeclineReason


class SpendingReport(Message, frozen=True):
    """Charges in the site's ledger that the log does not derive from its plans.

    Attributes:
        rho_accounts: Those of its accounts that have charges which the log lacks.
        charged_ids: Open evaluations that its accounts have paid for, so that no plan charges them.
        study_rho: By study index, its permanent charges, where the log may lack some.
        paid_rho: Those amounts of `Sync.paid_rho` that the log lacks.
    """

    rho_accounts: RhoAccounts = msgspec.field(default_factory=dict)
    charged_ids: IntArray = NO_IDS
    study_rho: Annotated[dict[Index, Rho], Meta(max_length=MAX_STUDY_COUNT)] = msgspec.field(
        default_factory=dict
    )
    paid_rho: Annotated[dict[Index, Rho], Meta(max_length=MAX_OPEN_EVALUATIONS)] = msgspec.field(
        default_factory=dict
    )
