"""The records of the coordinator's log. Each log entry's payload is one `LogRecord`."""

import enum
import math
from typing import Literal, TypeAlias

import msgspec
import numpy as np

from blindtune.protocol.codec import StructDecoder, encode_struct
from blindtune.protocol.messages import (
    NO_BYTES,
    NO_FLOATS,
    NO_IDS,
    Plan,
    Scope,
    Session,
    SiteProfile,
    StudyTerms,
)
from blindtune.protocol.roster import Roster
from blindtune.protocol.roster_datasets import DEFAULT_DATASET
from blindtune.protocol.site_faults import SiteFault
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray, UInt8Array, UInt64Array
from blindtune.schema.errors import BlindtuneError
from blindtune.schema.failures import FailureCause
from blindtune.schema.quotas import Quota, QuotaOverride
from blindtune.schema.shared_models import ModelReference
from blindtune.schema.study import (
    EndReason,
    Outcome,
    Recommendation,
    RepeatRequest,
    StudySpec,
    StudyState,
)


class LogFormatError(BlindtuneError):
    """A log entry is not a record of a supported format version."""


class EvaluationKind(enum.IntEnum):
    """Which groups an evaluation waits for. A confirmation is a trial of its own."""

    PARTIAL = 0
    COMPLETE = 1
    CONFIRMATION = 2
    PARTIAL_CONFIRMATION = 3


def encode_kinds(is_complete: BoolArray, is_confirmation: BoolArray) -> UInt8Array:
    """Return each evaluation's `EvaluationKind`."""
    return np.where(is_confirmation, 3 - is_complete, is_complete).astype(np.uint8)


def select_complete(kinds: UInt8Array) -> BoolArray:
    return np.isin(kinds, (EvaluationKind.COMPLETE, EvaluationKind.CONFIRMATION))


def select_confirmations(kinds: UInt8Array) -> BoolArray:
    return np.asarray(kinds >= EvaluationKind.CONFIRMATION.value)


class Event(msgspec.Struct, frozen=True, eq=False, tag=True):
    """Base class of a record's content."""


class RosterAdopted(Event, frozen=True):
    """A roster comes into force. No round is open, and no open evaluation was ever committed.

    Unfinished trials get new ids, and their open evaluations become offers again.
    """

    roster: Roster


class LogRestored(Event, frozen=True):
    """Entries may have been lost, so trials continue only under a new roster, with new numbers.

    Attributes:
        has_new_roster: The roster in force is newer than the lost entries: a site revealed them.
            Otherwise `blindtune log restore` has appended this record to the backup, or several
            sites have reported lost entries of the roster in force.
        exempt_study_indices: Later studies whose names that site has not seen. Their trials go on.
    """

    has_new_roster: bool = False
    exempt_study_indices: list[int] = msgspec.field(default=[], name="spared_study_indices")


class RollbackSuspected(Event, frozen=True):
    """Too few replicas could verify their disks, so the sites must confirm the log."""


class RollbackExcluded(Event, frozen=True):
    """So many sites have confirmed the log since `RollbackSuspected` that it lacks no release."""


class SitesJoined(Event, frozen=True):
    """New sessions replace these sites' earlier ones in the session table.

    Attributes:
        sessions: None for a site that only declares its profile, because its `Sync` is deferred.
        salts: One per site, with which `crypto.redaction` can omit its profile. From format 4 on.
    """

    site_indices: list[int]
    sessions: list[Session | None]
    profiles: list[SiteProfile]
    salts: list[bytes] = []


class FailuresCharged(Event, frozen=True):
    """Only in format 3: by site index and dataset, the rho of all failed trainings."""

    failure_rho: dict[int, dict[str, float]]


class ChargesReported(Event, frozen=True):
    """What a site's ledger has and the log lacked. See `SpendingReport`, `SitesJoined.salts`.

    Attributes:
        lost_owners: The dataset and the owner's digest of studies whose creation a restore has
            lost. Their charges are in `study_rho`, which is redacted, at the keys -1, -2 and so on.
    """

    site_index: int
    rho_accounts: dict[str, dict[int, float]]
    charged_ids: IntArray
    study_rho: dict[int, float] = {}
    salts: list[bytes] = []
    paid_rho: dict[int, float] = {}
    lost_owners: list[tuple[str, bytes]] = []


class StudyCreated(Event, frozen=True):
    """A study gets the next study index.

    Attributes:
        total_noise: The planned noise of each rung.
        max_charged_trials: The budget in format 1: the first rungs that the study's share pays for.
        precision_budget: The sum of 1 / noise**2 that the study's share of the budgets pays for.
        site_weights: None in format 1, where sites applied `spec.record_cap` themselves.
        owner: The user who created the study. Format 1 has none.
        creation_id: See `StudyTerms`.
        outlier_indices: See `StudyPlan`. For formats 1 to 3, the state derives them.
        trainer_version: See `StudyTerms`. Formats 1 to 4 have none.
        tracked_noise: See `StudyPlan`, as for `precision_factor`.
        scoring_seconds: The fixed time that the sites take for an untrusted model.
        rho_factor: Only format 5 sets it, and nothing reads it.
        warm_start_codes: Enqueued after `spec.enqueued`. See `leader.warm_start`.
        has_common_seed: `spec.common_seed`, or its default. Formats 1 to 4 had a common seed.
        reported_precision: See `StudyPlan`. None before format 6.
        reserved_fraction: What a study with `total_noise` reserves of the sites' budgets. None
            before format 6, or if too few sites have declared them: a `ShareRaised` follows.
    """

    spec: StudySpec
    total_noise: tuple[float, ...]
    max_charged_trials: int | None = None
    precision_budget: float = math.inf
    reported_noise: tuple[float, ...] = ()
    site_weights: tuple[float, ...] | None = None
    dataset: str = DEFAULT_DATASET
    owner: str | None = None
    creation_id: bytes = b""
    outlier_indices: tuple[int, ...] = ()
    trainer_version: str | None = None
    tracked_noise: tuple[tuple[float, ...], ...] = ()
    precision_factor: float = 1.0
    scoring_seconds: float = 0.0
    rho_factor: float = 1.0
    warm_start_codes: FloatArray = NO_FLOATS
    has_common_seed: bool = True
    reported_precision: float | None = None
    reserved_fraction: float | None = None

    def create_terms(self, index: int) -> StudyTerms:
        """Return what the sites are told about the study, which has `index`."""
        spec = self.spec
        return StudyTerms(
            index=index,
            name=spec.name,
            trainer=spec.trainer,
            search_space=spec.search_space,
            maximize=spec.direction == "maximize",
            score_range=(float(spec.score_range[0]), float(spec.score_range[1])),
            rung_epochs=spec.rung_epochs,
            total_noise=tuple(map(float, self.total_noise)),
            record_cap=spec.record_cap if self.site_weights is None else None,
            dataset=self.dataset,
            metric=spec.metric,
            reported_metrics=spec.reported_metrics,
            reported_noise=self.reported_noise,
            site_weights=self.site_weights or (),
            creation_id=self.creation_id,
            weight_cap=spec.record_cap if self.creation_id else None,
            trainer_version=self.trainer_version,
            tracked_metrics=tuple(metric.name for metric in spec.tracked_metrics),
            tracked_noise=self.tracked_noise,
            shared_models=spec.shared_models,
        )


class StudyStateChanged(Event, frozen=True):
    """A study is paused, resumed or ended. `detail` puts an early `end_reason` in words.

    With `is_result_pending`, the recommendation may lack releases until a `ResultUpdated`.
    """

    study_index: int
    state: StudyState
    detail: str = msgspec.field(default="", name="reason")
    end_reason: EndReason | None = None
    is_result_pending: bool = False
    command_digest: bytes = b""


class ResultUpdated(Event, frozen=True):
    """A paused or cancelled study's recommendation has used all of its releases."""

    study_index: int


class StudyQueued(Event, frozen=True):
    """A running study starts or stops waiting for others to end, which `max_seconds` omits."""

    study_index: int
    is_queued: bool


class FinalStageStarted(Event, frozen=True):
    """A study in the phase `SEARCHING` turns to the confirmations that choose its result."""

    study_index: int


class ResultAccepted(Event, frozen=True):
    """`user` adopts an ended study's provisional result, until the study runs again."""

    study_index: int
    user: str
    command_digest: bytes = b""


class StudyExtended(Event, frozen=True):
    """A study gets these limits and this budget, at the same noise. An ended one runs again.

    Attributes:
        repeat_request: It runs only those confirmations.
        enqueued_codes: As in `TrialsEnqueued`.
        is_enqueued_only: It starts no trial but for enqueued configurations.
        reserved_fraction: As in `StudyCreated`.
    """

    study_index: int
    trial_count: int
    budget_fraction: float
    precision_budget: float
    max_seconds: float | None
    max_epochs: int | None
    plateau_trials: int | None
    repeat_request: RepeatRequest | None = None
    command_digest: bytes = b""
    enqueued_codes: FloatArray = NO_FLOATS
    is_enqueued_only: bool = False
    reserved_fraction: float | None = None


class ShareRaised(Event, frozen=True):
    """An extension's `budget_fraction` now covers lost releases that a site has reported since.

    For a study with `total_noise`, this is the `reserved_fraction` that was not known before. From
    format 6 on, a share also falls if lost releases have used that part of its owner's quota.
    """

    study_index: int
    budget_fraction: float


class ShareFreed(Event, frozen=True):
    """A paused study's owner is above the quota, so it reserves nothing until it has resumed."""

    study_index: int


class CommandAccepted(Event, frozen=True):
    """A study gets its next revision from a command that changes nothing else.

    Another command's own record has the `command_digest`, so no log prefix has only its effect.
    """

    study_index: int
    command_digest: bytes


class RequestRefused(Event, frozen=True):
    """A retry of a request without a revision was refused, so its earlier copies will be too."""

    request_digest: bytes


class TrialsEnqueued(Event, frozen=True):
    """Configurations, as concatenated codes, that the study starts before any proposal."""

    study_index: int
    codes: FloatArray


class EvaluationRequested(Event, frozen=True):
    """An external sampler's configuration `index` is to reach `rung`. A new one has its `code`."""

    study_index: int
    index: int
    rung: int
    code: FloatArray = NO_FLOATS


class SearchFinished(Event, frozen=True):
    """A study accepts no request of its external sampler until it is extended."""

    study_index: int
    command_digest: bytes = b""


class QueuedStep(msgspec.Struct, frozen=True, array_like=True, order=True):
    """A row of the search's `Steps`. `key` is that of `encode_model_key`."""

    key: bytes
    trial: int
    is_complete: bool
    is_confirmation: bool
    enqueued_index: int


class StepsQueued(Event, frozen=True):
    """These steps of a study wait for shared models, and replace any earlier ones."""

    study_index: int
    steps: list[QueuedStep]


class JobLeased(Event, frozen=True):
    """A worker has leased a job, so each new leader gives it `lease_seconds` to renew that."""

    study_index: int
    job_index: int
    lease_seconds: float


class ModelAttached(Event, frozen=True):
    """A job has trained `model`, which the study's next evaluations of `key` score."""

    study_index: int
    job_index: int
    key: bytes
    model: ModelReference


class JobFailed(Event, frozen=True):
    """A worker could not train a job, which fails the trial of its step."""

    study_index: int
    job_index: int
    message: str


class ModelsLost(Event, frozen=True):
    """The files of these keys are lost or given up, so their steps get new jobs."""

    study_index: int
    keys: list[bytes]


class TrialsStarted(Event, frozen=True):
    """Trials with consecutive ids open their first rung or, as confirmations, their last.

    Format 1 has neither `kinds` nor `enqueued_indices`: its trials are partial, and come from their
    study's enqueued configurations until none is left.

    Attributes:
        enqueued_indices: Each trial's position among those configurations, or -1.
    """

    first_trial_id: int
    study_indices: IntArray
    codes: FloatArray
    kinds: UInt8Array = NO_BYTES
    enqueued_indices: IntArray = NO_IDS


class TrialsDecided(Event, frozen=True):
    """Waiting evaluations are promoted or pruned. `kinds` describes each promotion's next rung."""

    evaluation_ids: IntArray
    outcomes: UInt8Array
    kinds: UInt8Array = NO_BYTES


class EvaluationsAssigned(Event, frozen=True):
    """`sites` train these open evaluations, and replace any earlier set."""

    evaluation_ids: IntArray
    sites: bytes


class Capacities(msgspec.Struct, frozen=True, array_like=True):
    """How many offers, and how many planned evaluations, a leader has found to fit in flight."""

    offer_count: int
    plan_count: int


class DeadlinesStarted(Event, frozen=True):
    """These offers get their deadlines. Before format 3, a deadline started at the opening.

    Attributes:
        capacities: Those that admitted them, for the next leader. From format 6 on.
    """

    evaluation_ids: IntArray
    capacities: Capacities | None = None


class OfferTimeoutsChanged(Event, frozen=True):
    """The offers in `started_ids` have begun to lack K sites. Those in `stopped_ids` have them."""

    started_ids: IntArray
    stopped_ids: IntArray


class RoundOpened(Event, frozen=True):
    """A round id is bound to the current session table, and to `Open.share_threshold`."""

    round_id: int
    share_threshold: int = 0


class RoundPlanned(Event, frozen=True):
    """A plan. It charges each evaluation to the members of its cohort."""

    plan: Plan


class ConfirmationsPlanned(Event, frozen=True):
    """Per confirmation of a plan, the sites that had neither finished it nor dropped out.

    Attributes:
        failed_sites: By index in `evaluation_ids`, those whose trainer had failed, if any.
        late_sites: Likewise, those that were connected and still training it. From format 5 on.
        busy_sites: Likewise, the other connected ones that had queued it, or were not awaited.
            From format 6 on.
    """

    evaluation_ids: IntArray
    unfinished_sites: list[list[int]]
    failed_sites: dict[int, list[int]] = {}
    late_sites: dict[int, list[int]] = {}
    busy_sites: dict[int, list[int]] = {}


class SiteFailuresReported(Event, frozen=True):
    """Per planned evaluation of the search at which any trainer had failed, those sites."""

    evaluation_ids: IntArray
    failed_sites: list[list[int]]


class RoundCommitted(Event, frozen=True, omit_defaults=True):
    """Everything that unmasking needs, except the decrypted shares.

    Attributes:
        signatures: Each survivor's signature of the plan digest.
        commitments: Per participant, the commitment to the secret that will be reconstructed. Then
            one per survivor for each released class's layer, and for the highest rank's layer.
        seed_ciphertexts: The escrowed pair seeds of each participant that did not survive.
        unacknowledged_shares: By receiver, `Shares.senders` and `Shares.ciphertexts`.
        sessions: The round's session table, if there are such shares.
        table_digest: Its digest, from format 5 on.
        layer_ciphertexts: By layer of the scope, and by survivor, those of `Submit.layer_escrows`.
        first_rank, withheld_classes: The `Scope`. The plan's other evaluations leave the round.
    """

    round_id: int
    survivors: bytes
    signatures: bytes
    masked_sum: UInt64Array
    commitments: bytes
    seed_ciphertexts: list[bytes]
    unacknowledged_shares: dict[int, tuple[bytes, bytes]] = {}
    sessions: list[Session | None] | None = None
    table_digest: bytes = bytes(32)
    first_rank: int = 0
    withheld_classes: int = 0
    layer_ciphertexts: bytes = b""

    @property
    def scope(self) -> Scope:
        return Scope(self.first_rank, self.withheld_classes)


class RoundReleased(Event, frozen=True):
    """The totals and outcomes of a round's evaluations that were still open. Ends the round."""

    round_id: int
    evaluation_ids: IntArray
    totals: UInt64Array
    outcomes: UInt8Array


class TotalsRejected(Event, frozen=True):
    """A committed round's totals failed their checksum or range, so its evaluations are lost."""

    round_id: int


class SiteExcluded(Event, frozen=True):
    """A site's current session takes part in no further round."""

    site_index: int
    fault: SiteFault


class RoundsAborted(Event, frozen=True):
    """Rounds end without a release: uncommitted ones, or ones with no open evaluation left."""

    round_ids: list[int]


class EvaluationsClosed(Event, frozen=True):
    """Evaluations are abandoned or cancelled, which ends their trials.

    Attributes:
        has_failed: The cause is that the sites' trainers failed.
        is_untrained: Every assigned site has declined them, so they do not count for `max_epochs`.
            None before format 5, which assumed that of each cancelled confirmation.
    """

    evaluation_ids: IntArray
    outcome: Outcome
    has_failed: bool = False
    is_untrained: bool | None = None


class TrainingsOverdue(Event, frozen=True):
    """Available sites were still training `count` of a study's evaluations at their deadlines.

    Attributes:
        starts_period: One of them opened after the previous period had started.
    """

    study_index: int
    count: int
    starts_period: bool


class DropoutPeriodStarted(Event, frozen=True):
    """Dropouts have cost the study an evaluation that opened after its previous such period."""

    study_index: int


class RecommendationChanged(Event, frozen=True):
    """A study has a new recommended trial, a new estimate for it, or none that has not diverged."""

    study_index: int
    recommendation: Recommendation | None


class ClockRead(Event, frozen=True):
    """Relates the log's time to the leader's wall clock.

    Attributes:
        wall_offset: The Unix time minus this record's time.
        is_confirmed: K sites have reported, so the log's time includes the time between the terms.
        skipped_seconds: The log's time jumps by an outage that the leader's clock had omitted.
        replica_offsets: If `is_confirmed`, the `wall_offset` of each replica in reach, by name.
        monotonic_offsets: The same for their monotonic clocks, each after its process id.
        leaderless_seconds: The time in which no study is known to have run: since the log's last
            record at a term's start, and since the last step after a pause of the leader.
    """

    wall_offset: float
    is_confirmed: bool
    skipped_seconds: float = 0.0
    replica_offsets: dict[str, float] = {}
    monotonic_offsets: dict[str, tuple[int, float]] = {}
    leaderless_seconds: float = 0.0


class OutageChanged(Event, frozen=True):
    """Exactly these running studies cannot run, which stops their running time."""

    study_indices: list[int]


class ClockCorrected(Event, frozen=True):
    """Before format 5: the log's time jumps by `seconds`, and below 0, later times with it.

    Attributes:
        is_confirmed: Most machines agree with this record's time. A jump adds to the running time
            of studies only once that holds. None before format 4.
        is_lag: The log's time had lagged since an unknown instant. So the jump adds to no running
            time, and open deadlines move with it.
    """

    seconds: float
    is_confirmed: bool | None = None
    is_lag: bool = False


class QuotaSet(Event, frozen=True):
    """`operator` replaces the override of `user`'s quota or, for None, that of the default."""

    user: str | None
    override: QuotaOverride
    operator: str


class EqualQuotaSet(Event, frozen=True):
    """The number of researchers has changed, and with it the quota that nothing overrides."""

    quota: Quota


class FailuresRecorded(Event, frozen=True):
    """Each of `site_indices` gave no score for a rung of the trial in a row of `StudyTrials`."""

    study_index: int
    cause: FailureCause
    site_indices: IntArray
    trial_rows: IntArray
    rungs: IntArray


class StudiesDeclined(Event, frozen=True):
    """By study index, why a site has declined the study. See `SitesJoined.salts`."""

    site_index: int
    causes: dict[int, list[FailureCause]]
    salts: list[bytes]


class StudyStalled(Event, frozen=True):
    """A study has waited for longer than the webhook's `stall_seconds`.

    With another `phase`, such a wait has only started or ended, which the next leader must know.
    """

    study_index: int
    wait_reason: str
    notice: str
    phase: Literal["started", "ended", "overdue"] = "overdue"


class NotificationsEnded(Event, frozen=True):
    """The webhook has received the notifications of these log entries, or will not get them."""

    log_indices: list[int]


LogEvent: TypeAlias = (
    RosterAdopted
    | LogRestored
    | RollbackSuspected
    | RollbackExcluded
    | SitesJoined
    | FailuresCharged
    | ChargesReported
    | StudyCreated
    | StudyStateChanged
    | ResultUpdated
    | StudyQueued
    | FinalStageStarted
    | ResultAccepted
    | TrialsEnqueued
    | EvaluationRequested
    | SearchFinished
    | StudyExtended
    | ShareRaised
    | ShareFreed
    | CommandAccepted
    | RequestRefused
    | StepsQueued
    | JobLeased
    | ModelAttached
    | JobFailed
    | ModelsLost
    | TrialsStarted
    | TrialsDecided
    | EvaluationsAssigned
    | DeadlinesStarted
    | OfferTimeoutsChanged
    | RoundOpened
    | RoundPlanned
    | ConfirmationsPlanned
    | SiteFailuresReported
    | RoundCommitted
    | RoundReleased
    | TotalsRejected
    | SiteExcluded
    | RoundsAborted
    | EvaluationsClosed
    | TrainingsOverdue
    | DropoutPeriodStarted
    | RecommendationChanged
    | ClockCorrected
    | ClockRead
    | OutageChanged
    | QuotaSet
    | EqualQuotaSet
    | FailuresRecorded
    | StudiesDeclined
    | StudyStalled
    | NotificationsEnded
)


class LogRecord(msgspec.Struct, frozen=True, eq=False):
    """An event and the log's time. Times decrease only at a `ClockCorrected`."""

    format_version: Literal[1, 2, 3, 4, 5, 6]
    time: float
    event: LogEvent


def encode_record(time: float, event: LogEvent) -> bytes:
    """Return the log payload of `event`."""
    return encode_struct(LogRecord(6, time, event))


decode_record = StructDecoder[LogRecord](LogRecord, LogFormatError, "log record").decode
