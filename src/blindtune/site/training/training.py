"""What one training is asked to do, and what it yields."""

from typing import Any, NamedTuple

import msgspec

from blindtune.protocol.messages import StudyTerms
from blindtune.protocol.roster_datasets import DEFAULT_DATASET
from blindtune.schema.space import SearchSpace
from blindtune.site.core.effects import TrainingBatch
from blindtune.site.training.checkpoints import compute_path_key

SEED_LIMIT = 2**31


class TrainerId(NamedTuple):
    dataset: str
    name: str

    def __str__(self) -> str:
        return self.name if self.dataset == DEFAULT_DATASET else f"{self.dataset}/{self.name}"


class Training(msgspec.Struct, frozen=True, kw_only=True):
    """One configuration to train up to `epochs`. The defaults are those of a local check.

    Attributes:
        metrics: The tuned metric and any reported ones. Empty for a trainer's own score.
    """

    trainer_id: TrainerId
    params: dict[str, Any]
    epochs: int
    metrics: tuple[str, ...] = ()
    study_name: str = ""
    trial_number: int = 0
    trial_id: int = 0

    @property
    def configuration_key(self) -> str:
        """Ties a checkpoint to what was trained, whatever trial id it had."""
        return compute_path_key(self.trainer_id.name, self.params)

    @property
    def seed(self) -> int:
        """The same at every rung and site of a trial."""
        return int(compute_path_key(self.study_name, self.trial_id), 16) % SEED_LIMIT


class Scores(NamedTuple):
    """A training's result.

    Attributes:
        values: One per metric, or the trainer's own score.
        problem: A likely mistake in the trainer or the policy. It depends on the site's records, so
            it may only reach the site's administrator.
        seconds: The time from the training's start until it had these scores.
    """

    values: tuple[float, ...]
    has_diverged: bool
    problem: str | None = None
    seconds: float = 0.0


class Evaluation(NamedTuple):
    """`rung_epochs` has the `epochs` of each call of the trainer since the trial's start."""

    evaluation_id: int
    trial_id: int
    is_confirmation: bool
    training: Training
    study_index: int
    rung_epochs: tuple[int, ...]


def create_training(
    terms: StudyTerms, params: dict[str, Any], epochs: int, trial_number: int, is_confirmation: bool
) -> Training:
    reported_metrics = terms.reported_metrics if is_confirmation else ()
    return Training(
        trainer_id=TrainerId(terms.dataset, terms.trainer),
        params=params,
        epochs=epochs,
        metrics=(terms.metric, *reported_metrics) if terms.metric else (),
        study_name=terms.name,
        trial_number=trial_number,
    )


def list_evaluations(batch: TrainingBatch) -> list[Evaluation]:
    terms, evaluations = batch.terms, []
    for row, params in enumerate(SearchSpace(terms.search_space).decode_params(batch.codes)):
        epochs, number = int(batch.epochs[row]), int(batch.trial_numbers[row])
        is_confirmation = bool(batch.is_confirmation[row])
        training = create_training(terms, params, epochs, number, is_confirmation)
        evaluation_id, trial_id = int(batch.evaluation_ids[row]), int(batch.trial_ids[row])
        training = msgspec.structs.replace(training, trial_id=trial_id)
        is_one_call = is_confirmation and epochs == terms.rung_epochs[-1]
        earlier = [] if is_one_call else [end for end in terms.rung_epochs if end < epochs]
        evaluations.append(
            Evaluation(
                evaluation_id, trial_id, is_confirmation, training, terms.index, (*earlier, epochs)
            )
        )
    return evaluations
