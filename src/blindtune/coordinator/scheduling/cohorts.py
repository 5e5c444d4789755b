"""Chooses the sites and the size of each due evaluation's cohort, and measures its risk."""

from dataclasses import dataclass

import numpy as np

from blindtune.coordinator.scheduling.comparisons import equalize_sites
from blindtune.coordinator.scheduling.context import SchedulerContext
from blindtune.coordinator.scheduling.groups import Groups
from blindtune.coordinator.scheduling.progress import MISSED, READY, Progress
from blindtune.privacy.effective_size import MIN_EFFECTIVE_FRACTION
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray

# After this many aborted rounds, an evaluation stops waiting for optional sites; after one more,
# every attempt is planned like a last one.
RETRY_COUNT = 2
# Before those, retries may take this fraction of a deadline, because they cost no exposure.
_RETRY_DEADLINE_FRACTION, MAX_FREE_RETRY_COUNT = 0.025, 12


@dataclass(frozen=True)
class DueCohorts:
    """Evaluations of one dataset that wait only for a round.

    Attributes:
        sites: Shape (evaluations, sites): those that a cohort may have.
        sizes: Split members fill a cohort to this size. It is below K if there is no cohort.
        margins: The size above K, without the doubtful members.
        is_safe: It has `Margins.safe_size`, and no doubtful member.
        is_first_attempt: It has not been planned before, and has time for a retry.
        is_retry_free: Its deadline is so long that this attempt may fail at no cost.
        is_urgent: It is in its closing window, or has had `RETRY_COUNT` aborted rounds.
        is_last_attempt: A retry may come too late, so the round's survivor floor is K.
        splits_groups: Every group is planned as split, so that any K survivors suffice.
        has_slow_links: The cohort has sites for which other rounds do not wait.
    """

    rows: IntArray
    sites: BoolArray
    sizes: IntArray
    margins: IntArray
    is_safe: BoolArray
    slack: int
    remaining_seconds: FloatArray
    is_first_attempt: BoolArray
    is_retry_free: BoolArray
    is_urgent: BoolArray
    is_last_attempt: BoolArray
    splits_groups: BoolArray
    has_slow_links: BoolArray


def count_free_retries(context: SchedulerContext, deadline_seconds: FloatArray | float) -> IntArray:
    """Return how many attempts of whole groups may fail before split members give a margin."""
    counts = _RETRY_DEADLINE_FRACTION * deadline_seconds / context.sites.barriers.retry_seconds
    return np.asarray(np.minimum(counts, MAX_FREE_RETRY_COUNT), np.int64)


def choose_cohorts(
    context: SchedulerContext,
    progress: Progress,
    groups: Groups,
    rows: IntArray,
    usable: BoolArray,
    is_closing: BoolArray,
    now: float,
) -> DueCohorts:
    """Whole groups come first. A site is doubtful if its link is slow, or it missed an attempt."""
    evaluations, size, is_prompt = (
        context.state.evaluations,
        groups.minimum_size,
        context.sites.is_prompt,
    )
    dropout_probability = context.engine.dropout_probability
    slack, safe_size, first_size = groups.compute_margins(int(usable.sum()), dropout_probability)
    remaining, plan_counts = evaluations.deadline_time[rows] - now, evaluations.plan_count[rows]
    retry_seconds = context.sites.barriers.retry_seconds
    free_counts = count_free_retries(context, progress.deadline_seconds[rows])
    is_retry_free = (plan_counts < free_counts) & ~is_closing
    is_urgent = is_closing | (plan_counts >= free_counts + RETRY_COUNT)
    is_last_attempt = (remaining < retry_seconds) | (plan_counts > free_counts + RETRY_COUNT)

    statuses = progress.get_statuses(rows)
    sites = (statuses & READY > 0) & usable
    can_split = context.serving.get_balances(groups.dataset.name).can_split
    sites &= can_split | groups.select_whole(sites)
    equalize_sites(context.state, groups, rows, sites)
    reliable = sites & is_prompt & (statuses & MISSED == 0)
    reliable_counts, reliable_whole_counts = reliable.sum(axis=1), groups.count_whole(reliable)
    is_partial = ~(evaluations.is_complete[rows] | evaluations.is_confirmation[rows])
    omits_doubtful = (reliable_whole_counts >= safe_size) & is_partial
    needs_split = groups.count_whole(sites) < size
    omits_doubtful |= (reliable_counts >= safe_size) & (is_urgent | needs_split)
    sites[omits_doubtful] = reliable[omits_doubtful]

    counts, whole_counts = sites.sum(axis=1), groups.count_whole(sites)
    target_sizes = np.where(is_urgent, safe_size, first_size)
    # Beside K whole members, split members are worth their exposure only if they save a round.
    saves_round = ((counts >= target_sizes) | is_urgent) & (target_sizes > size)
    is_filled = (whole_counts < size) | (saves_round & ~is_retry_free)
    sizes = np.minimum(counts, target_sizes + np.maximum(counts - reliable_counts, 0))
    # If a margin may leave fewer than K / 3 whole members, split weights and their exposure rise.
    # A first attempt then has as little as half of it, provided that this outlasts a lost group.
    free_margins = whole_counts - int(MIN_EFFECTIVE_FRACTION * size) - 1
    margins = np.maximum(free_margins, slack // 2)
    is_limited = (plan_counts == 0) & ~is_urgent & (slack // 2 > groups.largest_size)
    sizes = np.where(is_limited, np.minimum(sizes, size + margins), sizes)
    # Without time for a retry, a cohort takes all the margin that raises no weight.
    is_final = remaining < retry_seconds
    sizes = np.maximum(sizes, is_final * np.minimum(counts, size + free_margins))
    sizes = np.maximum(whole_counts, is_filled * sizes)
    is_safe = (sizes >= safe_size) & (counts == reliable_counts)
    splits_groups = is_last_attempt & ~is_safe
    splits_groups[splits_groups] = (sites[splits_groups] & can_split).sum(axis=1) >= size
    return DueCohorts(
        rows=rows,
        sites=sites,
        sizes=sizes,
        margins=np.minimum(np.where(splits_groups, counts, sizes), reliable_counts) - size,
        is_safe=is_safe,
        slack=slack,
        remaining_seconds=remaining,
        is_first_attempt=(plan_counts == 0) & ~is_last_attempt,
        is_retry_free=is_retry_free,
        is_urgent=is_urgent,
        is_last_attempt=is_last_attempt,
        splits_groups=splits_groups,
        has_slow_links=np.asarray(sites[:, usable & ~is_prompt].any(axis=1)),
    )
