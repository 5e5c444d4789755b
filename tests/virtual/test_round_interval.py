"""The interval of rounds grows with the square of the sites, and yields to deadlines (P4)."""

import numpy as np

from blindtune.coordinator.scheduling import context
from blindtune.protocol import records
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.scenario import build_scenario, build_study_spec
from tests.deterministic.verdict import verify_campaign
from tests.virtual.support import create_study, list_times

INTERVAL_SECONDS = 29.0  # That of 3,000 sites.


def run_with_long_interval(monkeypatch, deadline_base_seconds):
    """The second study's results arrive 3 s after the first one's plan."""
    monkeypatch.setattr(context, "_INTERVAL_PER_SITE", INTERVAL_SECONDS / 4)
    fields = create_study(6, deadline_base_seconds=deadline_base_seconds)
    studies = tuple(build_study_spec(name, **fields) for name in ("first", "second"))
    cluster = VirtualCluster(build_scenario(studies=studies, latency=0.3, time_limit_seconds=900.0))
    for site in cluster.sites:
        site.compute_seconds = lambda batch: 0.5 + 3.0 * batch.terms.index
    counts = verify_campaign(cluster).counts
    assert (counts["study_completed"], counts["abandoned"]) == (2, 0)
    return np.diff(np.unique(list_times(cluster, records.RoundPlanned)))


def test_a_deadline_below_the_interval_is_met(monkeypatch):
    assert run_with_long_interval(monkeypatch, 15).min() < INTERVAL_SECONDS


def test_long_deadlines_keep_the_interval(monkeypatch):
    assert run_with_long_interval(monkeypatch, 120).min() >= INTERVAL_SECONDS
