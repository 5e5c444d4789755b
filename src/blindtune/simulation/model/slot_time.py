"""Attributes every slot second of a modelled campaign to a cause, and computes its rooflines."""

import numpy as np
from scipy.optimize import brentq

from blindtune.protocol.bitmaps import unpack_rows
from blindtune.protocol.trial_table import find_sorted
from blindtune.schema.arrays import FloatArray
from blindtune.simulation.checker.evidence import concatenate_arrays
from blindtune.simulation.checker.intervals import Interval
from blindtune.simulation.model.result import ModelResult
from blindtune.simulation.report.schema import Rooflines, SlotShares, SlotTime
from blindtune.simulation.report.slot_time import compute_release_seconds, count_added_epochs


def measure_slot_time(result: ModelResult) -> SlotTime | None:
    """Return None without a release, or if an online site has no slot limit."""
    scenario, online = result.scenario, result.scenario.list_online_sites()
    slot_counts = np.zeros(scenario.sites.count)
    slot_counts[online] = list(map(scenario.sites.get_training_slots, online))
    if not (slot_counts[online].all() and result.state.release_count):
        return None
    return SlotTime(_compute_shares(result, slot_counts), _compute_rooflines(result, slot_counts))


def _compute_shares(result: ModelResult, slot_counts: FloatArray) -> SlotShares:
    log, end_time = result.trainings, result.start_time + result.duration_seconds
    studies = [study for study in result.studies if study.spec.name in result.evaluations]
    tables = [result.evaluations[study.spec.name] for study in studies]
    ids = concatenate_arrays(columns.evaluation_ids for columns in tables)
    order = ids.argsort()
    rows = order[find_sorted(ids[order], log.evaluation_id)]
    cohorts = unpack_rows(np.concatenate([columns.cohorts for columns in tables]), len(slot_counts))
    added_epochs = concatenate_arrays(map(count_added_epochs, studies, tables))
    seconds = log.end_time.clip(max=end_time) - log.start_time
    is_used = cohorts[rows, log.site_index] & ~log.is_stopped
    new_seconds = seconds * is_used * np.minimum(added_epochs[rows] / log.epochs, 1)
    needed_fractions = result.scenario.minimum_cohort_size / cohorts.sum(axis=1).clip(1)

    def sum_idle_seconds(site_index: int, start: float, end: float) -> float:
        own = log.site_index == site_index
        busy_seconds = log.end_time[own].clip(start, end) - log.start_time[own].clip(start, end)
        return float(slot_counts[site_index] * (end - start) - busy_seconds.sum())

    tail_time = max(
        columns.opened_times[~columns.is_confirmation].max(initial=result.start_time)
        for columns in tables
    )
    offline_seconds = tail_seconds = 0.0
    for site_index, outages in result.site_outages.items():
        tail_seconds += sum_idle_seconds(site_index, tail_time, end_time)
        for start, end in np.clip(_merge_intervals(outages), result.start_time, tail_time):
            offline_seconds += sum_idle_seconds(site_index, start, end)
    total_seconds = slot_counts.sum() * result.duration_seconds
    causes = {
        "needed": new_seconds @ needed_fractions[rows],
        "beyond_k": new_seconds @ (1 - needed_fractions[rows]),
        "repeated": seconds @ is_used - new_seconds.sum(),
        "unused": seconds @ ~is_used,
        "offline": offline_seconds,
        "idle_in_search": total_seconds - seconds.sum() - offline_seconds - tail_seconds,
        "idle_after_search": tail_seconds,
    }
    return SlotShares(
        **{name: round(float(sum_ / total_seconds), 4) for name, sum_ in causes.items()}
    )


def _merge_intervals(intervals: list[Interval]) -> list[Interval]:
    merged: list[Interval] = []
    for start, end in sorted(intervals):
        if merged and start <= merged[-1][1]:
            start, end = merged[-1][0], max(end, merged.pop()[1])
        merged.append((start, end))
    return merged


def _compute_rooflines(result: ModelResult, slot_counts: FloatArray) -> Rooflines:
    """A site's rate is the fraction of all released evaluations that it can train per second."""
    scenario, size = result.scenario, result.scenario.minimum_cohort_size
    seconds, confirmation_seconds = np.zeros((2, len(slot_counts)))
    for study in result.studies:
        if (columns := result.evaluations.get(study.spec.name)) is not None:
            seconds += compute_release_seconds(study, columns, len(slot_counts)).sum(axis=0)
            rows = np.flatnonzero(columns.is_confirmation & np.isfinite(columns.means))
            first = compute_release_seconds(study, columns.select_rows(rows[:1]), len(slot_counts))
            confirmation_seconds += first.sum(axis=0)
    is_online = slot_counts > 0
    rates = slot_counts / seconds
    groups = result.state.roster.datasets[0].group_indices
    group_rates = np.full(groups.max() + 1, np.inf)
    np.minimum.at(group_rates, groups, rates)
    sites = scenario.sites
    silence_probability = sites.dropout_probability * (1 - sites.mid_round_dropout_fraction)
    whole_probabilities: FloatArray = np.asarray(
        (1 - silence_probability) ** np.bincount(groups)[groups]
    )
    return Rooflines(
        pooled=round(float(size / rates.sum()), 1),
        distinct_sites=_find_least_duration(rates, np.ones(len(rates)), size),
        whole_groups=_find_least_duration(group_rates[groups], np.ones(len(rates)), size),
        whole_groups_with_dropouts=_find_least_duration(
            group_rates[groups], whole_probabilities, size
        ),
        slowest_site=round(
            float((confirmation_seconds[is_online] / slot_counts[is_online]).max()), 1
        ),
    )


def _find_least_duration(rates: FloatArray, yields: FloatArray, size: int) -> float | None:
    """Return the time in which each evaluation gets `size` results, at most one from each site."""
    rates, yields = rates[rates > 0], yields[rates > 0]
    if yields.sum() < size:
        return None
    seconds = brentq(lambda time: (rates * time).clip(max=1) @ yields - size, 0, 2 / rates.min())
    return round(float(min(seconds, 1 / rates.min())), 1)
