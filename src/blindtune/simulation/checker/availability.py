"""When a site could have answered the coordinator, had a free slot, and had each score."""

import functools
import itertools
import math
from collections.abc import Iterable, Iterator, Sequence

import numpy as np

from blindtune.protocol.roster_datasets import Dataset
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.simulation.checker.bounds import RECONNECT_SECONDS
from blindtune.simulation.checker.decisions import DecisionTable
from blindtune.simulation.checker.evidence import Evidence
from blindtune.simulation.checker.intervals import Interval, IntervalSet, list_overlaps
from blindtune.simulation.trace import events
from blindtune.simulation.trace.packing import unpack_batches


def count_cohort_sites(dataset: Dataset, sites: BoolArray, can_split: BoolArray) -> IntArray:
    """Count `sites` that are in whole groups or `can_split`. Both have one row per site."""
    site_count = len(dataset.active_mask)
    sites, can_split = (array[:site_count][dataset.active_mask] for array in (sites, can_split))
    group_indices = dataset.group_indices[dataset.active_mask]
    is_whole = np.full((group_indices.max() + 1, sites.shape[1]), dataset.has_groups)
    np.logical_and.at(is_whole, group_indices, sites)
    return np.asarray((is_whole[group_indices] | (sites & can_split)).sum(axis=0))


class SiteActivity:
    """One site's reports and trainings.

    Arrays over the rows of the `DecisionTable` have an extra element for unknown ids, at row -1.

    Attributes:
        absences: The intervals in which the site does not respond, or no majority does.
        training_ids: Each training's evaluation, in the order of their starts. So for
            `training_rows`, `training_start_times` and `batch_indices`, which counts `Trained`.
        start_times: Per row, when its first training started, or infinity.
        finish_times: Per row, when its last training finished or would have, or negative infinity.
    """

    def __init__(
        self,
        evidence: Evidence,
        decisions: DecisionTable,
        site_index: int,
        trace_events: Sequence[events.TraceEvent],
    ) -> None:
        self._decisions = decisions
        self._events = trace_events
        self.slot_count = evidence.profiles[site_index].training_slots
        self._silence_seconds = evidence.closing_seconds / 2
        self.absences = _list_absences(evidence, site_index, trace_events)
        self._disk_loss_times = np.sort([-np.inf, *evidence.disk_loss_times.get(site_index, ())])
        power_loss_times = evidence.power_loss_times.get(site_index, ())
        self._power_losses = IntervalSet((time, time) for time in power_loss_times)
        self._sent = [
            event
            for event in trace_events
            if isinstance(event, events.Sent) and event.kind != "Abstain" and event.evaluation_ids
        ]
        self._trained = [event for event in trace_events if isinstance(event, events.Trained)]
        self.training_ids, self.batch_indices = unpack_batches(
            [event.evaluation_ids for event in self._trained]
        )
        self.training_rows = rows = decisions.find_rows(self.training_ids)
        self.training_start_times = np.array([event.time for event in self._trained])[
            self.batch_indices
        ]
        time_units = unpack_batches([event.remaining_times for event in self._trained])[0]
        self._durations = time_units * events.TRAINING_TIME_UNIT_SECONDS
        self.start_times: FloatArray = np.full(len(decisions.ids) + 1, np.inf)
        self.finish_times: FloatArray = -self.start_times
        np.minimum.at(self.start_times, rows, self.training_start_times)
        np.maximum.at(self.finish_times, rows, self.training_start_times + self._durations)

    @functools.cached_property
    def _reports(self) -> tuple[IntArray, FloatArray, BoolArray, BoolArray]:
        """The row and time of each report, whether it declines, and whether it was dropped."""
        ids, indices = unpack_batches([event.evaluation_ids for event in self._sent])
        return (
            self._decisions.find_rows(ids),
            np.array([event.time for event in self._sent])[indices],
            np.array([event.kind == "Decline" for event in self._sent], np.bool_)[indices],
            np.array([event.is_dropped for event in self._sent], np.bool_)[indices],
        )

    def list_declines(self) -> tuple[IntArray, FloatArray, IntArray]:
        """Return the row, time and `DeclineReason` of each declined evaluation."""
        declines = [event for event in self._sent if event.kind == "Decline"]
        ids, indices = unpack_batches([event.evaluation_ids for event in declines])
        rows = self._decisions.find_rows(ids)
        times = np.array([event.time for event in declines])[indices]
        reasons = np.array([event.reason for event in declines], np.int64)[indices]
        return rows[rows >= 0], times[rows >= 0], reasons[rows >= 0]

    def find_rejection_times(self) -> FloatArray:
        """Return, per row, the last decline of an evaluation that it never began, or infinity.

        A decline that a charge follows does not count: the site has accepted it after a refund.
        """
        rows, times, _ = self.list_declines()
        last_times = np.full(len(self._decisions.ids), np.inf)
        last_times[rows] = times
        charges = [event for event in self._events if isinstance(event, events.Charged)]
        ids, indices = unpack_batches([event.evaluation_ids for event in charges])
        rows, times = self._decisions.find_rows(ids), np.array([event.time for event in charges])
        last_times[rows[(rows >= 0) & (times[indices] > last_times[rows])]] = np.inf
        return np.where(np.isinf(self.start_times[:-1]), last_times, np.inf)

    @functools.cached_property
    def _failures(self) -> tuple[IntArray, FloatArray]:
        failures = [event for event in self._events if isinstance(event, events.Failed)]
        ids, indices = unpack_batches([event.evaluation_ids for event in failures])
        rows = self._decisions.find_rows(ids)
        return rows[rows >= 0], np.array([event.time for event in failures])[indices][rows >= 0]

    def count_failures(self) -> IntArray:
        """Return, per row of the `DecisionTable`, how often its training failed."""
        return np.bincount(self._failures[0], minlength=len(self._decisions.ids))

    def find_failure_times(self, rows: IntArray) -> FloatArray:
        """Return when each trial's rung first failed, under any roster, or infinity."""
        stable_ids, (failed_rows, times) = self._decisions.stable_ids, self._failures
        first_times = dict(zip(stable_ids[failed_rows][::-1].tolist(), times[::-1], strict=True))
        return np.array([first_times.get(key, np.inf) for key in stable_ids[rows].tolist()])

    def select_suspended(self, study_index: int, times: FloatArray) -> BoolArray:
        """Return whether the study's trainer was found suspended just before each of `times`."""
        suspensions = IntervalSet(
            (event.time, event.time + 1.0)
            for event in self._events
            if isinstance(event, events.Suspended) and event.study_index == study_index
        )
        return suspensions.find_last_ends(times) >= times

    def select_reported_failures(self, seconds: float) -> BoolArray:
        """Return, per row, whether it declined a failed training and then ran for `seconds`."""
        rows, times, _ = self.list_declines()
        is_sent = self.count_failures()[rows] > 0
        is_sent &= IntervalSet(self.absences).find_last_ends(times + seconds) < times
        return np.bincount(rows[is_sent], minlength=len(self._decisions.ids)) > 0

    def find_refusal_times(self, rows: IntArray) -> FloatArray:
        """Return when the site first declined each evaluation or withheld its report."""
        report_rows, report_times, is_declined, is_dropped = self._reports
        refusal_times, is_refusal = np.full(len(self.start_times), np.inf), is_declined | is_dropped
        np.minimum.at(refusal_times, report_rows[is_refusal], report_times[is_refusal])
        return refusal_times[rows]

    def select_refused(self, rows: IntArray, times: FloatArray) -> BoolArray:
        """Return whether the site had declined each evaluation before `times`, or had started a
        training whose report a dropout withholds.
        """
        silent_ids = unpack_batches([event.silent_ids for event in self._trained])[0]
        is_silent = np.isin(self._decisions.ids[rows], silent_ids)
        is_silent &= self.start_times[rows] < times
        return np.asarray(is_silent | (self.find_refusal_times(rows) < times))

    @functools.cached_property
    def _open_intervals(self) -> IntervalSet:
        return IntervalSet(np.c_[self._decisions.opened_times, self._decisions.closed_times])

    def select_declining(self, study_indices: IntArray, times: FloatArray) -> BoolArray:
        """Return whether the site had declined each study by `times`, and not yet resumed it.

        A site that refuses an offer and later trains again has had to wait for its refunds. Those
        come when the evaluations that were open at the refusal have closed.
        """
        rows, report_times, is_declined, _ = self._reports
        studies = np.append(self._decisions.study_indices, -1)
        is_declining = np.zeros(len(times), np.bool_)
        for study in np.intersect1d(studies[rows[is_declined]], study_indices):
            starts = report_times[is_own := is_declined & (studies[rows] == study)]
            is_refusal = np.isinf(self.start_times[rows[is_own]])
            ends = np.where(is_refusal, self._open_intervals.find_last_ends(starts), -np.inf)
            training_times = self.training_start_times[studies[self.training_rows] == study]
            ends[starts >= training_times.max(initial=-np.inf)] = np.inf
            last_ends = IntervalSet(np.c_[starts, ends]).find_last_ends(times)
            is_declining |= (study_indices == study) & (last_ends >= times)
        return is_declining

    def select_started(self, rows: IntArray, times: FloatArray) -> BoolArray:
        """Return whether the process that ran at `times` had started each training."""
        process_starts = IntervalSet(
            (event.time, event.time) for event in self._events if isinstance(event, events.Started)
        )
        limits, last_start_times = np.full((2, len(self.start_times)), -np.inf)
        limits[rows] = times
        is_earlier = self.training_start_times <= limits[self.training_rows]
        last_start_times[self.training_rows[is_earlier]] = self.training_start_times[is_earlier]
        return np.asarray(last_start_times[rows] > process_starts.find_last_ends(times))

    def _list_receive_times(self, *kinds: str) -> list[float]:
        return [
            event.time
            for event in self._events
            if isinstance(event, events.Received) and event.is_accepted and event.kind in kinds
        ]

    def find_rejoin_times(self, end_times: FloatArray) -> FloatArray:
        """Return the first `Sync` of the last restart before `end_times`, or negative infinity."""
        starts = [event.time for event in self._events if isinstance(event, events.Started)][1:]
        sync_times = np.array([*self._list_receive_times("Sync"), np.inf])
        join_times = np.append(-np.inf, sync_times[sync_times.searchsorted(starts)])
        return np.asarray(join_times[np.searchsorted(starts, end_times)])

    def compute_restart_ages(self, fault_times: FloatArray, end_times: FloatArray) -> FloatArray:
        """Return how much older the last restart before `end_times` was than the log at a fault.

        It is a lower bound, from the site's updates, and infinite without a restart.
        """
        update_times = np.array([0.0, *self._list_receive_times("Update", "Sync")])
        log_times = update_times[update_times[1:].searchsorted(fault_times)]
        return np.asarray((log_times - self.find_rejoin_times(end_times)).clip(0))

    def select_retrained(self) -> BoolArray:
        """Return, per row of the `DecisionTable`, whether the site trained it more than once."""
        rows = self.training_rows[self.training_rows >= 0]
        return np.bincount(rows, minlength=len(self._decisions.ids)) > 1

    def find_ready_times(self, rows: IntArray, end_times: FloatArray) -> FloatArray:
        """Return each first report since the site last lost the result, or infinity."""
        report_rows, report_times, is_declined, is_dropped = self._reports
        loss_times, ready_times = np.full((2, len(self.start_times)), np.inf)
        loss_times[rows] = self.find_disk_loss_times(end_times)
        # The loss of a disk stops the process, so a report of the same time precedes it.
        loss_times = np.nextafter(loss_times, np.inf)
        np.maximum.at(loss_times, self.training_rows, self.training_start_times)
        is_kept = (report_times >= loss_times[report_rows]) & ~is_declined & ~is_dropped
        np.minimum.at(ready_times, report_rows[is_kept], report_times[is_kept])
        return np.asarray(ready_times[rows])

    def select_lost_scores(self, rows: IntArray, end_times: FloatArray) -> BoolArray:
        """Return whether a power loss before `end_times` followed each evaluation's last report."""
        report_times = np.full(len(self.start_times), -np.inf)
        np.maximum.at(report_times, *self._reports[:2])
        return np.asarray(report_times[rows] <= self._power_losses.find_last_ends(end_times))

    def list_outages(self) -> list[Interval]:
        """Return the disjoint intervals in which the site was absent, and got no message."""
        return list_overlaps([*list_overlaps(self.absences, 1), *self.list_silences()], 2)

    def list_silences(self) -> list[Interval]:
        """Return the intervals of over half a closing window in which no leader served the site."""
        seconds = self._silence_seconds
        times = [
            event.time
            for event in self._events
            if event is self._events[0]
            or (isinstance(event, events.Received) and event.kind != "Lead")
        ]
        return [
            pair for pair in itertools.pairwise([*times, math.inf]) if pair[1] > pair[0] + seconds
        ]

    def find_disk_loss_times(self, times: FloatArray) -> FloatArray:
        """Return when the site last lost its disk before each of `times`, or negative infinity."""
        return np.asarray(self._disk_loss_times[self._disk_loss_times.searchsorted(times) - 1])

    @functools.cached_property
    def busy_intervals(self) -> list[Interval]:
        """The intervals without a free slot. A training stops when its trial ends."""
        if not self.slot_count:
            return []
        starts = self.training_start_times
        trial_end_times = np.append(self._decisions.trial_end_times, np.inf)[self.training_rows]
        ends = trial_end_times.clip(starts, starts + self._durations)
        return list_overlaps(np.c_[starts, ends], self.slot_count)

    def find_checkpoint_times(self, rows: IntArray) -> FloatArray:
        """Return when the trainings of the earlier rungs finished. A trial runs one at a time."""
        ids, rungs = self._decisions.ids[rows], self._decisions.rungs[rows]
        times = np.full(len(rows), -np.inf)
        for distance in range(1, rungs.max(initial=0) + 1):
            earlier_times = self.finish_times[self._decisions.find_rows(ids - distance)]
            np.maximum(times, earlier_times, out=times, where=rungs >= distance)
        return times

    def estimate_replacement_seconds(self, rows: IntArray) -> FloatArray:
        """Return how long each training takes from epoch 0, at the site's lowest speed so far."""
        decisions = self._decisions
        expected_seconds = np.append(decisions.training_seconds, np.nan)[self.training_rows]
        ratio = np.fmax.reduce(self._durations / expected_seconds, initial=1.0)
        total_epochs = decisions.get_rung_values(lambda terms: terms.rung_epochs)
        return np.asarray(
            ratio * (decisions.training_seconds * total_epochs / decisions.epochs)[rows]
        )

    def estimate_training_seconds(self, rows: IntArray, deadlines: FloatArray) -> FloatArray:
        """Return each training's duration, without the time that it waited for a slot.

        One that never started is as slow, relative to its study's definition, as the training that
        occupied a slot longest past the deadline.
        """
        expected_seconds = np.append(self._decisions.training_seconds, np.nan)
        ratios = np.append(1.0, self._durations / expected_seconds[self.training_rows])
        starts = self.training_start_times
        latest_times = np.maximum.accumulate(np.append(-np.inf, starts + self._durations))
        indices = latest_times.searchsorted(latest_times[starts.searchsorted(deadlines)])
        durations = np.full(len(expected_seconds), -1.0)
        np.maximum.at(durations, self.training_rows, self._durations)
        estimates = np.fmax(ratios[indices], 1) * expected_seconds[rows]
        return np.where(durations[rows] < 0, estimates, durations[rows])


def _list_absences(
    evidence: Evidence, site_index: int, trace_events: Sequence[events.TraceEvent]
) -> list[Interval]:
    """The product can drop its connections too, so their loss counts only after a fault."""
    absences = [*evidence.majority_outages, *evidence.site_outages.get(site_index, ())]
    absences += [
        (event.start_time, event.time)
        for event in trace_events
        if isinstance(event, events.Stalled)
    ]
    gaps = np.reshape(list(_iterate_disconnections(evidence, trace_events)), (-1, 2))
    if trace_events and math.isinf(evidence.max_silence):
        times = [event.time for event in trace_events if isinstance(event, events.Started)]
        causes = [*absences, *evidence.link_degradations, *evidence.connection_faults]
        causes += [(time, time) for time in (*times, *evidence.leader_fault_times)]
        limits = IntervalSet(causes).find_last_ends(gaps[:, 1]) + RECONNECT_SECONDS
        gaps[:, 1] = np.minimum(gaps[:, 1], limits + 5 * evidence.round_trip)
    return absences + [(start, end) for start, end in gaps.tolist() if start <= end]


def _iterate_disconnections(
    evidence: Evidence, trace_events: Iterable[events.TraceEvent]
) -> Iterator[Interval]:
    """A site responds while it runs, and is connected to its leader or to a majority."""
    replicas: set[int] = set()
    leader: int | None = None
    was_connected, previous_time, received_time = False, -math.inf, -math.inf
    for event in trace_events:
        if isinstance(event, events.Received):
            if event.is_accepted:
                if event.time - received_time > evidence.max_silence and not any(
                    abs(time - received_time) < evidence.max_silence
                    for time in evidence.leader_fault_times
                ):
                    yield received_time, event.time
                leader, received_time = event.replica, event.time
        elif isinstance(event, events.Started):
            # The previous process died at some time after its last event.
            replicas, leader, was_connected = set(), None, False
        elif isinstance(event, events.Connected):
            replicas.add(event.replica)
        elif isinstance(event, events.Disconnected):
            replicas.discard(event.replica)
        is_connected = leader in replicas or 2 * len(replicas) > evidence.replica_count
        if is_connected and not was_connected:
            yield previous_time, event.time
        if is_connected or was_connected:
            previous_time = event.time
        was_connected = is_connected
    if not was_connected:
        yield previous_time, math.inf
    if math.isfinite(evidence.max_silence):
        yield received_time, math.inf
