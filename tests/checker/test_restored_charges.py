"""A sum from the log stands for a site's own charges only as far as its disk has lost them."""

import dataclasses

import pytest
from msgspec.structs import replace

from blindtune.protocol.rho_accounts import MIN_SESSION_ACCOUNT
from blindtune.simulation.checker.promises import check_promises
from blindtune.simulation.scenario_faults import WipeSites
from blindtune.simulation.trace.events import Trained
from blindtune.site.ledger.entries import AccountsRestored
from tests.checker.test_stalls import collect_evidence
from tests.deterministic.faults import ChangeRoster, ResetConnections
from tests.virtual.support import build_cluster, create_study

UNDERCHARGED = "P2: site 0 contributed without a sufficient charge"
STUDY = create_study(24, concurrent_trials=2)
WIPE = WipeSites(at_seconds=8.0, duration_seconds=0.1, sites=(0, 1))


def list_violations(evidence, results, **fields):
    violations = check_promises(dataclasses.replace(evidence, **fields), lambda: results).violations
    return "\n".join(violations)


def test_a_restart_on_the_same_disk_excuses_no_missing_charge():
    cut = ResetConnections(at_seconds=0, sites=(1, 2))  # Site 0 is then in a split group.
    evidence, results = collect_evidence(build_cluster(STUDY, faults=(WIPE, cut), group_size=2))
    violations = list_violations(evidence, results, disk_loss_times={})
    assert UNDERCHARGED in violations
    assert "P0: site 0 contributed without a sufficient exposure charge" in violations


@pytest.mark.parametrize(
    ("has_retries", "combine_amounts", "is_reported"),
    [(True, sum, False), (True, max, True), (False, sum, True)],
)
def test_a_failure_account_covers_only_retries_and_each_once(
    has_retries, combine_amounts, is_reported
):
    change = ChangeRoster(at_seconds=3.0, duration_seconds=0.1)
    evidence, results = collect_evidence(build_cluster(STUDY, faults=(change, WIPE)))
    evidence.traces.events[0] = [
        event
        for event in evidence.traces.events[0]
        for _ in range(1 + (has_retries and isinstance(event, Trained)))
    ]

    def read_ledger(site_index):
        for entry in evidence.read_ledger(site_index):
            if site_index == 0 and isinstance(entry, AccountsRestored) and entry.accounts:
                amounts = entry.accounts["default"]
                assert set(amounts) == {1, 2}
                amount = combine_amounts(amounts.values())
                entry = replace(entry, accounts={"default": {MIN_SESSION_ACCOUNT: amount}})
            yield entry

    violations = list_violations(evidence, results, read_ledger=read_ledger)
    assert (UNDERCHARGED in violations) == is_reported
