"""How much of the sites' slot time, and which sites, went into released scores."""

from collections.abc import Mapping, Sequence

import numpy as np

from blindtune.protocol.bitmaps import select_rows_with_member, unpack_rows
from blindtune.schema.evaluations import EvaluationColumns
from blindtune.simulation.campaign import SimulatedStudy, measure_site_speeds
from blindtune.simulation.scenario import Scenario


def compute_useful_slot_share(
    scenario: Scenario,
    studies: Sequence[SimulatedStudy],
    columns_by_name: Mapping[str, EvaluationColumns],
    duration_seconds: float,
) -> float | None:
    """Return the useful share of the online sites' slot time, or None if one has no slot limit.

    Useful time is what each cohort member needs, without jitter, for the epochs that a released
    rung adds. So idle time, discarded results and repeated epochs all count as lost.
    """
    slot_counts = list(map(scenario.sites.get_training_slots, scenario.list_online_sites()))
    if not all(slot_counts):
        return None
    useful_seconds = sum(
        _compute_useful_seconds(study, columns_by_name[study.spec.name], scenario.sites.count)
        for study in studies
        if study.spec.name in columns_by_name
    )
    return round(useful_seconds / (sum(slot_counts) * duration_seconds), 4)


def compute_slow_site_share(
    scenario: Scenario,
    studies: Sequence[SimulatedStudy],
    columns_by_name: Mapping[str, EvaluationColumns],
) -> float | None:
    """Return the mean share of the releases that have a site of the slowest tenth, if any.

    Each objective has its own slowest tenth of the online sites.
    """
    sites, shares = np.array(scenario.list_online_sites()), []
    for study in studies:
        if (columns := columns_by_name.get(study.spec.name)) is not None:
            order = measure_site_speeds(scenario, [study])[sites].argsort()
            cohorts = columns.cohorts[np.isfinite(columns.means)]
            members = unpack_rows(cohorts, scenario.sites.count)
            shares += members[:, sites[order[: -(-len(sites) // 10)]]].mean(axis=1).tolist()
    return round(sum(shares) / len(shares), 4) if shares else None


def _compute_useful_seconds(
    study: SimulatedStudy, columns: EvaluationColumns, site_count: int
) -> float:
    if not len(columns.trials):
        return 0.0
    epochs = np.zeros((len(columns.codes), len(study.spec.rung_epochs)))
    epochs[columns.trials, columns.rungs] = np.array(study.spec.rung_epochs)[columns.rungs]
    added_epochs = np.diff(epochs, prepend=0)[columns.trials, columns.rungs]
    params, total_cost = study.space.decode_columns(columns.codes), 0.0
    for site_index in range(site_count):
        costs = study.objective.compute_epoch_costs(site_index, params)[columns.trials]
        is_member = select_rows_with_member(columns.cohorts, site_index)
        total_cost += float((costs * added_epochs)[is_member].sum())
    return float(study.spec.seconds_per_epoch * total_cost)
