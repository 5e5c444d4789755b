"""What the site core needs from its caller, and what it asks the caller to do."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple, TypeAlias

from blindtune.privacy.planner import SiteBudget
from blindtune.protocol.messages import (
    NO_IDS,
    DatasetProfile,
    SiteMessage,
    SiteProfile,
    StudyEnd,
    StudyTerms,
)
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.shared_models import ModelReference
from blindtune.site.ledger.entries import LedgerEntry

ConfigurationFilter: TypeAlias = Callable[[StudyTerms, FloatArray], BoolArray]


@dataclass(frozen=True)
class SiteRules:
    """A site's policy, as far as the core enforces it. `SiteProfile` describes the shared fields.

    Attributes:
        check_study: Returns a reason to decline a study, or None.
        select_blocked: Returns which configurations of a study the site no longer trains.
        select_deferred: Returns which ones stay queued until the site has diagnosed a failure.
        is_suspended: Returns whether a study's trainer awaits a health check, or is fully blocked.
        find_entry: Returns the name of the policy's entry that runs a study's version of its
            trainer, or None if the site has only other versions.
        add_versions: Returns a named dataset's profile with its trainers' current versions.
        check_model: Returns whether the site has a shared model's file. Raises InputError if the
            study's trainer cannot score it.
        can_store_models: While it returns False, `is_suspended` can hold for shared models.
    """

    budget: SiteBudget | None
    training_slots: int
    check_study: Callable[[StudyTerms], str | None]
    named_datasets: dict[str, DatasetProfile] = field(default_factory=dict)
    allowed_studies: tuple[str, ...] | None = None
    select_blocked: ConfigurationFilter | None = None
    select_deferred: ConfigurationFilter | None = None
    is_suspended: Callable[[StudyTerms], bool] = lambda terms: False
    find_entry: Callable[[StudyTerms], str | None] = lambda terms: terms.trainer
    add_versions: Callable[[str, DatasetProfile], DatasetProfile] = lambda name, dataset: dataset
    check_model: Callable[[StudyTerms, ModelReference], bool] = lambda terms, model: True
    can_store_models: Callable[[], bool] = lambda: True

    @property
    def profile(self) -> SiteProfile:
        return SiteProfile(
            self.budget, self.training_slots, self.named_datasets, self.allowed_studies
        )


class TrainingBatch(NamedTuple):
    """Charged evaluations of one study. `epochs` is the total that each trial must reach.

    `is_retry` marks those whose first attempt has failed, before an outage or a restart.
    """

    terms: StudyTerms
    evaluation_ids: IntArray
    trial_ids: IntArray
    codes: FloatArray
    epochs: IntArray
    trial_numbers: IntArray
    is_confirmation: BoolArray
    is_retry: BoolArray

    def select_rows(self, rows: BoolArray | IntArray) -> "TrainingBatch":
        """Return a part of the batch."""
        return TrainingBatch._make([self.terms, *(column[rows] for column in self[1:])])


@dataclass
class SiteEffects:
    """The caller persists `entries` in one transaction before it acts on any other field.

    Attributes:
        is_durable: The transaction must be synced to disk.
        messages: Pairs of a replica index and a message, in the order of sending.
        share_deadlines: By round id, the site's time after which its shares must not be sent.
        ended_trial_ids: Trials whose checkpoints can be deleted.
        alarms: Evidence of a faulty or lying coordinator, for the site's administrator.
        notices: Reasons why the site declined a study, and faults of a peer.
    """

    entries: list[LedgerEntry] = field(default_factory=list)
    is_durable: bool = False
    messages: list[tuple[int, SiteMessage]] = field(default_factory=list)
    share_deadlines: dict[int, float] = field(default_factory=dict)
    trainings: list[TrainingBatch] = field(default_factory=list)
    ended_trial_ids: IntArray = field(default_factory=lambda: NO_IDS)
    study_ends: list[StudyEnd] = field(default_factory=list)
    alarms: list[str] = field(default_factory=list)
    notices: list[str] = field(default_factory=list)
