"""P4: a site that has overestimated the leader's clock still reveals shares that are in time."""

import pytest

from blindtune.protocol import messages, records
from blindtune.simulation import scenario_faults as faults
from tests.virtual.support import build_cluster, create_study, list_events
from tests.virtual.test_committed_rounds import call_after_events, delay_messages


@pytest.mark.parametrize("remaining_seconds", [0.6, 1.5, 3.0])
def test_shares_follow_a_delayed_hello(remaining_seconds):
    cluster = build_cluster(create_study(1))
    network, kill = cluster.network, faults.KillLeader(at_seconds=0.0, duration_seconds=1.0)

    def delay_hello(site_index, message):
        network.added_delays.pop(site_index, None)
        if isinstance(message, messages.Hello) and list_events(cluster, records.RoundCommitted):
            deadline_time = cluster.find_leader().core.state.evaluations.deadline_time.min()
            seconds = deadline_time - remaining_seconds - cluster.loop.now
            network.added_delays[site_index] = max(seconds, 0.0)
            cluster.loop.call_later(0.001, network.added_delays.clear)
        return message

    network.intercept_message = delay_hello
    call_after_events(cluster, records.RoundCommitted, lambda: cluster.start_fault(kill))
    assert cluster.run_campaign()
    assert not list_events(cluster, records.EvaluationsClosed)


@pytest.mark.parametrize("remaining_seconds", [0.6, 3.0])
def test_shares_follow_a_step_of_the_site_clocks(remaining_seconds):
    cluster = build_cluster(create_study(1))

    def step_clocks():
        delay_messages(cluster, -remaining_seconds)
        for site in cluster.sites[:2]:
            lease = site.core._lease
            lease._get_time = lambda get_time=lease._get_time: get_time() + 3600

    call_after_events(cluster, records.RoundCommitted, step_clocks)
    assert cluster.run_campaign()
    assert not list_events(cluster, records.EvaluationsClosed)
