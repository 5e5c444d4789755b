"""Removes the protection of each promise, and expects the checker to report it."""

import pytest
from msgspec.structs import replace

from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.privacy import effective_size
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import costs, messages, plan_values, records
from blindtune.protocol.plan import PlanCohorts
from blindtune.simulation.scenario_faults import WipeSites
from blindtune.simulation.virtual_loop import START_TIME
from blindtune.site.core import budgets
from blindtune.site.ledger.state import LOCKED, LedgerState
from tests.checker.support import find_violations
from tests.deterministic.faults import ResetConnections
from tests.deterministic.scenario import build_scenario
from tests.deterministic.site import VirtualSite
from tests.virtual.support import build_cluster, create_study, silence_sites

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
    monkeypatch.setattr(PlanCohorts, "select_short", lambda self, survivors: self.sizes < 0)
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


def test_p1_an_effective_size_below_a_third_of_k(monkeypatch):
    """Of the cohort of 10, only one group of 2 is whole, and the others get the lowest weight."""
    monkeypatch.setattr(plan_values.PlanValues, "_check_effective_sizes", lambda self: None)
    monkeypatch.setattr(effective_size, "MIN_EFFECTIVE_FRACTION", 0.0)
    cluster = build_cluster(
        create_study(1), site_count=18, minimum_cohort_size=9, group_size=2, exposure_budget=1e3
    )
    for group in cluster.roster.datasets[0].list_groups()[1:]:
        cluster.start_fault(ResetConnections(at_seconds=0.0, sites=(group[0], group[0] + 1)))
    assert "P1: a total has an effective size below K / 3" in find_violations(cluster)


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"total_noise": (0.005, 0.005)}, "P2: sites were sent another total_noise than study"),
        ({"site_weights": (0.5,) * 4}, "gives site 0 the weight 0.5 in study 'study', outside"),
        ({"maximize": False}, "P3: sites were sent another direction than study"),
    ],
)
def test_terms_that_differ_from_the_submitted_spec(monkeypatch, fields, expected):
    create_terms = records.StudyCreated.create_terms
    monkeypatch.setattr(
        records.StudyCreated,
        "create_terms",
        lambda self, index: replace(create_terms(self, index), **fields),
    )
    assert expected in find_violations(build_cluster())


def test_p2_failed_trainings_that_cost_nothing(monkeypatch):
    fields = {"budgets": SMALL_BUDGETS, "training_fault_probability": 0.4}
    assert find_violations(build_cluster({"trial_count": 30}, **fields)) == ""
    monkeypatch.setattr(budgets.SiteBudgets, "record_failures", lambda *_, **__: None)
    assert "above its budget" in find_violations(build_cluster({"trial_count": 30}, **fields))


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
