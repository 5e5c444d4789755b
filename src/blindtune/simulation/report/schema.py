"""The content of `report.json`. docs/reference-scenarios.md describes each key."""

from typing import Any, Literal

import msgspec

from blindtune.simulation.cluster.resources import RoleUsage


class Latency(msgspec.Struct, frozen=True):
    """Quantiles of a latency in seconds; None without a release."""

    p50: float | None
    p99: float | None


class RecommendationChange(msgspec.Struct, frozen=True):
    time_seconds: float
    params: dict[str, Any]
    true_regret: float


class StudyReport(msgspec.Struct, frozen=True, kw_only=True):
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
    budget_fraction_spent: float
    exposure_fraction_spent: float
    bytes_sent: int
    bytes_received: int
    alarms: list[str]


class SlotShares(msgspec.Struct, frozen=True, kw_only=True):
    """Fractions of the online sites' slot time, which add up to 1."""

    needed: float
    beyond_k: float
    repeated: float
    unused: float
    offline: float
    idle_in_search: float
    idle_after_search: float


class Rooflines(msgspec.Struct, frozen=True, kw_only=True):
    """The least seconds for the campaign's releases; None if the sites cannot reach K."""

    pooled: float
    distinct_sites: float | None
    whole_groups: float | None
    whole_groups_with_dropouts: float | None
    slowest_site: float


class SlotTime(msgspec.Struct, frozen=True):
    shares: SlotShares
    roofline_seconds: Rooflines


class Report(msgspec.Struct, frozen=True, kw_only=True):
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
