"""Checks a new or extended study against what the sites offer, and plans its noise and budget."""

import itertools
import math
from collections import Counter
from collections.abc import Sequence
from fnmatch import fnmatchcase

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.leader.free_budget import (
    compute_extended_fraction,
    compute_reservation,
    require_budget,
    require_reported_charges,
)
from blindtune.coordinator.leader.jobs import require_source
from blindtune.coordinator.leader.model_plans import (
    find_model_refusals,
    find_scoring_seconds,
    limit_budgets,
    require_paying_sites,
)
from blindtune.coordinator.leader.policy_checks import PolicyChecks
from blindtune.coordinator.leader.quotas import require_allowed_priority
from blindtune.coordinator.leader.warm_start import select_warm_start_codes
from blindtune.coordinator.scheduling.serving import Serving
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.rho import compute_owner_digest
from blindtune.coordinator.state.shared_models import has_expired_files
from blindtune.coordinator.state.study import Study, StudyProgress
from blindtune.crypto.keys import compute_digest
from blindtune.metrics.catalog import parse_metric
from blindtune.metrics.measurements import is_measurement
from blindtune.privacy.accounting import check_score_ranges
from blindtune.privacy.exposure import MAX_TRIAL_VALUE_COUNT, compute_floor_factor
from blindtune.privacy.planner import count_planned_values, find_noise_problems, plan_study
from blindtune.protocol import records
from blindtune.protocol.messages import HASH_PREFIX_SIZE, DatasetProfile, SiteProfile
from blindtune.protocol.noise_floor import check_noise_floor
from blindtune.protocol.roster_datasets import Dataset
from blindtune.protocol.trainer_versions import choose_version, find_entry, map_versions_to_entries
from blindtune.schema.api import StudyConflictError, UnavailableError
from blindtune.schema.errors import InputError
from blindtune.schema.study import ANY_TRAINER_VERSION, MAX_STUDY_COUNT, RepeatRequest, StudySpec
from blindtune.search.budget import count_required_confirmations

DatasetChoice = tuple[Dataset, str | None, dict[int, str]]
# A choice runs in the leader's step, and examines every site of each dataset.
MAX_EXAMINED_DATASET_COUNT = 8


def create_study(
    state: CampaignState, spec: StudySpec, owner: str | None, now: float
) -> records.StudyCreated | None:
    """Return the event that creates the study, or None if it exists."""
    if existing := state.studies_by_name.get(spec.name):
        if not existing.definition.spec.is_same_definition(spec):
            raise StudyConflictError(f"study {spec.name!r} exists with a different definition")
        return None
    if len(state.studies) >= MAX_STUDY_COUNT:
        raise StudyConflictError(f"the campaign has reached its limit of {MAX_STUDY_COUNT} studies")
    require_allowed_priority(state, owner, spec.priority)
    check_score_ranges(spec.score_range, spec.released_metrics)
    for model in spec.compared_models.values():
        require_source(spec, model)
    epochs = spec.rung_epochs[0] + count_required_confirmations(spec) * spec.rung_epochs[-1]
    if spec.max_epochs is not None and spec.max_epochs < epochs:
        trainings = "it" if spec.baseline is None else "it and of the baseline"
        raise InputError(
            f"max_epochs = {spec.max_epochs} must be at least {epochs}: one trial, and a "
            f"confirmation of {trainings} with rung_epochs = {list(spec.rung_epochs)}"
        )
    for name in spec.warm_start_names:
        if (source := state.studies_by_name.get(name)) is None:
            raise InputError(f"warm_start = {name!r} is not the name of a study")
        if source.spec.search_space.keys().isdisjoint(spec.search_space):
            raise InputError(f"warm_start = {name!r} has no setting in common with this study")
    dataset, version, refusals = choose_dataset(state, spec)
    cohort_size = state.roster.minimum_cohort_size
    may_serve = dataset.active_mask.copy()
    may_serve[list(refusals)] = False
    budgets = [
        profile.datasets[dataset.name].budget if profile and is_serving else None
        for profile, is_serving in zip(state.profiles, may_serve, strict=True)
    ]
    if spec.shared_models:
        budgets = limit_budgets(state, dataset.name, spec, budgets)
    needs_budgets = spec.total_noise is None or spec.record_cap is not None
    if needs_budgets and (count := len(budgets) - budgets.count(None)) < cohort_size:
        raise UnavailableError(
            f"{count} sites have connected and declared their budgets; "
            f"planning a study's noise or weights needs at least K = {cohort_size}"
        )
    if version is None and spec.trainer_version is None:
        _require_simulated_trainers(state, dataset, spec.trainer)
    plan = plan_study(spec, budgets, dataset.group_indices, cohort_size)
    require_reported_charges(state, dataset, UnavailableError)
    if spec.total_noise:  # Its reservation disregards the same sites as a planned share would.
        planned_spec = replace(spec, total_noise=None)
        planned = plan_study(planned_spec, budgets, dataset.group_indices, cohort_size)
        plan = plan._replace(outlier_indices=planned.outlier_indices)
    for problem in find_noise_problems(
        spec, budgets, dataset.group_indices, cohort_size, may_serve
    ):
        option = (
            "give --allow-high-noise" if spec.compared_models else "set allow_high_noise = true"
        )
        raise InputError(f"{problem}, or {option}")
    digest = compute_digest(state.get_position().entry_hash, float(now).hex().encode())
    creation_id = digest[:HASH_PREFIX_SIZE] + compute_owner_digest(owner)
    event = records.StudyCreated(
        spec,
        dataset=dataset.name,
        owner=owner,
        creation_id=creation_id,
        trainer_version=version,
        has_common_seed=_detect_common_seed(state, dataset, spec, version),
        scoring_seconds=find_scoring_seconds(state, dataset.name, spec, budgets),
        warm_start_codes=select_warm_start_codes(state, spec),
        **plan._asdict(),
    )
    if spec.total_noise:
        study = _preview_study(state, replace(event, reserved_fraction=0.0))
        event = replace(event, reserved_fraction=compute_reservation(state, study))
    require_budget(state, study := _preview_study(state, event))
    if spec.shared_models:
        require_paying_sites(state, study, may_serve)
    return event


def _preview_study(state: CampaignState, event: records.StudyCreated) -> Study:
    progress = StudyProgress(state.time, reserved_fraction=event.reserved_fraction)
    study = Study(len(state.studies), event, progress, state.roster)
    study.limit_weights(state.profiles)
    return study


def _pin_trainer_version(state: CampaignState, dataset: Dataset, spec: StudySpec) -> str | None:
    if spec.trainer_version:
        return None if spec.trainer_version == ANY_TRAINER_VERSION else spec.trainer_version
    declared = _list_dataset_profiles(state, dataset)
    return choose_version(declared, spec.trainer, state.roster.minimum_cohort_size)


def _detect_common_seed(
    state: CampaignState, dataset: Dataset, spec: StudySpec, version: str | None
) -> bool:
    """Of a trainer's arguments, only `trial_number` is both new in a repeat and equal at all sites.

    A shared model's confirmations score one file, and simulated sites have no trainer or seed.
    """
    if spec.common_seed is not None:
        return spec.common_seed
    profiles = _list_dataset_profiles(state, dataset)
    if spec.shared_models or (profiles and all(item.trainers is None for item in profiles)):
        return False
    flags = [
        profile.trainer_limits[entry].may_read_trial_number
        for profile in profiles
        if version and (entry := find_entry(profile, spec.trainer, version))
    ]
    return any(flags) or not flags


def _list_dataset_profiles(state: CampaignState, dataset: Dataset) -> list[DatasetProfile]:
    profiles = [state.profiles[index] for index in np.flatnonzero(dataset.active_mask)]
    declared = [profile.datasets.get(dataset.name) for profile in profiles if profile]
    return list(filter(None, declared))


def _require_simulated_trainers(state: CampaignState, dataset: Dataset, trainer: str) -> None:
    """Only simulated sites declare no trainers, and they have no code that a study could pin."""
    declared = _list_dataset_profiles(state, dataset)
    if not declared or any(profile.trainers is not None for profile in declared):
        raise UnavailableError(
            f"no site has declared a version of trainer {trainer!r} that the study could pin; "
            "start or upgrade the sites first, or set trainer_version"
        )


def _find_declared_entry(declared: DatasetProfile, trainer: str, version: str | None) -> str | None:
    """A site whose profile has no version of `trainer`, as in format 4, might run any."""
    return find_entry(
        declared, trainer, version if map_versions_to_entries(declared, trainer) else None
    )


def _find_refusal(
    profile: SiteProfile, dataset: Dataset, spec: StudySpec, version: str | None
) -> str | None:
    """Return why a site with this profile does not serve the study."""
    if (declared := profile.datasets.get(dataset.name)) is None:
        return "lack the dataset in their policy"
    patterns = profile.allowed_studies
    if patterns is not None and not any(fnmatchcase(spec.name, glob) for glob in patterns):
        return f"do not have {spec.name!r} in allowed_studies"
    floor = declared.budget.minimum_total_noise
    if (
        spec.total_noise
        and (factor := compute_floor_factor(spec)) > 1
        and spec.total_noise < floor * factor
    ):
        return (
            f"need a total_noise above {floor * factor:.4g}, because a trial's rungs and metrics "
            f"have over {MAX_TRIAL_VALUE_COUNT} values"
        )
    if declared.trainers is None:
        return None
    if (entry := _find_declared_entry(declared, spec.trainer, version)) is None:
        return (
            f"do not run version {version} of trainer {spec.trainer!r} (`blindtune status` lists "
            f"the versions; set trainer_version = {ANY_TRAINER_VERSION!r} if each site has its own "
            "code on purpose)"
        )
    if (kinds := declared.trainers.get(entry)) is None:
        return (
            f"do not offer trainer {spec.trainer!r} (it is not in their policy, or it failed their "
            "check that it trains, resumes from its checkpoint and stays within score_range; see "
            "their `blindtune site status`)"
        )
    if spec.metric is None:
        return f"need a metric for trainer {spec.trainer!r}" if kinds else None
    for metric in filter(None, spec.released_metrics):
        if not is_measurement(metric) and parse_metric(metric).kind not in kinds:
            return f"do not offer metric {metric!r}"
    return None


def list_refusals(
    state: CampaignState, dataset: Dataset, spec: StudySpec, version: str | None
) -> dict[int, str]:
    """Return the cause by site index. A site that never connected might serve the study."""
    refusals, checks = {}, PolicyChecks(spec)
    for index in np.flatnonzero(dataset.active_mask).tolist():
        if (profile := state.profiles[index]) is None:
            continue
        if not (cause := _find_refusal(profile, dataset, spec, version)):
            declared = profile.datasets[dataset.name]
            entry = _find_declared_entry(declared, spec.trainer, version)
            limits = declared.trainer_limits.get(entry or spec.trainer)
            if limits and (violation := checks.find_violation(limits)):
                cause = f"decline it because {violation}"
        if cause:
            refusals[index] = cause
    return refusals


def _may_offer_trainer(profile: SiteProfile | None, dataset_name: str, trainer: str) -> bool:
    """Return False only if `_find_refusal` has a cause for every study of `trainer`."""
    if profile is None:
        return True
    if (declared := profile.datasets.get(dataset_name)) is None:
        return False
    if declared.trainers is None or trainer in declared.trainers:
        return True
    return trainer in [limits.previous_version_of for limits in declared.trainer_limits.values()]


def _is_trainer_offered(state: CampaignState, dataset: Dataset, trainer: str) -> bool:
    """Return whether K sites of `dataset` may offer `trainer`. It stops once that is decided."""
    size = state.roster.minimum_cohort_size
    indices, counts = dataset.grouped_sites or dataset.standby_sites, [0, 0]
    for index in indices:
        counts[_may_offer_trainer(state.profiles[index], dataset.name, trainer)] += 1
        if counts[True] >= size or counts[False] > len(indices) - size:
            break
    return counts[True] >= size


def _create_ambiguity_error(datasets: Sequence[Dataset], trainer: str) -> InputError:
    names = [dataset.name for dataset in datasets]
    return InputError(f"datasets {names} offer trainer {trainer!r}; set dataset to one")


def _list_examined_datasets(state: CampaignState, spec: StudySpec) -> Sequence[Dataset]:
    """Of many datasets, return those that offer the trainer, or else a few to name in the error."""
    roster, limit = state.roster, MAX_EXAMINED_DATASET_COUNT
    if spec.dataset:
        return [roster.get_dataset(spec.dataset)]
    if len(roster.datasets) <= limit:
        return roster.datasets
    offering = (item for item in roster.datasets if _is_trainer_offered(state, item, spec.trainer))
    if len(datasets := list(itertools.islice(offering, limit + 1))) > limit:
        raise _create_ambiguity_error(datasets, spec.trainer)
    return datasets or roster.datasets[:limit]


def _describe_refusals(dataset: Dataset, refusals: dict[int, str]) -> str:
    causes = ", ".join(f"{count} {text}" for text, count in Counter(refusals.values()).items())
    return f"of the {dataset.active_count} sites of dataset {dataset.name!r}, {causes}"


def choose_dataset(state: CampaignState, spec: StudySpec) -> DatasetChoice:
    """Return the one dataset with K sites that can serve the study, the pin and the refusals."""
    roster, candidates, shortages = state.roster, [], []
    for dataset in _list_examined_datasets(state, spec):
        version, site_count = _pin_trainer_version(state, dataset, spec), dataset.active_mask.sum()
        refusals = find_model_refusals(state, dataset, spec)
        refusals |= list_refusals(state, dataset, spec, version)
        if site_count - len(refusals) >= roster.minimum_cohort_size:
            candidates.append((dataset, version, refusals))
        shortages.append(_describe_refusals(dataset, refusals))
    if len(candidates) > 1:
        raise _create_ambiguity_error([dataset for dataset, *_ in candidates], spec.trainer)
    if not candidates:
        if not spec.dataset and (count := len(roster.datasets) - len(shortages)):
            shortages.append(f"in {count} more datasets, fewer than K sites offer the trainer")
        raise InputError(
            f"fewer than K = {roster.minimum_cohort_size} sites can serve the study: "
            + "; ".join(shortages)
        )
    return candidates[0]


def require_serving_sites(state: CampaignState, study: Study) -> None:
    """Refuse to continue an ended study that the sites' present policies or trainers decline."""
    dataset = study.dataset
    refusals = list_refusals(state, dataset, study.spec, study.terms.trainer_version)
    for index in np.flatnonzero(dataset.active_mask).tolist():
        if index not in refusals and (profile := state.profiles[index]):
            budget = profile.datasets[dataset.name].budget
            try:
                check_noise_floor(study.terms, budget.minimum_total_noise)
            except InputError as error:
                refusals[index] = f"decline it because {error}"
    can_serve, may_serve = Serving(state).can_serve, dataset.active_mask.copy()
    may_serve[list(refusals)] = False
    if refusals and can_serve(study, dataset.active_mask) and not can_serve(study, may_serve):
        raise StudyConflictError(
            f"too few sites in whole groups still serve study {study.spec.name!r}, so its result "
            f"stays as it is: {_describe_refusals(dataset, refusals)}; a new study can use it as "
            "warm_start"
        )


def plan_extension(
    state: CampaignState,
    study: Study,
    spec: StudySpec,
    repeat_request: RepeatRequest | None = None,
    attempt_count: int = 0,
) -> records.StudyExtended:
    """Return the event that gives `study` the limits of `spec` or the repeats, and their budget.

    The budget of repeats pays for `attempt_count` confirmations.
    """
    precision, fraction = study.precision_budget, study.spec.budget_fraction
    if has_expired_files(study, state.time):
        raise StudyConflictError(
            f"study {spec.name!r} ended over 30 days ago, so its shared models are deleted; "
            "create a new study with it as warm_start"
        )
    lost = study.jobs.map_lost_keys(study.lost_digests)
    if digests := sorted(lost[key] for key in study.jobs.confirmed_keys if key in lost):
        raise StudyConflictError(
            f"no replica has the confirmed models {', '.join(digests)} of study {spec.name!r}; "
            "store them with `blindtune model upload`, or use it as the warm_start of a new study"
        )
    if not precision:
        raise StudyConflictError(f"study {spec.name!r} was planned without any privacy budget")
    if study.progress.state.is_terminal:
        require_serving_sites(state, study)
    require_reported_charges(state, study.dataset, StudyConflictError)
    if precision < math.inf:
        if repeat_request:  # The margin is for rounding.
            precision = (
                study.spent_precision + (attempt_count + 1e-6) * study.confirmation_precision
            )
        else:
            remaining_count = max(spec.trial_count - study.progress.started_count, 1)
            counts = count_planned_values(replace(spec, trial_count=remaining_count, enqueued=()))
            counts[-1] += (
                study.repeat_count
                * count_required_confirmations(spec)
                * (1 + len(spec.reported_metrics))
            )
            precision = max(
                0 if study.repeat_request else precision,
                study.spent_precision + float(study.rung_precisions @ counts),
            )
        fraction = compute_extended_fraction(state, study, precision)
    limits = spec.max_seconds, spec.max_epochs, spec.plateau_trials
    event = records.StudyExtended(
        study.index, spec.trial_count, fraction, precision, *limits, repeat_request
    )
    if spec.total_noise:
        reservation = compute_reservation(state, study.preview_extension(event), attempt_count)
        event = replace(event, reserved_fraction=reservation)
    require_budget(state, study.preview_extension(event))
    return event
