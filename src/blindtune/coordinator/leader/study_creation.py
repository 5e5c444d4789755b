"""Checks a new or extended study against what the sites offer, and plans its noise and budget."""

import math
from fnmatch import fnmatchcase

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.metrics.catalog import parse_metric
from blindtune.metrics.weights import equalize_weights
from blindtune.privacy.planner import MAX_USEFUL_NOISE, count_planned_values, plan_study
from blindtune.protocol import records
from blindtune.protocol.messages import SiteProfile
from blindtune.protocol.roster_datasets import Dataset
from blindtune.schema.api import StudyConflictError, UnavailableError
from blindtune.schema.errors import InputError
from blindtune.schema.study import MAX_STUDY_COUNT, StudySpec


def create_study(
    state: CampaignState, spec: StudySpec, owner: str | None
) -> records.StudyCreated | None:
    """Return the event that creates the study, or None if it exists."""
    if existing := state.studies_by_name.get(spec.name):
        if existing.definition.spec != spec:
            raise StudyConflictError(f"study {spec.name!r} exists with a different definition")
        return None
    if len(state.studies) >= MAX_STUDY_COUNT:
        raise StudyConflictError(f"the campaign has reached its limit of {MAX_STUDY_COUNT} studies")
    for name in spec.warm_start_names:
        if (source := state.studies_by_name.get(name)) is None:
            raise InputError(f"warm_start = {name!r} is not the name of a study")
        if source.spec.search_space.keys().isdisjoint(spec.search_space):
            raise InputError(f"warm_start = {name!r} has no setting in common with this study")
    dataset, cohort_size = _choose_dataset(state, spec), state.roster.minimum_cohort_size
    budgets = [
        profile.datasets[dataset.name].budget
        if profile and is_member and not _find_refusal(profile, dataset, spec)
        else None
        for profile, is_member in zip(state.profiles, dataset.active_mask, strict=True)
    ]
    if spec.total_noise is None and (count := len(budgets) - budgets.count(None)) < cohort_size:
        raise UnavailableError(
            f"{count} sites have connected and declared their budgets; "
            f"planning a study's noise needs at least K = {cohort_size}"
        )
    plan = plan_study(spec, budgets, dataset.group_indices, cohort_size)
    if spec.total_noise is None:
        _require_free_fraction(state, dataset, spec.budget_fraction)
        weights = equalize_weights(plan.site_weights, dataset.group_indices, dataset.active_mask)
        noise = plan.total_noise[-1] / weights[dataset.active_mask].sum()
        if noise > MAX_USEFUL_NOISE and not spec.allow_high_noise:
            raise InputError(
                f"a last-rung mean would have a noise of at least {noise:.2g} of score_range, and "
                f"above {MAX_USEFUL_NOISE} that hides the differences between trials; lower "
                "trial_count, raise budget_fraction, or set allow_high_noise = true"
            )
    return records.StudyCreated(spec, dataset=dataset.name, owner=owner, **plan._asdict())


def _find_refusal(profile: SiteProfile, dataset: Dataset, spec: StudySpec) -> str | None:
    """Return why a site with this profile does not serve the study."""
    if (declared := profile.datasets.get(dataset.name)) is None:
        return "lack the dataset in their policy"
    patterns = profile.allowed_studies
    if patterns is not None and not any(fnmatchcase(spec.name, each) for each in patterns):
        return f"do not have {spec.name!r} in allowed_studies"
    if declared.trainers is None:
        return None
    if (kinds := declared.trainers.get(spec.trainer)) is None:
        return (
            f"do not offer trainer {spec.trainer!r} (it is not in their policy, or it failed their "
            "check that it trains, resumes from its checkpoint and stays within score_range; see "
            "their `blindtune site status`)"
        )
    if spec.metric is None:
        return f"need a metric for trainer {spec.trainer!r}" if kinds else None
    for metric in (spec.metric, *spec.reported_metrics):
        if parse_metric(metric).kind not in kinds:
            return f"do not offer metric {metric!r}"
    return None


def _describe_shortage(state: CampaignState, dataset: Dataset, spec: StudySpec) -> str | None:
    """Return why fewer than K sites can serve the study. One that never connected might."""
    profiles = [state.profiles[index] for index in np.flatnonzero(dataset.active_mask)]
    refusals = [text for each in profiles if each and (text := _find_refusal(each, dataset, spec))]
    if len(profiles) - len(refusals) >= state.roster.minimum_cohort_size:
        return None
    causes = ", ".join(f"{refusals.count(text)} {text}" for text in dict.fromkeys(refusals))
    return f"of the {len(profiles)} sites of dataset {dataset.name!r}, {causes}"


def _choose_dataset(state: CampaignState, spec: StudySpec) -> Dataset:
    roster = state.roster
    datasets = [roster.get_dataset(spec.dataset)] if spec.dataset else roster.datasets
    shortages = {dataset.name: _describe_shortage(state, dataset, spec) for dataset in datasets}
    names = [name for name, shortage in shortages.items() if not shortage]
    if len(names) > 1:
        raise InputError(f"datasets {names} offer trainer {spec.trainer!r}; set dataset to one")
    if not names:
        causes = "; ".join(filter(None, shortages.values()))
        raise InputError(
            f"fewer than K = {roster.minimum_cohort_size} sites can serve the study: {causes}"
        )
    return roster.get_dataset(names[0])


def _require_free_fraction(state: CampaignState, dataset: Dataset, fraction: float) -> None:
    """Count the studies of every dataset that shares a budget with `dataset` at any site."""
    names = {dataset.name}
    for declared in (profile.datasets for profile in state.profiles if profile):
        if own := declared.get(dataset.name):
            names |= {name for name in declared if declared[name].budget_name == own.budget_name}
    studies = (study for study in state.studies if study.terms.dataset in names)
    free_fraction = 1 - sum(study.reserved_fraction for study in studies)
    if fraction > free_fraction + 1e-9:
        raise StudyConflictError(
            f"budget_fraction = {fraction:.4g} is more than the "
            f"{max(free_fraction, 0):.4g} that other studies have left"
        )


def plan_extension(state: CampaignState, study: Study, spec: StudySpec) -> records.StudyExtended:
    """Return the event that gives `study` the limits of `spec`, and the budget that they need."""
    precision, fraction = study.precision_budget, study.spec.budget_fraction
    if not precision:
        raise StudyConflictError(f"study {spec.name!r} was planned without any privacy budget")
    if precision < math.inf:
        remaining_count = max(spec.trial_count - study.progress.started_count, 1)
        counts = count_planned_values(replace(spec, trial_count=remaining_count, enqueued=()))
        precision = max(precision, study.spent_precision + float(study.rung_precisions @ counts))
        fraction *= precision / study.precision_budget
        _require_free_fraction(state, study.dataset, fraction - study.reserved_fraction)
    limits = spec.max_seconds, spec.max_epochs, spec.plateau_trials
    return records.StudyExtended(study.index, spec.trial_count, fraction, precision, *limits)
