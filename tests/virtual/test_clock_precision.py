"""The log's time gains no more than the sites' measured latency."""

import pytest

from blindtune.protocol import messages
from blindtune.site.core.lease import Lease
from tests.deterministic.seeds import run_seed


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(962003022, id="a restart with a wrong wall clock, then a small step"),
        pytest.param(962004400, id="a small step, then a restart with a wrong wall clock"),
        pytest.param(962001992, id="a small step, then three restarts"),
        pytest.param(977000194, id="a step while the sites are absent"),
    ],
)
def test_small_steps_and_restarts_do_not_advance_the_time(seed):
    assert run_seed(seed).failures == []


@pytest.mark.parametrize(
    ("grant_seconds", "outage_seconds", "expected"), [(0.01, 0, 1), (0.75, 0, 8), (0.01, 3600, 15)]
)
def test_a_site_reports_the_delay_and_the_drift_of_its_bound(
    grant_seconds, outage_seconds, expected
):
    now = 0.0
    lease = Lease(lambda: now, lambda: now)
    lease.start_connection()
    now += grant_seconds
    lease.accept_grant(messages.Lease(barrier_index=0, request_time=100.0, log_time=100.0))
    now += outage_seconds
    assert lease.compute_lag_deciseconds() == expected
    assert lease.get_log_time() + expected / 10 >= 100.0 + now
