"""Sites withstand each scripted attack, and no longer do once its rule is removed."""

import pytest

from blindtune.protocol.messages import encode_message
from tests.lying_coordinator import attacks
from tests.lying_coordinator.attacks import ATTACKS, late_plan_attacks
from tests.lying_coordinator.coordinator import LyingCoordinator
from tests.lying_coordinator.rank import find_computable_sums, find_violations
from tests.lying_coordinator.sealed import find_decryptable_shares

REMOVALS = [
    pytest.param(attack, mutations, violation, id=f"{name}-{index}")
    for name, attack in ATTACKS.items()
    for index, (mutations, violation) in enumerate(attack.removals)
]


def has_alarm(coordinator, text):
    return any(text in alarm for alarm in coordinator.get_alarms())


@pytest.mark.parametrize("split_sites", [[], [1, 2], range(7)])
def test_honest_round_yields_exactly_the_cohort_totals(split_sites):
    coordinator = LyingCoordinator()
    cohorts = [coordinator.everyone, [0, 1, 2, 4, 5, 6]]
    survivors = coordinator.everyone[1:]
    evaluation_ids = coordinator.start_trials(2)
    coordinator.run_round(evaluation_ids, survivors, cohorts=cohorts, split_sites=split_sites)
    sums = find_computable_sums(coordinator)
    site_indices = [[submission.site_index for submission, _ in terms] for terms in sums]
    assert site_indices == [[1, 2, 3, 4], [1, 2, 4]]
    assert find_violations(coordinator) == set()
    assert coordinator.get_alarms() == []


@pytest.mark.parametrize(("confirmers", "sum_count"), [([0, 1], 0), ([0, 1, 2], 1)])
def test_sealed_shares_alone_yield_the_total_from_k_confirmations(confirmers, sum_count):
    coordinator = LyingCoordinator()
    planned = coordinator.submit_round(coordinator.start_trials())
    coordinator.send_commit(planned, coordinator.everyone, confirmers)
    assert bool(find_decryptable_shares(coordinator)) == bool(sum_count)
    assert len(find_computable_sums(coordinator)) == sum_count


def test_honest_late_plan_yields_exactly_the_cohort_total():
    coordinator = LyingCoordinator()
    planned = late_plan_attacks.submit_first_round(coordinator, coordinator.start_trials())
    coordinator.send_commit(planned, late_plan_attacks.FIRST_COHORT, [0, 1])
    assert find_computable_sums(coordinator) == []
    late_plan_attacks.finish_first_round(coordinator, planned)
    (terms,) = find_computable_sums(coordinator)
    assert [submission.site_index for submission, _ in terms] == [0, 1, 2]
    # The test coordinator requests both forms of confirmation.
    (alarm,) = coordinator.get_alarms()
    assert "only a participant can seal" in alarm


def test_altered_share_ciphertexts_yield_exactly_the_cohort_total():
    (terms,) = find_computable_sums(ATTACKS["replay_shares_of_an_earlier_round"].run())
    assert [submission.site_index for submission, _ in terms] == [0, 1, 2, 3, 4]


@pytest.mark.parametrize("name", ATTACKS)
def test_sites_withstand_attack(name):
    attack = ATTACKS[name]
    coordinator = attack.run()
    assert coordinator.roster.tolerates_lying_coordinator
    assert find_violations(coordinator) == set()
    assert attack.alarm is None or has_alarm(coordinator, attack.alarm), coordinator.get_alarms()


@pytest.mark.parametrize(("attack", "mutations", "violation"), REMOVALS)
def test_removed_rule_is_detected(attack, mutations, violation, monkeypatch):
    for mutation in mutations:
        mutation.apply(monkeypatch)
    coordinator = attack.run()
    if violation:
        assert violation in find_violations(coordinator)
    else:
        assert not has_alarm(coordinator, attack.alarm)


@pytest.mark.parametrize(("n", "k", "c"), [(7, 5, 2), (8, 5, 2), (7, 4, 0), (7, 4, 1), (6, 3, 1)])
def test_disjoint_quorums_release_twice_exactly_when_2k_is_at_most_n_plus_c(n, k, c):
    coordinator = LyingCoordinator(n, k, c)
    evaluation_ids = coordinator.start_trials()
    for half in (coordinator.honest[: k - c], coordinator.honest[c - k :]):
        quorum = half + coordinator.colluders
        planned = coordinator.submit_round(evaluation_ids, half, cohorts=[quorum])
        coordinator.finish_round(planned, quorum, half)
    assert find_violations(coordinator) == (set() if 2 * k > n + c else {"released twice"})


def test_sites_with_rolled_back_ledgers_count_as_colluders():
    coordinator = LyingCoordinator()
    evaluation_ids = coordinator.start_trials()
    backup = list(coordinator.sites[2].entries)
    for half in ([0, 1, 2], [2, 3, 4]):
        quorum = half + attacks.COLLUDERS
        planned = coordinator.submit_round(evaluation_ids, half, cohorts=[quorum])
        coordinator.finish_round(planned, quorum, half)
        coordinator.sites[2].entries = list(backup)
        coordinator.restart_sites([2])
    assert find_violations(coordinator) == {"released twice"}


def test_repeated_requests_get_identical_responses():
    coordinator = LyingCoordinator()
    coordinator.run_round(coordinator.start_trials())
    site = coordinator.sites[0]
    original = [encode_message(response) for response in site.responses[-6:]]
    repeated = [
        encode_message(response)
        for request in site.received[-6:]
        for response in site.receive_message(request)
    ]
    assert len(set(original)) == 6
    assert set(repeated) == set(original)
