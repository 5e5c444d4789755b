"""What the sites that distrust a new study's shared models can pay, and how long they take."""

import math
from collections.abc import Sequence

import numpy as np
from msgspec.structs import asdict

from blindtune.coordinator.leader.jobs import find_layout_refusals
from blindtune.coordinator.scheduling.serving import Serving
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.exposure import select_distrusting_sites
from blindtune.coordinator.state.site_costs import select_outliers
from blindtune.coordinator.state.study import Study
from blindtune.metrics.blocks import check_block_metric
from blindtune.privacy.exposure import UNTRUSTED_MODEL_FACTOR, UNTRUSTED_MODEL_RESERVE
from blindtune.privacy.planner import (
    DistrustingBudget,
    SiteBudget,
    count_planned_values,
    count_regular_sites,
)
from blindtune.protocol.roster_datasets import Dataset
from blindtune.schema.arrays import BoolArray, FloatArray
from blindtune.schema.errors import InputError
from blindtune.schema.study import StudySpec

# A plan's rounding margin leaves less than this fraction of its share unspent.
_NEGLIGIBLE_FRACTION = 1e-4


def _compute_available_exposure(
    state: CampaignState, dataset_name: str, budget_fraction: float
) -> FloatArray:
    """Return each site's share of the exposure that untrusted models may use, or what is left."""
    balances = state.exposure.get_balances(dataset_name, state.profiles)
    usable = (1 - UNTRUSTED_MODEL_RESERVE) * balances.budgets
    remaining = balances.remaining - UNTRUSTED_MODEL_RESERVE * balances.budgets
    for study in state.studies:
        if study.spec.shared_models and not study.progress.state.is_terminal:
            is_paying = select_distrusting_sites(study.terms, dataset_name, state.profiles)
            is_paying &= study.terms.dataset == dataset_name
            # The log charges an open evaluation only at its plan.
            precision = study.progress.open_count * study.confirmation_precision
            if study.precision_budget < math.inf:
                precision += study.precision_budget - study.spent_precision
            claims = np.minimum(
                UNTRUSTED_MODEL_FACTOR * precision, study.spec.budget_fraction * usable
            )
            remaining -= is_paying * claims
    remaining[remaining < _NEGLIGIBLE_FRACTION * usable] = 0
    return np.minimum(budget_fraction * usable, remaining)


def find_model_refusals(state: CampaignState, dataset: Dataset, spec: StudySpec) -> dict[int, str]:
    """Return, by site index, why a site cannot score the study's models."""
    if spec.shared_models is None:
        return {}
    available = _compute_available_exposure(state, dataset.name, 1)
    refusals = find_layout_refusals(state, dataset, spec.trainer, spec.compared_models.values())
    is_paying = select_distrusting_sites(spec, dataset.name, state.profiles) & dataset.active_mask
    for index, profile in enumerate(state.profiles):
        if not (profile and is_paying[index]):
            continue
        if not available[index]:
            refusals[index] = "do not trust the models, and have no exposure budget left for them"
        try:
            for name in filter(None, spec.released_metrics):
                check_block_metric(name, profile.datasets[dataset.name].budget)
        except InputError as error:
            refusals[index] = f"decline it because {error}"
    return refusals


def compute_exposure_charge(study: Study) -> float:
    """Return what the whole study costs a site that distrusts its models."""
    return UNTRUSTED_MODEL_FACTOR * float(study.rung_precisions @ count_planned_values(study.spec))


def select_unaffordable_sites(state: CampaignState, study: Study) -> BoolArray:
    """Return the distrusting sites that the plan has disregarded, and that cannot pay for it."""
    spec, name = study.spec, study.dataset.name
    available = _compute_available_exposure(state, name, 1)
    if spec.name in state.studies_by_name:  # The balances reflect the study itself.
        budgets = state.exposure.get_balances(name, state.profiles).budgets
        available = (1 - UNTRUSTED_MODEL_RESERVE) * budgets
    is_paying = select_distrusting_sites(spec, name, state.profiles)
    is_paying &= select_outliers(study, state.roster)
    return np.asarray(is_paying & (available < compute_exposure_charge(study)))


def require_paying_sites(state: CampaignState, study: Study, may_serve: BoolArray) -> None:
    """Refuse a study that needs the groups of `select_unaffordable_sites`."""
    is_unaffordable = select_unaffordable_sites(state, study) & may_serve
    if is_unaffordable.any() and not Serving(state).can_serve(study, may_serve & ~is_unaffordable):
        raise InputError(
            f"{is_unaffordable.sum()} sites do not trust the models, and cannot pay an exposure of "
            f"{compute_exposure_charge(study):.3g}; without them too few groups are whole, so have "
            "them trust the models' supplier or digests"
        )


def limit_budgets(
    state: CampaignState, dataset_name: str, spec: StudySpec, budgets: Sequence[SiteBudget | None]
) -> list[SiteBudget | None]:
    """Return `budgets` with a `DistrustingBudget` for each site that pays exposure."""
    available = _compute_available_exposure(state, dataset_name, spec.budget_fraction).tolist()
    is_paying = select_distrusting_sites(spec, dataset_name, state.profiles)
    return [
        DistrustingBudget(**asdict(budget), available_exposure=amount)
        if budget and pays
        else budget
        for budget, amount, pays in zip(budgets, available, is_paying, strict=True)
    ]


def find_scoring_seconds(
    state: CampaignState, dataset_name: str, spec: StudySpec, budgets: Sequence[SiteBudget | None]
) -> float:
    """Return `StudyCreated.scoring_seconds`. As for the noise, a few outliers do not count."""
    seconds = []
    for profile, budget in zip(state.profiles, budgets, strict=True):
        if profile and budget and spec.shared_models:
            limits = profile.datasets[dataset_name].trainer_limits.get(spec.trainer)
            shared = limits and isinstance(budget, DistrustingBudget) and limits.shared_models
            seconds.append(shared.untrusted_seconds if shared else 0.0)
    count = count_regular_sites(len(seconds), state.roster.minimum_cohort_size)
    # A comparison's first model waits for the second, which may need the same slot.
    return max(sorted(seconds)[:count], default=0.0) * (len(spec.compared_models) or 1)
