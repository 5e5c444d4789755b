"""An honest coordinator finishes a committed round with sites that have restarted."""

import pytest

from blindtune.protocol import messages
from blindtune.site.ledger.entries import RoundSecretsStored, decode_entry, encode_entry
from tests.lying_coordinator.coordinator import LyingCoordinator
from tests.lying_coordinator.rank import find_computable_sums, find_violations
from tests.lying_coordinator.sites import replay_ledger


def replace_entries_with_checkpoint(site):
    secrets = [item for item in site.entries if isinstance(decode_entry(item), RoundSecretsStored)]
    site.entries = [encode_entry(site.core.ledger.create_checkpoint()), *secrets]


@pytest.mark.parametrize("uses_checkpoint", [False, True])
@pytest.mark.parametrize("confirmers", [[], [0, 1, 2]])
def test_exactly_k_sites_finish_after_all_have_restarted(confirmers, uses_checkpoint):
    coordinator = LyingCoordinator(n=4, k=4, c=0)
    plan = coordinator.submit_round(coordinator.start_trials())
    coordinator.send_commit(plan, coordinator.everyone, confirmers)
    for site in coordinator.sites.values() if uses_checkpoint else ():
        replace_entries_with_checkpoint(site)
    coordinator.restart_sites(coordinator.everyone)
    coordinator.finish_round(plan, coordinator.everyone)
    assert find_computable_sums(coordinator) == []
    coordinator.send_late_plan(plan)
    coordinator.finish_round(plan, coordinator.everyone)
    assert list(map(len, find_computable_sums(coordinator))) == [4]
    assert (find_violations(coordinator), coordinator.get_alarms()) == (set(), [])


def test_site_that_restarted_before_the_plan_supplies_its_shares():
    coordinator, survivors = LyingCoordinator(n=4, k=3, c=0), [0, 1, 2]
    plan = coordinator.submit_round(coordinator.start_trials(), survivors)
    coordinator.restart_sites([3])
    assert coordinator.send(plan, [3]) == {3: []}
    coordinator.send_late_plan(plan, [3])
    coordinator.finish_round(plan, survivors, [1, 2, 3])
    assert list(map(len, find_computable_sums(coordinator))) == [3]
    assert coordinator.get_alarms() == []


@pytest.mark.parametrize("uses_checkpoint", [False, True])
def test_site_that_missed_the_plan_and_accepted_a_later_one_supplies_its_shares(uses_checkpoint):
    coordinator, survivors = LyingCoordinator(n=4, k=3, c=0), [0, 1, 2]
    first_id, second_id = coordinator.start_trials(2)
    plan = coordinator.submit_round([first_id], survivors)
    coordinator.submit_round([second_id])
    if uses_checkpoint:
        replace_entries_with_checkpoint(coordinator.sites[3])
    coordinator.restart_sites([3])
    coordinator.send_late_plan(plan, [3])
    coordinator.finish_round(plan, survivors, [1, 2, 3])
    assert list(map(len, find_computable_sums(coordinator))) == [3]
    assert coordinator.get_alarms() == []


def test_site_whose_disk_lacks_its_submission_stays_out_without_an_alarm():
    coordinator = LyingCoordinator(n=4, k=3, c=0)
    evaluation_ids, round_id = coordinator.start_trials(), coordinator.open_round()
    site = coordinator.sites[3]
    backup = list(site.entries)
    coordinator.send_plan(plan := coordinator.create_plan(round_id, evaluation_ids))
    site.entries = backup
    coordinator.restart_sites([3])
    coordinator.send_late_plan(plan)
    coordinator.finish_round(plan, coordinator.everyone, [0, 1, 2])
    assert 3 not in coordinator.send_commit(plan, coordinator.everyone, [3])
    assert coordinator.get_alarms() == []


def test_hello_lists_a_round_until_a_sync_omits_it():
    coordinator = LyingCoordinator()
    plan, site = coordinator.submit_round(coordinator.start_trials()), coordinator.sites[0]
    site.restart()
    coordinator.synchronize([0], active_round_ids=[])
    coordinator.restart_sites([0])
    hellos = [response for response in site.responses if isinstance(response, messages.Hello)]
    assert [hello.held_round_ids for hello in hellos] == [[], [plan.round_id], []]
    rounds = replay_ledger(site.entries).rounds
    assert rounds.secrets == rounds.planned == {}


def test_a_repeated_open_does_not_restore_the_table_from_before_a_restart():
    coordinator = LyingCoordinator(n=4, k=3, c=0)
    old_request = messages.Open(coordinator.open_round(), coordinator.get_sessions())
    coordinator.restart_sites([3])
    round_id = coordinator.open_round()
    coordinator.send(old_request, [0])
    coordinator.send(messages.Open(round_id + 1, None), [0])
    coordinator.send(messages.Open(round_id + 1, coordinator.get_sessions()), [0])
    assert coordinator.get_alarms() == []


@pytest.mark.parametrize(("restored_sites", "is_safe"), [([2], True), ([1, 2], False)])
def test_a_restored_ledger_with_later_round_secrets_counts_as_one_colluder(restored_sites, is_safe):
    """Its own score is safe too while 2K > n + c still holds with it: here up to c = 2."""
    coordinator = LyingCoordinator(7, 5, 1)
    evaluation_ids = coordinator.start_trials()
    backups = {index: list(coordinator.sites[index].entries) for index in restored_sites}
    plan = coordinator.submit_round(evaluation_ids)
    coordinator.finish_round(plan, coordinator.everyone, [0, 1, 2, 3])
    for index, backup in backups.items():
        entries = coordinator.sites[index].entries
        secrets = [item for item in entries if isinstance(decode_entry(item), RoundSecretsStored)]
        entries[:] = backup + secrets
    coordinator.restart_sites(restored_sites)
    coordinator.send_late_plan(plan, restored_sites)
    coordinator.finish_round(plan, [0, 3, 4, 5, 6])
    coordinator.request_seeds(plan)
    reveals = [item for item in coordinator.sites[2].responses if isinstance(item, messages.Reveal)]
    assert (len(reveals) == 1) == is_safe
    assert (find_violations(coordinator) == set()) or not is_safe
