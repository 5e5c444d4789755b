"""Keeps the reservations of studies with `total_noise` ahead of their open evaluations.

While a quota or another study limits such a study, the sites enforce its reservation as its share.
Only they can, because they charge failed trainings and further attempts before the leader knows.
"""

from collections.abc import Iterator

import numpy as np

from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.coordinator.studies.holdings import (
    TOLERANCE,
    Holdings,
    StudyCosts,
    list_limited_indices,
)
from blindtune.coordinator.studies.site_shares import sum_failed_precision
from blindtune.protocol.records import ShareRaised


class Reservations:
    """The leader's volatile state. Log each event of a method before taking the next."""

    def __init__(self, state: CampaignState) -> None:
        self._state = state
        self._announced_indices = list_limited_indices(state)
        self._checked_versions: dict[int, tuple[float, ...]] = {}

    def record_reported_charges(self) -> None:
        self._checked_versions.clear()

    def create_raise_events(self) -> Iterator[ShareRaised]:
        """Cover the open evaluations, and a further attempt of the failed ones, if that is free."""
        state = self._state
        for index in sorted(list_limited_indices(state)):
            if not (study := state.studies[index]).progress.open_count:
                continue
            version = len(study.trials), study.spent_precision, study.reserved_fraction
            if self._checked_versions.get(index) == version:
                continue
            self._checked_versions[index] = version
            if (required := _compute_required_fraction(state, study)) <= study.reserved_fraction:
                continue
            holdings = Holdings(state, study.dataset)
            free_quota = holdings.compute_free_quota(study.definition.owner)
            # The holding already includes charges beyond the reservation, so this can be negative.
            free_fraction = min(free_quota, holdings.compute_free_fraction(study))
            fraction = min(required, holdings.held_fractions[index] + free_fraction + TOLERANCE / 2)
            if fraction > study.reserved_fraction + TOLERANCE:
                yield ShareRaised(index, fraction)

    def create_initial_events(self, previous_indices: set[int]) -> Iterator[ShareRaised]:
        """A study that a command has just limited keeps what it has opened without a limit."""
        state, costs = self._state, StudyCosts(self._state)
        for index in sorted(list_limited_indices(state) - previous_indices):
            study = state.studies[index]
            if (fraction := costs.compute_fraction(study)) > study.reserved_fraction:
                yield ShareRaised(index, fraction)

    def collect_changed_indices(self) -> set[int]:
        """Return the unfinished studies whose limit has begun or ended since the last call."""
        state, previous = self._state, self._announced_indices
        self._announced_indices = list_limited_indices(state)
        changed = previous ^ self._announced_indices
        return {index for index in changed if not state.studies[index].progress.state.is_terminal}


def _compute_required_fraction(state: CampaignState, study: Study) -> float:
    """Return the least reservation whose share pays for the open evaluations at every site."""
    costs = StudyCosts(state)
    rho = costs.compute_charged_rho(study)
    rho += state.get_rho_per_precision(study) * sum_failed_precision(state, study)
    units = costs.get_budgets(study.terms.dataset) * costs.compute_share_factors(study)
    return float(np.max(rho[units > 0] / units[units > 0], initial=0))
