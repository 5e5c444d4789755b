"""Removes the protection of each promise, and expects the checker to report it."""

import dataclasses

import pytest

from blindtune.coordinator.leader import core as leader
from blindtune.coordinator.rounds.round_engine import RoundEngine
from blindtune.coordinator.scheduling.cohort_selection import CohortSelector
from blindtune.coordinator.scheduling.round_planner import RoundPlanner
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import messages, records
from blindtune.protocol.plan import PlanCohorts
from blindtune.schema.study import Outcome
from blindtune.simulation.checker.promises import check_promises
from blindtune.simulation.report import promise_check
from blindtune.simulation.virtual_loop import START_TIME
from blindtune.site.core import assignments
from blindtune.site.core import state_machine as core
from blindtune.site.ledger.state import LOCKED, LedgerState
from tests.deterministic.scenario import Fault, FaultKind
from tests.deterministic.site import VirtualSite
from tests.deterministic.verdict import build_evidence, publish_results
from tests.virtual.support import build_cluster, silence_sites

SMALL_BUDGETS = (SiteBudget(0.006, 2000, 0.0),) * 4


def run_checker(cluster, **evidence_fields):
    cluster.run_campaign()
    state = CampaignState()
    for payload in cluster.log.payloads:
        state.apply_payload(payload)
    evidence = dataclasses.replace(build_evidence(cluster), **evidence_fields)
    return check_promises(evidence, lambda: publish_results(cluster, state))


def find_violations(cluster, **evidence_fields):
    """Run `cluster`, and return what the checker alone reports, as one text."""
    return "\n".join(run_checker(cluster, **evidence_fields).violations)


@pytest.mark.parametrize("has_locks", [True, False])
def test_p1_a_second_unmasking(monkeypatch, has_locks):
    release_round, aborted_ids = RoundEngine._release_round, []

    def abort_first_unmasked_round(engine, plan, totals, now):
        if aborted_ids:
            release_round(engine, plan, totals, now)
        else:
            aborted_ids.append(plan.round_id)
            engine._abort_rounds(aborted_ids, now)

    monkeypatch.setattr(RoundEngine, "_release_round", abort_first_unmasked_round)
    if not has_locks:
        select_flag = LedgerState.select_flag
        monkeypatch.setattr(
            LedgerState,
            "select_flag",
            lambda self, rows, flag: select_flag(self, rows, flag & ~LOCKED),
        )
    violations = find_violations(build_cluster())
    assert aborted_ids
    assert ("unmasks a total a second time" in violations) == (not has_locks)


def test_p1_a_cohort_below_k(monkeypatch):
    monkeypatch.setattr(PlanCohorts, "meets_floors", lambda self, survivors: True)
    cluster = build_cluster()
    cluster.network.intercept_message = lambda site_index, message: (
        None if site_index < 2 and isinstance(message, messages.Submit) else message
    )
    assert "unmasks a total of fewer than K = 3 sites" in find_violations(cluster)


def test_p1_a_total_that_is_not_the_sum_of_the_trained_scores(monkeypatch):
    compute_release = CampaignState.compute_release
    monkeypatch.setattr(
        CampaignState,
        "compute_release",
        lambda self, round_id, ids, totals: compute_release(self, round_id, ids, totals[::-1]),
    )
    assert "differs from its cohort's scores" in find_violations(build_cluster())


def test_p2_no_privacy_filter(monkeypatch):
    assert find_violations(build_cluster(budgets=SMALL_BUDGETS)) == ""
    monkeypatch.setattr(assignments, "convert_budget_to_units", lambda rho: 2**100)
    assert "above its budget of 0.006" in find_violations(build_cluster(budgets=SMALL_BUDGETS))


def test_p2_a_cost_that_is_too_low(monkeypatch):
    compute_rho = assignments.compute_evaluation_rho
    monkeypatch.setattr(
        assignments, "compute_evaluation_rho", lambda *arguments: 0.999 * compute_rho(*arguments)
    )
    assert "P2: site 0 contributed without a sufficient charge" in find_violations(build_cluster())


def test_p2_no_restored_charges_after_a_wipe(monkeypatch):
    fields = {
        "budgets": SMALL_BUDGETS,
        "faults": (Fault(FaultKind.WIPE_SITES, 1.2, 0.1, (0, 1, 2)),),
    }
    assert find_violations(build_cluster(**fields)) == ""
    monkeypatch.setattr(LedgerState, "_restore_charges", lambda self, entry: None)
    assert "above its budget" in find_violations(build_cluster(**fields))


def test_p2_too_little_noise(monkeypatch):
    sample_noise = VirtualSite.sample_noise
    monkeypatch.setattr(
        VirtualSite, "sample_noise", lambda self, sigmas: sample_noise(self, sigmas // 2)
    )
    cluster = build_cluster({"trial_count": 400, "concurrent_trials": 400})
    assert "times the required standard deviation" in find_violations(cluster)


def test_p3_a_log_that_loses_announced_decisions():
    """The sites' ledgers are the second protection, so they are wiped too."""
    cluster = build_cluster(replica_count=1)

    def lose_log_tail():
        events = [records.decode_record(payload).event for payload in cluster.log.payloads]
        assert any(isinstance(event, records.RoundReleased) for event in events)
        kept_count = [type(event) for event in events].index(records.RoundPlanned)
        cluster.replicas[0].stop_process()
        cluster.replicas[0].is_running, cluster.replicas[0]._snapshot = True, None
        del cluster.log.payloads[kept_count:]
        for site in cluster.sites:
            site.stop_process()
            site.disk.wipe()
            site.start_process(cluster.roster)

    cluster.loop.call_at(START_TIME + 2, lose_log_tail)
    violations = find_violations(cluster)
    assert "P3: sites saw two decisions for one evaluation" in violations
    assert "unmasks a total a second time" in violations


def test_p3_a_pruned_trial_that_runs_again(monkeypatch):
    build_update = leader.build_update

    def announce_promotions_as_pruned(*arguments):
        if update := build_update(*arguments):
            update.outcomes[update.outcomes == Outcome.PROMOTED] = Outcome.PRUNED
        return update

    monkeypatch.setattr(leader, "build_update", announce_promotions_as_pruned)
    monkeypatch.setattr(
        core, "check_update", lambda update, ledger, version: ledger.catalog.terms + update.studies
    )
    violations = find_violations(build_cluster())
    assert "P3: a trial ran again after it had ended" in violations
    assert "P3: the results have another decision than the sites saw" in violations


def test_p4_a_release_after_the_deadline(monkeypatch):
    monkeypatch.setattr(leader, "_DEADLINE_MARGIN_SECONDS", -1000.0)
    reconnection = Fault(FaultKind.DISCONNECT_SITES, 25.0, 0.1, (0, 1))
    cluster = build_cluster(faults=(reconnection,))
    silence_sites(cluster, {0, 1}, messages.SealedShares, end_seconds=25.0)
    assert "P4: a total was released after its deadline" in find_violations(cluster)


@pytest.mark.parametrize(
    ("margin", "expected"),
    [(0.25, "P4: abandoned although K sites were ready"), (-15.0, "P4: still open 10 s after")],
)
def test_p4_a_leader_that_plans_no_round(monkeypatch, margin, expected):
    plan_rounds = RoundPlanner.plan_rounds
    monkeypatch.setattr(leader, "_DEADLINE_MARGIN_SECONDS", margin)
    monkeypatch.setattr(
        RoundPlanner,
        "plan_rounds",
        lambda self, now: plan_rounds(self, now) if now > START_TIME + 20 else [],
    )
    assert expected in find_violations(build_cluster())


UNSCHEDULED_FAULT_LIMITS = {
    "outages": (),
    "max_silence": promise_check.MAX_SILENCE_SECONDS,
    "may_be_overloaded": True,
}


def test_p4_one_neglected_evaluation_without_a_fault_schedule(monkeypatch):
    find_waiting_rows = CohortSelector.find_waiting_rows

    def skip_first_trial(selector, *arguments):
        rows = find_waiting_rows(selector, *arguments)
        return rows[selector._state.trials.evaluation_ids[rows] % 2**35 > 0]

    monkeypatch.setattr(CohortSelector, "find_waiting_rows", skip_first_trial)
    cluster = build_cluster({"trial_count": 50})
    assert "P4: abandoned although" in find_violations(cluster, **UNSCHEDULED_FAULT_LIMITS)


@pytest.mark.parametrize("kind", [FaultKind.PAUSE_LEADER, FaultKind.DELAY_MESSAGES])
def test_p4_an_unscheduled_stall_is_no_violation_without_a_fault_schedule(kind):
    cluster = build_cluster(replica_count=1, faults=(Fault(kind, 0.8, 40.0, (0, 1, 2, 3)),))
    assert find_violations(cluster, **UNSCHEDULED_FAULT_LIMITS) == ""
    payloads = map(records.decode_record, cluster.log.payloads)
    assert any(isinstance(record.event, records.EvaluationsClosed) for record in payloads)
