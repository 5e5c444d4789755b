"""Rule 5: when an evaluation stops waiting for sites. None waits in its closing window."""

import numpy as np

from blindtune.coordinator.scheduling.context import SchedulerContext
from blindtune.coordinator.scheduling.groups import Groups
from blindtune.coordinator.scheduling.progress import ENDED, READY, Progress
from blindtune.privacy.effective_size import MIN_EFFECTIVE_FRACTION
from blindtune.protocol.bitmaps import pack_rows, unpack_rows
from blindtune.protocol.roster_datasets import Dataset
from blindtune.schema.arrays import BoolArray, IntArray, UInt8Array

# One more of n sites adds 1/n of the data, and is worth this many n-ths of the time so far.
_STRAGGLER_VALUE, _MAX_STRAGGLER_FRACTION = 4, 0.5
# A partial evaluation with no more whole members than this is too noisy to forgo silent sites.
_MIN_PARTIAL_WHOLE_COUNT = 64
# A long deadline's closing window is this fraction, or twice that after a failover. It has room for
# up to this many failovers.
_LONG_WINDOW_FRACTION, _MAX_FAILOVER_COUNT = 0.05, 5


class ClosingRule:
    """A partial evaluation waits while results keep arriving, a complete one for all groups
    that can still become whole, and a confirmation for every site.
    """

    def __init__(self, context: SchedulerContext, progress: Progress) -> None:
        self._context, self._progress = context, progress
        self._useless_times: dict[int, float] = {}

    def select_closing(self, rows: IntArray, now: float) -> BoolArray:
        """Return which evaluations are in their closing window."""
        window_seconds = self._context.closing_seconds + self._context.min_round_interval
        seconds = np.minimum(self._progress.base_seconds[rows], window_seconds)
        long_seconds = _LONG_WINDOW_FRACTION * self._progress.deadline_seconds[rows]
        long_seconds *= 1 + self._progress.is_inherited[rows]
        seconds = long_seconds.clip(seconds, _MAX_FAILOVER_COUNT * self._context.closing_seconds)
        return np.asarray(now >= self._context.state.evaluations.deadline_time[rows] - seconds)

    def select_due(
        self, groups: Groups, rows: IntArray, usable: BoolArray, now: float
    ) -> BoolArray:
        """Return which evaluations should be planned now, with the `usable` sites."""
        context, progress, evaluations = (
            self._context,
            self._progress,
            self._context.state.evaluations,
        )
        members = groups.dataset.active_mask & self._select_awaited(usable)
        assigned_counts = np.bitwise_count(evaluations.assigned[rows] & pack_rows(members)).sum(
            1, int
        )
        serving_counts = assigned_counts - progress.lost_count[rows]
        has_majority = 3 * progress.ready_count[rows] >= 2 * serving_counts
        ready_times = progress.ready_time[rows]
        ages = ready_times - (evaluations.deadline_time[rows] - progress.deadline_seconds[rows])
        fraction = min(_MAX_STRAGGLER_FRACTION, _STRAGGLER_VALUE / groups.dataset.active_count)
        timeouts = context.sites.barriers.base_round_trip / 2 + fraction * ages
        skips_stragglers = has_majority & (now >= ready_times + timeouts)
        # Where slots are short, only groups that keep up are assigned, and all of them are awaited.
        skips_stragglers &= ~evaluations.is_complete[rows] & (assigned_counts == members.sum())
        # By the counts alone, most evaluations still await a group that has lost no member.
        absent_count = groups.dataset.active_count - (members & (progress.exempt_times < now)).sum()
        unawaited_counts = groups.largest_size * (progress.lost_count[rows] + absent_count)
        unawaited_counts += members.sum() * (assigned_counts < members.sum())
        may_be_due = serving_counts - progress.ready_count[rows] <= unawaited_counts
        is_due = self.select_closing(rows, now)
        self._exempt_pending_sites(rows[is_due & evaluations.is_complete[rows]], now)
        # A lost group may still be replaced.
        is_revised = progress.lost_count[rows] <= progress.revised_lost_count[rows]
        may_be_due &= is_revised | (assigned_counts == members.sum())
        indices = np.flatnonzero(~is_due & (may_be_due | skips_stragglers))
        is_blocked = self._select_blocked(groups, rows[indices], usable, now)
        indices = indices[skips_stragglers[indices] | ~is_blocked]
        indices = indices[progress.status_index[rows[indices]].argsort()]
        is_due[indices] = self._select_finished(
            groups, rows[indices], usable, skips_stragglers[indices], now
        )
        return is_due

    def _select_awaited(self, usable: BoolArray) -> BoolArray:
        sites = self._context.sites
        is_unreliable = sites.is_flapping | self._context.engine.select_disputants()
        return sites.is_expected & (usable | ~is_unreliable)

    def _exempt_pending_sites(self, rows: IntArray, now: float) -> None:
        if len(rows):
            progress = self._progress
            sites = progress.select_pending(rows, progress.get_statuses(rows)).any(axis=0)
            progress.exempt_sites(np.asarray(sites), rows, now)

    def _select_blocked(
        self, groups: Groups, rows: IntArray, usable: BoolArray, now: float
    ) -> BoolArray:
        """Return which evaluations still lack their `awaited_group`, whose members are expected.

        That takes one group's statuses, and `_select_finished` takes those of all sites.
        """
        group_indices = self._progress.awaited_group[rows]
        sites = groups.dataset.member_table[:, group_indices]
        statuses = self._progress.get_member_statuses(rows, sites)
        bitmap_bytes = self._context.state.evaluations.assigned[rows, sites // 8]
        is_pending = (bitmap_bytes >> sites % 8 & 1 > 0) & (statuses & ENDED == 0)
        is_expected = is_pending | (statuses & READY > 0)
        is_expected &= (usable & (self._progress.exempt_times < now))[sites]
        has_members = groups.dataset.group_sizes[group_indices] > 0
        return np.asarray(has_members & is_expected.all(axis=0) & is_pending.any(axis=0))

    def _select_finished(
        self,
        groups: Groups,
        rows: IntArray,
        usable: BoolArray,
        skips_stragglers: BoolArray,
        now: float,
    ) -> BoolArray:
        """`pending`, `ready` and `expected` have one bitmap over `rows` per site."""
        context, progress, dataset = self._context, self._progress, groups.dataset
        evaluations, size, count = context.state.evaluations, groups.minimum_size, len(rows)
        assigned = evaluations.assigned[rows]
        has_every_site = (assigned == pack_rows(dataset.active_mask)).all(axis=1)
        is_ready, is_ended = progress.pack_statuses(rows, READY, ENDED)
        if has_every_site.all():
            pending = _keep_sites(~is_ended, dataset.active_mask)
        else:
            pending = ~is_ended & pack_rows(context.unpack_sites(assigned).T)
        # A rival's confirmation for which the slots are too scarce closes like a partial one.
        is_confirmation = evaluations.is_confirmation[rows]
        is_confirmation &= evaluations.is_complete[rows] | has_every_site
        pending[progress.exempt_times >= now] &= pack_rows(is_confirmation)
        expected = _keep_sites(is_ready | pending, self._select_awaited(usable))
        ready = _keep_sites(is_ready, usable)
        margins = groups.compute_margins(int(usable.sum()), context.engine.dropout_probability)
        ready_groups = _select_complete_groups(dataset, ready, count)
        whole_counts = dataset.count_members(ready_groups)
        # With this many whole members, split members cost next to no exposure. A partial
        # evaluation then awaits neither silent sites, nor a round with those that have returned.
        min_count = max(MIN_EFFECTIVE_FRACTION * size + margins.slack, _MIN_PARTIAL_WHOLE_COUNT)
        has_spare_groups = whole_counts > min_count
        has_spare_groups &= ~(evaluations.is_complete[rows] | is_confirmation)
        expected[~usable & context.sites.is_synchronized] &= pack_rows(~has_spare_groups)
        expected_groups = _select_complete_groups(dataset, expected, count)
        expected_counts = dataset.count_members(expected_groups)
        progress.awaited_group[rows] = (expected_groups > ready_groups).argmax(axis=1)
        has_all_sites = ~unpack_rows(np.bitwise_or.reduce(expected & ~ready), count)
        # A group is split only if waiting cannot avoid that.
        has_cohort = whole_counts >= np.minimum(expected_counts, margins.first_size)
        if len(indices := np.flatnonzero(expected_counts < size)):
            is_member = progress.get_statuses(rows[indices]) & READY > 0
            ready_counts = (is_member & usable).sum(axis=1, dtype=np.uint16)
            has_cohort[indices] = ready_counts >= margins.first_size
        awaits_no_group = skips_stragglers | (whole_counts >= expected_counts)
        awaits_all_sites = is_confirmation | progress.needs_margin[rows]
        is_finished = has_all_sites | (has_cohort & awaits_no_group & ~awaits_all_sites)
        is_held = is_finished & progress.awaits_absent_sites[rows]
        for index in np.flatnonzero(is_finished & is_confirmation & (whole_counts < size)):
            is_held[index] |= self._needs_absent_sites(rows[index], usable, now)
        for index in evaluations.study_indices[rows[is_held]].tolist():
            is_absent = dataset.active_mask & ~context.sites.is_responding
            context.state.studies[index].absence_wait = now, np.flatnonzero(is_absent)
        return np.asarray(is_finished & ~is_held)

    def _needs_absent_sites(self, row: int, usable: BoolArray, now: float) -> bool:
        """Return whether the release is useless without assigned sites that can still return.

        Sites reconnect one by one, so the first whole group is no reason to release at once.
        """
        context, (statuses,) = self._context, self._progress.get_statuses(np.array([row]))
        evaluations, can_serve = context.state.evaluations, context.serving.can_serve
        study = context.state.studies[evaluations.study_indices[row]]
        sites = context.unpack_sites(evaluations.assigned[row]) & study.dataset.active_mask
        sites &= (statuses & (ENDED & ~READY) == 0) & ~context.sites.is_excluded
        is_ready = sites & usable & (statuses & READY > 0)
        if not can_serve(study, is_ready) and can_serve(study, sites):
            self._useless_times[study.index] = now
        end_time = self._useless_times.get(study.index, -np.inf) + context.closing_seconds
        return bool(now < end_time and (sites > is_ready).any())


def _keep_sites(bitmaps: UInt8Array, sites: BoolArray) -> UInt8Array:
    """Clear the bitmaps of all other sites in place, and return `bitmaps`."""
    bitmaps[~sites] = 0
    return bitmaps


def _select_complete_groups(dataset: Dataset, bitmaps: UInt8Array, count: int) -> BoolArray:
    """Return `Dataset.select_complete_groups`, from each site's bitmap over `count` cohorts."""
    groups = np.full((len(dataset.group_sizes), bitmaps.shape[1]), 255, np.uint8)
    for members in dataset.member_table:
        groups &= bitmaps[members]
    return unpack_rows(_keep_sites(groups, dataset.group_sizes > 0), count).T
