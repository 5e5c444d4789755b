"""What one training is asked to do, and what it yields."""

from fnmatch import fnmatchcase
from typing import Any, NamedTuple, Self

import msgspec

from blindtune.crypto.keys import compute_mac
from blindtune.metrics.measurements import OWN_SCORE_NAME
from blindtune.protocol.messages import LogPosition, StudyTerms
from blindtune.protocol.roster_datasets import DEFAULT_DATASET
from blindtune.protocol.trial_table import NUMBERS_PER_ROSTER_VERSION
from blindtune.schema.space import SearchSpace
from blindtune.site.core.effects import TrainingBatch
from blindtune.site.policy import SitePolicy
from blindtune.site.training.directories import compute_path_key

SEED_LIMIT = 2**31
# No study has as many trials under one roster version.
WINNER_NUMBER_OFFSET = NUMBERS_PER_ROSTER_VERSION // 2


class TrainerId(NamedTuple):
    dataset: str
    name: str

    def __str__(self) -> str:
        return self.name if self.dataset == DEFAULT_DATASET else f"{self.dataset}/{self.name}"


class StudyId(NamedTuple):
    """`creation_id` differs for a study that is created again after a log restore."""

    name: str
    creation_id: bytes

    @property
    def path_key(self) -> str:
        """A study of 0.3.0 or earlier has no `creation_id`, and keeps the key of its name."""
        suffix = f"-{compute_path_key(self.creation_id)}" if self.creation_id else ""
        return compute_path_key(self.name) + suffix


class LogTime(NamedTuple):
    """Orders the positions of all logs, since a restored log gets a higher roster version."""

    roster_version: int
    entry_index: int

    @classmethod
    def from_position(cls, position: LogPosition) -> Self:
        """An empty ledger has no roster version, and the first is 1."""
        return cls(max(position.roster_version, 1), position.index)


class Training(msgspec.Struct, frozen=True, kw_only=True):
    """One configuration to train up to `epochs`. The defaults are those of a local check.

    Attributes:
        metrics: The tuned metric, then the tracked and the reported ones. A trainer's own score is
            `OWN_SCORE_NAME`, and is omitted if it is the only one.
        trainer_version: The version that the study pins.
        requested_name: The study's trainer, if `trainer_id` is the entry of a previous version.
        log_time: At which the site was asked for it. None for a check, and up to format 4.
    """

    trainer_id: TrainerId
    params: dict[str, Any]
    epochs: int
    metrics: tuple[str, ...] = ()
    study_name: str = ""
    trial_number: int = 0
    trial_id: int = 0
    study_creation_id: bytes = b""
    is_confirmation: bool = False
    is_unconfirmed_winner: bool = False
    trainer_version: str | None = None
    requested_name: str | None = None
    log_time: LogTime | None = None

    @property
    def trainer_trial_number(self) -> int:
        """An unconfirmed winner's trial has ended early, so its settings run as a new one (P3)."""
        return self.trial_number + WINNER_NUMBER_OFFSET * self.is_unconfirmed_winner

    @property
    def study_id(self) -> StudyId:
        return StudyId(self.study_name, self.study_creation_id)

    @property
    def requested_trainer_id(self) -> TrainerId:
        """A trial keeps its checkpoint and its model when its code moves to another entry."""
        return self.trainer_id._replace(name=self.requested_name or self.trainer_id.name)

    @property
    def configuration_key(self) -> str:
        return compute_path_key(self.requested_trainer_id.name, self.params)

    @property
    def trial_key(self) -> str:
        """Covers the study, the dataset and every argument of the trainer but the epochs."""
        trial = self.trial_number, self.trial_id, sorted(self.params.items())
        return compute_path_key(self.study_id, self.requested_trainer_id, trial)

    @property
    def format_4_seed(self) -> int:
        """The seed of a checkpoint or model that records none. It was the same at every site."""
        return int(compute_path_key(self.study_name, self.trial_id), 16) % SEED_LIMIT

    def derive_seed(self, seed_key: bytes) -> int:
        """Return this site's seed of the trial, so that a release averages over many seeds.

        Without the site's secret `seed_key`, the coordinator cannot select trial ids at which a
        site's mates diverge. A new roster lets it use an id again, but not a number.
        See journal/decisions/seed-per-site.md.
        """
        message = compute_path_key(self.study_name, self.trial_id, self.trial_number).encode()
        return int.from_bytes(compute_mac(seed_key, message)) % SEED_LIMIT


class Scores(NamedTuple):
    """A training's result.

    Attributes:
        values: One per metric, or the trainer's own score.
        problem: A likely mistake in the trainer or the policy. It depends on the site's records, so
            it may only reach the site's administrator.
        seconds: The time from the training's start until it had these scores.
        has_lost_model: The result, or every prediction, is NaN. The trainer may have stopped early,
            so its checkpoint is invalid, and the trial has the worst score at every later rung.
        has_logits: Some of the predictions are no probabilities.
        problem_if_logits: What remains of `problem` if the predictions are small logits.
        padding_problem: A class has fewer records than declared. `problem` ranks it last.
        nan_fraction: The highest fraction of records with a NaN prediction at any rung so far.
    """

    values: tuple[float, ...]
    has_diverged: bool
    problem: str | None = None
    seconds: float = 0.0
    has_lost_model: bool = False
    has_logits: bool = False
    problem_if_logits: str | None = None
    padding_problem: str | None = None
    nan_fraction: float = 0.0


class Evaluation(NamedTuple):
    """`rung_epochs` has the `epochs` of each call of the trainer since the trial's start.

    Attributes:
        is_retry: The next call follows a failed one, so its failure is final.
    """

    evaluation_id: int
    trial_id: int
    is_confirmation: bool
    training: Training
    study_index: int
    rung_epochs: tuple[int, ...]
    is_retry: bool = False


def create_training(
    terms: StudyTerms,
    params: dict[str, Any],
    epochs: int,
    trial_number: int,
    is_confirmation: bool,
    trial_id: int = 0,
) -> Training:
    extra_metrics = terms.tracked_metrics + terms.reported_metrics * is_confirmation
    has_metrics = terms.metric or extra_metrics
    return Training(
        trainer_id=TrainerId(terms.dataset, terms.trainer),
        params=params,
        epochs=epochs,
        metrics=(terms.metric or OWN_SCORE_NAME, *extra_metrics) if has_metrics else (),
        study_name=terms.name,
        trial_number=trial_number,
        trial_id=trial_id,
        study_creation_id=terms.creation_id,
        is_confirmation=is_confirmation,
        trainer_version=terms.trainer_version,
    )


def find_policy_violation(policy: SitePolicy, training: Training) -> str | None:
    """Return why `policy` forbids a training that was requested under an earlier policy."""
    name, trainer_id = training.study_name, training.trainer_id
    if name and not any(fnmatchcase(name, pattern) for pattern in policy.allowed_studies):
        return f"study {name!r} does not match allowed_studies"
    if trainer_id not in policy.list_trainers():
        return f"trainer {trainer_id} is not in the policy"
    return policy.get_trainer(*trainer_id).find_violation(training.params, training.epochs)


def list_evaluations(batch: TrainingBatch, log_time: LogTime) -> list[Evaluation]:
    terms, evaluations = batch.terms, []
    for row, params in enumerate(SearchSpace(terms.search_space).decode_params(batch.codes)):
        epochs, number = int(batch.epochs[row]), int(batch.trial_numbers[row])
        is_confirmation = bool(batch.is_confirmation[row])
        evaluation_id, trial_id = int(batch.evaluation_ids[row]), int(batch.trial_ids[row])
        training = create_training(terms, params, epochs, number, is_confirmation, trial_id)
        training = msgspec.structs.replace(training, log_time=log_time)
        is_one_call = is_confirmation and epochs == terms.rung_epochs[-1]
        earlier = [] if is_one_call else [end for end in terms.rung_epochs if end < epochs]
        calls, is_retry = (*earlier, epochs), bool(batch.is_retry[row])
        evaluations.append(
            Evaluation(
                evaluation_id, trial_id, is_confirmation, training, terms.index, calls, is_retry
            )
        )
    return evaluations
