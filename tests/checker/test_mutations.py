"""Removes the protection of each promise, and expects the checker to report it."""

import pytest

from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import costs, messages, records
from blindtune.protocol.plan import PlanCohorts
from blindtune.simulation.scenario_faults import WipeSites
from blindtune.simulation.virtual_loop import START_TIME
from blindtune.site.core import budgets
from blindtune.site.ledger.state import LOCKED, LedgerState
from tests.checker.support import find_violations
from tests.deterministic.faults import ResetConnections
from tests.deterministic.scenario import build_scenario
from tests.deterministic.site import VirtualSite
from tests.virtual.support import build_cluster, silence_sites

SMALL_BUDGETS = (SiteBudget(0.006, 2000, 0.0),) * 4
# Site 2 is a member of a split group in every release.
SPLIT_GROUP = {"group_size": 2, "faults": (ResetConnections(at_seconds=0, sites=(3, 4)),)}


def test_p0_an_exposure_charge_that_is_too_low(monkeypatch):
    assert find_violations(build_cluster(**SPLIT_GROUP)) == ""
    charge_exposure = budgets.SiteBudgets.charge_exposure
    monkeypatch.setattr(
        budgets.SiteBudgets,
        "charge_exposure",
        lambda self, name, rows, charges: charge_exposure(self, name, rows, 0.999 * charges),
    )
    violations = find_violations(build_cluster(**SPLIT_GROUP))
    assert "P0: site 2 contributed without a sufficient exposure charge" in violations


def test_p0_sites_that_ignore_their_exposure_budget():
    profiles = [build_scenario(exposure_budget=1 / 16).build_rules(0).profile] * 4
    violations = find_violations(build_cluster(**SPLIT_GROUP), profiles=profiles)
    assert "P0: site 2 contributed to evaluations that cost exposure" in violations


@pytest.mark.parametrize("has_locks", [True, False])
def test_p1_a_second_unmasking(monkeypatch, has_locks):
    log_event, aborted_ids = Outbox.log_event, []

    def abort_first_unmasked_round(outbox, event, now):
        if isinstance(event, records.RoundReleased) and not aborted_ids:
            aborted_ids.append(event.round_id)
            event = records.RoundsAborted(aborted_ids)
        log_event(outbox, event, now)

    monkeypatch.setattr(Outbox, "log_event", abort_first_unmasked_round)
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
    violations = find_violations(cluster)
    assert "unmasks a total of fewer than K = 3 sites" in violations
    assert "unmasks a total with too few sites for its noise" in violations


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
    monkeypatch.setattr(budgets, "convert_budget_to_units", lambda rho: 2**100)
    assert "above its budget of 0.006" in find_violations(build_cluster(budgets=SMALL_BUDGETS))


def test_p2_a_cost_that_is_too_low(monkeypatch):
    compute_rho = costs.compute_evaluation_rho
    monkeypatch.setattr(
        costs, "compute_evaluation_rho", lambda *arguments: 0.999 * compute_rho(*arguments)
    )
    assert "P2: site 0 contributed without a sufficient charge" in find_violations(build_cluster())


def test_p2_no_restored_charges_after_a_wipe(monkeypatch):
    fields = {
        "budgets": SMALL_BUDGETS,
        "faults": (WipeSites(at_seconds=1.2, duration_seconds=0.1, sites=(0, 3)),),
    }
    assert find_violations(build_cluster(**fields)) == ""
    monkeypatch.setattr(LedgerState, "_restore_accounts", lambda self, entry: None)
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


def test_p4_a_release_after_the_deadline(monkeypatch):
    monkeypatch.setattr(Study, "compute_deadline_seconds", lambda self, epochs: 1000.0 + epochs)
    reconnection = ResetConnections(at_seconds=25.0, duration_seconds=0.1, sites=(0, 2))
    cluster = build_cluster(faults=(reconnection,))
    silence_sites(cluster, {0, 1}, messages.SealedShares, end_seconds=25.0)
    assert "P4: a total was released after its deadline" in find_violations(cluster)
