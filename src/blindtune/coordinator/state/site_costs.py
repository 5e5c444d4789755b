"""What evaluations cost each site's privacy budget, for the log's mirror of the charges."""

import functools
import itertools

import numpy as np

from blindtune.coordinator.state.study import Study
from blindtune.protocol.costs import SURCHARGE_INDEX, compute_evaluation_costs
from blindtune.protocol.messages import SiteProfile
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray


def get_record_counts(profile: SiteProfile | None) -> dict[str, tuple[int, int, int]]:
    """Return, by dataset, the part of a profile that determines the costs."""
    budgets = {name: item.budget for name, item in profile.datasets.items()} if profile else {}
    return {
        name: (budget.validation_records, budget.positive_records, budget.negative_records)
        for name, budget in budgets.items()
    }


class SiteCosts:
    """Caches `compute_evaluation_costs` by study and site, for one roster."""

    def __init__(self) -> None:
        self._tables: dict[int, tuple[list[SiteProfile | None], FloatArray]] = {}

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
        selectors = np.eye(SURCHARGE_INDEX + 1, dtype=np.float32)[rungs]
        selectors[:, SURCHARGE_INDEX] = is_confirmation
        return np.asarray((is_charged.T @ selectors * self._get_costs(study, profiles)).sum(axis=1))

    def _get_costs(self, study: Study, profiles: list[SiteProfile | None]) -> FloatArray:
        """Return the costs per site, recomputed where a profile has changed."""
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
                    weight = study.population.weights[index] or 1.0
                    costs[index] = compute_costs(dataset.budget, weight)
            np.fmax(costs, 0, out=costs)
            cached_profiles[:] = profiles
        return costs
