"""Keeps the reservations of studies with `total_noise` ahead of their open evaluations.

While a quota or another study limits such a study, the sites enforce its reservation as its share.
Only they can, because they charge failed trainings and further attempts before the leader knows.
"""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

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
from blindtune.protocol import records
from blindtune.protocol.records import ShareRaised

_HOLDING_EVENTS = (
    *(records.QuotaSet, records.EqualQuotaSet, records.ChargesReported, records.SitesJoined),
    *(records.StudyCreated, records.StudyExtended, records.StudyStateChanged),
    *(ShareRaised, records.ShareFreed),
)


class Share(NamedTuple):
    """Fractions of a budget. See `StudyShares.margins`.

    Attributes:
        site_limits: By site index, where the other studies leave less than that.
        unit_cost: The fraction that one unit of precision costs. Each site's share depends on it.
    """

    reservation: float
    margin: float = 0.0
    site_limits: tuple[tuple[int, float], ...] = ()
    unit_cost: float = 0.0


class Reservations:
    """The leader's volatile state. Log each event of a method before taking the next.

    Attributes:
        shares: By study index, what the sites enforce. A reservation is infinite after a limit.
    """

    def __init__(self, state: CampaignState) -> None:
        self._state = state
        self.shares: dict[int, Share] = {}
        self._has_shares = False
        self._checked_versions: dict[int, tuple[float, ...]] = {}

    def record_reported_charges(self) -> None:
        """Call it also for new profiles, which change what the open evaluations cost."""
        self._checked_versions.clear()

    def create_raise_events(self) -> Iterator[ShareRaised]:
        """Cover the open evaluations, and a further attempt of the failed ones, if that is free."""
        state, costs = self._state, StudyCosts(self._state)
        for index in sorted(list_limited_indices(state)):
            if not (study := state.studies[index]).progress.open_count:
                continue
            version = len(study.trials), study.spent_precision, study.reserved_fraction
            if self._checked_versions.get(index) == version:
                continue
            self._checked_versions[index] = version
            required = _compute_required_fraction(state, costs, study)
            if required <= study.reserved_fraction:
                continue
            holdings = Holdings(state, study.dataset)
            free_quota = holdings.compute_free_quota(study.definition.owner)
            # The holding already includes charges beyond the reservation, so this can be negative.
            if (free_fraction := holdings.compute_free_fraction(study)) < 0:
                # The site that lacks it may pay only a part of the study's fraction.
                ratios = costs.compute_cost_ratios(study)[costs.select_declared(study)]
                free_fraction /= float(ratios[ratios > 0].min(initial=1))
            free_fraction = min(free_quota, free_fraction)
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

    def update_shares(self, events: Sequence[records.LogEvent]) -> set[int]:
        """Fit `shares` to the state after `events`. Return the indices whose share has changed.

        A site can have charges that the leader does not know yet, so a share also has a part of the
        free budget. Otherwise a site would decline evaluations although no limit is near.
        """
        state, previous = self._state, self.shares
        if self._has_shares and not any(isinstance(event, _HOLDING_EVENTS) for event in events):
            return set()
        self.shares, self._has_shares = dict.fromkeys(previous, Share(math.inf)), True
        holdings_by_name: dict[str, Holdings] = {}
        for study in map(state.studies.__getitem__, list_limited_indices(state)):
            if (name := study.terms.dataset) not in holdings_by_name:
                holdings_by_name[name] = Holdings(state, study.dataset)
            self.shares[study.index] = _compute_share(holdings_by_name[name], study)
        for index, share in previous.items():
            if state.studies[index].progress.state.is_terminal:
                self.shares[index] = share
        return {index for index, value in self.shares.items() if value != previous.get(index)}


def _compute_share(holdings: Holdings, study: Study) -> Share:
    reservation, limits = study.reserved_fraction, holdings.compute_site_limits(study)
    margin = min(holdings.compute_own_headroom(study), reservation)
    fractions = (reservation + margin) * holdings.costs.compute_share_factors(study)
    indices = np.flatnonzero(limits < fractions - TOLERANCE)
    site_limits = zip(indices.tolist(), limits[indices].round(12).tolist(), strict=True)
    return Share(reservation, margin, tuple(site_limits), holdings.costs.compute_unit_cost(study))


def _compute_required_fraction(state: CampaignState, costs: StudyCosts, study: Study) -> float:
    """Return the least reservation whose share pays for the open evaluations at every site."""
    rho = costs.compute_charged_rho(study)
    rho += state.get_rho_per_precision(study) * (failed := sum_failed_precision(state, study))
    units = costs.get_budgets(study.terms.dataset) * costs.compute_share_factors(study)
    fraction = float(np.max(rho[units > 0] / units[units > 0], initial=0))
    # A further attempt must fit the smaller part that is reserved at a site with lower costs.
    units = costs.get_budgets(study.terms.dataset) * costs.compute_cost_ratios(study) * (failed > 0)
    retry_fraction = float(np.max(rho[units > 0] / units[units > 0], initial=0))
    return max(fraction, min(retry_fraction, 2 * fraction))
