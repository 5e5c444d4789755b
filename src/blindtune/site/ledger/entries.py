"""The entries of a site's ledger. `LedgerState` is their fold."""

from functools import partial
from typing import TypeAlias

import msgspec

from blindtune.protocol.array_format import encode_array
from blindtune.protocol.codec import StructDecoder
from blindtune.protocol.messages import (
    NO_FLOATS,
    NO_IDS,
    ExposureStatement,
    LogPosition,
    Scope,
    StudyEnd,
    Update,
)
from blindtune.protocol.rho_accounts import FORMER_FAILURE_ACCOUNT
from blindtune.protocol.roster_datasets import DEFAULT_DATASET
from blindtune.schema.arrays import FloatArray, IntArray, UInt8Array
from blindtune.schema.errors import BlindtuneError


class LedgerFormatError(BlindtuneError):
    """A stored ledger entry cannot be decoded."""


class Entry(msgspec.Struct, frozen=True, eq=False, tag=True):
    """Base class."""


class UpdateReceived(Entry, frozen=True):
    """Decisions and assignments from the coordinator.

    A `Sync` is stored as the difference to what the site knew. Its closed evaluations have the
    outcome `NOT_STARTED`, which here means that the site was not told the outcome.
    """

    update: Update


class ChargesRestored(Entry, frozen=True):
    """The log's locks. It precedes the `UpdateReceived` of its `Sync`, in one transaction.

    Up to format 3, it also has the log's charges. Those that the ledger had cost nothing more.
    """

    evaluation_ids: IntArray
    costs: FloatArray
    locked_ids: IntArray
    dataset: str = DEFAULT_DATASET


class AccountsRestored(Entry, frozen=True):
    """The log's rho charges for this site. It follows the `UpdateReceived` of every `Sync`.

    Attributes:
        accounts: By dataset, those that are higher than the ledger's.
        evaluation_ids: The open evaluations whose `costs` are in the log's accounts.
        study_rho: The higher ones of `StudyShares.spent_rho`, which get an entry of their own.
    """

    accounts: dict[str, dict[int, float]] = {}
    evaluation_ids: IntArray = NO_IDS
    costs: FloatArray = NO_FLOATS
    study_rho: dict[int, float] = {}


class ExposureRestored(Entry, frozen=True):
    """The log's exposure charges for this site. It follows the `UpdateReceived` of its `Sync`."""

    statement: ExposureStatement


class EvaluationsCharged(Entry, frozen=True):
    """The site accepted evaluations at these costs in rho, which replace any earlier ones.

    The increase of a permanent charge can be freed until the next plan or failure.
    """

    evaluation_ids: IntArray
    costs: FloatArray


class ExposureCharged(Entry, frozen=True):
    """The site is a split member of these evaluations. Each charge replaces a lower one."""

    evaluation_ids: IntArray
    charges: FloatArray


class TrainingsFailed(Entry, frozen=True):
    """The charges of these evaluations can no longer be freed.

    Attributes:
        closed_costs: By dataset, the cost of a training that failed after its charge was freed,
            or with `may_retry`, that of another attempt after a failed retry.
        study_index: That training's study.
        may_retry: They have one attempt left. Otherwise they are not started again.
    """

    evaluation_ids: IntArray
    closed_costs: dict[str, float] = {}
    account: int = FORMER_FAILURE_ACCOUNT
    study_index: int | None = None
    may_retry: bool = False


class FailureChargesRestored(Entry, frozen=True):
    """Only in format 3: the log's sums of the charges for failed trainings."""

    failure_rho: dict[str, float]


class ScoresStored(Entry, frozen=True):
    """The trainer's scores. They can be recomputed, so this entry needs no fsync.

    Attributes:
        reported_scores: The values of the tracked and reported metrics, by evaluation id.
    """

    evaluation_ids: IntArray
    scores: FloatArray
    reported_scores: dict[int, list[float]] = {}


class RoundSecretsStored(Entry, frozen=True):
    """What the site needs to finish a round. It is stored apart, and erased when the round ends."""

    round_id: int
    secrets: bytes


class RoundsEnded(Entry, frozen=True):
    """Rounds that a `Sync` does not list as active."""

    round_ids: list[int]


class PlanAccepted(Entry, frozen=True):
    """A round's only plan. The charges of `cohort_evaluation_ids` can no longer be freed.

    Attributes:
        skipped_round_ids: The site's open rounds between its highest earlier plan and this one.
        superseded_ids: For a late plan, that of `PlannedRound`.
    """

    round_id: int
    plan_digest: bytes
    is_grouped: bool
    cohort_evaluation_ids: IntArray
    has_submitted: bool
    evaluation_ids: IntArray = NO_IDS
    skipped_round_ids: list[int] = []
    superseded_ids: IntArray = NO_IDS


class RoundConfirmed(Entry, frozen=True):
    """A round's only survivor set and scope. The site never contributes to `locked_ids` again.

    Attributes:
        scope: None up to format 5, in which the site checked and locked the whole plan.
    """

    round_id: int
    survivors: bytes
    locked_ids: IntArray
    scope: Scope | None = None


class PlannedRound(msgspec.Struct, frozen=True, eq=False):
    """What the site has done in a round that has not ended.

    Attributes:
        superseded_ids: The evaluations to which it has contributed in rounds with higher ids.
    """

    plan_digest: bytes
    evaluation_ids: IntArray
    has_submitted: bool
    survivors: bytes | None = None
    scope: Scope | None = None
    superseded_ids: IntArray = NO_IDS


class ReceivedEnd(msgspec.Struct, frozen=True, eq=False):
    """`position` is that of the update with `end`, at which the study had no open trial."""

    creation_id: bytes
    end: StudyEnd
    position: LogPosition


class StudyCharge(msgspec.Struct, frozen=True):
    """A study's permanent charges, with the fields of its terms that identify its owner's quota."""

    dataset: str
    creation_id: bytes
    rho: float


class Checkpoint(Entry, frozen=True):
    """The whole state. `update` opens every open evaluation, and the arrays are in its order.

    Attributes:
        spent_units: The sum of `rho_units`.
        failure_units: Only in format 3.
        accounts: None up to format 3.
        study_ends: None up to format 4.
        late_trial_limits: None up to format 5. Such a checkpoint is not loaded.
        paid_limits: The finite values of `LedgerTrials.paid_limit`, by row.
    """

    update: Update
    spent_units: str
    highest_plan_round_id: int
    costs: FloatArray
    scores: FloatArray
    flags: UInt8Array
    rho_units: dict[str, str] = {}
    exposure_units: dict[str, str] = {}
    exposures: FloatArray = NO_FLOATS
    reported_scores: dict[int, list[float]] = {}
    planned_rounds: dict[int, PlannedRound] = {}
    skipped_rounds: dict[int, IntArray] = {}
    failure_units: dict[str, str] = {}
    accounts: dict[str, dict[int, str]] | None = None
    has_format_4_sync: bool = False
    study_rho: dict[int, float] = {}
    number_limits: dict[str, int] = {}
    lost_roster_version: int = 0
    lost_study_names: list[str] = []
    paid_limits: dict[int, float] = {}
    study_ends: dict[str, ReceivedEnd] | None = None
    late_trial_limits: dict[int, int] | None = None
    lost_charges: dict[bytes, StudyCharge] = {}


LedgerEntry: TypeAlias = (
    UpdateReceived
    | ChargesRestored
    | AccountsRestored
    | EvaluationsCharged
    | ExposureRestored
    | ExposureCharged
    | TrainingsFailed
    | FailureChargesRestored
    | ScoresStored
    | RoundSecretsStored
    | RoundsEnded
    | PlanAccepted
    | RoundConfirmed
    | Checkpoint
)

encode_entry = msgspec.msgpack.Encoder(enc_hook=partial(encode_array, may_compress=False)).encode
decode_entry = StructDecoder[LedgerEntry](LedgerEntry, LedgerFormatError, "ledger entry").decode
