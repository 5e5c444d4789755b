"""When a site opens redundant connections, and which of their copies it answers."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from blindtune.protocol import messages
from blindtune.protocol.handshake import REDUNDANT_CONNECTION_COUNT
from blindtune.site.runtime import redundancy
from blindtune.site.runtime.agent import SiteAgent
from blindtune.site.runtime.connection import ConnectionSettings, Endpoint, ReplicaConnection
from blindtune.site.runtime.redundancy import LossDetector, RedundantConnections
from blindtune.tcp import LinkStatistics
from tests.lying_coordinator.coordinator import LyingCoordinator
from tests.site.builders import REPLICA_HOST
from tests.site.network_mocks import LOOPBACK
from tests.support.waiting import wait_until


class SampledLink:
    """Each sample adds 50 packets in each direction."""

    def __init__(self, round_trip_seconds=0.6):
        self.detector = LossDetector()
        self.sample = LinkStatistics(1, round_trip_seconds, round_trip_seconds, 0, 0, 0, 0)

    def add_samples(self, count, retransmitted_count=0, reordered_count=0, queue_seconds=0.0):
        for _ in range(count):
            old = self.sample
            self.sample = old._replace(
                round_trip_seconds=old.min_round_trip_seconds + queue_seconds,
                sent_count=old.sent_count + 50,
                retransmitted_count=old.retransmitted_count + retransmitted_count,
                received_count=old.received_count + 50,
                reordered_count=old.reordered_count + reordered_count,
            )
            self.detector.add_sample(self.sample)
        return self.detector.needs_copies


@pytest.mark.parametrize("loss", [{"retransmitted_count": 1}, {"reordered_count": 20}])
def test_loss_in_either_direction_starts_copies_until_it_has_long_ended(loss):
    link = SampledLink()
    assert not link.add_samples(100)
    assert not link.add_samples(2, **loss)
    assert link.add_samples(1, **loss)
    assert link.add_samples(30)
    assert not link.add_samples(10)


def test_slight_reordering_and_loss_on_a_short_round_trip_start_no_copies():
    assert not SampledLink().add_samples(100, reordered_count=2)
    assert not SampledLink(0.02).add_samples(100, retransmitted_count=1)


@pytest.mark.parametrize("congestion", [{"queue_seconds": 0.2}, {"retransmitted_count": 10}])
def test_congestion_pauses_the_copies(congestion):
    link, loss = SampledLink(), {"retransmitted_count": 1}
    assert link.add_samples(20, **loss)
    assert link.add_samples(3, **loss | congestion)
    assert not link.add_samples(8, **loss | congestion)
    assert not link.add_samples(50, **loss)
    assert link.add_samples(10, **loss)


def test_a_moderate_queue_keeps_copies_from_starting_but_does_not_end_them():
    link = SampledLink()
    assert not link.add_samples(100, retransmitted_count=1, queue_seconds=0.06)
    assert link.add_samples(10, retransmitted_count=1)
    assert link.add_samples(100, retransmitted_count=1, queue_seconds=0.06)


def test_the_bursts_of_the_copies_do_not_pause_them():
    """These are the delays of one of 240 links of 2 Mbit/s under the reference load, in ms."""
    delays = [108, 78, 92, 152, 232, 99, 70, 43, 92, 49, 108, 139, 152, 44, 97, 40, 111, 40, 110]
    link = SampledLink()
    assert link.add_samples(20, retransmitted_count=1)
    for delay in delays:
        assert link.add_samples(1, retransmitted_count=1, queue_seconds=delay / 1000)


def test_the_counters_of_a_new_connection_are_not_compared_with_the_old_ones():
    link = SampledLink()
    assert link.add_samples(20, retransmitted_count=1)
    link.sample = LinkStatistics(2, 0.6, 0.6, 0, 0, 0, 0)
    assert link.add_samples(20, retransmitted_count=1)


async def test_connections_carry_copies_until_the_leader_changes(
    replica, site_kit, start_task, monkeypatch
):
    monkeypatch.setattr(redundancy, "SAMPLE_SECONDS", 0.001)
    monkeypatch.setattr(LossDetector, "needs_copies", True)
    context, settings, copies = site_kit.create_ssl_context(), ConnectionSettings(), []
    endpoint = Endpoint("r", LOOPBACK, replica.port, REPLICA_HOST)
    main = ReplicaConnection(0, endpoint, context, settings, mock.Mock())
    start_task(main.maintain_connection())
    await wait_until(lambda: main.is_connected)
    assert main.read_statistics().sent_count > main.read_statistics().retransmitted_count
    get_leader = mock.Mock(return_value=0)
    redundant = RedundantConnections(
        [main], context, settings, get_leader, lambda *copy: copies.append(copy)
    )
    start_task(redundant.follow_leader())
    await wait_until(lambda: len(replica.sockets) == 1 + REDUNDANT_CONNECTION_COUNT)
    await asyncio.gather(*(websocket.send_bytes(b"plan") for websocket in replica.sockets[1:]))
    await wait_until(lambda: copies == [(0, b"plan")] * REDUNDANT_CONNECTION_COUNT)
    redundant.send_copies(0, b"submit")
    await wait_until(lambda: replica.payloads == [b"submit"] * REDUNDANT_CONNECTION_COUNT)
    get_leader.return_value = None
    await wait_until(lambda: all(websocket.closed for websocket in replica.sockets[1:]))
    assert main.is_connected


@pytest.fixture
def coordinator():
    return LyingCoordinator(n=4, k=3, c=0)


@pytest.fixture
def deliver(coordinator, site_kit, tmp_path):
    """Pass a message to an agent with the core of site 0, and return the types of its answers."""
    agent = SiteAgent(site_kit, tmp_path, None, mock.Mock())
    agent.core = coordinator.sites[0].core

    def deliver_message(message, is_copy=True, replica=0):
        handle = agent.handle_copy if is_copy else agent.handle_payload
        handle(replica, messages.encode_message(message))
        effects = agent.core.collect_effects()
        assert effects.alarms == []
        return [type(answer) for _, answer in effects.messages]

    return deliver_message


def create_commit(plan):
    return messages.Commit(plan.round_id, plan.digest, plan.participants, is_sealed=True)


@pytest.mark.parametrize("original_index", range(3))
def test_only_the_first_arrival_of_a_request_is_answered(coordinator, deliver, original_index):
    plan = coordinator.create_plan(coordinator.open_round(), coordinator.start_trials())
    for request, answer in ((plan, messages.Submit), (create_commit(plan), messages.SealedShares)):
        answers = [deliver(request, index != original_index) for index in range(3)]
        assert answers == [[answer], [], []]


def test_a_request_that_is_repeated_after_a_handshake_is_answered_again(coordinator, deliver):
    plan = coordinator.create_plan(coordinator.open_round(), coordinator.start_trials())
    assert deliver(plan) == [messages.Submit]
    roster = coordinator.roster
    deliver(messages.Lead(1, coordinator.log_index, roster.version, roster.digest), is_copy=False)
    assert deliver(create_commit(plan)) == []
    coordinator.synchronize([0])
    assert deliver(plan, is_copy=False) == [messages.Submit]


def test_a_copy_overtakes_no_message_that_it_needs(coordinator, deliver):
    first = coordinator.create_plan(coordinator.open_round(), coordinator.start_trials())
    update = coordinator.create_trials()
    coordinator.send(update, [1])
    second = coordinator.create_plan(coordinator.open_round(), update.opened_ids, viewer=1)
    assert deliver(update) == deliver(create_commit(first)) == deliver(first, replica=1) == []
    assert deliver(replace(first, round_id=second.round_id + 1)) == []
    assert deliver(first) == [messages.Submit]
    assert deliver(second) == []
    coordinator.send(update, [0])
    assert deliver(second) == [messages.Submit]


def test_a_copy_of_a_plan_overtakes_no_earlier_plan(coordinator, deliver):
    first, second = (
        coordinator.create_plan(coordinator.open_round(), coordinator.start_trials())
        for _ in range(2)
    )
    assert deliver(second) == []
    assert deliver(first, is_copy=False) == deliver(second, is_copy=False) == [messages.Submit]
