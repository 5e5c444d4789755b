"""The leader's requests in a round."""

import math
from typing import Annotated, NamedTuple

import numpy as np
from msgspec import Meta, field
from msgspec.structs import force_setattr

from blindtune.crypto.fixed_point import MAX_SITE_COUNT
from blindtune.protocol.array_format import EncodedBytes
from blindtune.protocol.bitmap_compression import decompress_bitmaps
from blindtune.protocol.messages.base import (
    COHORT_CLASS_COUNT,
    DEADLINE_RANK_COUNT,
    NO_BYTES,
    NO_FLOATS,
    PLAN_VERSION,
    Digest,
    Index,
    Message,
    SiteWeights,
)
from blindtune.protocol.messages.handshake import Session
from blindtune.protocol.roster_datasets import DEFAULT_DATASET
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray, UInt8Array
from blindtune.schema.study import Name

SessionList = Annotated[list[Session | None], Meta(max_length=MAX_SITE_COUNT)]


class Scope(NamedTuple):
    """The part of its plan that a commit releases: the ranks from `first_rank` on, of each class
    whose bit in `withheld_classes` is 0.
    """

    first_rank: Annotated[int, Meta(ge=0, lt=DEADLINE_RANK_COUNT)] = 0
    withheld_classes: Annotated[int, Meta(ge=0, lt=2**COHORT_CLASS_COUNT)] = 0


WHOLE_PLAN = Scope()


class Open(Message, frozen=True):
    """Requests an escrow. `sessions` is None when the table is that of the previous `Open`.

    Attributes:
        share_threshold: The round's t. A site raises it to the roster's least t, and caps it at K.
    """

    round_id: Index
    sessions: SessionList | None
    share_threshold: Index = 0


class Shares(Message, frozen=True):
    """The sites that have escrowed, and the receiver's row of each `Escrow.share_ciphertexts`.

    The rows are in reverse cyclic roster order, without the dealers whose shares it derives.
    """

    round_id: Index
    senders: bytes
    ciphertexts: memoryview


class Plan(Message, frozen=True):
    """The evaluations of a round.

    Attributes:
        is_grouped: False only in a fallback plan of version 1, whose `cohorts` are over sites.
        slack: An evaluation's survivor floor is `max(K, cohort size - slack)`.
        evaluation_ids: In increasing order.
        cohorts: Per evaluation, a bitmap of the dataset's groups that the cohort has whole.
        digest: Covers the session table and every other field.
        terms_digest: Covers the evaluations' settings and study terms.
        version: Sites accept only `PLAN_VERSION`. Version 1 has none of the following fields.
        split_members: Per evaluation, a bitmap of the cohort's sites outside its whole groups.
            It is empty if no evaluation has any, as are `split_weights` and `noise_factors`.
        split_weights: Per evaluation, the factor on the weights of its split members.
        noise_factors: Per evaluation, the factor on its study's noise.
        extra_value_counts: Per evaluation, the number of its tracked and reported metrics; empty
            without any.
            A round's vector has one value per evaluation, then these values, and one checksum word
            per *cell*, which is a pair of a deadline rank and a cohort class.
        site_weights: By study index, what replaces the `site_weights` of its terms, because some
            site has fewer records than those were planned for.
        deadline_ranks: Per evaluation, the rank of its deadline; empty if all are 0.
        cohort_classes: Likewise, the class of its cohort. From version 5 on.
        share_threshold: That of `Open`; 0 in a log of format 5 or earlier.
    """

    round_id: Index
    participants: bytes
    is_grouped: bool
    slack: Index
    evaluation_ids: IntArray
    cohorts: EncodedBytes
    digest: Digest = bytes(32)
    terms_digest: Digest = bytes(32)
    version: Annotated[int, Meta(ge=1, le=PLAN_VERSION)] = 1
    dataset: Name = DEFAULT_DATASET
    split_members: EncodedBytes = field(default_factory=EncodedBytes)
    split_weights: FloatArray = NO_FLOATS
    noise_factors: FloatArray = NO_FLOATS
    extra_value_counts: UInt8Array = NO_BYTES
    site_weights: dict[Index, SiteWeights] = field(default_factory=dict)
    deadline_ranks: UInt8Array = NO_BYTES
    cohort_classes: UInt8Array = NO_BYTES
    share_threshold: Index = 0

    def __post_init__(self) -> None:
        for name in ("cohorts", "split_members"):
            value = getattr(self, name)
            if isinstance(value, EncodedBytes) and value.encoded is not None and not value:
                force_setattr(self, name, decompress_bitmaps(value.encoded, self.cohorts))

    @property
    def value_count(self) -> int:
        """The length of the round's vector, without its checksum words."""
        return len(self.evaluation_ids) + int(self.extra_value_counts.sum())

    @property
    def has_checksum(self) -> bool:
        """False only for a round that a log of format 4 or earlier has committed."""
        return self.version >= 4

    @property
    def has_layers(self) -> bool:
        """False only for a round that a log of format 5 or earlier has committed."""
        return self.version >= 5

    @property
    def rank_count(self) -> int:
        return int(self.deadline_ranks.max(initial=0)) + 1

    @property
    def class_count(self) -> int:
        return int(self.cohort_classes.max(initial=0)) + 1

    def get_value_positions(self) -> IntArray:
        """Return, for each value of the vector, the position of its evaluation in the plan."""
        extra = np.repeat(np.arange(len(self.extra_value_counts)), self.extra_value_counts)
        return np.concatenate([np.arange(len(self.evaluation_ids)), extra])

    def get_evaluation_ranks(self) -> UInt8Array:
        """Return each evaluation's deadline rank."""
        if len(self.deadline_ranks):
            return self.deadline_ranks
        return np.zeros(len(self.evaluation_ids), np.uint8)

    def get_evaluation_classes(self) -> UInt8Array:
        """Return each evaluation's cohort class."""
        if len(self.cohort_classes):
            return self.cohort_classes
        return np.zeros(len(self.evaluation_ids), np.uint8)

    def _get_evaluation_cells(self) -> UInt8Array:
        cells = self.get_evaluation_ranks() * self.class_count + self.get_evaluation_classes()
        return cells.astype(np.uint8)

    def get_word_cells(self) -> UInt8Array:
        """Return the cell of each word of the vector: the values, then the checksums."""
        cells = np.arange(self.rank_count * self.class_count * self.has_checksum, dtype=np.uint8)
        return np.concatenate([self._get_evaluation_cells()[self.get_value_positions()], cells])

    def _select_cells(self, cells: UInt8Array, scope: Scope) -> BoolArray:
        ranks, classes = np.divmod(cells, self.class_count)
        return np.asarray(
            (ranks >= scope.first_rank) & (scope.withheld_classes >> classes & 1 == 0)
        )

    def select_scope(self, scope: Scope) -> BoolArray:
        """Return whether each evaluation is in `scope`."""
        return self._select_cells(self._get_evaluation_cells(), scope)

    def select_scope_words(self, scope: Scope) -> BoolArray:
        """Return whether each word of the vector is in `scope`."""
        return self._select_cells(self.get_word_cells(), scope)

    def get_extra_ordinals(self) -> IntArray:
        """Return, for each value beyond the scores, its index among its evaluation's extra ones."""
        counts = self.extra_value_counts.astype(np.int64)
        return np.asarray(np.arange(counts.sum()) - np.repeat(counts.cumsum() - counts, counts))

    def select_values(self, is_selected: BoolArray) -> BoolArray:
        """Convert a mask over the evaluations to a mask over the vector."""
        return is_selected[self.get_value_positions()]


class LatePlan(Message, frozen=True):
    """The plan of a committed round, for a site that only confirms it and reveals any shares.

    Attributes:
        table_digest: For a site that never got the session table.
        sessions: The round's session table, if the site may have missed `Open`.
        shares: The site's shares, if it has not acknowledged them.
    """

    plan: Plan
    table_digest: Digest
    sessions: SessionList | None
    shares: Shares | None

    @property
    def round_id(self) -> int:
        return self.plan.round_id


class RepeatResponses(Message, frozen=True):
    """A new leader requests the latest response in an uncommitted round, and then the `Escrow`."""

    round_id: Index


class Commit(Message, frozen=True):
    """The logged survivors of a round. It requests `SealedShares` if `is_sealed`, or `Confirm`.

    Attributes:
        deadline_times: By rank, on the leader's clock, if any. A site reveals no shares of a rank
            after its time, and none at all after the last one.
        is_key_packed: The form of the key shares in `SealedShares`.
        scope: The other totals stay masked, and sites neither check nor lock them.
        sealed_rank_count: `SealedShares` serves this many ranks, from the first of `scope` on.
    """

    round_id: Index
    plan_digest: Digest
    survivors: bytes
    is_sealed: bool = False
    deadline_times: Annotated[tuple[float, ...], Meta(max_length=DEADLINE_RANK_COUNT)] = ()
    is_key_packed: bool = False
    scope: Scope = WHOLE_PLAN
    sealed_rank_count: Annotated[int, Meta(ge=1, le=DEADLINE_RANK_COUNT)] = 1

    def list_ranks(self, is_sealed: bool) -> range:
        """Return the ranks whose shares a `SealedShares` or a `Reveal` has, until they expire."""
        first_rank = self.scope.first_rank
        stop = first_rank + self.sealed_rank_count if is_sealed else DEADLINE_RANK_COUNT
        return range(first_rank, stop)


class RevealRequest(Message, frozen=True):
    """The MAC of each of `confirmers` for this site, and the signature of each of `signers`.

    It can precede `Sync`, and so repeats `Sync.hello_time`.

    Attributes:
        witnesses: Sites without shares, which confirmed with their `witness_signatures`.
    """

    round_id: Index
    confirmers: bytes
    macs: bytes
    signers: bytes
    signatures: bytes
    witnesses: bytes
    witness_signatures: bytes
    hello_time: float = math.inf


class SeedRequest(Message, frozen=True):
    """Asks a survivor that has revealed for what the invalid escrows of `owners` should yield."""

    round_id: Index
    owners: bytes
