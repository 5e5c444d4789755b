"""Injects bugs that only a fault exposes, and expects the seeded schedules to find each."""

import pytest

from blindtune.coordinator.runtime import snapshot
from blindtune.simulation.scenario_faults import (
    IsolateLeader,
    PauseLeader,
    RestartSites,
    RollbackSites,
    WipeSites,
)
from blindtune.site.ledger.state import LedgerState
from tests.deterministic import replica
from tests.deterministic.disks import VirtualLog
from tests.deterministic.faults import (
    PowerOffSites,
)
from tests.deterministic.generator import FAULT_WEIGHTS, generate_scenario
from tests.deterministic.known_failures import FAILURE_CAUSES
from tests.deterministic.scenario import LARGE_BUDGET
from tests.deterministic.seeds import run_seed

SEED_LIMIT = 400


def remove_fencing(monkeypatch):
    def append_payload(log, term, index, payload):
        log.payloads[index - 1 :] = [payload]
        return True

    monkeypatch.setattr(VirtualLog, "append_payload", append_payload)


def ignore_restored_charges(monkeypatch):
    monkeypatch.setattr(LedgerState, "_restore_accounts", lambda self, entry: None)


def drop_checkpoint_spending(monkeypatch):
    create_checkpoint = LedgerState.create_checkpoint

    def create_checkpoint_without_spending(ledger):
        ledger.rho_units.clear()
        return create_checkpoint(ledger)

    monkeypatch.setattr(LedgerState, "create_checkpoint", create_checkpoint_without_spending)


def drop_snapshot_charges(monkeypatch):
    def capture_snapshot(state):
        return snapshot.capture_snapshot(state) | {"open/charged": 0 * state.evaluations["charged"]}

    monkeypatch.setattr(replica, "capture_snapshot", capture_snapshot)


@pytest.mark.parametrize(
    ("inject_bug", "exposing_faults"),
    [
        (remove_fencing, {PauseLeader, IsolateLeader}),
        (ignore_restored_charges, {WipeSites, RollbackSites}),
        (drop_snapshot_charges, set(FAULT_WEIGHTS)),
        (drop_checkpoint_spending, {RestartSites, PowerOffSites}),
    ],
)
def test_seeds_find_an_injected_bug(monkeypatch, inject_bug, exposing_faults):
    scenarios = [
        scenario
        for scenario in map(generate_scenario, range(SEED_LIMIT))
        if any(type(fault) in exposing_faults for fault in scenario.faults)
    ]
    # Small budgets expose a lost charge soonest, and small rosters cost the least.
    scenarios.sort(key=lambda item: (set(item.budgets) == {LARGE_BUDGET}, item.sites.count))
    seeds = [scenario.seed for scenario in scenarios if scenario.seed not in FAILURE_CAUSES]
    inject_bug(monkeypatch)
    result = next((result for result in map(run_seed, seeds) if result.failures), None)
    assert result is not None
    monkeypatch.undo()
    assert run_seed(result.seed).failures == []
