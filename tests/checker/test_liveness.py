"""P4 as a real simulation judges it: from connections, the fault schedule and the round times."""

import math
from types import SimpleNamespace

import pytest

from blindtune.coordinator.rounds.committed_round import CommittedRound
from blindtune.coordinator.rounds.round_engine import RoundEngine
from blindtune.coordinator.scheduling.cohort_selection import CohortSelector
from blindtune.protocol import messages
from blindtune.simulation import scenario_faults
from blindtune.simulation.report.outages import list_coordinator_outages, list_site_outages
from blindtune.simulation.trace.events import Stalled
from blindtune.simulation.virtual_loop import START_TIME
from tests.checker.test_mutations import find_violations, run_checker
from tests.deterministic.scenario import Fault, FaultKind
from tests.virtual.support import build_cluster
from tests.virtual.test_share_holders import ExactQuorum

ABANDONED = "P4: abandoned although K sites were ready"
REAL_RUN = {"outages": (), "may_be_overloaded": True}
FAULT_TIME = 0.8


def build_silent_leader_cluster():
    return build_cluster(replica_count=1, faults=(Fault(FaultKind.PAUSE_LEADER, FAULT_TIME, 40.0),))


def get_excuses(cluster, **evidence_fields):
    result = run_checker(cluster, **REAL_RUN | evidence_fields)
    assert result.violations == []
    return {reason: count for reason, count in result.excused_abandonments.items() if count}


def test_a_leader_that_falls_silent_is_reported():
    assert "P4: still open 10 s after" in find_violations(build_silent_leader_cluster(), **REAL_RUN)


def test_a_missing_election_is_reported():
    cluster = build_cluster(
        replica_count=3, faults=(Fault(FaultKind.CRASH_LEADER, FAULT_TIME, 99),)
    )
    elect_leader = cluster._elect_leader
    cluster._request_election = lambda: cluster.loop.call_later(40, elect_leader)
    for replica in cluster.replicas:
        replica.on_term_ended = cluster._request_election
    assert "P4: still open 10 s after" in find_violations(cluster, **REAL_RUN)


def test_a_scheduled_outage_is_counted_as_an_excuse():
    outages = [(START_TIME + FAULT_TIME, START_TIME + 41)]
    assert get_excuses(build_silent_leader_cluster(), outages=outages) == {"outage": 4}


def test_a_scheduled_cut_that_no_site_notices_is_counted_as_an_excuse():
    cuts = dict.fromkeys((0, 1), ((START_TIME + FAULT_TIME, START_TIME + 41),))
    assert get_excuses(build_silent_leader_cluster(), site_outages=cuts) == {"too_few_sites": 4}


def test_an_abandonment_that_sites_learn_by_reconnecting_is_counted():
    cut = Fault(FaultKind.DISCONNECT_SITES, FAULT_TIME, 25.0, (0, 1, 2, 3))
    assert get_excuses(build_cluster(faults=(cut,))) == {"too_few_sites": 4}


def test_a_stall_of_the_whole_machine_is_counted_as_an_excuse():
    cluster = build_silent_leader_cluster()
    stall = Stalled(START_TIME + 40, START_TIME + FAULT_TIME)
    for site in cluster.sites:
        cluster.loop.call_at(stall.time, site._sink.append_events, [stall])
    assert get_excuses(cluster) == {"too_few_sites": 4}


@pytest.mark.parametrize("missed_step", [messages.Escrow, messages.Acknowledge, messages.Plan])
def test_a_committed_round_that_k_sites_could_finish_is_reported(monkeypatch, missed_step):
    monkeypatch.setattr(CommittedRound, "_send_late_plans", lambda self: None)
    cluster = ExactQuorum(missed_step, messages.SealedShares).cluster
    cuts = dict.fromkeys((4, 5), ((START_TIME, math.inf),))
    assert ABANDONED in find_violations(cluster, site_outages=cuts, **REAL_RUN)


def test_rounds_that_keep_timing_out_are_no_overload(monkeypatch):
    def abort_late(engine, submitting, now):
        if now > START_TIME + 20:
            end_submissions(engine, submitting, now)
        elif now > submitting.timer.sent_time + 4:
            engine._abort_rounds([submitting.submissions.plan.round_id], now)

    end_submissions = RoundEngine._end_submissions
    monkeypatch.setattr(RoundEngine, "_end_submissions", abort_late)
    assert ABANDONED in find_violations(build_cluster(), **REAL_RUN)


@pytest.mark.parametrize(("deadline_seconds", "is_excused"), [(16.0, True), (32.0, False)])
def test_slow_rounds_excuse_only_a_few_round_times(monkeypatch, deadline_seconds, is_excused):
    """Rounds take over 5 s, and the leader never plans the first trial."""
    find_waiting_rows, release_round = CohortSelector.find_waiting_rows, RoundEngine._release_round
    first_times = {}

    def skip_first_trial(selector, *arguments):
        rows = find_waiting_rows(selector, *arguments)
        return rows[selector._state.trials.evaluation_ids[rows] % 2**35 > 0]

    def release_late(engine, plan, totals, now):
        if now > first_times.setdefault(plan.round_id, now) + 5:
            release_round(engine, plan, totals, now)

    monkeypatch.setattr(CohortSelector, "find_waiting_rows", skip_first_trial)
    monkeypatch.setattr(RoundEngine, "_release_round", release_late)
    cluster = build_cluster({"trial_count": 20, "deadline_base_seconds": deadline_seconds})
    if is_excused:
        assert get_excuses(cluster) == {"overload": 1}
    else:
        assert ABANDONED in find_violations(cluster, **REAL_RUN)


def test_the_schedule_gives_the_times_without_a_majority():
    faults = [
        scenario_faults.KillLeader(at_seconds=10, duration_seconds=100),
        scenario_faults.PauseLeader(at_seconds=50, duration_seconds=5),
        scenario_faults.WipeReplica(at_seconds=200),
        scenario_faults.PowerLossReplicas(at_seconds=300, duration_seconds=1),
        scenario_faults.DisconnectSites(at_seconds=400, sites=(1, 2)),
    ]
    scenario = SimpleNamespace(faults=faults, replica_count=3, sites=SimpleNamespace(count=2))
    record = SimpleNamespace(start_time=1000.0, leader_fault_times=[1010.0, 1052.0, 1300.0])
    failovers = {(1010, 1018), (1052, 1060), (1300, 1308)}
    assert set(list_coordinator_outages(scenario, record)) == failovers | {
        (1050, 1077),
        (1300, 1321),
    }
    assert list_site_outages(scenario, record) == {0: [], 1: [(1400, math.inf)]}
