"""Prometheus metrics, derived from the replica's state at each scrape.

Counters are folds over the log, so they agree between replicas and survive restarts.
"""

import asyncio
import contextlib
from collections.abc import Iterator
from dataclasses import dataclass

from prometheus_client import CollectorRegistry, Gauge, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from blindtune.coordinator.api.cluster_handlers import get_status, list_sites
from blindtune.coordinator.api.context import ApiContext
from blindtune.coordinator.api.study_handlers import list_studies
from blindtune.schema.api import ReplicaStatus, SiteStatus, Study, UnavailableError
from blindtune.schema.study import StudyState

METRICS_MEDIA_TYPE = "text/plain; version=0.0.4; charset=utf-8"

_CLOSED_OUTCOMES = ("promoted", "pruned", "stopped", "completed", "abandoned", "cancelled")


async def get_metrics(context: ApiContext) -> bytes:
    """Return this replica's metrics in Prometheus format."""
    registry = CollectorRegistry()
    ProcessCollector(registry=registry)
    has_leader = context.replica.get_leader_name() is not None
    for name, description, value in (
        ("is_leader", "Whether this replica leads.", context.replica.is_leader),
        ("has_leader", "Whether this replica knows a leader.", has_leader),
    ):
        Gauge(f"blindtune_{name}", description, registry=registry).set(value)
    # While the state is reloaded, its counters are omitted, since a lower value reads as a reset.
    with contextlib.suppress(UnavailableError):
        status, sites = await get_status(context), await list_sites(context)
        registry.register(_CampaignCollector(status, sites, await list_studies(context)))
    return await asyncio.to_thread(generate_latest, registry)


@dataclass(eq=False)
class _CampaignCollector(Collector):
    status: ReplicaStatus
    sites: list[SiteStatus]
    studies: list[Study]

    def collect(self) -> Iterator[Metric]:
        yield from _collect_status(self.status)
        yield from _collect_studies(self.studies)
        yield from _collect_sites([site for site in self.sites if site.is_active])


def _collect_status(status: ReplicaStatus) -> Iterator[Metric]:
    site_count = min(status.connected_counts_by_dataset.values())
    for name, description, value in (
        ("log_index", "The last applied log entry.", status.log_index),
        ("connected_sites", "Connected sites of the dataset that has the fewest.", site_count),
        ("minimum_cohort_size", "The fewest sites in a release.", status.minimum_cohort_size),
        ("open_evaluations", "Evaluations that are open.", status.open_evaluation_count),
        ("waiting_trials", "Trials that wait for a decision.", status.waiting_trial_count),
    ):
        yield GaugeMetricFamily(f"blindtune_{name}", description, value)
    yield CounterMetricFamily("blindtune_releases", "Released totals.", status.release_count)
    yield CounterMetricFamily(
        "blindtune_fallback_releases",
        "Released totals that split a group.",
        status.fallback_release_count,
    )


def _collect_studies(studies: list[Study]) -> Iterator[Metric]:
    states = GaugeMetricFamily("blindtune_studies", "Studies by state.", labels=["state"])
    for state in StudyState:
        states.add_metric([state.value], sum(study.state == state for study in studies))
    outcomes = CounterMetricFamily(
        "blindtune_closed_evaluations", "Closed evaluations by outcome.", labels=["outcome"]
    )
    rungs = [rung for study in studies for rung in study.rungs]
    for outcome in _CLOSED_OUTCOMES:
        outcomes.add_metric([outcome], sum(getattr(rung, f"{outcome}_count") for rung in rungs))
    yield from (states, outcomes)


def _collect_sites(sites: list[SiteStatus]) -> Iterator[Metric]:
    connections = GaugeMetricFamily(
        "blindtune_site_connected", "Whether the site is connected.", labels=["site"]
    )
    releases = CounterMetricFamily(
        "blindtune_site_releases", "Released totals that include the site.", labels=["site"]
    )
    for site in sites:
        connections.add_metric([site.name], site.is_connected)
        releases.add_metric([site.name], site.release_count)
    yield from (connections, releases)
    for name, description, attribute in (
        ("budget_spent", "The spent fraction of the budget.", "budget_fraction_spent"),
        ("exposure_spent", "The spent fraction of the exposure budget.", "exposure_fraction_spent"),
        ("slots_busy", "The busy fraction of the training slots.", "slot_utilization"),
    ):
        ratios = GaugeMetricFamily(f"blindtune_site_{name}_ratio", description, labels=["site"])
        for site in sites:
            if (value := getattr(site, attribute)) is not None:
                ratios.add_metric([site.name], value)
        yield ratios
