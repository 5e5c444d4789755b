"""The settings of one benchmark run, and its budget of epochs."""

import math

import msgspec
import numpy as np

RUNG_EPOCHS = (1, 3, 9, 27)
REDUCTION_FACTOR = 3


class RunSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Everything that determines a run.

    Attributes:
        method: A key of `runner.METHODS`, or a reference of the same form as their values.
        first_rung: The index in `RUNG_EPOCHS` at which every method's trials start. It does not
            change the budget of epochs.
        budget_fraction: The study's share of the sites' privacy budgets, which are those of a
            default scenario.
        training_slots: Concurrent trainings per site; 0 is unlimited.
        offline_count: How many random sites are offline throughout. The peers ignore this,
            `training_slots` and `dropout_probability`.
    """

    problem: str
    method: str = "blindtune"
    seed: int = 0
    trial_count: int = 100
    concurrent_trials: int = 4
    site_count: int = 240
    budget_fraction: float = 1 / 40
    seconds_per_epoch: float = 10.0
    training_slots: int = 0
    dropout_probability: float = 0.0
    offline_count: int = 0
    first_rung: int = 0

    @property
    def rung_epochs(self) -> tuple[int, ...]:
        return RUNG_EPOCHS[self.first_rung :]

    def compute_evaluation_counts(self) -> list[int]:
        """Return the evaluations per rung of successive halving over `trial_count` trials."""
        rungs = range(len(RUNG_EPOCHS))
        return [math.ceil(self.trial_count / REDUCTION_FACTOR**rung) for rung in rungs]

    def compute_epoch_budget(self) -> int:
        """Return the epochs of those evaluations. Every method gets this many."""
        return int(np.diff(RUNG_EPOCHS, prepend=0) @ self.compute_evaluation_counts())
