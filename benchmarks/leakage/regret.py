"""The search benchmark's study, with the leader's rules for small rosters and fallback noise.

A variant is a group size and how the offsets of split cohorts are treated:

| Treatment | Meaning |
|---|---|
| `production` | Fallback releases carry every member's offset |
| `unaware` | The same, but the search is not told their common error |
| `no_wait` | The same as `production`, without the wait for slow sites before a fallback |
| `always` | Every release carries the offsets |
| `zero_sum` | The offsets sum to 0 over the roster, which would need lasting pair secrets |
| `split_only` | Only members of split groups add offsets, which would need mixed rounds |
"""

from dataclasses import replace

import numpy as np

from benchmarks.budget_regret import measure_regrets
from benchmarks.leakage.remedies import compute_production_offsets
from benchmarks.search import study
from benchmarks.search.problems import load_problem
from benchmarks.search.settings import RunSettings
from blindtune.coordinator.scheduling.cohort_units import compute_dropout_slack
from blindtune.privacy import fallback
from blindtune.protocol.roster import compute_default_colluder_count
from blindtune.search.closing import QUARTILE_COUNT, select_closable
from blindtune.simulation.objectives import compute_site_scores

# As in `blindtune.coordinator.scheduling.cohort_selection`.
STALL_AGE_FRACTION = 0.15
SLOW_GROUP_AGE_FRACTION = 0.4
OVERDUE_MARGIN_FRACTION = 0.4


class ProtectedStudy(study.SimulatedStudy):
    """The first `down_count` sites are disconnected throughout."""

    def __init__(self, settings, objective, treatment, down_count):
        super().__init__(settings, objective)
        self._treatment = treatment
        self._is_connected = np.arange(settings.site_count) >= down_count
        self._has_offsets = np.zeros(settings.concurrent_trials, bool)
        self._offset_sds = np.zeros_like(self._means)
        self.fallback_count = 0

    def get_results(self):
        results = super().get_results()
        if self._treatment == "unaware":
            return results
        return replace(results, offset_sds=self._offset_sds[: len(results.codes)])

    def _open_evaluations(self, rows):
        super()._open_evaluations(rows)
        self._sites.will_report[rows] &= self._is_connected

    def _count_whole(self, sites):
        return self.aggregation.select_whole_groups(sites).sum(axis=1)

    def _compute_slacks(self, is_grouped):
        settings = self.settings
        probability = settings.dropout_probability * settings.mid_round_dropout_fraction / 3
        slacks = (
            compute_dropout_slack(settings.site_count, size, probability)
            for size in (settings.group_size, 1)
        )
        return np.where(is_grouped, *slacks)

    def _close_evaluations(self):
        rows, minimum = np.flatnonzero(self._is_open), self.aggregation.minimum_cohort_size
        report_times = self._sites.get_report_times(rows)
        ready = report_times <= self.now - study.ONE_WAY_SECONDS
        expected = np.broadcast_to(self._is_connected, ready.shape)
        ages = self.now - self._opened_times[rows]
        idle = self.now - study.ONE_WAY_SECONDS - report_times.max(axis=1, where=ready, initial=0)
        quartiles = np.eye(QUARTILE_COUNT, dtype=int)[self._speeds.get_quartiles()]
        is_closable = select_closable(ready @ quartiles, expected @ quartiles, ages, idle)
        is_stalled = (idle >= np.maximum(1, STALL_AGE_FRACTION * ages)) | (ready == expected).all(1)

        whole_counts, possible_counts = self._count_whole(ready), self._count_whole(expected)
        is_grouped = whole_counts >= minimum
        awaited = ready | (expected & self._speeds.select_possibly_slow())
        is_waiting = (self._count_whole(awaited) >= minimum) & (self._treatment != "no_wait")
        is_waiting &= idle < SLOW_GROUP_AGE_FRACTION * ages
        may_fall_back = (is_stalled & ~is_waiting) | (possible_counts < minimum)
        margins = np.where(is_grouped, whole_counts, ready.sum(axis=1)) - minimum
        reachable = (np.where(is_grouped, possible_counts, expected.sum(axis=1)) - minimum) // 3
        slacks = self._compute_slacks(is_grouped)
        has_margin = margins >= np.minimum(OVERDUE_MARGIN_FRACTION * slacks, reachable)
        is_closing = is_closable & (margins >= 0) & (is_grouped | may_fall_back)
        is_closing &= has_margin | is_stalled
        is_closing |= ages >= self._deadlines[self._rungs[rows]] - study.DEADLINE_RESERVE_SECONDS
        if is_closing.any():
            self._record_arrival_ranks(report_times[is_closing])
            self._start_round(rows[is_closing], ready[is_closing], is_grouped[is_closing])

    def _start_round(self, rows, is_ready, uses_groups):
        super()._start_round(rows, is_ready, uses_groups)
        self._has_offsets[rows] = ~uses_groups | (self._treatment == "always")
        sizes = np.where(uses_groups, self._count_whole(is_ready), is_ready.sum(axis=1))
        floors = np.maximum(
            sizes - self._compute_slacks(uses_groups), self.aggregation.minimum_cohort_size
        )
        honest_counts = floors - compute_default_colluder_count(self.settings.site_count)
        sigmas = self.aggregation.total_noise[self._rungs[rows]] / np.sqrt(honest_counts)
        sigmas[self._has_offsets[rows]] *= fallback.FALLBACK_NOISE_FACTOR
        self._rounds[-1].site_sigmas[:] = sigmas

    def _record_releases(self, rows, members, site_sigmas):
        super()._record_releases(rows, members, site_sigmas)
        rows, members = rows[self._has_offsets[rows]], members[self._has_offsets[rows]]
        if len(rows):
            self.fallback_count += len(rows)
            self._add_offsets(self._trials[rows], self._rungs[rows], members)

    def _add_offsets(self, trials, rungs, members):
        site_count, sizes = self.settings.site_count, members.sum(axis=1)
        params = self.space.decode_columns(self._codes[trials])
        scores = compute_site_scores(self.objective, site_count, params, self._rung_epochs[rungs])
        offsets = compute_production_offsets(
            np.random.default_rng([self.settings.seed, 9]),
            scores if self.spec.direction == "maximize" else 1 - scores,
            np.zeros(len(scores), int),
        )
        if self._treatment == "zero_sum":
            offsets, counts = offsets - offsets.mean(axis=1)[:, None], sizes - sizes**2 / site_count
        elif self._treatment == "split_only":
            members = members & ~self.aggregation.select_whole_groups(members)
            counts = members.sum(axis=1)
        else:
            counts = sizes
            self._offset_sds[trials, rungs] = fallback.compute_common_offset_sd(site_count)
        self._means[trials, rungs] += (offsets * members).sum(axis=1) / sizes
        sds = np.sqrt(fallback.compute_fallback_variances(counts, 1)) / sizes
        self._noise_sds[trials, rungs] = np.hypot(self._noise_sds[trials, rungs], sds)


def measure_variant(case):
    """Return the costs of one study that has a quarter of the budget."""
    site_count, variant, problem, seed, trial_count, down_count = case
    group_size, _, treatment = variant.partition(":")
    settings = RunSettings(
        problem=problem,
        seed=seed,
        trial_count=trial_count,
        concurrent_trials=trial_count // 8,
        site_count=site_count,
        group_size=min(int(group_size), site_count),
        budget_fraction=0.25,
    )
    objective = load_problem(problem, site_count, seed, None)
    simulated = ProtectedStudy(settings, objective, treatment or "production", down_count)
    regrets, true_score = measure_regrets(simulated)
    recommendation = simulated.recommendations[-1][1]
    return {
        "final regret": regrets[-1],
        "second half": regrets.mean(),
        "seconds": simulated.now,
        "fallback": simulated.fallback_count / len(simulated.cohort_sizes),
        "noise": np.nanmedian(simulated.get_results().noise_sds),
        "coverage": recommendation.lower_bound <= true_score <= recommendation.upper_bound,
        "width": recommendation.upper_bound - recommendation.lower_bound,
        "p50": np.median(simulated.latencies),
        "p99": np.quantile(simulated.latencies, 0.99),
    }
