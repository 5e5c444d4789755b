"""How much of the sites' slot time, and which sites, went into released scores."""

from collections.abc import Mapping, Sequence

import numpy as np

from blindtune.protocol.bitmaps import unpack_rows
from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.schema.evaluations import EvaluationColumns
from blindtune.simulation.campaign import SimulatedStudy, measure_site_speeds
from blindtune.simulation.objectives import compute_site_costs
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


def count_added_epochs(study: SimulatedStudy, columns: EvaluationColumns) -> IntArray:
    """Return the epochs that each evaluation adds to its trial."""
    rung_epochs = np.array(study.spec.rung_epochs)
    added_epochs = np.diff(rung_epochs, prepend=0)[columns.rungs]
    return np.where(columns.is_confirmation, rung_epochs[-1], added_epochs)


def compute_release_seconds(
    study: SimulatedStudy, columns: EvaluationColumns, site_count: int
) -> FloatArray:
    """Return what each site needs for each release, without jitter, as (releases, sites)."""
    columns = columns.select_rows(np.flatnonzero(np.isfinite(columns.means)))
    if not len(columns.trials):
        return np.zeros((0, site_count))
    params = study.space.decode_columns(columns.codes[columns.trials])
    seconds = study.spec.seconds_per_epoch * count_added_epochs(study, columns)
    return seconds[:, None] * compute_site_costs(study.objective, site_count, params)


def _compute_useful_seconds(
    study: SimulatedStudy, columns: EvaluationColumns, site_count: int
) -> float:
    cohorts = unpack_rows(columns.cohorts[np.isfinite(columns.means)], site_count)
    return float(compute_release_seconds(study, columns, site_count).sum(where=cohorts))
