"""What evaluations cost each site's privacy budget, for the log's mirror of the charges."""

import functools
import itertools

import numpy as np

from blindtune.coordinator.state.study import Study
from blindtune.privacy.planner import is_usable_budget
from blindtune.protocol.costs import SURCHARGE_INDEX, compute_evaluation_costs
from blindtune.protocol.messages import SiteProfile
from blindtune.protocol.roster import Roster
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray

# Above any rounding of the costs.
_OUTLIER_RATIO = 1.01
_RUNG_SELECTORS = np.eye(SURCHARGE_INDEX + 1, dtype=np.float32)


def get_record_counts(profile: SiteProfile | None) -> dict[str, tuple[object, ...]]:
    """Return, by dataset, the part of a profile that determines the costs."""
    return {
        name: (
            item.budget.validation_records,
            item.budget.positive_records,
            item.budget.negative_records,
            {
                key: limits.shared_models
                for key, limits in item.trainer_limits.items()
                if limits.shared_models
            },
        )
        for name, item in (profile.datasets.items() if profile else ())
    }


def _has_equal_costs(old: SiteProfile, new: SiteProfile | None) -> bool:
    return old is new or get_record_counts(old) == get_record_counts(new)


def has_higher_costs(old: SiteProfile | None, new: SiteProfile) -> bool:
    """Return whether a release may cost a site a larger fraction of a budget than before."""
    if old is None:
        return True
    names = "rho_budget", "validation_records", "positive_records", "negative_records"
    return any(
        getattr(new.datasets[key].budget, name) < getattr(old.datasets[key].budget, name)
        for key in old.datasets.keys() & new.datasets.keys()
        for name in names
    )


def has_other_costs(old: SiteProfile | None, new: SiteProfile) -> bool:
    """Return whether a release may cost a site another fraction of a budget than before."""
    if old is None or not _has_equal_costs(old, new):
        return True
    return has_higher_costs(old, new) or has_higher_costs(new, old)


def list_rho_budgets(profiles: list[SiteProfile | None], dataset_name: str) -> FloatArray:
    """Return each site's budget, or 0 if it has no usable one."""
    datasets = (profile.datasets.get(dataset_name) if profile else None for profile in profiles)
    return np.array(
        [
            item.budget.rho_budget if item and is_usable_budget(item.budget) else 0.0
            for item in datasets
        ]
    )


def compute_rho_per_precision(study: Study, costs: FloatArray) -> FloatArray:
    """Return the most that each site pays for one unit of `Study.precision_budget`."""
    rung_count = len(study.rung_precisions)
    confirmation_costs = costs[:, rung_count - 1] + costs[:, SURCHARGE_INDEX]
    # A reduction over a short last axis would be ten times slower.
    rates = functools.reduce(np.maximum, costs.T[:rung_count] / study.rung_precisions[:, None])
    return np.asarray(np.maximum(rates, confirmation_costs / study.confirmation_precision))


def derive_outlier_indices(study: Study, profiles: list[SiteProfile | None]) -> tuple[int, ...]:
    """Return the sites that a new study's plan knew, and charges well above its share."""
    costs = SiteCosts().get_costs(study, profiles)
    planned_rho = study.precision_budget * compute_rho_per_precision(study, costs)
    shares = study.spec.budget_fraction * list_rho_budgets(profiles, study.terms.dataset)
    return tuple(np.flatnonzero((shares > 0) & (planned_rho > _OUTLIER_RATIO * shares)).tolist())


def select_outliers(study: Study, roster: Roster) -> BoolArray:
    """Return the study's outliers. One that has replaced its key has a later roster entry too."""
    names = {roster.sites[index].name for index in study.definition.outlier_indices}
    if not names:
        return np.zeros(roster.site_count, np.bool_)
    return np.array([site.name in names for site in roster.sites], np.bool_)


class SiteCosts:
    """Caches `compute_evaluation_costs` by study and site, for one roster."""

    def __init__(self) -> None:
        self._tables: dict[int, tuple[list[SiteProfile | None], FloatArray]] = {}
        self._latest_profiles: list[SiteProfile | None] = []
        self._priced_profiles: list[SiteProfile | None] = []

    def remove_study(self, study_index: int) -> None:
        self._tables.pop(study_index, None)

    def compute_rho(
        self,
        study: Study,
        profiles: list[SiteProfile | None],
        rungs: IntArray,
        is_confirmation: BoolArray,
        is_charged: BoolArray,
    ) -> FloatArray:
        """Return each site's total charge. `is_charged` has the shape (evaluations, sites)."""
        # One row per evaluation selects its entries of `compute_evaluation_costs`.
        selectors = _RUNG_SELECTORS[rungs]
        selectors[:, SURCHARGE_INDEX] = is_confirmation
        counts = is_charged.view(np.uint8).astype(np.float32).T @ selectors
        return np.asarray((counts * self.get_costs(study, profiles)).sum(axis=1))

    def _get_priced_profiles(self, profiles: list[SiteProfile | None]) -> list[SiteProfile | None]:
        """Keep each site's earlier profile if it has the same costs, as it does at a failover."""
        if self._latest_profiles != profiles:
            pairs = itertools.zip_longest(self._priced_profiles, profiles)
            self._latest_profiles = list(profiles)
            self._priced_profiles = [
                old if old and _has_equal_costs(old, new) else new for old, new in pairs
            ]
        return self._priced_profiles

    def get_costs(self, study: Study, profiles: list[SiteProfile | None]) -> FloatArray:
        """Return the costs per site, recomputed where a site's record counts have changed."""
        profiles = self._get_priced_profiles(profiles)
        if study.index not in self._tables:
            self._tables[study.index] = [], np.zeros((len(profiles), SURCHARGE_INDEX + 1))
        cached_profiles, costs = self._tables[study.index]
        if cached_profiles != profiles:
            # Most sites declare one of a few budgets, and exact costs take 40 microseconds each.
            compute_costs = functools.cache(
                functools.partial(compute_evaluation_costs, study.terms)
            )
            for index, (old, new) in enumerate(itertools.zip_longest(cached_profiles, profiles)):
                if new and new != old and (dataset := new.datasets.get(study.terms.dataset)):
                    is_active = study.dataset.active_mask[index]
                    weight = study.usual_weights[index] if is_active else 1.0
                    is_untrusted = dataset.distrusts_study(study.terms)
                    costs[index] = compute_costs(dataset.budget, weight, is_untrusted)
            np.fmax(costs, 0, out=costs)
            cached_profiles[:] = profiles
        return costs
