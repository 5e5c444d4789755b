"""Lets studies that are near their final stage borrow turns from others of the same priority.

Equal shares end all searches at once, and their confirmations then queue at the slowest sites,
which had none before. See journal/decisions/study-order.md.
"""

import math
from collections.abc import Collection, Iterable

import numpy as np

from blindtune.coordinator.state.study import Study
from blindtune.schema.arrays import FloatArray
from blindtune.search.budget import compute_nominal_epochs, plan_confirmations

# A study may borrow for at most the epochs of this many whole trainings.
_MAX_TRAINING_COUNT = 4
# A study lends this many seconds of slot time for each one that it uses in its own turns.
_LENDING_RATIO = 3.0


class TurnLending:
    """The lender pays for a lent turn, so the studies of other priorities keep their shares."""

    def __init__(self) -> None:
        # By study index, the cost that it may lend before its next own turn.
        self._credits: dict[int, float] = {}
        self._training_count = 0.0

    def start_step(self, study_indices: Collection[int], capacities: FloatArray) -> None:
        """A study may borrow for as many trainings as the median site gains on the slowest in one.

        `capacities` has the training rate of each responding site with a slot limit.
        """
        self._credits = {index: self._credits.get(index, 0.0) for index in study_indices}
        lead = np.median(capacities) / capacities.min() - 1 if len(capacities) else 0.0
        self._training_count = min(float(lead), _MAX_TRAINING_COUNT)

    def _predict_search_seconds(self, study: Study) -> float:
        """Return the nominal duration of the remaining search, or infinity if it may not borrow."""
        spec = study.spec
        epochs = min(compute_nominal_epochs(spec), spec.max_epochs or math.inf)
        epochs -= plan_confirmations(spec) * spec.rung_epochs[-1] + study.progress.assigned_epochs
        is_near = max(epochs, 0) < self._training_count * spec.rung_epochs[-1]
        return max(epochs, 0) * spec.seconds_per_epoch if is_near else math.inf

    def choose_borrower(self, lender: Study, studies: Iterable[Study]) -> Study:
        """Return the one of `studies` that gets the turn of `lender`, or else `lender`."""
        if self._credits[lender.index] <= 0:
            return lender
        peers = (study for study in studies if study.spec.priority == lender.spec.priority)
        return min([lender, *peers], key=self._predict_search_seconds)

    def record_turn(self, lender: Study, borrower: Study, cost: float) -> None:
        credit = self._credits[lender.index]
        self._credits[lender.index] = (
            min(credit, 0) + _LENDING_RATIO * cost if borrower is lender else credit - cost
        )
