"""Reads the sites and studies for `blindtune plan`."""

import itertools
import statistics
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from blindtune.cli.consortium import load_site_list_with_note
from blindtune.deployment.site_list import COUNT_COLUMNS, NUMBER_COLUMNS, ListedSite, RosterOptions
from blindtune.privacy.exposure import DEFAULT_EXPOSURE_BUDGET
from blindtune.privacy.forecast import Campaign
from blindtune.protocol.roster import Roster, assign_groups, build_roster
from blindtune.protocol.roster_datasets import Dataset
from blindtune.schema.errors import InputError
from blindtune.schema.files import convert_mapping, load_toml_file, read_toml_file
from blindtune.schema.spelling import normalize_label
from blindtune.schema.study import StudySpec
from blindtune.schema.workload import DEFAULT_SLOT_COUNT, Workload, WorkloadSite, WorkloadStudy
from blindtune.site.policy import SitePolicy

POLICY_COLUMNS = [
    key for key in NUMBER_COLUMNS + COUNT_COLUMNS if key not in ("relative_speed", "training_slots")
]


class PlanInputs(NamedTuple):
    """`workload` is None for a list of sites that has neither speeds nor slots."""

    campaign: Campaign
    workload: Workload | None


def is_study_file(path: Path) -> bool:
    return path.suffix.lower() == ".toml" and "search_space" in read_toml_file(path)


def load_plan_inputs(path: Path, study_paths: Sequence[Path], sizes: RosterOptions) -> PlanInputs:
    """Read a scenario, or a list of sites and `study_paths`. `sizes` override their values."""
    is_scenario = path.suffix.lower() == ".toml" and "studies" in read_toml_file(path)
    if is_scenario == bool(study_paths):
        raise InputError(
            f"{path} is a scenario and has its own studies; give no study files"
            if is_scenario
            else f"{path} is not a scenario; give a list of sites and then at least one study file"
        )
    if not is_scenario:
        return _load_sites_and_studies(path, study_paths, sizes)
    campaign, workload = _load_scenario(path, sizes["group_size"])
    if (minimum_cohort_size := sizes["minimum_cohort_size"]) is None:
        minimum_cohort_size = campaign.minimum_cohort_size
    if (colluder_count := sizes["colluder_count"]) is None:
        colluder_count = campaign.colluder_count
    if not 2 <= colluder_count + 2 <= minimum_cohort_size <= len(campaign.budgets):
        raise InputError(
            f"minimum_cohort_size K = {minimum_cohort_size} and colluder_count c = "
            f"{colluder_count} must satisfy 2 <= c + 2 <= K <= {len(campaign.budgets)} (sites)"
        )
    return PlanInputs(
        campaign._replace(minimum_cohort_size=minimum_cohort_size, colluder_count=colluder_count),
        msgspec.structs.replace(workload, minimum_cohort_size=minimum_cohort_size),
    )


def _load_scenario(path: Path, group_size: int | None) -> tuple[Campaign, Workload]:
    from blindtune.simulation.campaign import build_site_budgets
    from blindtune.simulation.scenario import load_scenario
    from blindtune.simulation.workload import build_scenario_workload

    scenario = load_scenario(path)
    if group_size is None:
        group_size = scenario.sites.group_size
    sites = msgspec.structs.replace(scenario.sites, group_size=group_size)
    workload = build_scenario_workload(msgspec.structs.replace(scenario, sites=sites))
    campaign = Campaign(
        {f"site {index}": budget for index, budget in enumerate(build_site_budgets(scenario))},
        DEFAULT_EXPOSURE_BUDGET,
        np.array(
            assign_groups(
                [1.0] * scenario.sites.count, group_size, colluder_count=scenario.colluder_count
            )
        ),
        scenario.minimum_cohort_size,
        scenario.colluder_count,
        [study.spec for study in workload.studies],
    )
    return campaign, workload


def _load_sites_and_studies(
    path: Path, study_paths: Sequence[Path], sizes: RosterOptions
) -> PlanInputs:
    listing = load_site_list_with_note(path)
    specs = [load_toml_file(study_path, StudySpec) for study_path in study_paths]
    name, count = Counter(spec.name for spec in specs).most_common(1)[0]
    if count > 1:
        raise InputError(f"{count} study files have name = {name!r}; names must be unique")
    ignored = f" (ignored columns: {list(listing.ignored_columns)})" * bool(listing.ignored_columns)
    # The roster that `consortium init` would build decides who takes part, and in which groups.
    options = listing.get_roster_options() | sizes
    if sizes["group_size"] is not None:
        options["groups"] = None
    keys = [index.to_bytes(32) for index in range(len(listing.sites))]
    roster = build_roster("plan", [site.name for site in listing.sites], keys, **options)
    dataset, profiles = _select_dataset(roster, specs), {}
    for site in itertools.compress(listing.sites, dataset.active_mask):
        values = msgspec.structs.asdict(site)
        fields = {key: values[key] for key in POLICY_COLUMNS if values[key] is not None}
        source = f"{path}{ignored}, site {site.name!r}"
        policy = convert_mapping(fields | {"trainers": {}}, SitePolicy, source)
        (profiles[site.name],) = policy.describe_datasets().values()
    campaign = Campaign(
        {name: profile.budget for name, profile in profiles.items()},
        min(profile.exposure_budget for profile in profiles.values()),
        np.unique(dataset.group_indices[dataset.active_mask], return_inverse=True)[1],
        roster.minimum_cohort_size,
        roster.colluder_count,
        specs,
    )
    sites = list(itertools.compress(listing.sites, dataset.active_mask))
    return PlanInputs(campaign, _build_workload(sites, campaign))


def _build_workload(sites: Sequence[ListedSite], campaign: Campaign) -> Workload | None:
    """`seconds_per_epoch` is the time of the site with the median speed."""
    speeds = [site.relative_speed for site in sites if site.relative_speed]
    if not speeds and all(site.training_slots is None for site in sites):
        return None
    median_speed = statistics.median(speeds or [1.0])
    return Workload(
        [
            WorkloadSite(
                site.name,
                group,
                DEFAULT_SLOT_COUNT if site.training_slots is None else site.training_slots,
                site.relative_speed and median_speed / site.relative_speed,
            )
            for site, group in zip(sites, campaign.groups.tolist(), strict=True)
        ],
        campaign.minimum_cohort_size,
        [WorkloadStudy(spec) for spec in campaign.specs],
    )


def _select_dataset(roster: Roster, specs: Sequence[StudySpec]) -> Dataset:
    if len(roster.datasets) == 1:
        return roster.datasets[0]
    name, *other_names = {normalize_label(spec.dataset or "") for spec in specs}
    if not name or other_names:
        names = ", ".join(repr(dataset.name) for dataset in roster.datasets)
        raise InputError(
            "each dataset has its own budgets and plan, so all study files must set dataset to "
            f"the same one of {names}"
        )
    return roster.get_dataset(name)
