"""How much of the sites' budgets each study and each user holds."""

import functools
from collections.abc import Iterable, Sequence

import numpy as np

from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.site_costs import list_rho_budgets
from blindtune.coordinator.state.study import Study
from blindtune.deployment.names import join_names
from blindtune.metrics.catalog import count_effective_records
from blindtune.privacy.planner import (
    compute_evaluation_counts,
    count_confirmations,
    count_regular_sites,
)
from blindtune.protocol.messages import SiteProfile
from blindtune.protocol.roster_datasets import Dataset
from blindtune.schema.arrays import FloatArray

_MAX_NAMED_STUDY_COUNT = 3


def list_competing_studies(state: CampaignState, dataset: Dataset) -> list[Study]:
    """Return the studies of every dataset that shares a budget with `dataset` at any site."""
    names = {dataset.name}
    for declared in (profile.datasets for profile in state.profiles if profile):
        if own := declared.get(dataset.name):
            names |= {name for name in declared if declared[name].budget_name == own.budget_name}
    return [study for study in state.studies if study.terms.dataset in names]


def compute_held_fractions(state: CampaignState, studies: Iterable[Study]) -> list[float]:
    """Return what each study has reserved or, if it has ended, spent.

    A study with `total_noise` has no share. It holds its cost at the last site that is no outlier.
    """
    estimator = ClaimEstimator(state.profiles)

    def compute_fraction(study: Study) -> float:
        if study.spec.total_noise is None:
            return study.reserved_fraction
        budgets = estimator.get_budgets(study.terms.dataset)
        rho = np.zeros(len(budgets)) + state.rho.study_rho.get(study.index, 0.0)
        if not study.progress.state.is_terminal:
            rho = np.maximum(rho, estimator.estimate_rho(study))
        is_declared = study.dataset.active_mask & (budgets > 0)
        fractions = np.sort(rho[is_declared] / budgets[is_declared])
        count = count_regular_sites(len(fractions), state.roster.minimum_cohort_size)
        return float(fractions[:count].max(initial=0.0))

    return list(map(compute_fraction, studies))


def describe_holdings(state: CampaignState, studies: Sequence[Study]) -> str:
    """Return sentences that name who holds what, the largest first, each after a space."""
    by_owner: dict[str | None, list[tuple[float, Study]]] = {}
    holdings = zip(compute_held_fractions(state, studies), studies, strict=True)
    for fraction, study in sorted(holdings, key=lambda holding: -holding[0]):
        if fraction:
            by_owner.setdefault(study.definition.owner, []).append((fraction, study))
    totals = {owner: sum(fraction for fraction, _ in items) for owner, items in by_owner.items()}
    descriptions = []
    for owner in sorted(totals, key=lambda owner: -totals[owner]):
        largest = by_owner[owner][:_MAX_NAMED_STUDY_COUNT]
        names = [
            f"{study.progress.state} study {study.spec.name!r} {fraction:.3g}"
            for fraction, study in largest
        ]
        names += [f"{count} more"] if (count := len(by_owner[owner]) - len(largest)) else []
        subject = "no user" if owner is None else f"user {owner!r}"
        descriptions.append(f"{totals[owner]:.3g} by {subject} ({', '.join(names)})")
    if not descriptions:
        return ""
    text = f" Held: {join_names(descriptions)}."
    if not all(study.progress.state.is_terminal for study in studies):
        text += " A study returns what it has not spent when it ends or is cancelled."
    return text


class ClaimEstimator:
    """Caches what the studies have in common."""

    def __init__(self, profiles: list[SiteProfile | None]) -> None:
        self._profiles = profiles
        self.get_budgets = functools.cache(functools.partial(list_rho_budgets, profiles))
        self._get_unit_costs = functools.cache(self._compute_unit_costs)

    def estimate_rho(self, study: Study) -> FloatArray:
        """Return each site's share or, with `total_noise`, the cost of successive halving."""
        spec, terms = study.spec, study.terms
        if spec.total_noise is None:
            return spec.budget_fraction * self.get_budgets(terms.dataset)
        precision = study.rung_precisions @ compute_evaluation_counts(spec)
        confirmation_count = count_confirmations(spec)
        if request := study.repeat_request:
            precision = (
                study.rung_precisions @ study.progress.charged_counts[: len(spec.rung_epochs)]
            )
            confirmation_count += request.count * (1 + (spec.baseline is not None))
        precision += confirmation_count * study.confirmation_precision
        precisions: FloatArray = precision * study.population.weights**2
        return precisions * self._get_unit_costs(terms.dataset, terms.metric)

    def _compute_unit_costs(self, name: str, metric: str | None) -> FloatArray:
        datasets = (profile.datasets.get(name) if profile else None for profile in self._profiles)
        counts = np.array(
            [count_effective_records(metric, item.budget) if item else 0 for item in datasets],
            float,
        )
        return np.asarray((counts > 0) / (2 * np.maximum(counts, 1) ** 2))
