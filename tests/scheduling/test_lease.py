"""Rule 2: how long a site may start queued trainings without news from the leader (P3)."""

from types import SimpleNamespace

import pytest

from blindtune.protocol import messages
from blindtune.site.core.lease import Lease


@pytest.fixture
def clock():
    return SimpleNamespace(now=0.0)


@pytest.fixture
def lease(clock):
    lease = Lease(lambda: clock.now, lambda: clock.now)
    lease.start_connection()
    lease.accept_grant(messages.Lease(0))
    return lease


@pytest.mark.parametrize(("seconds", "is_valid"), [(12.19, True), (12.21, False)])
def test_a_site_uses_its_lease_for_12_2_seconds(clock, lease, seconds, is_valid):
    """A clock that is slewed back by 10% makes that 13.6 s, within the 15 s of P3."""
    clock.now = seconds
    assert lease.is_valid == is_valid


def test_a_lease_stays_valid_on_a_link_whose_grants_take_5_seconds(clock, lease):
    request_count = 0
    for clock.now in range(1, 61):
        request_count += lease.request_renewal(barrier_index=clock.now)
        lease.accept_grant(messages.Lease(clock.now - 5))
        assert lease.is_valid
    assert request_count == 30
