"""Reads the budgets and studies for `blindtune plan`."""

from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np

from blindtune.deployment.site_list import COUNT_COLUMNS, NUMBER_COLUMNS, SiteList, load_site_list
from blindtune.privacy.exposure import DEFAULT_EXPOSURE_BUDGET
from blindtune.privacy.forecast import Campaign
from blindtune.protocol.roster import (
    assign_groups,
    compute_default_cohort_size,
    compute_default_colluder_count,
)
from blindtune.schema.errors import InputError
from blindtune.schema.files import convert_mapping, load_toml_file, read_toml_file
from blindtune.schema.study import StudySpec
from blindtune.site.policy import SitePolicy


def load_campaign(
    path: Path,
    study_paths: Sequence[Path],
    minimum_cohort_size: int | None,
    colluder_count: int | None,
    group_size: int | None,
) -> Campaign:
    """Read a scenario, or a list of sites and `study_paths`. The other values are overrides."""
    is_scenario = path.suffix.lower() == ".toml" and "studies" in read_toml_file(path)
    if is_scenario == bool(study_paths):
        raise InputError(
            f"{path} is a scenario and has its own studies; give no study files"
            if is_scenario
            else f"{path} is not a scenario; give a list of sites and then at least one study file"
        )
    campaign = (
        _load_scenario(path, group_size)
        if is_scenario
        else _load_sites_and_studies(path, study_paths, group_size)
    )
    if minimum_cohort_size is None:
        minimum_cohort_size = campaign.minimum_cohort_size
    if colluder_count is None:
        colluder_count = campaign.colluder_count
    if not 2 <= colluder_count + 2 <= minimum_cohort_size <= len(campaign.budgets):
        raise InputError(
            f"minimum_cohort_size K = {minimum_cohort_size} and colluder_count c = "
            f"{colluder_count} must satisfy 2 <= c + 2 <= K <= {len(campaign.budgets)} (sites)"
        )
    return campaign._replace(minimum_cohort_size=minimum_cohort_size, colluder_count=colluder_count)


def _load_scenario(path: Path, group_size: int | None) -> Campaign:
    from blindtune.simulation.campaign import build_site_budgets, build_studies
    from blindtune.simulation.scenario import load_scenario

    scenario = load_scenario(path)
    if group_size is None:
        group_size = scenario.sites.group_size
    return Campaign(
        {f"site {index}": budget for index, budget in enumerate(build_site_budgets(scenario))},
        DEFAULT_EXPOSURE_BUDGET,
        np.array(assign_groups([1.0] * scenario.sites.count, group_size)),
        scenario.minimum_cohort_size,
        scenario.colluder_count,
        [study.spec for study in build_studies(scenario)],
    )


def _load_sites_and_studies(
    path: Path, study_paths: Sequence[Path], group_size: int | None
) -> Campaign:
    listing = load_site_list(path)
    specs = [load_toml_file(study_path, StudySpec) for study_path in study_paths]
    name, count = Counter(spec.name for spec in specs).most_common(1)[0]
    if count > 1:
        raise InputError(f"{count} study files have name = {name!r}; names must be unique")
    ignored = f" (ignored columns: {list(listing.ignored_columns)})" * bool(listing.ignored_columns)
    members, profiles = _select_members(listing, specs), {}
    for site in members.sites:
        values = msgspec.structs.asdict(site)
        fields = {
            key: values[key] for key in NUMBER_COLUMNS + COUNT_COLUMNS if values[key] is not None
        }
        source = f"{path}{ignored}, site {site.name!r}"
        policy = convert_mapping(fields | {"trainers": {}}, SitePolicy, source)
        (profiles[site.name],) = policy.describe_datasets().values()
    speeds = members.get_relative_speeds() or [1.0] * len(profiles)
    listed_groups = members.get_groups() if group_size is None else None
    return Campaign(
        {name: profile.budget for name, profile in profiles.items()},
        min(profile.exposure_budget for profile in profiles.values()),
        np.array(listed_groups or assign_groups(speeds, group_size, members.get_regions())),
        compute_default_cohort_size(len(listing.sites)),
        compute_default_colluder_count(len(listing.sites)),
        specs,
    )


def _select_members(listing: SiteList, specs: Sequence[StudySpec]) -> SiteList:
    """Return the sites that hold the studies' dataset."""
    datasets = listing.get_dataset_members()
    if len(datasets) <= 1:
        return listing
    name = specs[0].dataset
    if name is None or name not in datasets or any(spec.dataset != name for spec in specs):
        raise InputError(
            "each dataset has its own budgets and plan, so all study files must set dataset to "
            f"the same one of {', '.join(map(repr, datasets))}"
        )
    return SiteList(tuple(listing.sites[index] for index in datasets[name]))
