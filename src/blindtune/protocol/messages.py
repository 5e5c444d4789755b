"""The messages between a site and the leader. One WebSocket frame carries one message.

A connection starts with `Lead`, `Hello` and `Sync`, and then follows the log through `Update`.
A round is `Open`, `Escrow`, `Shares`, `Acknowledge`, `Plan`, `Submit` or `Abstain`, `Commit`,
and `SealedShares`. If those do not unmask it, or the leader has changed, it goes on with `Commit`,
`Confirm`, `RevealRequest` and `Reveal`. Sets of sites are bitmaps over roster positions.
A committed round that lacks a quorum also sends `LatePlan` and `Commit` to the other sites.
`RejectMacs`, `SeedRequest` and `Seeds` occur only after a site has sent something invalid.
"""

import enum
from collections.abc import Mapping
from typing import Annotated, Any, TypeAlias, TypeVar

import msgspec
import numpy as np
from msgspec import Meta

from blindtune.privacy.exposure import DEFAULT_EXPOSURE_BUDGET, MAX_EXPOSURE_BUDGET
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol.codec import RemoteProtocolError, StructDecoder, encode_struct
from blindtune.protocol.roster_datasets import DEFAULT_DATASET
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray, UInt8Array, UInt64Array
from blindtune.schema.study import MAX_RUNG_COUNT, MAX_TOTAL_NOISE, Name, PositiveInt, ScoreBound

MAX_SITE_MESSAGE_BYTES = 4 * 2**20
MAX_COORDINATOR_MESSAGE_BYTES = 128 * 2**20
MAX_PLAN_EVALUATIONS = 8192
MAX_OPEN_EVALUATIONS = 250_000
MAX_REPORTED_METRIC_COUNT = 16
HASH_PREFIX_SIZE = 8
PLAN_VERSION = 2

Index = Annotated[int, Meta(ge=0, le=2**62)]
Digest = Annotated[bytes, Meta(min_length=32, max_length=32)]
Signature = Annotated[bytes, Meta(min_length=64, max_length=64)]
TotalNoise = Annotated[float, Meta(gt=0, le=MAX_TOTAL_NOISE)]
Exposure = Annotated[float, Meta(ge=0, le=MAX_EXPOSURE_BUDGET)]
Rho = Annotated[float, Meta(ge=0, le=1e30)]
Weight = Annotated[float, Meta(gt=0, le=1)]
Amount = TypeVar("Amount", int, float)

NO_IDS: IntArray = np.frombuffer(b"", np.int64)
NO_FLOATS: FloatArray = np.frombuffer(b"", np.float64)
NO_BYTES: UInt8Array = np.frombuffer(b"", np.uint8)


class Message(msgspec.Struct, frozen=True, array_like=True, eq=False, tag=True):
    """Base class. Messages are encoded as arrays that start with the class name."""


class DeclineReason(enum.IntEnum):
    """Why a site does not serve an evaluation.

    `BUDGET` is permanent. With `BUDGET_RESERVED`, refunds of open evaluations could still pay it.
    """

    POLICY = 2
    BUDGET = 3
    TRAINER_FAILURE = 4
    BUDGET_RESERVED = 5


class LogPosition(msgspec.Struct, frozen=True, array_like=True):
    """A log entry, and the version of the roster in force at it."""

    index: Index
    entry_hash: Digest
    roster_version: Index


class Session(msgspec.Struct, frozen=True, array_like=True):
    """A site process's X25519 public key, signed with its identity key."""

    public_key: Digest
    signature: Signature


class DatasetProfile(msgspec.Struct, frozen=True):
    """What a site declares about one of its datasets.

    Attributes:
        budget_name: Datasets with the same name spend the same rho and exposure budgets.
        trainers: The metric kinds of each trainer: none if it returns its own score. None if the
            site does not declare its trainers.
    """

    budget: SiteBudget
    exposure_budget: Exposure = DEFAULT_EXPOSURE_BUDGET
    budget_name: Name = DEFAULT_DATASET
    trainers: dict[str, tuple[str, ...]] | None = None


class SiteProfile(msgspec.Struct, frozen=True, array_like=True):
    """What a site declares for planning.

    A profile without `named_datasets` has only the default dataset, with `budget`. Read either
    form through `datasets`.

    Attributes:
        training_slots: 0 without a limit.
        allowed_studies: The policy's patterns of study names, or None if it allows all.
        spent_exposure: The ledger's exposure charges by dataset, which a restored log may lack.
    """

    budget: SiteBudget | None
    training_slots: Index
    named_datasets: dict[Name, DatasetProfile] = {}
    allowed_studies: tuple[str, ...] | None = None
    spent_exposure: dict[Name, Exposure] = {}

    @property
    def datasets(self) -> dict[str, DatasetProfile]:
        if self.named_datasets or self.budget is None:
            return self.named_datasets
        return {DEFAULT_DATASET: DatasetProfile(self.budget)}

    def sum_spending(self, spent_by_dataset: Mapping[str, Amount], dataset_name: str) -> Amount:
        """Return what the budget of `dataset_name` has spent.

        A dataset that the profile lacks counts towards every budget, so renaming it resets nothing.
        """
        datasets = self.datasets
        budget_name = datasets[dataset_name].budget_name
        return sum(
            amount
            for name, amount in spent_by_dataset.items()
            if name not in datasets or datasets[name].budget_name == budget_name
        )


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
    site_weights: tuple[Weight, ...] = ()

    def __post_init__(self) -> None:
        if len(self.reported_noise) != len(self.reported_metrics):
            raise ValueError("reported_noise and reported_metrics must have equal lengths")
        if len(self.total_noise) != len(self.rung_epochs):
            raise ValueError("total_noise and rung_epochs must have equal lengths")
        if not self.score_range[0] < self.score_range[1]:
            raise ValueError(f"score_range = {self.score_range} must have low < high")


class Assignment(msgspec.Struct, frozen=True, array_like=True, eq=False):
    """The sites that train some evaluations, which replace any earlier set.

    Attributes:
        deadline: In the leader's Unix time. Sites use it only to order their trainings.
        trial_numbers: The number of each evaluation's trial within its study.
    """

    evaluation_ids: IntArray
    sites: bytes
    deadline: float
    trial_numbers: IntArray


class StudyEnd(msgspec.Struct, frozen=True, eq=False):
    """A study has ended. `winner_number` is the trial whose checkpoint the sites keep."""

    study_index: Index
    winner_number: Index | None = None
    winner_codes: FloatArray = NO_FLOATS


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


class Lead(Message, frozen=True):
    """The sender leads `term`, and its log ends at `log_index`.

    Attributes:
        studies: The next page of the terms that the last `Hello` lacked, if they are too large for
            one `Sync`.
    """

    term: Index
    log_index: Index
    roster_version: Index
    roster_digest: Digest
    studies: list[StudyTerms] = []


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
        confirmation_ids: The confirmations among `opened_ids` and `Sync.charged_ids`.
    """

    position: LogPosition
    trial_limit: Index
    studies: list[StudyTerms]
    closed_ids: IntArray
    outcomes: UInt8Array
    opened_ids: IntArray
    study_indices: IntArray
    codes: FloatArray
    ended_round_ids: list[int]
    hash_prefixes: bytes = b""
    waiting_ids: IntArray = NO_IDS
    assignments: list[Assignment] = []
    confirmation_ids: IntArray = NO_IDS
    study_ends: list[StudyEnd] = []


class Sync(Message, frozen=True):
    """The answer to `Hello`.

    Attributes:
        update: Its `opened_ids` lists every open evaluation. All others are closed.
        site_entry_hash: The hash of the entry at `Hello.log_index`, empty if the log is shorter.
        charged_ids: Evaluations that the log charged to the site after `Hello.log_index`.
        locked_ids: Open evaluations whose round is committed.
        failure_rho: The highest `Decline.failure_rho` of the site that the log has.
    """

    update: Update
    site_entry_hash: bytes
    charged_ids: IntArray
    charged_study_indices: IntArray
    locked_ids: IntArray
    active_round_ids: list[int]
    exposure: ExposureStatement = ExposureStatement()
    failure_rho: dict[Name, Rho] = {}


class Open(Message, frozen=True):
    """Requests an escrow. `sessions` is None when the table is that of the previous `Open`."""

    round_id: Index
    sessions: list[Session | None] | None


class Shares(Message, frozen=True):
    """One encrypted pair of shares from each of `senders`."""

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
        extra_value_counts: Per evaluation, the number of its reported metrics; empty without any.
            A round's vector has one value per evaluation, followed by these values.
    """

    round_id: Index
    participants: bytes
    is_grouped: bool
    slack: Index
    evaluation_ids: IntArray
    cohorts: bytes
    digest: Digest = bytes(32)
    terms_digest: Digest = bytes(32)
    version: Annotated[int, Meta(ge=1, le=PLAN_VERSION)] = 1
    dataset: Name = DEFAULT_DATASET
    split_members: bytes = b""
    split_weights: FloatArray = NO_FLOATS
    noise_factors: FloatArray = NO_FLOATS
    extra_value_counts: UInt8Array = NO_BYTES

    @property
    def value_count(self) -> int:
        """The length of the round's vector."""
        return len(self.evaluation_ids) + int(self.extra_value_counts.sum())

    def get_value_positions(self) -> IntArray:
        """Return, for each value of the vector, the position of its evaluation in the plan."""
        extra = np.repeat(np.arange(len(self.extra_value_counts)), self.extra_value_counts)
        return np.concatenate([np.arange(len(self.evaluation_ids)), extra])

    def select_values(self, is_selected: BoolArray) -> BoolArray:
        """Convert a mask over the evaluations to a mask over the vector."""
        return is_selected[self.get_value_positions()]


class LatePlan(Message, frozen=True):
    """The plan of a committed round, for a site that only confirms it and reveals its shares.

    Attributes:
        sessions: The round's session table, if the site may have missed `Open`.
        shares: The site's shares, if it has not acknowledged them.
    """

    plan: Plan
    sessions: list[Session | None] | None
    shares: Shares | None

    @property
    def round_id(self) -> int:
        return self.plan.round_id


class Commit(Message, frozen=True):
    """The logged survivors of a round. It requests `SealedShares` if `is_sealed`, or `Confirm`."""

    round_id: Index
    plan_digest: Digest
    survivors: bytes
    is_sealed: bool = False


class RevealRequest(Message, frozen=True):
    """The MAC of each of `confirmers` for this site, and the signature of each of `signers`."""

    round_id: Index
    confirmers: bytes
    macs: bytes
    signers: bytes
    signatures: bytes


class SeedRequest(Message, frozen=True):
    """Asks a survivor that has revealed for what the invalid escrows of `owners` should yield."""

    round_id: Index
    owners: bytes


class Hello(Message, frozen=True):
    """The answer to `Lead`: the site's session and how much of the log its ledger reflects.

    Attributes:
        held_round_ids: The rounds whose shares the site holds, also from its earlier sessions.
    """

    term: Index
    session: Session
    profile: SiteProfile
    log_index: Index
    ledger_roster_version: Index
    trial_limit: Index
    study_count: Index
    held_round_ids: list[Index] = []


class Ready(Message, frozen=True):
    """The site has a score for each of `evaluation_ids`, and its slots now train `running_ids`."""

    evaluation_ids: IntArray
    running_ids: IntArray = NO_IDS


class Decline(Message, frozen=True):
    """The site will not serve these evaluations.

    Attributes:
        failure_rho: By dataset, the charges of all its failed trainings, if the log lacks some.
    """

    evaluation_ids: IntArray
    reason: DeclineReason
    failure_rho: dict[Name, Rho] = {}


class Escrow(Message, frozen=True):
    """A site's round secrets.

    Attributes:
        share_ciphertexts: One encrypted pair of shares per roster position.
        seed_ciphertext: The site's pair seeds, encrypted under its escrow key.
        commitments: The commitments to the self-mask secret and to the escrow secret.
    """

    round_id: Index
    share_ciphertexts: bytes
    seed_ciphertext: bytes
    commitments: bytes


class Acknowledge(Message, frozen=True):
    """The sites whose shares this site decrypted, itself included."""

    round_id: Index
    senders: bytes


class Submit(Message, frozen=True):
    """The masked vector, and two proofs of it: a signature, and one pad per participant."""

    round_id: Index
    masked_values: UInt64Array
    signature: Signature
    pads: bytes


class Abstain(Message, frozen=True):
    """The site submits nothing in this round, because it cannot serve `evaluation_ids`."""

    round_id: Index
    evaluation_ids: IntArray


class Confirm(Message, frozen=True):
    """One MAC of (plan digest, survivors) per roster position."""

    round_id: Index
    macs: bytes


class RejectMacs(Message, frozen=True):
    """The site needs a `RevealRequest` that does without the invalid MACs of `senders`."""

    round_id: Index
    senders: bytes


class Seeds(Message, frozen=True):
    """Per owner: the sender's own self-mask secret, its pair seed with a dropout, or zeros."""

    round_id: Index
    owners: bytes
    seeds: bytes


class Reveal(Message, frozen=True):
    """One share per participant: of a survivor's self-mask secret, or else of the escrow secret."""

    round_id: Index
    shares: bytes


class SealedShares(Message, frozen=True):
    """A confirmation, and the content of a `Reveal` that only K matching confirmations decrypt.

    Attributes:
        pads: Per participant, the pad of this site's share of that participant's key.
        key_shares: Per participant, its encrypted share of the key of `ciphertext`.
        ciphertext: The shares, and then the sender's self-mask secret if it is a survivor.
    """

    round_id: Index
    pads: bytes
    key_shares: bytes
    ciphertext: bytes


RoundRequest: TypeAlias = Shares | Plan | LatePlan | Commit | RevealRequest | SeedRequest
RoundResponse: TypeAlias = (
    Escrow | Acknowledge | Submit | Abstain | SealedShares | Confirm | RejectMacs | Reveal | Seeds
)
CoordinatorMessage: TypeAlias = Lead | Sync | Update | Open | RoundRequest
SiteMessage: TypeAlias = Hello | Ready | Decline | RoundResponse

encode_message = encode_struct
decode_coordinator_message = StructDecoder[CoordinatorMessage](
    CoordinatorMessage, RemoteProtocolError, "coordinator message"
).decode
decode_site_message = StructDecoder[SiteMessage](
    SiteMessage, RemoteProtocolError, "site message", MAX_OPEN_EVALUATIONS
).decode
