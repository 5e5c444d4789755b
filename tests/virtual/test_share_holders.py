"""Exactly K sites finish a committed round, although one of them took no part in it (P4)."""

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.coordinator.leader.commands import SetStudyState
from blindtune.coordinator.rounds.engine import RoundEngine
from blindtune.coordinator.scheduling.scheduler import Scheduler
from blindtune.protocol import messages, records
from blindtune.protocol.bitmaps import decode_bitmap
from blindtune.schema.study import Outcome, StudyState
from blindtune.simulation.scenario_faults import (
    KillLeader,
    RestartSites,
    WipeSites,
)
from blindtune.simulation.trace.events import Received
from blindtune.simulation.virtual_loop import START_TIME
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.faults import ResetConnections
from tests.deterministic.scenario import (
    build_scenario,
    build_study_spec,
)
from tests.lying_coordinator.mutation import Mutation
from tests.virtual.support import build_cluster, list_cohorts, list_events, run_without_failures

HOLDER, DROPOUT_SITES = 0, {4, 5}
STUDY_FIELDS = {"trial_count": 4, "rung_epochs": (1,), "deadline_base_seconds": 30.0}


@pytest.fixture(autouse=True, params=[True, False], ids=["least t", "highest t"])
def has_least_threshold(request, monkeypatch):
    """The studies start with the leader, whose first rounds therefore have the least t."""
    if not request.param:
        monkeypatch.setattr(RoundEngine, "_can_repeat_preparation", lambda _: True)
    return request.param


class ExactQuorum:
    """Six sites with K = 4. Two drop out in the first committed round, which lacks `HOLDER`.

    `missed_step` is the first message that the holder does not send in time, or `Open` or `Plan`
    if its connection is down when the leader sends that.
    """

    def __init__(self, missed_step, dropout_step, on_dropout=lambda cluster: None, **fields):
        fields.setdefault("studies", (build_study_spec(**STUDY_FIELDS),))
        fields.setdefault("colluder_count", 1)
        self.cluster = VirtualCluster(build_scenario(site_count=6, minimum_cohort_size=4, **fields))
        self._missed_step, self._dropout_step = missed_step, dropout_step
        self._on_dropout = on_dropout
        self._has_dropped_out = False
        self.cluster.network.intercept_message = self._intercept_message

    def _intercept_message(self, site_index, message):
        network = self.cluster.network
        # The separate confirm and reveal steps follow only if the sealed shares are lost.
        is_separate = self._dropout_step in (messages.Confirm, messages.Reveal)
        if is_separate and not self._has_dropped_out and isinstance(message, messages.SealedShares):
            return None
        if site_index in DROPOUT_SITES:
            if isinstance(message, self._dropout_step) and not self._has_dropped_out:
                self._has_dropped_out = True
                network.scenario = self.cluster.scenario  # Ends the holder's cut.
                network.update_links()
                self._on_dropout(self.cluster)
            return None if self._has_dropped_out else message
        if site_index != HOLDER or self._has_dropped_out:
            return message
        last_message = {messages.Open: messages.Hello, messages.Plan: messages.Ready}
        if isinstance(message, last_message.get(self._missed_step, ())):
            # The leader has read the message when the connection closes.
            self.cluster.loop.call_later(
                network.scenario.links.round_trip_ms / 2000 + 0.005, self._cut_holder
            )
        return None if isinstance(message, self._missed_step) else message

    def _cut_holder(self):
        network, cut = self.cluster.network, ResetConnections(at_seconds=0, sites=(HOLDER, 1))
        network.scenario = replace(network.scenario, faults=(cut,))
        network.update_links()
        self.cluster.sites[HOLDER].close_connections()

    def check_first_round_is_released(self):
        verdict = run_without_failures(self.cluster)
        commit = list_events(self.cluster, records.RoundCommitted)[0]
        release = list_events(self.cluster, records.RoundReleased)[0]
        assert not decode_bitmap(commit.survivors, 6)[HOLDER]
        assert release.round_id == commit.round_id
        assert list_cohorts(verdict.state)[0] == {1, 2, 3, 4, 5}
        assert verdict.counts["abandoned"] == 0
        return verdict


@pytest.mark.parametrize("dropout_step", [messages.SealedShares, messages.Confirm, messages.Reveal])
@pytest.mark.parametrize(
    "missed_step", [messages.Open, messages.Escrow, messages.Acknowledge, messages.Plan]
)
@pytest.mark.parametrize(("colluder_count", "share_threshold"), [(1, 2), (2, 4)])
def test_a_site_that_missed_a_step_completes_the_quorum(
    missed_step, dropout_step, colluder_count, share_threshold
):
    quorum = ExactQuorum(missed_step, dropout_step, colluder_count=colluder_count)
    quorum.check_first_round_is_released()
    round_id = list_events(quorum.cluster, records.RoundCommitted)[0].round_id
    receivers = [
        site_index
        for site_index, trace in quorum.cluster.traces.events.items()
        for event in trace
        if isinstance(event, Received) and (event.kind, event.round_id) == ("LatePlan", round_id)
    ]
    # After K confirmations, the three other participants have enough shares for a threshold of 2.
    is_needed = share_threshold == 4 or dropout_step is not messages.Reveal
    assert receivers == [HOLDER] or not (is_needed or receivers)


@pytest.mark.parametrize("missed_step", [messages.Escrow, messages.Acknowledge, messages.Plan])
def test_a_holder_completes_the_quorum_of_a_new_leader(missed_step):
    def crash_leader(cluster):
        cluster.start_fault(KillLeader(at_seconds=0.0, duration_seconds=1.0))

    quorum = ExactQuorum(missed_step, messages.SealedShares, crash_leader)
    assert quorum.check_first_round_is_released().counts["kill_leader"] == 1


def test_a_holder_completes_a_round_with_closed_evaluations(monkeypatch):
    """The cancellation closes the committed ones too, as after errors in two terms."""
    Mutation(Scheduler.cancel_evaluations, " & ~state.select_committed()", "").apply(monkeypatch)

    def cancel_study(cluster):
        cluster.commands.append(SetStudyState("cancelled", StudyState.CANCELLED))

    studies = tuple(build_study_spec(name, **STUDY_FIELDS) for name in ("kept", "cancelled"))
    quorum = ExactQuorum(messages.Escrow, messages.SealedShares, cancel_study, studies=studies)
    quorum.check_first_round_is_released()
    plan = list_events(quorum.cluster, records.RoundPlanned)[0].plan
    closed = list_events(quorum.cluster, records.EvaluationsClosed)[0]
    assert closed.outcome == Outcome.CANCELLED
    # A study's first and fourth evaluations are complete, and so wait for the holder.
    is_planned = np.isin(closed.evaluation_ids, plan.evaluation_ids)
    assert is_planned.tolist() == [False, True, True, False]


@pytest.mark.parametrize("dropout_step", [messages.SealedShares, messages.Reveal])
@pytest.mark.parametrize("downtime_seconds", [0.1, 20.0])
@pytest.mark.parametrize("failover_seconds", [None, 0.0, 0.35])
def test_restarted_sites_finish_the_round(dropout_step, downtime_seconds, failover_seconds):
    def restart_sites(cluster):
        cluster.start_fault(
            RestartSites(at_seconds=0.0, duration_seconds=downtime_seconds, sites=(HOLDER, 3))
        )
        if failover_seconds is not None:
            crash = KillLeader(at_seconds=0.0, duration_seconds=1.0)
            cluster.loop.call_later(failover_seconds, cluster.start_fault, crash)

    quorum = ExactQuorum(messages.Escrow, dropout_step, restart_sites)
    assert quorum.check_first_round_is_released().counts["restart_sites"] > 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/rounds/restarted-site-lacks-shares.md"
)
def test_a_site_that_restarted_without_shares_completes_the_quorum_where_t_is_always_k():
    def restart_holder(cluster):
        cluster.start_fault(RestartSites(at_seconds=0.0, duration_seconds=0.1, sites=(HOLDER, 1)))

    quorum = ExactQuorum(messages.Open, messages.SealedShares, restart_holder, colluder_count=2)
    quorum.check_first_round_is_released()


def test_a_site_that_restarted_before_its_shares_completes_the_quorum(has_least_threshold):
    """The leader expects six holders, and must not plan that round with five."""

    def restart_holder(cluster):
        cluster.start_fault(RestartSites(at_seconds=0.0, duration_seconds=0.1, sites=(HOLDER, 1)))

    def cut_at_escrow(site_index, message):
        is_escrow = site_index == HOLDER and isinstance(message, messages.Escrow)
        if is_escrow and not quorum._has_dropped_out:
            quorum._cut_holder()
        return quorum._intercept_message(site_index, message)

    quorum = ExactQuorum(messages.Escrow, messages.SealedShares, restart_holder)
    quorum.cluster.network.intercept_message = cut_at_escrow
    quorum.check_first_round_is_released()
    opening = list_events(quorum.cluster, records.RoundOpened)[0]
    plan = list_events(quorum.cluster, records.RoundPlanned)[0].plan
    expected = (2, 2) if has_least_threshold else (4, 3)
    assert (opening.share_threshold, plan.share_threshold) == expected


@pytest.mark.parametrize(("absent_count", "share_threshold"), [(0, 4), (1, 3), (2, 2)])
def test_each_absent_site_lowers_the_threshold_by_one(absent_count, share_threshold):
    cluster = build_cluster(
        STUDY_FIELDS | {"trial_count": 12, "concurrent_trials": 1},
        site_count=6,
        minimum_cohort_size=4,
    )
    for site in cluster.sites[:absent_count]:
        site.start_process = lambda _: None
    cluster.run_campaign()
    plans = [event.plan for event in list_events(cluster, records.RoundPlanned)]
    assert {plan.share_threshold for plan in plans[4:]} == {share_threshold}
    assert list_events(cluster, records.RoundReleased)


@pytest.mark.parametrize("has_failover", [False, True])
def test_sites_with_empty_disks_complete_the_quorum_as_witnesses(
    has_failover, has_least_threshold, request
):
    if not has_least_threshold:
        reason = "two holders are left"
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))

    def wipe_sites(cluster):
        cluster.start_fault(WipeSites(at_seconds=0.0, duration_seconds=0.1, sites=(HOLDER, 2)))
        if has_failover:
            cluster.start_fault(KillLeader(at_seconds=0.0, duration_seconds=1.0))

    ExactQuorum(messages.Escrow, messages.SealedShares, wipe_sites).check_first_round_is_released()


@pytest.mark.parametrize("has_failover", [False, True])
def test_holders_with_empty_disks_end_the_round_at_once_and_raise_no_alarm(has_failover):
    def restart_sites(cluster):
        cluster.start_fault(WipeSites(at_seconds=0.0, duration_seconds=0.1, sites=(HOLDER, 3)))
        if has_failover:
            cluster.start_fault(KillLeader(at_seconds=0.0, duration_seconds=1.0))

    quorum = ExactQuorum(messages.Escrow, messages.SealedShares, restart_sites, colluder_count=2)
    history = run_without_failures(quorum.cluster).state.history
    is_abandoned = ~history["cohort"].any(axis=1)
    plan = list_events(quorum.cluster, records.RoundPlanned)[0].plan
    assert history.evaluation_id[is_abandoned].tolist() == plan.evaluation_ids.tolist()
    assert history["closed_time"][is_abandoned].max() < START_TIME + 10


def test_a_round_with_enough_participants_sends_no_late_plan():
    verdict = ExactQuorum(messages.Escrow, dropout_step=()).check_first_round_is_released()
    assert verdict.counts["late_plan"] == 0


def test_a_closed_connection_does_not_delay_the_releases_of_exactly_k_other_sites():
    study = STUDY_FIELDS | {"trial_count": 200, "concurrent_trials": 2}
    cluster = build_cluster(study, site_count=6, minimum_cohort_size=5)
    cluster.start_fault(RestartSites(at_seconds=2.0, duration_seconds=30.0, sites=(0, 1)))
    release_times = np.sort(run_without_failures(cluster).state.history["closed_time"])
    assert release_times[0] < START_TIME + 2 < START_TIME + 8 < release_times[-1]
    assert np.diff(release_times).max() < 3
