"""Lets studies that are near their final stage borrow turns from others of the same priority.

Equal shares end all searches at once, and their confirmations then queue at the slowest sites,
which had none before. See journal/decisions/study-order.md.
"""

import math
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass

import numpy as np

from blindtune.coordinator.scheduling.owner_shares import has_priority_limit
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.schema.arrays import FloatArray
from blindtune.search.budget import compute_nominal_epochs, plan_confirmations

# In whole trainings: the most that a study lends in all, and a borrower's longest remaining search.
# That counts the lender's trainings if they are longer, since its confirmation blocks the slots.
_MAX_TRAINING_COUNT = 4
# A study lends this many seconds of slot time for each one that it uses in its own turns.
_LENDING_RATIO = 3.0


def _compute_training_seconds(study: Study) -> float:
    return study.spec.rung_epochs[-1] * study.spec.seconds_per_epoch


def _compute_search_seconds(study: Study) -> float:
    """Return the planned training time that remains before the confirmations."""
    spec = study.spec
    epochs = min(compute_nominal_epochs(spec), spec.max_epochs or math.inf)
    epochs -= plan_confirmations(spec) * spec.rung_epochs[-1] + study.progress.assigned_epochs
    return max(epochs, 0) * spec.seconds_per_epoch


@dataclass
class _Loan:
    """A study has lent `cost`, and may lend up to `limit` before its next own turn."""

    cost: float = 0.0
    limit: float = 0.0


class TurnLending:
    """The lender pays for a lent turn, so the studies of other priorities keep their shares."""

    def __init__(self, state: CampaignState) -> None:
        self._state = state
        self._loans: dict[int, _Loan] = {}
        self._training_count = 0.0
        self._search_seconds: dict[int, float] = {}
        # By `_get_key`, shortest search first: all studies, and those that may borrow from any.
        self._rankings: dict[tuple[float, str | None], tuple[deque[Study], deque[Study]]] = {}

    def _get_key(self, study: Study) -> tuple[float, str | None]:
        """Another user's turns would take an owner beyond the quota's `max_priority`."""
        owner = study.definition.owner
        return study.spec.priority, owner if has_priority_limit(self._state, owner) else None

    def start_step(self, study_indices: Collection[int], capacities: FloatArray) -> None:
        """A study may borrow for as many trainings as the median site gains on the slowest in one.

        `capacities` has the training rate of each responding site with a slot limit.
        """
        self._loans = {index: self._loans.get(index) or _Loan() for index in study_indices}
        lead = np.median(capacities) / capacities.min() - 1 if len(capacities) else 0.0
        self._training_count = min(float(lead), _MAX_TRAINING_COUNT)

    def rank_borrowers(self, studies: Iterable[Study]) -> None:
        """Sort the step's waiting studies once. Their searches advance only after the step."""
        studies = list(studies)
        self._search_seconds = {study.index: _compute_search_seconds(study) for study in studies}
        self._rankings = defaultdict(lambda: (deque(), deque()))
        for study in sorted(studies, key=self._get_search_seconds):
            peers, short_peers = self._rankings[self._get_key(study)]
            peers.append(study)
            if self._is_short(study, study):
                short_peers.append(study)

    def _get_search_seconds(self, study: Study) -> float:
        return self._search_seconds[study.index]

    def _is_short(self, study: Study, lender: Study) -> bool:
        training_seconds = max(map(_compute_training_seconds, (study, lender)))
        return self._get_search_seconds(study) < self._training_count * training_seconds

    def choose_borrower(self, lender: Study, may_borrow: Callable[[Study], bool]) -> Study:
        """Return the ranked study that gets the turn of `lender`, or else `lender`.

        Once `may_borrow` is false for a study, it must stay false until the next ranking.
        """
        if (loan := self._loans[lender.index]).cost >= loan.limit:
            return lender
        candidates = [lender]
        for peers in self._rankings[self._get_key(lender)]:
            while peers and not may_borrow(peers[0]):
                peers.popleft()
            if peers and self._is_short(peers[0], lender):
                candidates.append(peers[0])
        return min(candidates, key=self._get_search_seconds)

    def record_turn(self, lender: Study, borrower: Study, cost: float, epochs: int) -> None:
        """Note that `borrower` has used the turn of `lender` for steps of `epochs` in all."""
        loan = self._loans[lender.index]
        if borrower is lender:
            max_cost = _MAX_TRAINING_COUNT * lender.spec.rung_epochs[-1] * cost / epochs
            loan.limit = min(min(loan.limit, loan.cost) + _LENDING_RATIO * cost, max_cost)
        else:
            loan.cost += cost
