"""A random mixture of faults on a two-setting objective, and the true scores."""

import enum
from collections.abc import Iterable

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray

# The probability of each fault. Every eighth seed has none.
FAULT_PROBABILITIES = {
    "divergence": 0.2,
    "crash": 0.2,
    "random_failure": 0.2,
    "late_group": 0.2,
    "outage": 0.2,
    "early_peak": 0.2,
    "overfit": 0.2,
    "seed_variance": 0.2,
    "sporadic_divergence": 0.2,
    "tight_budget": 0.2,
    "roster_change": 0.2,
    "failover": 0.2,
    "scarce_slots": 0.2,
    "time_limit": 0.1,
    "cancel": 0.02,
    "slow_optimum": 0.15,
    "offline_site": 0.15,
}
# The probability of each property that is no fault.
PROPERTY_PROBABILITIES = {"opposed_groups": 0.25, "constraint": 0.25, "reported_metric": 0.15}
# These have their own random numbers, so that a seed keeps the faults and properties above.
NEW_OUTAGE_PROBABILITY, EXTREME_LATENCY_PROBABILITY, COMPARISON_PROBABILITY = 0.15, 0.3, 0.25
# A partial evaluation waits for this share of the sites, the fastest.
PARTIAL_QUANTILES = 0.8, 0.66
MAX_LATENCY_MS = 200
GROUP_SIZE = 4
RUNG_EPOCHS = (1, 3, 9, 27)
LAST_EPOCHS = RUNG_EPOCHS[-1]
SPORADIC_DIVERGENCE_RATE = 0.3
# Per site: of a failure in a whole training, and of a dropout after a finished one.
BACKGROUND_FAILURE_RATE, DROPOUT_RATE = 0.001, 0.05


class SiteStatus(enum.IntEnum):
    FINISHED = 0
    FAILED = 1
    LATE = 2
    OFFLINE = 3
    BUSY = 4


class Mixture:
    """Everything about one study that follows from its seed.

    Attributes:
        has_common_seed: The trainer ignores its site's seed, and derives one from the trial number.
        added_sites: With the fault `roster_change`, those that the first roster lacks.
        is_fast: By site: a partial evaluation waits for it.
        compared_points: The settings of the two models of a comparison.
        latency_bound: In milliseconds. It is infinite without the property `constraint`.
    """

    def __init__(self, seed: int, has_common_seed: bool = False) -> None:
        rng = np.random.default_rng([seed, 0])
        self.seed, self.has_common_seed = seed, has_common_seed
        self.faults = {
            name for name, rate in FAULT_PROBABILITIES.items() if rng.random() < rate and seed % 8
        }
        self.site_count = count = int(rng.choice([12, 40, 240]))
        self.trial_count = int(rng.choice([30, 30, 100]))
        self.sampler = str(rng.choice(["gaussian_process", "random"]))
        self.total_noise = rng.choice([0.2, 0.3, None, None])
        self.groups: IntArray = np.arange(count) // GROUP_SIZE
        group_count = count // GROUP_SIZE
        self.site_costs = np.exp(0.4 * rng.standard_normal(group_count))[self.groups]
        self._optimum, self._curvature = rng.uniform(0.2, 0.8, 2), rng.uniform(0.15, 0.5)
        self._regions = {
            name: (self._optimum + rng.normal(0, 0.08, 2), rng.uniform(0.15, 0.45))
            for name in ("divergence", "crash", "sporadic_divergence")
        }
        self._regions["early_peak"] = 1.0 * (self._optimum < 0.5), rng.uniform(0.3, 0.5)
        self._diverged_score = rng.choice([0.0, 0.5])
        site_limit = GROUP_SIZE if count == 12 else count
        self._crashing_sites = rng.choice(site_limit, rng.integers(1, 4), replace=False)
        self._crash_epochs = rng.choice([1, LAST_EPOCHS])
        self._unreliable_site = rng.integers(count)
        affected_count = max(1, group_count // 20)
        self._late_sites, self._outage_sites = (
            np.isin(self.groups, rng.choice(group_count, affected_count, replace=False))
            & (name in self.faults)
            for name in ("late_group", "outage")
        )
        self.added_sites: BoolArray = self.groups >= group_count - affected_count
        self.added_sites &= "roster_change" in self.faults
        self._offsets = rng.normal(0, 0.04, group_count)[self.groups]
        self._slopes = rng.normal(0, 0.04, (group_count, 2))[self.groups]
        is_crashing = np.isin(self.groups, self.groups[self._crashing_sites])
        is_crashing &= "crash" in self.faults
        for sites in (self._late_sites, self._outage_sites, self.added_sites, is_crashing):
            self._offsets[sites] = rng.uniform(-0.3, 0.1)
            self._slopes[sites] = rng.normal(0, 0.12, 2)
        self._seed_sd = rng.uniform(0.01, 0.03) * ("seed_variance" in self.faults)
        max_epochs, max_seconds = int(LAST_EPOCHS * rng.uniform(2.5, 5)), rng.uniform(40, 200)
        self.max_epochs = max_epochs if "tight_budget" in self.faults else None
        self.max_seconds = max_seconds if "time_limit" in self.faults else None
        baseline = (self._optimum + rng.normal(0, 0.3, 2)).clip(0, 1).round(3)
        self.baseline = baseline if rng.random() < 0.5 else None
        self._baseline_bonus = rng.choice([0, 0, 0, 0.1])  # Only the last rung shows it.
        self._draw_site_differences(rng)

    def _draw_site_differences(self, rng: np.random.Generator) -> None:
        """Make the slow or absent sites prefer other settings, and have another latency."""
        count = self.site_count
        self.properties = {
            name for name, rate in PROPERTY_PROBABILITIES.items() if rng.random() < rate
        }
        quantile = rng.choice(PARTIAL_QUANTILES)
        self.is_fast: BoolArray = self.site_costs <= np.quantile(
            self.site_costs, quantile, method="higher" if quantile > 2 / 3 else "lower"
        )
        order = np.argsort(-self.site_costs, kind="stable")
        self._slowest_sites = order[: max(count // 24, 1)]
        self._regions["slow_optimum"] = self._optimum, rng.uniform(0.15, 0.45)
        self._slow_epochs = rng.choice(RUNG_EPOCHS)
        self._offline_site = rng.choice([order[0], rng.integers(count)])
        is_different = self.site_costs > np.quantile(self.site_costs, 0.66, method="lower")
        own_rng = np.random.default_rng([self.seed, 10])
        has_outage, is_extreme, has_comparison = own_rng.random(3) < (
            NEW_OUTAGE_PROBABILITY,
            EXTREME_LATENCY_PROBABILITY,
            COMPARISON_PROBABILITY,
        )
        if has_outage and self.seed % 8 and "offline_site" not in self.faults:
            self.faults.add("new_outage")
        # The outage starts at this trial of the search, or with the confirmations.
        self._outage_trial = own_rng.integers(1, self.trial_count * 5 // 4)
        self.compared_points = (self._optimum + own_rng.normal(0, 0.3, (2, 2))).clip(0, 1)
        self.properties |= {"comparison"} if has_comparison else set()
        if {"offline_site", "new_outage"} & self.faults:
            is_different = self.groups == self.groups[self._offline_site]
        offset, slopes = rng.uniform(-0.2, 0.1), rng.normal(0, 0.4, 2)
        if "opposed_groups" in self.properties:
            self._offsets[is_different] += offset
            self._slopes[is_different] += slopes
        self._latency_factors = rng.lognormal(0, 0.15, count // GROUP_SIZE)[self.groups]
        self._latency_factors[is_different] *= rng.choice([1, 2, 3])
        if is_extreme and {"constraint", "reported_metric"} & self.properties:
            self.properties.add("extreme_latency")
            is_outlier = self.groups == self.groups[self._offline_site]
            self._latency_factors[is_outlier] = own_rng.uniform(5, 15)
        self._latency_factors /= self._latency_factors.mean()
        self._metric_seed_sd = rng.choice([0, 0.03]) * ("seed_variance" in self.faults)
        limit = np.full(2, max(self._optimum[0] + rng.uniform(-0.25, 0.15), 0.25))
        self.latency_bound = np.inf
        if "constraint" in self.properties:
            self.latency_bound = round(self.compute_latencies(limit).mean(), 1)

    def compute_latencies(self, point: FloatArray) -> FloatArray:
        """Return each site's, in milliseconds and averaged over the training seeds."""
        return np.asarray((15 + 45 * point[0]) * self._latency_factors).clip(max=MAX_LATENCY_MS)

    def sample_metrics(self, point: FloatArray, key: int, is_confirmation: bool) -> FloatArray:
        """Return each site's latency in one training, as a fraction of `MAX_LATENCY_MS`."""
        rng = np.random.default_rng([self.seed, 8 + is_confirmation, key])
        effects = rng.normal(
            0, self._metric_seed_sd, 1 if self.has_common_seed else self.site_count
        )
        return np.asarray(self.compute_latencies(point) / MAX_LATENCY_MS + effects).clip(0, 1)

    def is_feasible(self, point: FloatArray, sites: BoolArray, tolerance: float = 0.0) -> bool:
        """Return whether the mean latency of `sites` is within 1 + `tolerance` bounds."""
        latency = self.compute_latencies(point)[sites].mean()
        return bool(latency <= (1 + tolerance) * self.latency_bound)

    def _is_in_region(self, name: str, point: FloatArray) -> bool:
        center, radius = self._regions[name]
        return name in self.faults and bool(np.linalg.norm(point - center) < radius)

    def compute_site_scores(self, point: FloatArray, epochs: int) -> FloatArray:
        is_last, progress = epochs == LAST_EPOCHS, np.log(epochs) / np.log(LAST_EPOCHS)
        score = 0.65 + 0.15 * progress - self._curvature * ((point - self._optimum) ** 2).sum()
        if self._is_in_region("early_peak", point):
            score = 0.88 if epochs == 1 else score - 0.05
        if is_last and self.baseline is not None and (point == self.baseline).all():
            score += self._baseline_bonus
        score -= 0.2 * (is_last and "overfit" in self.faults)
        if is_last and self._is_in_region("divergence", point):
            return np.full(self.site_count, self._diverged_score)
        return np.asarray(score + self._offsets + self._slopes @ (point - 0.5)).clip(0, 1)

    def compute_true_score(self, point: FloatArray, sites: BoolArray) -> float:
        """Return the last rung's mean over `sites` and over all training seeds."""
        rate = SPORADIC_DIVERGENCE_RATE * self._is_in_region("sporadic_divergence", point)
        return float((1 - rate) * self.compute_site_scores(point, LAST_EPOCHS)[sites].mean())

    def find_untrainable_sites(self, point: FloatArray, sites: BoolArray) -> set[int]:
        """Return those of `sites` whose trainer always fails at these settings."""
        indices = self._crashing_sites[sites[self._crashing_sites]]
        return set(indices.tolist()) if self._is_in_region("crash", point) else set()

    def compute_best_score(self, points: Iterable[FloatArray], sites: BoolArray) -> float:
        """Return the best true score of the feasible `points` that all `sites` can train."""
        trainable = (
            point
            for point in points
            if self.is_feasible(point, sites) and not self.find_untrainable_sites(point, sites)
        )
        return max((self.compute_true_score(point, sites) for point in trainable), default=0.0)

    def list_offline_sites(self, trial_count: int, is_confirmation: bool) -> IntArray:
        """Return those in a lasting outage, after `trial_count` trials of the search."""
        has_started = is_confirmation or trial_count >= self._outage_trial
        has_outage = "offline_site" in self.faults or ("new_outage" in self.faults and has_started)
        return np.full(int(has_outage), self._offline_site)

    def run_training(
        self, point: FloatArray, epochs: int, key: int, is_confirmation: bool
    ) -> tuple[FloatArray, IntArray, BoolArray]:
        """Return each site's score, its `SiteStatus`, and whether it stays for the round."""
        seed_rng = np.random.default_rng([self.seed, 1 + is_confirmation, key])
        seed_count = 1 if self.has_common_seed else self.site_count
        scores = self.compute_site_scores(point, epochs)
        scores = scores + self._seed_sd * seed_rng.normal(size=seed_count)
        if epochs == LAST_EPOCHS and self._is_in_region("sporadic_divergence", point):
            scores *= seed_rng.random(seed_count) >= SPORADIC_DIVERGENCE_RATE
        rng = np.random.default_rng([self.seed, 3 + is_confirmation, key, epochs])
        failure_rates = np.full(self.site_count, BACKGROUND_FAILURE_RATE * epochs / LAST_EPOCHS)
        failure_rates[self._unreliable_site] += 0.3 * ("random_failure" in self.faults)
        statuses = SiteStatus.FAILED * (rng.random(self.site_count) < failure_rates)
        if self._is_in_region("crash", point) and epochs >= self._crash_epochs:
            statuses[self._crashing_sites] = SiteStatus.FAILED
        if self._is_in_region("slow_optimum", point) and epochs >= self._slow_epochs:
            statuses[self._slowest_sites] = SiteStatus.LATE
        statuses[self._late_sites & (epochs >= 9)] = SiteStatus.LATE
        statuses[self._outage_sites & (rng.random() < 0.5) & is_confirmation] = SiteStatus.OFFLINE
        statuses[self.list_offline_sites(key, is_confirmation)] = SiteStatus.OFFLINE
        return scores.clip(0, 1), statuses, rng.random(self.site_count) >= DROPOUT_RATE
