"""What the result rule concludes from the sites that a candidate's confirmations lack."""

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.study import MissingSites, ProvisionalReason
from blindtune.search.final_stage.batch import Request
from blindtune.search.final_stage.coverage import (
    MAX_OFFLINE_WEIGHT,
    REPRESENTATIVE_SITE_COUNT,
    compute_dropout_factor,
)
from blindtune.search.final_stage.table import CandidateTable, SiteStatus

# Above this risk that some site cannot train a result, it is not confirmed while any is offline.
MAX_OFFLINE_RISK = 0.05
# A result needs another confirmation if more than this share of the weight is down-weighted.
MAX_DOWN_WEIGHTED_SHARE = 0.3
# Up to this `search_coverage`, the forecasts of a constraint say nothing about a missing site.
MIN_SEARCH_COVERAGE = 0.5
# From this risk on, a repeat is not expected to finish at the sites that failed.
PERSISTENT_RISK = 0.9
# A lead at K sites must exceed two of these deviations per share of the weight that it lacks.
MIN_GAP_SD = 0.04
# A lead in the search must exceed this many deviations, of which a training's seed adds the second.
SEARCH_LEAD_SDS, MIN_LEAD_SD = 3.0, 0.01
# For `compute_unknown_shares`, a lower rung's release counts as this fraction of a measurement.
EARLY_COVERAGE = 0.8


def select_missing_sites(table: CandidateTable, candidate: int) -> dict[SiteStatus, BoolArray]:
    """Return, by their best status, the sites that none of its confirmations has measured."""
    trainings, population = table.trainings, table.population
    rows = np.flatnonzero((trainings.candidates == candidate) & trainings.is_confirmed)
    statuses = trainings.site_statuses[rows].min(axis=0, initial=max(SiteStatus))
    is_missing = ~trainings.cohorts.select_rows(rows).select_measured(population)
    is_missing &= (population.weights > 0) & (len(rows) > 0)
    return {status: is_missing & (statuses == status) for status in SiteStatus}


def list_missing_sites(
    table: CandidateTable, candidate: int
) -> tuple[tuple[int, ...], MissingSites]:
    """Return the indices of `select_missing_sites`: all of them, and those with a known cause."""
    masks = select_missing_sites(table, candidate)
    sites = {status: tuple(np.flatnonzero(mask).tolist()) for status, mask in masks.items()}
    causes = SiteStatus.FAILED, SiteStatus.LATE, SiteStatus.OFFLINE, SiteStatus.FINISHED
    return tuple(sorted(sum(sites.values(), ()))), MissingSites(*map(sites.__getitem__, causes))


def measure_unknown_weight(table: CandidateTable, candidate: int) -> tuple[float, float]:
    """Return the shares that can have any value of a metric: for unfinished sites, and dropouts.

    The search's releases stand in for a missing site, unless the settings can be the cause.
    """
    population, missing = table.population, select_missing_sites(table, candidate)
    is_finished, has_failed, is_late, is_offline, is_skipped = missing.values()
    unknown = (1 - table.differences.search_coverage) / (1 - MIN_SEARCH_COVERAGE)
    unknown = np.maximum(unknown.clip(max=1), population.expand_to_groups(has_failed | is_late))
    is_unfinished = has_failed | is_late | is_offline | is_skipped
    is_mate = is_finished & population.expand_to_groups(is_unfinished)
    dropouts = unknown * (is_finished & ~is_mate)
    dropouts *= compute_dropout_factor(population, dropouts)
    share, dropout_share = [unknown * (is_unfinished | is_mate), dropouts] @ population.shares
    return float(share), float(dropout_share)


def check_sites(
    table: CandidateTable, request: Request, pair: IntArray, risk: float
) -> tuple[dict[ProvisionalReason, bool], BoolArray]:
    """Return the reasons that concern sites, and which of `pair` a repeat could help.

    A repeat reaches returning and skipped sites, or shows whether a failure recurs. It would last
    another whole deadline at a late site, and most likely lack that site again.
    """
    population, missing = table.population, [select_missing_sites(table, item) for item in pair]
    is_finished, has_failed, is_late, is_offline, is_skipped = (
        np.array([masks[status] for masks in missing]) for status in SiteStatus
    )
    factor = min(REPRESENTATIVE_SITE_COUNT / np.count_nonzero(population.weights), 1)

    def add_mates(is_absent: BoolArray) -> FloatArray:
        """An absent site also leaves the other members of its group unmeasured."""
        is_mate = population.expand_to_groups(is_absent) & is_finished
        return np.asarray(is_absent + factor * is_mate)

    breaks_unfinished, breaks_any = (
        table.goals is not None and table.goals.lacks_margin(pair[0], share)
        for share in np.cumsum(measure_unknown_weight(table, pair[0]))
    )
    offline_gaps, gaps = map(add_mates, (is_offline, is_offline | is_skipped))
    lacks_offline, lacks_sites = (
        np.array([offline_gaps, gaps]) @ population.shares > MAX_OFFLINE_WEIGHT
    )
    needs_all_sites = risk > MAX_OFFLINE_RISK or (breaks_unfinished and not is_late[0].any())
    lacks_offline[0] |= is_offline[0].any() and needs_all_sites
    lacks_sites[0] |= (is_offline | is_skipped)[0].any() and needs_all_sites
    # A site that no confirmation has awaited may be unable to train the settings.
    trainings = table.trainings
    has_complete = table.sum_trainings(trainings.is_confirmed & ~trainings.is_partial)[pair[0]] > 0
    lacks_sites[0] |= is_skipped[0].any() and not has_complete
    is_present = ~np.isin(np.arange(len(population.weights)), request.absent_sites)
    is_repeated = lacks_sites & ((is_offline | is_skipped) & is_present).any(axis=1)
    # The mates of an unfinished site are down-weighted in any repeat too.
    is_unfinished = (has_failed | is_late | is_offline | is_skipped)[0]
    is_dropout = is_finished[0] & ~population.expand_to_groups(is_unfinished)
    is_unrepresentative = bool(factor * is_dropout @ population.shares > MAX_DOWN_WEIGHTED_SHARE)
    is_unrepresentative |= breaks_any and not breaks_unfinished
    is_unrepresentative &= not is_late[0].any()
    is_repeated[0] |= is_repeated.any() or is_unrepresentative
    is_repeated[0] |= has_failed[0].any() and risk < PERSISTENT_RISK
    conditions = {
        ProvisionalReason.TOO_FEW_RELEASES: is_unrepresentative
        or lacks_sites[0] > lacks_offline[0],
        ProvisionalReason.BASELINE_NOT_RELEASED: lacks_sites[1:].any(),
        ProvisionalReason.FAILED_SITES: has_failed[0].any(),
        ProvisionalReason.LATE_SITES: is_late[0].any(),
        ProvisionalReason.OFFLINE_SITES: lacks_offline[0],
    }
    return {reason: bool(applies) for reason, applies in conditions.items()}, is_repeated


def measure_partial_leads(table: CandidateTable, winner: int, winner_score: float) -> FloatArray:
    """Return each candidate's significant lead in a sole confirmation without the winner's sites.

    The posterior attributes such a lead to those sites. Only a training there can show that.
    """
    trainings, rows = table.trainings, np.flatnonzero(table.trainings.is_counted)
    candidates, cohorts = trainings.candidates[rows], trainings.cohorts.select_rows(rows)
    weights = table.population.shares * cohorts.coverage[candidates == winner].max(0, initial=0)
    gaps = (trainings.site_statuses[rows] >= SiteStatus.OFFLINE) @ weights
    offsets = cohorts.compute_imbalances(table.population) @ table.differences.group_offsets
    scores, is_partial = trainings.scores[rows] - offsets, gaps > MAX_OFFLINE_WEIGHT
    is_explained = np.isin(candidates, candidates[~is_partial])
    reference = scores[is_partial & is_explained].max(initial=winner_score)
    margins = 2 * np.hypot(trainings.noise_sds[rows], MIN_GAP_SD * gaps)
    is_sole = is_partial & (np.bincount(candidates)[candidates] == 1)
    leads = np.full(len(table.codes), -np.inf)
    leads[candidates[is_sole]] = (scores - margins - reference)[is_sole]
    return leads


def measure_search_leads(table: CandidateTable, winner: int) -> FloatArray:
    """Return each unconfirmed candidate's significant lead over the winner's confirmations.

    It counts the search's last rungs that have all of their sites, so it needs no model.
    """
    trainings, leads = table.trainings, np.full(len(table.codes), -np.inf)
    is_own = trainings.is_counted & ~trainings.is_partial & (trainings.candidates == winner)
    is_unconfirmed = table.sum_trainings(trainings.is_confirmed)[trainings.candidates] == 0
    rows = np.flatnonzero(is_unconfirmed & trainings.is_released & (trainings.periods == 0))
    if is_own.any() and len(rows):
        shares = trainings.cohorts.shares
        # The scores of the weight that differs can be anywhere in the range.
        gaps = np.abs(shares[rows, None] - shares[is_own]).sum(axis=2) / 2 * table.max_score
        sds = np.hypot(trainings.noise_sds[rows, None], trainings.noise_sds[is_own])
        bounds = trainings.scores[is_own] + gaps + SEARCH_LEAD_SDS * np.hypot(sds, MIN_LEAD_SD)
        leads[trainings.candidates[rows]] = trainings.scores[rows] - bounds.max(axis=1)
    return leads


def compute_unknown_shares(table: CandidateTable) -> FloatArray:
    """Return each candidate's unmeasured weight in the late groups whose offset is unknown.

    A candidate could lead only because its releases lack such a group.
    """
    trainings, population = table.trainings, table.population
    is_late = (trainings.site_statuses[trainings.is_released] == SiteStatus.LATE).any(axis=0)
    is_unknown = (
        population.expand_to_groups(is_late) & ~table.has_offset[population.extended_groups]
    )
    coverage = table.sum_trainings(trainings.cohorts.coverage)
    coverage += EARLY_COVERAGE * table.early_finishes
    return np.asarray((1 - coverage).clip(0) @ (population.shares * is_unknown))
