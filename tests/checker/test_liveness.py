"""What the checker reports and excuses under P4."""

import dataclasses
import math
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.leader.core import LeaderCore
from blindtune.coordinator.rounds.engine import RoundEngine
from blindtune.coordinator.rounds.pool_policy import PoolPolicy
from blindtune.coordinator.rounds.reveal_exchange import RevealExchange
from blindtune.coordinator.rounds.submission_phase import SubmissionPhase
from blindtune.coordinator.scheduling import scheduler
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol import messages, records
from blindtune.schema.study import Outcome
from blindtune.simulation import scenario_faults
from blindtune.simulation.checker.intervals import IntervalSet, list_overlaps
from blindtune.simulation.checker.liveness import UNEXCUSED, WITHDRAWN
from blindtune.simulation.checker.promises import check_promises
from blindtune.simulation.report.outages import list_majority_outages, list_site_outages
from blindtune.simulation.report.promise_check import CLOCK_TOLERANCE_SECONDS, MAX_SILENCE_SECONDS
from blindtune.simulation.scenario import Scenario, SitesTable, StudiesTable
from blindtune.simulation.scenario_faults import (
    KillLeader,
    PauseLeader,
    RestartSites,
)
from blindtune.simulation.sites.dropouts import DropoutFilter
from blindtune.simulation.trace.events import Stalled
from blindtune.simulation.virtual_loop import START_TIME
from blindtune.site.core.assignments import Assignments
from tests.checker.support import find_violations, run_checker
from tests.deterministic.faults import (
    ChangeRoster,
    DelayMessages,
    ResetConnections,
)
from tests.deterministic.site import VirtualSite
from tests.deterministic.verdict import build_evidence, publish_results
from tests.virtual.support import build_cluster, create_study
from tests.virtual.test_returning_sites import build_returning_site_cluster
from tests.virtual.test_share_holders import ExactQuorum

FAULT_TIME = 0.8


def build_silent_leader_cluster():
    return build_cluster(
        replica_count=1, faults=(PauseLeader(at_seconds=FAULT_TIME, duration_seconds=40.0),)
    )


def get_excuses(cluster, **evidence_fields):
    result = run_checker(cluster, **{"majority_outages": ()} | evidence_fields)
    assert result.violations == []
    return {reason for reason, count in result.excused_abandonments.items() if count}


def test_a_leader_that_falls_silent_is_reported():
    violations = find_violations(build_silent_leader_cluster(), majority_outages=())
    assert "P4: still open 10 s after" in violations


def test_a_missing_election_is_reported():
    cluster = build_cluster(
        replica_count=3, faults=(KillLeader(at_seconds=FAULT_TIME, duration_seconds=99),)
    )
    cluster.loop.call_later(1.5, setattr, cluster.election, "_election_time", START_TIME + 40)
    assert "P4: still open 10 s after" in find_violations(cluster)


def test_the_loss_of_the_majority_is_an_excuse():
    outages = [(START_TIME + FAULT_TIME, START_TIME + 41)]
    assert get_excuses(build_silent_leader_cluster(), majority_outages=outages) == {"no_majority"}


def test_a_scheduled_cut_that_no_site_notices_is_an_excuse():
    cuts = dict.fromkeys((0, 1), ((START_TIME + FAULT_TIME, START_TIME + 41),))
    assert get_excuses(build_silent_leader_cluster(), site_outages=cuts) == {"too_few_sites"}


def test_an_abandonment_that_sites_learn_by_reconnecting_is_counted():
    cut = ResetConnections(at_seconds=FAULT_TIME, duration_seconds=25.0, sites=(0, 4))
    assert get_excuses(build_cluster(faults=(cut,))) == {"too_few_sites"}


def test_a_stall_of_the_whole_machine_is_an_excuse():
    cluster = build_silent_leader_cluster()
    stall = Stalled(START_TIME + 40, START_TIME + FAULT_TIME)
    for site in cluster.sites:
        cluster.loop.call_at(stall.time, site._sink.append_events, [stall])
    assert get_excuses(cluster) == {"too_few_sites"}


def test_trainings_that_take_longer_than_the_deadline_are_an_excuse():
    cluster = build_cluster(training_seconds=(30.0,) * 4, training_slots=(2,) * 4)
    assert get_excuses(cluster) == {"too_few_sites"}


@pytest.mark.parametrize("kind", [PauseLeader, DelayMessages])
def test_silence_is_an_excuse_without_a_fault_schedule(kind):
    cluster = build_cluster(
        replica_count=1, faults=(kind(at_seconds=FAULT_TIME, duration_seconds=40.0),)
    )
    excuses = get_excuses(
        cluster, site_outages={}, leader_fault_times=(), max_silence=MAX_SILENCE_SECONDS
    )
    assert excuses == {"too_few_sites"}


@pytest.mark.parametrize(
    "faults",
    [
        (),
        (KillLeader(at_seconds=12.0, duration_seconds=1.0),),
        (DelayMessages(at_seconds=1.0, duration_seconds=30.0, sites=(0, 1)),),
        (RestartSites(at_seconds=0.5, duration_seconds=8.0, sites=(0, 4)),),
    ],
)
def test_a_leader_that_plans_no_round_is_reported_despite_other_faults(monkeypatch, faults):
    cluster = build_cluster(replica_count=3, faults=faults)
    get_next_round = RoundEngine.get_next_round
    monkeypatch.setattr(
        RoundEngine,
        "get_next_round",
        lambda self: get_next_round(self) if cluster.loop.now > START_TIME + 20 else None,
    )
    assert UNEXCUSED in find_violations(cluster)


@pytest.mark.parametrize(("margin_seconds", "is_reported"), [(0.05, True), (-0.05, False)])
def test_sites_count_if_they_return_just_before_the_closing_window(
    monkeypatch, margin_seconds, is_reported
):
    monkeypatch.setattr(RoundEngine, "get_next_round", lambda self: None)
    cluster = build_cluster({"concurrent_trials": 1}, time_limit_seconds=20)
    cluster.run_campaign()
    evidence, state = build_evidence(cluster), cluster.replicas[0].load_state()
    results = publish_results(cluster, state)
    return_time = results.deadline_times[0] - evidence.reaction_seconds - margin_seconds
    outages = dict.fromkeys(range(4), ((START_TIME + 2, return_time),))
    evidence = dataclasses.replace(
        evidence, site_outages=outages, clock_tolerance=CLOCK_TOLERANCE_SECONDS
    )
    assert len(check_promises(evidence, lambda: results).unexcused_ids) == is_reported


def test_a_leader_that_marks_a_missed_deadline_as_cancelled_is_reported(monkeypatch):
    outcomes = SimpleNamespace(ABANDONED=Outcome.CANCELLED, CANCELLED=Outcome.CANCELLED)
    monkeypatch.setattr(scheduler, "Outcome", outcomes)
    test_a_leader_that_plans_no_round_is_reported_despite_other_faults(monkeypatch, ())


def test_sites_that_afford_only_the_lowest_split_weight_count(monkeypatch):
    fields = {"site_count": 12, "minimum_cohort_size": 9, "group_size": 4, "exposure_budget": 0.2}
    fields |= {"faults": (ResetConnections(at_seconds=0, sites=(0, 1)),), "time_limit_seconds": 20}
    assert get_excuses(build_cluster({"total_noise": 0.2}, **fields)) == set()
    monkeypatch.setattr(RoundEngine, "get_next_round", lambda self: None)
    assert UNEXCUSED in find_violations(build_cluster({"total_noise": 0.2}, **fields))


def test_an_offer_that_sites_first_see_after_an_outage_is_judged_from_its_opening():
    cuts = tuple(
        scenario_faults.DisconnectSites(at_seconds=0.3, duration_seconds=seconds, sites=sites)
        for seconds, sites in ((10.0, (0, 1)), (22.0, (1, 4)))
    )
    assert get_excuses(build_cluster(training_slots=(1,) * 4, faults=cuts)) == {"too_few_sites"}


def test_an_offer_that_is_abandoned_during_a_short_outage_is_reported(monkeypatch):
    start_deadlines = scheduler.start_deadlines

    def expire_unserved_offers(context, progress, *arguments):
        context.state.evaluations.unserved_time[:] -= 100
        return start_deadlines(context, progress, *arguments)

    monkeypatch.setattr(scheduler, "start_deadlines", expire_unserved_offers)
    cut = ResetConnections(at_seconds=1, duration_seconds=6, sites=(0, 2))
    fields = {"training_slots": (1,) * 4, "training_seconds": (2.0,) * 4, "faults": (cut,)}
    assert UNEXCUSED in find_violations(build_cluster(**fields))


def alter_hellos(monkeypatch, alter_hello):
    handle_message = LeaderCore.handle_message

    def handle_altered_message(leader, site_index, message, now):
        is_hello = isinstance(message, messages.Hello)
        handle_message(leader, site_index, alter_hello(message) if is_hello else message, now)

    monkeypatch.setattr(LeaderCore, "handle_message", handle_altered_message)


def test_time_in_a_queue_that_the_leader_filled_is_reported(monkeypatch):
    alter_hellos(
        monkeypatch, lambda hello: replace(hello, profile=replace(hello.profile, training_slots=0))
    )
    study = {"trial_count": 60, "concurrent_trials": 60, "rung_epochs": (1,)}
    assert UNEXCUSED in find_violations(build_cluster(study, training_slots=(1,) * 4))


def test_an_absence_excuses_no_wait_behind_an_empty_queue(monkeypatch):
    restart = RestartSites(at_seconds=0.5, duration_seconds=8.0, sites=(0, 4))
    cluster = build_cluster({"concurrent_trials": 1}, training_slots=(1,) * 4, faults=(restart,))
    apply_assignment = Assignments.apply_assignment

    def lose_repeated_assignment(assignments, assignment, includes_site):
        is_lost = START_TIME + 1 < cluster.loop.now < START_TIME + 17
        return apply_assignment(assignments, assignment, includes_site and not is_lost)

    monkeypatch.setattr(Assignments, "apply_assignment", lose_repeated_assignment)
    assert UNEXCUSED in find_violations(cluster)


def test_a_score_that_a_restart_on_the_same_disk_loses_is_reported(monkeypatch):
    cluster = build_cluster(
        create_study(1, seconds_per_epoch=8.0, deadline_cost_factor=1.0),
        training_seconds=(8.0, 8.0, 14.0, 100.0),
        faults=(RestartSites(at_seconds=12.0, duration_seconds=6.0, sites=(0, 1)),),
        time_limit_seconds=30,
    )
    cluster.loop.call_later(17, monkeypatch.setattr, Assignments, "create_reports", lambda self: [])
    assert UNEXCUSED in find_violations(cluster)


def test_gaps_between_intervals():
    intervals = IntervalSet([(1, 3), (2, 4), (5, 6), (9, math.inf)])
    assert intervals.find_gaps(np.array([-2, 0, 6.5, 8]), 2).tolist() == [-2, 6, 6.5, math.inf]


def test_the_last_gap_and_the_overlaps_of_intervals():
    intervals = [(1, 3), (2, 4), (5, 6), (9, math.inf)]
    times = np.array([0.5, 5.5, 8.5, 20])
    assert IntervalSet(intervals).find_last_gaps(times, 2).tolist() == [-1.5, -1, 6.5, 7]
    assert IntervalSet(intervals).find_last_starts(times + 3).tolist() == [1, math.inf, 9, 9]
    assert list_overlaps(intervals, 2) == [(2, 3)]


def test_sites_that_drop_their_connections_without_a_fault_are_no_excuse(monkeypatch):
    cluster = build_cluster(create_study(1), training_seconds=(3.0,) * 4, time_limit_seconds=40.0)

    def disconnect_for_good():
        monkeypatch.setattr(VirtualSite, "_connect_replica", lambda *arguments: None)
        for site in cluster.sites[:2]:
            site.close_connections()

    cluster.loop.call_later(1.0, disconnect_for_good)
    assert UNEXCUSED in find_violations(cluster)


def test_an_offer_that_is_never_abandoned_is_reported(monkeypatch):
    fields = {"training_slots": (1,) * 4, "training_seconds": (2.0,) * 4, "time_limit_seconds": 60}
    fields["faults"] = (ResetConnections(at_seconds=1, sites=(0, 2)),)
    assert find_violations(build_cluster(**fields)) == ""
    start_deadlines = scheduler.start_deadlines

    def forget_unserved_offers(context, progress, *arguments):
        context.state.evaluations.unserved_time[:] = np.inf
        return start_deadlines(context, progress, *arguments)

    monkeypatch.setattr(scheduler, "start_deadlines", forget_unserved_offers)
    assert "not abandoned after a whole deadline" in find_violations(build_cluster(**fields))


def test_a_leader_that_replaces_no_lost_site_is_reported(monkeypatch):
    """Each evaluation keeps its first K = 3 of 6 sites, and one of those leaves."""
    cut = ResetConnections(at_seconds=0.7, sites=(0, 1))
    study = create_study(1, deadline_base_seconds=30.0)
    cluster = build_cluster(study, site_count=6, faults=(cut,), time_limit_seconds=40.0)
    log_event = Outbox.log_event

    def assign_k_sites(outbox, event, now):
        if isinstance(event, records.EvaluationsAssigned):
            event = replace(event, sites=b"\x07")
        log_event(outbox, event, now)

    monkeypatch.setattr(Outbox, "log_event", assign_k_sites)
    assert UNEXCUSED in find_violations(cluster)


def test_a_leader_that_withdraws_what_split_groups_could_release_is_reported(monkeypatch):
    outcomes = SimpleNamespace(ABANDONED=Outcome.CANCELLED, CANCELLED=Outcome.CANCELLED)
    monkeypatch.setattr(scheduler, "Outcome", outcomes)
    monkeypatch.setattr(RoundEngine, "get_next_round", lambda self: None)
    cut = ResetConnections(at_seconds=0.5, duration_seconds=30.0, sites=(2, 4))
    fields = {"site_count": 6, "minimum_cohort_size": 4, "group_size": 3, "faults": (cut,)}
    assert WITHDRAWN in find_violations(build_cluster(time_limit_seconds=25.0, **fields))


def test_silence_after_a_known_leader_fault_is_no_excuse():
    cluster = build_silent_leader_cluster()
    assert UNEXCUSED in find_violations(
        cluster, majority_outages=(), max_silence=MAX_SILENCE_SECONDS
    )


@pytest.mark.parametrize(("exposure_budget", "is_reported"), [(0.0, False), (1e12, True)])
def test_k_sites_of_split_groups_count_only_if_they_can_afford_it(exposure_budget, is_reported):
    cut = ResetConnections(at_seconds=0.5, duration_seconds=30.0, sites=(2, 4))
    fields = {"site_count": 6, "minimum_cohort_size": 4, "group_size": 3, "faults": (cut,)}
    profile = build_cluster(exposure_budget=exposure_budget).scenario.build_rules(0).profile
    result = run_checker(build_cluster(exposure_budget=0.0, **fields), profiles=[profile] * 6)
    assert len(result.unexcused_ids) + result.excused_abandonments["too_few_sites"] > 0
    assert (UNEXCUSED in "".join(result.violations)) == is_reported


def test_a_dropout_in_an_earlier_attempt_is_no_excuse(monkeypatch):
    """Each site misses one of the attempts, and the leader discards all later submissions."""
    cluster = build_cluster({"trial_count": 1, "deadline_base_seconds": 40.0}, site_count=3)
    cluster.loop.call_later(50, monkeypatch.undo)
    round_ids, handle_message = {}, LeaderCore.handle_message

    def is_message_dropped(dropouts, message, probability):
        if isinstance(message, messages.Submit) and message.round_id not in round_ids.values():
            return round_ids.setdefault(dropouts, message.round_id) == message.round_id
        return False

    def discard_submission(leader, site_index, message, now):
        if not isinstance(message, messages.Submit):
            handle_message(leader, site_index, message, now)

    monkeypatch.setattr(DropoutFilter, "is_message_dropped", is_message_dropped)
    monkeypatch.setattr(LeaderCore, "handle_message", discard_submission)
    assert UNEXCUSED in find_violations(cluster)
    assert len(round_ids) == 3


def test_an_early_abandonment_after_a_restart_on_the_same_disk_is_reported(monkeypatch):
    alter_hellos(monkeypatch, lambda hello: replace(hello, held_round_ids=[]))
    cluster = build_cluster({"deadline_base_seconds": 240.0}, site_count=3)

    def restart_at_first_commit(site_index, message):
        if (
            site_index == 0
            and isinstance(message, messages.SealedShares)
            and not cluster.fault_counts
        ):
            cluster.start_fault(RestartSites(at_seconds=0.0, duration_seconds=1.0, sites=(0, 1)))
            return None
        return message

    cluster.network.intercept_message = restart_at_first_commit
    assert UNEXCUSED in find_violations(cluster)


@pytest.mark.parametrize("missed_step", [messages.Escrow, messages.Acknowledge, messages.Plan])
def test_a_committed_round_that_k_sites_could_finish_is_reported(monkeypatch, missed_step):
    monkeypatch.setattr(RevealExchange, "_send_late_plans", lambda self: None)
    cluster = ExactQuorum(missed_step, messages.SealedShares).cluster
    cuts = dict.fromkeys((4, 5), ((START_TIME, math.inf),))
    assert UNEXCUSED in find_violations(cluster, site_outages=cuts)


@pytest.mark.parametrize("absence_kind", [ResetConnections, RestartSites])
def test_a_returned_site_that_the_leader_left_without_shares_is_reported(monkeypatch, absence_kind):
    monkeypatch.setattr(PoolPolicy, "find_first_restart_time", lambda self, unplanned: math.inf)
    monkeypatch.setattr(SubmissionPhase, "_send_missed_shares", lambda self, sites: None)
    monkeypatch.setattr(SubmissionPhase, "_add_unacknowledged_shares", lambda self, commit: commit)
    assert UNEXCUSED in find_violations(build_returning_site_cluster(absence_kind, True))
    # With a share threshold below K, the site needs no shares.
    assert not find_violations(build_returning_site_cluster(absence_kind, True, colluder_count=1))


def test_a_roster_change_is_no_excuse(monkeypatch):
    monkeypatch.setattr(
        CampaignState, "select_committed", lambda self: self.evaluations.round_id >= 0
    )
    assert UNEXCUSED in find_violations(
        build_cluster(faults=(ChangeRoster(at_seconds=0.6, duration_seconds=1.0),))
    )


def test_the_schedule_gives_the_times_without_a_majority():
    faults = [
        scenario_faults.KillLeader(at_seconds=10, duration_seconds=100),
        scenario_faults.PauseLeader(at_seconds=50, duration_seconds=5),
        scenario_faults.WipeReplica(at_seconds=200),
        scenario_faults.PowerLossReplicas(at_seconds=300, duration_seconds=1),
        scenario_faults.DisconnectSites(at_seconds=400, sites=(1, 2)),
        scenario_faults.DegradeLinks(at_seconds=500, duration_seconds=9, round_trip_ms=1500),
        scenario_faults.DegradeLinks(at_seconds=600, sites=(0, 1), round_trip_ms=5000),
    ]
    scenario = Scenario(
        faults=faults,
        replica_count=3,
        sites=SitesTable(count=2),
        studies=(StudiesTable(name="study", objective="", trial_count=1),),
    )
    record = SimpleNamespace(start_time=1000.0, leader_fault_times=[1010.0, 1052.0, 1300.0])
    outages = list_majority_outages(scenario, record, update_times=[1300.5, 1306.0])
    assert set(outages) == {(1052, 1057), (1300, 1306)}
    assert list_site_outages(scenario, record.start_time) == {
        0: [(1600, math.inf)],
        1: [(1400, math.inf)],
    }


@pytest.mark.parametrize(("delay_seconds", "is_reported"), [(0.0, False), (2.0, True)])
def test_an_abandonment_after_the_deadline_is_reported(delay_seconds, is_reported):
    cluster = build_cluster(create_study(1), training_seconds=(99.0, 99.0), time_limit_seconds=40.0)
    cluster.run_campaign()
    results = publish_results(cluster, cluster.find_leader().core.state)
    results = dataclasses.replace(results, closed_times=results.closed_times + delay_seconds)
    violations = check_promises(build_evidence(cluster), lambda: results).violations
    assert ("P4: abandoned late" in "".join(violations)) == is_reported
