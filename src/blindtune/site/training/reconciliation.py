"""Decides from a study's result which of its models is exported, and which are deleted. No I/O.

No decision is stored, so the models and the result can arrive in any order, and repeatedly.
"""

from collections.abc import Callable, Iterable
from typing import NamedTuple

from blindtune.site.training.failure_regions import is_same_choice
from blindtune.site.training.model_store import Model
from blindtune.site.training.study_table import StudyResult
from blindtune.site.training.training import Training


class Reconciliation(NamedTuple):
    """What to do with one study's models.

    Attributes:
        winning_model: It lacks files if every training of the winner diverged at this site.
        missing_winner: The site has to train it.
        damaged_models: They would outrank `winning_model`, and stay in case of a restore.
        obsolete_models: The site deletes them.
    """

    winning_model: Model | None
    missing_winner: Training | None
    damaged_models: list[Model]
    obsolete_models: list[Model]


def reconcile_models(
    result: StudyResult | None, models: Iterable[Model], is_intact: Callable[[Model], bool]
) -> Reconciliation:
    """A result deletes only models from before its `log_time`, so an outdated one is harmless.

    `is_intact` is called only for the winner's models, from the best one until it returns True.
    """
    if result is None or (winner := result.winner) is None:
        return Reconciliation(None, None, [], [])
    candidates, obsolete_models = [], []
    for model in models:
        if (rank := _rank_model(model, winner, result.confirmation_numbers)) is not None:
            candidates.append((rank, model))
        elif model.log_time < result.log_time:
            obsolete_models.append(model)
    ranking = [model for _, model in sorted(candidates, key=lambda item: item[0])]
    for index, model in enumerate(ranking):
        if not model.has_files or is_intact(model):
            # A model of format 3 can be the original, which no digest shows.
            spares = [item for item in ranking[index + 1 :] if not item.format_3]
            obsolete_models += [item for item in spares if item.log_time < result.log_time]
            return Reconciliation(model, None, ranking[:index], obsolete_models)
    return Reconciliation(None, winner, ranking, obsolete_models)


def _rank_model(
    model: Model, winner: Training, confirmation_numbers: tuple[int, ...]
) -> tuple[float, ...] | None:
    """Return a key that is lowest for the best model of `winner`, or None for another model."""
    own, origin = model.training, model.format_3
    is_same_trainer = own.requested_trainer_id == winner.requested_trainer_id
    if (
        not is_same_trainer
        or own.epochs != winner.epochs
        or not is_same_choice(own.params, winner.params)
    ):
        return None
    if origin:
        is_own_trial = origin.trial_number == winner.trial_number
    else:
        is_own_trial = (own.trial_number, own.trial_id) == (winner.trial_number, winner.trial_id)
    is_released = own.is_confirmation and own.trial_number in confirmation_numbers
    if not (is_own_trial or (is_released and model.has_files)):
        return None
    return (
        not model.has_files,
        model.has_diverged,
        bool(origin and origin.has_grown),
        not own.is_confirmation,
        not is_own_trial,
        own.trial_number,
        # The site reported its last confirmation of a trial. A later retraining is a replacement.
        -model.created_time if own.is_confirmation else model.created_time,
    )
