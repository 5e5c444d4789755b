"""Converts the state of the replica and the sites to the API's types."""

import math

import numpy as np

from blindtune.coordinator.api.context import ReplicaInterface
from blindtune.coordinator.api.rollback_notice import describe_rollback_check
from blindtune.coordinator.api.version_views import build_version_offers
from blindtune.coordinator.api.waiting import RESTORED_LOG_NOTICE, describe_missing_group
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.deployment.reports import map_group_ids
from blindtune.protocol.messages import SiteProfile
from blindtune.schema import api
from blindtune.schema.arrays import FloatArray


def build_status(replica: ReplicaInterface, state: CampaignState) -> api.ReplicaStatus:
    roster, utilization = replica.kit.roster, replica.get_slot_utilization()
    utilization = utilization[~np.isnan(utilization)]
    is_connected = replica.get_connected_mask()
    warnings = [
        *(describe_missing_group(item.name) for item in roster.datasets if not item.has_groups),
        RESTORED_LOG_NOTICE if state.awaits_new_roster else describe_rollback_check(replica, state),
    ]
    return api.ReplicaStatus(
        consortium=roster.consortium,
        replica_name=replica.name,
        replica_urls={address.name: address.api_url for address in replica.kit.replicas},
        leader_name=replica.get_leader_name(),
        is_leader=replica.is_leader,
        problem=replica.describe_problem(),
        time=state.wall_clock.convert_time(replica.get_time()),
        log_index=state.log_index,
        site_count=roster.active_count,
        minimum_cohort_size=roster.minimum_cohort_size,
        connected_site_count=int(is_connected.sum()),
        connected_counts_by_dataset={
            dataset.name: int(is_connected[dataset.active_mask].sum())
            for dataset in roster.datasets
        },
        roster_warnings=list(filter(None, warnings)),
        slot_utilization=float(utilization.mean()) if len(utilization) else None,
        study_count=len(state.studies),
        unfinished_study_count=sum(study.progress.ended_time is None for study in state.studies),
        open_evaluation_count=len(state.evaluations),
        waiting_trial_count=len(state.waiting),
        closed_evaluation_count=state.count_closed_evaluations(),
        release_count=state.release_count,
        fallback_release_count=state.fallback_release_count,
    )


def build_sites(replica: ReplicaInterface, state: CampaignState) -> list[api.SiteStatus]:
    roster, is_connected = replica.kit.roster, replica.get_connected_mask().tolist()
    utilization = replica.get_slot_utilization().tolist()
    group_ids = {dataset.name: map_group_ids(dataset) for dataset in roster.datasets}
    sites = []
    for index, site in enumerate(roster.sites):
        # The kit's roster has more sites than the log until a leader adopts it.
        profile = state.profiles[index] if index < len(state.profiles) else None
        datasets = [
            _build_site_dataset(
                state, index, profile, dataset.name, group_ids[dataset.name].get(index)
            )
            for dataset in roster.datasets
            if dataset.active_mask[index] or (profile and dataset.name in profile.datasets)
        ]
        sites.append(
            api.SiteStatus(
                index=index,
                name=site.name,
                region=site.region or None,
                group=next(
                    (dataset.group for dataset in datasets if dataset.group is not None), None
                ),
                is_active=bool(roster.active_mask[index]),
                is_connected=is_connected[index],
                fault=fault.reason if (fault := state.site_faults.get(index)) else None,
                release_count=int(state.site_release_counts[index]) if profile else 0,
                slot_utilization=None if math.isnan(utilization[index]) else utilization[index],
                budget_fraction_spent=_find_maximum([d.budget_fraction_spent for d in datasets]),
                exposure_fraction_spent=_find_maximum(
                    [d.exposure_fraction_spent for d in datasets]
                ),
                allowed_studies=profile.allowed_studies if profile else None,
                datasets=datasets,
            )
        )
    return sites


def _find_maximum(values: list[float | None]) -> float | None:
    return max((value for value in values if value is not None), default=None)


def _build_site_dataset(
    state: CampaignState, index: int, profile: SiteProfile | None, name: str, group: int | None
) -> api.SiteDataset:
    if profile is None or (declared := profile.datasets.get(name)) is None:
        return api.SiteDataset(name, group)

    def compute_fraction(spent: dict[str, FloatArray], budget: float) -> float:
        amounts = {key: float(values[index]) for key, values in spent.items()}
        return profile.sum_spending(amounts, name) / budget if budget > 0 else 1.0

    exposure_budget = declared.exposure_budget
    return api.SiteDataset(
        name,
        group,
        compute_fraction(state.spent_rho, declared.budget.rho_budget),
        compute_fraction(state.exposure.spent, exposure_budget) if exposure_budget else None,
    )


def build_offers(state: CampaignState) -> list[api.TrainerOffer]:
    offers = []
    for dataset in state.roster.datasets if state.adopted_roster else ():
        trainers_by_site = {}
        for index in np.flatnonzero(dataset.active_mask).tolist():
            profile = state.profiles[index]
            declared = profile.datasets.get(dataset.name) if profile else None
            trainers_by_site[state.roster.sites[index].name] = (
                declared and declared.trainers
            ) or {}
        for trainer in sorted(set[str]().union(*trainers_by_site.values())):
            metrics = {
                site: set(trainers[trainer])
                for site, trainers in trainers_by_site.items()
                if trainer in trainers
            }
            offers.append(
                api.TrainerOffer(
                    dataset=dataset.name,
                    trainer=trainer,
                    metrics=sorted(set.intersection(*metrics.values())),
                    sites=list(metrics),
                    missing_sites=[site for site in trainers_by_site if site not in metrics],
                    versions=build_version_offers(state, dataset, trainer),
                )
            )
    return offers
