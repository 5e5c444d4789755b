"""Finds stalls: a leader could keep P4 by opening nothing, or by starting no deadline.

A stall lasts at least `Evidence.reaction_seconds`, outside any failover, in which the sites that
it names respond.
"""

import functools
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.space import SearchSpace
from blindtune.simulation.checker.availability import SiteActivity
from blindtune.simulation.checker.bounds import LEASE_WAIT_SECONDS
from blindtune.simulation.checker.decisions import DecisionTable
from blindtune.simulation.checker.evidence import Evidence, concatenate_arrays, describe_evaluations
from blindtune.simulation.checker.intervals import IntervalSet
from blindtune.simulation.checker.liveness import OVERDUE_SECONDS, Deadlines, select_with_cohort
from blindtune.simulation.checker.releases import ReleaseTable, select_site
from blindtune.simulation.checker.spending import SiteSpending

# A period without an offer is examined in this many evenly spaced windows.
_WINDOW_COUNT = 50


def compute_active_study_limit(site_count: int) -> int:
    """Return the documented number of studies that run at once per dataset."""
    return max(64, site_count // 4)


class SiteStalls(NamedTuple):
    """One site's part of the check.

    Attributes:
        unstarted_rows: The evaluations that it held beside a free slot.
        is_idle: Per window without an offer, it could have trained for the study throughout.
        is_ready: Per delayed deadline, it had long been ready. So for `has_started`.
        is_awaited: It was assigned, might have seemed to respond, and had not started.
        may_hold_lease: Per window without an offer, a prune may have had to await its lease.
    """

    unstarted_rows: IntArray
    is_idle: BoolArray
    is_ready: BoolArray
    has_started: BoolArray
    is_awaited: BoolArray
    may_hold_lease: BoolArray


class StallCheck:
    """Selects the suspect periods from the merged tables. The sites' traces then decide."""

    def __init__(
        self,
        evidence: Evidence,
        decisions: DecisionTable,
        releases: ReleaseTable,
        deadlines: Deadlines,
    ) -> None:
        self._evidence = evidence
        self._decisions = decisions
        self._seconds = evidence.reaction_seconds + evidence.clock_tolerance
        start_times = deadlines.times - decisions.deadline_seconds
        # Of a deadline that the results lack, it is only known that it has not long passed.
        end_times = decisions.closed_times.clip(max=evidence.end_time)
        open_starts = end_times - OVERDUE_SECONDS - decisions.deadline_seconds
        start_times = np.minimum(
            start_times,
            np.where(np.isnan(deadlines.closed_times), open_starts, deadlines.closed_times),
        )
        self._delayed_rows = np.flatnonzero(start_times - self._seconds > decisions.opened_times)
        self._due_times = start_times[self._delayed_rows] - self._seconds
        self._needed_until = np.minimum(releases.planned_times, decisions.closed_times).clip(
            max=evidence.end_time
        )
        windows = {index: self._find_windows(index) for index in decisions.studies}
        windows = {
            index: times[~self._select_queued(index, times)] for index, times in windows.items()
        }
        self._window_times = concatenate_arrays(windows.values())
        self._window_studies = concatenate_arrays(
            np.full(len(times), index) for index, times in windows.items()
        )

    def _find_windows(self, study_index: int) -> FloatArray:
        """Return the starts of windows in which a running study had work, and opened none.

        It has work if nothing is open, or if its limits allow another trial. Under other limits
        than `trial_count`, only a trial that did start later shows that. A grid's point is
        tried again only once its trial is lost. An external sampler chooses when trials start.
        """
        decisions, name = self._decisions, self._decisions.studies[study_index].name
        if (spec := self._evidence.specs.get(name)) is None:
            return np.zeros(0)
        rows = np.flatnonzero(decisions.study_indices == study_index)
        opened_times = np.sort(decisions.opened_times[rows])
        closed_times = np.sort(decisions.closed_times[rows])
        is_trial = (decisions.rungs[rows] == 0) & ~decisions.is_confirmation[rows]
        trial_times = np.sort(decisions.opened_times[rows[is_trial]])
        windows = []
        has_limits = bool(spec.max_epochs or spec.max_seconds or spec.plateau_trials)
        point_count = SearchSpace(spec.search_space).count_grid_points()
        has_limits |= point_count < np.inf
        is_lost = ~decisions.is_released[rows] & ~decisions.is_confirmation[rows]
        lost_times = np.sort(decisions.closed_times[rows[is_lost]])
        for running_time, stop_time in self._evidence.running_intervals.get(name, ()):
            last_trial_time = trial_times[trial_times < stop_time].max(initial=-np.inf)
            has_limits |= any(
                stop.name == name and stop.reason and stop.time <= running_time
                for stop in self._evidence.stops
            )
            bounds = np.r_[-np.inf, opened_times, np.inf].clip(
                running_time + self._evidence.clock_tolerance,
                min(stop_time, self._evidence.end_time),
            )
            for index in np.flatnonzero(np.diff(bounds) > self._seconds):
                times = np.linspace(bounds[index], bounds[index + 1] - self._seconds, _WINDOW_COUNT)
                open_counts = index - closed_times.searchsorted(times, "right")
                trial_counts = trial_times.searchsorted(times, "right")
                has_trials = trial_counts < spec.trial_count
                has_trials &= trial_counts - lost_times.searchsorted(times, "right") < point_count
                has_trials &= (times < last_trial_time) | (not has_limits)
                has_trials &= spec.sampler != "external"
                windows.append(times[open_counts < np.where(has_trials, spec.concurrent_trials, 1)])
        return concatenate_arrays(windows)

    def _select_queued(self, study_index: int, times: FloatArray) -> BoolArray:
        """Return at which `times` the study had not started, and its dataset ran enough others.

        Another study counts if it had started, or precedes this one by priority and age.
        """
        evidence, studies = self._evidence, self._decisions.studies
        limit = min(
            compute_active_study_limit(roster.active_count) for roster in evidence.rosters.values()
        )
        if len(studies) <= limit or not len(times):
            return np.zeros(len(times), np.bool_)
        keys = {
            index: (-evidence.specs[terms.name].priority, index)
            for index, terms in studies.items()
            if terms.dataset == studies[study_index].dataset and terms.name in evidence.specs
        }
        counts, has_started = np.zeros(len(times), np.int64), np.zeros(len(times), np.bool_)
        for index, key in keys.items():
            for running_time, first_time, stop_time in self._running_periods[index]:
                is_running = (running_time <= times) & (times < stop_time)
                if index == study_index:
                    has_started |= is_running & (first_time <= times)
                else:
                    is_ahead = (key < keys[study_index]) | (first_time <= times + self._seconds)
                    counts += is_running & is_ahead
        return (counts >= limit) & ~has_started

    @functools.cached_property
    def _running_periods(self) -> dict[int, list[tuple[float, float, float]]]:
        """By study index, each running interval's start, first opened evaluation and end."""
        decisions, periods = self._decisions, {}
        for index, terms in decisions.studies.items():
            times = decisions.opened_times[decisions.study_indices == index]
            periods[index] = [
                (
                    start,
                    times[times >= start - self._evidence.clock_tolerance].min(initial=np.inf),
                    end,
                )
                for start, end in self._evidence.running_intervals.get(terms.name, ())
            ]
        return periods

    def _find_assumed_grant_times(self) -> FloatArray:
        """Return per window the latest time at which a new leader assumed a grant to every site."""
        decisions, evidence, times = self._decisions, self._evidence, self._window_times
        term_times = [*evidence.leader_fault_times, *sorted(decisions.roster_times.values())[1:]]
        term_times += [end_time for _, end_time in evidence.majority_outages]
        return IntervalSet(
            (time, time + evidence.closing_seconds) for time in term_times
        ).find_last_ends(times + self._seconds)

    def _select_ending(self) -> BoolArray:
        """Return in which windows a study had only prunes left, which a lease can delay (P3)."""
        decisions, times = self._decisions, self._window_times
        grant_times = self._find_assumed_grant_times()
        is_ending = np.zeros(len(times), np.bool_)
        for index in np.unique(self._window_studies).tolist():
            # An extension can follow each end.
            end_times = [
                stop.time
                for stop in self._evidence.stops
                if stop.reason and stop.name == decisions.studies[index].name
            ]
            for end_time in (*end_times, np.inf):
                rows = (decisions.study_indices == index) & (decisions.opened_times < end_time)
                closed_time = decisions.closed_times[rows].max(initial=-np.inf)
                limits = np.minimum(
                    grant_times.clip(closed_time) + LEASE_WAIT_SECONDS,
                    decisions.decided_times[rows].max(initial=-np.inf),
                )
                is_waiting = (times >= closed_time) & (times < limits)
                is_ending |= (self._window_studies == index) & is_waiting
        return is_ending

    def _select_leased(self, site_index: int, activity: SiteActivity) -> BoolArray:
        """Return in which windows the site may have a lease, and cannot acknowledge a release.

        It is unreachable, or has replaced a process. No leader knows the time between two terms.
        """
        evidence, times, seconds = self._evidence, self._window_times, self._seconds
        if not len(times):
            return np.zeros(0, np.bool_)
        outages = activity.absences + activity.list_silences()
        outages = [(start, end + seconds) for start, end in outages if start > -np.inf]
        leases = [(start, min(end, start + seconds + LEASE_WAIT_SECONDS)) for start, end in outages]
        is_leased = IntervalSet(leases).find_last_ends(times + seconds) > times
        grant_times, expired_times = self._find_assumed_grant_times(), times - LEASE_WAIT_SECONDS
        is_unreachable = IntervalSet(outages).find_last_ends(times + seconds) > times
        is_leased |= is_unreachable & (grant_times > expired_times)
        is_leased |= activity.find_rejoin_times(times + seconds) > expired_times
        ages = activity.compute_restart_ages(
            grant_times - evidence.closing_seconds, times + seconds
        )
        is_leased |= grant_times - ages > expired_times
        names = {
            dataset.name
            for roster in evidence.rosters.values()
            for dataset in roster.datasets
            if dataset.active_mask[site_index : site_index + 1].any()
        }
        indices = [key for key, terms in self._decisions.studies.items() if terms.dataset in names]
        return np.asarray(is_leased & np.isin(self._window_studies, indices))

    def examine_site(
        self, site_index: int, activity: SiteActivity, spending: SiteSpending
    ) -> SiteStalls:
        """Compare one site's trace with the suspect periods."""
        decisions, evidence, seconds = self._decisions, self._evidence, self._seconds
        failovers = [
            (time - evidence.round_trip, time + evidence.closing_seconds)
            for time in evidence.leader_fault_times
        ]
        unusable = [*activity.absences, *failovers, *activity.busy_intervals]
        is_assigned = select_site(decisions.assignments.last_sites, site_index)
        wait_ends = np.minimum(activity.start_times[:-1], self._needed_until)
        rows = np.flatnonzero(
            is_assigned & (wait_ends > decisions.assignments.last_times + seconds)
        )
        wait_starts = np.maximum(
            decisions.assignments.last_times[rows], activity.find_checkpoint_times(rows)
        )
        if len(rows):
            # A leader need not resign for a site that only the other replicas reach.
            silences = activity.list_silences()
            idle_times = IntervalSet([*unusable, *silences]).find_gaps(wait_starts, seconds)
            wait_ends = np.minimum(wait_ends[rows], activity.find_refusal_times(rows))
            rows = rows[idle_times + seconds < wait_ends]
        unstarted_rows = rows

        times, studies = self._window_times, self._window_studies
        is_idle = IntervalSet(unusable).find_last_ends(times + seconds) <= times
        if is_idle.any():
            is_idle &= spending.select_affordable(studies)
            for bounds in times, times + seconds:
                is_idle &= ~activity.select_declining(studies, bounds)
        may_hold_lease = self._select_leased(site_index, activity)

        rows, times = self._delayed_rows, self._due_times
        if not len(rows):
            empty = np.zeros(0, np.bool_)
            return SiteStalls(unstarted_rows, is_idle, empty, empty, empty, may_hold_lease)
        responds = (
            IntervalSet([*activity.absences, *failovers]).find_last_ends(times + seconds) < times
        )
        is_gone = (
            IntervalSet(activity.absences).find_last_ends(times - evidence.closing_seconds)
            > times + seconds
        )
        is_ready = responds & (activity.find_ready_times(rows, times) <= times)
        has_started = (is_ready | activity.select_started(rows, times)) & responds
        # Only the last assignment is known, so any site may be in an earlier one.
        is_awaited = is_assigned[rows] | (decisions.assignments.last_times[rows] > times)
        is_awaited &= ~is_gone & ~has_started & ~activity.select_refused(rows, times)
        has_started &= activity.find_refusal_times(rows) > times + seconds
        return SiteStalls(
            unstarted_rows, is_idle, is_ready, has_started, is_awaited, may_hold_lease
        )

    def list_stalls(self, sites: Sequence[SiteStalls]) -> list[str]:
        """Combine the results of `examine_site`, in the order of the sites."""
        evidence, decisions, rows = self._evidence, self._decisions, self._delayed_rows
        is_idle, is_ready, has_started, is_awaited, may_hold_lease = (
            np.array(arrays) for arrays in list(zip(*sites, strict=True))[1:]
        )
        keys = decisions.roster_versions[rows], decisions.study_indices[rows]
        is_late = self._select_useful(*keys, is_ready)
        is_late |= self._select_useful(*keys, has_started) & ~is_awaited.any(axis=0)
        unstarted_rows = np.unique(concatenate_arrays(site.unstarted_rows for site in sites))
        stalls = describe_evaluations(
            "stall", "a deadline started late", decisions.ids[rows[is_late]]
        )
        stalls += describe_evaluations(
            "stall",
            "an assigned site with a free slot did not train",
            decisions.ids[unstarted_rows],
        )
        times, studies = self._window_times, self._window_studies
        versions = np.full(len(times), min(evidence.rosters))
        for version, time in sorted(decisions.roster_times.items()):
            versions[times >= time] = version
        is_stalled = self._select_useful(versions, studies, is_idle)
        is_stalled &= ~(self._select_ending() & may_hold_lease.any(axis=0))
        for index in np.unique(studies[is_stalled]).tolist():
            starts = times[is_stalled & (studies == index)]
            seconds = self._seconds + np.diff(starts).clip(max=self._seconds).sum()
            stalls.append(
                f"stall: study {decisions.studies[index].name!r} opened nothing for "
                f"{seconds:.0f} s while K sites had a free slot, first at "
                f"{starts[0] - evidence.start_time:.1f} s"
            )
        return stalls

    def _select_useful(self, versions: IntArray, studies: IntArray, sites: BoolArray) -> BoolArray:
        """Return whether K of `sites` are in whole groups. A leader may wait rather than split."""
        evidence, terms = self._evidence, self._decisions.studies
        has_no_groups = np.array(
            [
                not evidence.rosters[version].get_dataset(terms[index].dataset).has_groups
                for version, index in zip(versions, studies, strict=True)
            ],
            np.bool_,
        )
        return select_with_cohort(
            evidence, self._decisions, versions, studies, sites, sites & has_no_groups
        )
