"""Shows which sites run which version of a trainer."""

import numpy as np

from blindtune.coordinator.api.study_cache import StudyCache
from blindtune.coordinator.scheduling.serving import Serving
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.deployment.names import join_names
from blindtune.protocol.messages import DatasetProfile
from blindtune.protocol.roster_datasets import Dataset
from blindtune.protocol.trainer_versions import map_versions_to_entries
from blindtune.schema import api

_sites_with_other_code = StudyCache[list[str]](capacity=1024)


def _map_sites_to_profiles(state: CampaignState, dataset: Dataset) -> dict[str, DatasetProfile]:
    """Return the declarations of `dataset` by site name."""
    return {
        state.roster.sites[index].name: declared
        for index in np.flatnonzero(dataset.active_mask).tolist()
        if (profile := state.profiles[index]) and (declared := profile.datasets.get(dataset.name))
    }


def build_version_offers(
    state: CampaignState, dataset: Dataset, trainer: str
) -> list[api.VersionOffer]:
    """Return the version that is current at most sites first."""
    offers: dict[str, api.VersionOffer] = {}
    for site, declared in _map_sites_to_profiles(state, dataset).items():
        for version, entry in map_versions_to_entries(declared, trainer).items():
            offer = offers.setdefault(version, api.VersionOffer(version, [], []))
            (offer.current_sites if entry == trainer else offer.previous_sites).append(site)
    return sorted(offers.values(), key=lambda offer: (-len(offer.current_sites), offer.version))


def list_sites_with_other_code(state: CampaignState, study: Study) -> list[str]:
    """Return the sites that decline an unfinished study because it pins another version."""
    if (version := study.terms.trainer_version) is None or study.progress.state.is_terminal:
        return []
    key = state.roster.version, [*state.profiles]
    if (names := _sites_with_other_code.find_value(study, key)) is not None:
        return names
    names, trainer = [], study.spec.trainer
    for name, declared in _map_sites_to_profiles(state, study.dataset).items():
        entries = map_versions_to_entries(declared, trainer)
        # Code that fails its check has a version, but the site does not offer it.
        own_version = (limits := declared.trainer_limits.get(trainer)) and limits.version
        if (entries or own_version) and version not in [*entries, own_version]:
            names.append(name)
    return _sites_with_other_code.store_value(study, key, names)


def describe_other_versions(state: CampaignState, study: Study) -> str | None:
    if not (names := list_sites_with_other_code(state, study)):
        return None
    return (
        f"The study pins version {study.terms.trainer_version} of trainer {study.spec.trainer!r}. "
        "Sites with other code take no part until they restore that version, or offer it as a "
        f"previous one: {join_names(names)}."
    )


def lacks_sites_with_version(state: CampaignState, study: Study) -> bool:
    if not (names := list_sites_with_other_code(state, study)):
        return False
    has_other_code = np.isin([site.name for site in state.roster.sites], names)
    return not Serving(state).can_serve(study, study.dataset.active_mask & ~has_other_code)
