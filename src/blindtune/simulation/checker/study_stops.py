"""P4: a leader could keep every deadline by ending a study, so each stop needs its cause."""

from collections.abc import Sequence

import numpy as np

from blindtune.schema.arrays import BoolArray
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import EndReason, Outcome, StudySpec
from blindtune.simulation.checker.availability import SiteActivity, count_cohort_sites
from blindtune.simulation.checker.bounds import ENQUEUED_ATTEMPT_COUNT
from blindtune.simulation.checker.costs import CONFIRMATION_INDEX
from blindtune.simulation.checker.decisions import RELEASED_OUTCOMES, DecisionTable
from blindtune.simulation.checker.evidence import Evidence, PublishedResults, StudyStop
from blindtune.simulation.checker.spending import SiteSpending

# The fewest abandonments in a row after which dropouts or slow trainings may end a study.
_MIN_DROPOUT_STREAK, _MIN_OVERDUE_STREAK = 8, 20
# The rest of `max_seconds` may be kept for the last rungs and the confirmations.
_MIN_TIME_FRACTION = 0.75
_MAX_CONFIRMATION_COUNT = 5


def _count_reserved_confirmations(spec: StudySpec) -> int:
    return _MAX_CONFIRMATION_COUNT if spec.trial_count >= 100 else 2


class StopCheck:
    """Judges `Evidence.stops`. The commands that extend a study only raise its spec's limits.

    The exception is `enqueue` after an end, which runs only its configurations.
    """

    def __init__(
        self, evidence: Evidence, decisions: DecisionTable, results: PublishedResults
    ) -> None:
        self._evidence, self._decisions = evidence, decisions
        self._stops = [
            stop for stop in evidence.stops if stop.name in evidence.specs and not stop.is_requested
        ]
        self._study_indices = {terms.name: index for index, terms in decisions.studies.items()}
        # A `Sync` omits the outcomes. `ResultCheck` compares the others with the results.
        outcomes = np.append(decisions.outcomes, np.uint8(0))
        outcomes[decisions.find_latest_rows(results.ids)] = results.outcomes
        self._outcomes = outcomes[:-1]
        self._is_released = decisions.is_released | np.isin(self._outcomes, RELEASED_OUTCOMES)

    def examine_site(self, activity: SiteActivity, spending: SiteSpending) -> BoolArray:
        """Return per stop whether it refuses, is out of budget or share, and has had a failure."""
        decisions, findings = self._decisions, np.zeros((4, len(self._stops)), np.bool_)
        for position, stop in enumerate(self._stops):
            if (index := self._study_indices.get(stop.name)) is None:
                continue
            is_own, spec = decisions.study_indices == index, self._evidence.specs[stop.name]
            findings[0, position] = not spending.accepts_study(index)
            findings[3, position] = activity.count_failures()[is_own].any()
            is_budget = stop.reason in (
                EndReason.SITE_BUDGETS,
                EndReason.SITE_POLICIES,
                EndReason.STUDY_BUDGET,
            )
            if findings[0, position] or not is_budget:
                continue
            costs, times = spending.compute_study_costs(index)[1], np.array([stop.time])
            precision = decisions.precisions[is_own].max(initial=0)
            findings[1, position] = (
                spending.select_over_budget(index, costs.max(), times, with_reserved=False)
                | spending.select_over_exposure(index, precision, times, with_reserved=False)
            )[0]
            terms = decisions.studies[index]
            needed = spending.max_costs[is_own].sum() + costs[:CONFIRMATION_INDEX].sum()
            needed += _count_reserved_confirmations(spec) * costs[CONFIRMATION_INDEX]
            share = spec.budget_fraction * spending.datasets[terms.dataset].budget.rho_budget
            findings[2, position] = needed > share or spending.distrusts_study(terms)
        return findings

    def list_violations(self, site_findings: Sequence[BoolArray]) -> list[str]:
        """Combine the results of `examine_site`, in the order of the sites."""
        findings = np.stack(site_findings, axis=2)
        return [
            f"P4: study {stop.name!r} stopped without cause at "
            f"{stop.time - self._evidence.start_time:.1f} s, with reason {stop.reason or 'paused'}"
            for position, stop in enumerate(self._stops)
            if not self._has_cause(stop, *findings[:, position])
        ]

    def _has_cause(
        self,
        stop: StudyStop,
        refuses: BoolArray,
        lacks_budget: BoolArray,
        lacks_share: BoolArray,
        has_failed: BoolArray,
    ) -> bool:
        evidence, decisions = self._evidence, self._decisions
        if (index := self._study_indices.get(stop.name)) is None:
            return False
        spec, is_own = evidence.specs[stop.name], decisions.study_indices == index
        is_own &= ~decisions.is_renumbered & ~decisions.is_reopened
        is_own &= decisions.opened_times <= stop.time + evidence.closing_seconds
        is_trial = is_own & (decisions.rungs == 0)
        is_trial &= ~decisions.is_confirmation | bool(spec.compared_models)
        failed_job_count = sum(job.study_name == stop.name for job in evidence.failed_jobs)
        is_lost = is_own & (self._outcomes == Outcome.ABANDONED.value)
        is_lost &= decisions.closed_times < stop.time + evidence.closing_seconds
        is_earlier = is_own & self._is_released & (decisions.closed_times <= stop.time)
        streak = np.sum(
            is_lost & (decisions.closed_times >= decisions.closed_times[is_earlier].max(initial=0))
        )
        match stop.reason:
            case EndReason.SITE_BUDGETS | EndReason.SITE_POLICIES:
                is_short = lacks_budget if stop.reason == EndReason.SITE_BUDGETS else refuses
                has_cohort = self._has_cohort(stop, index, ~refuses & ~lacks_budget)
                return bool(is_short.any() and (streak >= _MIN_DROPOUT_STREAK or not has_cohort))
            case EndReason.STUDY_BUDGET if spec.total_noise:
                # It reserves at least its trials' first rungs, if the other shares leave that much.
                has_cohort = self._has_cohort(stop, index, ~refuses & ~lacks_budget)
                lacks_sites = lacks_budget.any() and not has_cohort
                return bool(is_own.sum() >= spec.trial_count or lacks_sites)
            case EndReason.STUDY_BUDGET:
                return bool(lacks_share.any())
            case EndReason.TRIAL_COUNT:
                may_have_failed = has_failed.any() or failed_job_count > 0
                is_counted = is_trial & (self._is_released | may_have_failed)
                required_count, end_time = spec.trial_count, evidence.find_first_end_time(stop.name)
                if stop.name in evidence.enqueued_counts and stop.time > end_time:
                    is_earlier = is_trial & self._is_released & (decisions.closed_times <= end_time)
                    count = is_earlier.sum() + evidence.enqueued_counts[stop.name]
                    required_count = min(required_count, count)
                return bool(is_counted.sum() >= required_count)
            case EndReason.MAX_EPOCHS:
                needed = (1 + _count_reserved_confirmations(spec)) * spec.rung_epochs[-1]
                return bool(decisions.epochs[is_own].sum() + needed > (spec.max_epochs or np.inf))
            case EndReason.MAX_SECONDS:
                intervals = np.reshape(evidence.running_intervals[stop.name], (-1, 2))
                seconds = np.diff(intervals.clip(max=stop.time)).sum()
                return bool(seconds >= _MIN_TIME_FRACTION * (spec.max_seconds or np.inf))
            case EndReason.PLATEAU:
                released_count = (is_trial & self._is_released).sum()
                return bool(released_count >= (spec.plateau_trials or np.inf))
            case EndReason.SPACE_EXHAUSTED:
                codes = np.nan_to_num(decisions.codes[is_trial], nan=np.inf)
                space = SearchSpace(spec.search_space)
                is_small = space.count_grid_points() < np.inf
                return is_small and len(np.unique(codes, axis=0)) >= len(space.enumerate_codes())
            case EndReason.TRAINER_FAILURES | EndReason.CHECKPOINT_FAILURES:
                return bool(has_failed.any()) or failed_job_count > 0
            case EndReason.ABANDONED_TRIALS:
                return stop.name in evidence.enqueued_counts and self._has_lost_trial(stop, is_own)
            case EndReason.DEADLINE_TOO_SHORT:
                return bool(
                    is_lost.any() if spec.compared_models else streak >= _MIN_OVERDUE_STREAK
                )
        return False

    def _has_lost_trial(self, stop: StudyStop, is_own: BoolArray) -> bool:
        """Return whether a promotion, or each attempt of a trial, was lost since the first end."""
        decisions = self._decisions
        is_lost = np.isin(self._outcomes, (Outcome.ABANDONED, Outcome.CANCELLED))
        is_lost &= is_own & ~decisions.is_confirmation
        is_lost &= decisions.closed_times > self._evidence.find_first_end_time(stop.name)
        codes = np.nan_to_num(decisions.codes[is_lost], nan=np.inf)
        attempt_count = np.unique(codes, axis=0, return_counts=True)[1].max(initial=0)
        return bool(decisions.rungs[is_lost].any() or attempt_count >= ENQUEUED_ATTEMPT_COUNT)

    def _has_cohort(self, stop: StudyStop, study_index: int, sites: BoolArray) -> bool:
        """Whole groups are needed, as for a stall: the releases of split ones can be useless."""
        times = self._decisions.roster_times
        versions = [version for version, time in times.items() if time <= stop.time]
        next_version = max(versions, default=min(times)) + 1
        # Sites can first see a roster after the leader has acted on it.
        is_next_seen = times.get(next_version, np.inf) < stop.time + self._evidence.closing_seconds
        for version in range(next_version - 1, next_version + is_next_seen):
            roster = self._evidence.rosters[version]
            dataset = roster.get_dataset(self._decisions.studies[study_index].dataset)
            can_split = sites & (not dataset.has_groups)
            count = count_cohort_sites(dataset, sites[:, None], can_split[:, None])[0]
            if count < roster.minimum_cohort_size:
                return False
        return True
