"""The messages that start a connection, and what a site declares in them."""

import zlib
from collections.abc import Mapping
from typing import Annotated, TypeVar

import msgspec

from blindtune.crypto.hash_chain import GENESIS_HASH
from blindtune.privacy.exposure import DEFAULT_EXPOSURE_BUDGET
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol.messages.base import (
    NO_IDS,
    CreationId,
    Digest,
    Exposure,
    Index,
    Message,
    Rho,
    RhoAccounts,
    Signature,
)
from blindtune.protocol.messages.updates import LagDeciseconds, LogTime, StudyList, StudyTerms
from blindtune.protocol.roster_datasets import DEFAULT_DATASET
from blindtune.protocol.trainer_limits import TrainerLimits
from blindtune.schema.arrays import IntArray
from blindtune.schema.study import MAX_STUDY_COUNT, Name, StudySpec

Amount = TypeVar("Amount", int, float)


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
        trainer_limits: By trainer. Profiles in log formats 1 and 2 have none.
    """

    budget: SiteBudget
    exposure_budget: Exposure = DEFAULT_EXPOSURE_BUDGET
    budget_name: Name = DEFAULT_DATASET
    trainers: dict[str, tuple[str, ...]] | None = None
    trainer_limits: dict[str, TrainerLimits] = {}

    def distrusts_study(self, terms: StudyTerms | StudySpec) -> bool:
        """Return whether the site scores the study's models in blocks, and pays exposure."""
        if terms.shared_models is None:
            return False
        limits = self.trainer_limits.get(terms.trainer)
        shared = limits.shared_models if limits else None
        return shared is None or not shared.trusts_source(terms.shared_models)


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


class Lead(Message, frozen=True):
    """The sender leads `term`, and its log ends at `log_index`.

    Attributes:
        studies: The next page of the terms that the last `Hello` lacked, if they are too large for
            one `Sync`.
        former_roster: `encode_signed_fields` of the roster in force, while the leader finishes its
            committed rounds before it adopts a newer one.
        requests_locks: The log may have been rolled back, so `Hello` must have `locked_ids`.
        evaluation_ids: The open evaluations at `log_index`.
    """

    term: Index
    log_index: Index
    roster_version: Index
    roster_digest: Digest
    studies: StudyList = msgspec.field(default_factory=list)
    former_roster: bytes = b""
    requests_locks: bool = False
    evaluation_ids: IntArray = NO_IDS


class HeldRounds(Message, frozen=True):
    """Replaces `Hello` if the site runs a newer roster than `Lead.former_roster`."""

    term: Index
    held_round_ids: list[Index]


class RepeatedResults(msgspec.Struct, frozen=True, array_like=True):
    """A bitmap of those `evaluation_ids` of the `Lead` with `log_index` that a site has ready."""

    log_index: Index
    ready: bytes


class Hello(Message, frozen=True):
    """The answer to `Lead`: the site's session and how much of the log its ledger reflects.

    Attributes:
        held_round_ids: The rounds whose shares the site holds, also from its earlier sessions.
        entry_hash: The hash of the entry at `log_index`, as the site has seen it.
        locked_ids: The ledger's locked evaluations, if it has an earlier roster version or the
            leader has requested them.
        has_trial_numbers: False for a ledger with trials from format 1 or 2.
        study_name_checksums: Of `LedgerState.lost_study_names`, and of the ledger's studies if it
            has an earlier roster version.
        log_time: The site's `LogTimeBound`, if its process has been sent a `Lease.log_time`.
        lag_deciseconds: By how much that bound can lag, rounded up.
        lost_roster_version: See `LedgerState`.
        rho_accounts: All accounts of a ledger with an earlier roster version, because a restored
            log can lack their charges and defer `Sync`.
        study_rho: That ledger's permanent charges, by the digest of the study's terms.
        study_ids: The dataset and the `creation_id` of each study of `study_rho`.
        plan_round_id: The round of the last plan that the site has accepted.
        results: With them, a plan can follow `Sync` at once. None without any.
        table_digest: That of the session table of the site's last `Open`.
    """

    term: Index
    session: Session
    profile: SiteProfile
    log_index: Index
    ledger_roster_version: Index
    trial_limit: Index
    study_count: Index
    held_round_ids: list[Index] = msgspec.field(default_factory=list)
    entry_hash: Digest = GENESIS_HASH
    locked_ids: IntArray = NO_IDS
    has_trial_numbers: bool = False
    study_name_checksums: IntArray = NO_IDS
    log_time: LogTime | None = None
    lag_deciseconds: LagDeciseconds = 0
    lost_roster_version: Index = 0
    rho_accounts: RhoAccounts = msgspec.field(default_factory=dict)
    study_rho: Annotated[dict[Digest, Rho], msgspec.Meta(max_length=MAX_STUDY_COUNT)] = (
        msgspec.field(default_factory=dict)
    )
    plan_round_id: Index = 0
    results: RepeatedResults | None = None
    table_digest: Digest | None = None
    study_ids: Annotated[
        dict[Digest, tuple[Name, CreationId]], msgspec.Meta(max_length=MAX_STUDY_COUNT)
    ] = msgspec.field(default_factory=dict)


def compute_name_checksum(study_name: str) -> int:
    """Return an element of `Hello.study_name_checksums`. A collision only ends further trials."""
    return zlib.crc32(study_name.encode())
