"""Describes a scenario by what its operator would know: slots, speeds and studies."""

from blindtune.protocol.roster import assign_groups
from blindtune.schema.workload import Workload, WorkloadSite, WorkloadStudy
from blindtune.simulation.campaign import build_studies, measure_site_speeds
from blindtune.simulation.layout import get_site_name
from blindtune.simulation.provisioning import rank_sites
from blindtune.simulation.scenario import Scenario


def build_scenario_workload(scenario: Scenario) -> Workload:
    """The workload has neither the scenario's faults nor its objectives' scores."""
    studies, table = build_studies(scenario), scenario.sites
    speeds = measure_site_speeds(scenario, studies)
    groups = assign_groups(
        rank_sites(scenario, speeds), table.group_size, colluder_count=scenario.colluder_count
    )
    return Workload(
        [
            WorkloadSite(get_site_name(index), group, table.get_training_slots(index), 1 / speed)
            for index, (group, speed) in enumerate(zip(groups, speeds.tolist(), strict=True))
        ],
        scenario.minimum_cohort_size,
        [WorkloadStudy(study.spec, True, study.arrival_seconds) for study in studies],
        table.dropout_probability,
        scenario.links.round_trip_ms / 1000,
    )
