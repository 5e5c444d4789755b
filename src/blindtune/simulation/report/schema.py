"""The content of `report.json`. `blindtune explain report` prints the keys."""

from typing import Any, Literal

import msgspec

from blindtune.simulation.cluster.resources import RoleUsage


class Latency(msgspec.Struct, frozen=True):
    """Quantiles of a latency in seconds; null without a release.

    Attributes:
        p50: The median.
        p99: The 99th percentile.
    """

    p50: float | None
    p99: float | None


class RecommendationChange(msgspec.Struct, frozen=True):
    """A change of the recommended configuration.

    Attributes:
        time_seconds: When it changed.
        params: The new settings.
        true_regret: Their distance from the best true score.
    """

    time_seconds: float
    params: dict[str, Any]
    true_regret: float


class StudyReport(msgspec.Struct, frozen=True, kw_only=True):
    """One study. A true score is the mean over all sites at the last rung, without noise.

    Attributes:
        name: The study's name.
        state: Its state at the end of the run.
        best_params: The recommended settings.
        best_score_estimate: The coordinator's estimate of their score.
        best_score_interval: Its 90% interval.
        true_score: That of the recommended settings.
        true_regret: Its distance from the best true score, which a noise-free search estimates.
        time_to_target_seconds: From the study's creation until its recommendation is within
            `target_regret` and stays there, or else null.
        created_seconds: When it was created.
        ended_seconds: When it ended.
        finished_trial_count: Its trials that have ended with a release.
        abandoned_count: Its abandoned evaluations.
        decision_latency_seconds: As for the whole run.
        release_latency_seconds: As for the whole run.
        recommendations: Each change of the recommended configuration.
    """

    name: str
    state: str
    best_params: dict[str, Any] | None = None
    best_score_estimate: float | None = None
    best_score_interval: tuple[float, float] | None = None
    true_score: float | None = None
    true_regret: float | None = None
    time_to_target_seconds: float | None = None
    created_seconds: float | None = None
    ended_seconds: float | None = None
    finished_trial_count: int = 0
    abandoned_count: int = 0
    decision_latency_seconds: Latency = Latency(None, None)
    release_latency_seconds: Latency = Latency(None, None)
    recommendations: list[RecommendationChange] = []


class SiteReport(msgspec.Struct, frozen=True, kw_only=True):
    """One site.

    Attributes:
        budget_fraction_spent: Of its privacy budget, by its own ledger.
        exposure_fraction_spent: Of its exposure budget, by its own ledger.
        bytes_sent: With TLS, except on separate machines.
        bytes_received: With TLS, except on separate machines.
        alarms: The alarms that its agent raised.
    """

    budget_fraction_spent: float
    exposure_fraction_spent: float
    bytes_sent: int
    bytes_received: int
    alarms: list[str]


class SlotShares(msgspec.Struct, frozen=True, kw_only=True):
    """Fractions of the online sites' slot time, which add up to 1.

    Attributes:
        needed: For the K results of each release.
        beyond_k: For a cohort's further results.
        repeated: For epochs that were trained again, for lack of a checkpoint.
        unused: For results that no cohort used.
        offline: While a site was offline.
        idle_in_search: Idle during the search.
        idle_after_search: Idle after it.
    """

    needed: float
    beyond_k: float
    repeated: float
    unused: float
    offline: float
    idle_in_search: float
    idle_after_search: float


class Rooflines(msgspec.Struct, frozen=True, kw_only=True):
    """The least seconds for the campaign's releases; null if the sites cannot reach K.

    Attributes:
        pooled: With the slots of all sites in one pool.
        distinct_sites: With K distinct sites per release.
        whole_groups: With those sites in whole groups.
        whole_groups_with_dropouts: With the dropouts too.
        slowest_site: What that site needs for one confirmation per study.
    """

    pooled: float
    distinct_sites: float | None
    whole_groups: float | None
    whole_groups_with_dropouts: float | None
    slowest_site: float


class SlotTime(msgspec.Struct, frozen=True):
    """The use of the training slots.

    Attributes:
        shares: Where the slot time went.
        roofline_seconds: Lower bounds on the duration.
    """

    shares: SlotShares
    roofline_seconds: Rooflines


class Report(msgspec.Struct, frozen=True, kw_only=True):
    """The content of `report.json`. Latencies are differences of columns of `evaluations.csv`.

    Attributes:
        format_version: The version of this format.
        scenario: The scenario's name.
        seed: The run's seed.
        is_finished: Whether every study ended within the time limit.
        duration_seconds: Until the last study ended, or until the time limit.
        promise_violations: One text per violation that the promise checker found, up to 100.
        excused_abandonments: The abandoned evaluations that are no violation, by reason:
            `too_few_sites` or `no_majority`.
        stalls: One text per kind of work that waited for 2 s + 6 round trips without need: a study
            or an assignment despite free slots, or a deadline's start. A queued study is no stall,
            nor is a study's last wait for a lease. An overloaded machine also causes stalls.
        process_failures: Processes that ended without a fault of the scenario. They are not
            restarted.
        decision_count: Each release counts as one decision.
        abandoned_count: The abandoned evaluations.
        fallback_release_count: The releases that split a group.
        decisions_per_second: Over the whole duration.
        peak_decisions_per_second: Over the busiest 10 s.
        decision_latency_seconds: `decided_seconds - trained_seconds`.
        release_latency_seconds: `closed_seconds - cohort_trained_seconds`, so leaving slow sites
            out does not lower it.
        offer_to_release_seconds: `closed_seconds - opened_seconds`.
        slow_site_release_share: The share of the releases that contain a site, averaged over the
            slowest tenth of the online sites for each study's objective.
        evaluations_per_hour: The releases, over the whole duration.
        useful_slot_share: The share of the online sites' slot time that cohort members needed for
            the epochs that released rungs added. Idle time, discarded results and repeated epochs
            count as lost. It is null if a site has unlimited slots.
        slot_time: Only in virtual time, and if all sites have a slot limit.
        peak_open_aggregations: The most evaluations that were open at once.
        failover_seconds: Per leader fault, `kill_replicas` and `power_loss_replicas` included: the
            time until sites had a decision from a new leader, or null if none followed.
        failover_release_seconds: The same, but only for decisions on totals that were released
            after the fault. It shows when rounds work again.
        target_regret: The scenario's.
        resources: By role: `site`, `replica`, `replica_worker`, `etcd`, `network` and `harness`.
        studies: One entry per study.
        sites: One entry per site.
    """

    format_version: Literal[1] = 1
    scenario: str
    seed: int
    is_finished: bool
    duration_seconds: float
    promise_violations: list[str]
    excused_abandonments: dict[str, int]
    stalls: list[str]
    process_failures: list[str] = []
    decision_count: int
    abandoned_count: int
    fallback_release_count: int
    decisions_per_second: float
    peak_decisions_per_second: float
    decision_latency_seconds: Latency
    release_latency_seconds: Latency
    offer_to_release_seconds: Latency
    slow_site_release_share: float | None
    evaluations_per_hour: float
    useful_slot_share: float | None
    slot_time: SlotTime | None = None
    peak_open_aggregations: int
    failover_seconds: list[float | None] = []
    failover_release_seconds: list[float | None]
    target_regret: float
    resources: dict[str, RoleUsage] = {}
    studies: list[StudyReport]
    sites: list[SiteReport]

    @property
    def is_success(self) -> bool:
        return self.is_finished and not (
            self.promise_violations or self.process_failures or self.stalls
        )
