"""What a site repeats in its `Hello`, and what the leader then omits."""

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.protocol import messages
from blindtune.protocol.bitmaps import encode_bitmap
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.simulation.scenario_faults import KillLeader
from blindtune.simulation.virtual_loop import START_TIME
from blindtune.site.core.rounds import SiteRounds
from tests.deterministic.faults import ResetConnections
from tests.virtual.support import build_cluster, create_study, run_without_failures

RESET = ResetConnections(at_seconds=2.0, duration_seconds=0.1, sites=(0, 2))
TRIAL_COUNT = 5


def build_waiting_cluster(*faults):
    """Sites 0 and 1 have their results from 1 s on, and the others from 6 s."""
    study = create_study(TRIAL_COUNT, seconds_per_epoch=6.0)
    return build_cluster(study, training_seconds=(0.5, 0.5, 6.0, 6.0), faults=faults)


def count_ready_sites(cluster):
    return cluster.find_leader().core.scheduler.progress.ready_count.tolist()


@pytest.mark.parametrize("fault", [RESET, KillLeader(at_seconds=2.0, duration_seconds=1.0)])
def test_results_return_with_hello_and_count_once(fault):
    cluster, repeated, counts = build_waiting_cluster(fault), [], []

    def record_message(site_index, message):
        is_report = isinstance(message, messages.Ready) or getattr(message, "results", None)
        if is_report and 2 < cluster.loop.now - START_TIME < 5:
            repeated.append((site_index, type(message)))
        return message

    cluster.network.intercept_message = record_message
    cluster.loop.call_at(START_TIME + 5, lambda: counts.extend(count_ready_sites(cluster)))
    run_without_failures(cluster)
    assert sorted(repeated) == [(0, messages.Hello), (1, messages.Hello)]
    assert counts == [2] * TRIAL_COUNT


def test_a_site_that_has_the_session_table_does_not_get_it_again(monkeypatch):
    cluster, open_round, has_table = build_waiting_cluster(RESET), SiteRounds.open_round, []

    def record_request(rounds, request):
        if cluster.loop.now > START_TIME + RESET.at_seconds:
            has_table.append(request.sessions is not None)
        return open_round(rounds, request)

    monkeypatch.setattr(SiteRounds, "open_round", record_request)
    run_without_failures(cluster)
    assert set(has_table) == {False}


def test_results_count_only_as_the_answer_to_the_latest_lead():
    cluster, hellos = build_waiting_cluster(), {}

    def record_hello(site_index, message):
        hellos.setdefault(site_index, message)
        return message

    cluster.network.intercept_message = record_hello
    cluster.loop.call_at(START_TIME + 3, lambda: hellos.update(core=cluster.find_leader().core))
    cluster.scenario = replace(cluster.scenario, time_limit_seconds=4.0)
    cluster.run_campaign()
    core, now = hellos["core"], cluster.loop.now
    core.handle_connect(2)
    core.run_step(now)
    log_index, bitmap = core.sites.leads[2].log_index, encode_bitmap(np.ones(TRIAL_COUNT, np.bool_))

    def answer_lead(*fields):
        core.handle_message(2, replace(hellos[2], results=messages.RepeatedResults(*fields)), now)
        core.run_step(now)
        return core.sites.is_synchronized[2], count_ready_sites(cluster)

    assert answer_lead(log_index - 1, bitmap) == (False, [2] * TRIAL_COUNT)
    with pytest.raises(RemoteProtocolError, match="expected 1 rows of 1 bytes"):
        answer_lead(log_index, bitmap * 2)
    assert answer_lead(log_index, bitmap) == (True, [3] * TRIAL_COUNT)
