"""The entries of a site's ledger. `LedgerState` is their fold."""

from typing import TypeAlias

import msgspec

from blindtune.protocol.codec import StructDecoder, encode_struct
from blindtune.protocol.messages import Update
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
    """The log's charges and locks for this site. It precedes the `UpdateReceived` of its `Sync`.

    Both are written in one transaction. Evaluations that the ledger had charged cost nothing more.
    """

    evaluation_ids: IntArray
    costs: FloatArray
    locked_ids: IntArray


class EvaluationsCharged(Entry, frozen=True):
    """The site accepted evaluations at these costs in rho."""

    evaluation_ids: IntArray
    costs: FloatArray


class ScoresStored(Entry, frozen=True):
    """The trainer's scores. They can be recomputed, so this entry needs no fsync."""

    evaluation_ids: IntArray
    scores: FloatArray


class PlanAccepted(Entry, frozen=True):
    """A round's only plan. The charges of `cohort_evaluation_ids` can no longer be freed."""

    round_id: int
    plan_digest: bytes
    is_grouped: bool
    cohort_evaluation_ids: IntArray
    has_submitted: bool


class RoundConfirmed(Entry, frozen=True):
    """A round's only survivor set. The site never contributes to `locked_ids` again."""

    round_id: int
    survivors: bytes
    locked_ids: IntArray


class Checkpoint(Entry, frozen=True):
    """The whole state. `update` opens every open evaluation, and the arrays are in its order."""

    update: Update
    spent_units: str
    highest_plan_round_id: int
    costs: FloatArray
    scores: FloatArray
    flags: UInt8Array


LedgerEntry: TypeAlias = (
    UpdateReceived
    | ChargesRestored
    | EvaluationsCharged
    | ScoresStored
    | PlanAccepted
    | RoundConfirmed
    | Checkpoint
)

encode_entry = encode_struct
decode_entry = StructDecoder[LedgerEntry](LedgerEntry, LedgerFormatError, "ledger entry").decode
