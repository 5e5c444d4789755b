"""Compares the coordinator's published results with the sites' evidence."""

import math

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import MAX_RUNG_COUNT, Outcome
from blindtune.simulation.checker.bounds import MIN_EFFECTIVE_FRACTION
from blindtune.simulation.checker.decisions import (
    RELEASED_OUTCOMES,
    UNKNOWN_OUTCOME,
    DecisionTable,
)
from blindtune.simulation.checker.evidence import Evidence, PublishedResults, describe_evaluations
from blindtune.simulation.checker.releases import ReleaseTable, count_sites
from blindtune.simulation.checker.site_audit import CohortSums

# A correct release is further from its cohort's mean with probability 1.3e-15.
MAX_STANDARD_SCORE = 8.0
# The noise tests fail on correct releases with probability below exp(-30) each.
_TAIL_EXPONENT = 30.0
_TIME_RESOLUTION_SECONDS = 0.002
_FIXED_POINT_TOLERANCE = 1e-6


class ResultCheck:
    """Holds the `violations` of the published results."""

    def __init__(
        self,
        results: PublishedResults,
        evidence: Evidence,
        decisions: DecisionTable,
        releases: ReleaseTable,
        sums: CohortSums,
    ) -> None:
        self.violations: list[str] = []
        self._results = results
        self._decisions = decisions
        self._rows = decisions.find_rows(results.ids)
        self._has_mean = ~np.isnan(results.means)
        self._check_rows(evidence)
        if len(decisions.ids):
            self._check_decisions(evidence)
            self._check_releases(evidence, releases, sums)
            self._check_effective_sizes(evidence, releases, sums)

    def _report(self, promise: str, description: str, is_violated: BoolArray) -> None:
        self.violations += describe_evaluations(
            promise, f"the results have {description}", self._results.ids[is_violated]
        )

    def _check_rows(self, evidence: Evidence) -> None:
        results, decisions = self._results, self._decisions
        keys = zip(
            results.study_names, results.trials.tolist(), results.epochs.tolist(), strict=True
        )
        if not len(results.ids) == len(np.unique(results.ids)) == len(set(keys)):
            self.violations.append("P1: the results have two rows for one study, trial and rung")
        is_released = np.isin(results.outcomes, RELEASED_OUTCOMES)
        has_cohort = count_sites(results.cohorts) > 0
        self._report("P1", "a decision without a total", is_released & ~self._has_mean)
        self._report(
            "P4", "a total without a decision", ~is_released & (self._has_mean | has_cohort)
        )
        self._report("P1", "a total that no site was assigned", self._has_mean & (self._rows < 0))
        self._report(
            "P4",
            "a release after its deadline",
            self._has_mean & (results.closed_times > results.deadline_times),
        )
        is_missing = decisions.closed_times < evidence.end_time - evidence.clock_tolerance
        is_missing &= decisions.get_study_constants(lambda terms: terms.name in evidence.specs) > 0
        is_missing &= ~decisions.is_renumbered & ~decisions.is_reopened
        rows = decisions.find_latest_rows(results.ids)
        is_missing[rows[rows >= 0]] = False
        self.violations += describe_evaluations(
            "P3", "the results lack a decision that a site saw", decisions.ids[is_missing]
        )

    def _check_decisions(self, evidence: Evidence) -> None:
        results, decisions, rows = self._results, self._decisions, self._rows
        is_seen, outcomes = rows >= 0, decisions.outcomes[rows]
        has_changed = (outcomes != UNKNOWN_OUTCOME) & (outcomes != results.outcomes)
        has_changed |= decisions.is_released[rows] & ~self._has_mean
        has_changed |= (
            (decisions.find_rows(results.ids + 1) >= 0)
            & (results.outcomes != Outcome.PROMOTED.value)
            & (decisions.rungs[rows] < MAX_RUNG_COUNT - 1)
        )
        is_decided_later = (
            decisions.decided_times[rows] >= evidence.end_time - evidence.clock_tolerance
        )
        has_changed &= ~(is_decided_later & (results.outcomes == Outcome.WAITING.value))
        self._report("P3", "another decision than the sites saw", is_seen & has_changed)
        differs = decisions.get_rung_values(lambda terms: terms.rung_epochs)[rows] != results.epochs
        for study_index, terms in decisions.studies.items():
            positions = np.flatnonzero(is_seen & (decisions.study_indices[rows] == study_index))
            codes = decisions.codes[rows[positions], : len(terms.search_space)]
            trained = SearchSpace(terms.search_space).decode_params(codes)
            differs[positions] |= np.array(
                [
                    (results.study_names[position], results.params[position])
                    != (terms.name, params)
                    for position, params in zip(positions.tolist(), trained, strict=True)
                ],
                np.bool_,
            )
        self._report("P3", "other settings than the sites trained", is_seen & differs)
        start_times = results.deadline_times - decisions.deadline_seconds[rows]
        error = np.abs(start_times - start_times.clip(results.opened_times, results.closed_times))
        is_offer = np.isinf(results.deadline_times) & ~self._has_mean
        is_wrong = ~is_offer & (error > _TIME_RESOLUTION_SECONDS)
        self._report("P4", "a wrong deadline", is_seen & is_wrong)

    def _check_effective_sizes(
        self, evidence: Evidence, releases: ReleaseTable, sums: CohortSums
    ) -> None:
        sizes = np.zeros(max(evidence.rosters) + 1)
        sizes[list(evidence.rosters)] = [
            roster.minimum_cohort_size for roster in evidence.rosters.values()
        ]
        limits = MIN_EFFECTIVE_FRACTION * sizes[self._decisions.roster_versions] * (1 - 1e-9)
        is_small = (releases.round_ids > 0) & (sums.weights**2 < limits * sums.squared_weights)
        self.violations += describe_evaluations(
            "P1", "a total has an effective size below K / 3", self._decisions.ids[is_small]
        )

    def _check_releases(self, evidence: Evidence, releases: ReleaseTable, sums: CohortSums) -> None:
        results, decisions, rows = self._results, self._decisions, self._rows
        is_released = self._has_mean & (rows >= 0)
        is_unmasked = is_released & np.isfinite(releases.unmasked_times[rows])
        self._report(
            "P1", "a total without K confirmations and t reveals", is_released & ~is_unmasked
        )
        self._report(
            "P1",
            "another cohort than the sites confirmed",
            is_unmasked & (results.cohorts != releases.cohorts[rows]).any(axis=1),
        )
        is_split = count_sites(releases.split_members)[rows] > 0
        self._report("P0", "a wrong is_fallback", is_unmasked & (results.is_fallback != is_split))
        weights = np.where(sums.weights > 0, sums.weights, np.nan)
        values = decisions.tabulate_values(evidence)
        variances = (values.total_noise * releases.noise_factors) ** 2
        variances *= count_sites(releases.cohorts) / releases.honest_counts
        noise_sds, spans = (np.sqrt(variances) / weights)[:, rows], values.spans[:, rows]
        is_close = np.isclose(
            results.noise_sds / spans[0], noise_sds[0], 1e-4, _FIXED_POINT_TOLERANCE
        )
        self._report("P2", "another noise_sd than the plan requires", is_unmasked & ~is_close)
        means = np.vstack([results.means, results.tracked_means.T])[: len(spans)]
        errors = (means - values.lows[:, rows]) / spans - (sums.weighted_scores / weights)[:, rows]
        # A score that a ledger has lost can be anywhere in the range.
        unknown_shares = (sums.unknown_weights / weights)[rows]
        errors -= errors.clip(0, unknown_shares)
        limits = MAX_STANDARD_SCORE * noise_sds + _FIXED_POINT_TOLERANCE
        is_wrong = is_unmasked & ~np.isnan(spans) & ~(np.abs(errors) <= limits)
        difference = "that differs from its cohort's scores by more than its noise"
        self._report("P1", f"a mean {difference}", is_wrong[0])
        self._report("P1", f"a tracked metric {difference}", is_wrong[1:].any(axis=0))
        is_exact = is_unmasked & (unknown_shares == 0) & (noise_sds > 100 * _FIXED_POINT_TOLERANCE)
        for standard_scores, is_selected in zip(errors / noise_sds, is_exact, strict=True):
            self.violations += check_noise(standard_scores[is_selected], "releases")


def check_noise(standard_scores: FloatArray, subject: str) -> list[str]:
    """Test that the noise of all `subject` together has the mean 0 and the variance 1.

    By Chernoff's bound, a mean square beyond r has a probability below (r exp(1 - r))**(count / 2),
    on either side of 1. So three releases can show that there is no noise.
    """
    if not (count := len(standard_scores)):
        return []
    violations, ratio = [], max(float((standard_scores**2).mean()), 1e-300)
    if not count / 2 * (ratio - 1 - math.log(ratio)) <= _TAIL_EXPONENT:
        violations.append(
            f"P2: the noise of {count} {subject} is {math.sqrt(ratio):.3f} times "
            "the required standard deviation"
        )
    if abs(standard_scores.sum()) > MAX_STANDARD_SCORE * math.sqrt(count):
        violations.append(
            f"P1: {count} {subject} are biased by {standard_scores.mean():.3f} "
            "standard deviations of their noise"
        )
    return violations
