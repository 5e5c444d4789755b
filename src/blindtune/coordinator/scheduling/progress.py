"""Rule 4: what each site has reported about each open evaluation. Nothing here is a forecast."""

import numpy as np

from blindtune.coordinator.scheduling.context import SchedulerContext
from blindtune.protocol.bitmaps import (
    count_bitmap_bytes,
    count_members,
    decode_bitmap,
    pack_rows,
    select_rows_with_member,
)
from blindtune.protocol.messages import BarrierAnswer, DeclineReason
from blindtune.protocol.trial_table import group_indices_by_value
from blindtune.schema.arrays import AnyArray, BoolArray, IntArray, UInt8Array
from blindtune.schema.columns import Column

# The bits of a site's status. With `MISSED`, it did not submit in a round that was then aborted.
# With `CANCELLED`, it has stopped a training that was withdrawn, and can be assigned again.
# With `DEFERRED`, its trainer has caused a loss, which unlike a dropout can depend on the settings.
READY, MISSED, STARTED, LOST, DECLINED, FAILED, CANCELLED, DEFERRED = (1 << bit for bit in range(8))
ENDED = READY | LOST | DECLINED | FAILED

# A query has at most this many evaluations, and this many pairs of an evaluation and a site.
_MAX_QUERY_SIZE, _MAX_QUERY_CELL_COUNT = 16384, 4_000_000
# If not all fit, an evaluation is queried in proportion to this power of its ended fraction.
_QUERY_FRACTION_EXPONENT = 8
_KEPT_QUERY_COUNT = 8
_INITIAL_STATUS_FACTOR = 1.25
# From this count on, reading the statuses in the order of memory saves more than its sort costs.
_MIN_SORTED_ROW_COUNT = 256
_PACKED_BATCH_BYTES = 2**18
# A site that is too slow for an evaluation is not awaited for this many of its deadlines.
_EXEMPT_DEADLINE_COUNT = 4
# A budget that is fully reserved again after this many refunds counts as spent.
_MAX_REFUND_COUNT = 2
# Of the evaluations that were open at a decline, this fraction is not awaited if it lacks K sites.
_UNAWAITED_REFUND_FRACTION = 0.1


class Progress:
    """Volatile columns of the open evaluations, which change as reports arrive.

    Attributes:
        status_index: The index in each site's array of statuses. Moving 80,000 rows of 1,000
            sites at each release would stall the leader.
        lost_count: The sites that will report no result.
        queried_index: The last barrier that asked the sites whether they still have it.
        revised_time: When the assignment was last revised, at `revised_lost_count`.
        deadline_seconds: The length of the deadline, of which `base_seconds` is not for training.
        ready_time: When the latest result was reported.
        settled_time: Since when it has had results, and no site has had it queued or running.
        due_time: Since when the evaluation has waited only for a round.
        is_inherited: Its deadline started under an earlier leader.
        needs_margin: Its results have long failed to give a release, so it gets and awaits more.
        is_deadline_sent: The sites that have queued it know its deadline.
        awaits_absent_sites: It is a confirmation that stays open for their return.
        awaited_group: One that the closing rule has found incomplete, and checks first.
        exempt_times: Until when only confirmations await each site. Its next result resets that.
        first_step_time: When this leader first examined an offer.
        revised_sites: Those that responded when the assignments were last revised.
    """

    status_index = Column(np.int64)
    ready_count = Column(np.int64)
    lost_count = Column(np.int64)
    queried_index = Column(np.int64)
    revised_time = Column(np.float64)
    revised_lost_count = Column(np.int64)
    declined_count = Column(np.int64)
    deadline_seconds = Column(np.float64)
    base_seconds = Column(np.float64)
    ready_time = Column(np.float64)
    settled_time = Column(np.float64, np.inf)
    due_time = Column(np.float64, np.inf)
    is_inherited = Column(np.bool_)
    needs_margin = Column(np.bool_)
    is_deadline_sent = Column(np.bool_)
    awaits_absent_sites = Column(np.bool_)
    awaited_group = Column(np.int16)

    def __init__(self, context: SchedulerContext) -> None:
        self._context = context
        self._trials = context.state.evaluations
        self._trials.add_declared_columns(Progress)
        # A new leader neither writes nor copies this array before its sites report.
        width = 1 + int(_INITIAL_STATUS_FACTOR * len(self._trials))
        self._statuses = np.zeros((context.state.roster.site_count, width), np.uint8)
        self.revised_sites = np.zeros(context.state.roster.site_count, np.bool_)
        self.exempt_times = np.zeros(context.state.roster.site_count)
        self._used_status_count, self.first_step_time = 1, np.inf
        # By barrier index, the evaluation ids and their status indices.
        self._queries: dict[int, tuple[IntArray, IntArray]] = {}
        self._study_declines: dict[int, IntArray] = {}
        # By study, the time of the first `BUDGET_RESERVED`, and how many evaluations were open.
        self._reservations: dict[int, tuple[float, int]] = {}
        self._refund_counts: dict[int, IntArray] = {}
        self.is_inherited[:] = self.is_deadline_sent[:] = np.isfinite(self._trials.deadline_time)
        self.add_offers()

    def __getitem__(self, name: str) -> AnyArray:
        return self._trials[name]

    def add_offers(self) -> None:
        """Fill the columns of the evaluations that have opened since the last call."""
        evaluations, rows = self._trials, np.flatnonzero(self.status_index == 0)
        if len(evaluations) >= len(self._statuses[0]):
            site_count, width = self._statuses.shape
            grown = np.zeros((site_count, width + len(evaluations)), np.uint8)
            grown[:, :width], self._statuses = self._statuses, grown
        is_free = np.bincount(self.status_index, minlength=len(self._statuses[0])) == 0
        indices = self.status_index[rows] = 1 + np.flatnonzero(is_free[1:])[: len(rows)]
        self._statuses[:, indices[indices < self._used_status_count]] = 0
        self._used_status_count = max(self._used_status_count, indices.max(initial=0) + 1)
        state = self._context.state
        self.deadline_seconds[rows] = state.compute_deadline_seconds(rows)
        for study_index, indices in group_indices_by_value(evaluations.study_indices[rows]):
            self.base_seconds[rows[indices]] = state.studies[study_index].spec.deadline_base_seconds

    def get_statuses(self, rows: IntArray) -> UInt8Array:
        """Return the status bits in the shape (evaluations, sites)."""
        indices = self.status_index[rows]
        if len(indices) < _MIN_SORTED_ROW_COUNT:
            return self._statuses.T[indices]
        order = indices.argsort()
        return self._statuses.T[indices[order]][order.argsort()]

    def pack_statuses(self, rows: IntArray, *masks: int) -> UInt8Array:
        """Return whether the statuses have a bit of each of `masks`, as (masks, sites, bytes).

        Each site has one bitmap over `rows`, which is fastest if their `status_index` increases.
        """
        indices, site_count = self.status_index[rows], len(self._statuses)
        bitmaps = np.empty((len(masks), site_count, count_bitmap_bytes(len(rows))), np.uint8)
        batch_size = 1 + _PACKED_BATCH_BYTES // max(len(rows), 1)
        for start in range(0, site_count, batch_size):
            statuses = self._statuses[start : start + batch_size].take(indices, axis=1)
            for bitmap, mask in zip(bitmaps, masks, strict=True):
                bitmap[start : start + batch_size] = pack_rows(statuses & mask > 0)
        return bitmaps

    def get_member_statuses(self, rows: IntArray, site_indices: IntArray) -> UInt8Array:
        """Return the status bits of `site_indices`, which has one column per evaluation."""
        return self._statuses[site_indices, self.status_index[rows]]

    def select_pending(self, rows: IntArray, statuses: UInt8Array) -> BoolArray:
        """Return the assigned sites that have queued or run the evaluations."""
        is_assigned = self._context.unpack_sites(self._trials.assigned[rows])
        return np.asarray(is_assigned & (statuses & ENDED == 0))

    def exempt_sites(self, sites: BoolArray, rows: IntArray, now: float) -> None:
        """Stop awaiting `sites`, which cannot be expected to meet the deadlines of `rows`."""
        self.exempt_times[sites] = now + _EXEMPT_DEADLINE_COUNT * self.deadline_seconds[rows].min()

    def add_failed_plan(self, evaluation_ids: IntArray, missing_members: BoolArray) -> None:
        indices = self.status_index[self._trials.find_open_rows(evaluation_ids)]
        self._statuses[np.ix_(missing_members, indices)] |= MISSED

    def add_report(self, site_index: int, evaluation_ids: IntArray, bit: int) -> IntArray:
        """Record `STARTED`, `READY` or `LOST`. Return the rows at which the site was pending."""
        rows, statuses = self._trials.find_open_rows(evaluation_ids), self._statuses[site_index]
        indices = self.status_index.take(rows)
        earlier = statuses.take(indices)
        if np.count_nonzero(ended := earlier & ENDED):
            # A lost training can start again, as after a suspension, and a refund ends a decline.
            is_found = ((ended == LOST) | (ended == DECLINED)) & (bit != LOST)
            earlier[is_found] ^= ended[is_found]
            self.lost_count[rows[is_found]] -= 1
            self.declined_count[rows[is_found & (ended == DECLINED)]] -= 1
            is_pending = is_found | (ended == 0)
            rows, indices, earlier = (array[is_pending] for array in (rows, indices, earlier))
        statuses[indices] = earlier | bit
        if bit == READY:
            self.ready_count[rows] += 1
            self.ready_time[rows] = self._context.sites.last_message_times[site_index]
        elif bit == LOST:
            self.lost_count[rows] += 1
        return rows

    def add_deferrals(self, site_index: int, evaluation_ids: IntArray) -> None:
        """The site's results count as lost until it starts those trainings."""
        rows = self._trials.find_open_rows(evaluation_ids)
        rows = rows[select_rows_with_member(self._trials.assigned[rows], site_index)]
        rows = self.add_report(site_index, self._trials.evaluation_ids[rows], LOST)
        statuses, indices = self._statuses[site_index], self.status_index[rows]
        statuses[indices] = statuses[indices] & ~np.uint8(STARTED) | DEFERRED

    def add_results(self, evaluation_ids: IntArray, bitmaps: dict[int, bytes]) -> None:
        """Record `READY` from a bitmap per site. No site may have reported since its reset."""
        rows = self._trials.find_rows(evaluation_ids)
        is_open = rows >= 0
        # For each status index, its position in a bitmap. One more position is always zero.
        positions = np.full(self._statuses.shape[1], len(rows))
        positions[self.status_index[rows[is_open]]] = np.flatnonzero(is_open)
        counts, site_indices = np.zeros(len(rows), np.uint16), list(bitmaps)
        # One byte has the bits of eight sites, which then share the slow `take`.
        for start in range(0, len(site_indices), 8):
            bits, batch = np.zeros(len(rows) + 1, np.uint8), site_indices[start : start + 8]
            for shift, site_index in enumerate(batch):
                bits[:-1] |= decode_bitmap(bitmaps[site_index], len(rows)) * np.uint8(1 << shift)
            counts += np.bitwise_count(bits[:-1])
            bits = bits.take(positions)
            for shift, site_index in enumerate(batch):
                self._statuses[site_index] |= (bits & 1 << shift > 0) * np.uint8(READY)
        self.ready_count[rows[is_open]] += counts[is_open]
        time = self._context.sites.last_message_times[list(bitmaps)].max()
        self.ready_time[rows[is_open & (counts > 0)]] = time

    def record_cancellation(self, site_index: int, rows: IntArray) -> None:
        statuses, indices = self._statuses[site_index], self.status_index[rows]
        statuses[indices] = statuses[indices] & ~np.uint8(STARTED) | CANCELLED

    def add_decline(self, site_index: int, ids: IntArray, reason: int, now: float) -> None:
        """Record a `DeclineReason`, which holds until the site's next `Sync`, start or result."""
        if reason == DeclineReason.TRAINER_SUSPENDED and not len(ids):
            for reasons in self._study_declines.values():
                reasons[site_index] *= reasons[site_index] != reason
        rows, has_failed = self._trials.find_open_rows(ids), reason == DeclineReason.TRAINER_FAILURE
        self._statuses[site_index, self.status_index[rows]] = FAILED if has_failed else DECLINED
        self._count_reports(rows)
        for index in [] if has_failed else np.unique(self._trials.study_indices[rows]).tolist():
            reasons = self._study_declines[index] = self.get_study_declines(index)
            if reason != DeclineReason.BUDGET_RESERVED:
                reasons[site_index] = reason
            elif not reasons[site_index]:
                reasons[site_index] = reason
                self._reservations.setdefault(index, (now, len(self._trials)))

    def _count_reports(self, rows: IntArray) -> None:
        statuses = self.get_statuses(rows)
        self.ready_count[rows] = np.count_nonzero(statuses & READY, axis=1)
        self.lost_count[rows] = np.count_nonzero(statuses & (ENDED & ~READY), axis=1)
        self.declined_count[rows] = np.count_nonzero(statuses & (DECLINED | FAILED), axis=1)

    def reset_sites(self, sites: BoolArray) -> None:
        """Forget the reports of `sites`, which repeat them after every `Sync`."""
        for site_index in np.flatnonzero(sites).tolist():
            statuses = self._statuses[site_index].take(self.status_index)
            self.ready_count[:] -= statuses & READY > 0
            self.lost_count[:] -= statuses & (ENDED & ~READY) > 0
            self.declined_count[:] -= statuses & (DECLINED | FAILED) > 0
        self._statuses[sites] &= MISSED
        for values in (*self._study_declines.values(), *self._refund_counts.values()):
            values[sites] = 0

    def create_query(self, barrier_index: int, now: float) -> IntArray:
        """Return what a barrier asks about: all but the long trainings that no site has ended."""
        evaluations, ended_counts = self._trials, self.ready_count + self.lost_count
        is_distant = evaluations.deadline_time > now + 3 * self._context.closing_seconds
        is_queried = (ended_counts > 0) | ~is_distant | np.isinf(evaluations.deadline_time)
        rows = np.flatnonzero(is_queried & (evaluations.round_id == 0))
        fractions = ended_counts[rows] / count_members(evaluations.assigned[rows]).clip(1)
        rows, fractions = rows[fractions != 1], fractions[fractions != 1]
        if len(rows) > (size := min(_MAX_QUERY_SIZE, _MAX_QUERY_CELL_COUNT // len(self._statuses))):
            # By the fraction alone, those that await one slow group would fill every query.
            ages = barrier_index - self.queried_index[rows]
            rows = np.sort(rows[np.argsort(-ages * fractions**_QUERY_FRACTION_EXPONENT)[:size]])
        self.queried_index[rows] = barrier_index
        self._queries[barrier_index] = evaluations.evaluation_ids[rows], self.status_index[rows]
        self._queries.pop(barrier_index - _KEPT_QUERY_COUNT, None)
        return self._queries[barrier_index][0]

    def add_answer(self, site_index: int, answer: BarrierAnswer) -> None:
        """An evaluation that the site has neither pending nor reported is lost."""
        if query := self._queries.get(answer.barrier_index):
            ids, indices = query
            # If an evaluation has closed, its status may be another's, but its id has no row.
            is_unreported = self._statuses[site_index].take(indices) & ENDED == 0
            if len(ids := ids[is_unreported > decode_bitmap(answer.pending, len(ids))]):
                self.add_report(site_index, ids, LOST)

    def get_study_declines(self, study_index: int) -> IntArray:
        """Return, per site, the `DeclineReason` for which it serves no more of the study, or 0."""
        return self._study_declines.get(study_index, np.zeros(len(self._statuses), np.int64))

    def expire_reservations(self) -> None:
        """A site has its refunds once the evaluations that were open at its decline have closed.

        One that has lost too many sites stays open until its deadline, so a few are not awaited.
        Those can hold the budget, so the wait before the last try includes them.
        """
        for index, (time, open_count) in list(self._reservations.items()):
            rows = np.flatnonzero(self._trials.opened_time <= time)
            if len(rows) > _UNAWAITED_REFUND_FRACTION * open_count or np.any(
                self.lost_count[rows] <= self._context.count_spare_sites(rows)
            ):
                continue
            reasons = self._study_declines[index]
            is_reserved = reasons == DeclineReason.BUDGET_RESERVED.value
            counts = self._refund_counts.setdefault(index, np.zeros_like(reasons))
            if len(rows) and (counts[is_reserved] == _MAX_REFUND_COUNT - 1).any():
                continue
            counts += is_reserved
            is_spent = counts[is_reserved] > _MAX_REFUND_COUNT
            reasons[is_reserved] = is_spent * DeclineReason.BUDGET.value
            del self._reservations[index]
