"""Rule 1: the one predicate for whether some sites can serve a study. Any replica can ask it."""

from collections.abc import Iterable
from functools import cached_property

import numpy as np

from blindtune.coordinator.scheduling.groups import Groups
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.privacy.exposure import MAX_EXPOSURE_BUDGET, ExposureBalances
from blindtune.protocol.plan_builder import ReleaseEstimate, estimate_release
from blindtune.schema.arrays import BoolArray, IntArray

# A release is useless if split groups raise its noise by this ratio, and to this part of the range.
_MAX_NOISE_RATIO, _MAX_MEAN_NOISE = 4.0, 0.1


class Serving:
    """A view of `state` under one roster. Its caches last until `clear_balances`."""

    def __init__(self, state: CampaignState) -> None:
        self._state = state
        self._balances: dict[str, ExposureBalances] = {}
        self._splittable: dict[str, BoolArray] = {}
        self._estimates: dict[tuple[object, ...], ReleaseEstimate | None] = {}

    @cached_property
    def groups(self) -> dict[str, Groups]:
        roster = self._state.roster
        size = roster.minimum_cohort_size
        return {dataset.name: Groups(dataset, size) for dataset in roster.datasets}

    def get_balances(self, dataset_name: str) -> ExposureBalances:
        if dataset_name not in self._balances:
            studies = self._state.running_studies.values()
            self._balances[dataset_name] = self._compute_balances(dataset_name, studies)
        return self._balances[dataset_name]

    def select_splittable(self, dataset_name: str) -> BoolArray:
        """Return `ExposureBalances.can_split`, which needs no pass over the running studies."""
        if dataset_name not in self._splittable:
            self._splittable[dataset_name] = self._compute_balances(dataset_name, ()).can_split
        return self._splittable[dataset_name]

    def _compute_balances(self, dataset_name: str, studies: Iterable[Study]) -> ExposureBalances:
        state = self._state
        balances = state.exposure.get_balances(dataset_name, state.profiles, studies)
        # A site that has never connected must not count as one that has spent its budget.
        is_unknown = np.array([profile is None for profile in state.profiles])
        balances.budgets[is_unknown] = balances.remaining[is_unknown] = MAX_EXPOSURE_BUDGET
        return balances

    def clear_balances(self) -> None:
        self._balances.clear()
        self._splittable.clear()
        self._estimates.clear()

    def can_serve(self, study: Study, sites: BoolArray) -> bool:
        """Return whether `sites` have an affordable cohort whose release would be useful."""
        terms, groups, estimates = study.terms, self.groups[study.terms.dataset], self._estimates
        if groups.count_whole(sites) >= groups.minimum_size:
            return True
        noise, balances = terms.total_noise[0], self.get_balances(terms.dataset)
        if (key := (terms.dataset, sites.tobytes(), noise, terms.site_weights)) not in estimates:
            estimates[key] = estimate_release(
                groups.dataset, sites, groups.minimum_size, noise, balances, terms.site_weights
            )
        return (estimate := estimates[key]) is not None and (
            estimate.noise_ratio <= _MAX_NOISE_RATIO or estimate.mean_noise <= _MAX_MEAN_NOISE
        )

    def find_awaited_sites(self, study: Study, connected: BoolArray) -> IntArray:
        """Return the absent members of the study's dataset, if the others cannot serve it."""
        is_absent = study.dataset.active_mask & ~connected
        return np.flatnonzero(is_absent & (not self.can_serve(study, connected)))
